package transactions

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// These tests search abstract models of the protocol exhaustively. Each also removes its rules one at a time, and
// requires a violation.

// visitTuples calls visit with every tuple of size numbers from 1 to limit.
func visitTuples(size, limit int, visit func(tuple []int)) {
	if size == 0 {
		visit(nil)
		return
	}
	visitTuples(size-1, limit, func(prefix []int) {
		for number := 1; number <= limit; number++ {
			visit(append(prefix, number))
		}
	})
}

// Three keys are on three groups with unrelated log times. The first is the anchor, and the others are prepared.
func TestModelOfOneInstantForExpiry(t *testing.T) {
	const keyCount, lastTime = 3, 5
	countViolations := func(hasMinTime, hasMaxTime, checksAnchor bool) (count int) {
		visitTuples(2*keyCount, lastTime, func(tuple []int) {
			logTimes := tuple[:keyCount]
			expiries := tuple[keyCount:]
			instant := logTimes[0]
			if hasMinTime {
				instant = slices.Max(logTimes)
			}
			// The outcome is right at the instants from first to last. None may precede the commit.
			first := logTimes[0]
			last := lastTime
			for key, expiry := range expiries {
				switch isChecked := key == 0 && checksAnchor || key > 0 && hasMaxTime; {
				case expiry <= logTimes[key]:
					first = max(first, expiry)
				case isChecked && expiry <= instant:
					return // The commit is refused.
				default:
					last = min(last, expiry-1)
				}
			}
			if first > last {
				count++
			}
		})
		return count
	}
	require.Zero(t, countViolations(true, true, true))
	require.Positive(t, countViolations(false, true, true))
	require.Positive(t, countViolations(true, false, true))
	require.Positive(t, countViolations(true, true, false))
}

// One key is absent between the events, and moves between two groups. The first watch must not match after a write.
func TestModelOfWatchedAbsence(t *testing.T) {
	const watch, createAndRemove, evict, move = 1, 2, 3, 4
	countViolations := func(movesCounter, replacesWatches bool) (count int) {
		visitTuples(8, move, func(events []int) {
			var counters, watches [2]int
			var owner, firstRevision int
			isWritten := false
			for _, event := range events {
				switch event {
				case watch:
					if watches[owner] == 0 {
						counters[owner]++
						watches[owner] = counters[owner]
					}
					if firstRevision == 0 {
						firstRevision = watches[owner]
					}
				case createAndRemove:
					counters[owner]++
					watches[owner] = 0
					isWritten = firstRevision != 0
				case evict:
					watches[owner] = 0
				case move:
					if movesCounter {
						counters[1-owner] = max(counters[0], counters[1])
					}
					if replacesWatches || watches[owner] != 0 {
						watches[1-owner] = watches[owner]
					}
					owner = 1 - owner
				}
				if isWritten && watches[owner] == firstRevision {
					count++
				}
			}
		})
		return count
	}
	require.Zero(t, countViolations(true, true))
	require.Positive(t, countViolations(false, true))
	require.Positive(t, countViolations(true, false))
}

// bulkModel is a state of one bulk transaction. Key 0 has the primary intent. A message that has been sent may apply
// at any later time, any number of times, or never.
type bulkModel struct {
	hasIntent, isPrepared, isWritten [3]bool
	// sentDiscard and sentWrite are the finishes without and with a commit time.
	sentDiscard, sentWrite, isWriteAcknowledged [3]bool
	sentCommit, sentForget                      bool
	hasCommitted, hasRecord, isAborted          bool
	// cursor counts the participants that the coordinator or a leader has finished, one window at a time.
	cursor int
}

type bulkRules struct{ defersPrimary, forgetsEarly, discardsIfUndecided, skipsFailedWindow bool }

