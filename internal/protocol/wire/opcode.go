package wire

import "fmt"

// Opcode is the type of an operation. Its values are part of the wire and log formats.
type Opcode uint8

// The opcodes. Each has a row in opcodeTable.
const (
	OpGet       Opcode = iota + 1
	OpScan             // Reads up to Limit keys of [Key, Value).
	OpPut              // Stores Value. Clears the expiry unless FlagKeepExpiry or Expiry is set.
	OpDelete           // Removes the key.
	OpIncrement        // Adds Delta. Keeps the expiry, unless Expiry is set and ExpiryCondition holds.
	OpExpire           // Sets the expiry of an existing key, or clears it if Expiry is 0.

	// The Value of the following is an encoded [Transaction], which describes the protocol.

	OpCommit   // Runs steps atomically on the group of Key, and decides a two-phase commit.
	OpMultiGet // Runs get steps at one log index of the group of Key, without a log entry.
	OpPrepare  // Runs the steps of Key, and stores their effect as an intent, which locks Key.
	OpFinish   // Writes or discards the intent of Key, if it has the ID.
	OpResolve  // Finds the commit record under the anchor Key, or else prevents the commit.
	OpForget   // Deletes the commit record under the anchor Key.

	OpRun // Evaluates scripts at the leader of Key, and commits their effects. Value is an encoded [Run].

	OpPublish // Stores nothing, and adds Value to the feed [MessageFeedID] as an event of Key, its channel.

	// OpDeleteSpan removes the keys of a first part of [Key, Value). The result's Value is the end of that part, or
	// empty if it is all of the span. If the result has Found, the part is in a feed and nothing was removed: the
	// caller deletes its keys one by one, so that each has an event.
	OpDeleteSpan
)

// The values of these opcodes occur in no encoding: see shared_encodings.go. A new opcode belongs in the list above.
const (
	// OpWatch returns the revision of Key. See [NewWatch].
	OpWatch Opcode = firstSharedOpcode + iota
	// OpRenew is an OpResolve with FlagBulk that also resets the age of the primary intent, if that exists, and then
	// that of the commit record.
	OpRenew
	// OpLookUpRecord reads the idempotency record of a transaction. See [NewRecordLookup].
	OpLookUpRecord
)

// CostClass selects the formula by which a node estimates the cost of an operation.
type CostClass uint8

// The cost classes.
const (
	CostWrite CostClass = iota
	CostRead
	CostScan
	CostSpanDeletion
)

type opcodeTraits uint16

const (
	// traitWrite: the operation can change state, so it runs in the log.
	traitWrite opcodeTraits = 1 << iota
	// traitSingleKey: the operation works on the record of Key alone, so it may be in a chain or a transaction.
	traitSingleKey
	// traitTransactional: Value is an encoded [Transaction].
	traitTransactional
	// traitHasSteps: that transaction may have steps.
	traitHasSteps
	// traitNeedsID: that transaction must have an ID.
	traitNeedsID
	// traitTransactionRecord: IdempotencyKey names the record of a whole transaction, whose Fingerprint is its hash.
	traitTransactionRecord
	// traitCleanup: see [Opcode.IsCleanup].
	traitCleanup
)

type opcodeProperties struct {
	name   string
	traits opcodeTraits
	// flags has those that the opcode permits.
	flags        Flags
	costClass    CostClass
	maxKeySize   int
	maxValueSize int
}

const (
	attemptFlags = FlagCounted | FlagChained
	recordFlags  = attemptFlags | FlagKeepExpiry | FlagAbsoluteExpiry | FlagReturnPrevious | FlagOmitValues | FlagOptional
	getFlags     = recordFlags&^FlagKeepExpiry | FlagWatch | FlagReturnAbsence | FlagLockHolder
	watchFlags   = recordFlags&^FlagKeepExpiry | FlagReadRole | FlagGuard
	prepareFlags = FlagReadRole | FlagYields | FlagReserved

	writeTraits   = traitWrite | traitSingleKey
	cleanupTraits = traitWrite | traitNeedsID | traitCleanup
)

