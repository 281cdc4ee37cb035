package transactions

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// loanModel is a state of transactions that each increment one lent counter, whose value is also its revision. The
// first two are calls with one idempotency key, and that counter is their first key. A message that has been sent may
// apply at any later time or never, and a cleanup any number of times. A move changes no state here.
type loanModel struct {
	transactions [3]loanTransaction
	// The counter's group has these. loanNumber identifies the last loan.
	storedValue, finishedValue, loanNumber int8
	hasIdempotencyRecord                   bool
	// The anchor's group has these, by the number of their loan. A value of 0 is no copy.
	copiedValues [4]int8
	isLoanEnded  [4]bool
	commitCount  int8
}

type loanTransaction struct {
	hasIntent, isAborted, hasCommitted, hasCommitRecord bool
	sentDiscard, sentWrite, isWriteAcknowledged         bool
	// loanNumber is 0 before the prepare.
	loanNumber, lentValue, committedValue int8
}

// Each field of loanRules removes a rule.
type loanRules struct{ ignoresCopy, reopensLoan, appliesStaleFinish, ignoresPendingRecord, dropsPendingRecord bool }

const idempotentCallCount = 2

func (m *loanModel) hasIntent(transactionCount int) bool {
	for _, transaction := range m.transactions[:transactionCount] {
		if transaction.hasIntent {
			return true
		}
	}
	return false
}

func (m *loanModel) listSuccessors(rules loanRules) (successors []loanModel) {
	for index, transaction := range m.transactions {
		addStep := func(isEnabled bool, change func(next *loanModel, changed *loanTransaction)) {
			if next := *m; isEnabled {
				change(&next, &next.transactions[index])
				successors = append(successors, next)
			}
		}
		isIdempotent := index < idempotentCallCount
		isRepeat := isIdempotent &&
			(m.hasIdempotencyRecord || m.hasIntent(idempotentCallCount) && !rules.ignoresPendingRecord)
		addStep(transaction.loanNumber == 0 && !isRepeat, func(next *loanModel, changed *loanTransaction) {
			if !m.hasIntent(len(m.transactions)) {
				next.loanNumber++
				next.finishedValue = 0
			}
			*changed = loanTransaction{hasIntent: true, loanNumber: next.loanNumber, lentValue: m.storedValue}
		})
		number := transaction.loanNumber
		mayCommit := number != 0 && !transaction.hasCommitted && !transaction.isAborted && !m.isLoanEnded[number]
		addStep(mayCommit, func(next *loanModel, changed *loanTransaction) {
			changed.committedValue = m.copiedValues[number] + 1
			if m.copiedValues[number] == 0 || rules.ignoresCopy {
				changed.committedValue = transaction.lentValue + 1
			}
			changed.hasCommitted = true
			changed.hasCommitRecord = true
			changed.sentWrite = true
			next.copiedValues[number] = changed.committedValue
			next.commitCount++
		})
		// A resolve has the same effect as a refused commit.
		addStep(transaction.hasIntent && !transaction.hasCommitRecord, func(_ *loanModel, changed *loanTransaction) {
			changed.isAborted = true
			changed.sentDiscard = true
		})
		addStep(transaction.sentDiscard, func(_ *loanModel, changed *loanTransaction) { changed.hasIntent = false })
		addStep(transaction.sentWrite, func(next *loanModel, changed *loanTransaction) {
			if transaction.hasIntent && (transaction.committedValue > m.finishedValue || rules.appliesStaleFinish) {
				next.storedValue = transaction.committedValue
				next.finishedValue = transaction.committedValue
			}
			if transaction.hasIntent && isIdempotent && !rules.dropsPendingRecord {
				next.hasIdempotencyRecord = true
			}
			changed.hasIntent = false
			changed.isWriteAcknowledged = true
		})
		addStep(transaction.isWriteAcknowledged, func(_ *loanModel, changed *loanTransaction) {
			changed.hasCommitRecord = false
		})
		addStep(m.copiedValues[number] != 0, func(next *loanModel, _ *loanTransaction) { // The copy is forgotten.
			next.copiedValues[number] = 0
			next.isLoanEnded[number] = !rules.reopensLoan
		})
	}
	return successors
}

// isCorrect requires that the commits have returned 1, 2 and so on, that a read sees the last of them, and that one
// idempotency key has applied at most once.
func (m *loanModel) isCorrect() bool {
	returnedValues := 0
	for _, transaction := range m.transactions {
		if transaction.hasCommitted {
			returnedValues |= 1 << (transaction.committedValue - 1)
		}
	}
	return returnedValues == 1<<m.commitCount-1 && (m.hasIntent(len(m.transactions)) || m.storedValue == m.commitCount) &&
		(!m.transactions[0].hasCommitted || !m.transactions[1].hasCommitted)
}

func TestModelOfLoansAndPendingRecords(t *testing.T) {
	hasViolation := func(rules loanRules) bool {
		isVisited := map[loanModel]bool{{}: true}
		for queue := []loanModel{{}}; len(queue) > 0; queue = queue[1:] {
			if !queue[0].isCorrect() {
				return true
			}
			for _, next := range queue[0].listSuccessors(rules) {
				if !isVisited[next] {
					isVisited[next] = true
					queue = append(queue, next)
				}
			}
		}
		t.Logf("%d states", len(isVisited))
		return false
	}
	require.False(t, hasViolation(loanRules{}))
	require.True(t, hasViolation(loanRules{ignoresCopy: true}))
	require.True(t, hasViolation(loanRules{reopensLoan: true}))
	require.True(t, hasViolation(loanRules{appliesStaleFinish: true}))
	require.True(t, hasViolation(loanRules{ignoresPendingRecord: true}))
	require.True(t, hasViolation(loanRules{dropsPendingRecord: true}))
}
