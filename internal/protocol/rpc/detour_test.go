package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// detourTest is a caller of a group of "leader", "near" and "far".
type detourTest struct {
	t        *testing.T
	world    *simworld.World
	leader   *simworld.Process
	executor platform.Executor
	group    *Group
	// frameCounts has the frames that each process has been sent.
	frameCounts map[string]int
	// getFate, if set, decides the fate of each frame.
	getFate func(simworld.Frame) simworld.Fate
}

func newDetourTest(t *testing.T, callerRole transport.Role, isForwarding bool) *detourTest {
	d := &detourTest{t: t, world: simworld.NewWorld(1), frameCounts: map[string]int{}}
	d.leader = startServer(t, d.world, "leader", "leader")
	for _, name := range []string{"near", "far"} {
		process, server := startProcess(t, d.world, name, "leader")
		if isForwarding {
			server.EnableForwarding(NewClient(process, process, process.NewExecutor("forward")))
		}
	}
	d.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
		d.frameCounts[frame.To]++
		if d.getFate != nil {
			fate = d.getFate(frame)
		}
		return fate
	}
	process := d.world.NewProcess("caller", callerRole)
	d.executor = process.NewExecutor("main")
	d.group = NewGroup(NewClient(process, process, d.executor), []string{"leader", "far", "near"}, 250*time.Millisecond)
	return d
}

func (d *detourTest) callLeader() (latency time.Duration, err error) {
	startTime := d.world.Now()
	callbackCount := 0
	d.executor.Submit(func() {
		CallGroupHedged(d.group, getName, wrapperspb.String(""), time.Second, func(response text, failure error) {
			callbackCount++
			err = failure
			require.True(d.t, err != nil || response.GetValue() == "leader")
		})
	})
	d.world.RunUntil(func() bool { return callbackCount > 0 }, 2*time.Second)
	latency = d.world.Now() - startTime
	d.world.RunFor(10 * time.Millisecond)
	require.Equal(d.t, 1, callbackCount)
	return latency, err
}

func (d *detourTest) requireLatencyBelow(limit time.Duration) {
	d.t.Helper()
	latency, err := d.callLeader()
	require.NoError(d.t, err)
	require.Less(d.t, latency, limit)
}

func TestCallTakesADetourOnlyWhileALinkIsDown(t *testing.T) {
	for name, links := range map[string][][2]string{
		"requests are lost": {{"caller", "leader"}},
		"replies are lost":  {{"leader", "caller"}},
		"one follower is cut off too": {
			{"caller", "leader"}, {"leader", "caller"}, {"far", "leader"}, {"leader", "far"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDetourTest(t, transport.RoleNode, true)
			d.requireLatencyBelow(10 * time.Millisecond)
			for _, link := range links {
				d.world.SetBlocked(link[0], link[1], true)
			}
			d.requireLatencyBelow(2*minPingDelay + 10*time.Millisecond)
			clear(d.frameCounts)
			const callCount = 300
			for range callCount {
				d.requireLatencyBelow(10 * time.Millisecond)
			}
			require.Less(t, d.frameCounts["leader"], callCount+10, "the leader gets one copy of nearly every call")

			d.world.Heal()
			for range 5 {
				d.requireLatencyBelow(10 * time.Millisecond)
			}
			clear(d.frameCounts)
			d.requireLatencyBelow(10 * time.Millisecond)
			d.world.RunFor(time.Second)
			require.Equal(t, map[string]int{"leader": 1, "caller": 1}, d.frameCounts)
		})
	}
}

func TestCallTakesADetourAroundALinkThatResetsConnections(t *testing.T) {
	d := newDetourTest(t, transport.RoleNode, true)
	d.getFate = func(frame simworld.Frame) simworld.Fate {
		return simworld.Fate{Reset: frame.From == "caller" && frame.To == "leader"}
	}
	for range 10 {
		d.requireLatencyBelow(30 * time.Millisecond)
	}
}

