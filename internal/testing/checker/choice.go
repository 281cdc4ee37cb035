package checker

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"
)

// maxChoiceStates bounds the search of one key's choices, beyond one state for each.
const maxChoiceStates = 1 << 20

// writeCounts has a number of unknown writes for each of the pools of [unknownWrites.listPools].
type writeCounts [7]int64

// alternative is the unknown writes that one explanation of a result needs beyond those that all of them share.
type alternative struct {
	counts writeCounts
	// put is the zero Value, or that of a put that counts excludes.
	put Value
}

// choice is a result that needs one of several alternatives.
type choice struct {
	// revision is that of the result's version.
	revision     uint64
	alternatives []alternative
	// available bounds what this and all earlier choices take.
	available writeCounts
}

func (u *unknownWrites) listPools() [7]*callPool {
	return [...]*callPool{
		&u.removals, &u.increments, &u.decrements, &u.creations, &u.overwrites, &u.insertions, &u.writes,
	}
}

// getCounts is in the order of listPools.
func (e *explanation) getCounts() writeCounts {
	var removalCount int64
	if e.hasRemoval {
		removalCount = 1
	}
	return writeCounts{
		removalCount, e.incrementCount, e.decrementCount, e.creationCount, e.overwriteCount, e.insertionCount,
		removalCount + e.creationCount,
	}
}

// addChoice follows takeWrites of shared, which explainVersion has merged from u.sequences.
func (u *unknownWrites) addChoice(shared explanation, revision uint64, deadline time.Duration) {
	if len(u.sequences) < 2 {
		return
	}
	added := choice{revision: revision}
	sharedCounts := shared.getCounts()
	for _, sequence := range u.sequences {
		sequence.hasRemoval = sequence.hasRemoval && !u.hasOtherRemovers
		var further alternative
		for index, count := range sequence.getCounts() {
			further.counts[index] = max(count-sharedCounts[index], 0)
		}
		if sequence.put != shared.put {
			further.put = sequence.put
		}
		if further == (alternative{}) {
			return
		}
		added.alternatives = append(added.alternatives, further)
	}
	for index, pool := range u.listPools() {
		added.available[index] = pool.countWrites(deadline)
	}
	u.choices = append(u.choices, added)
}

// removeChoice precedes the consumption of a write that an alternative of the choice for revision may have too.
func (u *unknownWrites) removeChoice(revision uint64) {
	index, exists := slices.BinarySearchFunc(u.choices, revision, func(c choice, revision uint64) int {
		return cmp.Compare(c.revision, revision)
	})
	if exists {
		u.choices[index].alternatives = []alternative{{}}
	}
}

// choiceSearch selects an alternative of each choice of a key whose other results have been checked.
type choiceSearch struct {
	unknown *unknownWrites
	// remaining is the writes that no result has consumed.
	remaining writeCounts
	usedPuts  map[Value]int
	visited   map[choiceState]bool
	// maxIndex is the last choice that the search has reached.
	maxIndex int
}

// choiceState is what the choices before index have taken. putsHash is the sum of the hashes of their puts.
type choiceState struct {
	index    int
	counts   writeCounts
	putsHash uint64
}

// findUnexplainedChoice returns the first choice for which too few writes remain, or nil. That is no proof unless
// isComplete is set.
func (u *unknownWrites) findUnexplainedChoice() (unexplained *choice, isComplete bool) {
	if len(u.choices) == 0 || u.hasForgotten {
		return nil, true
	}
	search := choiceSearch{unknown: u, usedPuts: map[Value]int{}, visited: map[choiceState]bool{}}
	for index, pool := range u.listPools() {
		search.remaining[index] = pool.countWrites(forever)
	}
	if search.selectAlternatives(choiceState{}) {
		return nil, true
	}
	return &u.choices[search.maxIndex], !search.isExhausted()
}

func (s *choiceSearch) isExhausted() bool {
	return len(s.visited) >= len(s.unknown.choices)+maxChoiceStates
}

func (s *choiceSearch) selectAlternatives(state choiceState) (isFound bool) {
	if state.index == len(s.unknown.choices) {
		return true
	}
	if s.visited[state] || s.isExhausted() {
		return false
	}
	s.visited[state] = true
	s.maxIndex = max(s.maxIndex, state.index)
	current := &s.unknown.choices[state.index]
	for _, selected := range current.alternatives {
		next := state
		next.index++
		isAvailable := true
		for index, count := range selected.counts {
			next.counts[index] += count
			isAvailable = isAvailable && next.counts[index] <= min(current.available[index], s.remaining[index])
		}
		s.usedPuts[selected.put]++
		if put := selected.put; put.IsKnown {
			next.putsHash += maphash.Comparable(putSeed, put)
			isAvailable = isAvailable && s.usedPuts[put] <= s.unknown.findPut(put, forever)[put].count
		}
		if isAvailable && s.selectAlternatives(next) {
			return true
		}
		s.usedPuts[selected.put]--
	}
	return false
}

var putSeed = maphash.MakeSeed()
