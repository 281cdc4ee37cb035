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
