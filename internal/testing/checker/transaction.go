package checker

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const maxDescribedAccessCount = 8

// Access is what a transaction did with one key.
type Access struct {
	KeyIndex int
	Event
}

// Transaction is operations on distinct keys that take effect at one instant. A single-key operation is a transaction
// with one access. All accesses have the same Call and Return, and either all outcomes are unknown or none is.
type Transaction struct {
	Accesses []Access
	// IsObserved is set by a [SerialMonitor] once a read has returned a value of a transaction whose outcome is unknown.
	// The transaction has then committed by CommitDeadline.
	IsObserved     bool
	CommitDeadline time.Duration
	// confirmationTime is the argument of [SerialMonitor.ConfirmCommit], if isConfirmed.
	confirmationTime time.Duration
	isConfirmed      bool
}

// TransactionOutcome is what a client learned about a transaction.
type TransactionOutcome struct {
	// Results has one result for each operation if the transaction has committed.
	Results []wire.Result
	// Failure, unless it is nil, is the result of the operation at FailedIndex, because of which nothing has applied.
	Failure     *wire.Result
	FailedIndex int
	// Err is the error of a call with neither. Unless it is [dispatch.ErrNotApplied], the outcome is unknown.
	Err error
}

// NewTransactionOutcome converts the arguments of a [coordinator.Callback]. The result aliases outcome.
func NewTransactionOutcome(outcome *coordinator.Outcome, err error) TransactionOutcome {
	switch {
	case err != nil:
		return TransactionOutcome{Err: err}
	case outcome.Status == wire.StatusOK:
		return TransactionOutcome{Results: outcome.Results}
	}
	return TransactionOutcome{Failure: &outcome.Failure, FailedIndex: outcome.FailedIndex}
}

// Complete sets the outcome of t, whose access at index i is the operation at operationIndexes[i], or at i if
// operationIndexes is nil. It removes the accesses that neither say nor change anything.
func (t *Transaction) Complete(outcome TransactionOutcome, operationIndexes []int, returned time.Duration) {
	kept := t.Accesses[:0]
	for index, access := range t.Accesses {
		if operationIndexes != nil {
			index = operationIndexes[index]
		}
		switch {
		case outcome.Results != nil:
			access.Complete(&outcome.Results[index], returned)
		case outcome.Failure != nil && index == outcome.FailedIndex:
			access.Complete(outcome.Failure, returned)
		case outcome.Failure != nil, errors.Is(outcome.Err, dispatch.ErrNotApplied):
			continue
		case !access.Opcode.IsWrite() && access.Condition == wire.ConditionNone:
			continue
		}
		kept = append(kept, access)
	}
	t.Accesses = kept
}

func (t *Transaction) getCall() time.Duration   { return t.Accesses[0].Call }
func (t *Transaction) getReturn() time.Duration { return t.Accesses[0].Return }
func (t *Transaction) isUnknown() bool          { return t.Accesses[0].isUnknown() }

// getLatestTime returns the time by which t has taken effect, if it ever does.
func (t *Transaction) getLatestTime() time.Duration {
	if t.isConfirmed {
		return t.confirmationTime
	}
	return t.getReturn()
}

// describe returns t with the names of its keys.
func (t *Transaction) describe(keys []string) string {
	var parts []string
	for _, access := range t.Accesses[:min(len(t.Accesses), maxDescribedAccessCount)] {
		parts = append(parts, fmt.Sprintf("%q %v", keys[access.KeyIndex], access.Event))
	}
	if t.isConfirmed {
		parts = append(parts, fmt.Sprintf("committed on another key by %.6fs", t.confirmationTime.Seconds()))
	}
	return "[" + strings.Join(parts, ", ") + "]"
}
