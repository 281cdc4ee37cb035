package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// Each pipeline starts with a get on a paused group, which ends only when the others have applied.
func TestHealthyCommandsApplyBehindAStall(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: time.Hour})
	observer := dial(t, server.Address())
	largeKeys := listKeys("large", 20)
	value := strings.Repeat("x", 60_000)
	for _, key := range largeKeys {
		require.Equal(t, "+OK\r\n", observer.runCommand("SET", key, value))
	}
	observer.requireReplies("GET z", `\$-1`)
	applyToGroup(t, cluster, cluster.Pause)
	defer applyToGroup(t, cluster, cluster.Resume) // The shutdown waits for the stalled gets.

	// Without a wait for each, these take a second. With one poll interval for each, they exceed testTimeout.
	const transactionCount = 2 * int(testTimeout/pollInterval)
	transactions := dial(t, server.Address())
	var pipeline strings.Builder
	for index := range transactionCount {
		fmt.Fprintf(&pipeline, "MSET a%d 1 b%[1]d 1\r\n", index)
	}
	transactions.writeText("GET z\r\n" + pipeline.String())
	gets := dial(t, server.Address())
	gets.writeText("GET z\r\nGET " + strings.Join(largeKeys[1:], "\r\nGET ") + "\r\nDEL large1 c\r\n")
	multiGet := dial(t, server.Address())
	multiGet.writeText("GET z\r\nMGET large0 large0 " + strings.Join(largeKeys[2:], " ") + "\r\nSET large0 new\r\n")
	for command, expected := range map[string]string{
		fmt.Sprint("EXISTS a", transactionCount-1): ":1\r\n", "EXISTS large1": ":0\r\n", "STRLEN large0": ":3\r\n",
	} {
		hasApplied := func() bool { return observer.runCommand(strings.Fields(command)...) == expected }
		require.Eventually(t, hasApplied, testTimeout, pollInterval, command)
	}

	applyToGroup(t, cluster, cluster.Resume)
	bulk := fmt.Sprintf("$%d\r\n%s\r\n", len(value), value)
	for _, c := range []*rawClient{transactions, gets, multiGet} {
		c.writeText("") // It starts a new timeout.
		require.Equal(t, "$-1\r\n", c.readReply())
	}
	for range transactionCount {
		require.Equal(t, "+OK\r\n", transactions.readReply())
	}
	for range largeKeys[1:] {
		requireLargeReply(t, bulk, gets.readReply())
	}
	requireLargeReply(t, "*20\r\n"+strings.Repeat(bulk, 20), multiGet.readReply())
}

func newUnfinishedTransaction(c *connection, keyCount int) *batch {
	b := newBatch(c)
	b.transaction = &transaction{}
	for _, key := range listKeys("key", keyCount) {
		b.addStep(&wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)}, replyNothing)
	}
	b.pendingCount.Store(1)
	return b
}

// A bulk load keeps the cluster busy, so that each transaction takes longer than stallAge.
func TestBusyClusterGetsFewKeysAndExpiresNoBacklog(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Hour})
	c := newConnection(server, nil, nil, 0)
	now := server.platform.Monotonic()
	c.arrivals.restart(now, now)
	for range maxRunningCount / wire.MaxTransactionKeyCount {
		c.pipeline.queue = append(c.pipeline.queue, newUnfinishedTransaction(c, wire.MaxTransactionKeyCount))
	}
	c.pipeline.running = slices.Clone(c.pipeline.queue)
	first := c.pipeline.queue[0]
	first.submitTime = now + time.Minute // It is never more than slow, whatever the machine's speed.
	time.AfterFunc(3*firstPollInterval, first.finishOperation)
	c.pipeline.waitForCapacity(c.pipeline.queue[len(c.pipeline.queue)-1], false)
	require.Zero(t, first.pendingCount.Load(), "the next transaction starts only after the first")
	c.pipeline.collectReplies()

	second := c.pipeline.queue[0]
	second.submitTime = now - stallAge
	c.pipeline.waitForProgress(pollInterval)
	c.pipeline.waitForProgress(pollInterval)
	require.Positive(t, c.arrivals.delay)
	second.finishOperation()
	c.pipeline.drainQueue()
	require.Zero(t, c.arrivals.delay)
}

// Each command times out before it is old enough to count as stalled.
func TestCommandsThatTimeOutEarlyShareTheirTimeout(t *testing.T) {
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{Timeout: stallAge / 2})
	c := dial(t, server.Address())
	const commandCount = 40
	pair := encodeCommands([]string{"EVAL", incrementScript, "1", "k"}, []string{"GET", "k"})
	c.writeText(strings.Repeat(pair, commandCount/2))
	expiredCount := 0
	for range commandCount {
		expiredCount += strings.Count(c.readReply(), "waited behind")
	}
	require.GreaterOrEqual(t, expiredCount, commandCount/2)
}

// The turn has had a round of just under a quarter of the timeout, and then one of under half of it.
func TestPromptRoundsOfATurnAreNoStall(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Hour})
	for age, expectedDelay := range map[time.Duration]time.Duration{40 * time.Minute: 0, 50 * time.Minute: time.Minute} {
		c := newConnection(server, nil, nil, 0)
		b := c.pipeline.batch
		b.addJob(scriptJob, nil, nil)
		b.addJob(scriptJob, nil, nil)
		b.submitTime = server.platform.Monotonic() - age
		b.stallTime = time.Minute
		c.arrivals.delay = time.Minute
		b.settleStallTime()
		require.Equal(t, expectedDelay, c.arrivals.delay)
	}
}

// A script has exceeded a limit in an earlier turn of the batch.
func TestFailedJobMakesNoLaterTurnAStall(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Hour})
	c := newConnection(server, nil, nil, 0)
	b := c.pipeline.batch
	b.addJob(scriptJob, nil, nil)
	b.replyIndex = 1
	b.hasFailure = true
	b.repeatPostponedJobs()
	b.stallTime = time.Minute
	c.arrivals.delay = time.Minute
	b.settleStallTime()
	require.Zero(t, c.arrivals.delay)
}
