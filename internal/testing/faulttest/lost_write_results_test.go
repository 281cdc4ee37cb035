//go:build !race

package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// largeDeletes is deletes with FlagReturnPrevious of values of the largest size, keyCount for each of clients.
type largeDeletes struct {
	cluster  *cluster
	clients  []*client
	keyCount int
	outcomes []*outcome
}

// prepareLargeDeletes starts clientCount clients, which use relayGateway unless that is nil, and stores their values.
func (c *cluster) prepareLargeDeletes(relayGateway *gateway, clientCount, keyCount int) *largeDeletes {
	c.world.DiscardsQueueOnClose = true
	d := &largeDeletes{cluster: c, keyCount: keyCount}
	value := strings.Repeat("x", wire.MaxValueSize)
	for index := range clientCount * keyCount {
		switch {
		case index%keyCount > 0:
		case relayGateway == nil:
			d.clients = append(d.clients, c.newClient())
		default:
			d.clients = append(d.clients, c.newRelayClient(relay.ClientConfig{Gateway: relayGateway.name}, 0))
		}
		d.clients[index/keyCount].execute(newPut(formatKey(index), value))
	}
	return d
}

func (d *largeDeletes) submitDeletes() {
	for index := range len(d.clients) * d.keyCount {
		operation := newReturningDelete(formatKey(index))
		d.outcomes = append(d.outcomes, d.clients[index/d.keyCount].submit(operation, 10*time.Second, nil))
	}
}

// submitAndAwaitGateway returns once g has accepted all deletes.
func (d *largeDeletes) submitAndAwaitGateway(g *gateway) {
	expectedCount := g.server.CountOperations() + uint64(len(d.clients)*d.keyCount)
	d.submitDeletes()
	d.cluster.waitUntil("the requests", func() bool { return g.server.CountOperations() >= expectedCount })
}

// checkValues waits for the outcomes, and returns an error if a delete has applied without returning its value.
func (d *largeDeletes) checkValues() error {
	t := d.cluster.t
	for _, deleter := range d.clients {
		d.cluster.waitUntil("the deletes", func() bool { return deleter.pendingCount == 0 })
	}
	lostCount := 0
	for index, deleted := range d.outcomes {
		if deleted.err != nil {
			require.ErrorIs(t, deleted.err, dispatch.ErrResultExpired)
			lostCount++
		} else {
			require.Equal(t, wire.MaxValueSize, len(deleted.result.Value))
		}
		require.False(t, d.clients[0].execute(newGet(formatKey(index))).Found, "delete %d has applied", index)
	}
	if lostCount > 0 {
		return fmt.Errorf("%d of %d deleted values are lost", lostCount, len(d.outcomes))
	}
	return nil
}

// resetAtFirstValue ends each client's connection instead of delivering its first value, and returns their names.
func (c *cluster) resetAtFirstValue() (resetNames map[string]bool) {
	resetNames = map[string]bool{}
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.Kind != transport.KindData || len(frame.Payload) < wire.MaxValueSize || resetNames[frame.To] {
			return simworld.Fate{}
		}
		resetNames[frame.To] = true
		return simworld.Fate{Reset: true}
	}
	return resetNames
}

func TestGatewayWhoseMemoryFillsLosesNoDeletedValue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	g := c.startGateways(1)[0]
	deletes := c.prepareLargeDeletes(g, 1, 24)
	deletes.submitAndAwaitGateway(g)
	g.budget.Add(g.budget.Limit())
	c.runFor(time.Second)
	g.budget.Add(-g.budget.Limit())
	require.NoError(t, deletes.checkValues())
}

// The values exceed the gateway's budget, and each client has one of them, so none is congested by itself.
func TestManyPausedClientsOfAGatewayGetTheValuesOfTheirDeletes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	g := c.startGateways(1)[0]
	deletes := c.prepareLargeDeletes(g, 70, 1)
	deletes.submitAndAwaitGateway(g)
	for _, deleter := range deletes.clients {
		deleter.process.Pause()
	}
	peakBytes := 0
	c.runUntil(func() bool {
		peakBytes = max(peakBytes, g.server.GetUnsentBytes())
		return false
	}, time.Second)
	for _, deleter := range deletes.clients {
		deleter.process.Resume()
	}
	require.NoError(t, deletes.checkValues())
	require.Less(t, peakBytes, g.budget.Limit()/2)
}

func TestEndOfAConnectionLosesNoDeletedValue(t *testing.T) {
	t.Parallel()
	for name, killsLeader := range map[string]bool{"reset": false, "crash of the leader": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
			deletes := c.prepareLargeDeletes(nil, 1, 24)
			leader := c.waitForLeader(sourceGroup)
			resetNames := c.resetAtFirstValue()
			deletes.submitDeletes()
			c.waitUntil("the reset", func() bool { return len(resetNames) > 0 })
			if killsLeader {
				leader.kill()
			}
			require.NoError(t, deletes.checkValues())
		})
	}
}

// The clients' results exceed what a replica with the smallest memory keeps for resends.
func TestEndOfManyConnectionsLosesNoDeletedValue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	deletes := c.prepareLargeDeletes(nil, 5, 8)
	c.resetAtFirstValue()
	deletes.submitDeletes()
	knownbug.ExpectFailure(t, "lost-replies-exceed-kept-results", "deleted values are lost", deletes.checkValues())
}

// The first client learns of the drop a second late. Meanwhile the others' results would displace its own in the group.
func TestDroppedResultOfASlowClientIsNotDisplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	g := c.startGateways(1)[0]
	slow := c.newRelayClient(relay.ClientConfig{Gateway: g.name}, 0)
	slow.execute(newPut("slow", strings.Repeat("x", wire.MaxValueSize)))
	deletes := c.prepareLargeDeletes(g, 24, 1)
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.To == g.name && len(frame.Payload) >= wire.MaxValueSize {
			c.world.Intercept = nil
			g.budget.Add(g.budget.Limit())
			slow.process.Pause()
		}
		return simworld.Fate{}
	}
	dropped := slow.submit(newReturningDelete("slow"), 10*time.Second, nil)
	c.runFor(100 * time.Millisecond)
	g.budget.Add(-g.budget.Limit())
	deletes.submitDeletes()
	c.runFor(time.Second)
	slow.process.Resume()
	c.waitUntil("the resend", func() bool { return slow.pendingCount == 0 })
	require.NoError(t, dropped.err)
	require.Equal(t, wire.MaxValueSize, len(dropped.result.Value))
	require.NoError(t, deletes.checkValues())
}

// The connection is reset at its first value, and the client connects again half a second later.
func TestEndOfAConnectionToAGatewayLosesNoDeletedValue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	g := c.startGateways(1)[0]
	deletes := c.prepareLargeDeletes(g, 1, 24)
	deleter := deletes.clients[0]
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		isLost := frame.To == deleter.name && len(frame.Payload) >= wire.MaxValueSize
		if isLost {
			c.world.Intercept = nil
			deleter.process.Pause()
		}
		return simworld.Fate{Reset: isLost}
	}
	deletes.submitDeletes()
	c.runFor(500 * time.Millisecond)
	deleter.process.Resume()
	require.NoError(t, deletes.checkValues())
}
