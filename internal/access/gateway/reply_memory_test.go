package gateway

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// occupyBudget leaves freeBytes of level, until release is called.
func occupyBudget(server *Server, level budget.Level, freeBytes int) (release func()) {
	size := server.budget.Limit()/8*int(level) - server.budget.Used() - freeBytes
	server.budget.Add(size)
	return func() { server.budget.Add(-size) }
}

// Each reply has about 3 MiB, and its commands are far smaller.
func TestLargeReplyIsRefusedBeforeItsWritesApply(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, MemoryBytes: MinMemoryBytes, Timeout: time.Hour})
	c := dial(t, server.Address())
	const commandCount = 500
	description := c.runCommand("COMMAND")
	runTransaction := func(write string) string {
		c.writeText("MULTI\r\n" + write + "\r\n" + strings.Repeat("COMMAND\r\n", commandCount) + "EXEC\r\n")
		for range commandCount + 2 {
			require.Regexp(t, `^\+(OK|QUEUED)`, c.readReply())
		}
		return c.readReply()
	}
	expected := fmt.Sprintf("*%d\r\n:1\r\n", commandCount+1) + strings.Repeat(description, commandCount)
	for _, write := range []string{"INCR counter", "APPEND text x"} { // The second makes a job.
		release := occupyBudget(server, budget.Large, 2<<20)
		reply := runTransaction(write)
		require.Regexp(t, "^-ERR not applied: overloaded", reply[:min(len(reply), 200)], write)
		c.requireReplies("MULTI", `\+OK`, "INCR other", `\+QUEUED`)
		require.Regexp(t, `^\*1\r\n:`, c.runCommand("EXEC"))
		release()
		require.True(t, runTransaction(write) == expected, "%s applies once, with its whole reply", write)
	}

	command := append([]string{"COMMAND", "INFO"}, strings.Fields(strings.Repeat("get ", 60_000))...)
	expected = "*60000\r\n" + strings.Repeat(strings.TrimPrefix(c.runCommand(command[:3]...), "*1\r\n"), 60_000)
	c.writeText(encodeCommands(command))
	received := make([]byte, len(expected))
	_, err := io.ReadFull(c.reader, received)
	require.NoError(t, err)
	require.True(t, string(received) == expected)
	require.Eventually(t, func() bool { return server.budget.Used() == connectionBytes }, testTimeout, time.Millisecond)
	release := occupyBudget(server, budget.Large, 3<<20)
	reply := c.runCommand(command...)
	require.Regexp(t, "^-ERR not applied: overloaded", reply[:min(len(reply), 200)])
	release()
	require.Eventually(t, func() bool { return server.budget.Used() == connectionBytes }, testTimeout, time.Millisecond)
}

// The reply is smaller than the list of the queued commands, which stays in memory until it is complete.
func TestReplyOfExecCannotUseTheMemoryOfItsCommands(t *testing.T) {
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{MemoryBytes: MinMemoryBytes, Timeout: time.Hour})
	c, _ := newUnservedConnection(t, server)
	runCommand(c, [][]byte{[]byte("MULTI")})
	for range 1000 {
		runCommand(c, bytes.Fields([]byte("ECHO 0123456789abcdef")))
	}
	c.pipeline.batch.literals.Buffer = nil
	c.settleMemory()
	defer occupyBudget(server, budget.Large, 4<<10)()
	runCommand(c, [][]byte{[]byte("EXEC")})
	require.ErrorIs(t, c.pipeline.batch.transaction.err, errNoMemory)
}

func TestLargeReplyLeavesLittleGarbage(t *testing.T) {
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{})
	c, _ := newUnservedConnection(t, server)
	var allocatedBytes, capacity int
	for reply := c.reply(); len(reply.Buffer) < 3<<20; {
		reply.WriteBulk(make([]byte, 4<<10))
		require.True(t, c.scope.reserveReply(0))
		if cap(reply.Buffer) != capacity {
			capacity = cap(reply.Buffer)
			allocatedBytes += capacity
		}
	}
	require.Less(t, allocatedBytes, 3*capacity)
	require.GreaterOrEqual(t, server.budget.Used(), capacity-includedBufferBytes)
}

func TestSmallestGatewayHasMemoryForItsCode(t *testing.T) {
	const residentCodeBytes = 48 << 20 // Measured on an idle gateway.
	var violation error
	if size := GetRuntimeMemoryLimit(MinMemoryBytes) + residentCodeBytes; size > MinMemoryBytes {
		violation = fmt.Errorf("the runtime's limit and the code have %d MiB", size>>20)
	}
	knownbug.ExpectFailure(t, "gateway-exceeds-small-memory", "the code have", violation)
}

func TestJobReservesItsReplyWhileItRuns(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, MemoryBytes: MinMemoryBytes})
	run := newJobRun(&job{batch: newBatch(&connection{server: server})}, new(combiner.View))
	run.output.WriteBulk(bytes.Repeat([]byte("v"), 1<<20))
	require.True(t, run.canContinue())
	require.Equal(t, cap(run.output.Buffer), server.budget.Used())
	run.recycle()
	require.Zero(t, server.budget.Used())
}

// Large literal replies are not copied, so later batches must not overwrite them.
func TestPipelineOfLargeRepliesIsAnsweredWhileMemoryIsShort(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, MemoryBytes: MinMemoryBytes, Timeout: time.Hour})
	c := dial(t, server.Address())
	description := c.runCommand("COMMAND")
	const unitCount = 40
	for _, expectedFlushSize := range []int{outputFlushSize, minFlushSize} {
		require.Equal(t, expectedFlushSize, server.getFlushSize())
		c.writeText(strings.Repeat(strings.Repeat("COMMAND\r\n", 5)+"MGET a z\r\nGET a\r\n", unitCount))
		for range unitCount {
			for range 5 {
				require.True(t, c.readReply() == description)
			}
			require.Equal(t, "*2\r\n$-1\r\n$-1\r\n", c.readReply())
			require.Equal(t, "$-1\r\n", c.readReply())
		}
		defer occupyBudget(server, budget.Optional, -2<<20)()
	}
}

func TestRuntimeLimitLeavesMemoryForCodeAndGarbage(t *testing.T) {
	for memoryMiB, expectedMiB := range map[int]int64{64: 48, 128: 96, 256: 208, 512: 460} {
		require.Equal(t, expectedMiB, GetRuntimeMemoryLimit(memoryMiB<<20)>>20, "--memory-mib %d", memoryMiB)
	}
}