// opcodeTable has a row for every byte, so a lookup needs no bounds check. An unknown opcode has no name.
var opcodeTable = [256]opcodeProperties{
	OpGet:       describeOpcode("get", traitSingleKey, getFlags, CostRead),
	OpPut:       describeOpcode("put", writeTraits, recordFlags, CostWrite),
	OpDelete:    describeOpcode("delete", writeTraits, recordFlags, CostWrite),
	OpIncrement: describeOpcode("increment", writeTraits, recordFlags, CostWrite),
	OpExpire:    describeOpcode("expire", writeTraits, recordFlags, CostWrite),
	OpWatch:     describeOpcode("watch", writeTraits, watchFlags, CostWrite),
	// A span's bound may be the successor of a key of the maximum size.
	OpScan: {
		name: "scan", flags: recordFlags, costClass: CostScan, maxKeySize: MaxKeySize + 1, maxValueSize: MaxKeySize + 1,
	},
	OpDeleteSpan: {
		name: "delete_span", traits: traitWrite, flags: FlagCounted, costClass: CostSpanDeletion,
		maxKeySize: MaxKeySize + 1, maxValueSize: MaxKeySize + 1,
	},
	OpRun:     describeOpcode("run", traitWrite, FlagCounted, CostWrite),
	OpPublish: describeOpcode("publish", writeTraits, recordFlags, CostWrite),

	OpCommit:       describeTransactional("commit", traitWrite|traitHasSteps|traitTransactionRecord, FlagBulk),
	OpMultiGet:     describeTransactional("multi_get", traitHasSteps, 0),
	OpPrepare:      describeTransactional("prepare", traitWrite|traitHasSteps|traitNeedsID, prepareFlags),
	OpFinish:       describeTransactional("finish", cleanupTraits, FlagReadRole),
	OpResolve:      describeTransactional("resolve", cleanupTraits, FlagBulk),
	OpRenew:        describeTransactional("renew", cleanupTraits, 0),
	OpForget:       describeTransactional("forget", cleanupTraits, 0),
	OpLookUpRecord: describeTransactional("look_up_record", traitWrite|traitNeedsID|traitTransactionRecord, 0),
}

func describeOpcode(name string, traits opcodeTraits, flags Flags, costClass CostClass) opcodeProperties {
	return opcodeProperties{
		name:         name,
		traits:       traits,
		flags:        flags,
		costClass:    costClass,
		maxKeySize:   MaxKeySize,
		maxValueSize: MaxValueSize,
	}
}

func describeTransactional(name string, traits opcodeTraits, flags Flags) opcodeProperties {
	properties := describeOpcode(name, traits|traitTransactional, flags|FlagCounted, CostWrite)
	properties.maxValueSize = MaxEncodedTransactionSize
	return properties
}

func (o Opcode) hasTrait(trait opcodeTraits) bool { return opcodeTable[o].traits&trait != 0 }

// IsKnown reports whether this build implements the opcode.
func (o Opcode) IsKnown() bool { return opcodeTable[o].name != "" }

// IsWrite reports whether the operation runs in the log, as all that can change state do.
func (o Opcode) IsWrite() bool { return o.hasTrait(traitWrite) }

// IsSingleKey reports whether the operation works on the record of its key alone. Only such an operation may be part
// of a chain or, apart from OpPublish, a step of a transaction.
func (o Opcode) IsSingleKey() bool { return o.hasTrait(traitSingleKey) }

// IsTransactional reports whether the operation's Value is an encoded [Transaction].
func (o Opcode) IsTransactional() bool { return o.hasTrait(traitTransactional) }

// HasSteps reports whether that transaction may have steps.
func (o Opcode) HasSteps() bool { return o.hasTrait(traitHasSteps) }

// UsesTransactionRecord reports whether the operation's idempotency key names the record of a whole transaction.
func (o Opcode) UsesTransactionRecord() bool { return o.hasTrait(traitTransactionRecord) }

// IsCleanup reports whether the operation only ends a two-phase commit. It is then harmless to repeat, and is
// neither deduplicated nor shed: the locks and records that it removes would otherwise sustain an overload. Only an
// OpResolve is shed, beyond a reserved share of the capacity.
func (o Opcode) IsCleanup() bool { return o.hasTrait(traitCleanup) }

// IsGetOrDelete reports whether a group that is short of disk admits a chain of such operations.
func (o Opcode) IsGetOrDelete() bool { return o == OpGet || o == OpDelete }

// HasSpan reports whether the operation works on the keys of [Key, Value).
func (o Opcode) HasSpan() bool { return o == OpScan || o == OpDeleteSpan }

// CostClass returns the class of an operation without steps.
func (o Opcode) CostClass() CostClass { return opcodeTable[o].costClass }

func (o Opcode) String() string {
	if !o.IsKnown() {
		return fmt.Sprintf("opcode(%d)", uint8(o))
	}
	return opcodeTable[o].name
}
