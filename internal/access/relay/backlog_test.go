package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func (g *scriptedGateway) answerLast() {
	result := wire.Result{Sequence: g.operations[len(g.operations)-1].Sequence, Status: wire.StatusOK, Revision: 1}
	g.sendReply(reply{results: result.Append(nil)})
}

func (g *scriptedGateway) submitMany(t *testing.T, count int, timeout time.Duration) {
	for range count {
		require.NoError(t, g.client.Submit(&testPut, g.process.Monotonic()+timeout, func(uint64, *wire.Result, error) {}, 0))
	}
}

func TestBacklogAtTheGatewayHoldsNoCallBack(t *testing.T) {
	const callCount = 70_000
	g := newScriptedGateway(t)
	g.submitMany(t, callCount, testTimeout)
	require.True(t, g.world.RunUntil(func() bool { return len(g.operations) == callCount }, time.Second))
}

func TestEvictedCallIsSentAgainUntilHalfItsTimeout(t *testing.T) {
	g := newScriptedGateway(t)
	submitted := g.submit(t, testPut)
	g.failLast(errOverloaded)
	g.world.RunFor(testTimeout / 2)
	require.Len(t, g.operations, 2)
	g.failLast(errOverloaded)
	require.ErrorIs(t, submitted.err, dispatch.ErrOverloaded)
	require.ErrorIs(t, submitted.err, dispatch.ErrNotApplied)
}

func TestBacklogLosesItsOldestAtMaxPendingBytes(t *testing.T) {
	g := newScriptedGateway(t)
	oldest := g.submit(t, testPut)
	newer := g.submit(t, testPut)
	g.submit(t, testPut)
	g.answerLast()
	g.world.RunFor(time.Second)
	g.client.config.MaxPendingBytes = g.client.calls.byteCount
	other := g.submit(t, testPut)
	g.answerLast()
	require.Equal(t, &outcome{callCount: 1, revision: 1}, other)
	require.ErrorIs(t, oldest.err, dispatch.ErrOverloaded)
	require.ErrorIs(t, oldest.err, dispatch.ErrUnknownOutcome)
	require.Zero(t, newer.callCount)
}

func TestExpiredCallsLeaveTheQueueBehindALongDeadline(t *testing.T) {
	g := newScriptedGateway(t)
	g.world.SetBlocked("client", "gateway", true)
	g.submit(t, testPut)
	g.submitMany(t, 1000, time.Second)
	g.world.RunFor(2 * time.Second)
	require.Equal(t, 1, g.client.sender.countQueued())
}
