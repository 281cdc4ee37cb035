package wal

import "math"

// entryIndex is the result of a sequence of batches. It takes 12 bytes of memory per entry.
type entryIndex struct {
	state State
	// baseIndex is the index before extents[0]. It equals state.BaseIndex, except during a replay
	// that starts after the segments of earlier entries were released.
	baseIndex uint64
	extents   []extent
	shared    Runs[sharedLocation]
}

// extent is the part of a [location] that differs for each entry.
type extent struct{ size, checksum, lowOffset uint32 }

// sharedLocation is the rest of a [location].
type sharedLocation struct {
	term, sequence uint64
	highOffset     int64
	entryType      uint8
}

func (x *entryIndex) getLastIndex() uint64 { return x.baseIndex + uint64(len(x.extents)) }

func (x *entryIndex) getLocation(index uint64) location {
	own := x.extents[index-x.baseIndex-1]
	shared := x.shared.Get(index)
	return location{
		EntryInfo: EntryInfo{Term: shared.term, Size: own.size, Type: shared.entryType},
		checksum:  own.checksum, sequence: shared.sequence, offset: shared.highOffset | int64(own.lowOffset),
	}
}

func (x *entryIndex) applyBatch(record batchRecord) {
	x.state = record.state
	if record.reset {
		*x = entryIndex{state: x.state, baseIndex: x.state.BaseIndex}
	}
	if len(record.locations) > 0 {
		if record.firstIndex <= x.baseIndex || record.firstIndex > x.getLastIndex()+1 {
			*x = entryIndex{state: x.state, baseIndex: record.firstIndex - 1}
		}
		x.extents = x.extents[:record.firstIndex-x.baseIndex-1]
	}
	for _, entry := range record.locations {
		x.extents = append(x.extents, extent{entry.Size, entry.checksum, uint32(entry.offset)})
		x.shared.SetFrom(x.getLastIndex(), sharedLocation{
			entry.Term, entry.sequence, entry.offset &^ math.MaxUint32, entry.Type,
		})
	}
	if record.state.BaseIndex > x.baseIndex {
		x.extents = x.extents[min(record.state.BaseIndex-x.baseIndex, uint64(len(x.extents))):]
		x.baseIndex = record.state.BaseIndex
		x.shared.DropBefore(x.baseIndex + 1)
	}
}
