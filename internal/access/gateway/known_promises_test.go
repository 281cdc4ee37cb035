package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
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
	violation := checkPipelineRoundTrips(t, "SET order 1\r\nPUBLISH orders 1\r\n")
	knownbug.ExpectFailure(t, "publish-serializes-its-connection", "round trips", violation)
}

func TestPipelinedMessagesOfOneChannelTakeFewRoundTrips(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkPipelineRoundTrips(t, "SET news 1\r\n"))
	require.NoError(t, checkPipelineRoundTrips(t, "PUBLISH news 1\r\n"))
}
