package dispatch

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	fakeGroupCount = 3
	// fakeLogTime is what responses report, although they take no time.
	fakeLogTime = 30 * time.Microsecond
)

// fakeCluster is a model of the servers' contract: counters that deduplicate by session and
// sequence, with one leader per group.
type fakeCluster struct {
	t     *testing.T
	world *simworld.World
	// routes is what the groups enforce, and catalogRoutes what lookups return.
	routes, catalogRoutes keyspace.Table
	catalog               *simworld.Process
	catalogAddresses      []string
	replicas              map[string]*simworld.Process
	leaders               map[keyspace.GroupID]string

	counters   map[string]int64
	results    map[attemptID]wire.Result
	watermarks map[wire.SessionID]uint64
	// sessionFloor is the last start time that is refused.
	sessionFloor int64

	// refuse, if set, returns the status that refuses an operation, or 0.
	refuse func(keyspace.GroupID, *wire.Operation) wire.Status
	// senderCount is what the engines of newSharingClients take for that of the cluster.
	senderCount int
	// redirectsWithNeighbors adds the other pieces of a cut to a redirect.
	redirectsWithNeighbors bool
	// queueFrame, if set, decides when the leader of a group handles a frame.
	queueFrame func(group keyspace.GroupID, frame []byte, handle func(frame []byte))
	// dropResponses loses the responses to operations, which still apply.
	dropResponses bool
	offeredCount  int
	maxLatency    time.Duration
	// lookupDelay delays the catalog's replies.
	lookupDelay time.Duration
	// responseDelay delays the responses to operations, which apply at once.
	responseDelay time.Duration
	// valuePadding is the number of zeros that follow the counter in each result.
	valuePadding int
}

type attemptID struct {
	session  wire.SessionID
	sequence uint64
}

type fakeReplica struct {
	*fakeCluster
	group   keyspace.GroupID
	address string
}

func getAddress(group keyspace.GroupID, replica int) string {
	return fmt.Sprintf("node-%d-%d", group, replica)
}

func newRoute(start, end string, generation keyspace.Generation, group keyspace.GroupID) keyspace.Route {
	return keyspace.Route{
		Span: keyspace.Span{Start: []byte(start), End: []byte(end)}, Generation: generation, Group: group,
	}
}

func newFakeCluster(t *testing.T, seed uint64, routes ...keyspace.Route) *fakeCluster {
	f := &fakeCluster{
		t: t, world: simworld.NewWorld(seed), routes: keyspace.NewTable(newRoute("", "", 1, 1)).Replace(routes...),
		replicas: map[string]*simworld.Process{}, leaders: map[keyspace.GroupID]string{},
		counters: map[string]int64{}, results: map[attemptID]wire.Result{}, watermarks: map[wire.SessionID]uint64{},
	}
	f.world.MinLatency = 500 * time.Microsecond
	f.world.MaxLatency = time.Millisecond
	f.catalogRoutes = f.routes
	f.catalog = f.startCatalog("catalog")
	for group := keyspace.GroupID(1); group <= fakeGroupCount; group++ {
		f.leaders[group] = getAddress(group, 0)
		for replica := range 3 {
			f.startReplica(group, getAddress(group, replica))
		}
	}
	return f
}

func (f *fakeCluster) startCatalog(address string) *simworld.Process {
	f.catalogAddresses = append(f.catalogAddresses, address)
	process := f.world.NewProcess(address, transport.RoleNode)
	mux := &transport.Mux{}
	rpc.Handle(rpc.NewServer(mux), api.LookupRoutes, process.NewExecutor("catalog"),
		func(request *pb.LookupRoutesRequest, reply func(*pb.LookupRoutesResponse, error)) {
			keys := [][]byte{request.GetStart()}
			for route := range f.catalogRoutes.Overlapping(keyspace.Span{Start: request.GetStart()}) {
				if len(keys) < int(request.GetLimit()) && request.GetLimit() == prefetchPageSize && len(route.End) > 0 {
					keys = append(keys, route.End)
				}
			}
			response := &pb.LookupRoutesResponse{
				Routes:           newRouteSet(f.catalogRoutes, keys),
				CatalogAddresses: f.catalogAddresses,
				ExtraRoutes:      newRouteSet(f.catalogRoutes, request.GetExtraKeys()).GetRoutes(),
			}
			f.world.After(f.lookupDelay, func() { reply(response, nil) })
		})
	_, err := process.Listen(address, mux)
	require.NoError(f.t, err)
	return process
}

