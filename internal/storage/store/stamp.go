package store

import (
	"encoding/binary"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// An entry of kindStampFloor has the floor in 8 bytes, and then another entry, which may be empty.
const (
	stampFloorOffset = 2
	stampFloorEnd    = stampFloorOffset + 8
)

// splitStampFloor returns the stamp that the stamp of entry must exceed, or 0, and the entry without that.
func splitStampFloor(entry []byte) (floor wire.Stamp, inner []byte) {
	if len(entry) < stampFloorEnd || entry[0] != formatVersion || entryKind(entry[1]) != kindStampFloor {
		return 0, entry
	}
	return wire.Stamp(binary.LittleEndian.Uint64(entry[stampFloorOffset:])), entry[stampFloorEnd:]
}

// ReserveStampFloor lets the entry, which must be empty, have a floor. It needs [version.Stamps].
func (b *EntryBuilder) ReserveStampFloor() {
	b.buffer = binary.LittleEndian.AppendUint64(appendEntryHeader(b.buffer, kindStampFloor), 0)
	b.headerStart = len(b.buffer)
}

// RaiseStampFloor makes the stamp of the entry exceed floor. It has no effect without ReserveStampFloor.
func (b *EntryBuilder) RaiseStampFloor(floor wire.Stamp) {
	if b.headerStart > 0 {
		field := b.buffer[stampFloorOffset:]
		binary.LittleEndian.PutUint64(field, max(binary.LittleEndian.Uint64(field), uint64(floor)))
	}
}

// GetEntry returns the entry for the log, which is Bytes without an unused floor.
func (b *EntryBuilder) GetEntry() []byte {
	if floor, inner := splitStampFloor(b.buffer); floor == 0 {
		return inner
	}
	return b.buffer
}

// advanceStamp sets the stamp of the next entry, after its log time. The stamp follows the log time and never a
// leader's clock, because the next leader's clock can be slower.
func (h *transferableState) advanceStamp(floor wire.Stamp) {
	if h.settings.Enables(version.Stamps) {
		h.stamp = max(h.stamp+1, floor+1, wire.GetTimeStamp(h.logTime))
	}
}

// Stamp returns the stamp of the last applied entry, or 0 before [version.Stamps]. It is at least the stamp of every
// write that an earlier read has seen. It never blocks.
func (s *Store) Stamp() wire.Stamp { return wire.Stamp(s.stamp.Load()) }

// GetPrecedingStamp returns the stamp before the last applied entry. Only the [Completer] of that entry may call it.
func (s *Store) GetPrecedingStamp() wire.Stamp { return s.applier.precedingStamp }
