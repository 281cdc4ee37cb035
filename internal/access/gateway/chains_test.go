package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
)

// Other clients occupy half of the budget, so no chain can reserve its largest values at once.
func TestChainsWithValuesNeedNoLargeReservation(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	registry := prometheus.NewRegistry()
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: time.Hour, Registerer: registry})
	c := dial(t, server.Address())
	c.requireReplies("MGET a z", `\*2 .*`)
	release := occupyBudget(server, budget.Optional, server.budget.Limit()/4)
	for unitIndex, unit := range []string{
		"GET key;SET key new", "GETDEL key;SET key new", "GETSET key 1;GETRANGE key 5 6;SET key new",
		"GET key;IDEMPOTENT key SET key new",
	} {
		for valueSize, keyCount := range map[int]int{10: 400, 100_000: 12} {
			value := strings.Repeat("v", valueSize)
			keys := listKeys(fmt.Sprint("z", unitIndex, "/", valueSize, "/"), keyCount)
			var puts [][]string
			var pipeline strings.Builder
			for _, key := range keys {
				puts = append(puts, []string{"SET", key, value})
				pipeline.WriteString(strings.NewReplacer("key", key, ";", "\r\n").Replace(unit + ";"))
			}
			c.writeText(encodeCommands(puts...))
			c.skipReplies(keyCount)
			batchCount := countBatches(t, registry)
			c.writeText(pipeline.String())
			for range keys {
				requireLargeReply(t, fmt.Sprintf("$%d\r\n%s\r\n", valueSize, value), c.readReply())
				c.skipReplies(strings.Count(unit, ";"))
			}
			require.Less(t, countBatches(t, registry)-batchCount, 40, unit)
			c.requireReplies("GET "+keys[0], `\$3 new`, "GET "+keys[keyCount-1], `\$3 new`)
		}
	}
	require.Zero(t, server.scripts.combiner.Counters.Jobs.Load(), "no command has waited for another")
	release()
	require.Eventually(t, func() bool { return server.budget.Used() == connectionBytes }, testTimeout, time.Millisecond)
}
