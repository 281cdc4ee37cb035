package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	loanAnchor = "anchor"
	lentKey    = "key of the total"
)

// loanTest has the anchor on one group, and the lent counter on another.
type loanTest struct {
	*testing.T
	anchor, owner *testReplica
	startTime     int64
}

func newLoanTest(t *testing.T, counter wire.Operation) *loanTest {
	l := &loanTest{T: t, anchor: newStampedReplica(t, 1), owner: newStampedReplica(t, 2)}
	moveSpan(l.anchor, l.owner, keyspace.Span{Start: []byte(lentKey)}, 2)
	l.startTime = l.anchor.now
	l.owner.write(counter)
	return l
}

func (l *loanTest) getID(number uint64) wire.TransactionID {
	return wire.TransactionID{StartTime: l.startTime, Random: number}
}

func (l *loanTest) newBorrow(number uint64, anchor string, refusedLoans []byte) wire.Operation {
	header := wire.Transaction{ID: l.getID(number), Anchor: []byte(anchor), Loans: refusedLoans, Fingerprint: 1}
	prepare := newTransactional(wire.OpPrepare, lentKey, header, newIncrement(lentKey, 1))
	prepare.MayLend = true
	prepare.TakesAdvice = true
	return prepare
}

func (l *loanTest) borrow(number uint64) (loan []byte) {
	header, _ := decodeSteps(l, l.owner.write(l.newBorrow(number, loanAnchor, nil)))
	require.NotEmpty(l, header.Loan)
	return header.Loan
}

func (l *loanTest) newCommit(number uint64, loan []byte, keepsResult bool) wire.Operation {
	header := wire.Transaction{ID: l.getID(number), Loans: loan, KeepsResult: keepsResult}
	header.Participants = wire.AppendBytes(nil, []byte(lentKey))
	commit := newTransactional(wire.OpCommit, loanAnchor, header, newIncrement(lentKey, 1))
	commit.Limit = wire.MaxKeptResultSize
	return commit
}

func (l *loanTest) commit(number uint64, loan []byte) wire.Result {
	return l.anchor.write(l.newCommit(number, loan, false))
}

func (l *loanTest) finish(number uint64, commit wire.Result) {
	decision, _ := decodeSteps(l, commit)
	header := wire.Transaction{ID: l.getID(number), CommitTime: decision.Time, Effects: decision.Effects}
	header.CommitStamp = commit.GetCommitStamp()
	require.Equal(l, wire.StatusOK, l.owner.write(newTransactional(wire.OpFinish, lentKey, header)).Status)
}

func (l *loanTest) restartBoth() {
	for _, r := range []*testReplica{l.anchor, l.owner} {
		r.writeCheckpoint()
		r.crash(0)
	}
}

func TestLentKeyGetsItsLastCommitWhateverTheOrderOfFinishes(t *testing.T) {
	l := newLoanTest(t, newPut(lentKey, "10"))
	for range 100 { // The anchor's revisions are ahead.
		l.anchor.write(newPut(loanAnchor, ""))
	}
	loans := [][]byte{l.borrow(1), l.borrow(2)}
	first := l.commit(2, loans[1])
	l.restartBoth()
	second := l.commit(1, loans[0])
	require.Equal(t, []string{"12"}, listStepValues(t, second))
	l.finish(1, second)
	l.restartBoth()
	require.NotEmpty(t, l.owner.readAt(l.owner.now, newGet(lentKey)).Locked)
	l.finish(2, first)

	_, steps := decodeSteps(t, second)
	stored := l.owner.read(newGet(lentKey))
	require.Equal(t, "12", string(stored.Value))
	require.Equal(t, steps[0].Revision, stored.Revision)
	require.Greater(t, l.owner.write(newPut(lentKey, "")).Revision, stored.Revision)
}

func TestLoanWhoseCopyIsForgottenAdmitsNoCommit(t *testing.T) {
	l := newLoanTest(t, newPut(lentKey, "10"))
	loan := l.borrow(1)
	l.borrow(2)
	l.finish(1, l.commit(1, loan))
	for borrowed := range wire.DecodeLoans(loan) {
		l.anchor.write(newTransactional(wire.OpForget, loanAnchor, wire.Transaction{ID: borrowed.ID}))
	}
	require.Equal(t, wire.StatusAborted, l.commit(2, loan).Status)
	require.Equal(t, wire.StatusConflict, l.owner.write(l.newBorrow(3, loanAnchor, loan)).Status)
	l.owner.write(newTransactional(wire.OpFinish, lentKey, wire.Transaction{ID: l.getID(2)}))
	require.Equal(t, []string{"12"}, listStepValues(t, l.commit(4, l.borrow(4))))
}

