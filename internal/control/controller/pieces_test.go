package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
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
