package coordinator

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxAdviceCount bounds the attempts of a call that take advice, so that it locks a key in the end if each of its keys
// is the anchor of other transactions.
const maxAdviceCount = 3

// contention is the state with which a [twoPhaseCommit] avoids locks of its own on hot keys. See [wire.Loan].
type contention struct {
	// hasLargeResult rules out pending records, and loans with an idempotency key.
	hasLargeResult bool
	adviceCount    int
	// loans has those of the current attempt's commit. refusedLoans has those of the last commit that was aborted.
	loans        []byte
	refusedLoans []byte
	// effects is that of the commit.
	effects []byte
}

// isOrdinaryWrite reports whether t may have any anchor and any kind of intents.
func (t *twoPhaseCommit) isOrdinaryWrite() bool {
	return !t.isReadOnly && t.lock == nil && t.reservation == nil && t.commitSender == nil && !t.hasLargeResult
}

// planAroundHotKeys sets t.plan so that it locks no hot key for itself. It returns false if there is no such key, or if
// a process may lack version.Loans.
func (t *twoPhaseCommit) planAroundHotKeys() bool {
	t.defersRecord = false
	if !t.markHotSteps() {
		return false
	}
	anchor := selectHotAnchor(t.steps, t.coordinator.config.Platform.Monotonic())
	if anchor == nil {
		return false
	}
	t.plan = newPlan(t.steps, anchor)
	first := &t.steps[0]
	hasOtherAnchor := t.isIdempotent() && !bytes.Equal(anchor.key, first.key)
	loanCount := t.markLoans(0)
	switch {
	case hasOtherAnchor && loanCount == 0 && !first.isPrepared:
		t.anchor = first.key
	case hasOtherAnchor:
		t.defersRecord = true
		markedCount := len(t.participants)
		t.addParticipant(first)
		t.markLoans(markedCount)
		index := slices.IndexFunc(t.participants, func(p participant) bool { return bytes.Equal(p.key, first.key) })
		t.participants[index].hasPendingRecord = true
		t.participants[index].isWrite = true
	}
	for index := range t.participants {
		p, firstBorrower := &t.participants[index], &t.participants[0]
		if p.mayBorrow && (!firstBorrower.mayBorrow || p.firstStep.needsLoanBefore(firstBorrower.firstStep)) {
			*p, *firstBorrower = *firstBorrower, *p
		}
	}
	return true
}

// markHotSteps sets the heat of the steps, and reports whether t may act on it.
func (t *twoPhaseCommit) markHotSteps() bool {
	c := t.coordinator
	mayUseLoans := t.isOrdinaryWrite() && c.hasHadAdvice.Load()
	if mayUseLoans {
		c.hotKeys.markSteps(t.steps, c.config.Platform.Monotonic())
	}
	return mayUseLoans
}

// markLoans lets the hot participants from firstIndex on borrow their keys. It returns the number of all that may.
func (t *twoPhaseCommit) markLoans(firstIndex int) (loanCount int) {
	for index := range t.participants {
		p := &t.participants[index]
		if index >= firstIndex {
			p.mayBorrow = p.firstStep.isHot() && loanCount < wire.MaxLoanCount && p.canBorrow()
		}
		if p.mayBorrow {
			loanCount++
		}
	}
	return loanCount
}

// needsLoanBefore reports whether the loan of s should be awaited rather than that of other. Only the first may wait,
// so it is the one that has failed the call most often, and otherwise the same for all transactions.
func (s *step) needsLoanBefore(other *step) bool {
	return cmp.Or(cmp.Compare(other.conflictCount, s.conflictCount), compareAnchors(s, other)) < 0
}

// canBorrow reports whether the step of p can run on a loan. With several, a failed one could report a revision that
// the key's own group gives to a later write.
func (p *participant) canBorrow() bool {
	var operation wire.Operation
	size, _ := operation.Decode(p.steps)
	return size == len(p.steps) && operation.CanRunOnLoan()
}

// borrowsFirst reports whether the first participant is prepared before the others. Without a lock, the attempt may
// wait while reads of that key run between two loans. It would otherwise fail at each of them.
func (t *twoPhaseCommit) borrowsFirst() bool {
	return len(t.participants) > 0 && t.participants[0].mayBorrow
}

// setPrepareOptions completes the prepare of the participant at index.
func (t *twoPhaseCommit) setPrepareOptions(index int, options *wire.Options) {
	prepared := &t.participants[index]
	options.TakesAdvice = t.isOrdinaryWrite() && t.adviceCount < maxAdviceCount
	options.MayLend = prepared.mayBorrow
	if prepared.hasPendingRecord {
		t.setIdempotencyKey(options)
	}
}

// collectLoans sets t.loans from the votes, and leaves the steps of those keys to the commit.
func (t *twoPhaseCommit) collectLoans() {
	t.loans = nil
	for index := range t.participants {
		prepared := &t.participants[index]
		var decoded wire.TransactionResult
		if prepared.mayBorrow && decoded.Decode(t.prepares.votes[index].result) == nil && len(decoded.Loan) > 0 {
			t.loans = append(t.loans, decoded.Loan...)
			prepared.firstStep.isLent = true
		}
	}
}

