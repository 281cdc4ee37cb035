package controller

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	dataDirectory = "/data"
	waitTimeout   = time.Minute
)

var seed = flag.Uint64("seed", 1, "seed of the simulation")

var smallLogLimits = replication.Limits{SegmentBytes: 16 << 10, CheckpointBytes: 4 << 10, RetainedBytes: 1}

var catalogNames = []string{"catalog-a", "catalog-b", "catalog-c"}

// testCluster runs catalog and storage processes on virtual time. A process's name is also its
// address, and its last letter is its zone. Each zone has one host for storage nodes.
type testCluster struct {
	*simworld.World
	t         testing.TB
	processes map[string]*testProcess
	calls     *rpc.Client
	catalog   *rpc.Group
	logLimits replication.Limits
	// addresses holds the storage nodes whose address is not their name.
	addresses map[string]string
	// configure, if set, changes the settings of each process that starts.
	configure func(*serverconfig.Config)
}

type testProcess struct {
	*simworld.Process
	disk       *vfs.MemFS
	controller *Controller
	node       *node.Node
}

// newEmptyCluster starts the catalog processes without initializing them.
func newEmptyCluster(t testing.TB, logLimits replication.Limits) *testCluster {
	c := &testCluster{World: simworld.NewWorld(*seed), t: t, processes: map[string]*testProcess{}, logLimits: logLimits}
	operator := c.NewProcess("operator", transport.RoleNode)
	c.calls = rpc.NewClient(operator, operator, operator.NewExecutor("calls"))
	c.catalog = rpc.NewGroup(c.calls, catalogNames, time.Second)
	c.start(catalogNames...)
	return c
}

// newCluster returns a serving cluster. Group 1 consists of n1a, n1b and n1c.
func newCluster(t testing.TB, groupCount int, settings *pb.ClusterSettings) *testCluster {
	c := newEmptyCluster(t, smallLogLimits)
	return c.initializeGroups(groupCount, settings)
}

func (c *testCluster) initializeGroups(groupCount int, settings *pb.ClusterSettings) *testCluster {
	require.NoError(c.t, c.bootstrap(catalogNames[0], c.newBootstrap(settings)))
	request := &pb.AddGroupsRequest{}
	for group := 1; group <= groupCount; group++ {
		names := []string{fmt.Sprint("n", group, "a"), fmt.Sprint("n", group, "b"), fmt.Sprint("n", group, "c")}
		request.Groups = append(request.Groups, &pb.NodeNames{Names: names})
		c.start(names...)
	}
	c.waitForStatus(func(status documents.Status) bool { return len(status.Spares) == 3*groupCount })
	mustCall(c, api.AddGroups, request)
	c.waitUntilHealthy()
	return c
}

func (c *testCluster) newBootstrap(settings *pb.ClusterSettings) *pb.CatalogBootstrap {
	initial := &pb.ClusterSettings{ClusterVersion: version.MaxCluster}
	proto.Merge(initial, settings)
	bootstrap := &pb.CatalogBootstrap{Initialize: &pb.InitializeCatalog{ClusterId: 42, Settings: initial}}
	for _, name := range catalogNames {
		process := c.describe(name)
		bootstrap.Initialize.Nodes = append(bootstrap.Initialize.Nodes, process.Node)
		bootstrap.Incarnations = append(bootstrap.Incarnations, process.Incarnation)
	}
	return bootstrap
}

func (c *testCluster) bootstrap(name string, request *pb.CatalogBootstrap) error {
	_, err := callGroup(c, c.dial(name), api.BootstrapCatalog, request)
	return err
}

func (c *testCluster) describe(name string) *pb.ProcessDescription {
	process, err := callGroup(c, c.dial(name), api.DescribeProcess, &pb.DescribeProcessRequest{})
	require.NoError(c.t, err)
	return process
}

func (c *testCluster) dial(name string) *rpc.Group {
	return rpc.NewGroup(c.calls, []string{name}, 2*time.Second)
}

// start starts processes on what their disks had synced.
func (c *testCluster) start(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.startProcess(name))
	}
}

