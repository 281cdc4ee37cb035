package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

func TestRateFallsToZeroOnceACopyStalls(t *testing.T) {
	t.Parallel()
	var meter rateMeter
	require.Zero(t, meter.getRate(0))
	now := time.Duration(0)
	for ; now <= time.Minute; now += 100 * time.Millisecond {
		meter.addBytes(now, 1000)
	}
	require.InEpsilon(t, 10_000, meter.getRate(now), 0.01)
	require.InEpsilon(t, 5000, meter.getRate(now+ratePeriod/2), 0.1)
	require.Zero(t, meter.getRate(now+ratePeriod))
}

func TestRebalanceIncludesTheRoutesThatHaveYetToMove(t *testing.T) {
	t.Parallel()
	status := &documents.Status{
		Balance: &documents.Balance{ToleranceBytes: 4000},
		Groups: []documents.GroupStatus{
			{ID: 1, State: documents.GroupActive, SizeBytes: 50_000},
			{ID: 2, State: documents.GroupActive, SizeBytes: 9000},
		},
	}
	moves := map[keyspace.GroupID]groupMoves{1: {outgoingBytes: 1000, outgoingRate: 100}, 2: {incomingBytes: 1000}}
	describe := func() []documents.Transfer {
		return describeMoves(status, func(id keyspace.GroupID) groupMoves { return moves[id] })
	}
	require.Equal(t, []documents.Transfer{documents.NewTransfer(documents.TransferRebalance, 19_000, 100)}, describe())

	status.Balance.IsEven = true
	require.EqualValues(t, 1000, describe()[0].RemainingBytes)

	status.Groups[0].State = documents.GroupDraining
	expected := documents.Transfer{
		Kind: documents.TransferDrain, Group: 1, RemainingBytes: 51_000, BytesPerSecond: 100, RemainingSeconds: new(510.0),
	}
	require.Equal(t, []documents.Transfer{expected}, describe())
}
