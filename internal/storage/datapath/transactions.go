package datapath

import (
	"bytes"
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

// checkArrival is [ownership.SpanState.CheckArrival] for all keys that operation needs of span, which has its key.
// Keys of other spans are left to the store: only the log can refuse them for all attempts.
func checkArrival(operation *wire.Operation, span *ownership.SpanState) ownership.Access {
	access := span.CheckArrival(operation.Key, operation.Generation)
	if span.Phase == ownership.Importing && access == ownership.Serve && lacksSteps(operation, span) {
		return ownership.Wait
	}
	return access
}

// lacksSteps reports whether operation has a step whose key span has yet to import.
func lacksSteps(operation *wire.Operation, span *ownership.SpanState) bool {
	if !operation.Opcode.HasSteps() {
		return false
	}
	var step wire.Operation
	for transaction := operation.GetTransaction(); transaction.NextStep(&step); {
		if span.Contains(step.Key) && !span.CanServe(step.Key) {
			return true
		}
	}
	return false
}

// canAdmitCleanup reports whether memory permits a write beyond the limit of admission.
func (s *Server) canAdmitCleanup() bool {
	return s.admittedBytes[admission.Writes] < 2*s.config.QueueBytes
}

// maxLocklessCount is the number of prepares in a row that take no lock after which all waiters of a key resume.
const maxLocklessCount = 2

// maxAdvisedAge is the age from which a transaction waits for a lock although advice might spare it that. So one that
// cannot follow the advice does not starve.
const maxAdvisedAge = time.Second

// lockQueue orders the operations that wait for one key. It only saves work and prevents starvation: the store
// checks the locks again. Once the key is free, its waiters resume in their order up to the first prepare, because
// the later ones would meet its lock. New prepares queue behind them. Prepares on a key that is sold out, or that
// advises another anchor, take no lock. One in each log round would be far below their rate, so all resume together.
type lockQueue struct {
	key         []byte
	waiterCount int
	// holder is the oldest transaction with an intent on key, as of the check with the number checkCount.
	holder     wire.TransactionID
	checkCount uint64
	// hasEarlierWaiter is set once that check has left an operation waiting for holder.
	hasEarlierWaiter bool
	// loanAnchor is nil unless holder shares a loan.
	loanAnchor []byte
	// blocksReads is set if reads must wait for holder.
	blocksReads bool
	// prepareEntry is the number of the entry with the last prepare that has resumed. If that takes a shared lock,
	// sharedCheckCount is the check in which the other such prepares resume with it.
	prepareEntry, sharedCheckCount uint64
	// locklessCount counts the prepares that have resumed since a check last found a holder. In the check
	// releaseCheckCount, no waiter waits for prepareEntry.
	locklessCount     int
	releaseCheckCount uint64
	// readDeadline is the time until which prepares wait for the reads that have resumed, which the log does not order.
	readDeadline time.Duration
	// newDiscards has the transactions whose discards have arrived since the check checkCount began, and discards those
	// that it applies.
	newDiscards, discards map[wire.TransactionID]bool
}

// lockWait is what a batch of waitsForLock waits for.
type lockWait struct {
	// queue is nil if the operation is a repeat that waits only for the end of pendingRecord. It then holds no prepare
	// back, because any number of other transactions may share the lock.
	queue         *lockQueue
	pendingRecord *transactions.Intent
	opcode        wire.Opcode
	// transaction has the fields that decide whether the operation may wait.
	transaction wire.Transaction
	isShared    bool
	// mayBorrow is set for a prepare that may share its lock with the like, although it blocks reads.
	mayBorrow bool
	// takesAdvice is set for a prepare whose transaction could share a loan of the key. With that or mayBorrow,
	// transaction has its Anchor.
	takesAdvice bool
	// isUntried is set for a prepare that has queued behind other waiters, and has met no lock itself.
	isUntried  bool
	hasYielded bool
	isRead     bool
	// passesSharedLocks is set unless the operation writes the key or is a prepare. If it waited for a lock that does
	// not block it, the prepares behind its claim would do so too, whatever their age.
	passesSharedLocks bool
	// number orders the waits.
	number uint64
	// claim is nil unless the operation is a commit or a multi-get. A read task takes it over.
	claim *claim
}

// parkLocked parks an operation or chain that has met the lock of key. The caller holds the mutex.
func (s *Server) parkLocked(from *origin, operations, key []byte) {
	var chain operationChain
	_ = chain.decode(operations) // The dispatcher has validated them.
	switch {
	case !s.isServing():
		_ = s.refuseAll(from, operations, wire.StatusNotLeader)
	case s.parkBehindLock(from, &chain, key) == nil:
		_ = s.refuseAll(from, operations, wire.StatusOverloaded)
	}
}

// parkBehindLock returns nil if there is no capacity. It leaves half of the queue to handoffs and reads.
func (s *Server) parkBehindLock(from *origin, chain *operationChain, key []byte) *lockWait {
	if !s.canPark(len(chain.encoded), s.config.QueueBytes/2) {
		return nil
	}
	if first := &chain.first; len(first.IdempotencyKey) > 0 && first.Opcode.IsTransactional() {
		intent := s.config.Store.FindPendingRecord(first.Key, first.IdempotencyKey)
		if intent != nil && mayWaitFor(first, intent) {
			wait := &lockWait{pendingRecord: intent}
			s.parkBatch(waitsForLock, from, chain.encoded).lock = wait
			return wait
		}
	}
	queue := s.parked.lockQueues[string(key)]
	if queue == nil {
		queue = &lockQueue{key: bytes.Clone(key)}
		s.parked.lockQueues[string(key)] = queue
	}
	queue.waiterCount++
	s.stats.LockWaitCount += uint64(chain.count)
	wait := &lockWait{queue: queue, opcode: chain.first.Opcode, isRead: !chain.needsLog(), number: s.stats.LockWaitCount}
	if wait.opcode.IsTransactional() && wait.opcode != wire.OpLookUpRecord {
		transaction := chain.first.GetTransaction()
		wait.transaction = wire.Transaction{ID: transaction.ID, HoldsNoLock: transaction.HoldsNoLock}
		wait.isShared = wait.opcode == wire.OpPrepare && s.takesSharedLock(&chain.first, &transaction)
		wait.mayBorrow = chain.first.MayLend
		wait.takesAdvice = chain.first.TakesAdvice && canRunOnLoan(transaction)
		if wait.takesAdvice || wait.mayBorrow {
			wait.transaction.Anchor = bytes.Clone(transaction.Anchor)
		}
		if wait.opcode != wire.OpPrepare {
			wait.claim = s.addClaim(transaction, wait.number)
		}
	}
	wait.passesSharedLocks = wait.isRead || wait.claim != nil && !wait.claim.writesKey(key)
	s.parkBatch(waitsForLock, from, chain.encoded).lock = wait
	return wait
}

func mayWaitFor(operation *wire.Operation, intent *transactions.Intent) bool {
	if operation.Opcode == wire.OpLookUpRecord {
		return true
	}
	transaction := operation.GetTransaction()
	return transaction.MayWaitFor(intent.ID)
}

func canRunOnLoan(prepare wire.Transaction) bool {
	var step wire.Operation
	return prepare.NextStep(&step) && step.CanRunOnLoan() && !prepare.NextStep(&step)
}

// needsAdvice reports whether the prepare of wait could share a loan of its key with another plan. If it waited
// instead, it would lock a hot key for itself or end the loan of all others, and its coordinator would learn nothing.
func (s *Server) needsAdvice(wait *lockWait) bool {
	loanAnchor := wait.queue.loanAnchor
	hasOtherPlan := !wait.mayBorrow || loanAnchor != nil && !bytes.Equal(loanAnchor, wait.transaction.Anchor)
	return wait.takesAdvice && hasOtherPlan && s.log.Now()-wait.transaction.ID.StartTime < maxAdvisedAge.Milliseconds()
}

// canJoinLoan reports whether the prepare of wait has queued only behind operations that have since left.
func (s *Server) canJoinLoan(wait *lockWait) bool {
	queue := wait.queue
	return wait.isUntried && wait.mayBorrow && queue.loanAnchor != nil && !queue.hasEarlierWaiter &&
		bytes.Equal(queue.loanAnchor, wait.transaction.Anchor) && s.findClaim(queue.key, false, wait.number) == nil
}

func (s *Server) takesSharedLock(prepare *wire.Operation, transaction *wire.Transaction) bool {
	return !prepare.IsExclusive && !transaction.HasWriteStep() &&
		(len(prepare.IdempotencyKey) == 0 || version.SharedPendingRecords.IsEnabled(s.config.Store.Settings().ClusterVersion))
}

func (s *Server) blocksReads(intent *transactions.Intent) bool {
	return intent.BlocksReads(s.log.Now(), s.config.Store.Settings().ClusterVersion)
}

// queuePrepare keeps a new prepare from overtaking the operations that wait for its key. It reports whether it has
// parked or refused the prepare. Otherwise it may have marked chain to yield.
func (d *dispatcher) queuePrepare(chain *operationChain) bool {
	s := d.server
	key := chain.first.Key
	isReserved := chain.first.Flags.Has(wire.FlagReserved)
	if d.context.isRepeated || isReserved || len(s.parked.lockQueues)+len(s.parked.claimQueues) == 0 {
		return false
	}
	transaction := chain.first.GetTransaction()
	isShared := s.takesSharedLock(&chain.first, &transaction)
	if s.parked.lockQueues[string(key)] == nil && s.findClaim(key, isShared, math.MaxUint64) == nil {
		return false
	}
	if holder := s.getOldestHolder(key); !holder.IsZero() && !transaction.MayWaitFor(holder) {
		chain.encoded = bytes.Clone(chain.encoded)
		wire.SetYields(chain.encoded)
		return false
	}
	if wait := s.parkBehindLock(&d.context.origin, chain, key); wait != nil {
		wait.isUntried = true
	} else {
		d.refuseChain(chain, wire.StatusOverloaded)
	}
	return true
}

// recordDiscard makes the next check refuse a waiting prepare that finish discards. Its call has timed out, but its
// request has the latest deadline of all its operations. It would take a lock that only a resolver releases.
func (s *Server) recordDiscard(finish *wire.Operation) {
	queue := s.parked.lockQueues[string(finish.Key)]
	if queue == nil {
		return
	}
	if transaction := finish.GetTransaction(); transaction.CommitTime == 0 {
		if queue.newDiscards == nil {
			queue.newDiscards = map[wire.TransactionID]bool{}
		}
		queue.newDiscards[transaction.ID] = true
	}
}

// hasLockWaitEnded reports whether batch should be dispatched again.
func (s *Server) hasLockWaitEnded(batch *parkedBatch, state *ownership.State, now time.Duration) bool {
	wait := batch.lock
	if awaited := wait.pendingRecord; awaited != nil {
		return s.config.Store.FindPendingRecord(awaited.Key, awaited.Pending.IdempotencyKey) != awaited ||
			!state.Find(awaited.Key).IsAcquired()
	}
	queue := wait.queue
	if queue.checkCount != s.parked.checkCount {
		queue.checkCount = s.parked.checkCount
		queue.discards, queue.newDiscards = queue.newDiscards, nil
		queue.holder = wire.TransactionID{}
		queue.hasEarlierWaiter = false
		if intent := s.config.Store.GetOldestIntent(queue.key); intent != nil {
			queue.holder = intent.ID
			queue.blocksReads = s.blocksReads(intent)
			queue.locklessCount = 0
			queue.loanAnchor = nil
			if intent.IsLent() {
				queue.loanAnchor = intent.Anchor
			}
		} else if queue.locklessCount >= maxLocklessCount && s.writes.appliedNumber >= queue.prepareEntry {
			queue.releaseCheckCount = s.parked.checkCount
		}
	}
	switch {
	case wait.opcode == wire.OpPrepare && queue.discards[wait.transaction.ID]:
		batch.deadline = 0 // Its dispatch refuses it.
		wait.hasYielded = true
		return true
	case !state.Find(queue.key).IsAcquired(): // The lock has moved with its key.
		return true
	case !queue.holder.IsZero() && (queue.blocksReads || !wait.passesSharedLocks):
		if s.canJoinLoan(wait) {
			return true
		}
		mustYield := !wait.transaction.MayWaitFor(queue.holder) || s.needsAdvice(wait)
		queue.hasEarlierWaiter = queue.hasEarlierWaiter || !mustYield
		if mustYield && wait.opcode == wire.OpPrepare {
			wire.SetYields(batch.operations)
		}
		return mustYield
	case s.writes.appliedNumber < queue.prepareEntry && queue.releaseCheckCount != s.parked.checkCount:
		return (wait.isShared || wait.mayBorrow) && queue.sharedCheckCount == s.parked.checkCount
	case wait.opcode != wire.OpPrepare:
		return wait.claim == nil || s.hasClaimEnded(wait)
	case now < queue.readDeadline:
		return false
	}
	canResume, mustYield := s.checkClaims(wait)
	if mustYield {
		wire.SetYields(batch.operations)
		wait.hasYielded = true
	}
	return canResume
}

// getOldestHolder returns the oldest transaction with an intent on key, or the zero ID.
func (s *Server) getOldestHolder(key []byte) wire.TransactionID {
	if intent := s.config.Store.GetOldestIntent(key); intent != nil {
		return intent.ID
	}
	return wire.TransactionID{}
}

// endLockWait follows the dispatch or the expiry of a batch.
func (s *Server) endLockWait(wait *lockWait, hasResumed bool, now time.Duration) {
	queue := wait.queue
	if queue == nil {
		return
	}
	queue.waiterCount--
	if wait.claim != nil {
		s.removeClaim(wait.claim)
	}
	switch {
	case queue.waiterCount == 0:
		delete(s.parked.lockQueues, string(queue.key))
	case !hasResumed || wait.hasYielded || !queue.holder.IsZero():
	case wait.isRead:
		queue.readDeadline = now + parkTick
	case wait.opcode == wire.OpPrepare:
		queue.prepareEntry = s.writes.lastNumber
		queue.locklessCount++
		if wait.isShared || wait.mayBorrow {
			queue.sharedCheckCount = s.parked.checkCount
		}
	}
}
