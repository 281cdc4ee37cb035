package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	fleetGroupCount = 200
	fleetRouteCount = 50_000
	windowDuration  = 100 * time.Millisecond
)

// scriptedGroup stands in for a storage group that finishes handoffs at once, with 25 loaded routes.
type scriptedGroup struct {
	cluster *testCluster
	report  *pb.GroupReport
	window  *pb.LoadWindow
}

func (g *scriptedGroup) sendReport() {
	g.window.Sequence++
	rpc.CallGroup(g.cluster.catalog, api.ReportGroup, g.report, time.Second,
		func(directive *pb.GroupDirective, err error) {
			require.NoError(g.cluster.t, err)
			g.report.RouteVersion = directive.RouteVersion
			g.report.Handoffs = nil
			g.window.SchedulerTerm = directive.SchedulerTerm
			g.window.Nonce = directive.SchedulerNonce
			for _, route := range directive.Handoffs.Routes {
				g.report.Handoffs = append(g.report.Handoffs, &pb.HandoffReport{
					Generation: route.Generation, Span: pb.NewSpan(route.Decode().Span), Phase: pb.HandoffReport_DELETED,
				})
			}
			g.cluster.After(windowDuration, g.sendReport)
		})
}

func startScriptedFleet(b *testing.B) (*testCluster, []*pb.RegisterNodeRequest) {
	c := newEmptyCluster(b, replication.Limits{})
	require.NoError(b, c.bootstrap(catalogNames[0], c.newBootstrap(nil)))
	var heartbeats []*pb.RegisterNodeRequest
	var groups []*scriptedGroup
	for id := uint32(1); id <= fleetGroupCount; id++ {
		window := &pb.LoadWindow{
			Group: id, GroupTerm: 1, DurationNanos: int64(windowDuration), OfferedLoad: 10_000, ServedLoad: 10_000,
			Capacity: 100_000,
		}
		report := &pb.GroupReport{
			Group: id, GroupTerm: 1, LeaderReplicaId: uint64(3*id + 1), Windows: []*pb.LoadWindow{window},
		}
		names := &pb.NodeNames{}
		for index, zone := range []string{"a", "b", "c"} {
			name := fmt.Sprint("n", id, zone)
			heartbeat := &pb.RegisterNodeRequest{Node: &pb.NodeRecord{Name: name, Address: name, Host: name, Zone: zone}}
			mustCall(c, api.RegisterNode, heartbeat)
			heartbeats = append(heartbeats, heartbeat)
			names.Names = append(names.Names, name)
			report.Replicas = append(report.Replicas, &pb.ReplicaReport{
				ReplicaId: report.LeaderReplicaId + uint64(index), Reachable: true,
			})
		}
		mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Groups: []*pb.NodeNames{names}})
		groups = append(groups, &scriptedGroup{c, report, window})
		groups[id-1].sendReport()
	}
	c.RunFor(time.Second)
	for index, keys := range slices.Backward(slices.Collect(slices.Chunk(formatKeys(fleetRouteCount),
		fleetRouteCount/fleetGroupCount))) {
		c.split(uint32(index+1), keys...)
	}
	c.RunFor(2 * time.Second)
	view := c.processes[catalogNames[0]].controller.View()
	require.Empty(b, view.ListHandoffs())
	for index, group := range groups {
		for _, route := range slices.Collect(view.GroupRoutes(keyspace.GroupID(index + 1)))[:25] {
			group.window.Routes = append(group.window.Routes, &pb.RouteLoad{
				RouteId: uint64(route.ID), Generation: uint64(route.Generation), Load: 400,
			})
		}
	}
	return c, heartbeats
}

// BenchmarkFleetSecond measures one second of 200 groups that each report ten times, and of 600
// heartbeats. The time includes the senders and all three catalog nodes, but no sockets.
func BenchmarkFleetSecond(b *testing.B) {
	c, heartbeats := startScriptedFleet(b)
	for b.Loop() {
		for _, heartbeat := range heartbeats {
			rpc.CallGroup(c.catalog, api.RegisterNode, heartbeat, time.Second, func(*pb.NodeAssignment, error) {})
		}
		c.RunFor(time.Second)
	}
	require.Positive(b, c.getStatus().Groups[fleetGroupCount-1].Load)
}
