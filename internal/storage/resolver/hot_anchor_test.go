package resolver

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

func TestLateRecordsOfAHotAnchorAreLeftToTheirCoordinatorsWhileCommitsArrive(t *testing.T) {
	for _, keepsCommitting := range []bool{false, true} {
		h := newHarness(t)
		commitFor := func(duration time.Duration) {
			for range duration / time.Millisecond {
				serial := h.table.LastSerial()
				h.table.AddCommit(transactions.CommitRecord{
					ID: wire.TransactionID{StartTime: 1, Random: uint64(serial)}, Anchor: []byte("stock"),
					Time:         1 + h.world.Now().Milliseconds(),
					Participants: wire.AppendBytes(nil, fmt.Append(nil, "buyer", serial)),
				})
				h.world.RunFor(time.Millisecond)
			}
		}
		commitFor(3 * timing.ResolveDelay)
		require.Empty(t, h.pending)
		if keepsCommitting {
			commitFor(timing.ResolveDelay + 2*pollInterval)
			require.Contains(t, h.pending, "finish buyer0 1")
		} else {
			h.world.RunFor(timing.ResolveDelay + pollInterval)
			require.Len(t, h.pending, int(h.table.LastSerial()))
		}
	}
}

func TestResolvesOfOneAnchorMultiplyOnlyWhileNoneIsShed(t *testing.T) {
	h := newHarness(t)
	var resolves []func(*wire.Result, error)
	var resolvedIDs []int64
	h.resolver.config.Submit = func(operation *wire.Operation, _ time.Duration, done func(*wire.Result, error)) {
		if operation.Opcode == wire.OpResolve {
			resolves = append(resolves, done)
			resolvedIDs = append(resolvedIDs, operation.GetTransaction().ID.StartTime)
		}
	}
	answerResolves := func() (count int) {
		answered := resolves
		resolves = nil
		for _, done := range answered {
			done(&wire.Result{Status: wire.StatusOK, Value: (&wire.TransactionResult{}).Append(nil)}, nil)
		}
		return len(answered)
	}
	const intentCount = 100
	for index := range int64(intentCount) {
		id := wire.TransactionID{StartTime: intentCount - index}
		h.table.AddIntent(transactions.Intent{ID: id, Key: fmt.Append(nil, "ticket", index), Anchor: []byte("stock")})
	}
	h.world.RunFor(time.Second)
	require.Equal(t, 1, answerResolves())
	h.shedCount++
	require.Equal(t, resolveGrowthFactor, answerResolves())
	require.Empty(t, resolves)
	h.world.RunFor(pollInterval)
	for _, expected := range []int{1, 4, 16, 64, 10} {
		require.Equal(t, expected, answerResolves())
	}
	require.IsIncreasing(t, resolvedIDs)
}
