package datapath

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/handoff"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	serverAddress = "leader:1"
	// settleTime lets frames and tasks in flight finish.
	settleTime = 5 * time.Millisecond
)

// leader is a server and a real store of one group. The test plays the log: it decides when entries
// are applied and when quorum rounds end.
type leader struct {
	t        testing.TB
	world    *simworld.World
	process  *simworld.Process
	store    *store.Store
	server   *Server
	status   replication.Status
	index    uint64
	barriers []func(uint64, error)
	pulled   []string
	fetches  []handoff.FetchRequest
}

// newLeader returns the leader of group, which owns nothing.
func newLeader(t testing.TB, group keyspace.GroupID, configure ...func(*Config)) *leader {
	l := &leader{t: t, world: simworld.NewWorld(uint64(group))}
	l.process = l.world.NewProcess("leader", transport.RoleNode)
	var err error
	l.store, err = store.Open(store.Config{
		Platform: l.process, FS: vfs.NewMem(), Directory: "store", Group: group, MemoryBudget: 64 << 20,
		OnOwnershipChange: func(*ownership.State) { l.server.NotifyOwnership() },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, l.store.Close()) })
	config := Config{
		Platform: l.process, Group: group, Store: l.store, Sampler: sampler.New(sampler.Config{}),
		Logger: slog.New(slog.DiscardHandler), QueueBytes: 16 << 20,
		Pull:           func(key []byte) { l.pulled = append(l.pulled, string(key)) },
		Fetch:          func(request handoff.FetchRequest) { l.fetches = append(l.fetches, request) },
		ObserveLatency: func(admission.Class, time.Duration) {}, ObserveClientLatency: func(time.Duration) {},
	}
	for _, change := range configure {
		change(&config)
	}
	l.server = New(config)
	l.server.Start(l)
	l.server.SetLeadership(replication.Leadership{Term: 1, IsLeader: true})
	_, err = l.process.Listen(serverAddress, l.server)
	require.NoError(t, err)
	return l
}

// newOwner returns the leader of group 1, which owns every key at generation 1.
func newOwner(t testing.TB, configure ...func(*Config)) *leader {
	l := newLeader(t, 1, configure...)
	l.applyRoutes(keyspace.Route{ID: 1, Generation: 1, Group: 1})
	return l
}

func (*leader) NotifyProposal()                        {}
func (l *leader) ReadBarrier(done func(uint64, error)) { l.barriers = append(l.barriers, done) }
func (l *leader) CheckLeader()                         {}
func (l *leader) Now() int64                           { return l.process.WallTime().UnixMilli() }
func (l *leader) Status() *replication.Status          { return &l.status }

func (l *leader) apply(proposal replication.Proposal) {
	l.index++
	if entry, isClientEntry := proposal.Tag.(*Entry); isClientEntry {
		entry.MarkCommitted()
	}
	require.NoError(l.t, l.store.Apply(statemachine.Entry{
		Position: statemachine.Position{Index: l.index, Term: 1}, Time: l.Now(), Data: bytes.Clone(proposal.Data),
		Tag: proposal.Tag,
	}))
}

type recordKeeper struct{ releaseRecord []byte }

func (*recordKeeper) Fail(error) {}

func (k *recordKeeper) Complete(releaseRecord []byte, _ error) { k.releaseRecord = releaseRecord }

func (l *leader) applyOwnership(command *pb.OwnershipCommand) (releaseRecord []byte) {
	data, err := store.EncodeOwnershipCommand(command)
	require.NoError(l.t, err)
	var keeper recordKeeper
	l.apply(replication.Proposal{Data: data, Tag: &keeper})
	return keeper.releaseRecord
}

func (l *leader) applyRoutes(routes ...keyspace.Route) {
	update := &pb.RouteUpdate{Version: uint64(routes[0].Generation), Routes: pb.NewRoutes(routes)}
	l.applyOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: update}})
}

func (l *leader) release(route keyspace.Route) (releaseRecord []byte) {
	request := &pb.ReleaseRequest{
		Route: pb.NewRoute(route), Target: &pb.GroupAddresses{Group: uint32(route.Group), Addresses: []string{"target:1"}},
	}
	return l.applyOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Release{Release: request}})
}

func (l *leader) applyEntries() {
	for proposal, found := l.server.TakeProposal(); found; proposal, found = l.server.TakeProposal() {
		l.apply(proposal)
	}
}

func (l *leader) finishRounds(err error) {
	barriers := l.barriers
	l.barriers = nil
	for _, done := range barriers {
		done(1, err)
	}
}

