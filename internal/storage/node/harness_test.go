package node

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	catalogAddress = "catalog:1"
	clusterID      = 7
	waitTimeout    = 20 * time.Second
)

// cluster is real storage nodes of group 1, a real client, and a catalog that the test scripts.
type cluster struct {
	t         *testing.T
	world     *simworld.World
	configure func(*Config)
	machines  []*machine

	catalog        *simworld.Process
	members        []*pb.Member
	isActive       bool
	schedulerTerm  uint64
	clusterVersion uint32
	feeds          []*pb.Feed
	reports        []*pb.GroupReport

	clientProcess *simworld.Process
	client        *dispatch.Engine
}

type machine struct {
	name     string
	disk     *vfs.MemFS
	process  *simworld.Process
	node     *Node
	registry *prometheus.Registry
}

func (m *machine) getMember(replicaID uint64) *pb.Member {
	return &pb.Member{ReplicaId: replicaID, Name: m.name, Address: m.name + ":1"}
}

// startCluster returns once machines 0 to 2 serve group 1 and machine 3 is a spare.
func startCluster(t *testing.T, configure func(*Config)) *cluster {
	c := launchCluster(t, configure)
	c.waitUntilReady(c.machines...)
	c.waitUntil(func() bool { return c.getLeader().node.Ownership().RouteVersion() == 1 })
	return c
}

// launchCluster is startCluster without the waits.
func launchCluster(t *testing.T, configure func(*Config)) *cluster {
	c := &cluster{t: t, world: simworld.NewWorld(1), configure: configure, schedulerTerm: 1}
	c.clusterVersion = version.MaxCluster
	for index := range 4 {
		m := &machine{name: fmt.Sprint("node-", index), disk: vfs.NewCrashableMem()}
		c.machines = append(c.machines, m)
		if index < 3 {
			c.members = append(c.members, m.getMember(uint64(index+1)))
		}
		c.start(m)
	}
	t.Cleanup(func() {
		for _, m := range c.machines {
			c.kill(m)
		}
	})
	c.startCatalog()
	c.clientProcess = c.world.NewProcess("client", transport.RoleWrite)
	c.client = dispatch.New(dispatch.Config{
		Platform: c.clientProcess, Network: c.clientProcess, Endpoints: []string{catalogAddress},
	})
	return c
}

func (c *cluster) start(m *machine) {
	m.process = c.world.NewProcess(m.name, transport.RoleNode)
	m.registry = prometheus.NewRegistry()
	config := Config{Config: serverconfig.Config{
		Platform: m.process, Network: m.process, FS: m.disk, Directory: "/data", Name: m.name, ListenAddress: m.name + ":1",
		Endpoints: []string{catalogAddress}, Registerer: m.registry, OnFailure: func(err error) { require.NoError(c.t, err) },
	}}
	if c.configure != nil {
		c.configure(&config)
	}
	var err error
	m.node, err = Start(config)
	require.NoError(c.t, err)
}

// kill ends the process and drops its unsynced writes.
func (c *cluster) kill(m *machine) {
	if m.process.IsAlive() {
		m.process.Kill()
		m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{})
		m.node.Abort()
	}
}

func (c *cluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.world.RunUntil(condition, waitTimeout))
}

func (c *cluster) waitUntilReady(machines ...*machine) {
	c.t.Helper()
	c.waitUntil(func() bool { return !slices.ContainsFunc(machines, func(m *machine) bool { return !m.node.Ready() }) })
	c.waitUntil(func() bool { return c.getLeader() != nil })
}

func (c *cluster) getLeader() *machine {
	for _, m := range c.machines {
		if m.process.IsAlive() && m.node.IsLeader() {
			return m
		}
	}
	return nil
}

