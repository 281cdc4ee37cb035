//go:build !race

package faulttest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const operatorAttemptTimeout = 500 * time.Millisecond

// operator makes administrative calls.
type operator struct {
	cluster *cluster
	calls   *rpc.Client
	catalog *rpc.Group
	// spareNames includes the machines that have left the cluster.
	spareNames []string
}

func newOperator(c *cluster) *operator {
	process := c.world.NewProcess("operator", transport.RoleAdmin)
	calls := rpc.NewClient(process, process, process.NewExecutor("operator"))
	return &operator{cluster: c, calls: calls, catalog: rpc.NewGroup(calls, c.endpoints, operatorAttemptTimeout)}
}

// invoke runs the world until the call has succeeded.
func invoke[Request, Response proto.Message](
	c *cluster, group *rpc.Group, method rpc.Method[Request, Response], request Request,
) (response Response) {
	c.t.Helper()
	var failure error
	isDone := false
	rpc.CallGroup(group, method, request, waitTimeout/2, func(received Response, err error) {
		response = received
		failure = err
		isDone = true
	})
	c.waitUntil(method.Name, func() bool { return isDone })
	require.NoError(c.t, failure, "seed %d: %s", c.seed, method.Name)
	return response
}

func (o *operator) initialize() {
	c := o.cluster
	settings := &pb.ClusterSettings{
		SchedulerPaused: c.capacityLimit == 0, ClusterVersion: cmp.Or(c.maxClusterVersion, version.MaxCluster),
	}
	bootstrap := &pb.CatalogBootstrap{Initialize: &pb.InitializeCatalog{ClusterId: 1, Settings: settings}}
	for _, endpoint := range c.endpoints {
		process := invoke(c, o.newProcessCaller(endpoint), api.DescribeProcess, &pb.DescribeProcessRequest{})
		bootstrap.Initialize.Nodes = append(bootstrap.Initialize.Nodes, process.GetNode())
		bootstrap.Incarnations = append(bootstrap.Incarnations, process.GetIncarnation())
	}
	for _, endpoint := range c.endpoints {
		invoke(c, o.newProcessCaller(endpoint), api.BootstrapCatalog, bootstrap)
	}
	c.pollUntil(func() string {
		if view := c.findView(); view == nil || len(view.ListNodes()) < len(c.machines) {
			return "not every node has registered"
		}
		return ""
	})
	if c.beforeFirstGroup != nil {
		c.beforeFirstGroup(c)
	}
	// Group 1 is created alone, so that it gets the first route.
	o.addGroups(c.groups[1:2])
	c.waitUntil("the first route", func() bool { return c.findView() != nil && c.findView().Version() > 0 })
	o.addGroups(c.groups[2:])
}

func (o *operator) newProcessCaller(address string) *rpc.Group {
	return rpc.NewGroup(o.calls, []string{address}, operatorAttemptTimeout)
}

func (o *operator) addGroups(groups [][]*machine) {
	request := &pb.AddGroupsRequest{RequestId: o.cluster.random.Uint64()}
	for _, members := range groups {
		request.Groups = append(request.Groups, &pb.NodeNames{Names: getNames(members)})
	}
	invoke(o.cluster, o.catalog, api.AddGroups, request)
}

func newCut(key string, group keyspace.GroupID) *pb.RouteCut {
	return &pb.RouteCut{Key: []byte(key), Group: uint32(group)}
}

func newSplit(cuts ...*pb.RouteCut) *pb.ManualChangeRequest {
	return &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Split{Split: &pb.SplitRoutes{Cuts: cuts}}}
}

func newMove(key string, group keyspace.GroupID) *pb.ManualChangeRequest {
	return &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Move{Move: newCut(key, group)}}
}

func newMerge(key string) *pb.ManualChangeRequest {
	return &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Merge{Merge: []byte(key)}}
}

// requestChange sends request without waiting. The catalog may refuse it.
func (o *operator) requestChange(request *pb.ManualChangeRequest, timeout time.Duration) {
	request.RequestId = o.cluster.random.Uint64()
	rpc.CallGroup(o.catalog, api.ChangeManually, request, timeout, func(response *pb.ManualChangeResponse, err error) {
		o.cluster.trace("change %v: %v, error %v", request, response, err)
	})
}

// commitChange waits until the catalog has committed request, but not for its handoffs.
func (o *operator) commitChange(request *pb.ManualChangeRequest) {
	c := o.cluster
	c.t.Helper()
	request.RequestId = c.random.Uint64()
	c.pollUntil(func() string { return invoke(c, o.catalog, api.ChangeManually, request).GetBlockedBy() })
}

// finishChange also waits until the groups have executed request.
func (o *operator) finishChange(request *pb.ManualChangeRequest) {
	o.cluster.t.Helper()
	o.commitChange(request)
	o.cluster.waitUntilSettled()
}

// startReplacement starts a new machine, and tells the catalog to swap replaced for it.
func (o *operator) startReplacement(replaced *machine) (spare *machine) {
	c := o.cluster
	name := fmt.Sprintf("%s+%d", replaced.name, replaced.group)
	for slices.Contains(o.spareNames, name) { // A reused node can leave the same group twice.
		name += "+"
	}
	o.spareNames = append(o.spareNames, name)
	spare = c.addMachine(name, replaced.group)
	spare.start()
	c.waitUntil("the spare", func() bool { return c.findView() != nil && c.findView().GetNode(spare.name) != nil })
	invoke(c, o.catalog, api.ReplaceNode, &pb.ReplaceNodeRequest{
		RequestId: c.random.Uint64(), Name: replaced.name, Spare: spare.name,
	})
	return spare
}

// finishReplacement removes replaced for good, as soon as the catalog says that it has left.
func (o *operator) finishReplacement(replaced, spare *machine) {
	c := o.cluster
	c.waitUntil("the replacement of "+replaced.name, func() bool {
		if !spare.isReady() || c.findView() == nil {
			return false
		}
		record := c.findView().GetGroup(spare.group)
		return len(record.GetDeparting()) == 0 &&
			slices.ContainsFunc(record.GetMembers(), func(member *pb.Member) bool { return member.GetName() == spare.name })
	})
	c.removeMachine(replaced)
}

func (o *operator) pauseScheduler() {
	invoke(o.cluster, o.catalog, api.UpdateSettings, &pb.UpdateSettingsRequest{
		RequestId: o.cluster.random.Uint64(), SchedulerPaused: new(true),
	})
}

// requireOwner requires that the catalog assigns key to group.
func (o *operator) requireOwner(key string, expected keyspace.GroupID) {
	c := o.cluster
	c.t.Helper()
	route, _ := keyspace.NewTable(o.listRoutes(0)...).Find([]byte(key))
	require.Equal(c.t, expected, route.Group, fmt.Sprintf("seed %d: group of key %q", c.seed, key))
}

// listRoutes returns the routes of version; 0 is the current one. They must fit in one page.
func (o *operator) listRoutes(version uint64) []keyspace.Route {
	return pb.DecodeRoutes(invoke(o.cluster, o.catalog, api.ListRoutes,
		&pb.ListRoutesRequest{Version: version}).GetRoutes())
}

func (o *operator) listDecisions() (records []*pb.DecisionRecord) {
	for request := (&pb.ListDecisionsRequest{}); ; request.AfterSequence = records[len(records)-1].GetSequence() {
		page := invoke(o.cluster, o.catalog, api.ListDecisions, request)
		records = append(records, page.GetDecisions()...)
		if !page.GetMore() {
			return records
		}
	}
}
