package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A chain goes through the log, which a connection with the read role must not write to.
func TestReadsOfOneKeyFormNoChain(t *testing.T) {
	var b batch
	for _, operation := range []wire.Operation{getMetadata, {Opcode: wire.OpGet}, getMetadata} {
		operation.Key = []byte("key")
		b.addOperation(&operation, replyValue)
	}
	for index := range b.operations {
		require.Zero(t, b.operations[index].next)
		require.Zero(t, b.operations[index].source)
	}
	require.Zero(t, b.operations[0].request.Flags, "the shared get must return the value")
}

func TestArrivalClockCountsOnlyStalls(t *testing.T) {
	const timeout = time.Second
	clock := arrivalClock{client: new(clientProfile)}
	require.Equal(t, time.Minute+timeout, clock.getDeadline(time.Minute, timeout), "a healthy backlog does not expire")
	clock.advance(time.Minute+timeout, true)
	require.Equal(t, time.Minute+timeout, clock.getDeadline(time.Minute+timeout, timeout))
	clock.restart(time.Minute+timeout, time.Minute+timeout)
	require.Equal(t, time.Minute+2*timeout, clock.getDeadline(time.Minute+timeout, timeout))
	clock.client.pipelineLimit = maxPipelineLimit
	require.Equal(t, clock.backlogStart+maxPipelineLimit, clock.getDeadline(time.Hour, timeout))
}
