package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

const pipelineUnitCount, maxPipelineRoundTripCount = 200, 8

// checkPipelineRoundTrips sends pipelineUnitCount copies of unit, and counts their batches. Each is a round trip. The
// commands time out, because there is no cluster, which does not change where a batch ends.
func checkPipelineRoundTrips(t *testing.T, unit string) error {
	registry := prometheus.NewRegistry()
	server, _ := startWithoutCluster(t, Config{Timeout: 5 * time.Millisecond, Registerer: registry})
	c := dial(t, server.Address())
	c.writeText(strings.Repeat(unit, pipelineUnitCount))
	for range pipelineUnitCount * strings.Count(unit, "\n") {
		c.readReply()
	}
	if batchCount := countBatches(t, registry); batchCount > maxPipelineRoundTripCount {
		return fmt.Errorf("%d copies of %q take %d round trips", pipelineUnitCount, unit, batchCount)
	}
	return nil
}

func TestPipelinedWritesAndMessagesTakeFewRoundTrips(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkPipelineRoundTrips(t, "SET order 1\r\nSET orders 1\r\n"))
	require.NoError(t, checkPipelineRoundTrips(t, "SET order 1\r\nPUBLISH orders 1\r\n"))
	require.NoError(t, checkPipelineRoundTrips(t, "SET order 1\r\nPUBLISH order 1\r\n"))
}

func TestPipelinedTransactionsAndMessagesTakeFewRoundTrips(t *testing.T) {
	t.Parallel()
	violation := checkPipelineRoundTrips(t, "MSET order 1 seat 1\r\nPUBLISH orders 1\r\n")
	knownbug.ExpectFailure(t, "publish-serializes-its-connection", "round trips", violation)
}

func TestPipelinedMessagesOfOneChannelTakeFewRoundTrips(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkPipelineRoundTrips(t, "SET news 1\r\n"))
	require.NoError(t, checkPipelineRoundTrips(t, "PUBLISH news 1\r\n"))
}

func TestMessageWaitsOnlyForTheEarlierCommandsOfItsBatch(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true, GatewayTimeout: testTimeout})
	_, err := clustertest.NewAdmin(t, cluster).Split(t.Context(), []admin.Cut{{Key: []byte("z"), Group: 2}})
	require.NoError(t, err)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	subscriber := dial(t, server.Address())
	subscriber.requireReplies("SUBSCRIBE news", `\*3 .* :1`)
	requireMessage := func(expected string) {
		require.Equal(t, encodeCommands([]string{"message", "news", expected}), subscriber.readReply())
	}
	writer := dial(t, server.Address())
	other := dial(t, server.Address())
	large := strings.Repeat("v", 1<<20)
	require.Equal(t, "+OK\r\n", other.runCommand("SET", "large", large))

	applyToGroup(t, cluster, cluster.Pause)
	defer applyToGroup(t, cluster, cluster.Resume)
	writer.writeText("PUBLISH news first\r\nSET a 1\r\nPUBLISH news second\r\nSET z 1\r\nPUBLISH news third\r\n" +
		"GET large\r\nGET a\r\nPUBLISH news fourth\r\n")
	requireMessage("first")
	requireMessage("second")
	other.requireReplies("GET a", `\$1 1`, "PUBLISH news other", ":1")
	requireMessage("other")

	applyToGroup(t, cluster, cluster.Resume)
	requireMessage("third")
	for _, expected := range []string{":1", "+OK", ":1", "+OK", ":1", large, "1", ":1"} {
		require.True(t, strings.HasSuffix(writer.readReply(), expected+"\r\n"))
	}
	requireMessage("fourth")
}

func TestPipelinedMessagesFollowTheirWritesInOrder(t *testing.T) {
	t.Parallel()
	const pairCount = 1000
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true, GatewayTimeout: testTimeout})
	_, err := clustertest.NewAdmin(t, cluster).Split(t.Context(), []admin.Cut{{Key: []byte("z"), Group: 2}})
	require.NoError(t, err)
	subscriber := dial(t, cluster.RedisAddress)
	subscriber.requireReplies("SUBSCRIBE news", `\*3 .* :1`)
	var commands [][]string
	for index := range pairCount {
		key := fmt.Sprint("z", index)
		commands = append(commands, []string{"SET", key, "1"}, []string{"PUBLISH", "news", key})
	}
	dial(t, cluster.RedisAddress).writeText(encodeCommands(commands...))
	reader := dial(t, cluster.RedisAddress)
	for index := range pairCount {
		key := fmt.Sprint("z", index)
		require.Equal(t, encodeCommands([]string{"message", "news", key}), subscriber.readReply())
		require.Equal(t, ":1\r\n", reader.runCommand("EXISTS", key))
	}
}
