package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// With the age from its submission, a repeat that outlasts its idempotency record would apply again.
func TestAttemptAgeIncludesTheWaitDuringAnOutage(t *testing.T) {
	const submittedAge, outageDuration = 9 * time.Minute, 2 * time.Minute
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	var receivedAge time.Duration
	f.refuse = func(_ keyspace.GroupID, operation *wire.Operation) wire.Status {
		receivedAge = max(receivedAge, time.Duration(operation.AttemptAge)*time.Millisecond)
		return 0
	}
	leader := f.leaders[1]
	f.leaders[1] = ""

	operation := wire.Operation{Opcode: wire.OpIncrement, Key: []byte("a")}
	operation.Delta = 1
	operation.IdempotencyKey = []byte("order-7")
	operation.SetAttemptAge(submittedAge)
	c.outcomes = append(c.outcomes, &outcome{})
	c.pendingCount++
	token := uint64(len(c.outcomes) - 1)
	require.NoError(t, c.Submit(&operation, c.process.Monotonic()+2*outageDuration, c.recordOutcome, token))
	f.world.RunFor(outageDuration)
	f.leaders[1] = leader
	c.waitForOutcomes()

	require.NoError(t, c.outcomes[token].err)
	require.InDelta(t, (submittedAge + outageDuration).Seconds(), receivedAge.Seconds(), 1)
}
