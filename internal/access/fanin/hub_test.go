package fanin

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestFastNetworkGetsNoLingerAndNoSecondHop(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 50*time.Microsecond)
	c.offerLoad(time.Second)
	require.Equal(t, gatewayCount, c.countSenders())
	require.Zero(t, c.gateways[0].GetStats().Linger)
}

func TestLoneCallerOnASlowNetworkNeverWaits(t *testing.T) {
	const oneWayDelay = 2 * time.Millisecond
	c := newCluster(t, 1, oneWayDelay)
	for index := range 300 {
		put := c.gateways[0].submitPut(1 + index%4)
		require.True(t, c.world.RunUntil(func() bool { return put.isDone }, time.Second))
		if index >= 100 { // The engines have their routes and connections.
			require.Less(t, put.latency, 2*c.world.MaxLatency+logTime+100*time.Microsecond)
		}
	}
	require.InEpsilon(t, 2*oneWayDelay, c.gateways[0].GetStats().RoundTrip, 0.3)
}

func TestLingerKeepsFramesBelowThePacketLimit(t *testing.T) {
	t.Parallel()
	const packetInterval = 250 * time.Microsecond // The load has over three times as many operations.
	c := newCluster(t, 1, 250*time.Microsecond)
	c.gateways = c.gateways[:1]
	var idleTime time.Duration
	c.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
		if frame.From == c.gateways[0].RelayAddress() {
			idleTime = max(idleTime, c.world.Now()) + packetInterval
			fate.Delay = idleTime - c.world.Now()
		}
		return fate
	}
	c.offerLoad(3 * time.Second)
	require.Less(t, c.getMaxLatency(c.offerLoad(time.Second), nil), 40*time.Millisecond)
}

func TestEachLeaderHasOneSenderOnASlowNetwork(t *testing.T) {
	t.Parallel()
	c := newForwardingCluster(t, 1)
	require.Equal(t, 1, c.countSenders())
	require.Equal(t, groupCount-groupCount/gatewayCount, c.gateways[0].GetStats().ForwardedCount)
	require.Less(t, c.getMaxLatency(c.offerLoad(300*time.Millisecond), nil), 20*time.Millisecond)
}

func TestFullFramesGoDirectly(t *testing.T) {
	t.Parallel()
	c := newForwardingCluster(t, 1)
	c.valueSize = 1 << 10
	c.offerLoad(time.Second)
	require.Zero(t, c.gateways[0].GetStats().ForwardedCount)
}

func TestSlowAggregatorIsAvoided(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const addedDelay = 30 * time.Millisecond
	c := newForwardingCluster(t, 1)
	slow := c.gateways[1]
	c.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
		if frame.From == slow.RelayAddress() {
			fate.Delay = addedDelay
		}
		return fate
	}
	c.offerLoad(500 * time.Millisecond)
	require.Less(t, c.getMaxLatency(c.offerLoad(500*time.Millisecond), slow), addedDelay)
	require.Positive(t, c.gateways[0].GetStats().ForwardedCount)
}

func TestLostAggregatorFailsNoOperationOfOtherGateways(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for name, test := range map[string]struct {
		injectFault func(*cluster, *simworld.Process)
		maxLatency  time.Duration
	}{
		"kill":      {func(_ *cluster, aggregator *simworld.Process) { aggregator.Kill() }, 50 * time.Millisecond},
		"power off": {func(_ *cluster, aggregator *simworld.Process) { aggregator.PowerOff() }, 450 * time.Millisecond},
		"cut off from a node": {func(c *cluster, aggregator *simworld.Process) {
			c.world.SetBlocked(aggregator.Name(), c.nodes[0].process.Name(), true)
		}, 700 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newForwardingCluster(t, 1)
			aggregator := c.gateways[1]
			before := c.offerLoad(100 * time.Millisecond)
			test.injectFault(c, aggregator.process)
			after := c.offerLoad(time.Second)
			require.Less(t, c.getMaxLatency(before, aggregator), test.maxLatency)
			require.Less(t, c.getMaxLatency(after, aggregator), test.maxLatency)
		})
	}
}

