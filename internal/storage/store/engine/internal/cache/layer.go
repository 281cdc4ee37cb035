package cache

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	minSlotCount = 64
	slotSize     = 8
	// orderSize is the bytes per node of the key order, including the buffer of a merge.
	orderSize = 16
)

// Layer holds the records written or read during one interval between checkpoints.
type Layer struct {
	arena arena
	// slots is an open-addressing hash table, at most half full. A slot is 0, or a key's non-zero
	// hash in the upper 32 bits and its node's reference in the lower.
	slots []uint64
	order order
	// deletedSpans hides older layers and the disk, not own nodes.
	deletedSpans keyspace.Intervals
	isDirty      bool
	// isUnordered is set if nothing iterates over the layer.
	isUnordered bool
}

func newLayer(pool *chunkPool, expectedNodeCount int) *Layer {
	slotCount := minSlotCount
	for slotCount < 2*expectedNodeCount {
		slotCount *= 2
	}
	return &Layer{arena: arena{pool: pool}, slots: make([]uint64, slotCount)}
}

// DeletedSpans returns the ordered, disjoint spans that were deleted before the layer's dirty
// records were written.
func (s *Layer) DeletedSpans() keyspace.Intervals { return s.deletedSpans }

// NodeCount returns the number of records, clean or dirty.
func (s *Layer) NodeCount() int { return s.arena.nodeCount }

// Size returns the bytes of memory that the layer uses.
func (s *Layer) Size() int {
	return s.arena.size + len(s.slots)*slotSize + s.arena.nodeCount*orderSize
}

// findNode returns key's node, or nil and the index of the slot that it would take.
func (s *Layer) findNode(key Key) (n node, slotIndex uint32) {
	mask := uint32(len(s.slots) - 1)
	for index := key.hash & mask; ; index = (index + 1) & mask {
		slot := s.slots[index]
		if slot == 0 {
			return nil, index
		}
		if uint32(slot>>32) == key.hash {
			n = s.arena.getBytes(reference(slot))
			if bytes.Equal(n.getKey(), key.Bytes) {
				return n, index
			}
		}
	}
}

func (s *Layer) hasHash(hash uint32) bool {
	mask := uint32(len(s.slots) - 1)
	for index := hash & mask; s.slots[index] != 0; index = (index + 1) & mask {
		if uint32(s.slots[index]>>32) == hash {
			return true
		}
	}
	return false
}

func (s *Layer) prefetchSlots(keys []Key) (sum uint64) {
	mask := uint32(len(s.slots) - 1)
	for index := range keys {
		sum += s.slots[keys[index].hash&mask]
	}
	return sum
}

// prefetchNodes first finds the nodes and then reads them, so that no mispredicted branch comes
// between two loads.
func (s *Layer) prefetchNodes(keys []Key) (sum uint64) {
	var addresses [64]reference
	mask := uint32(len(s.slots) - 1)
	count := 0
	for _, key := range keys[:min(len(keys), len(addresses))] {
		for index := key.hash & mask; s.slots[index] != 0; index = (index + 1) & mask {
			if uint32(s.slots[index]>>32) == key.hash {
				addresses[count] = reference(s.slots[index])
				count++
				break
			}
		}
	}
	return s.arena.prefetchNodes(addresses[:count])
}

// setRecord stores record under key with the given state.
func (s *Layer) setRecord(key Key, record *Record, state byte) {
	n, slotIndex := s.findNode(key)
	if n != nil {
		s.arena.writeNode(n, record, state)
		return
	}
	address, n := s.arena.allocateNode(key.Bytes, len(record.Value))
	s.arena.writeNode(n, record, state)
	s.slots[slotIndex] = uint64(key.hash)<<32 | uint64(address)
	if 2*s.arena.nodeCount > len(s.slots) {
		s.growSlots()
	}
	if !s.isUnordered {
		s.addToOrder(address)
	}
}

func (s *Layer) growSlots() {
	slots := make([]uint64, 2*len(s.slots))
	mask := uint32(len(slots) - 1)
	for _, slot := range s.slots {
		if slot == 0 {
			continue
		}
		index := uint32(slot>>32) & mask
		for slots[index] != 0 {
			index = (index + 1) & mask
		}
		slots[index] = slot
	}
	s.slots = slots
}

// IsDeleted reports whether key is in one of the deleted spans.
func (s *Layer) IsDeleted(key []byte) bool {
	return len(s.deletedSpans) > 0 && s.deletedSpans.Contains(key)
}

// deleteSpan makes the nodes in span absent and clean, and adds span, which is not empty, to deletedSpans.
func (s *Layer) deleteSpan(span keyspace.Span) {
	for _, run := range s.getRuns() {
		for _, address := range s.clipRun(run, span) {
			s.arena.writeNode(s.arena.getBytes(address), &Record{}, 0)
		}
	}
	s.deletedSpans = s.deletedSpans.Add(span)
	s.isDirty = true
}
