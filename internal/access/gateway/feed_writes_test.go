package gateway

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// readPutValues returns the values of the puts of key after cursor, up to the present.
func (c *rawClient) readPutValues(key, cursor string) (values []string) {
	put := regexp.MustCompile(`\r\nput\r\n\$\d+\r\n` + regexp.QuoteMeta(key) + `\r\n\$\d+\r\n([^\r]*)`)
	for {
		reply := c.runCommand("FEED.READ", key, cursor)
		require.True(c.t, strings.HasPrefix(reply, "*2"), reply)
		matches := put.FindAllStringSubmatch(reply, -1)
		if len(matches) == 0 {
			return values
		}
		cursor = strings.Split(reply, "\r\n")[2]
		for _, match := range matches {
			values = append(values, match[1])
		}
	}
}

func TestFeedHasEachWriteOfAPipeline(t *testing.T) {
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true, GatewayTimeout: testTimeout})
	require.NoError(t, clustertest.NewAdmin(t, cluster).CreateFeed(t.Context(), "orders", []byte("order/"), 0))
	stopMoving := clustertest.StartMoving(t, cluster, "a", "order/")
	defer stopMoving()
	// Each has pairs of a command and its reply. KEY is in the feed, and the key "a" is often on another group.
	for name, template := range map[string][]string{
		"joined":       {"MSET a VALUE KEY VALUE", ok},
		"transactions": {"MULTI", ok, "SET KEY hidden", queued, "SET KEY VALUE", queued, "EXEC", `\*2 .*`},
		"plain":        {"SET KEY VALUE", ok, "GET KEY", `\$.*`},
		"ranges":       {"INCR a", `:\d+`, "SETRANGE KEY 0 VALUE", ":4"},
		"scripts":      {`EVAL "redis.call('INCR', 'a') return redis.call('SET', KEYS[1], 'VALUE')" 1 KEY`, ok},
	} {
		t.Run(name, func(t *testing.T) {
			key := "order/" + name
			c := dial(t, cluster.RedisAddress)
			cursor := strings.Split(c.runCommand("FEED.READ", key, "$"), "\r\n")[2]
			var script, expected []string
			for index := range 300 {
				value := strconv.Itoa(1000 + index)
				expected = append(expected, value)
				for _, line := range template {
					script = append(script, strings.NewReplacer("KEYS", "KEYS", "KEY", key, "VALUE", value).Replace(line))
				}
			}
			c.requireReplies(script...)
			require.Equal(t, fmt.Sprint(expected), fmt.Sprint(c.readPutValues(key, cursor)))
		})
	}
}
