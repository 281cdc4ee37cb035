//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

type throttledCheckoutOptions struct {
	rate, callerCount, clientCount int
	// seatCount is the puts of each checkout on the third group.
	seatCount int
	// putsHotKeys replaces the increments, which share their locks, by puts.
	putsHotKeys bool
	hasGateway  bool
}

func TestThrottledUserHoldsNoHotKey(t *testing.T) {
	t.Parallel()
	for index, options := range []throttledCheckoutOptions{
		{rate: 600, callerCount: 100, clientCount: 1, seatCount: 1},
		{rate: 100, callerCount: 100, clientCount: 1, seatCount: 1},
		{rate: 600, callerCount: 1000, clientCount: 1, seatCount: 1},
		{rate: 600, callerCount: 100, clientCount: 20, seatCount: 1},
		{rate: 600, callerCount: 100, clientCount: 1, seatCount: 6},
		{rate: 200, callerCount: 20, clientCount: 1, seatCount: 1, putsHotKeys: true},
		{rate: 600, callerCount: 100, clientCount: 4, seatCount: 1, hasGateway: true},
	} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			if index > 0 {
				suite.RequireFull(t)
			}
			t.Parallel()
			runThrottledCheckouts(t, options)
		})
	}
}

func runThrottledCheckouts(t *testing.T, options throttledCheckoutOptions) {
	const period, timeout = 8 * time.Second, 5 * time.Second
	hotKeys := []string{"available", "order/count"}
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3, scrubInterval: time.Hour})
	c.operator.pauseScheduler()
	for index, key := range []string{"order/", "seat/"} {
		c.operator.finishChange(newSplit(newCut(key, keyspace.GroupID(2+index))))
	}
	partner := c.addUser(&pb.UserChange{Name: "partner", Role: pb.User_WRITE, Rate: new(uint32(options.rate))})
	gatewayName := ""
	if options.hasGateway {
		g := &gateway{cluster: c, name: "gateway", users: users.NewDirectory()}
		g.users.AdoptTable(c.findView().Users())
		g.start()
		c.waitUntil("the gateway's routes", g.engine.LoadRoutes)
		gatewayName = g.name
	}
	var clients []*transactionClient
	for range options.clientCount {
		k := &transactionClient{client: c.newClient(), gatewayName: gatewayName}
		k.process.User = partner.process.User
		k.startCoordinator()
		clients = append(clients, k)
	}
	soldCount := 0
	var startCheckout func(callerIndex int)
	startCheckout = func(callerIndex int) {
		var steps []wire.Operation
		for _, key := range hotKeys {
			steps = append(steps, newIncrement(key))
			if options.putsHotKeys {
				steps[len(steps)-1] = newPut(key, "1")
			}
		}
		for range options.seatCount {
			steps = append(steps, newPut(fmt.Sprint("seat/", c.random.Uint64()), "sold"))
		}
		k := clients[callerIndex%len(clients)]
		k.submitUnrecorded(coordinator.Transaction{Operations: steps}, timeout, func(outcome *transactionOutcome) {
			if outcome.err == nil {
				soldCount++
			}
			c.world.After(time.Millisecond, func() { startCheckout(callerIndex) })
		})
	}
	for callerIndex := range options.callerCount {
		startCheckout(callerIndex)
	}
	var latencies []time.Duration
	reader := c.newClient()
	reader.startSteadyLoad(100, func() wire.Operation { return newGet(drawElement(c, hotKeys)) },
		func(latency time.Duration) { latencies = append(latencies, latency) })
	ownReadCount := 0
	partner.startSteadyLoad(5, func() wire.Operation { return newGet("seat/own") }, func(time.Duration) { ownReadCount++ })
	c.runFor(period)
	latencies = nil
	reader.failures = nil
	soldCount = 0
	ownReadCount = 0
	c.runFor(period)

	slices.Sort(latencies)
	p99 := latencies[len(latencies)*99/100]
	usedRate := float64(soldCount*(len(hotKeys)+options.seatCount)) / period.Seconds()
	t.Logf("p99 of the reads %s, used rate %.0f, own reads %d", p99, usedRate, ownReadCount)
	require.Empty(t, reader.failures)
	require.Less(t, p99, 100*time.Millisecond)
	require.InEpsilon(t, options.rate, usedRate, 0.2)
	require.Greater(t, ownReadCount, 20)
}
