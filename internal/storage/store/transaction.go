package store

import (
	"bytes"
	"cmp"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

// transactionApplier applies the transactional operations of log entries, for its applier.
type transactionApplier struct {
	*applier
	transaction wire.Transaction
	steps       stepBuffer
	runner      transactions.Runner
	// anchorSpan contains the key of the operation.
	anchorSpan *ownership.SpanState
	dataKey    []byte
	counters   TransactionCounters
	// loans has those of a commit, with their current records. effects is encoded [wire.Effects].
	loans       []wire.Loan
	effects     []byte
	loanBuffer  []byte
	resultValue []byte
	// pendingCommit stands for the commit of a pending record.
	pendingCommit decodedOperation
}

// begin decodes t.operation, whose key the group has acquired.
func (t *transactionApplier) begin() *wire.Transaction {
	t.transaction = t.operation.GetTransaction()
	t.anchorSpan = t.store.state.ownership.Find(t.operation.Key)
	return &t.transaction
}

// runOperation applies t.operation, a commit or a prepare. It appends a final result, or else a refusal or an
// element of [Outcome.Locked], and reports which.
func (t *transactionApplier) runOperation() (isFinal bool, err error) {
	s := &t.store.state
	transaction := t.begin()
	switch opcode := t.operation.Opcode; {
	case opcode == wire.OpPrepare && !transactions.IsStartTimeAccepted(transaction.ID, s.logTime):
		return t.refuse(wire.StatusAborted), nil
	case opcode == wire.OpPrepare && (t.operation.Flags&wire.FlagYields != 0 || t.hasIntentOfOtherRole()),
		t.shouldBeAnchor():
		return t.refuseConflict(false), nil
	case opcode == wire.OpPrepare || transaction.ID.IsZero() || transaction.HasFailed:
	case s.transactions.FindCommit(transaction.ID) != nil:
		return t.refuse(wire.StatusUnknown), nil // Only a coordinator that reuses an ID gets here.
	case !s.transactions.MayCommit(transaction.ID, s.logTime):
		return t.refuse(wire.StatusAborted), nil
	}
	if t.operation.MayLend {
		if isLent, err := t.lendRecord(); isLent || err != nil {
			return isLent, err
		}
	}
	revision, canUseLoans := t.openLoans()
	if !canUseLoans {
		return t.refuse(wire.StatusAborted), nil
	}
	startReadBytes := t.readBytes
	t.runner.Begin(&t.operation.Operation, t.getInstant(), revision)
	t.runner.ClusterVersion = s.settings.ClusterVersion
	t.runner.Feeds = &s.settings.Feeds
	t.runner.AddPreparedResults(transaction)
	blocker, err := t.runSteps()
	switch {
	case err != nil:
		return false, err
	case blocker != nil && transaction.MayWaitFor(blocker.ID) && !t.locksAnchorOf(blocker):
		t.responses.addLocked(blocker.Key, t.operation)
		return false, nil
	case blocker != nil && blocker.IsLent() && t.takesCommitAdvice():
		conflict := wire.Result{Sequence: t.operation.Sequence, Status: wire.StatusConflict}
		conflict.SetLoanAnchor(blocker.Anchor)
		t.appendFinalResult(&conflict)
		return true, nil
	case blocker != nil:
		return t.refuseConflict(false), nil
	case t.runner.HasFailed():
		if s.settings.Enables(version.FailedStepRevisions) && t.runner.GetResult().Status.IsStepFailure() {
			s.revision = t.runner.Revision // The result may have the revision that an earlier step has used.
		}
	case t.refuseWithoutInstant():
		return true, nil
	case !t.storeEffects():
		// A final status, because a client that is told of an overload slows down all its operations on the route.
		if t.isBulkPrepare() {
			return t.refuseConflict(true), nil
		}
		return t.refuse(wire.StatusOverloaded), nil
	}
	result := t.runner.GetResult()
	if len(transaction.Reply) > 0 && result.Status == wire.StatusOK {
		result.Value = (&wire.TransactionResult{Time: t.getInstant(), Steps: transaction.Reply}).Append(nil)
	}
	if result.Status == wire.StatusOK && len(transaction.Participants) > 0 && t.operation.Opcode == wire.OpCommit {
		result.SetCommitStamp(s.stamp)
		result.Found = s.transactions.InvitesCarriedForgets(t.operation.Key)
		if len(t.effects) > 0 {
			t.attachEffects(&result)
		}
	}
	// Gets of what earlier steps have written read nothing, but their results can be a thousand times larger.
	t.readBytes = max(t.readBytes, startReadBytes+len(result.Value))
	t.appendFinalResult(&result)
	return true, nil
}

func (t *transactionApplier) appendFinalResult(result *wire.Result) {
	t.counters.add(t.operation.Opcode, result.Status)
	t.responses.outcome.Results = result.Append(t.responses.outcome.Results)
}

// getInstant returns the time at which the steps of t.operation run. That of a commit follows its prepares, because
// a TTL that counted from a lagging log time would end early on their groups.
func (t *transactionApplier) getInstant() int64 {
	s := &t.store.state
	if t.operation.Opcode != wire.OpCommit || !s.settings.Enables(version.TransactionTimeBounds) {
		return s.logTime
	}
	return max(s.logTime, t.operation.TimeBounds.Min)
}

// hasIntentOfOtherRole reports whether the read role has used the ID of a writer's prepare on its key.
func (t *transactionApplier) hasIntentOfOtherRole() bool {
	intent := t.store.state.transactions.FindIntent(t.operation.Key, t.transaction.ID)
	return intent != nil && intent.HasReadRole && !t.operation.Flags.Has(wire.FlagReadRole)
}

// refuseWithoutInstant answers a commit whose steps and [wire.TimeBounds] share no instant, and reports whether it did.
func (t *transactionApplier) refuseWithoutInstant() bool {
	bounds := t.operation.TimeBounds
	bounds.Intersect(t.runner.TimeBounds)
	isBounded := t.operation.Opcode == wire.OpCommit && t.store.state.settings.Enables(version.TransactionTimeBounds)
	if !bounds.IsEmpty() || !isBounded {
		return false
	}
	result := wire.Result{Sequence: t.operation.Sequence, Status: wire.StatusConflict}
	result.Value = (&wire.TransactionResult{Time: bounds.Min}).Append(nil)
	t.appendFinalResult(&result)
	return true
}

// refuse answers the operation with status alone, and reports whether that is final.
func (t *transactionApplier) refuse(status wire.Status) (isFinal bool) {
	t.counters.add(t.operation.Opcode, status)
	t.appendStatus(status)
	return status.IsFinal()
}

func (t *transactionApplier) isBulkPrepare() bool {
	return t.store.state.settings.Enables(version.BulkTransactions) && t.operation.BulkSize > 0
}

// refuseConflict is refuse for StatusConflict, with advice. It sets Found as [wire.Options.BulkSize] describes.
func (t *transactionApplier) refuseConflict(isFull bool) (isFinal bool) {
	advice, value := t.getAdvice()
	result := wire.Result{Sequence: t.operation.Sequence, Status: wire.StatusConflict, Revision: uint64(advice)}
	result.Value = value
	if t.isBulkPrepare() {
		holder := t.store.state.transactions.GetOldestIntent(t.operation.Key)
		result.Found = isFull || holder != nil && holder.BulkSize > 0
	}
	t.appendFinalResult(&result)
	return true
}

// runSteps runs the steps until one fails, cannot run in this group, or meets the intent that it returns.
func (t *transactionApplier) runSteps() (blocker *transactions.Intent, err error) {
	s := &t.store.state
	steps := t.steps.getSteps(t.prefetched.operations[t.operationIndex:t.prefetched.count], &t.writer.Reader)
	t.operationCount += len(steps)
	for index := 0; index < len(steps) && !t.runner.HasFailed(); index++ {
		step := &steps[index]
		step.Expiry = t.getStoredExpiry(&step.Operation)
		if loan := t.findLoan(step.Key); loan != nil {
			record := newStoredRecord(&loan.Record)
			t.runner.RunStep(&step.Operation, t.runner.FindWrite(step.Key), &record)
			continue
		}
		canRun, err := t.canRunStep(step)
		if err != nil {
			return nil, err
		}
		if !canRun {
			return nil, t.refuseSteps(steps[index:])
		}
		isExclusive := step.Opcode.IsWrite() || t.operation.IsExclusive ||
			t.hasPendingRecord() && !s.settings.Enables(version.SharedPendingRecords)
		blocker := s.transactions.FindBlocker(step.Key, isExclusive, s.logTime)
		if blocker != nil && !t.replacesLock(blocker) {
			return t.refuseBlockedSteps(steps[index:], blocker)
		}
		if err := t.runStep(step); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// takesCommitAdvice reports whether t.operation is a two-phase commit that learns how to avoid a lock that it meets.
func (t *transactionApplier) takesCommitAdvice() bool {
	return t.operation.Opcode == wire.OpCommit && !t.transaction.ID.IsZero() &&
		t.store.state.settings.Enables(version.CommitAdvice)
}

// locksAnchorOf reports whether t.operation is a commit that has prepared the anchor of the loan of blocker. No
// borrower can then commit, so a wait would last until all have failed.
func (t *transactionApplier) locksAnchorOf(blocker *transactions.Intent) bool {
	if blocker.IsLent() && t.takesCommitAdvice() {
		for key := range wire.DecodeKeys(t.transaction.Participants) {
			if bytes.Equal(key, blocker.Anchor) {
				return true
			}
		}
	}
	return false
}

// refuseBlockedSteps returns blocker, which the first of steps has met, unless it answers with steps that need a
// prepare. A commit that cannot apply here would otherwise hold a loan's borrowers back, or fail again with its plan.
func (t *transactionApplier) refuseBlockedSteps(
	steps []decodedOperation, blocker *transactions.Intent,
) (*transactions.Intent, error) {
	s := &t.store.state
	if t.operation.Opcode != wire.OpCommit || !s.settings.Enables(version.CommitAdvice) {
		return blocker, nil
	}
	// Transactions that begin with this key borrow it even from the anchor's group, so all others have to join them.
	key := steps[0].Key
	canBorrow := t.takesCommitAdvice() && blocker.IsLentTo(t.operation.Key) && !bytes.Equal(key, t.operation.Key)
	if canBorrow && s.transactions.HasPendingRecords(key) {
		t.runner.RefuseStep(&steps[0].Operation)
	}
	if err := t.refuseSteps(steps[1:]); err != nil || t.runner.HasFailed() {
		return nil, err
	}
	return blocker, nil
}

// replacesLock reports whether t.operation passes intent, an exclusive lock of its own transaction.
func (t *transactionApplier) replacesLock(intent *transactions.Intent) bool {
	return intent.IsExclusive && intent.ID == t.transaction.ID && !t.operation.Flags.Has(wire.FlagReadRole)
}

func (t *transactionApplier) findSpan(key []byte) *ownership.SpanState {
	if t.anchorSpan.Contains(key) {
		return t.anchorSpan
	}
	return t.store.state.ownership.Find(key)
}

// canRunStep reports whether the group has the current state of the key of step, and sets t.isImported. A fetch
// covers one span, and [applier.checkOwnership] has required it for the span of the anchor. So a key of another
// span that has yet to be fetched is left to a prepare of its own.
func (t *transactionApplier) canRunStep(step *decodedOperation) (bool, error) {
	span := t.findSpan(step.Key)
	t.isImported = span.CanServe(step.Key)
	if t.isImported || span == t.anchorSpan || !span.IsAcquired() {
		return span.IsAcquired(), nil
	}
	if step.IsBlindPut() || t.runner.FindWrite(step.Key) != nil {
		return true, nil
	}
	_, err := t.loadStoredRecord(step.dataKey)
	return t.current.Present, err
}

// refuseSteps answers with those of steps that the group cannot run.
func (t *transactionApplier) refuseSteps(steps []decodedOperation) error {
	for index := range steps {
		canRun, err := t.canRunStep(&steps[index])
		if err != nil {
			return err
		}
		if !canRun && t.findLoan(steps[index].Key) == nil {
			t.runner.RefuseStep(&steps[index].Operation)
		}
	}
	return nil
}

func (t *transactionApplier) runStep(step *decodedOperation) error {
	earlier := t.runner.FindWrite(step.Key)
	if earlier != nil || step.IsBlindPut() {
		t.runner.RunStep(&step.Operation, earlier, nil)
		return nil
	}
	t.missCount -= t.writer.CountSearches()
	source, err := t.loadRecord(step.dataKey)
	if err != nil {
		return err
	}
	t.missCount += t.writer.CountSearches()
	stored := t.current
	if !stored.Present {
		stored.Revision = t.store.state.transactions.GetAbsenceRevision(&step.Operation)
	}
	if isChanged := t.runner.RunStep(&step.Operation, nil, &stored); !isChanged {
		t.fillCache(step.dataKey, source)
	}
	return nil
}

// storeEffects stores what the successful steps have produced. It returns false, and has no effect, if the table of
// transactions is full.
func (t *transactionApplier) storeEffects() bool {
	s := &t.store.state
	transaction := &t.transaction
	t.observeRewrite(t.operation.Key, t.runner.GetRewrittenSize())
	if t.operation.Opcode == wire.OpPrepare {
		if !t.addIntent(t.runner.GetIntent(transaction, t.current.ExpiresAt)) {
			return false
		}
		// The intent has its revision from now on. The lock keeps the key from getting a higher one first.
		s.revision = t.runner.Revision
		return true
	}
	t.encodeEffects()
	record := transactions.CommitRecord{
		ID:           transaction.ID,
		Anchor:       t.operation.Key,
		Participants: transaction.Participants,
		Time:         t.getInstant(),
		Stamp:        s.stamp,
		Effects:      t.effects,
	}
	if len(record.Participants) > 0 && !s.transactions.AddCommit(record) {
		return false
	}
	s.revision = t.runner.Revision
	if !transaction.ID.IsZero() && s.transactions.HasIntents() {
		var step wire.Operation
		for rest := *transaction; rest.NextStep(&step); {
			s.transactions.RemoveExclusiveLock(step.Key, transaction.ID)
		}
	}
	for index := range t.runner.Superseded {
		if write := &t.runner.Superseded[index]; t.findLoan(write.Key) == nil {
			t.captureSuperseded(write.Key, &write.Record)
		}
	}
	for index := range t.runner.Writes {
		write := &t.runner.Writes[index]
		if loan := t.findLoan(write.Key); loan != nil {
			loan.Record = newExportedRecord(write.Key, &write.Record)
			s.transactions.StoreLoanCopy(record.Anchor, loan, record.Time)
		} else {
			t.storeWrite(write.Key, &write.Record)
		}
	}
	return true
}

// hasPendingRecord reports whether t.operation is a prepare whose finish stores an idempotency record.
func (t *transactionApplier) hasPendingRecord() bool {
	return t.operation.Opcode == wire.OpPrepare && len(t.operation.IdempotencyKey) > 0
}

// addIntent completes and stores the intent of t.operation. It returns false if the table is full.
func (t *transactionApplier) addIntent(intent transactions.Intent) bool {
	s := &t.store.state
	if t.hasPendingRecord() {
		intent.Pending = transactions.PendingRecord{
			IdempotencyKey:   t.operation.IdempotencyKey,
			Fingerprint:      t.transaction.Fingerprint,
			FirstAttemptTime: t.operation.FirstAttemptTime,
		}
	}
	if (intent.IsWrite || intent.HasPendingRecord()) && s.stamp != 0 {
		intent.PrepareStamp = s.stamp
		intent.PrepareTime = s.logTime
	}
	t.store.writes.addWrite(intent.Key) // Its commit may take effect before its finish.
	return s.transactions.AddIntent(intent)
}

// commitIntent stores what intent, which has been removed, and the effects of its commit have for its key.
func (t *transactionApplier) commitIntent(intent *transactions.Intent) {
	effects := wire.DecodeEffects(t.transaction.Effects)
	t.commitStamp = t.getCommitStamp(intent)
	t.commitTime = t.transaction.CommitTime
	if intent.IsLent() {
		t.finishLoan(intent, &effects)
	} else if intent.IsWrite {
		for record := range intent.IterateSuperseded(t.transaction.CommitTime) {
			t.captureSuperseded(intent.Key, &record)
		}
		t.current = intent.GetCommittedRecord(t.transaction.CommitTime)
		t.storeWrite(intent.Key, &t.current)
	}
	if intent.HasPendingRecord() {
		t.storePendingRecord(intent, &effects)
	}
	t.commitStamp = 0
	t.commitTime = 0
}

func (t *transactionApplier) storeWrite(key []byte, record *engine.Record) {
	t.dataKey = appendDataKey(t.dataKey[:0], key)
	t.isImported = t.anchorSpan.Phase == ownership.Owned && t.anchorSpan.Contains(key) || t.findSpan(key).CanServe(key)
	previousTime := t.commitTime
	t.commitTime = cmp.Or(t.transaction.CommitTime, t.getInstant())
	t.storeRecord(engine.NewKey(t.dataKey), record)
	t.commitTime = previousTime
}

// applyCleanup applies a finish, resolve or forget. None needs a record, so none waits for an import.
func (t *transactionApplier) applyCleanup() {
	s := &t.store.state
	transaction := t.begin()
	result := wire.Result{Sequence: t.operation.Sequence, Status: wire.StatusOK}
	switch t.operation.Opcode {
	case wire.OpFinish:
		intent := s.transactions.FindIntent(t.operation.Key, transaction.ID)
		hasReadRole := t.operation.Flags.Has(wire.FlagReadRole) && s.settings.Enables(version.ReadRoleIntents)
		if intent == nil || (hasReadRole && !intent.HasReadRole) {
			break
		}
		s.transactions.RemoveIntent(t.operation.Key, transaction.ID)
		if transaction.CommitTime != 0 {
			t.commitIntent(intent)
		}
	case wire.OpForget:
		s.transactions.Forget(transaction.ID, s.logTime)
	default:
		operation := t.operation
		isRenewal := operation.Opcode == wire.OpRenew
		isBulk := isRenewal || operation.Flags.Has(wire.FlagBulk)
		if isBulk && s.transactions.CheckPrimary(operation.Key, transaction.ID, isRenewal) {
			result.Status = wire.StatusConflict
			break
		}
		commitTime, isDecided := s.transactions.Resolve(transaction.ID, s.logTime)
		if !isDecided {
			t.appendStatus(wire.StatusRetry)
			return
		}
		t.counters.addResolve(commitTime)
		decision := wire.TransactionResult{Time: commitTime}
		if record := s.transactions.FindCommit(transaction.ID); record != nil {
			result.SetCommitStamp(record.Stamp)
			decision.Effects = record.Effects
		}
		result.Value = decision.Append(nil)
	}
	t.responses.outcome.Results = result.Append(t.responses.outcome.Results)
}

// applyCarriedForgets applies those of t.operation, a commit. Like an OpForget, they are not deduplicated.
func (t *transactionApplier) applyCarriedForgets() {
	s := &t.store.state
	for id := range wire.DecodeIDs(t.operation.GetTransaction().ForgottenIDs) {
		s.transactions.Forget(id, s.logTime)
	}
}

// checkImports is [applier.checkOwnership] for a transactional operation whose key is in span, which is importing.
func (t *transactionApplier) checkImports(span *ownership.SpanState) (canApply bool, err error) {
	if t.operation.Opcode.IsCleanup() || span.Generation == t.fetchedGeneration {
		return true, nil
	}
	canApply = true
	visitTransactionKeys(&t.operation.Operation, span, &t.dataKey, func(key []byte) {
		if canApply {
			_, err = t.loadStoredRecord(engine.NewKey(key))
			canApply = err == nil && t.current.Present
		}
	})
	return canApply, err
}

// visitTransactionKeys calls visit for each storage key that a transactional operation depends on, and that span,
// which contains its anchor, has yet to import. The keys are valid only during the call.
func visitTransactionKeys(operation *wire.Operation, span *ownership.SpanState, buffer *[]byte, visit func([]byte)) {
	if len(operation.IdempotencyKey) > 0 && !span.CanServe(operation.Key) {
		*buffer = appendIdempotencyKey((*buffer)[:0], operation.Key, operation.IdempotencyKey)
		visit(*buffer)
	}
	var step wire.Operation
	for transaction := operation.GetTransaction(); transaction.NextStep(&step); {
		if !step.IsBlindPut() && span.Contains(step.Key) && !span.CanServe(step.Key) {
			*buffer = appendDataKey((*buffer)[:0], step.Key)
			visit(*buffer)
		}
	}
}

// isTransactionOutcome reports whether an encoded result of a commit is the outcome of its transaction, which a
// repeat with its idempotency key must get too. Any other only ends one attempt of the coordinator, or asks the
// caller to raise limit, the commit's Limit.
func (t *transactionApplier) isTransactionOutcome(encoded []byte, limit uint32) bool {
	var result wire.Result
	_, err := result.Decode(encoded)
	if result.Status == wire.StatusValueTooLarge {
		isAtHighestLimit := limit == 0 || limit >= wire.MaxValueSize
		return t.store.state.settings.Enables(version.TransactionSizeResults) && !result.Found && isAtHighestLimit
	}
	return err == nil && (result.Status == wire.StatusOK || result.Status.IsStepFailure())
}

// markAsRepeat sets [wire.TransactionResult.IsRepeat] in a copy of the value of result, the recorded one of
// t.operation. The attempt that has committed is no repeat, because its coordinator would discard its intents.
func (t *transactionApplier) markAsRepeat(result *wire.Result) {
	s := &t.store.state
	hasCommitted := s.settings.Enables(version.CommitIsNoRepeat) &&
		s.transactions.FindCommit(t.operation.GetTransaction().ID) != nil
	if hasCommitted || result.Status == wire.StatusValueTooLarge {
		return
	}
	var recorded wire.TransactionResult
	if recorded.Decode(result.Value) != nil {
		*result = wire.Result{Status: wire.StatusUnknown}
		return
	}
	recorded.IsRepeat = true
	recorded.Effects = nil
	result.Value = recorded.Append(nil)
}
