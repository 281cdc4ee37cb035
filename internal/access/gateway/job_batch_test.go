package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// dependencies makes the rest of its pipeline combine commands. It has 2*minDependencyCount replies.
var dependencies = strings.Repeat("INCR d\r\nAPPEND e 1\r\n", minDependencyCount)

func (c *rawClient) skipReplies(count int) {
	for range count {
		require.NotEqual(c.t, byte('-'), c.readReply()[0])
	}
}

func countBatches(t *testing.T, registry *prometheus.Registry) (batchCount int) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "hollowbrook_gateway_batch_seconds" {
			batchCount = int(family.GetMetric()[0].GetHistogram().GetSampleCount())
		}
	}
	return batchCount
}

// newCombiningConnection returns a connection of server whose commands combine from the first.
func newCombiningConnection(t *testing.T, server *Server, pipeline string) *rawClient {
	c, peer := newUnservedConnection(t, server)
	c.pipeline.combining = combiningState{dependencyCount: minDependencyCount, isActive: true}
	c.pipeline.valueLimit = maxValueLimit
	c.input.resize(pipelineInputSize)
	c.input.overflow = []byte(pipeline)
	server.goroutines.Go(c.serve)
	return peer
}

func TestCombinedCommands(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	t.Run("batch sizes", func(t *testing.T) { testDependentPipelinesHaveLargeBatches(t, cluster) })
	t.Run("same replies", func(t *testing.T) { testCombinedCommandsHaveTheSameReplies(t, server) })
	t.Run("large values", func(t *testing.T) { testCombinedLargeValues(t, server) })
	t.Run("stalled group", func(t *testing.T) { testCombinedCommandsBehindAStall(t, cluster, server) })
}

// Each batch is a round trip or more. Without combining, none of these has over 20 commands in one.
func testDependentPipelinesHaveLargeBatches(t *testing.T, cluster *localcluster.Cluster) {
	const eval = `EVAL "return redis.call('INCR', KEYS[1])" 1 `
	for _, unit := range []string{
		"INCR a;GET a", "INCR a;APPEND b x", "INCR a;" + eval + "a", "SET a@ 1;" + eval + "z", "MSET a 1 z 2;GET z",
		"MULTI;INCR a;EXPIRE a 1000;EXEC;SET b@ 1", "MSET a 1 b 2;MSET y 1 z 2", "SETRANGE r 7 x;STRLEN r;TTL r",
		"GETSET a 1;INCRBYFLOAT a 1;RENAME a z;DEL a z", "TIME;" + eval + "a",
		`SCRIPT LOAD "return 1";EVALSHA ` + computeDigest("return 1") + " 0;INCR a", "SET a 1 EX 1000;PTTL a;APPEND a 1",
	} {
		registry := prometheus.NewRegistry()
		server, shutDown := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout, Registerer: registry})
		var pipeline strings.Builder
		const unitCount = 3000
		for index := range unitCount {
			pipeline.WriteString(strings.NewReplacer(";", "\r\n", "@", fmt.Sprint(index)).Replace(unit + ";"))
		}
		c := dial(t, server.Address())
		c.writeText(pipeline.String())
		c.skipReplies(unitCount * (1 + strings.Count(unit, ";")))
		c.requireReplies("DEL a z", ":.*", "QUIT", ok)
		t.Log(unit, countBatches(t, registry))
		require.Less(t, countBatches(t, registry), unitCount/20, unit)
		_ = c.socket.Close()
		shutDown()
	}
}

func testCombinedCommandsHaveTheSameReplies(t *testing.T, server *Server) {
	// These end the combining, or depend on the scripts of earlier runs.
	isUncombined := func(command []string) bool { return slices.Contains([]string{"WATCH", "SCAN", "SCRIPT"}, command[0]) }
	single := dial(t, server.Address())
	deleteKeys := append([]string{"DEL"}, wordChoices["key"]...)
	for seed := range suite.Select[uint64](2, 20) {
		pipeline := generatePipeline(rand.New(rand.NewPCG(seed, 1)), commandTemplates, 0)
		pipeline = slices.DeleteFunc(pipeline, isUncombined)
		single.runCommand(deleteKeys...)
		start := time.Now()
		var expected []string
		for _, command := range pipeline {
			expected = append(expected, single.runCommand(command...))
		}
		single.runCommand(deleteKeys...)
		combined := newCombiningConnection(t, server, encodeCommands(pipeline...))
		for index := range pipeline {
			actual := combined.readReply()
			if !isSameReply(pipeline[:index+1], expected[index], actual, time.Since(start)+clockTolerance) {
				require.Equal(t, expected[index], actual, "seed %d, command %q", seed, pipeline[index])
			}
		}
	}
}

// The replies exceed targetValueBytes, and that of MGET exceeds a transaction.
func testCombinedLargeValues(t *testing.T, server *Server) {
	value := strings.Repeat("v", wire.MaxValueSize)
	bulk := fmt.Sprintf("$%d\r\n%s\r\n", len(value), value)
	keys := listKeys("large", 6)
	for _, key := range keys {
		require.Equal(t, "+OK\r\n", dial(t, server.Address()).runCommand("SET", key, value))
	}
	const unitCount = 12
	unit := "MULTI\r\nINCR count\r\nGET large0\r\nEXEC\r\nGET large1\r\n"
	c := newCombiningConnection(t, server, strings.Repeat(unit, unitCount)+"MGET "+strings.Join(keys, " ")+"\r\n")
	for index := range unitCount {
		c.skipReplies(3)
		requireLargeReply(t, fmt.Sprintf("*2\r\n:%d\r\n%s", index+1, bulk), c.readReply())
		requireLargeReply(t, bulk, c.readReply())
	}
	requireLargeReply(t, "*6\r\n"+strings.Repeat(bulk, len(keys)), c.readReply())
}

// The replies before the stalled command arrive, and the commands behind it apply.
func testCombinedCommandsBehindAStall(t *testing.T, cluster *localcluster.Cluster, server *Server) {
	observer := dial(t, server.Address())
	observer.requireReplies("DEL z", ":.*")
	applyToGroup(t, cluster, cluster.Pause)
	defer applyToGroup(t, cluster, cluster.Resume) // The shutdown waits for the stalled commands.
	const unitCount = maxJobCount
	c := dial(t, server.Address())
	c.writeText(dependencies + "INCR z\r\n" + strings.Repeat("INCR healthy\r\nAPPEND other 1\r\n", unitCount))
	c.skipReplies(2 * minDependencyCount)
	hasApplied := func() bool { // The jobs of the two keys are separate requests, so either may finish first.
		return observer.runCommand("STRLEN", "other") == fmt.Sprintf(":%d\r\n", unitCount) &&
			strings.HasSuffix(observer.runCommand("GET", "healthy"), fmt.Sprintf("\n%d\r\n", unitCount))
	}
	require.Eventually(t, hasApplied, testTimeout/4, pollInterval)

	plain := dial(t, server.Address())
	plain.writeText("INCR healthy\r\nGET z2\r\n")
	require.NoError(t, plain.socket.SetDeadline(time.Now().Add(testTimeout/4)))
	require.Equal(t, fmt.Sprintf(":%d\r\n", unitCount+1), plain.readReply())

	applyToGroup(t, cluster, cluster.Resume)
	require.Equal(t, ":1\r\n", c.readReply())
	for index := range unitCount {
		require.Equal(t, strings.Repeat(fmt.Sprintf(":%d\r\n", index+1), 2), c.readReply()+c.readReply())
	}
}