func (f *fakeCluster) startReplica(group keyspace.GroupID, address string) {
	process := f.world.NewProcess(address, transport.RoleNode)
	f.replicas[address] = process
	_, err := process.Listen(address, &fakeReplica{f, group, address})
	require.NoError(f.t, err)
}

func newRouteSet(table keyspace.Table, keys [][]byte) *pb.RouteSet {
	set := &pb.RouteSet{}
	for _, key := range keys {
		route, _ := table.Find(key)
		set.Routes = append(set.Routes, pb.NewRoute(route))
	}
	for group := keyspace.GroupID(1); group <= fakeGroupCount; group++ {
		set.Groups = append(set.Groups, &pb.GroupAddresses{
			Group: uint32(group), Addresses: []string{getAddress(group, 0), getAddress(group, 1), getAddress(group, 2)},
		})
	}
	return set
}

func (*fakeReplica) HandleClose(transport.Conn, error) {}

func (r *fakeReplica) HandleFrame(conn transport.Conn, _ transport.Kind, frame []byte) error {
	require.LessOrEqual(r.t, len(frame), transport.MaxClientFrameSize)
	if r.queueFrame != nil {
		r.queueFrame(r.group, frame, func(frame []byte) { r.handleRequests(conn, frame) })
	} else {
		r.handleRequests(conn, frame)
	}
	return nil
}

func (r *fakeReplica) handleRequests(conn transport.Conn, frame []byte) {
	for len(frame) > 0 {
		var request wire.Request
		size, err := request.Decode(frame)
		require.NoError(r.t, err)
		r.handleRequest(conn, request)
		frame = frame[size:]
	}
}

func (r *fakeReplica) handleRequest(conn transport.Conn, request wire.Request) {
	r.maxLatency = max(r.maxLatency, request.MaxLatency)
	for rest := request.HeldBack; len(rest) > 0; {
		var heldBack wire.HeldBack
		size, err := heldBack.Decode(rest)
		require.NoError(r.t, err)
		r.offeredCount += int(heldBack.Count)
		rest = rest[size:]
	}
	response := wire.Response{
		Session: request.Session, Time: simworld.Epoch.Add(r.world.Now()).UnixMilli(),
		Stages: wire.NodeStages{Log: fakeLogTime}, RetryAfter: 5 * time.Millisecond, Leader: []byte(r.leaders[r.group]),
	}
	r.watermarks[request.Session] = max(r.watermarks[request.Session], request.Watermark)
	var redirectedKeys [][]byte
	var refusal wire.Status
	for rest := request.Operations; len(rest) > 0; {
		var operation wire.Operation
		size, err := operation.Decode(rest)
		require.NoError(r.t, err)
		rest = rest[size:]
		if operation.Flags&wire.FlagCounted == 0 {
			r.offeredCount++
		}
		if operation.Flags&wire.FlagChained == 0 {
			refusal = r.getRefusal(&request, &operation, response.Time)
		}
		result := wire.Result{Sequence: operation.Sequence, Status: refusal}
		switch refusal {
		case 0:
			result = r.applyOnce(request.Session, &operation)
		case wire.StatusRedirect:
			redirectedKeys = append(redirectedKeys, operation.Key)
			if r.redirectsWithNeighbors {
				redirectedKeys = r.appendNewerStarts(redirectedKeys, operation.Generation)
			}
		}
		response.Results = result.Append(response.Results)
	}
	if len(redirectedKeys) > 0 {
		response.Routes, _ = proto.Marshal(newRouteSet(r.routes, redirectedKeys))
	}
	switch {
	case len(response.Results) == 0 || r.dropResponses:
	case r.responseDelay > 0:
		r.world.After(r.responseDelay, func() { conn.Send(transport.KindData, response.Append(nil)) })
	default:
		conn.Send(transport.KindData, response.Append(nil))
	}
}

func (f *fakeCluster) appendNewerStarts(keys [][]byte, generation keyspace.Generation) [][]byte {
	for route := range f.routes.All() {
		isNewer := route.Generation > generation || route.Generation == generation && !route.IsMoving()
		if isNewer && !slices.ContainsFunc(keys, route.Contains) {
			keys = append(keys, route.Start)
		}
	}
	return keys
}

