//go:build !race

package faulttest

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// countLostValues deletes large values with FlagReturnPrevious, from a client that then reads nothing for pause.
func countLostValues(t *testing.T, pause time.Duration, keyCount int, usesGateway bool) (lostCount int) {
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	c.world.DiscardsQueueOnClose = true
	client := c.newClient()
	requestKind := transport.KindData
	var gateways []*gateway
	if usesGateway {
		gateways = c.startGateways(1)
		client = c.newRelayClient(relay.ClientConfig{Gateway: gateways[0].name, Endpoints: c.endpoints}, 0)
		requestKind = transport.KindRelay
	}
	value := strings.Repeat("x", wire.MaxValueSize)
	for index := range keyCount {
		client.execute(newPut(formatKey(index), value))
	}
	var deletes []*outcome
	for index := range keyCount {
		operation := wire.Operation{Opcode: wire.OpDelete, Key: []byte(formatKey(index))}
		operation.Flags |= wire.FlagReturnPrevious
		deletes = append(deletes, client.submit(operation, 5*time.Second, nil))
	}
	hasSent := false
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		hasSent = hasSent || frame.From == client.name && frame.Kind == requestKind
		return simworld.Fate{}
	}
	c.waitUntil("the request", func() bool { return hasSent })
	client.process.Pause()
	c.runFor(pause)
	for _, g := range gateways {
		require.Less(t, g.server.GetUnsentBytes(), 10*wire.MaxValueSize, "only one entry's results wait for the client")
	}
	client.process.Resume()
	c.waitUntil("the deletes", func() bool { return client.pendingCount == 0 })
	for index, deleted := range deletes {
		require.False(t, client.execute(newGet(formatKey(index))).Found)
		if deleted.err != nil {
			require.ErrorIs(t, deleted.err, dispatch.ErrResultExpired)
			lostCount++
		} else {
			require.Len(t, deleted.result.Value, len(value))
		}
	}
	return lostCount
}

func TestClientThatPausesGetsTheValuesOfItsDeletes(t *testing.T) {
	t.Parallel()
	require.Zero(t, countLostValues(t, 100*time.Millisecond, 12, false))
	require.Zero(t, countLostValues(t, 500*time.Millisecond, 12, false))
}

func TestPausedClientOfAGatewayGetsTheValuesOfItsDeletes(t *testing.T) {
	t.Parallel()
	require.Zero(t, countLostValues(t, time.Second, 24, true))
}