func (c *cluster) startCatalog() {
	c.catalog = c.world.NewProcess("catalog", transport.RoleNode)
	mux := &transport.Mux{}
	executor := c.catalog.NewExecutor("catalog")
	server := rpc.NewServer(mux)
	rpc.Handle(server, api.RegisterNode, executor,
		func(request *pb.RegisterNodeRequest, reply func(*pb.NodeAssignment, error)) {
			reply(c.getAssignment(request), nil)
		})
	rpc.Handle(server, api.LookupRoutes, executor,
		func(_ *pb.LookupRoutesRequest, reply func(*pb.LookupRoutesResponse, error)) {
			reply(&pb.LookupRoutesResponse{Routes: c.getRoutes(), Version: 1, ClusterId: clusterID}, nil)
		})
	rpc.Handle(server, api.ReportGroup, executor, func(report *pb.GroupReport, reply func(*pb.GroupDirective, error)) {
		c.reports = append(c.reports, report)
		c.isActive = true
		reply(&pb.GroupDirective{
			Group: 1, SchedulerTerm: c.schedulerTerm, SchedulerNonce: uint64(len(c.reports)), RouteVersion: 1,
			Routes: c.getRoutes(), Members: c.members,
			Settings: &pb.ClusterSettings{
				Revision: uint64(c.clusterVersion), ClusterVersion: c.clusterVersion, Feeds: c.feeds,
				IdempotencyRetentionMs: wire.DefaultIdempotencyRetention.Milliseconds(),
			},
		}, nil)
	})
	_, err := c.catalog.Listen(catalogAddress, mux)
	require.NoError(c.t, err)
}

func (c *cluster) getAssignment(request *pb.RegisterNodeRequest) *pb.NodeAssignment {
	index := slices.IndexFunc(c.members, func(member *pb.Member) bool {
		return member.GetName() == request.GetNode().GetName()
	})
	if index < 0 {
		return &pb.NodeAssignment{ClusterId: clusterID, Discard: request.GetReplicaId() != 0}
	}
	return &pb.NodeAssignment{
		ClusterId: clusterID, Group: 1, ReplicaId: c.members[index].GetReplicaId(), Members: c.members, Create: !c.isActive,
	}
}

func (c *cluster) getRoutes() *pb.RouteSet {
	group := &pb.GroupAddresses{Group: 1}
	for _, member := range c.members {
		group.Addresses = append(group.Addresses, member.GetAddress())
	}
	return &pb.RouteSet{Routes: []*pb.Route{{Id: 1, Generation: 1, Group: 1}}, Groups: []*pb.GroupAddresses{group}}
}

func (c *cluster) submitIncrement(delta int64, timeout time.Duration, callback dispatch.Callback) {
	operation := &wire.Operation{Opcode: wire.OpIncrement, Key: []byte("counter"), Options: wire.Options{Delta: delta}}
	require.NoError(c.t, c.client.Submit(operation, c.clientProcess.Monotonic()+timeout, callback, 0))
}

// increment adds delta to the counter and returns its value.
func (c *cluster) increment(delta int64) (value int) {
	c.t.Helper()
	value = -1
	c.submitIncrement(delta, waitTimeout/2, func(_ uint64, result *wire.Result, err error) {
		require.NoError(c.t, err)
		value, err = strconv.Atoi(string(result.Value))
		require.NoError(c.t, err)
	})
	c.waitUntil(func() bool { return value >= 0 })
	return value
}

type loadResult struct {
	succeededCount, failedCount int
	maxLatency                  time.Duration
}

// offerLoad submits countPerMillisecond increments, each with a timeout of 1 s, for duration. The
// result is complete 1 s later.
func (c *cluster) offerLoad(countPerMillisecond int, duration time.Duration) *loadResult {
	result := &loadResult{}
	for range duration / time.Millisecond {
		start := c.world.Now()
		for range countPerMillisecond {
			c.submitIncrement(1, time.Second, func(_ uint64, _ *wire.Result, err error) {
				if err != nil {
					result.failedCount++
					return
				}
				result.succeededCount++
				result.maxLatency = max(result.maxLatency, c.world.Now()-start)
			})
		}
		c.world.RunFor(time.Millisecond)
	}
	return result
}

// getMetric returns the sum of a metric's series.
func (c *cluster) getMetric(m *machine, name string) (sum float64) {
	families, err := m.registry.Gather()
	require.NoError(c.t, err)
	for _, family := range families {
		if family.GetName() == metricPrefix+name {
			for _, metric := range family.GetMetric() {
				sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
			return sum
		}
	}
	require.Fail(c.t, "unknown metric", name)
	return 0
}