func (c *testCluster) startProcess(name string) (err error) {
	process := &testProcess{Process: c.NewProcess(name, transport.RoleNode), disk: vfs.NewCrashableMem()}
	if previous := c.processes[name]; previous != nil {
		process.disk = previous.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	c.processes[name] = process
	zone := name[len(name)-1:]
	isCatalog := strings.HasPrefix(name, "catalog")
	config := serverconfig.Config{
		Platform: process.Process, Network: process.Process, FS: process.disk, Directory: dataDirectory, Name: name,
		ListenAddress: cmp.Or(c.addresses[name], name), Host: "host-" + zone, Zone: zone, Endpoints: catalogNames,
		OnFailure: func(err error) { c.t.Errorf("%s failed: %v", name, err) },
	}
	if isCatalog {
		config.Host = name
		config.LogLimits = c.logLimits
	}
	if c.configure != nil {
		c.configure(&config)
	}
	if isCatalog {
		process.controller, err = Start(config)
		return err
	}
	process.node, err = node.Start(node.Config{MemoryBudget: node.MinMemoryBudget, Config: config})
	return err
}

func (c *testCluster) kill(names ...string) {
	for _, name := range names {
		c.processes[name].Kill()
	}
}

// wipe kills a process and empties its disk.
func (c *testCluster) wipe(name string) {
	c.kill(name)
	delete(c.processes, name)
}

func callGroup[Request, Response proto.Message](
	c *testCluster, group *rpc.Group, method rpc.Method[Request, Response], request Request,
) (result Response, err error) {
	finished := false
	rpc.CallGroup(group, method, request, 10*time.Second, func(response Response, callError error) {
		result = response
		err = callError
		finished = true
	})
	require.True(c.t, c.RunUntil(func() bool { return finished }, waitTimeout))
	return result, err
}

func mustCall[Request, Response proto.Message](
	c *testCluster, method rpc.Method[Request, Response], request Request,
) Response {
	c.t.Helper()
	response, err := callGroup(c, c.catalog, method, request)
	require.NoError(c.t, err)
	return response
}

func queryDocument[Document any](c *testCluster, method api.DocumentMethod, query *pb.AdminQuery) (document Document) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal(mustCall(c, method, query).Json, &document))
	return document
}

func (c *testCluster) getStatus() documents.Status {
	c.t.Helper()
	return queryDocument[documents.Status](c, api.GetStatus, &pb.AdminQuery{})
}

func (c *testCluster) getLeader(id keyspace.GroupID) string {
	group, _ := c.getStatus().FindGroup(id)
	return group.Leader
}

func (c *testCluster) waitForStatus(condition func(documents.Status) bool) documents.Status {
	c.t.Helper()
	for deadline := c.Now() + waitTimeout; ; c.RunFor(50 * time.Millisecond) {
		status := c.getStatus()
		if condition(status) {
			return status
		}
		require.Less(c.t, c.Now(), deadline, "%+v", status)
	}
}

func isHealthy(status documents.Status) bool {
	for _, group := range status.ListAllGroups() {
		for _, replica := range group.Replicas {
			if group.State != documents.GroupActive || group.Leader == "" || replica.State != documents.ReplicaVoter ||
				replica.Departing {
				return false
			}
		}
	}
	return status.PendingHandoffs == 0
}

// waitUntilHealthy first lets the reports from before a fault expire.
func (c *testCluster) waitUntilHealthy() documents.Status {
	c.t.Helper()
	c.RunFor(timing.MaxReportAge)
	return c.waitForStatus(isHealthy)
}

func (c *testCluster) split(group uint32, keys ...string) (version uint64) {
	c.t.Helper()
	split := &pb.SplitRoutes{}
	for _, key := range keys {
		split.Cuts = append(split.Cuts, &pb.RouteCut{Key: []byte(key), Group: group})
	}
	return mustCall(c, api.ChangeManually, &pb.ManualChangeRequest{
		Action: &pb.ManualChangeRequest_Split{Split: split},
	}).Version
}

func listMemberNames(status documents.Status, id keyspace.GroupID) (names []string) {
	group, _ := status.FindGroup(id)
	for _, replica := range group.Replicas {
		names = append(names, replica.Name)
	}
	return names
}

func formatKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("key/%05d", index))
	}
	return keys
}