func TestCallSurvivesTheLossOfItsForwarder(t *testing.T) {
	d := newDetourTest(t, transport.RoleNode, true)
	d.world.SetBlocked("caller", "leader", true)
	d.requireLatencyBelow(2*minPingDelay + 10*time.Millisecond)
	d.world.SetBlocked("caller", d.group.path.forwarder, true)
	d.requireLatencyBelow(2*minPingDelay + 10*time.Millisecond)
	d.requireLatencyBelow(10 * time.Millisecond)
}

func TestSlowOrDistantLeaderCausesNoDetour(t *testing.T) {
	d := newDetourTest(t, transport.RoleNode, true)
	d.leader.TaskDelay = func(string) time.Duration { return 200 * time.Millisecond }
	d.requireLatencyBelow(210 * time.Millisecond)
	require.Equal(t, map[string]int{"leader": 2, "caller": 2}, d.frameCounts, "a call and a ping")

	d.leader.TaskDelay = nil
	d.getFate = func(simworld.Frame) simworld.Fate { return simworld.Fate{Delay: 75 * time.Millisecond} }
	d.requireLatencyBelow(160 * time.Millisecond)
	d.world.RunFor(time.Second)
	clear(d.frameCounts)
	d.requireLatencyBelow(160 * time.Millisecond)
	d.world.RunFor(time.Second)
	require.Equal(t, map[string]int{"leader": 1, "caller": 1}, d.frameCounts)
}

// The followers stand for those of a release without forwarding.
func TestCallWithoutForwardersSucceedsOnceTheLinkIsBack(t *testing.T) {
	d := newDetourTest(t, transport.RoleNode, false)
	d.world.SetBlocked("caller", "leader", true)
	d.world.After(500*time.Millisecond, d.world.Heal)
	d.requireLatencyBelow(550 * time.Millisecond)
}

func TestOnlyANodeMayHaveItsCallForwarded(t *testing.T) {
	d := newDetourTest(t, transport.RoleAdmin, true)
	d.world.SetBlocked("caller", "leader", true)
	_, err := d.callLeader()
	require.Equal(t, CodePermissionDenied, GetCode(err))
	require.Zero(t, d.frameCounts["leader"])
}

// The last ping before the link went down has left a round trip of over half the attempt timeout.
func TestCallTakesADetourAfterALongRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{130 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			d := newDetourTest(t, transport.RoleNode, true)
			d.getFate = func(simworld.Frame) simworld.Fate { return simworld.Fate{Delay: roundTrip / 2} }
			_, _ = d.callLeader() // Only its ping matters.
			d.world.RunFor(2 * time.Second)
			require.Greater(t, d.group.path.roundTrip, 125*time.Millisecond)
			d.getFate = nil
			d.world.SetBlocked("caller", "leader", true)
			d.requireLatencyBelow(450 * time.Millisecond)
			d.requireLatencyBelow(10 * time.Millisecond)
		})
	}
}

func TestAuditedCallIsNotForwarded(t *testing.T) {
	world := simworld.NewWorld(1)
	startServer(t, world, "leader", "leader")
	follower, server := startProcess(t, world, "follower", "leader")
	executor := follower.NewExecutor("forward")
	server.EnableForwarding(NewClient(follower, follower, executor))
	audited := getName
	audited.IsAudited = true
	Handle(server, audited, executor, func(_ text, reply func(text, error)) { reply(nil, NewNotLeaderError("leader")) })

	caller := world.NewProcess("caller", transport.RoleNode)
	call, err := encodeRequest(audited, "", wrapperspb.String(""))
	require.NoError(t, err)
	client := NewClient(caller, caller, caller.NewExecutor("main"))
	client.send("follower", encodeForward(call, time.Second), time.Second, func(_ []byte, failure error) { err = failure })
	world.RunFor(2 * time.Second)
	require.ErrorContains(t, err, "is not forwarded")
}
