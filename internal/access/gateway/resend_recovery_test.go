package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The tests of this file check that equal calls return to normal after an abandoned pipeline.

// A client with a timeout below lineFeedDelay resets each refused connection, because the last byte is withheld.
func TestResetsOfRefusedConnectionsEndWithTheLastRetry(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		library       string
		clientTimeout time.Duration
		// expectedCount is the number of refusals in maxRedisPyRetryCount+1 calls.
		expectedCount int
	}{
		{"unknown", 100 * time.Millisecond, maxRetryCount},
		{"go-redis", 500 * time.Millisecond, maxRetryCount},
		{"redis-py", 500 * time.Millisecond, maxRedisPyRetryCount},
		{"unknown", minClientTimeout, maxRedisPyRetryCount + 1}, // Each refusal has outlasted a default timeout.
	} {
		gateways := newManualGateways(t)
		server := gateways.startGateway()
		first := gateways.startWrite(server, manualPipeline)
		gateways.advanceClock(slowPipelineAge)
		abandonPipeline(first)
		for callIndex := range maxRedisPyRetryCount + 1 {
			c, _ := gateways.startLibraryWrite(server, test.library)
			require.Equal(t, callIndex < test.expectedCount, c.resend.isRefusing(), "%v, call %d", test, callIndex)
			if !c.resend.isRefusing() {
				break
			}
			gateways.advanceClock(test.clientTimeout)
			abandonPipeline(c)
		}
	}
}

func TestCallAfterTheWindowRetainsNoAbandonedRecord(t *testing.T) {
	t.Parallel()
	for _, isOtherGateway := range []bool{false, true} {
		gateways := newManualGateways(t)
		server := gateways.abandonLongPipeline(minClientTimeout)
		target := server
		if isOtherGateway {
			target = gateways.startGateway()
			gateways.pollPeer(target, server)
		}
		gateways.advanceClock(resendWindow + time.Millisecond)
		gateways.startReads(target, manualPipeline)
		gateways.advanceClock(probeInterval)
		if isOtherGateway {
			gateways.pollPeer(server, target)
		}
		require.Empty(t, server.slowPipelines.listPipelines().FirstHashes, "isOtherGateway = %t", isOtherGateway)
	}
}

func TestClaimedPipelineDelaysNoShorterCall(t *testing.T) {
	t.Parallel()
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	first := gateways.startWrite(server, manualPipeline)
	gateways.advanceClock(slowPipelineAge)
	abandonPipeline(first)
	query := newResendQuery(first)
	query.Hashes = query.Hashes[:1]
	require.True(t, server.slowPipelines.claimResend(query).IsPrefix)
	require.True(t, gateways.isResend(server, first))
	require.False(t, server.slowPipelines.claimResend(query).IsPrefix)
	query.AgeNanoseconds = int64(minResendDelay)
	require.True(t, server.slowPipelines.claimResend(query).IsPrefix, "an earlier attempt")
}
