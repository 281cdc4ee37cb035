//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// A sale costs the stock's group three operations, so peakCheckoutRate is the most that it can sustain.
const (
	checkoutCapacity = 1500
	peakCheckoutRate = checkoutCapacity / 3
)

type checkoutOverloadOptions struct {
	clientCount, gatewayCount int
	// The seats are on seatGroupCount groups, and the buyers on buyerGroupCount further ones.
	seatGroupCount, buyerGroupCount int
	nodeDelay                       time.Duration
	// takenPercent of the checkouts fail the condition of their seat.
	takenPercent int
	// hasNoCapacityLimit removes checkoutCapacity.
	hasNoCapacityLimit bool
}

// startCheckoutOverload has the stock alone on group 1.
func startCheckoutOverload(t *testing.T, options checkoutOverloadOptions) *checkoutLoad {
	const routesPerGroup = 4
	groupCount := 1 + options.seatGroupCount + options.buyerGroupCount
	limits := clusterOptions{
		seed: *firstSeed, groupCount: groupCount, capacityLimit: checkoutCapacity, scrubInterval: time.Hour,
	}
	if options.hasNoCapacityLimit {
		limits.capacityLimit = 0
	}
	c := startCluster(t, limits)
	c.operator.pauseScheduler()
	var prefixes []string
	for index := range (groupCount - 1) * routesPerGroup {
		prefixes = append(prefixes, fmt.Sprintf("user/%02d/", index))
		c.operator.finishChange(newSplit(newCut(prefixes[index], keyspace.GroupID(2+index/routesPerGroup))))
	}
	seatPrefixes := prefixes[:options.seatGroupCount*routesPerGroup]
	buyerPrefixes := prefixes[len(seatPrefixes):]
	l := c.newCheckoutLoad(options.clientCount, options.gatewayCount, time.Second)
	l.drawCheckout = func() coordinator.Transaction {
		seat := newPut(fmt.Sprint(drawElement(c, seatPrefixes), c.random.Uint64()), "sold")
		seat.Condition = wire.ConditionAbsent
		if c.random.IntN(100) < options.takenPercent {
			seat.Condition = wire.ConditionPresent
		}
		buyer := newIncrement(fmt.Sprint(drawElement(c, buyerPrefixes), c.random.Uint64()))
		return coordinator.Transaction{Operations: []wire.Operation{newIncrement("stock"), seat, buyer}}
	}
	c.delayNodeFrames(options.nodeDelay)
	return l
}

func TestGoodputOfCheckoutsAtThreeTimesTheCapacityOfTheirStock(t *testing.T) {
	t.Parallel()
	const nearDelay, farDelay = 2 * time.Millisecond, 15 * time.Millisecond
	for index, options := range []checkoutOverloadOptions{
		{clientCount: 400, gatewayCount: 1, seatGroupCount: 3, buyerGroupCount: 3, nodeDelay: nearDelay},
		{clientCount: 2, seatGroupCount: 3, buyerGroupCount: 3, nodeDelay: nearDelay},
		{clientCount: 40, seatGroupCount: 3, buyerGroupCount: 3, nodeDelay: nearDelay},
		{clientCount: 2000, gatewayCount: 16, seatGroupCount: 3, buyerGroupCount: 3, nodeDelay: nearDelay},
		{clientCount: 2000, gatewayCount: 16, seatGroupCount: 3, buyerGroupCount: 3, nodeDelay: farDelay},
		{clientCount: 2000, gatewayCount: 16, seatGroupCount: 1, buyerGroupCount: 1, nodeDelay: nearDelay},
		{clientCount: 2000, gatewayCount: 4, seatGroupCount: 3, buyerGroupCount: 3, nodeDelay: nearDelay, takenPercent: 50},
	} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			if index > 0 {
				suite.RequireFull(t)
			}
			t.Parallel()
			const measuredSeconds = 4
			l := startCheckoutOverload(t, options)
			rate := 3 * peakCheckoutRate / (1 - float64(options.takenPercent)/100)
			l.offerCheckouts(peakCheckoutRate/5, time.Second)
			l.offerCheckouts(rate, 2*time.Second)
			overloaded := l.offerCheckouts(rate, measuredSeconds*time.Second)
			l.offerCheckouts(peakCheckoutRate/3, time.Second)
			recovered := l.offerCheckouts(peakCheckoutRate/3, time.Second)
			l.waitForOutcomes()
			t.Logf("overloaded: %s; recovered: %s", overloaded, recovered)
			require.Greater(t, float64(overloaded.soldCount)/measuredSeconds, 0.85*peakCheckoutRate)
			require.Less(t, overloaded.timeoutCount, overloaded.refusedCount/100)
			require.Less(t, overloaded.totalRefusalLatency/time.Duration(overloaded.refusedCount), l.timeout/3)
			require.Zero(t, recovered.refusedCount+recovered.timeoutCount)
			l.pollUntil(l.describeTransactionState)
		})
	}
}

// The anchor's group sheds resolves, but not all of them.
func TestAbandonedLocksEndWhileTheirAnchorIsOverloaded(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	l := startCheckoutOverload(t, checkoutOverloadOptions{
		clientCount: 400, gatewayCount: 4, seatGroupCount: 2, buyerGroupCount: 2, nodeDelay: 2 * time.Millisecond,
	})
	abandoning := l.newTransactionClient("")
	var seatKeys []string
	l.offerCheckouts(3*peakCheckoutRate, 2*time.Second)
	for index := range 20 {
		seatKeys = append(seatKeys, fmt.Sprint("user/00/abandoned/", index))
		body := wire.Transaction{
			ID:     wire.TransactionID{StartTime: abandoning.engine.GetClusterTime(), Random: l.random.Uint64()},
			Anchor: []byte("stock"),
		}
		step := newPut(seatKeys[index], "sold")
		body.Steps = step.Append(nil)
		prepare := wire.Operation{Opcode: wire.OpPrepare, Key: step.Key, Value: body.Append(nil)}
		deadline := abandoning.process.Monotonic() + time.Second
		require.NoError(t, abandoning.engine.Submit(&prepare, deadline, func(_ uint64, result *wire.Result, err error) {
			require.NoError(t, err)
			require.Equal(t, wire.StatusOK, result.Status)
		}, 0))
	}
	l.offerCheckouts(3*peakCheckoutRate, 200*time.Millisecond)
	var reads []*outcome
	for _, key := range seatKeys {
		reads = append(reads, abandoning.start(newGet(key)))
	}
	l.offerCheckouts(3*peakCheckoutRate, 100*time.Millisecond)
	require.False(t, reads[0].isDone, "the seat is not locked")
	l.offerCheckouts(3*peakCheckoutRate, 700*time.Millisecond)
	for _, read := range reads {
		require.True(t, read.isDone && read.err == nil && !read.result.Found)
	}
}
