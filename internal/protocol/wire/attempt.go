package wire

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

// operationHeaderSize covers the opcode, the flags and the option mask.
const operationHeaderSize = 3

// findKeyField returns the offset of the key's size in a valid encoded operation.
func findKeyField(operation []byte) int {
	_, offset := decodeUvarint(operation, operationHeaderSize)
	_, offset = decodeUvarint(operation, offset)
	return offset
}

// GetKey returns the key of a valid encoded operation.
func GetKey(operation []byte) []byte {
	size, start := decodeUvarint(operation, findKeyField(operation))
	return operation[start : start+int(size)]
}

// PeekKey is [GetKey] for an operation that may be invalid. It returns nil if the key is truncated.
func PeekKey(operation []byte) []byte {
	size, start := decodeUvarint(operation, findKeyField(operation))
	if start > len(operation) || size > uint64(len(operation)-start) {
		return nil
	}
	return operation[start : start+int(size)]
}

// GetValue returns the value of a valid encoded operation.
func GetValue(operation []byte) []byte {
	keySize, keyStart := decodeUvarint(operation, findKeyField(operation))
	size, start := decodeUvarint(operation, keyStart+int(keySize))
	return operation[start : start+int(size)]
}

// IsTwoPhase reports whether a valid encoded operation has a [Transaction] with an ID.
func IsTwoPhase(operation []byte) bool {
	// The lowest bit of the mask is in the first byte of its varint.
	return Opcode(operation[0]).IsTransactional() && GetValue(operation)[0]&transactionHasID != 0
}

// IsCounted reports whether a valid encoded operation has [FlagCounted].
func IsCounted(operation []byte) bool { return Flags(operation[1]).Has(FlagCounted) }

// ReturnsPrevious reports whether an encoded operation has [FlagReturnPrevious].
func ReturnsPrevious(operation []byte) bool { return Flags(operation[1]).Has(FlagReturnPrevious) }

// getTypeFields returns the opcode, the option mask, and the flags that are the same in all attempts.
func getTypeFields(operation []byte) uint64 {
	return uint64(operation[0])<<16 | uint64(Flags(operation[1])&^attemptFlags)<<8 | uint64(operation[2])
}

// HasEqualArguments reports whether two valid encoded operations differ only in the fields of an attempt.
func HasEqualArguments(a, b []byte) bool {
	return getTypeFields(a) == getTypeFields(b) && bytes.Equal(a[findKeyField(a):], b[findKeyField(b):])
}

// HashArguments returns a hash of what [HasEqualArguments] compares.
func HashArguments(operation []byte) uint64 {
	return xxhash.Sum64(operation[findKeyField(operation):]) + getTypeFields(operation)
}

// AppendAttempt appends a copy of a valid encoded operation with the fields that differ between attempts
// replaced. flags holds only FlagCounted and FlagChained.
func AppendAttempt(
	buffer, operation []byte, flags Flags, sequence uint64, generation keyspace.Generation,
) []byte {
	flags |= Flags(operation[1]) &^ attemptFlags
	buffer = append(buffer, operation[0], byte(flags), operation[2])
	buffer = binary.AppendUvarint(buffer, sequence)
	buffer = binary.AppendUvarint(buffer, uint64(generation))
	return append(buffer, operation[findKeyField(operation):]...)
}

// AddAttemptAge returns a copy of a valid encoded operation whose AttemptAge is larger by waitTime, or the
// operation itself if it has no AttemptAge.
func AddAttemptAge(operation []byte, waitTime time.Duration) []byte {
	var decoded Operation
	if _, err := decoded.Decode(operation); err != nil || decoded.AttemptAge == 0 {
		return operation
	}
	decoded.SetAttemptAge(time.Duration(decoded.AttemptAge)*time.Millisecond + waitTime)
	return decoded.Append(nil)
}

// RemoveUnsupportedOptions removes the options that a receiver with clusterVersion lacks, and can do without.
func (o *Options) RemoveUnsupportedOptions(clusterVersion uint32) {
	if !version.FirstAttemptTime.IsEnabled(clusterVersion) {
		o.FirstAttemptTime = 0
	}
	if !version.Loans.IsEnabled(clusterVersion) {
		o.MayLend = false
		o.TakesAdvice = false
	}
}

// RemoveUnsupportedOptions returns a valid encoded operation, or a copy after [Options.RemoveUnsupportedOptions].
func RemoveUnsupportedOptions(operation []byte, clusterVersion uint32) []byte {
	isSupported := version.FirstAttemptTime.IsEnabled(clusterVersion) && version.Loans.IsEnabled(clusterVersion)
	if isSupported || !Flags(operation[1]).Has(flagExtended) {
		return operation
	}
	var decoded Operation
	if _, err := decoded.Decode(operation); err != nil {
		return operation
	}
	decoded.RemoveUnsupportedOptions(clusterVersion)
	return decoded.Append(nil)
}
