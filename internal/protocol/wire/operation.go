// Package wire is the codec of the data path: requests from clients, responses to them, and the
// operations that the Raft log stores in the same encoding.
//
// Nothing here allocates per operation: decoded byte slices alias the input. Decoders validate
// every length and option, so a decoded [Operation] is safe to apply. The transport's handshake
// negotiates the protocol version.
//
// A frame is a sequence of sections: [Request] records to a group, and [Response] records from it. Each names
// its own group and session, so a forwarder merges and divides frames without decoding an operation.
//
// Log entries and stored results outlive a release, so the encodings of [Operation] and [Result] are
// only ever extended.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Limits of one operation.
const (
	MaxKeySize            = 4 << 10
	MaxValueSize          = 1 << 20
	MaxIdempotencyKeySize = 256
	MaxScanLimit          = 10_000
)

// MaxChainLength bounds the operations of one chain. See [FlagChained].
const MaxChainLength = 1024

// MaxChainValueCount is how many stored values of the maximum size one chain's results may hold.
const MaxChainValueCount = 8

// Condition is what must hold for a write to apply.
type Condition uint8

// The conditions.
const (
	ConditionNone Condition = iota
	ConditionAbsent
	ConditionPresent
	ConditionRevision // The key has ExpectedRevision; 0 means that it is absent.
	ConditionValue    // The key exists and has ExpectedValue.
)

// ExpiryCondition further restricts OpExpire, and the change of the expiry by OpIncrement, which adds in any case.
// A key without expiry counts as expiring last.
type ExpiryCondition uint8

// The expiry conditions. All that are set must hold.
const (
	ExpiryIfNone ExpiryCondition = 1 << iota
	ExpiryIfSet
	ExpiryIfLater
	ExpiryIfEarlier

	allExpiryConditions = ExpiryIfEarlier<<1 - 1
)

// Operation is one client operation.
type Operation struct {
	// Sequence identifies the operation within its session, in every attempt. It counts from 1.
	Sequence uint64
	// Generation is the generation of the route that the client used.
	Generation keyspace.Generation
	Opcode     Opcode
	Flags      Flags
	Key        []byte
	// Value is the value of a put, the exclusive end of a scan, or an encoded [Transaction].
	Value []byte
	Options
}

// Options are the fields that plain gets, puts and deletes leave zero.
type Options struct {
	Condition       Condition
	ExpiryCondition ExpiryCondition
	HasLowerBound   bool
	HasUpperBound   bool
	// hasLoadWeight and loadWeight belong to [Operation.SetLoadWeight].
	hasLoadWeight    bool
	loadWeight       uint16
	ExpectedRevision uint64
	ExpectedValue    []byte
	// Expiry is in milliseconds; 0 is none. See FlagAbsoluteExpiry.
	Expiry int64
	// Delta and the bounds, with HasLowerBound and HasUpperBound, are the arguments of an increment.
	Delta      int64
	LowerBound int64
	UpperBound int64
	// Limit bounds the keys of a scan. For a get it is 0, or a size beyond which the group may withhold the value.
	// For a transaction it is 0, or replaces MaxTransactionSize as a smaller limit of the values in its results.
	Limit uint32
	// AttemptAge accompanies IdempotencyKey: the milliseconds since the caller's first attempt began, or 0
	// if the caller has not stated it. It is an age because the caller's clock may differ from log time.
	AttemptAge uint32
	// IsExclusive is only for an OpPrepare of gets. Its lock then blocks every other operation, until an OpFinish, or a
	// successful OpCommit or OpPrepare with its ID and a step on its key. It needs version.ExclusiveLocks.
	IsExclusive bool
	// MayLend lets an OpPrepare get a [Loan]. With TakesAdvice, its conflict has [Advice], and it also gets one where its
	// lock would do harm. Both need version.Loans, and may be removed for a receiver that lacks it.
	MayLend     bool
	TakesAdvice bool
	// ReturnsPosition makes the Value of a get begin with a [WritePosition]. With ListsWrites, a get has a [WriteQuery]
	// and returns a [WriteList]. Both need version.WriteLists, and a get outside chains and transactions.
	ReturnsPosition bool
	ListsWrites     bool
	// OmitsWrites and IsSeparateWrite are only for the steps of merged transactions. See merged_writes.go.
	OmitsWrites     bool
	IsSeparateWrite bool
	// FirstAttemptTime is 0, or accompanies AttemptAge: the start of the first attempt in Unix milliseconds, by the
	// caller's clock. All attempts state the same one. Without a record, a group applies the write only if that time
	// is later than those of all records that it has forgotten. It needs version.FirstAttemptTime.
	FirstAttemptTime int64
	IdempotencyKey   []byte
	// Fence is only for a put or delete outside chains and transactions. With IdempotencyKey, it needs
	// version.FencedIdempotentWrites.
	Fence FencingToken
	// TimeBounds is only for an OpCommit. If no instant is left, it gets StatusConflict with a [TransactionResult]
	// whose Time is the earliest possible one.
	TimeBounds TimeBounds
	// ResolveTime is 0, or a cluster time in Unix milliseconds for the OpPrepare of a slow transaction. Leaders do not
	// treat its intent as abandoned before then, unless that is over timing.MaxResolveDelay ahead.
	ResolveTime int64
	// BulkSize is 0, or makes an OpPrepare that of a bulk transaction whose intents have at most so many bytes in all.
	// It counts up to MaxBulkSize. A group reserves that much with the first intent. If it cannot, or if the conflict
	// is with another bulk transaction, it answers StatusConflict with Found set.
	BulkSize int
	// stepSummary belongs to [Operation.CacheStepSummary].
	stepSummary StepSummary
}

