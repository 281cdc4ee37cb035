package combiner

import "bytes"

// A script that only increments a key, such as a buyer's count, has the same effects whatever that key holds. Its load
// would make the round wait for the slowest of many groups once more. So a round assumes that the keys at those indexes
// of KEYS are absent, and loads them only if a script then depends on that.

// keyIndexSet has a bit for each of the first 64 indexes of KEYS.
type keyIndexSet uint64

func (s keyIndexSet) contains(index int) bool { return s>>index&1 != 0 }

// blindKeys is what the evaluated rounds of an anchor have shown about the indexes of KEYS.
type blindKeys struct {
	// incremented has those with a blind increment since the last wrong assumption, and needed all with another use.
	incremented, needed keyIndexSet
}

// assumeBlindKeys precedes the first run of a round.
func (r *delegatedRound) assumeBlindKeys() {
	indexes := r.blindKeys.incremented &^ r.blindKeys.needed
	if indexes == 0 || r.failedRunCount > 0 || !r.mayOmitRun() {
		return
	}
	for _, job := range r.jobs[:r.calls.count] {
		for index, key := range job.ListKeys() {
			if indexes.contains(index) && !bytes.Equal(key, r.anchor) {
				e := r.view.getEntry(key)
				e.isLoaded = true
				e.isAssumed = true
			}
		}
	}
}

// verifyBlindKeys reports whether the commit of the first jobCount jobs depends on no assumed record. If not, the round
// must be evaluated again. hasIncrements is set if that commit has those of [View.listIncrements].
func (r *delegatedRound) verifyBlindKeys(jobCount int, hasIncrements bool) (isVerified bool) {
	isBlind := func(e *entry) bool {
		_, isIncrement := e.getIncrement()
		return isIncrement && e.counter == unusedCounter
	}
	var observed blindKeys
	for _, job := range r.jobs[:jobCount] {
		for index, key := range job.ListKeys() {
			switch e := r.view.entries[string(key)]; {
			case e == nil || !e.isUsed():
			case isBlind(e):
				observed.incremented |= 1 << index
			default:
				observed.needed |= 1 << index
			}
		}
	}
	isVerified = true
	for _, e := range r.view.used {
		isVerified = isVerified && (!e.isAssumed || hasIncrements && isBlind(e))
	}
	r.combiner.updateContention(r.anchor, func(state *contention) {
		state.blindKeys.needed |= observed.needed
		if !isVerified {
			state.blindKeys.incremented = 0
		} else if hasIncrements {
			state.blindKeys.incremented |= observed.incremented
		}
	})
	return isVerified
}
