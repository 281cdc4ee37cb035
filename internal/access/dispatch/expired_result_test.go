package dispatch

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// submitChainBeforeElection submits a chain that the leader applies and answers after responseDelay. The group then
// drops the results and elects another leader.
func (c *testClient) submitChainBeforeElection(responseDelay time.Duration) []*outcome {
	f := c.cluster
	f.responseDelay = responseDelay
	chain := c.submitChain("a", 3)
	f.world.RunFor(10 * time.Millisecond)
	f.responseDelay = 0
	for id := range f.results {
		f.results[id] = wire.Result{Sequence: id.sequence, Status: wire.StatusUnknown}
	}
	f.leaders[1] = getAddress(1, 1)
	return chain
}

func TestFormerLeaderCompletesACallWhoseResultHasExpired(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	chain := c.submitChainBeforeElection(400 * time.Millisecond)
	c.waitForOutcomes()
	require.Positive(t, c.Counters().Retries)
	for index, o := range chain {
		require.NoError(t, o.err)
		require.Equal(t, strconv.Itoa(index+1), o.value)
	}
	require.EqualValues(t, len(chain), f.counters["a"])
}

func TestExpiredResultIsReportedIfTheFormerLeaderNeverAnswers(t *testing.T) {
	for name, hasExited := range map[string]bool{"closed connection": true, "open connection": false} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t, 1)
			c := f.newConnectedClient()
			chain := c.submitChainBeforeElection(time.Hour)
			if hasExited {
				f.replicas[getAddress(1, 0)].Kill()
			}
			c.waitForOutcomes()
			for _, o := range chain {
				require.ErrorIs(t, o.err, ErrResultExpired)
				require.ErrorIs(t, o.err, ErrUnknownOutcome)
				require.Equal(t, hasExited, o.latency < timing.ResendDelay)
			}
			require.EqualValues(t, len(chain), f.counters["a"])
		})
	}
}
