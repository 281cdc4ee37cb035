//go:build !race

package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The load of the gateway's TestOverloadedGroup. Each caller sends one increment, and departs at half of its timeout.
func TestOverloadedGroupServesItsCapacityToCallersThatDepartEarly(t *testing.T) {
	t.Parallel()
	const capacity, rate, timeout = 200, 600, 1500 * time.Millisecond
	c := startCluster(t, clusterOptions{seed: *firstSeed, groupCount: 1, capacityLimit: capacity})
	gateway := c.newClient()
	gateway.execute(newGet("views"))
	offerLoad := func(seconds int) *int {
		timelyCount := 0
		for range seconds * rate {
			caller := gateway.engine.NewCaller(nil)
			countReply := func(_ uint64, _ *wire.Result, err error) {
				if err == nil && !caller.HasDeparted() {
					timelyCount++
				}
			}
			deadline := gateway.process.Monotonic() + timeout
			require.NoError(t, caller.SubmitChain([]wire.Operation{newIncrement("hot")}, deadline, countReply, 0))
			c.world.After(timeout/2, caller.MarkDeparted)
			c.runFor(time.Second / rate)
		}
		return &timelyCount
	}
	offerLoad(3)
	timelyCount := offerLoad(4)
	offerLoad(1) // The counted callers depart under the same load.
	require.Greater(t, *timelyCount, 4*capacity*85/100)
}

// The load of TestDashboardOfARealCluster: three times the capacity for 0.6 s, on 250 of 5,000 routes.
func TestLoadSamplesShowEveryShortOverload(t *testing.T) {
	t.Parallel()
	const capacity, routeCount, firstHotRoute, hotCount = 1000, 5000, 2000, 250
	const duration, operationCount = 600 * time.Millisecond, 3 * capacity * 6 / 10
	c := startCluster(t, clusterOptions{seed: *firstSeed, groupCount: 1, capacityLimit: capacity})
	c.operator.pauseScheduler()
	var cuts []*pb.RouteCut
	for index := range routeCount {
		cuts = append(cuts, newCut(formatKey(index), 0))
	}
	for chunk := range slices.Chunk(cuts, 1000) {
		c.operator.finishChange(newSplit(chunk...))
	}
	sender := c.newClient()
	for index := range hotCount {
		sender.execute(newGet(formatKey(firstHotRoute + index)))
		c.runFor(2 * time.Second / capacity)
	}
	listSamples := func(afterStartMs int64) *pb.ListLoadSamplesResponse {
		return invoke(c, c.operator.catalog, api.ListLoadSamples, &pb.ListLoadSamplesRequest{AfterStartMs: afterStartMs})
	}
	for overloadIndex := range 4 {
		c.runFor(1250 * time.Millisecond) // The overloads begin in different quarters of a sample's second.
		startMs := listSamples(0).NowMs
		for index := range operationCount {
			sender.submit(newPut(formatKey(firstHotRoute+index*7%hotCount), string(make([]byte, 128))), duration, nil)
			c.runFor(duration / operationCount)
		}
		c.runFor(4*time.Second - duration)
		samples := listSamples(startMs - 1000).Samples
		require.True(t, slices.ContainsFunc(samples, func(sample *pb.LoadSample) bool {
			return sample.GetPeakUtilization() >= 2
		}), "overload %d: %v", overloadIndex, samples)
		require.False(t, slices.ContainsFunc(samples[len(samples)-1].Groups, (*pb.GroupPeak).IsOverloaded),
			"overload %d has not ended", overloadIndex)
	}
}
