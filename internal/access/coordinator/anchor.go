package coordinator

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// contendedKeys remembers keys whose prepares have had a conflict. It is a direct-mapped table of their hashes,
// and safe for concurrent use. An entry that is wrong or stale only changes which keys are locked.
type contendedKeys struct{ hashes [1024]atomic.Uint64 }

func (c *contendedKeys) getSlot(hash uint64) *atomic.Uint64 {
	return &c.hashes[hash%uint64(len(c.hashes))]
}

func (c *contendedKeys) add(key []byte) {
	hash := xxhash.Sum64(key)
	c.getSlot(hash).Store(hash)
}

func (c *contendedKeys) contains(key []byte) bool {
	hash := xxhash.Sum64(key)
	return c.getSlot(hash).Load() == hash
}

// selectAnchor returns the first step of the group that is best left unlocked: the one with most steps on contended
// keys, and then with most steps. A locked key admits one transaction in two log rounds, and any other key thousands.
func (c *contendedKeys) selectAnchor(steps []step) (anchor *step) {
	scores := map[uint64]int{}
	for index := range steps {
		score := 1
		if c.contains(steps[index].key) {
			score += len(steps)
		}
		scores[steps[index].group] += score
	}
	delete(scores, unknownGroup)
	anchor = &steps[0]
	for index := range steps {
		if candidate := &steps[index]; scores[candidate.group] > scores[anchor.group] {
			anchor = candidate
		}
	}
	return anchor
}