// MaxAttemptAge is the largest age that [Options.AttemptAge] represents, about 49 days.
const MaxAttemptAge = math.MaxUint32 * time.Millisecond

// SetAttemptAge sets AttemptAge to age, rounded up and limited to [1 ms, MaxAttemptAge].
func (o *Options) SetAttemptAge(age time.Duration) {
	age = min(max(age, time.Millisecond), MaxAttemptAge)
	o.AttemptAge = uint32((age + time.Millisecond - 1) / time.Millisecond)
}

// MaxFirstAttemptLead is how far the time of a first attempt may be ahead of the clock that measures its age, because
// it comes from another machine. A record outlives its retention by more.
const MaxFirstAttemptLead = 15 * time.Second

// SetFirstAttempt sets FirstAttemptTime to unixMilliseconds, and AttemptAge to age. A first attempt that is far in the
// future shows that a clock has stepped back by an unknown amount, so it gets the highest age.
func (o *Options) SetFirstAttempt(unixMilliseconds int64, age time.Duration) {
	if age < -MaxFirstAttemptLead {
		age = MaxAttemptAge
	}
	o.SetAttemptAge(age)
	o.FirstAttemptTime = max(unixMilliseconds, 1)
}

// The bits of the option mask. The options that it selects follow the value in this order.
const (
	hasCondition = 1 << iota
	hasExpiryCondition
	hasExpiry
	hasDelta
	hasLowerBound
	hasUpperBound
	hasLimit
	hasIdempotencyKey
)

// IsBlindPut reports whether the operation's effect and result are independent of the key's state.
func (o *Operation) IsBlindPut() bool {
	return o.Opcode == OpPut && o.Condition == ConditionNone && len(o.IdempotencyKey) == 0 &&
		o.Flags&(FlagKeepExpiry|FlagReturnPrevious) == 0
}

// NeedsRecord reports whether the operation reads the record of its Key. A transaction reads those of its steps.
func (o *Operation) NeedsRecord() bool {
	return o.Opcode.IsSingleKey() && !o.IsBlindPut() && o.Opcode != OpPublish
}

// ErrInvalidOperation wraps the errors of [Operation.Validate].
var ErrInvalidOperation = errors.New("invalid operation")

