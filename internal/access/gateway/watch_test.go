package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// dialWatcherAndWriter starts a cluster, and returns two connections to it.
func dialWatcherAndWriter(t *testing.T) (watcher, writer *rawClient) {
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, GatewayTimeout: testTimeout})
	watcher = dial(t, cluster.RedisAddress)
	writer = dial(t, cluster.RedisAddress)
	// A group gives absent keys a revision once its log has cluster version 3.
	require.Eventually(t, func() bool {
		watcher.requireReplies("WATCH probe", `\+OK`, "SET probe 1", `\+OK`, "DEL probe", ":1", "MULTI", `\+OK`)
		return strings.HasPrefix(watcher.runCommand("EXEC"), "*-1")
	}, testTimeout, 50*time.Millisecond)
	return watcher, writer
}

// The keys of a script that runs again are never written. Watches for those of 12 scripts would exceed the quota.
func TestScriptsWithTimeInTheirKeysEvictNoWatch(t *testing.T) {
	suite.RequireFull(t)
	const script = `local now = table.concat(redis.call('TIME'), ':') .. ARGV[1]
		for index = 1, 100 do redis.call('SET', now .. index, 1) end
		return 1`
	watcher, writer := dialWatcherAndWriter(t)
	watcher.requireReplies("WATCH seat", `\+OK`)
	for range 12 {
		require.Equal(t, ":1\r\n", writer.runCommand("EVAL", script, "0", strings.Repeat("k", 4000)))
	}
	watcher.requireReplies("MULTI", `\+OK`, "SET seat 1", `\+QUEUED`, "EXEC", `\*1 .*`)
}

func TestWatchNoticesAnAbsentKeyThatIsCreatedAndRemoved(t *testing.T) {
	watcher, writer := dialWatcherAndWriter(t)
	for _, command := range []string{"SET result 1", "APPEND result 1"} {
		for _, test := range []struct {
			writes   []string
			expected string
		}{
			{[]string{"SET lock 1", `\+OK`, "DEL lock", ":1"}, `\*-1`},
			{[]string{"EVAL redis.call([[SET]],[[lock]],1)return(redis.call([[DEL]],[[lock]])) 0", ":1"}, `\*-1`},
			{[]string{"DEL lock", ":0", "SET other 1", `\+OK`, "DEL other", ":1"}, `\*1 .*`},
		} {
			watcher.requireReplies("WATCH lock", `\+OK`)
			writer.requireReplies(test.writes...)
			watcher.requireReplies("MULTI", `\+OK`, command, `\+QUEUED`, "EXEC", test.expected)
		}
	}
}
