package gateway

import (
	"testing"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func TestWatchNoticesAnAbsentKeyThatIsCreatedAndRemoved(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, GatewayTimeout: testTimeout})
	watcher := dial(t, cluster.RedisAddress)
	writer := dial(t, cluster.RedisAddress)
	for _, command := range []string{"SET result 1", "APPEND result 1"} {
		for _, test := range []struct {
			writes   []string
			expected string
		}{
			{[]string{"SET lock 1", `\+OK`, "DEL lock", ":1"}, `\*-1`},
			{[]string{"EVAL redis.call('SET','lock',1)return(redis.call('DEL','lock')) 0", ":1"}, `\*-1`},
			{[]string{"DEL lock", ":0", "SET other 1", `\+OK`, "DEL other", ":1"}, `\*1 .*`},
		} {
			watcher.requireReplies("WATCH lock", `\+OK`)
			writer.requireReplies(test.writes...)
			watcher.requireReplies("MULTI", `\+OK`, command, `\+QUEUED`, "EXEC", test.expected)
		}
	}
}