// serve runs the log until the server has nothing left to do.
func (l *leader) serve() {
	for range 4 {
		l.world.RunFor(settleTime)
		l.applyEntries()
		l.finishRounds(nil)
	}
	l.world.RunFor(settleTime)
}

// client records what one connection receives.
type client struct {
	leader       *leader
	process      *simworld.Process
	conn         transport.Conn
	session      wire.SessionID
	timeout      time.Duration
	lastSequence uint64
	results      map[uint64]wire.Result
	lastResponse wire.Response
	isClosed     bool
	// earlierSessions are others that the client has sent, as a gateway does.
	earlierSessions []wire.SessionID
}

func (l *leader) connect(name string, role transport.Role) *client {
	c := &client{
		leader: l, process: l.world.NewProcess(name, role), timeout: time.Second, results: map[uint64]wire.Result{},
	}
	c.session = wire.SessionID{StartTime: l.Now(), Random: c.process.Random()}
	c.conn = c.process.Dial(serverAddress, c)
	l.world.RunFor(settleTime)
	return c
}

func (c *client) HandleClose(transport.Conn, error) { c.isClosed = true }

func (c *client) HandleFrame(_ transport.Conn, _ transport.Kind, payload []byte) error {
	t := c.leader.t
	for _, response := range decodeResponses(t, bytes.Clone(payload)) {
		c.lastResponse = response
		require.Contains(t, append([]wire.SessionID{c.session}, c.earlierSessions...), response.Session)
		for _, result := range decodeResults(t, response.Results) {
			require.Zero(t, c.results[result.Sequence].Status, "an attempt has at most one result")
			c.results[result.Sequence] = result
		}
	}
	return nil
}

func decodeResponses(t testing.TB, frame []byte) (responses []wire.Response) {
	for len(frame) > 0 {
		var response wire.Response
		size, err := response.Decode(frame)
		require.NoError(t, err)
		responses = append(responses, response)
		frame = frame[size:]
	}
	return responses
}

func decodeResults(t testing.TB, encoded []byte) (results []wire.Result) {
	for len(encoded) > 0 {
		var result wire.Result
		size, err := result.Decode(encoded)
		require.NoError(t, err)
		results = append(results, result)
		encoded = encoded[size:]
	}
	return results
}

// newRequest returns a request of group 1 from the session with random, whose operations count from firstSequence.
func (l *leader) newRequest(random, firstSequence uint64, operations ...wire.Operation) *wire.Request {
	session := wire.SessionID{StartTime: simworld.Epoch.UnixMilli(), Random: random}
	request := &wire.Request{Group: 1, Session: session, Watermark: 1, Timeout: time.Minute}
	for index, operation := range operations {
		operation.Sequence = firstSequence + uint64(index)
		operation.Generation = 1
		request.Operations = operation.Append(request.Operations)
	}
	return request
}

// queue sends one request, and returns the sequence of its first operation.
func (c *client) queue(generation keyspace.Generation, operations ...wire.Operation) (firstSequence uint64) {
	request := wire.Request{Group: c.leader.server.config.Group, Session: c.session, Watermark: 1, Timeout: c.timeout}
	for _, operation := range operations {
		c.lastSequence++
		operation.Sequence = c.lastSequence
		operation.Generation = generation
		request.Operations = operation.Append(request.Operations)
	}
	c.conn.Send(transport.KindData, request.Append(nil))
	return c.lastSequence - uint64(len(operations)) + 1
}

// send is queue, and waits until the server has received the request and its refusals are back.
func (c *client) send(generation keyspace.Generation, operations ...wire.Operation) (firstSequence uint64) {
	defer c.leader.world.RunFor(settleTime)
	return c.queue(generation, operations...)
}

// run sends operation at generation 1 and returns its result.
func (c *client) run(operation wire.Operation) wire.Result {
	sequence := c.send(1, operation)
	c.leader.serve()
	return c.results[sequence]
}

// getStatuses returns the statuses from firstSequence on. An unanswered operation has status 0.
func (c *client) getStatuses(firstSequence uint64) (statuses []wire.Status) {
	for sequence := firstSequence; sequence <= c.lastSequence; sequence++ {
		statuses = append(statuses, c.results[sequence].Status)
	}
	return statuses
}

func newGet(key string) wire.Operation { return wire.Operation{Opcode: wire.OpGet, Key: []byte(key)} }

func newPut(key, value string) wire.Operation {
	return wire.Operation{Opcode: wire.OpPut, Key: []byte(key), Value: []byte(value)}
}

func chain(operation wire.Operation) wire.Operation {
	operation.Flags |= wire.FlagChained
	return operation
}
