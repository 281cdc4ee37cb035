package store

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

// This file has both ends of a [wire.Loan]: the prepare and the finish at the key's group, and the anchor's commit.

// getAdvice returns that for a conflict of t.operation, or 0, and the value of the result.
func (t *transactionApplier) getAdvice() (_ wire.Advice, value []byte) {
	table := t.store.state.transactions
	if !t.operation.TakesAdvice {
		return 0, nil
	}
	switch holder := table.FindBlocker(t.operation.Key, true, 0); {
	case t.shouldBeAnchor():
		return wire.AdviceAnchor, nil
	case holder != nil && bytes.Equal(holder.Anchor, t.transaction.Anchor):
		return wire.AdviceBorrow, nil
	case holder != nil && holder.IsLent():
		return wire.AdviceAnchor, wire.HashAnchor(holder.Anchor)
	default:
		return wire.AdviceRetry, nil
	}
}

// shouldBeAnchor reports whether t.operation is a prepare whose lock would fail many commits, and need not be taken.
func (t *transactionApplier) shouldBeAnchor() bool {
	return t.operation.TakesAdvice && t.store.state.transactions.IsBusyAnchor(t.operation.Key)
}

// lendRecord applies t.operation, a prepare with MayLend, if it can begin or share a loan.
func (t *transactionApplier) lendRecord() (isLent bool, err error) {
	s := &t.store.state
	steps := t.steps.getSteps(t.prefetched.operations[t.operationIndex:t.prefetched.count], &t.writer.Reader)
	holder := s.transactions.FindBlocker(t.operation.Key, true, s.logTime)
	if len(steps) != 1 || !steps[0].CanRunOnLoan() || !t.mayShareLoan(holder, &steps[0].Operation) {
		return false, nil
	}
	if !s.settings.Enables(version.LoansInFeeds) && s.settings.Feeds.Contains(t.operation.Key) {
		return false, nil
	}
	if steps[0].OmitsWrites && t.selectWatchedFeeds(t.operation.Key) != 0 { // The step must fail on this group.
		return false, nil
	}
	// A blind put has not waited for the import of its record, so replicas may differ in what they have of it.
	t.isImported = t.anchorSpan.CanServe(t.operation.Key)
	if !t.isImported && steps[0].IsBlindPut() {
		return false, nil
	}
	source, err := t.loadRecord(steps[0].dataKey)
	if err != nil || !t.current.Present || t.current.Type != wire.RecordString ||
		len(t.current.Value) > wire.MaxLentValueSize {
		return false, err
	}
	if s.settings.Enables(version.EvaluatedLoans) && t.wouldFail(&steps[0].Operation) {
		return false, nil
	}
	intent := transactions.Intent{
		ID:          t.transaction.ID,
		Key:         t.operation.Key,
		Anchor:      t.transaction.Anchor,
		IsWrite:     true,
		ResolveTime: t.operation.ResolveTime,
	}
	intent.JoinLoan(holder, t.current.Revision)
	if !t.addIntent(intent) {
		return false, nil
	}
	t.counters.LentPrepareCount++
	loan := wire.Loan{ID: intent.GetLoanID(), Record: newExportedRecord(t.operation.Key, &t.current)}
	t.loanBuffer = loan.Append(t.loanBuffer[:0])
	t.resultValue = (&wire.TransactionResult{Time: s.logTime, Loan: t.loanBuffer}).Append(t.resultValue[:0])
	t.appendFinalResult(&wire.Result{Sequence: t.operation.Sequence, Status: wire.StatusOK, Value: t.resultValue})
	t.fillCache(steps[0].dataKey, source)
	return true, nil
}

// wouldFail reports whether step fails on t.current. Its prepare then waits for the end of any loan, and reports the
// failure without a lock. A sold-out stock has no commit records that refuse a loan, and that loan would fail the
// commits of all transactions that have the stock as their anchor.
func (t *transactionApplier) wouldFail(step *wire.Operation) bool {
	var evaluation semantics.Evaluation
	current := t.current
	evaluation.Evaluate(step, &current, t.store.state.logTime, t.store.state.revision+1)
	return evaluation.Result.Status != wire.StatusOK && !step.Flags.Has(wire.FlagOptional)
}

// mayShareLoan reports whether holder, the oldest intent on the key of step or nil, permits a loan for t.operation.
// Reads alone begin none, because they can share an ordinary lock, which blocks no get.
func (t *transactionApplier) mayShareLoan(holder *transactions.Intent, step *wire.Operation) bool {
	if holder == nil {
		return step.Opcode.IsWrite()
	}
	if !holder.IsLentTo(t.transaction.Anchor) {
		return false
	}
	for refused := range wire.DecodeLoans(t.transaction.Loans) {
		if refused.ID == holder.GetLoanID() {
			return false
		}
	}
	return true
}

