package gateway

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func measureLiveHeap() uint64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

// The values are larger in total than the budget, and follow small ones, which lengthen the batches.
func TestLargeValuesStayWithinTheBudget(t *testing.T) {
	suite.RequireFull(t)
	// The test runs in its own process, because this one's heap still holds the servers of earlier tests.
	const isolationVariable = "GATEWAY_TEST_IS_ISOLATED"
	if os.Getenv(isolationVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=10m")
		child.Env = append(os.Environ(), isolationVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "--- PASS: "+t.Name())
		return
	}
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1})
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, MemoryBytes: MinMemoryBytes, Timeout: testTimeout})
	c := dial(t, server.Address())
	const keyCount = 96
	getValue := func(index int) string { return strings.Repeat(fmt.Sprintf("%04d", index), wire.MaxValueSize/4) }
	var keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("key:", index))
		require.Equal(t, "+OK\r\n", c.runCommand("SET", keys[index], getValue(index)))
	}
	var peakBytes atomic.Int64
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			peakBytes.Store(max(peakBytes.Load(), int64(server.budget.Used())))
		}
	}()
	lengthenBatches := func() {
		for range 4 {
			c.requireReplies("GET absent", `\$-1`)
		}
	}

	lengthenBatches()
	c.writeText("GET " + strings.Join(keys, "\r\nGET ") + "\r\n")
	time.Sleep(2 * retentionTime) // The replies are not read yet.
	for index := range keys {
		require.True(t, c.readReply() == "$1048576\r\n"+getValue(index)+"\r\n", "key %d", index)
		if index == keyCount*3/4 {
			require.Less(t, measureLiveHeap(), uint64(MinMemoryBytes), "values that were written are freed")
		}
	}
	lengthenBatches()
	c.requireReplies("PING", `\+PONG`, "MGET "+strings.Join(keys, " "), "-ERR not applied: overloaded.*", "PING", `\+PONG`)
	expected := "*3\r\n$1048576\r\n" + getValue(1) + "\r\n$-1\r\n$1048576\r\n" + getValue(1) + "\r\n"
	require.True(t, c.runCommand("MGET", keys[1], "absent", keys[1]) == expected)

	var clients sync.WaitGroup
	for index, key := range keys {
		other := dial(t, server.Address())
		clients.Go(func() {
			defer func() { _ = other.socket.Close() }()
			command := []string{"EVAL", "return #redis.call('get', KEYS[1])", "1", key}
			expected := "^:1048576"
			if index%2 == 0 {
				command = []string{"MGET", key, "absent"}
				expected = `^\*2`
			}
			reply := other.runCommand(command...)
			assert.Regexp(t, expected+"|^-ERR not applied: overloaded", reply[:min(len(reply), 100)])
		})
	}
	clients.Wait()

	require.LessOrEqual(t, peakBytes.Load(), int64(MinMemoryBytes))
	server.scripts.Flush()
	require.Eventually(t, func() bool { return server.budget.Used() == connectionBytes }, testTimeout, time.Millisecond)
}

// Each connection stops within the source of its script, or in the argument after it.
func TestIncompleteEvalsKeepNoMemory(t *testing.T) {
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{Timeout: 10 * time.Millisecond})
	var clients []*rawClient
	missingSizes := []int{1000, 1}
	var sources, commands []string
	for index, missingSize := range missingSizes {
		sources = append(sources, fmt.Sprint("return ", index, " --", strings.Repeat("x", 60_000)))
		commands = append(commands, encodeCommands([]string{"EVAL", sources[index], "0"}))
		clients = append(clients, dial(t, server.Address()))
		clients[index].requireReplies("PING", `\+PONG`)
		clients[index].writeText(commands[index][:len(commands[index])-missingSize])
	}
	areBothBuffered := func() bool { return server.budget.Used() > 2*connectionBytes+len(sources[0])*3/2 }
	require.Eventually(t, areBothBuffered, testTimeout, time.Millisecond)
	occupiedBytes := server.budget.Limit() / 8 * 6
	server.budget.Add(occupiedBytes)
	// The cache keeps the complete source.
	maxBytes := occupiedBytes + 2*connectionBytes + len(sources[1]) + initialInputSize
	isReleased := func() bool {
		return server.scripts.FindSource([]byte(computeDigest(sources[1]))) != nil && server.budget.Used() <= maxBytes
	}
	require.Eventually(t, isReleased, testTimeout, time.Millisecond)

	server.budget.Add(-occupiedBytes)
	for index, c := range clients {
		c.writeText(commands[index][len(commands[index])-missingSizes[index]:])
		require.Regexp(t, "^-ERR not applied: overloaded", c.readReply())
	}
	// The client believes that the gateway has the script.
	clients[0].requireReplies("MULTI", ok, "EVALSHA "+computeDigest(sources[0])+" 0", "-ERR not applied: .*no memory.*",
		"INCR a", queued, "EXEC", "-EXECABORT .*")
	clients[1].requireReplies("MULTI", ok, "EVALSHA "+computeDigest(sources[1])+" 0", queued, "DISCARD", ok)
}

// Each pipeline replaces or deletes its values, so no repeat could return them. The budget fills while they are read.
func TestValuesThatAWriteRemovesAreReturned(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, MemoryBytes: MinMemoryBytes, Timeout: time.Hour})
	c := dial(t, server.Address())
	value := strings.Repeat("v", 256<<10)
	keys := listKeys("z", 12)
	for _, unit := range []string{
		"GETDEL key", "GETSET key new", "SET key new GET", "GETEX key PXAT 1", "GET key\r\nDEL key",
		"PERSIST key\r\nGET key\r\nSET key new",
	} {
		var pipeline strings.Builder
		for _, key := range keys {
			require.Equal(t, "+OK\r\n", c.runCommand("SET", key, value))
			pipeline.WriteString(strings.ReplaceAll(unit, "key", key) + "\r\n")
		}
		applyToGroup(t, cluster, cluster.Pause)
		c.writeText(pipeline.String())
		require.Eventually(t, func() bool { return server.getExternalBytes() > 0 }, testTimeout, time.Millisecond)
		server.budget.Add(server.budget.Limit())
		applyToGroup(t, cluster, cluster.Resume)
		require.Eventually(t, func() bool { return server.getExternalBytes() == 0 }, testTimeout, time.Millisecond)
		server.budget.Add(-server.budget.Limit())
		valueCount := 0
		for range strings.Count(pipeline.String(), "\n") {
			reply := c.readReply()
			require.NotEqual(t, byte('-'), reply[0], "%s: %.200s", unit, reply)
			valueCount += strings.Count(reply, value)
		}
		require.Equal(t, len(keys), valueCount, unit)
	}
	require.Eventually(t, func() bool { return server.budget.Used() == connectionBytes }, testTimeout, time.Millisecond)
}
