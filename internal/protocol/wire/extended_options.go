package wire

import (
	"encoding/binary"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

// The bits of the extended mask, a variable-length integer. The options that it selects follow it in this order.
//
// A new option needs a field in [Options], a bit here, and a case in each function of this file. An older build cannot
// decode it, so a sender may set it only on a connection whose protocol version has it.
const (
	hasAttemptAge = 1 << iota
	hasFence
	hasFirstAttemptTime
	hasExclusiveLock
	hasMayLend
	hasTakesAdvice
	hasReturnsPosition
	hasListsWrites
	hasOmitsWrites
	hasSeparateWrite

	allExtendedOptions = hasSeparateWrite<<1 - 1
)

// GetMinClusterVersion returns the cluster version from which every replica can decode o, or 0 if all can. Below that
// version, a leader refuses o with StatusRetry.
func (o *Operation) GetMinClusterVersion() uint32 {
	switch {
	case o.CarriesForgets():
		return uint32(version.CarriedForgets)
	case o.hasMergedWrite():
		return uint32(version.MergedWrites)
	case o.Fence.Job != 0 && len(o.IdempotencyKey) > 0:
		return uint32(version.FencedIdempotentWrites)
	case o.FirstAttemptTime != 0:
		return uint32(version.FirstAttemptTime)
	case o.ReturnsPosition || o.ListsWrites:
		return uint32(version.WriteLists)
	case o.IsExclusive:
		return uint32(version.ExclusiveLocks)
	case o.Opcode == OpDeleteSpan:
		return uint32(version.SpanDeletions)
	case o.Opcode == OpDelete && o.Fence.Job != 0:
		return uint32(version.Archives)
	case o.Opcode == OpPublish:
		return uint32(version.Feeds)
	case o.Opcode == OpFinish && o.GetTransaction().CommitStamp != 0:
		return uint32(version.Stamps)
	case o.MayLend || o.TakesAdvice || o.Opcode.IsTransactional() && o.UsesLoans():
		return uint32(version.Loans)
	case o.Fence.Job != 0:
		return uint32(version.FencingTokens)
	case o.Opcode == OpRun || o.hasReply():
		return uint32(version.LeaderRuns)
	case o.IsBulkCommit():
		return uint32(version.BulkTransactions)
	}
	return 0
}

func (o *Options) getExtendedMask() (mask uint64) {
	if o.AttemptAge != 0 {
		mask |= hasAttemptAge
	}
	if o.Fence.Job != 0 {
		mask |= hasFence
	}
	if o.FirstAttemptTime != 0 {
		mask |= hasFirstAttemptTime
	}
	if o.IsExclusive {
		mask |= hasExclusiveLock
	}
	mask |= maskIf(o.ReturnsPosition, hasReturnsPosition) | maskIf(o.ListsWrites, hasListsWrites)
	mask |= maskIf(o.OmitsWrites, hasOmitsWrites) | maskIf(o.IsSeparateWrite, hasSeparateWrite)
	return mask | maskIf(o.MayLend, hasMayLend) | maskIf(o.TakesAdvice, hasTakesAdvice)
}

func (o *Options) appendExtendedOptions(buffer []byte, mask uint64) []byte {
	buffer = binary.AppendUvarint(buffer, mask)
	if mask&hasAttemptAge != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(o.AttemptAge))
	}
	if mask&hasFence != 0 {
		buffer = o.Fence.Append(buffer)
	}
	if mask&hasFirstAttemptTime != 0 {
		buffer = binary.AppendVarint(buffer, o.FirstAttemptTime)
	}
	return buffer
}

func (o *Options) decodeExtendedOptions(reader *Reader) {
	mask := reader.readMask(allExtendedOptions)
	o.IsExclusive = mask&hasExclusiveLock != 0
	o.MayLend = mask&hasMayLend != 0
	o.TakesAdvice = mask&hasTakesAdvice != 0
	o.ReturnsPosition = mask&hasReturnsPosition != 0
	o.ListsWrites = mask&hasListsWrites != 0
	o.OmitsWrites = mask&hasOmitsWrites != 0
	o.IsSeparateWrite = mask&hasSeparateWrite != 0
	if mask&hasAttemptAge != 0 {
		o.AttemptAge = reader.Uint32()
	}
	if mask&hasFence != 0 {
		o.Fence = reader.FencingToken()
		reader.failed = reader.failed || o.Fence.Job == 0
	}
	if mask&hasFirstAttemptTime != 0 {
		o.FirstAttemptTime = reader.Varint()
		reader.failed = reader.failed || o.FirstAttemptTime == 0
	}
}
