package controller

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	fleetRoutesPerGroup = 250
	cutsPerCommand      = 1000
	windowDuration      = 100 * time.Millisecond
)

// scriptedGroup stands in for a storage group that finishes handoffs at once, with 25 loaded routes.
type scriptedGroup struct {
	cluster *testCluster
	report  *pb.GroupReport
	window  *pb.LoadWindow
}

func (g *scriptedGroup) sendReport() {
	g.window.Sequence++
	rpc.CallGroup(g.cluster.catalog, api.ReportGroup, g.report, time.Second, g.applyDirective)
}

func (g *scriptedGroup) applyDirective(directive *pb.GroupDirective, err error) {
	require.NoError(g.cluster.t, err)
	if directive.OmitsRoutes {
		request := &pb.FetchDirectiveRequest{Group: g.report.Group}
		rpc.CallGroup(g.cluster.catalog, api.FetchDirective, request, time.Second, g.applyDirective)
		return
	}
	g.report.RouteVersion = directive.RouteVersion
	g.report.Lineage = cmp.Or(directive.Lineage, g.report.Lineage)
	g.report.Handoffs = nil
	g.window.SchedulerTerm = directive.SchedulerTerm
	g.window.Nonce = directive.SchedulerNonce
	for _, route := range directive.Handoffs.Routes {
		g.report.Handoffs = append(g.report.Handoffs, &pb.HandoffReport{
			Generation: route.Generation, Span: pb.NewSpan(route.Decode().Span), Phase: pb.HandoffReport_DELETED,
		})
	}
	g.cluster.After(windowDuration, g.sendReport)
}

func startScriptedFleet(b *testing.B, groupCount int) (*testCluster, []*pb.RegisterNodeRequest) {
	c := newEmptyCluster(b, replication.Limits{})
	require.NoError(b, c.bootstrap(catalogNames[0], c.newBootstrap(nil)))
	controller := c.processes[c.getLeader(keyspace.CatalogGroup)].controller
	var heartbeats []*pb.RegisterNodeRequest
	var groups []*scriptedGroup
	for id := uint32(1); id <= uint32(groupCount); id++ {
		window := &pb.LoadWindow{
			Group: id, GroupTerm: 1, DurationNanos: int64(windowDuration), OfferedLoad: 10_000, ServedLoad: 10_000,
			Capacity: 100_000,
		}
		report := &pb.GroupReport{Group: id, GroupTerm: 1, Windows: []*pb.LoadWindow{window}}
		names := &pb.NodeNames{}
		for _, zone := range []string{"a", "b", "c"} {
			name := fmt.Sprint("n", id, zone)
			heartbeat := &pb.RegisterNodeRequest{
				Node: &pb.NodeRecord{Name: name, Address: name, Host: name, Zone: zone}, MaxClusterVersion: version.MaxCluster,
			}
			mustCall(c, api.RegisterNode, heartbeat)
			heartbeats = append(heartbeats, heartbeat)
			names.Names = append(names.Names, name)
		}
		mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Groups: []*pb.NodeNames{names}})
		record := controller.View().GetGroup(keyspace.GroupID(id))
		for _, member := range record.Members {
			report.Replicas = append(report.Replicas, &pb.ReplicaReport{ReplicaId: member.ReplicaId, Reachable: true})
		}
		report.LeaderReplicaId = record.Members[0].ReplicaId
		groups = append(groups, &scriptedGroup{c, report, window})
	}
	for _, group := range groups {
		group.sendReport()
	}
	c.RunFor(time.Second)
	var cuts []*pb.RouteCut
	for index, key := range slices.Sorted(slices.Values(formatKeys(groupCount * fleetRoutesPerGroup))) {
		cuts = append(cuts, &pb.RouteCut{Key: []byte(key), Group: uint32(index/fleetRoutesPerGroup + 1)})
	}
	for _, batch := range slices.Backward(slices.Collect(slices.Chunk(cuts, cutsPerCommand))) {
		split := &pb.ManualChangeRequest_Split{Split: &pb.SplitRoutes{Cuts: batch}}
		mustCall(c, api.ChangeManually, &pb.ManualChangeRequest{Action: split})
	}
	c.RunFor(2 * time.Second)
	view := controller.View()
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

// BenchmarkFleetSecond measures one second of groups that each report ten times, and of their nodes'
// heartbeats. The time includes the senders and all three catalog nodes, but no sockets.
func BenchmarkFleetSecond(b *testing.B) {
	for _, groupCount := range []int{200, 1000} {
		b.Run(fmt.Sprintf("groups=%d", groupCount), func(b *testing.B) { measureFleetSecond(b, groupCount) })
	}
}

func measureFleetSecond(b *testing.B, groupCount int) {
	c, heartbeats := startScriptedFleet(b, groupCount)
	for b.Loop() {
		for _, heartbeat := range heartbeats {
			rpc.CallGroup(c.catalog, api.RegisterNode, heartbeat, time.Second, func(*pb.NodeAssignment, error) {})
		}
		c.RunFor(time.Second)
	}
	require.Positive(b, c.getStatus().Groups[groupCount-1].Load)
}