func (r *fakeReplica) getRefusal(request *wire.Request, operation *wire.Operation, now int64) wire.Status {
	route, _ := r.routes.Find(operation.Key)
	switch idStartTime := request.Session.StartTime; {
	case request.Group != r.group:
		return wire.StatusWrongGroup
	case r.leaders[r.group] != r.address:
		return wire.StatusNotLeader
	case route.ServingGroup() != r.group || operation.Generation < route.Generation:
		return wire.StatusRedirect
	case operation.Opcode.IsWrite() && (idStartTime <= r.sessionFloor || idStartTime > now+time.Minute.Milliseconds()):
		return wire.StatusSessionExpired
	case r.refuse != nil:
		return r.refuse(r.group, operation)
	}
	return 0
}

func (f *fakeCluster) applyOnce(session wire.SessionID, operation *wire.Operation) wire.Result {
	id := attemptID{session, operation.Sequence}
	if operation.Sequence < f.watermarks[session] {
		return wire.Result{Sequence: operation.Sequence, Status: wire.StatusUnknown}
	}
	if _, isDuplicate := f.results[id]; !isDuplicate {
		f.counters[string(operation.Key)] += operation.Delta
		f.results[id] = wire.Result{
			Sequence: operation.Sequence, Status: wire.StatusOK,
			Value: append(strconv.AppendInt(nil, f.counters[string(operation.Key)], 10), make([]byte, f.valuePadding)...),
		}
	}
	return f.results[id]
}

// testClient submits increments and records their outcomes.
type testClient struct {
	*Engine
	cluster *fakeCluster
	process *simworld.Process
	// outcomes is indexed by token.
	outcomes     []*outcome
	pendingCount int
}

type outcome struct {
	key       string
	startTime time.Duration
	latency   time.Duration
	value     string
	err       error
	isDone    bool
}

func (f *fakeCluster) newClient(maxPendingBytes int) *testClient {
	process := f.world.NewProcess("client", transport.RoleWrite)
	engine := New(Config{
		Platform: process, Network: process, Endpoints: []string{"catalog"}, MaxPendingBytes: maxPendingBytes,
	})
	return &testClient{Engine: engine, cluster: f, process: process}
}

// submitChain submits length increments of key with a timeout of one second.
func (c *testClient) submitChain(key string, length int) []*outcome {
	firstToken := len(c.outcomes)
	var operations []wire.Operation
	for range length {
		operations = append(operations, wire.Operation{
			Opcode: wire.OpIncrement, Key: []byte(key), Options: wire.Options{Delta: 1},
		})
		c.outcomes = append(c.outcomes, &outcome{key: key, startTime: c.cluster.world.Now()})
	}
	c.pendingCount += length
	require.NoError(c.cluster.t,
		c.SubmitChain(operations, c.process.Monotonic()+time.Second, c.recordOutcome, uint64(firstToken)))
	return c.outcomes[firstToken:]
}

func (c *testClient) submitIncrement(key string) *outcome { return c.submitChain(key, 1)[0] }

func (c *testClient) submitAs(caller *Caller, operation wire.Operation, timeout time.Duration) *outcome {
	submitted := &outcome{key: string(operation.Key), startTime: c.cluster.world.Now()}
	c.outcomes = append(c.outcomes, submitted)
	c.pendingCount++
	token := uint64(len(c.outcomes) - 1)
	require.NoError(c.cluster.t, caller.Submit(&operation, c.process.Monotonic()+timeout, c.recordOutcome, token))
	return submitted
}

func (c *testClient) recordOutcome(token uint64, result *wire.Result, err error) {
	o := c.outcomes[token]
	require.False(c.cluster.t, o.isDone, "second callback for token %d", token)
	o.isDone = true
	o.err = err
	o.latency = c.cluster.world.Now() - o.startTime
	if err == nil {
		o.value = string(result.Value)
	}
	c.pendingCount--
}

func (c *testClient) waitForOutcomes() {
	require.True(c.cluster.t,
		c.cluster.world.RunUntil(func() bool { return c.pendingCount == 0 }, time.Second+2*tickInterval))
}

func (c *testClient) runIncrement(key string) *outcome {
	o := c.submitIncrement(key)
	c.waitForOutcomes()
	return o
}

// newConnectedClient returns a client that has the route and the leader of the key "warm".
func (f *fakeCluster) newConnectedClient() *testClient {
	c := f.newClient(0)
	require.NoError(f.t, c.runIncrement("warm").err)
	return c
}
