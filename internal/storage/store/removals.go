package store

import (
	"sync"

	"github.com/cespare/xxhash/v2"
)

// maxRemovalCount bounds one generation of a removalLog.
const maxRemovalCount = 16 << 10

// removalLog has the recent deletes and writes with an expiry. A key that is absent in two reads can have existed in
// between only through one of those. It is not replicated, and is safe for concurrent use.
type removalLog struct {
	// getOrigin returns the random number that a [wire.Absence] adds to the sequences.
	getOrigin func() uint64

	mutex sync.Mutex
	// sequence is that of the last removal, and floor is at least that of every removal which the maps lack.
	sequence, floor uint64
	// current and previous map the hash of a key to its last removal. current has those after currentStart.
	current, previous map[uint64]uint64
	currentStart      uint64
}

// reset counts as a removal of every key.
func (l *removalLog) reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sequence++
	l.floor = l.sequence
	l.currentStart = l.sequence
	l.current = nil
	l.previous = nil
}

func (l *removalLog) addRemoval(key []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.current) == maxRemovalCount {
		l.current, l.previous = l.previous, l.current
		clear(l.current)
		l.floor = l.currentStart
		l.currentStart = l.sequence
	}
	if l.current == nil {
		l.current = map[uint64]uint64{}
	}
	l.sequence++
	l.current[xxhash.Sum64(key)] = l.sequence
}

// findLastRemoval returns at least the sequence of the last removal of key.
func (l *removalLog) findLastRemoval(key []byte) uint64 {
	hash := xxhash.Sum64(key)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(l.floor, l.current[hash], l.previous[hash])
}
