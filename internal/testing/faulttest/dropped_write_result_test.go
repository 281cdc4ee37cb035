//go:build !race

package faulttest

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// countExpiredResults deletes large values with FlagReturnPrevious through a gateway, from a client that is then paused
// for a second. The group's responses reach the gateway no earlier than responseDelay after the client's request.
func countExpiredResults(t *testing.T, responseDelay time.Duration) (expiredCount int) {
	const keyCount = 24
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	g := c.startGateways(1)[0]
	deleter := c.newRelayClient(relay.ClientConfig{Gateway: g.name}, 0)
	value := strings.Repeat("x", wire.MaxValueSize)
	for index := range keyCount {
		deleter.execute(newPut(formatKey(index), value))
	}
	arrivalTime := c.world.Now() + responseDelay
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.To == g.name && frame.Kind == transport.KindData {
			return simworld.Fate{Delay: max(arrivalTime-c.world.Now(), 0)}
		}
		return simworld.Fate{}
	}
	expectedCount := g.server.CountOperations() + keyCount
	var deletes []*outcome
	for index := range keyCount {
		deletes = append(deletes, deleter.submit(newReturningDelete(formatKey(index)), 5*time.Second, nil))
	}
	c.waitUntil("the requests", func() bool { return g.server.CountOperations() == expectedCount })
	deleter.process.Pause()
	c.runFor(time.Second)
	deleter.process.Resume()
	c.waitUntil("the deletes", func() bool { return deleter.pendingCount == 0 })
	for index, deleted := range deletes {
		require.False(t, deleter.execute(newGet(formatKey(index))).Found, "delete %d has applied", index)
		if deleted.err != nil {
			require.ErrorIs(t, deleted.err, dispatch.ErrResultExpired)
			expiredCount++
		} else {
			require.Len(t, deleted.result.Value, len(value))
		}
	}
	return expiredCount
}

// After timing.ResendDelay, each delete has two open attempts. If the leader refuses the first while the client is
// congested, the gateway must not end the call, which would discard the result of the second.
func TestGatewayKeepsTheResultOfAResentWriteForAPausedClient(t *testing.T) {
	t.Parallel()
	require.Zero(t, countExpiredResults(t, timing.ResendDelay-100*time.Millisecond))
	require.Zero(t, countExpiredResults(t, timing.ResendDelay+100*time.Millisecond))
}
