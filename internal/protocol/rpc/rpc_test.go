package rpc

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

type text = *wrapperspb.StringValue

var getName = Method[text, text]{Name: "GetName", Role: transport.RoleAdmin}

// startServer starts a process that answers with its name, or refers to leader if that is another.
func startServer(t testing.TB, world *simworld.World, name, leader string) *simworld.Process {
	process, _ := startProcess(t, world, name, leader)
	return process
}

func startProcess(t testing.TB, world *simworld.World, name, leader string) (*simworld.Process, *Server) {
	process := world.NewProcess(name, transport.RoleNode)
	mux := &transport.Mux{}
	server := NewServer(mux)
	Handle(server, getName, process.NewExecutor("main"), func(_ text, reply func(text, error)) {
		if leader != name {
			reply(nil, NewNotLeaderError(leader))
			return
		}
		reply(wrapperspb.String(name), nil)
	})
	_, err := process.Listen(name, mux)
	require.NoError(t, err)
	return process, server
}

func callGroup(t *testing.T, world *simworld.World, role transport.Role, addresses ...string) (name string, err error) {
	process := world.NewProcess("client", role)
	process.SetClusterID(1)
	group := NewGroup(NewClient(process, process, process.NewExecutor("main")), addresses, 100*time.Millisecond)
	callbackCount := 0
	CallGroup(group, getName, wrapperspb.String(""), time.Second, func(response text, failure error) {
		name = response.GetValue()
		err = failure
		callbackCount++
	})
	world.RunFor(5 * time.Second)
	require.Equal(t, 1, callbackCount)
	return name, err
}

func TestGroupCallPassesDeadPausedAndMisinformedReplicas(t *testing.T) {
	world := simworld.NewWorld(1)
	startServer(t, world, "paused", "paused").Pause()
	startServer(t, world, "stale", "paused")
	startServer(t, world, "leader", "leader")
	name, err := callGroup(t, world, transport.RoleAdmin, "crashed", "paused", "stale", "leader")
	require.NoError(t, err)
	require.Equal(t, "leader", name)
}

func TestGroupCallEndsAtItsTimeout(t *testing.T) {
	_, err := callGroup(t, simworld.NewWorld(1), transport.RoleAdmin, "crashed")
	require.Equal(t, CodeUnavailable, GetCode(err))
	require.ErrorContains(t, err, "connection refused")
}

func TestGroupCallReportsWhyARunningReplicaIsUnavailable(t *testing.T) {
	for seed := range uint64(20) {
		world := simworld.NewWorld(seed)
		process := world.NewProcess("recovering", transport.RoleNode)
		mux := &transport.Mux{}
		Handle(NewServer(mux), getName, process.NewExecutor("main"), func(_ text, reply func(text, error)) {
			reply(nil, Errorf(CodeUnavailable, "waiting for a declaration"))
		})
		_, err := process.Listen("recovering", mux)
		require.NoError(t, err)
		startServer(t, world, "paused", "paused").Pause()
		startServer(t, world, "follower", "")
		_, err = callGroup(t, world, transport.RoleAdmin, "recovering", "follower", "crashed", "paused")
		require.ErrorContains(t, err, "waiting for a declaration", "seed %d", seed)
	}
}

func TestOnlyARejectionByEveryReplicaIsFinal(t *testing.T) {
	for _, test := range []struct {
		addresses    []string
		expectedCode Code
	}{
		{[]string{"foreign", "leader"}, 0},
		{[]string{"foreign", "crashed"}, CodeUnavailable},
		{[]string{"foreign", "other-foreign"}, CodePermissionDenied},
	} {
		world := simworld.NewWorld(1)
		startServer(t, world, "foreign", "foreign").SetClusterID(2)
		startServer(t, world, "other-foreign", "other-foreign").SetClusterID(2)
		startServer(t, world, "leader", "leader")
		_, err := callGroup(t, world, transport.RoleAdmin, test.addresses...)
		require.Equal(t, test.expectedCode, GetCode(err), "addresses %v", test.addresses)
		if err != nil {
			require.ErrorContains(t, err, "the peer belongs to cluster")
		}
	}
}

func TestShortCallsTogetherTryEveryReplica(t *testing.T) {
	world := simworld.NewWorld(1)
	addresses := []string{"a", "b", "c", "d", "leader"}
	for _, name := range addresses[:4] {
		startServer(t, world, name, name).Pause()
	}
	startServer(t, world, "leader", "leader")
	process := world.NewProcess("client", transport.RoleAdmin)
	const attemptTimeout = 100 * time.Millisecond
	group := NewGroup(NewClient(process, process, process.NewExecutor("main")), addresses, attemptTimeout)
	name := ""
	for range 3 {
		CallGroup(group, getName, wrapperspb.String(""), 2*attemptTimeout, func(reply text, _ error) {
			name = reply.GetValue()
		})
		world.RunFor(time.Second)
	}
	require.Equal(t, "leader", name)
}

// staleResolver dials staleAddress instead of the given address, while it is set.
type staleResolver struct {
	transport.Network
	staleAddress string
}

func (r *staleResolver) Dial(address string, handler transport.Handler) transport.Conn {
	return r.Network.Dial(cmp.Or(r.staleAddress, address), handler)
}

func TestConnectionToTheWrongProcessIsReplaced(t *testing.T) {
	world := simworld.NewWorld(1)
	startServer(t, world, "leader", "leader")
	startServer(t, world, "other", "")
	process := world.NewProcess("client", transport.RoleAdmin)
	network := &staleResolver{Network: process, staleAddress: "other"}
	group := NewGroup(NewClient(process, network, process.NewExecutor("main")), []string{"leader"}, time.Second)
	name := ""
	CallGroup(group, getName, wrapperspb.String(""), time.Minute, func(reply text, _ error) { name = reply.GetValue() })
	world.RunFor(100 * time.Millisecond)
	network.staleAddress = ""
	world.RunFor(timing.ConnectionTimeout + 2*maxRetryDelay)
	require.Equal(t, "leader", name)
}

func TestCallRequiresTheMethodsRole(t *testing.T) {
	world := simworld.NewWorld(1)
	startServer(t, world, "leader", "leader").SetClusterID(1)
	_, err := callGroup(t, world, transport.RoleWrite, "leader")
	require.Equal(t, CodePermissionDenied, GetCode(err))
}

func TestDuplicatedFramesCompleteACallOnceAndReproducibly(t *testing.T) {
	run := func(seed uint64) uint64 {
		world := simworld.NewWorld(seed)
		world.Intercept = func(simworld.Frame) simworld.Fate { return simworld.Fate{Copies: []time.Duration{0, time.Second}} }
		startServer(t, world, "leader", "leader")
		_, err := callGroup(t, world, transport.RoleAdmin, "leader")
		require.NoError(t, err)
		return world.Fingerprint()
	}
	require.Equal(t, run(1), run(1))
	require.NotEqual(t, run(1), run(2))
}

func FuzzServerSurvivesAnyFrame(f *testing.F) {
	f.Add([]byte("\x01\x07GetName\x0a\xff"))
	f.Fuzz(func(t *testing.T, frame []byte) {
		world := simworld.NewWorld(1)
		startServer(t, world, "leader", "leader")
		world.NewProcess("sender", transport.RoleAdmin).Dial("leader", &transport.Mux{}).Send(transport.KindCall, frame)
		_, err := callGroup(t, world, transport.RoleAdmin, "leader")
		require.NoError(t, err)
	})
}
