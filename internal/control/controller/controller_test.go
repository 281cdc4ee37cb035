package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestEveryCatalogNodeServesBoundedLookups(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	for keys := range slices.Chunk(formatKeys(2000), 1000) {
		c.split(0, keys...)
	}
	var longKeys []string
	for _, key := range formatKeys(100) {
		longKeys = append(longKeys, "long/"+key+strings.Repeat("x", 4000))
	}
	c.split(0, longKeys...)
	leader := c.getLeader(keyspace.CatalogGroup)
	c.RunFor(time.Second)
	c.kill(slices.DeleteFunc(slices.Clone(catalogNames), func(name string) bool { return name == leader })[0], leader)
	survivor := c.dial(slices.DeleteFunc(slices.Clone(catalogNames), func(name string) bool {
		return !c.processes[name].IsAlive()
	})[0])
	c.RunFor(3 * time.Second)
	lookUp := func(request *pb.LookupRoutesRequest) *pb.LookupRoutesResponse {
		response, err := callGroup(c, survivor, api.LookupRoutes, request)
		require.NoError(t, err)
		return response
	}

	response := lookUp(&pb.LookupRoutesRequest{
		Start: []byte("key/00010x"), End: []byte("key/00012"),
		ExtraKeys: [][]byte{[]byte("a"), []byte("b"), []byte("key/00011")},
	})
	require.Len(t, response.Routes.Routes, 2)
	require.Equal(t, "key/00010", string(response.Routes.Routes[0].Start))
	require.Len(t, response.ExtraRoutes, 1)
	require.ElementsMatch(t, []string{"n1a", "n1b", "n1c"}, response.Routes.Groups[0].Addresses)

	require.Len(t, lookUp(&pb.LookupRoutesRequest{}).Routes.Routes, defaultLookupLimit)
	require.Len(t, lookUp(&pb.LookupRoutesRequest{Limit: 1 << 30}).Routes.Routes, maxLookupLimit)
	require.Less(t, len(lookUp(&pb.LookupRoutesRequest{Start: []byte("long/"), Limit: 100}).Routes.Routes), 40)
	_, err := callGroup(c, survivor, api.LookupRoutes, &pb.LookupRoutesRequest{
		ExtraKeys: make([][]byte, maxLookupKeyCount+1),
	})
	require.Equal(t, rpc.CodeInvalidArgument, rpc.GetCode(err))
}

func TestManualChangeAppliesOnceAcrossLeaders(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	request := &pb.ManualChangeRequest{
		RequestId: 9, Action: &pb.ManualChangeRequest_Split{Split: &pb.SplitRoutes{Cuts: []*pb.RouteCut{{Key: []byte("m")}}}},
	}
	require.EqualValues(t, 2, mustCall(c, api.ChangeManually, request).Version)
	mustCall(c, api.ChangeManually, &pb.ManualChangeRequest{
		RequestId: 10, Action: &pb.ManualChangeRequest_Merge{Merge: []byte("m")},
	})
	c.kill(c.getLeader(keyspace.CatalogGroup))
	require.EqualValues(t, 2, mustCall(c, api.ChangeManually, request).Version)
	require.Len(t, mustCall(c, api.ListRoutes, &pb.ListRoutesRequest{}).Routes, 1)
	require.Len(t, mustCall(c, api.ListRoutes, &pb.ListRoutesRequest{Version: 2}).Routes, 2)
}

func TestHandoffToADeadTargetIsCancelledDespiteLeaderChurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, nil)
	c.kill("n2a", "n2b", "n2c")
	version := c.split(2, "m")
	handoffs := queryDocument[documents.Handoffs](c, api.ListHandoffs, &pb.AdminQuery{}).Handoffs
	require.Equal(t, "committed", handoffs[0].Phase)
	move := &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Move{Move: &pb.RouteCut{Key: []byte("m"), Group: 1}}}
	require.Contains(t, mustCall(c, api.ChangeManually, move).BlockedBy, "still moving")
	for range 5 {
		c.RunFor(3 * time.Second)
		mustCall(c, api.TransferLeadership, &pb.TransferLeadershipRequest{})
	}
	progress := mustCall(c, api.GetChangeProgress, &pb.GetChangeProgressRequest{Version: version})
	require.Len(t, progress.Cancelled, 1)
	decisions := mustCall(c, api.ListDecisions, &pb.ListDecisionsRequest{Key: []byte("m")}).Decisions
	require.Equal(t, catalog.ReasonHandoffStalled, decisions[len(decisions)-1].Reason)

	c.start("n2a", "n2b", "n2c")
	c.waitUntilHealthy()
	c.split(2, "m")
	require.Equal(t, 1, c.waitUntilHealthy().Groups[1].RouteCount)
}