// Validate checks the operation against the limits.
func (o *Operation) Validate() error {
	properties := &opcodeTable[o.Opcode]
	valueSize := max(len(o.Value), len(o.ExpectedValue))
	switch {
	case !o.Opcode.IsKnown():
		return newInvalidError("opcode %d is unknown", int64(o.Opcode))
	case o.Flags&^properties.flags != 0:
		return newInvalidError("opcode %d does not permit flags %d", int64(o.Opcode), int64(o.Flags&^properties.flags))
	case o.Condition > ConditionValue || o.ExpiryCondition > allExpiryConditions:
		return newInvalidError("condition %d or expiry condition %d is unknown",
			int64(o.Condition), int64(o.ExpiryCondition))
	case len(o.Key) > properties.maxKeySize:
		return newInvalidError("key has %d bytes, the limit is %d", int64(len(o.Key)), MaxKeySize)
	case valueSize > properties.maxValueSize:
		return newInvalidError("value has %d bytes, the limit is %d", int64(valueSize), int64(properties.maxValueSize))
	case len(o.IdempotencyKey) > MaxIdempotencyKeySize:
		return newInvalidError("idempotency key has %d bytes, the limit is %d",
			int64(len(o.IdempotencyKey)), MaxIdempotencyKeySize)
	case o.Expiry < 0 || o.FirstAttemptTime < 0:
		return newInvalidError("expiry %d ms or first attempt time %d ms is negative", o.Expiry, o.FirstAttemptTime)
	case o.Fence.Job != 0 && (o.Opcode != OpPut && o.Opcode != OpDelete || o.Flags&FlagChained != 0):
		return newInvalidError("opcode %d has a fencing token, which needs a single put or delete", int64(o.Opcode))
	case o.IsExclusive && (o.Opcode != OpPrepare || o.BulkSize != 0):
		return newInvalidError("opcode %d has an exclusive lock, which needs a prepare without a bulk size", int64(o.Opcode))
	case (o.MayLend || o.TakesAdvice) && o.Opcode != OpPrepare:
		return newInvalidError("opcode %d asks for a loan or for advice, which needs a prepare", int64(o.Opcode))
	case o.isMergedWrite() && (!o.Opcode.IsSingleKey() || !o.Opcode.IsWrite()):
		return newInvalidError("opcode %d is marked as a merged write, which needs a write of one key", int64(o.Opcode))
	case o.ReturnsPosition || o.ListsWrites:
		return o.validateWriteListing()
	case o.Opcode == OpPublish && (o.Condition != ConditionNone || o.Expiry != 0):
		return newInvalidError("a message has condition %d or expiry %d ms", int64(o.Condition), o.Expiry)
	case o.Opcode == OpScan && (o.Limit == 0 || o.Limit > MaxScanLimit):
		return newInvalidError("scan limit %d is outside [1, %d]", int64(o.Limit), MaxScanLimit)
	case properties.traits&traitTransactional != 0:
		return o.validateTransaction()
	case o.Opcode == OpRun:
		return o.validateRun()
	case o.Opcode == OpDeleteSpan:
		return o.validateSpanDeletion()
	case o.Opcode == OpWatch || o.Flags > flagExtended:
		return o.validateSharedEncoding()
	}
	return nil
}

func (o *Operation) validateSpanDeletion() error {
	switch {
	case o.Condition != ConditionNone || o.Expiry != 0 || len(o.IdempotencyKey) > 0:
		return newInvalidError("a span deletion has condition %d, expiry %d ms or an idempotency key",
			int64(o.Condition), o.Expiry)
	case !keyspace.IsBeforeEnd(o.Key, o.Value):
		return newInvalidError("a span deletion has an empty span")
	}
	return nil
}

func newInvalidError(format string, values ...int64) error {
	arguments := []any{ErrInvalidOperation}
	for _, value := range values {
		arguments = append(arguments, value)
	}
	return fmt.Errorf("%w: "+format, arguments...)
}

// Append appends the encoded operation to buffer. It omits the options that the opcode does not use, if their encoding
// has another meaning there.
func (o *Operation) Append(buffer []byte) []byte {
	return o.appendFields(buffer, o.hasSharedEncoding())
}

func (o *Operation) appendFields(buffer []byte, isShared bool) []byte {
	if isShared {
		return o.appendShared(buffer)
	}
	mask := o.getMask()
	extendedMask := o.getExtendedMask()
	buffer = append(buffer, byte(o.Opcode), byte(o.Flags)|bitIf(extendedMask != 0, byte(flagExtended)), mask)
	buffer = binary.AppendUvarint(buffer, o.Sequence)
	buffer = binary.AppendUvarint(buffer, uint64(o.Generation))
	buffer = AppendBytes(AppendBytes(buffer, o.Key), o.Value)
	if mask != 0 {
		buffer = o.appendOptions(buffer, mask)
	}
	if extendedMask != 0 {
		buffer = o.appendExtendedOptions(buffer, extendedMask)
	}
	return buffer
}

func (o *Options) getMask() (mask byte) {
	if o.Condition != ConditionNone {
		mask |= hasCondition
	}
	if o.ExpiryCondition != 0 {
		mask |= hasExpiryCondition
	}
	if o.Expiry != 0 {
		mask |= hasExpiry
	}
	if o.Delta != 0 {
		mask |= hasDelta
	}
	if o.HasLowerBound {
		mask |= hasLowerBound
	}
	if o.HasUpperBound {
		mask |= hasUpperBound
	}
	if o.Limit != 0 {
		mask |= hasLimit
	}
	if len(o.IdempotencyKey) != 0 {
		mask |= hasIdempotencyKey
	}
	return mask
}

func bitIf(condition bool, bit byte) byte {
	if condition {
		return bit
	}
	return 0
}

