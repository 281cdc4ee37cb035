package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestPiecesAvoidAGroupWithoutALeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, &pb.ClusterSettings{SchedulerPaused: true})
	c.kill("n2a", "n2b", "n2c")
	c.RunFor(3 * time.Second)
	placed := mustCall(c, api.PlacePieces, &pb.PlacePiecesRequest{Count: 4, PieceBytes: 1 << 20})
	require.ElementsMatch(t, []uint32{1, 1, 3, 3}, placed.Groups)
	_, err := callGroup(c, c.catalog, api.PlacePieces, &pb.PlacePiecesRequest{Count: 3, Hot: true})
	require.ErrorContains(t, err, "2 of the 3 can receive routes; silent: 1")
	_, err = callGroup(c, c.catalog, api.PlacePieces, &pb.PlacePiecesRequest{Count: maxPlacedPieceCount + 1})
	require.ErrorContains(t, err, "the piece count is")
}

// Each node is paused before the reply to a heartbeat, so it sends the next one a whole interval after its return. The
// group's first load window arrives before that.
func TestPiecesSpreadOverAGroupThatHasJustReturned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, &pb.ClusterSettings{SchedulerPaused: true})
	l := c.processes[c.getLeader(keyspace.CatalogGroup)].controller.leader
	names := []string{"n2a", "n2b", "n2c"}
	for _, name := range names {
		start := l.now()
		require.True(t, c.RunUntil(func() bool { return l.nodes.states[name].receivedAt > start }, waitTimeout))
		c.processes[name].Pause()
	}
	c.RunFor(2 * timing.MaxHeartbeatAge)
	for _, name := range names {
		c.processes[name].Resume()
	}
	c.waitForStatus(isHealthy)
	placed := mustCall(c, api.PlacePieces, &pb.PlacePiecesRequest{Count: 2, PieceBytes: 1 << 20})
	require.ElementsMatch(t, []uint32{1, 2}, placed.Groups)
}

func TestPiecesWaitBrieflyForADegradedGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, &pb.ClusterSettings{SchedulerPaused: true})
	follower := c.processes["n2a"]
	if c.getLeader(2) == "n2a" {
		follower = c.processes["n2b"]
	}
	pauseFollower := func() {
		follower.Pause()
		c.waitForStatus(func(status documents.Status) bool { return !isHealthy(status) })
	}
	requirePlacement := func(isHot bool, maxDuration time.Duration, expected ...uint32) {
		start := c.Now()
		placed := mustCall(c, api.PlacePieces, &pb.PlacePiecesRequest{Count: 2, PieceBytes: 1 << 20, Hot: isHot})
		require.ElementsMatch(t, expected, placed.Groups)
		require.Less(t, c.Now()-start, maxDuration)
	}
	pauseFollower()
	c.After(time.Second, follower.Resume)
	requirePlacement(false, maxHealthDelay, 1, 2)

	pauseFollower()
	requirePlacement(true, 100*time.Millisecond, 1, 2)
	requirePlacement(false, maxHealthDelay+time.Second, 1, 1)
	requirePlacement(false, 100*time.Millisecond, 1, 1)
}

func TestDrainIsRefusedWithoutHeadroom(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, &pb.ClusterSettings{SchedulerPaused: true})
	c.RunFor(time.Second)
	l := c.processes[c.getLeader(keyspace.CatalogGroup)].controller.leader
	for id := range uint32(3) {
		l.scheduler.Observe(&pb.LoadWindow{
			Group: id + 1, SchedulerTerm: l.term, GroupTerm: 1000, Nonce: l.scheduler.Nonce(l.readClock()),
			DurationNanos: int64(time.Second), OfferedLoad: 690, ServedLoad: 690, UnlistedLoad: 690, Capacity: 1000,
		}, l.schedulerView, l.readClock())
	}
	_, err := callGroup(c, c.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: 3})
	require.ErrorContains(t, err, "the others would be at 10")
}

func TestDrainWaitsUntilALowLoadHasLasted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, &pb.ClusterSettings{SchedulerPaused: true})
	l := c.processes[c.getLeader(keyspace.CatalogGroup)].controller.leader
	var sequence uint64
	runWithLoad := func(load float64, duration time.Duration) {
		const windowLength = 100 * time.Millisecond
		for range duration / windowLength {
			sequence++
			for id := range uint32(3) {
				l.scheduler.Observe(&pb.LoadWindow{
					Group: id + 1, SchedulerTerm: l.term, GroupTerm: 1000, Nonce: l.scheduler.Nonce(l.readClock()),
					Sequence: sequence, DurationNanos: int64(windowLength), Capacity: 1000,
					OfferedLoad: load, ServedLoad: load, UnlistedLoad: load,
				}, l.schedulerView, l.readClock())
			}
			c.RunFor(windowLength)
		}
	}
	runWithLoad(690, 2*time.Second)
	runWithLoad(10, 2*time.Second)
	var results []error
	requestDrain := func() {
		rpc.CallGroup(c.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: 3}, 10*time.Second,
			func(_ *pb.CommandResult, err error) { results = append(results, err) })
	}
	requestDrain()
	runWithLoad(10, time.Second)
	runWithLoad(690, 3*time.Second)
	require.Len(t, results, 1)
	require.ErrorContains(t, results[0], "the others would be at")

	runWithLoad(10, 2*time.Second)
	requestDrain()
	runWithLoad(10, minLowLoadDuration)
	require.Len(t, results, 2)
	require.NoError(t, results[1])
}

func TestDirectivesCountTheLeadersOfAHost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, &pb.ClusterSettings{SchedulerPaused: true})
	for group := range uint32(3) {
		request := &pb.TransferLeadershipRequest{Group: group + 1, Name: []string{"n1a", "n2a", "n3b"}[group]}
		mustCall(c, api.TransferLeadership, request)
	}
	c.RunFor(3 * time.Second)
	l := c.processes[c.getLeader(keyspace.CatalogGroup)].controller.leader
	var counts []uint32
	for _, record := range l.view.ListGroups() {
		counts = append(counts, l.director.newDirective(record, 0).HostLeaderCount)
	}
	require.Equal(t, []uint32{2, 2, 1}, counts)
}
