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
)

type opcodeProperties struct {
	name                     string
	isWrite, isTransactional bool
	maxKeySize, maxValueSize int
}

// opcodeTable has a row for every byte, so a lookup needs no bounds check. An unknown opcode has no name.
var opcodeTable = [256]opcodeProperties{
	OpGet: {name: "get", maxKeySize: MaxKeySize, maxValueSize: MaxValueSize},
	// A scan's bound may be the successor of a key of the maximum size.
	OpScan:      {name: "scan", maxKeySize: MaxKeySize + 1, maxValueSize: MaxKeySize + 1},
	OpPut:       {name: "put", isWrite: true, maxKeySize: MaxKeySize, maxValueSize: MaxValueSize},
	OpDelete:    {name: "delete", isWrite: true, maxKeySize: MaxKeySize, maxValueSize: MaxValueSize},
	OpIncrement: {name: "increment", isWrite: true, maxKeySize: MaxKeySize, maxValueSize: MaxValueSize},
	OpExpire:    {name: "expire", isWrite: true, maxKeySize: MaxKeySize, maxValueSize: MaxValueSize},
	OpCommit:    describeTransactional("commit", true),
	OpMultiGet:  describeTransactional("multi_get", false),
	OpPrepare:   describeTransactional("prepare", true),
	OpFinish:    describeTransactional("finish", true),
	OpResolve:   describeTransactional("resolve", true),
	OpForget:    describeTransactional("forget", true),
}

func describeTransactional(name string, isWrite bool) opcodeProperties {
	return opcodeProperties{
		name: name, isWrite: isWrite, isTransactional: true,
		maxKeySize: MaxKeySize, maxValueSize: MaxEncodedTransactionSize,
	}
}

// IsKnown reports whether this build implements the opcode.
func (o Opcode) IsKnown() bool { return opcodeTable[o].name != "" }

// IsWrite reports whether the operation can change state.
func (o Opcode) IsWrite() bool { return opcodeTable[o].isWrite }

// IsTransactional reports whether the operation's Value is an encoded [Transaction].
func (o Opcode) IsTransactional() bool { return opcodeTable[o].isTransactional }

// HasSteps reports whether that transaction may have steps.
func (o Opcode) HasSteps() bool { return o == OpCommit || o == OpMultiGet || o == OpPrepare }

// IsCleanup reports whether the operation only ends a two-phase commit. It is then harmless to repeat, and is
// neither deduplicated nor shed: the locks and records that it removes would otherwise sustain an overload.
func (o Opcode) IsCleanup() bool { return o == OpFinish || o == OpResolve || o == OpForget }

func (o Opcode) String() string {
	if !o.IsKnown() {
		return fmt.Sprintf("opcode(%d)", uint8(o))
	}
	return opcodeTable[o].name
}