// listSuccessors returns the states after one step. Without hasCoordinator, only leaders send messages.
func (m bulkModel) listSuccessors(rules bulkRules, hasCoordinator bool) (successors []bulkModel) {
	addStep := func(isEnabled bool, change func(next *bulkModel)) {
		if next := m; isEnabled {
			change(&next)
			successors = append(successors, next)
		}
	}
	for key := range m.hasIntent {
		addStep(hasCoordinator && !m.isPrepared[key], func(next *bulkModel) {
			next.isPrepared[key] = true
			next.hasIntent[key] = true
		})
		addStep(m.hasIntent[key], func(next *bulkModel) { // A leader resolves the intent.
			switch isUndecided := m.hasIntent[0] && (key > 0 || rules.defersPrimary); {
			case isUndecided:
				next.sentDiscard[key] = m.sentDiscard[key] || rules.discardsIfUndecided
			case m.hasRecord:
				next.sentWrite[key] = true
			default:
				next.isAborted = true
				next.sentDiscard[key] = true
			}
		})
		addStep(m.sentDiscard[key], func(next *bulkModel) { next.hasIntent[key] = false })
		addStep(m.sentWrite[key], func(next *bulkModel) {
			next.isWritten[key] = m.isWritten[key] || m.hasIntent[key]
			next.hasIntent[key] = false
			next.isWriteAcknowledged[key] = true
		})
	}
	// A renewal that finds no primary intent decides like a resolve.
	addStep(hasCoordinator && !m.hasIntent[0] && !m.hasRecord, func(next *bulkModel) { next.isAborted = true })
	addStep(hasCoordinator && !slices.Contains(m.isPrepared[:], false), func(next *bulkModel) { next.sentCommit = true })
	addStep(m.sentCommit && !m.hasCommitted && !m.isAborted, func(next *bulkModel) {
		next.hasCommitted = true
		next.hasRecord = true
	})
	if m.hasCommitted && m.cursor < len(m.hasIntent) {
		key := len(m.hasIntent) - 1 - m.cursor
		addStep(true, func(next *bulkModel) { next.sentWrite[key] = true })
		addStep(m.isWriteAcknowledged[key] || rules.skipsFailedWindow, func(next *bulkModel) { next.cursor++ })
	}
	addStep(true, func(next *bulkModel) { next.cursor = 0 }) // The leader changes.
	addStep(m.cursor == len(m.hasIntent) || rules.forgetsEarly && m.cursor > 0,
		func(next *bulkModel) { next.sentForget = true })
	addStep(m.sentForget, func(next *bulkModel) { next.hasRecord = false })
	return successors
}

// canReach reports whether a state for which isTarget holds follows from m.
func (m bulkModel) canReach(rules bulkRules, hasCoordinator bool, isTarget func(bulkModel) bool) bool {
	isVisited := map[bulkModel]bool{m: true}
	for stack := []bulkModel{m}; len(stack) > 0; {
		state := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if isTarget(state) {
			return true
		}
		for _, next := range state.listSuccessors(rules, hasCoordinator) {
			if !isVisited[next] {
				isVisited[next] = true
				stack = append(stack, next)
			}
		}
	}
	return false
}

// All keys are written or none, and the leaders alone can end the transaction from every state.
func TestModelOfBulkTransaction(t *testing.T) {
	hasEnded := func(m bulkModel) bool { return !m.hasRecord && !slices.Contains(m.hasIntent[:], true) }
	hasViolation := func(rules bulkRules) bool {
		return bulkModel{}.canReach(rules, true, func(m bulkModel) bool {
			for key, isWritten := range m.isWritten {
				if !m.hasIntent[key] && isWritten != m.hasCommitted {
					return true
				}
			}
			return !m.canReach(rules, false, hasEnded)
		})
	}
	require.False(t, hasViolation(bulkRules{}))
	require.True(t, hasViolation(bulkRules{defersPrimary: true}))
	require.True(t, hasViolation(bulkRules{forgetsEarly: true}))
	require.True(t, hasViolation(bulkRules{discardsIfUndecided: true}))
	require.True(t, hasViolation(bulkRules{skipsFailedWindow: true}))
}