func TestHandoffOutlastsADeadSource(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, nil)
	c.kill("n1a", "n1b", "n1c")
	version := c.split(2, "m")
	c.RunFor(3 * planning.StallTimeout)
	c.start("n1a", "n1b", "n1c")
	c.waitUntilHealthy()
	require.Empty(t, mustCall(c, api.GetChangeProgress, &pb.GetChangeProgressRequest{Version: version}).Cancelled)
}

func TestNewLeaderHearsFromEveryGroupWithinOneHotWindow(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	for range 10 {
		target := c.processes[mustCall(c, api.TransferLeadership, &pb.TransferLeadershipRequest{}).Name].controller
		require.True(t, c.RunUntil(func() bool { return target.leader != nil }, waitTimeout))
		c.RunFor(100 * time.Millisecond)
		for id := keyspace.GroupID(1); id <= 3; id++ {
			require.NotNil(t, target.leader.groups.getRecentReport(id), "group %d", id)
		}
		c.RunFor(730 * time.Millisecond)
	}
}

func TestDrainWaitsForAHealthyTarget(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, &pb.ClusterSettings{SchedulerPaused: true})
	c.split(0, formatKeys(20)...)
	c.kill("n2a")
	c.RunFor(3 * time.Second)
	mustCall(c, api.DrainGroup, &pb.DrainGroupRequest{Group: 1})
	c.RunFor(5 * time.Second)
	decisions := mustCall(c, api.ListDecisions, &pb.ListDecisionsRequest{}).Decisions
	require.Equal(t, "no_target", decisions[len(decisions)-1].Reason)

	c.start("n2a")
	status := c.waitForStatus(func(status documents.Status) bool { return len(status.Groups) == 1 })
	require.Equal(t, 21, status.Groups[0].RouteCount)
	c.RunFor(3 * time.Second)
	require.Equal(t, []uint32{3}, mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 1}).Groups)
	require.ElementsMatch(t, []string{"n1a", "n1b", "n1c"}, listMemberNames(c.waitUntilHealthy(), 3))
}

func TestLeadersSpreadOverHosts(t *testing.T) {
	t.Parallel()
	const groupCount = 6
	c := newCluster(t, groupCount, &pb.ClusterSettings{SchedulerPaused: true})
	countLeaders := func(status documents.Status) (counts [3]int) {
		for _, group := range status.Groups {
			if group.Leader != "" {
				counts[group.Leader[len(group.Leader)-1]-'a']++
			}
		}
		return counts
	}
	var hostA []string
	for group := 1; group <= groupCount; group++ {
		hostA = append(hostA, fmt.Sprint("n", group, "a"))
	}
	c.kill(hostA...)
	c.RunFor(3 * time.Second)
	c.start(hostA...)
	requireStableLeaders := func(before documents.Status) {
		t.Helper()
		c.RunFor(2 * minLeaderAge)
		for index, group := range c.getStatus().Groups {
			require.Equal(t, before.Groups[index].Term, group.Term)
		}
	}
	uneven := c.waitUntilHealthy()
	require.Less(t, countLeaders(uneven)[0], 2)
	requireStableLeaders(uneven) // The scheduler is paused.

	mustCall(c, api.UpdateSettings, &pb.UpdateSettingsRequest{SchedulerPaused: new(false)})
	requireStableLeaders(c.waitForStatus(func(status documents.Status) bool {
		return countLeaders(status) == [3]int{2, 2, 2}
	}))
}

func TestSafeToStop(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, nil)
	listReasons := func(names ...string) string {
		check := queryDocument[documents.StopCheck](c, api.CheckSafeToStop, &pb.AdminQuery{Names: names})
		require.Equal(t, len(check.Reasons) == 0, check.Safe)
		return strings.Join(check.Reasons, "; ")
	}
	require.Empty(t, listReasons("catalog-a", "n1a", "n2a"))
	require.Equal(t, "group 1 would keep only 1 of its 3 replicas", listReasons("n1a", "n1b"))
	c.kill("n1b")
	require.Contains(t, listReasons("n1a"), "group 1 also needs n1b", "the answer must not rest on an old report")
	require.Empty(t, listReasons("n2a"))
	_, err := callGroup(c, c.catalog, api.CheckSafeToStop, &pb.AdminQuery{Names: []string{"n9a"}})
	require.Equal(t, rpc.CodeNotFound, rpc.GetCode(err))
}

func TestShutdownHandsOverLeadership(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	old := c.processes[c.getLeader(keyspace.CatalogGroup)].controller
	stopped := false
	old.Shutdown(func() { stopped = true })
	require.False(t, old.Ready())
	require.True(t, c.RunUntil(func() bool { return stopped }, waitTimeout))
	c.RunFor(50 * time.Millisecond)
	require.True(t, slices.ContainsFunc(catalogNames, func(name string) bool {
		return c.processes[name].controller.IsLeader()
	}))
}
