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
)

func measureLiveHeap() uint64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

// The values are larger in total than the budget, and follow small ones, which lengthen the batches.
func TestLargeValuesStayWithinTheBudget(t *testing.T) {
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
