package handoff

import "github.com/hollowbrook/hollowbrook/internal/base/keyspace"

const (
	// callBudgetBytes bounds the expected answers to one kind of call to one source, between request and commit.
	callBudgetBytes = 8 << 20
	// minExpectedBytes bounds the calls while the answers are small, because the next ones may hold large values.
	minExpectedBytes = callBudgetBytes / 64
)

// callBudget bounds the memory of one kind of call, over all handoffs from one source. An answer has at least one
// whole record or all current sessions, so only the recent answers predict its size.
type callBudget struct {
	callCount     int
	expectedBytes int
}

func (b *callBudget) hasCapacity() bool {
	return b.callCount*max(b.expectedBytes, minExpectedBytes) < callBudgetBytes
}

func (b *callBudget) recordAnswer(size int) { b.expectedBytes = max(size, b.expectedBytes*3/4) }

// sourceBudgets is separate for each source, so that one which does not answer delays no other.
type sourceBudgets struct {
	releases, sweeps, results, pulls, fetches callBudget
	// incomingBytes is the source's part of [Service.GetIncomingBytes].
	incomingBytes int64
}

func (s *Service) getBudgets(source keyspace.GroupID) *sourceBudgets {
	if s.budgets[source] == nil {
		unknown := callBudget{expectedBytes: maxChunkBytes}
		s.budgets[source] = &sourceBudgets{releases: callBudget{expectedBytes: maxChunkBytes / 4}, sweeps: unknown}
	}
	return s.budgets[source]
}

// countCalls sets the counts of the budgets from the transfers. A transfer that starts a call raises its count.
func (s *Service) countCalls() {
	for _, t := range s.transfers {
		b := t.budgets
		for _, budget := range [...]*callBudget{&b.releases, &b.sweeps, &b.results, &b.pulls, &b.fetches} {
			budget.callCount = 0
		}
	}
	for _, t := range s.transfers {
		t.budgets.sweeps.callCount += t.sweepCount
		t.budgets.pulls.callCount += t.pullCount
		t.budgets.fetches.callCount += t.fetchCount
		if t.isImportingResults {
			t.budgets.results.callCount++
		}
		if t.isReleasing {
			t.budgets.releases.callCount++
		}
	}
}
