package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

func TestTimeNeedsNoParticularGroup(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout / 2})
	c := dial(t, server.Address())
	c.requireReplies("MGET a z", `\*2 .*`)
	for _, process := range cluster.Processes {
		if process.Role == localcluster.RoleStorage && process.Group == 1 {
			require.NoError(t, cluster.Pause(process.Name))
			defer func() { require.NoError(t, cluster.Resume(process.Name)) }()
		}
	}
	const timeReply = `\*2 \$10 \d+ .*`
	// The first attempt can end before a stalled host has let the engine notice the silence.
	require.Eventually(t, func() bool { return c.runCommand("TIME")[0] == '*' }, testTimeout, pollInterval)
	c.requireReplies("TIME", timeReply, "TIME", timeReply, `EVAL "return redis.call('TIME')" 0`, timeReply)
}