func TestOutcomesAreExactUnderRandomFaults(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for seed := range uint64(3) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			c := newForwardingCluster(t, seed)
			random := c.world.Rand()
			c.world.Intercept = func(simworld.Frame) simworld.Fate { return simworld.Fate{Reset: random.IntN(2000) == 0} }
			for range 12 {
				n := c.nodes[random.IntN(groupCount)]
				g := c.gateways[random.IntN(gatewayCount)]
				duration := time.Duration(random.IntN(1500)) * time.Millisecond
				if n.process.IsAlive() {
					n.process.Kill()
					c.world.After(duration, func() { n.start(n.process.Name()) })
				}
				g.process.Pause()
				c.world.After(duration/10, g.process.Resume)
				c.offerLoad(150 * time.Millisecond)
			}
			c.world.RunFor(2 * time.Second)
			c.requireExactOutcomes()
		})
	}
}

func (c *cluster) requireExactOutcomes() {
	outcomeCounts := map[string]int{}
	for index, o := range c.operations {
		appliedCount := c.appliedCounts[strconv.Itoa(index)]
		outcome := "unknown"
		isExact := appliedCount <= 1
		if o.err == nil {
			outcome = "applied"
			isExact = appliedCount == 1
		} else if errors.Is(o.err, dispatch.ErrNotApplied) {
			outcome = "not applied"
			isExact = appliedCount == 0
		}
		if !o.isDone || !isExact {
			c.t.Fatalf("operation %d took effect %d times, but its outcome is %+v", index, appliedCount, o)
		}
		outcomeCounts[outcome]++
	}
	require.Len(c.t, outcomeCounts, 3, "every outcome occurred")
}

// The engine takes ErrNotConnected as proof that nothing was sent, which is false for a forwarded request.
func TestFailedDialAfterAForwardedRequestIsNoProofOfRefusal(t *testing.T) {
	t.Parallel()
	c := newForwardingCluster(t, 1)
	origin := c.gateways[0]
	n := c.nodes[0]
	c.world.RunFor(20 * time.Millisecond)
	c.world.SetBlocked(n.process.Name(), c.gateways[1].RelayAddress(), true)
	origin.submitPut(1)
	c.world.RunFor(20 * time.Millisecond)
	for _, d := range origin.destinationList {
		if d.address == n.process.Name() {
			d.handleLinkClose(d.link, transport.ErrNotConnected)
		}
	}
	n.process.Kill()
	c.world.RunFor(2 * time.Second)
	require.ErrorIs(t, c.operations[len(c.operations)-1].err, dispatch.ErrUnknownOutcome)
}

type clientConn struct{ transport.Conn }

func (clientConn) Peer() transport.Peer {
	return transport.Peer{Hello: transport.Hello{Role: transport.RoleWrite}}
}

func TestClientsCredentialMakesNoAggregator(t *testing.T) {
	handler := newCluster(t, 1, time.Millisecond).gateways[0]
	hello := wire.AppendBytes([]byte{recordHello}, []byte("gateway-1"))
	require.ErrorContains(t, handler.HandleFrame(clientConn{}, transport.KindForward, hello), "gateway's credential")
}

func FuzzGatewaySurvivesAnyFrame(f *testing.F) {
	request := (&wire.Request{Group: 1, Channel: 1<<32 - 1}).Append(nil)
	for _, recordType := range []byte{recordRequests, recordResponses, recordFailure, recordStatus} {
		f.Add(append(appendRecordHeader(nil, recordType, getDestinationID(1, "node-1"), len(request)), request...))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		c := newCluster(t, 1, time.Millisecond)
		c.gateways[0].submitPut(1)
		c.world.RunFor(50 * time.Millisecond)
		conn := c.world.NewProcess("sender", transport.RoleWrite).Dial("gateway-0", &transport.Mux{})
		conn.Send(transport.KindForward, wire.AppendBytes([]byte{recordHello}, []byte("sender")))
		conn.Send(transport.KindForward, frame)
		c.world.RunFor(50 * time.Millisecond)
		put := c.gateways[0].submitPut(1)
		c.world.RunFor(200 * time.Millisecond)
		require.True(t, put.isDone)
		require.NoError(t, put.err)
	})
}
