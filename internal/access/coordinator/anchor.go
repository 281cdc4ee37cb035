package coordinator

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxConflictCount is the count from which a key is hot. It is also the mask of the count in an entry.
	maxConflictCount    = 1<<5 - 1
	contendedEntryCount = 1024
)

// contendedKeys counts the conflicts of keys. It is a direct-mapped table, and safe for concurrent use.
// An entry is the high bits of a key's hash and its count. Two keys may share it, so [hotKeys] keeps those that matter.
type contendedKeys struct {
	entries [contendedEntryCount]atomic.Uint64
}

// findEntry returns the entry that key may have, and the value of that entry with a count of 0.
func (c *contendedKeys) findEntry(key []byte) (entry *atomic.Uint64, tag uint64) {
	hash := xxhash.Sum64(key)
	return &c.entries[hash%contendedEntryCount], hash &^ maxConflictCount
}

// add counts a conflict. Another key's entry only loses one, so rare conflicts displace no hot key.
func (c *contendedKeys) add(key []byte) {
	entry, tag := c.findEntry(key)
	switch previous := entry.Load(); {
	case previous&^maxConflictCount == tag:
		entry.Store(tag | min(previous&maxConflictCount+1, maxConflictCount))
	case previous&maxConflictCount > 1:
		entry.Store(previous - 1)
	default:
		entry.Store(tag | 1)
	}
}

func (c *contendedKeys) countConflicts(key []byte) int {
	entry, tag := c.findEntry(key)
	if value := entry.Load(); value&^maxConflictCount == tag {
		return int(value & maxConflictCount)
	}
	return 0
}

func (c *contendedKeys) isHot(key []byte) bool { return c.countConflicts(key) == maxConflictCount }

func (c *contendedKeys) markHot(key []byte) {
	entry, tag := c.findEntry(key)
	entry.Store(tag | maxConflictCount)
}

// selectAnchor returns a step of the group that is best left unlocked: the one with the most contended key, then with a
// stock, and then with most steps. A stock counts as one conflict, so that the new clients of a sale do not each lock
// it. A locked key admits one transaction in two log rounds, and any other key thousands. So one lock on a hot key,
// taken to spare a key with a single conflict, fails the commits of all other transactions.
func (c *contendedKeys) selectAnchor(steps []step) (anchor *step) {
	type score struct{ conflictCount, stockCount, stepCount int }
	scores := map[uint64]score{}
	for index := range steps {
		previous := scores[steps[index].group]
		conflictCount := max(previous.conflictCount, c.countConflicts(steps[index].key))
		if steps[index].mayBeHot || steps[index].takesStock {
			conflictCount = max(conflictCount, 1)
		}
		if steps[index].takesStock {
			previous.stockCount = 1
		}
		scores[steps[index].group] = score{conflictCount, previous.stockCount, previous.stepCount + 1}
	}
	delete(scores, unknownGroup)
	getRank := func(s *step) int {
		group := scores[s.group]
		if s.group == unknownGroup && s.takesStock { // Just after a cut, only the refusing group is known.
			group = score{conflictCount: 1, stockCount: 1}
		}
		return (2*group.conflictCount+group.stockCount)*len(steps) + group.stepCount
	}
	anchor = &steps[0]
	for index := range steps {
		candidate := &steps[index]
		isBetterKey := candidate.group == anchor.group && candidate.getAnchorClass() < anchor.getAnchorClass()
		if getRank(candidate) > getRank(anchor) || isBetterKey {
			anchor = candidate
		}
	}
	return anchor
}
