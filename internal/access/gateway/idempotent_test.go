package gateway

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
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

func TestIdempotentGetExWithoutOptionsHasARecord(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	c := dial(t, server.Address())
	c.requireReplies("IDEMPOTENT absent GETEX a", `\$-1`, "SET a old EX 1000", ok, "WATCH a", ok)
	c.requireReplies("IDEMPOTENT present GETEX a", `\$3 old`, "TTL a", `:\d\d+`, "MULTI", ok, "SET a new", queued,
		"EXEC", `\*1 \+OK`)
	c.requireReplies("IDEMPOTENT absent GETEX a", `\$-1`, "IDEMPOTENT present GETEX a", `\$3 old`,
		"IDEMPOTENT present GETEX a EX 5", "-ERR not applied: .*other arguments", "GETEX a", `\$3 new`)
}

// Memory is short for a queued command, or for a reply, before the command with IDEMPOTENT has run.
func TestExecThatIsRefusedForMemoryRenewsItsRecord(t *testing.T) {
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{MemoryBytes: MinMemoryBytes, Timeout: time.Hour}) // No renewal ends.
	for id, commands := range map[string][]string{
		"queue": {"SET first " + strings.Repeat("v", 2*largeValueSize)},
		"reply": append([]string{"INCR first"}, slices.Repeat([]string{"COMMAND"}, 20)...),
	} {
		c, _ := newUnservedConnection(t, server)
		startTime := server.platform.Monotonic()
		c.arrivals.restart(startTime, startTime)
		c.arrivals.delay = 2 * time.Hour // No command waits for memory.
		release := occupyBudget(server, budget.Large, 8<<10)
		for _, command := range slices.Concat([]string{"MULTI"}, commands, []string{"IDEMPOTENT " + id + " INCR a", "EXEC"}) {
			runCommand(c, bytes.Fields([]byte(command)))
		}
		release()
		isRenewed := func(now time.Duration) bool {
			_, isAdmitted := server.renewals.admitRenewal([]byte("first"), []byte(id), now)
			return !isAdmitted
		}
		endTime := server.platform.Monotonic()
		require.True(t, isRenewed(startTime) || endTime/renewalPeriod != startTime/renewalPeriod && isRenewed(endTime), id)
	}
}
