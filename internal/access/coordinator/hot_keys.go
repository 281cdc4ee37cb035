package coordinator

import (
	"bytes"
	"cmp"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxHotKeyCount bounds each generation of [hotKeys].
	maxHotKeyCount = 1024
	// preferenceDuration is how long the advice of an anchor is current. A group repeats it while it is needed. It
	// outlasts the attempts that were planned before it, whose loans still advise their former anchor.
	preferenceDuration = time.Second / 2
	// A key is rare if another of the same transaction has been used rareKeyFactor times as often, with a half-life of
	// useHalfLife. One conflict makes a buyer's key hot too, but other transactions cannot share it as their anchor.
	rareKeyFactor = 4
	useHalfLife   = time.Second
)

// hotKeys has the keys on which a coordinator takes no lock of its own, by their hashes. It is safe for concurrent use.
// A key stays as long as it is used before maxHotKeyCount others are, so no key evicts a particular other.
type hotKeys struct {
	mutex             sync.Mutex
	current, previous map[uint64]*hotKey
}

type hotKey struct {
	// preferenceTime is preferenceDuration after the key was last advised as the anchor, or 0.
	preferenceTime time.Duration
	// useCount is the decayed number of attempts with the key, as of the half-life with the number usePeriod.
	useCount  uint64
	usePeriod int64
}

// findKey returns the entry of key. Without one it returns nil, or a new one if mustAdd is set. It needs the mutex.
func (h *hotKeys) findKey(key []byte, mustAdd bool) *hotKey {
	hash := xxhash.Sum64(key)
	if entry := h.current[hash]; entry != nil {
		return entry
	}
	entry := h.previous[hash]
	if entry == nil && !mustAdd {
		return nil
	}
	if entry == nil {
		entry = &hotKey{}
	}
	if h.current == nil || len(h.current) >= maxHotKeyCount {
		h.previous = h.current
		h.current = map[uint64]*hotKey{}
	}
	h.current[hash] = entry
	return entry
}

// addKey makes key hot, and raises its preferenceTime to at least minPreferenceTime.
func (h *hotKeys) addKey(key []byte, minPreferenceTime time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	entry := h.findKey(key, true)
	entry.preferenceTime = max(entry.preferenceTime, minPreferenceTime)
}

// markSteps counts an attempt with steps, and sets their heat.
func (h *hotKeys) markSteps(steps []step, now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	period := int64(now / useHalfLife)
	for index := range steps {
		steps[index].heat = hotKey{}
		if entry := h.findKey(steps[index].key, false); entry != nil {
			entry.useCount = entry.useCount>>max(period-entry.usePeriod, 0) + 1
			entry.usePeriod = max(entry.usePeriod, period)
			steps[index].heat = *entry
		}
	}
}

func (s *step) isHot() bool { return s.heat.useCount > 0 || s.conflictCount > 0 }

// selectHotAnchor returns the step of the anchor, or nil if no step is hot. Among keys with current advice, it follows
// compareAnchors, so two camps of coordinators merge instead of swapping their anchors. Without such advice, it keeps
// the key that was last advised, and without one follows compareAnchors too.
func selectHotAnchor(steps []step, now time.Duration) (anchor *step) {
	var maxUseCount uint64
	hasHotStep := false
	for index := range steps {
		maxUseCount = max(maxUseCount, steps[index].heat.useCount)
		hasHotStep = hasHotStep || steps[index].isHot()
	}
	getRank := func(s *step) time.Duration { return min(s.heat.preferenceTime, now+1) }
	for index := 0; hasHotStep && index < len(steps); index++ {
		s := &steps[index]
		isRare := rareKeyFactor*max(s.heat.useCount, 1) < maxUseCount && s.heat.preferenceTime <= now
		if isRare || !s.isHot() && !s.takesStock { // The conflicts of a call do not show the keys of its anchor's group.
			continue
		}
		if anchor == nil || cmp.Or(cmp.Compare(getRank(anchor), getRank(s)), compareAnchors(s, anchor)) < 0 {
			anchor = s
		}
	}
	return anchor
}

// getAnchorClass is lower for a better anchor. A stock is the likeliest to be in all transactions, and reads can share
// a lock.
func (s *step) getAnchorClass() int {
	switch {
	case s.takesStock && s.isHot():
		return 0
	case s.takesStock:
		return 1
	case s.isWrite:
		return 2
	default:
		return 3
	}
}

// compareAnchors is an order on which coordinators agree, whatever their history and the order of the steps.
func compareAnchors(a, b *step) int {
	return cmp.Or(cmp.Compare(a.getAnchorClass(), b.getAnchorClass()), bytes.Compare(a.key, b.key))
}