func TestAnchorNeverFindsALentKeyExpired(t *testing.T) {
	l := newLoanTest(t, withTTL(newPut(lentKey, "10"), 100))
	loan := l.borrow(1)
	l.anchor.now = l.owner.now + 100
	require.Equal(t, wire.StatusAborted, l.commit(1, loan).Status)
}

func TestFeedThatBeginsDuringALoanHasEachWriteAtItsCommitStamp(t *testing.T) {
	t.Run("in memory", func(t *testing.T) { checkFeedThatBeginsDuringALoan(t, 0) })
	t.Run("after a restart", func(t *testing.T) { checkFeedThatBeginsDuringALoan(t, time.Hour) })
}

func checkFeedThatBeginsDuringALoan(t *testing.T, retention time.Duration) {
	l := newLoanTest(t, newPut(lentKey, "10"))
	loans := [][]byte{l.borrow(1), l.borrow(2)}
	position := l.owner.startFeed(retention)
	loans = append(loans, l.borrow(3))
	l.anchor.commit(EncodeStampFloor(l.owner.Stamp()))
	commits := []wire.Result{l.commit(1, loans[0]), l.commit(2, loans[1]), l.commit(3, loans[2])}
	l.owner.commit(EncodeStampFloor(l.anchor.Stamp()))
	span := keyspace.KeySpan([]byte(lentKey))
	finishOrder := []int{1, 0, 2}
	for _, index := range finishOrder {
		require.Less(t, wire.Stamp(l.owner.readChangesOf(span, position).Watermark), commits[index].GetCommitStamp())
		l.finish(uint64(index+1), commits[index])
	}
	if retention > 0 {
		l.restartBoth()
	}
	events := l.owner.readChangesOf(span, position).events
	require.Len(t, events, len(commits))
	for eventIndex, index := range finishOrder {
		event := events[eventIndex]
		require.Equal(t, fmt.Sprint(11+index), string(event.Value))
		require.Equal(t, commits[index].GetCommitStamp(), event.Stamp)
		require.Equal(t, index == 0, event.IsOvertaken)
	}
}

func TestKeyIsLentToOneAnchorAtATime(t *testing.T) {
	l := newLoanTest(t, newPut(lentKey, "10"))
	l.borrow(1)
	conflict := l.owner.write(l.newBorrow(2, "another", nil))
	require.Equal(t, wire.StatusConflict, conflict.Status)
	require.Equal(t, wire.AdviceAnchor, wire.Advice(conflict.Revision))
	require.Equal(t, wire.HashAnchor([]byte(loanAnchor)), conflict.Value)
}

func TestRepeatWaitsForAPendingRecord(t *testing.T) {
	l := newLoanTest(t, newPut(lentKey, "10"))
	newIdempotentBorrow := func(number uint64) wire.Operation {
		prepare := l.newBorrow(number, loanAnchor, nil)
		prepare.IdempotencyKey = []byte("order")
		return prepare
	}
	prepared, _ := decodeSteps(t, l.owner.write(newIdempotentBorrow(1)))
	commit := l.anchor.write(l.newCommit(1, prepared.Loan, true))
	l.restartBoth()
	lookup := wire.NewRecordLookup([]byte(lentKey), []byte("order"), 1)
	require.NotEmpty(t, l.owner.commit(l.owner.encodeNew(lookup)).Locked)
	require.Equal(t, wire.StatusConflict, l.owner.write(newIdempotentBorrow(2)).Status)

	l.finish(1, l.anchor.write(newTransactional(wire.OpResolve, loanAnchor, wire.Transaction{ID: l.getID(1)})))
	require.Equal(t, wire.AdviceRecorded, wire.Advice(l.owner.write(newIdempotentBorrow(3)).Revision))
	_, expected := decodeSteps(t, commit)
	recorded, actual := decodeSteps(t, l.owner.write(lookup))
	require.True(t, recorded.IsRepeat)
	require.Equal(t, expected, actual)
}