func (o *Options) appendOptions(buffer []byte, mask byte) []byte {
	if mask&hasCondition != 0 {
		buffer = append(buffer, byte(o.Condition))
		buffer = AppendBytes(binary.AppendUvarint(buffer, o.ExpectedRevision), o.ExpectedValue)
	}
	if mask&hasExpiryCondition != 0 {
		buffer = append(buffer, byte(o.ExpiryCondition))
	}
	if mask&hasExpiry != 0 {
		buffer = binary.AppendVarint(buffer, o.Expiry)
	}
	if mask&hasDelta != 0 {
		buffer = binary.AppendVarint(buffer, o.Delta)
	}
	if mask&hasLowerBound != 0 {
		buffer = binary.AppendVarint(buffer, o.LowerBound)
	}
	if mask&hasUpperBound != 0 {
		buffer = binary.AppendVarint(buffer, o.UpperBound)
	}
	if mask&hasLimit != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(o.Limit))
	}
	if mask&hasIdempotencyKey != 0 {
		buffer = AppendBytes(buffer, o.IdempotencyKey)
	}
	return buffer
}

// Decode overwrites o with the first operation of encoded, and returns that operation's size.
func (o *Operation) Decode(encoded []byte) (size int, err error) {
	// A leader decodes each operation twice, so the common fields bypass Reader and stay in registers.
	sequence, offset := decodeUvarint(encoded, 3)
	generation, offset := decodeUvarint(encoded, offset)
	keySize, keyStart := decodeUvarint(encoded, offset)
	if keyStart > len(encoded) || keySize > uint64(len(encoded)-keyStart) {
		return 0, o.failDecode()
	}
	keyEnd := keyStart + int(keySize)
	valueSize, valueStart := decodeUvarint(encoded, keyEnd)
	if valueStart > len(encoded) || valueSize > uint64(len(encoded)-valueStart) {
		return 0, o.failDecode()
	}
	size = valueStart + int(valueSize)
	flags := Flags(encoded[1])
	mask := encoded[2]
	o.Opcode = Opcode(encoded[0])
	o.Flags = flags &^ flagExtended
	o.Sequence = sequence
	o.Generation = keyspace.Generation(generation)
	o.Key = encoded[keyStart:keyEnd:keyEnd]
	o.Value = encoded[valueStart:size:size]
	o.Options = Options{}
	isPlain := mask == 0 && !flags.Has(flagExtended) && !mayHaveSharedEncoding(o.Opcode, flags, 0)
	if isPlain && o.Opcode.IsSingleKey() && keySize <= MaxKeySize && valueSize <= MaxValueSize {
		return size, nil // Validate has no other check that such an operation can fail.
	}
	reader := Reader{data: encoded, offset: size}
	if mask != 0 {
		o.decodeOptions(&reader, mask)
	}
	if flags&flagExtended != 0 {
		o.decodeExtendedOptions(&reader)
	}
	if reader.failed {
		return 0, o.failDecode()
	}
	if mayHaveSharedEncoding(o.Opcode, flags, mask) {
		if err := o.decodeShared(); err != nil {
			return 0, err
		}
	}
	return reader.offset, o.Validate()
}

func (o *Operation) failDecode() error {
	*o = Operation{}
	return ErrMalformed
}

func (o *Options) decodeOptions(reader *Reader, mask byte) {
	if mask&hasCondition != 0 {
		o.Condition = Condition(reader.Byte())
		o.ExpectedRevision = reader.Uvarint()
		o.ExpectedValue = reader.Bytes()
	}
	if mask&hasExpiryCondition != 0 {
		o.ExpiryCondition = ExpiryCondition(reader.Byte())
	}
	if mask&hasExpiry != 0 {
		o.Expiry = reader.Varint()
	}
	if mask&hasDelta != 0 {
		o.Delta = reader.Varint()
	}
	if mask&hasLowerBound != 0 {
		o.HasLowerBound = true
		o.LowerBound = reader.Varint()
	}
	if mask&hasUpperBound != 0 {
		o.HasUpperBound = true
		o.UpperBound = reader.Varint()
	}
	if mask&hasLimit != 0 {
		o.Limit = reader.Uint32()
	}
	if mask&hasIdempotencyKey != 0 {
		o.IdempotencyKey = reader.Bytes()
	}
}

// IsChained reports whether the first operation of encoded, if there is one, has [FlagChained].
func IsChained(encoded []byte) bool { return len(encoded) > 1 && Flags(encoded[1])&FlagChained != 0 }
