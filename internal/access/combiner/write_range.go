package combiner

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A run overwrites at most maxOverwriteCount ranges of maxOverwriteSize bytes in place. Each keeps its value alive.
const (
	maxOverwriteCount = 8
	maxOverwriteSize  = 64 << 10
)

// overwrite is a part of a pending value, and its bytes before a run changed them.
type overwrite struct {
	target   []byte
	previous []byte
}

// WriteRange writes patch at offset into the value of key, which it pads with zeros, and keeps the key's expiry. It
// returns the new size. A round copies the value once, so that each further call costs only its patch.
func (v *View) WriteRange(key []byte, offset int, patch []byte) (size int) {
	value := v.GetRecord(key).Value
	if v.err != nil {
		return 0
	}
	end := offset + len(patch)
	// The bound keeps a script that overwrites in a loop from filling the memory with its undo log.
	isInPlace := offset >= len(value) || (len(patch) <= maxOverwriteSize && len(v.overwrites) < maxOverwriteCount)
	if !v.getEntry(key).ownsValue || !isInPlace {
		value = bytes.Clone(value)
	} else if offset < len(value) {
		target := value[offset:min(end, len(value))]
		v.overwrites = append(v.overwrites, overwrite{target: target, previous: bytes.Clone(target)})
	}
	if end > len(value) {
		value = append(value, make([]byte, end-len(value))...)
	}
	copy(value[offset:], patch)
	put := wire.Operation{Opcode: wire.OpPut, Flags: wire.FlagOmitValues | wire.FlagKeepExpiry, Key: key, Value: value}
	v.applyOperation(&put, true)
	return len(value)
}
