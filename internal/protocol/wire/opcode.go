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
	OpIncrement        // Adds Delta. Keeps the expiry.
	OpExpire           // Sets the expiry of an existing key, or clears it if Expiry is 0.
)

type opcodeProperties struct {
	name                     string
	isWrite                  bool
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
}

// IsKnown reports whether this build implements the opcode.
func (o Opcode) IsKnown() bool { return opcodeTable[o].name != "" }

// IsWrite reports whether the operation can change state.
func (o Opcode) IsWrite() bool { return opcodeTable[o].isWrite }

func (o Opcode) String() string {
	if !o.IsKnown() {
		return fmt.Sprintf("opcode(%d)", uint8(o))
	}
	return opcodeTable[o].name
}
