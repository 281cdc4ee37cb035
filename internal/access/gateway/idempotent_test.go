package gateway

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdempotentCommandWithATime(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	c := dial(t, server.Address())
	now := time.Now()
	const refused = "-UNKNOWN outcome unknown: this call changed nothing.*"
	largeDelete := " DEL a " + strings.Join(listKeys("z", 200), " ")
	for _, unixMilliseconds := range []int64{
		now.Add(-time.Hour).UnixMilli(), now.Add(time.Hour).UnixMilli(), now.Unix(), math.MaxInt64,
	} {
		prefix := fmt.Sprint("IDEMPOTENT id ", unixMilliseconds)
		c.requireReplies(prefix+" INCR a", refused, prefix+" MSET a 1 z 1", refused, prefix+largeDelete, refused)
		c.requireReplies("MULTI", ok, "SET z 1", queued, prefix+" INCR a", queued, "EXEC", refused, "EXISTS a z", ":0")
	}
	for _, text := range []string{"0", "-1", "1.5", "1e12", "99999999999999999999"} {
		c.requireReplies("IDEMPOTENT id "+text+" INCR a", "-ERR not applied: the time of the first attempt .*")
	}
	c.requireReplies("IDEMPOTENT id 1 INCR", "-ERR wrong number of arguments.*", "IDEMPOTENT id 1 GET a", notApplied+".*")

	// A record answers a repeat with any time, or without one.
	for _, text := range []string{fmt.Sprint(now.UnixMilli()), fmt.Sprint(now.UnixMilli()), "1", ""} {
		c.requireReplies("IDEMPOTENT first "+text+" INCR a", ":1", "IDEMPOTENT second "+text+largeDelete, ":1")
		c.requireReplies("MULTI", ok, "IDEMPOTENT third "+text+" INCR a", queued, "INCR z", queued, "EXEC", `\*2 :1 :1`)
	}
	require.Equal(t, ":2\r\n", c.runCommand("EXISTS", "a", "z"))
}