// openLoans sets t.loans to the current records of the loans of a commit. It returns the highest of their revisions and
// the group's, and false if the commit cannot use one.
func (t *transactionApplier) openLoans() (revision uint64, isOpen bool) {
	s := &t.store.state
	revision = s.revision
	t.loans = t.loans[:0]
	if t.operation.Opcode != wire.OpCommit {
		return revision, true
	}
	for loan := range wire.DecodeLoans(t.transaction.Loans) {
		isOpen := s.transactions.OpenLoan(&loan, s.logTime)
		// Only its own group may find a record expired, because that group's log time can be earlier.
		if record := newStoredRecord(&loan.Record); !isOpen || record.IsExpired(t.getInstant()) {
			return 0, false
		}
		revision = max(revision, loan.Record.Revision)
		t.loans = append(t.loans, loan)
	}
	return revision, true
}

// findLoan returns the element of t.loans for key, or nil.
func (t *transactionApplier) findLoan(key []byte) *wire.Loan {
	for index := range t.loans {
		if bytes.Equal(t.loans[index].Record.Key, key) {
			return &t.loans[index]
		}
	}
	return nil
}

// encodeEffects sets t.effects for a commit whose steps have succeeded. They are empty if no finish needs any.
func (t *transactionApplier) encodeEffects() {
	t.effects = t.effects[:0]
	if len(t.loans) == 0 && !t.transaction.KeepsResult {
		return
	}
	var effects wire.Effects
	if t.transaction.KeepsResult {
		effects.Result = t.runner.GetResult().Value
	}
	t.effects = effects.Append(t.effects)
	for index := range t.loans {
		if write := t.runner.FindWrite(t.loans[index].Record.Key); write != nil {
			t.effects = appendExportedRecord(t.effects, write.Key, &write.Record)
		}
	}
}

// attachEffects adds t.effects to result, that of a successful commit.
func (t *transactionApplier) attachEffects(result *wire.Result) {
	var decoded wire.TransactionResult
	_ = decoded.Decode(result.Value) // The runner has encoded it.
	decoded.Effects = t.effects
	t.resultValue = decoded.Append(t.resultValue[:0])
	result.Value = t.resultValue
}

// finishLoan stores the record that effects have for the key of intent, unless a later commit has been finished first.
func (t *transactionApplier) finishLoan(intent *transactions.Intent, effects *wire.Effects) {
	s := &t.store.state
	record, found := effects.FindRecord(intent.Key)
	if found && intent.FinishRevision(record.Revision) {
		s.revision = max(s.revision, record.Revision)
		t.current = newStoredRecord(&record)
		t.storeWrite(intent.Key, &t.current)
	} else if selected := t.store.feeds.Select(intent.Key); found && !s.settings.Enables(version.LoansInFeeds) {
		t.store.feeds.RecordGap(selected) // The feed has begun during the loan.
	} else if found && selected != 0 {
		t.captureEvent(selected, &wire.Event{Record: record, IsOvertaken: true})
	}
}

// storePendingRecord stores the idempotency record of intent, as the commit would have on this group.
func (t *transactionApplier) storePendingRecord(intent *transactions.Intent, effects *wire.Effects) {
	t.counters.PendingRecordCount++
	finish := t.operation
	defer func() { t.operation = finish }()
	t.operation = &t.pendingCommit
	t.operation.Operation = wire.Operation{
		Opcode: wire.OpCommit,
		Key:    intent.Key,
		Value:  (&wire.Transaction{Fingerprint: intent.Pending.Fingerprint}).Append(t.operation.Value[:0]),
	}
	t.operation.FirstAttemptTime = intent.Pending.FirstAttemptTime
	t.idempotencyKey = appendIdempotencyPrefix(t.idempotencyKey[:0], intent.Key)
	t.idempotencyKey = appendBucketSuffix(t.idempotencyKey, intent.Pending.IdempotencyKey)
	t.operation.bucketKey = engine.NewKey(t.idempotencyKey)
	t.resultValue = (&wire.Result{Status: wire.StatusOK, Value: effects.Result}).Append(t.resultValue[:0])
	t.storeIdempotencyRecord(t.resultValue)
}

// waitForPendingRecord answers t.operation, whose idempotency key has the pending record of intent.
func (t *transactionApplier) waitForPendingRecord(intent *transactions.Intent) (isFinal bool) {
	if transaction := t.begin(); t.operation.Opcode != wire.OpLookUpRecord && !transaction.MayWaitFor(intent.ID) ||
		t.operation.Flags.Has(wire.FlagYields) {
		return t.refuse(wire.StatusConflict)
	}
	t.responses.addLocked(intent.Key, t.operation)
	return false
}
