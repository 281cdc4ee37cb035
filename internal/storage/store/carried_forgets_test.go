package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

func (l *loanTest) commitWithForgets(number uint64, step wire.Operation, forgottenNumbers ...uint64) wire.Result {
	header := wire.Transaction{ID: l.getID(number), Participants: wire.AppendBytes(nil, []byte(lentKey))}
	for _, forgotten := range forgottenNumbers {
		header.ForgottenIDs = l.getID(forgotten).Append(header.ForgottenIDs)
	}
	return l.anchor.write(newTransactional(wire.OpCommit, loanAnchor, header, step))
}

func TestHotAnchorInvitesForgetsAndAppliesThemAlsoWithAFailedCommit(t *testing.T) {
	const hotCount = 64
	l := newLoanTest(t, newPut(lentKey, "0"))
	for number := uint64(1); number <= hotCount; number++ {
		require.Equal(t, number == hotCount, l.commitWithForgets(number, newIncrement(loanAnchor, 1)).Found)
	}
	take := newIncrement(loanAnchor, -2*hotCount)
	take.HasLowerBound = true
	require.Equal(t, wire.StatusOutOfBounds, l.commitWithForgets(100, take, 1, 2, 999).Status)
	require.Equal(t, hotCount-2, l.anchor.GetTransactionStats().CommitCount)
	require.False(t, l.commitWithForgets(101, newIncrement(loanAnchor, 1), 3).Found)
	require.Equal(t, hotCount-2, l.anchor.GetTransactionStats().CommitCount)
}

func TestHotAnchorInvitesNoForgetsBeforeItsVersionOrWithAHalfFullTable(t *testing.T) {
	table := transactions.NewTable()
	addCommits := func(count int) {
		for range count {
			id := wire.TransactionID{StartTime: 1, Random: uint64(table.LastSerial())}
			require.True(t, table.AddCommit(transactions.CommitRecord{ID: id, Participants: []byte{0}, Time: 1}))
		}
	}
	addCommits(100)
	table.ClusterVersion = version.Cluster4
	require.False(t, table.InvitesCarriedForgets(nil))
	table.ClusterVersion = version.Cluster5
	require.True(t, table.InvitesCarriedForgets(nil))
	addCommits(25_000)
	require.False(t, table.InvitesCarriedForgets(nil))
}