// keepsSmallResult reports whether the current commit is bound by wire.MaxKeptResultSize.
func (t *twoPhaseCommit) keepsSmallResult() bool {
	return t.defersRecord || t.isIdempotent() && len(t.loans) > 0
}

// copyEffects sets t.effects from the valid result of a successful commit.
func (t *twoPhaseCommit) copyEffects(result *wire.Result) {
	var decoded wire.TransactionResult
	_ = decoded.Decode(result.Value)
	t.effects = bytes.Clone(decoded.Effects)
}

// learnFromConflicts records the conflicts among the votes, and returns their weightiest advice, or 0.
func (t *twoPhaseCommit) learnFromConflicts() (weightiest wire.Advice) {
	c := t.coordinator
	for index := range t.prepares.votes {
		v := &t.prepares.votes[index]
		if v.status != wire.StatusConflict {
			continue
		}
		key := t.participants[index].key
		advice := v.advice
		switch {
		case advice == wire.AdviceRecorded:
		case advice == wire.AdviceAnchor:
			c.markHot(key, 0)
			c.markHot(t.findAdvisedAnchor(key, v.anchorHash), v.receiveTime+preferenceDuration)
			if t.keepsAnchor(v.receiveTime) {
				advice = wire.AdviceRetry // The others will come to this anchor.
			}
		case advice == wire.AdviceBorrow:
			if t.participants[index].firstStep.isHot() {
				advice = wire.AdviceRetry // The call has known that, so it needs a backoff.
			}
			c.markHot(key, 0)
			c.markHot(t.anchor, 0)
		case advice != 0 && t.failureCount > 0 && c.contendedKeys.countConflicts(key) > 0:
			c.markHot(key, 0) // A client with few calls would need seconds to count that many conflicts.
		default:
			c.contendedKeys.add(key)
			if c.contendedKeys.isHot(key) {
				c.markHot(key, 0)
			}
		}
		t.participants[index].firstStep.conflictCount++
		weightiest = max(weightiest, advice)
	}
	if weightiest != 0 && !c.hasHadAdvice.Load() {
		c.hasHadAdvice.Store(true)
	}
	return weightiest
}

// markHot is [hotKeys.addKey]. It also informs the calls that cannot borrow.
func (c *Coordinator) markHot(key []byte, minPreferenceTime time.Duration) {
	c.contendedKeys.markHot(key)
	c.hotKeys.addKey(key, minPreferenceTime)
}

// keepsAnchor reports whether another attempt at now would have the same anchor, in spite of the advice.
func (t *twoPhaseCommit) keepsAnchor(now time.Duration) bool {
	t.coordinator.hotKeys.markSteps(t.steps, now)
	anchor := selectHotAnchor(t.steps, now)
	return anchor != nil && bytes.Equal(anchor.key, t.anchor)
}

// learnFromCommitConflict follows a commit that has met a lock, and returns the advice for the next attempt, or 0.
func (t *twoPhaseCommit) learnFromCommitConflict(conflict *wire.Result) wire.Advice {
	c := t.coordinator
	advised := t.findAdvisedAnchor(nil, conflict.GetLoanAnchorHash())
	if advised == nil || !t.isOrdinaryWrite() {
		return 0
	}
	now := c.config.Platform.Monotonic()
	c.hasHadAdvice.Store(true)
	c.markHot(advised, now+preferenceDuration)
	if len(t.loans) > 0 { // Each side has borrowed the anchor of the other. They must not just swap.
		c.markHot(t.anchor, now+preferenceDuration)
	}
	if t.adviceCount >= maxAdviceCount || t.keepsAnchor(now) {
		return 0
	}
	return wire.AdviceAnchor
}

// findAdvisedAnchor returns the anchor to which key is lent if t has a step on that, or else key. With three hot keys,
// each would otherwise become the anchor in turn, because it is lent to the second while t has the third.
func (t *twoPhaseCommit) findAdvisedAnchor(key, anchorHash []byte) []byte {
	for index := 0; len(anchorHash) > 0 && index < len(t.steps); index++ {
		if candidate := t.steps[index].key; bytes.Equal(wire.HashAnchor(candidate), anchorHash) {
			return candidate
		}
	}
	return key
}

// retryWithoutLoans continues t after dispatch.ErrOutdatedGateway. No advice passes that gateway.
func (t *twoPhaseCommit) retryWithoutLoans() {
	t.coordinator.hasHadAdvice.Store(false)
	t.retry(wire.StatusConflict)
}

// retryAfterAdvice continues t, whose attempt has ended with status.
func (t *twoPhaseCommit) retryAfterAdvice(status wire.Status, advice wire.Advice) {
	switch {
	case status == wire.StatusRetentionExceeded:
		t.reportResult(&wire.Result{Status: status}, nil)
	case advice == wire.AdviceRecorded:
		t.lookUpRecord(func(recorded *wire.Result, err error) {
			switch {
			case recorded != nil:
				t.reportResult(recorded, nil)
			case err != nil:
				t.reportError(err)
			default: // The record has just expired.
				t.retry(status)
			}
		})
	case advice >= wire.AdviceBorrow && status == wire.StatusConflict:
		t.adviceCount++
		t.planAttempt()
	default:
		t.retry(status)
	}
}
