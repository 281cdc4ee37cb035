//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The paused clients' unread results take a quarter of the gateway's budget. The other client has no backlog.
func TestUnreadResultsInAGatewayFailNoWriteOfAnotherClient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	g := c.startGateways(1)[0]
	prompt := c.newRelayClient(relay.ClientConfig{Gateway: g.name}, 0)
	prompt.execute(newPut("seat", "free"))
	deletes := c.prepareLargeDeletes(g, 3, 8)
	deletes.submitAndAwaitGateway(g)
	for _, deleter := range deletes.clients {
		deleter.process.Pause()
	}
	c.runFor(500 * time.Millisecond)
	require.GreaterOrEqual(t, g.server.GetUnsentBytes(), g.budget.Limit()/4)

	deleted := prompt.submit(newReturningDelete("seat"), 2*time.Second, nil)
	c.waitUntil("the delete", func() bool { return prompt.pendingCount == 0 })
	var violation error
	if deleted.err != nil {
		violation = fmt.Errorf("another client's delete fails: %w", deleted.err)
		require.True(t, prompt.execute(newGet("seat")).Found, "the failed delete has not applied")
	}
	for _, deleter := range deletes.clients {
		deleter.process.Resume()
	}
	require.NoError(t, deletes.checkValues())
	knownbug.ExpectFailure(t, "unread-results-block-other-clients", "overloaded", violation)
}
