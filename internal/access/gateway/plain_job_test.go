package gateway

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestPlainCommandsOfCombinedPipelines(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cluster := startTwoGroups(t)
	var servers []*Server
	for range 2 {
		server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
		dial(t, server.Address()).requireReplies("MGET a z", `\*2 .*`)
		servers = append(servers, server)
	}

	t.Run("shared counters cause no conflict", func(t *testing.T) {
		const unitCount = 500
		var clients sync.WaitGroup
		for serverIndex, server := range servers {
			unit := fmt.Sprintf(`EVAL "%s" 1 user%d;INCR a;MGET a z;MULTI;INCR z;PTTL z;EXEC;`, incrementScript, serverIndex)
			c := newCombiningConnection(t, server, strings.Repeat(strings.ReplaceAll(unit, ";", "\r\n"), unitCount))
			clients.Go(func() { c.skipReplies(unitCount * strings.Count(unit, ";")) })
		}
		clients.Wait()
		for _, server := range servers {
			require.Zero(t, server.scripts.combiner.Counters.Conflicts.Load())
		}
		dial(t, servers[0].Address()).requireReplies("MGET a z", `\*2 \$4 1000 \$4 1000`)
	})

	t.Run("large values keep the limits of each command", func(t *testing.T) {
		keys := listKeys("page", 20)
		for _, key := range keys {
			require.Equal(t, "+OK\r\n", dial(t, servers[0].Address()).runCommand("SET", key, strings.Repeat("v", 500_000)))
		}
		// Together the two transactions exceed wire.MaxRewrittenSize. EXISTS connects them.
		pipeline := "EXISTS " + strings.Join(keys, " ") + "\r\n"
		for _, half := range [][]string{keys[:10], keys[10:]} {
			pipeline += "MULTI\r\nEXPIRE " + strings.Join(half, " 600\r\nEXPIRE ") + " 600\r\nEXEC\r\n"
		}
		c := newCombiningConnection(t, servers[0], pipeline+"DEL "+strings.Join(keys, " ")+"\r\n")
		require.Equal(t, ":20\r\n", c.readReply())
		for range 2 {
			c.skipReplies(11)
			require.Equal(t, "*10\r\n"+strings.Repeat(":1\r\n", 10), c.readReply())
		}
		require.Equal(t, ":20\r\n", c.readReply())
	})
}
