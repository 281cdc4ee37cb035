package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

func newTransactions(load float64, drawKeys func(*rand.Rand) [][]byte) traffic {
	return traffic{load: load, drawKeys: drawKeys, drawKey: func(random *rand.Rand) []byte {
		keys := drawKeys(random)
		return keys[random.IntN(len(keys))]
	}}
}

// offerTransactions sends each transaction whole to the group of its first key.
func (c *cluster) offerTransactions(sent traffic, duration time.Duration) {
	for remaining := sent.load * capacity * duration.Seconds(); remaining > 0; {
		keys := sent.drawKeys(c.random)
		var transaction wire.Transaction
		for index, key := range keys {
			step := wire.Operation{Opcode: wire.OpPut, Sequence: uint64(index), Key: key}
			transaction.Steps = step.Append(transaction.Steps)
		}
		operation := wire.Operation{Opcode: wire.OpCommit, Key: keys[0], Value: transaction.Append(nil)}
		route, _ := c.catalog.Routes().Find(keys[0])
		group := c.groups[route.ServingGroup()-1]
		recorder := group.sampler.StartFrame()
		group.backlog += recorder.Record(&operation)
		recorder.Finish()
		remaining -= sampler.EstimateOperationCost(&operation)
	}
}

// measureCrossingShare returns the share of the first traffic's transactions that have keys on several groups.
func (c *cluster) measureCrossingShare() (share float64) {
	const drawCount = 2000
	for range drawCount {
		keys := c.traffic[0].drawKeys(c.random)
		first, _ := c.catalog.Routes().Find(keys[0])
		if slices.ContainsFunc(keys, func(key []byte) bool {
			route, _ := c.catalog.Routes().Find(key)
			return route.Group != first.Group
		}) {
			share += 1.0 / drawCount
		}
	}
	return share
}

// drawSeats returns transactions on four random seats of one of eventCount events.
func drawSeats(eventCount int) func(*rand.Rand) [][]byte {
	return func(random *rand.Rand) (keys [][]byte) {
		event := random.IntN(eventCount)
		for range 4 {
			keys = append(keys, fmt.Appendf(nil, "concert/%03d/seat/%05d", event, random.IntN(50_000)))
		}
		return keys
	}
}

func TestCutsAvoidTheKeysOfOneTransaction(t *testing.T) {
	t.Parallel()
	for _, eventCount := range []int{6, 20, 50} {
		c := newCluster(t, 6)
		c.traffic = []traffic{newTransactions(2.4, drawSeats(eventCount))}
		c.runUntilChange(time.Second)
		require.Zero(t, c.measureCrossingShare(), "%d events", eventCount)
		require.Less(t, slices.Max(c.measureLoads()), 0.65, "%d events", eventCount)
	}
}

func TestRouteIsCutEvenlyIfTransactionsCrossEveryCut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.traffic = []traffic{newTransactions(2.4, drawSeats(1))}
	require.LessOrEqual(t, c.runUntilChange(time.Second), 100*time.Millisecond)
	require.Less(t, slices.Max(c.measureLoads()), 0.55)
}
