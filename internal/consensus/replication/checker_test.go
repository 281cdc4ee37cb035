package replication

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

// testWrite is a proposal and its outcome.
type testWrite struct {
	checker *checker
	value   string
	isDone  bool
	entry   statemachine.Entry
	err     error
}

func (w *testWrite) Fail(err error) { w.checker.recordOutcome(w, statemachine.Entry{}, err) }

func (w *testWrite) isApplied() bool { return w.isDone && w.err == nil }

// checker verifies the guarantees of the package against the events of all replicas.
type checker struct {
	entries map[uint64]statemachine.Entry // The first entry applied at each index, by any replica.
	indexes map[string]uint64
	dropped map[string]bool
	leaders map[uint64]uint64 // By term.
	// acknowledgedIndex is the highest index whose proposer has seen it applied.
	acknowledgedIndex uint64
	violations        []string
}

func newChecker() *checker {
	return &checker{
		entries: map[uint64]statemachine.Entry{}, indexes: map[string]uint64{}, dropped: map[string]bool{},
		leaders: map[uint64]uint64{},
	}
}

func (c *checker) check(condition bool, format string, arguments ...any) {
	if !condition {
		c.violations = append(c.violations, fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) recordApplied(state ledger, entry statemachine.Entry) {
	c.check(entry.Index == state.Position.Index+1, "entry %d follows entry %d", entry.Index, state.Position.Index)
	if first, found := c.entries[entry.Index]; found {
		c.check(first.Term == entry.Term && first.Time == entry.Time && string(first.Data) == string(entry.Data) &&
			string(first.Membership) == string(entry.Membership),
			"index %d holds %.20q of term %d and %.20q of term %d", entry.Index, first.Data, first.Term, entry.Data,
			entry.Term)
		return
	}
	c.entries[entry.Index] = entry
	if value := string(entry.Data); value != "" {
		c.check(c.indexes[value] == 0, "%.20q was applied twice", value)
		c.check(!c.dropped[value], "%.20q was dropped and then applied", value)
		c.indexes[value] = entry.Index
	}
}

func (c *checker) recordOutcome(write *testWrite, entry statemachine.Entry, err error) {
	c.check(!write.isDone, "%.20q has two outcomes", write.value)
	write.isDone = true
	write.entry = entry
	write.err = err
	switch {
	case err == nil:
		c.check(string(entry.Data) == write.value, "the tag of %.20q came with %.20q", write.value, entry.Data)
		c.acknowledgedIndex = max(c.acknowledgedIndex, entry.Index)
	case errors.Is(err, ErrDropped):
		c.check(c.indexes[write.value] == 0, "%.20q was applied and then dropped", write.value)
		c.dropped[write.value] = true
	default:
		c.check(errors.Is(err, ErrUnknownOutcome), "unexpected outcome %v", err)
	}
}

func (c *checker) recordLeadership(id uint64, leadership Leadership) {
	if leadership.IsLeader {
		c.check(c.leaders[leadership.Term] == 0 || c.leaders[leadership.Term] == id, "term %d has two leaders",
			leadership.Term)
		c.leaders[leadership.Term] = id
	}
}

func (c *checker) recordRead(requiredIndex, appliedIndex uint64) {
	c.check(appliedIndex >= requiredIndex, "a read at index %d misses the acknowledged index %d", appliedIndex,
		requiredIndex)
}

// checkState verifies that state is the result of the entries up to its position.
func (c *checker) checkState(state ledger) {
	var expected []string
	for index := range state.Position.Index {
		if data := c.entries[index+1].Data; len(data) > 0 {
			expected = append(expected, string(data))
		}
	}
	c.check(fmt.Sprint(expected) == fmt.Sprint(state.Values), "the state at index %d differs from the log",
		state.Position.Index)
	c.check(state.Position.Index >= c.acknowledgedIndex, "the state at index %d lacks the acknowledged index %d",
		state.Position.Index, c.acknowledgedIndex)
}

func TestCheckerReportsEachViolation(t *testing.T) {
	first := statemachine.Entry{
		Position: statemachine.Position{Index: 1, Term: 1}, Data: []byte("a"), Time: time.Second.Milliseconds(),
	}
	applied := ledger{Position: first.Position, Values: []string{"a"}}
	for expected, violate := range map[string]func(*checker){
		"follows entry": func(c *checker) {
			c.recordApplied(ledger{}, statemachine.Entry{Position: statemachine.Position{Index: 2}})
		},
		"index 1 holds": func(c *checker) {
			c.recordApplied(ledger{}, statemachine.Entry{Position: first.Position, Data: []byte("b")})
		},
		"applied twice": func(c *checker) {
			c.recordApplied(applied, statemachine.Entry{Position: statemachine.Position{Index: 2}, Data: first.Data})
		},
		"and then dropped": func(c *checker) {
			c.recordOutcome(&testWrite{value: "a"}, statemachine.Entry{}, ErrDropped)
		},
		"two outcomes": func(c *checker) {
			c.recordOutcome(&testWrite{isDone: true}, statemachine.Entry{}, ErrUnknownOutcome)
		},
		"two leaders":  func(c *checker) { c.recordLeadership(2, Leadership{Term: 1, IsLeader: true}) },
		"misses the":   func(c *checker) { c.recordRead(1, 0) },
		"differs from": func(c *checker) { c.checkState(ledger{Position: first.Position}) },
		"lacks the":    func(c *checker) { c.checkState(ledger{}) },
	} {
		c := newChecker()
		c.recordApplied(ledger{}, first)
		c.recordOutcome(&testWrite{value: "a"}, first, nil)
		c.recordLeadership(1, Leadership{Term: 1, IsLeader: true})
		c.checkState(applied)
		require.Empty(t, c.violations)
		violate(c)
		require.Len(t, c.violations, 1, expected)
		require.Contains(t, c.violations[0], expected)
	}
}
