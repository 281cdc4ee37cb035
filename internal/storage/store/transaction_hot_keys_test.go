package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

func (l *loanTest) newIdempotentRead(number uint64, idempotencyKey string) wire.Operation {
	header := wire.Transaction{ID: l.getID(number), Anchor: []byte(loanAnchor), Fingerprint: 1}
	prepare := newTransactional(wire.OpPrepare, lentKey, header, wire.Operation{Opcode: wire.OpGet, Key: []byte(lentKey)})
	prepare.IdempotencyKey = []byte(idempotencyKey)
	return prepare
}

func TestReadsWithPendingRecordsShareTheirLock(t *testing.T) {
	l := newLoanTest(t, newPut(lentKey, "open"))
	require.Equal(t, wire.StatusOK, l.owner.write(l.newIdempotentRead(1, "first")).Status)
	require.Equal(t, wire.StatusOK, l.owner.write(l.newIdempotentRead(2, "second")).Status)
	l.restartBoth()
	require.Equal(t, wire.StatusConflict, l.owner.write(l.newIdempotentRead(3, "second")).Status, "a repeat")
	require.NotEmpty(t, l.owner.commit(l.owner.encodeNew(newPut(lentKey, "closed"))).Locked)

	header := wire.Transaction{ID: l.getID(2), Participants: wire.AppendBytes(nil, []byte(lentKey)), KeepsResult: true}
	commit := newTransactional(wire.OpCommit, loanAnchor, header, newIncrement(loanAnchor, 1))
	commit.Limit = wire.MaxKeptResultSize
	l.finish(2, l.anchor.write(commit))
	require.EqualValues(t, wire.AdviceRecorded, l.owner.write(l.newIdempotentRead(4, "second")).Revision)
	require.Equal(t, wire.StatusConflict, l.owner.write(l.newIdempotentRead(5, "first")).Status, "a repeat")
}

func TestStepThatWouldFailBeginsNoLoan(t *testing.T) {
	l := newLoanTest(t, newPut(lentKey, "0"))
	take := newIncrement(lentKey, -1)
	take.HasLowerBound = true
	borrower := wire.Transaction{ID: l.getID(1), Anchor: []byte(loanAnchor)}
	prepare := newTransactional(wire.OpPrepare, lentKey, borrower, take)
	prepare.MayLend = true
	require.Equal(t, wire.StatusOutOfBounds, l.owner.write(prepare).Status)
	require.Zero(t, l.owner.GetTransactionStats().IntentCount)
}

func TestLoanCopyThatFailingCommitsUseIsNotIdle(t *testing.T) {
	l := newLoanTest(t, newPut(lentKey, "10"))
	loan := l.borrow(1)
	l.borrow(2)
	l.finish(1, l.commit(1, loan))
	l.anchor.write(newTransactional(wire.OpForget, loanAnchor, wire.Transaction{ID: l.getID(1)}))
	_, lastSerial := l.anchor.ListBacklog(transactions.Serial(0))
	take := newIncrement(loanAnchor, -1)
	take.HasLowerBound = true
	commit := newTransactional(wire.OpCommit, loanAnchor, wire.Transaction{ID: l.getID(2), Loans: loan}, take)
	require.Equal(t, wire.StatusOutOfBounds, l.anchor.write(commit).Status)
	backlog, _ := l.anchor.ListBacklog(lastSerial)
	require.Empty(t, backlog.Commits)
}

func TestCommitThatMeetsALoanGetsAdvice(t *testing.T) {
	l := newLoanTest(t, newPut(lentKey, "10"))
	l.borrow(5)
	increment := newIncrement(lentKey, 1)
	misrouted := newTransactional(wire.OpCommit, lentKey, wire.Transaction{}, increment, newIncrement(loanAnchor, 1))
	require.Equal(t, wire.StatusNotOwned, l.owner.write(misrouted).Status)

	// It is older than the borrower, but waits for no loan whose anchor it has locked.
	header := wire.Transaction{ID: l.getID(1), Participants: wire.AppendBytes(nil, []byte(loanAnchor))}
	conflict := l.owner.write(newTransactional(wire.OpCommit, lentKey, header, increment))
	require.Equal(t, wire.StatusConflict, conflict.Status)
	require.Equal(t, wire.HashAnchor([]byte(loanAnchor)), conflict.GetLoanAnchorHash())
}

func TestLocksOfHotKeysKeepTheirRulesAtClusterVersion4(t *testing.T) {
	r := newTestReplica(t, 1)
	r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: version.Cluster4}))
	l := &loanTest{T: t, anchor: r, owner: r, startTime: r.now}
	r.write(newPut(lentKey, "0"))
	require.Equal(t, wire.StatusOK, r.write(l.newIdempotentRead(1, "first")).Status)
	require.Equal(t, wire.StatusConflict, r.write(l.newIdempotentRead(2, "second")).Status)
	r.write(newTransactional(wire.OpFinish, lentKey, wire.Transaction{ID: l.getID(1)}))

	take := newIncrement(lentKey, -1)
	take.HasLowerBound = true
	borrower := wire.Transaction{ID: l.getID(3), Anchor: []byte(loanAnchor)}
	prepare := newTransactional(wire.OpPrepare, lentKey, borrower, take)
	prepare.MayLend = true
	require.Equal(t, wire.StatusOK, r.write(prepare).Status)
	conflict := r.write(newTransactional(wire.OpCommit, lentKey, wire.Transaction{ID: l.getID(4)}, take))
	require.Equal(t, wire.StatusConflict, conflict.Status)
	require.Zero(t, conflict.Revision)
}
