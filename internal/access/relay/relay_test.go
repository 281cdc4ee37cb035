package relay

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const testTimeout = time.Minute

const scriptedClusterTime = 1_000_000

// scriptedGateway answers empty frames, and leaves each operation to the test.
type scriptedGateway struct {
	world      *simworld.World
	process    *simworld.Process
	client     *Client
	conn       transport.Conn
	requests   []wire.Request
	operations []wire.Operation
}

func newScriptedGateway(t testing.TB) *scriptedGateway {
	g := &scriptedGateway{world: simworld.NewWorld(1)}
	gateway := g.world.NewProcess("gateway", transport.RoleWrite)
	gateway.SetClusterID(1)
	_, err := gateway.Listen("gateway", g)
	require.NoError(t, err)
	g.process = g.world.NewProcess("client", transport.RoleWrite)
	g.client = NewClient(ClientConfig{Platform: g.process, GatewayNetwork: g.process, Gateway: "gateway"})
	return g
}

func (g *scriptedGateway) HandleFrame(conn transport.Conn, _ transport.Kind, frame []byte) error {
	g.conn = conn
	if len(frame) == 0 {
		conn.Send(transport.KindRelay, (&reply{clusterTime: scriptedClusterTime}).appendTo(nil))
	}
	for len(frame) > 0 {
		var request wire.Request
		size, err := request.Decode(frame)
		if err != nil {
			return err
		}
		frame = frame[size:]
		g.requests = append(g.requests, request)
		for rest := request.Operations; len(rest) > 0; rest = rest[size:] {
			var operation wire.Operation
			size, err = operation.Decode(rest)
			if err != nil {
				return err
			}
			g.operations = append(g.operations, operation)
		}
	}
	return nil
}

func (*scriptedGateway) HandleClose(transport.Conn, error) {}

func (g *scriptedGateway) sendReply(sent reply) {
	sent.clusterTime = scriptedClusterTime
	g.conn.Send(transport.KindRelay, sent.appendTo(nil))
	g.world.RunFor(10 * time.Millisecond)
}

func (g *scriptedGateway) failLast(err error) {
	g.sendReply(reply{notices: newFailureNotice(g.operations[len(g.operations)-1].Sequence, err).appendTo(nil)})
}

type outcome struct {
	callCount int
	revision  uint64
	err       error
}

func (g *scriptedGateway) submit(t testing.TB, operation wire.Operation) *outcome {
	submitted := &outcome{}
	callback := func(_ uint64, result *wire.Result, err error) {
		submitted.callCount++
		submitted.err = err
		if err == nil {
			submitted.revision = result.Revision
		}
	}
	require.NoError(t, g.client.Submit(&operation, g.process.Monotonic()+testTimeout, callback, 0))
	g.world.RunFor(10 * time.Millisecond)
	return submitted
}

var testPut = wire.Operation{Opcode: wire.OpPut, Key: []byte("key")}

func TestAnUnansweredOperationDelaysNoOther(t *testing.T) {
	g := newScriptedGateway(t)
	slow := g.submit(t, testPut)
	fast := g.submit(t, testPut)
	result := wire.Result{Sequence: g.operations[1].Sequence, Status: wire.StatusOK, Revision: 2}
	g.sendReply(reply{results: result.Append(nil)})
	require.Equal(t, &outcome{callCount: 1, revision: 2}, fast)
	require.Zero(t, slow.callCount)
	// The later calls take every slot of the table, also that of the slow one.
	for range 2 * minRingSize {
		g.submit(t, testPut)
		g.failLast(&dispatch.Error{Cause: dispatch.ErrDiskFull})
	}
	require.Equal(t, g.operations[0].Sequence, g.requests[len(g.requests)-1].Watermark)
	require.NotNil(t, g.client.calls.findCall(g.operations[0].Sequence))

	g.world.RunFor(testTimeout)
	require.ErrorIs(t, slow.err, dispatch.ErrUnknownOutcome)
	require.ErrorIs(t, slow.err, dispatch.ErrTimeout)
}

func TestFailuresKeepTheirOutcomeAndCause(t *testing.T) {
	g := newScriptedGateway(t)
	for _, cause := range causes[:len(causes)-1] {
		for index, expected := range []error{dispatch.ErrNotApplied, dispatch.ErrUnknownOutcome} {
			submitted := g.submit(t, testPut)
			g.world.RunFor(testTimeout / 2) // Until then an overloaded call is sent again.
			g.failLast(&dispatch.Error{Cause: fmt.Errorf("%w: detail", cause), Unknown: index == 1})
			require.ErrorIs(t, submitted.err, expected)
			require.ErrorIs(t, submitted.err, cause)
			require.ErrorContains(t, submitted.err, "detail")
		}
	}
}

func TestResentWriteKeepsItsIdentityAndItsOpenAttempt(t *testing.T) {
	for cause, expected := range map[error]error{
		dispatch.ErrOverloaded: dispatch.ErrOverloaded, dispatch.ErrSessionExpired: dispatch.ErrResultExpired,
	} {
		g := newScriptedGateway(t)
		idempotent := testPut
		idempotent.IdempotencyKey = []byte("order")
		idempotent.AttemptAge = 1000
		submitted := g.submit(t, idempotent)
		g.world.RunFor(40 * time.Second)
		g.conn.Close()
		g.world.RunFor(time.Second)
		require.Len(t, g.requests, 2)
		require.Equal(t, g.requests[0].Session, g.requests[1].Session)
		require.Equal(t, g.operations[0].Sequence, g.operations[1].Sequence)
		require.Greater(t, g.operations[1].AttemptAge, uint32(41_000))
		g.failLast(&dispatch.Error{Cause: cause})
		require.ErrorIs(t, submitted.err, dispatch.ErrUnknownOutcome)
		require.ErrorIs(t, submitted.err, expected)
	}
}

// Package dispatch checks that the operations of a departed caller give way to others.
func TestCloseOfAClientMarksItsCallerAsDeparted(t *testing.T) {
	world := simworld.NewWorld(1)
	gateway := world.NewProcess("gateway", transport.RoleWrite)
	gateway.SetClusterID(1)
	executor := gateway.NewExecutor("dispatch")
	engine := dispatch.New(dispatch.Config{Platform: gateway, Network: gateway, Executor: executor})
	server := NewServer(ServerConfig{
		Platform: gateway, Network: gateway, Backends: []Backend{{engine, executor}},
		Budget: budget.New(1<<20, engine.GetPendingBytes), Logger: slog.New(slog.DiscardHandler),
	})
	_, err := gateway.Listen("gateway", server)
	require.NoError(t, err)
	process := world.NewProcess("client", transport.RoleWrite)
	client := NewClient(ClientConfig{Platform: process, GatewayNetwork: process, Gateway: "gateway"})
	require.NoError(t, client.Submit(&testPut, process.Monotonic()+testTimeout, func(uint64, *wire.Result, error) {}, 0))
	world.RunFor(100 * time.Millisecond)
	require.Len(t, server.connectionList, 1)
	caller := server.connectionList[0].caller
	require.False(t, caller.HasDeparted())
	process.Kill()
	world.RunFor(100 * time.Millisecond)
	require.True(t, caller.HasDeparted())
}

func TestCredentialsAreCheckedInBothDirections(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, security.Create(directory, nil))
	newNetwork := func(name string) *transport.TCP {
		credentials, err := security.Load(filepath.Join(directory, name))
		require.NoError(t, err)
		return credentials.NewNetwork(transport.RoleWrite)
	}
	host := platform.New()
	logFile, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer func() { require.NoError(t, logFile.Close()) }()
	put := func(gatewayFile, clientFile string) error {
		network := newNetwork(gatewayFile)
		network.SetClusterID(1)
		executor := host.NewExecutor("dispatch")
		engine := dispatch.New(dispatch.Config{Platform: host, Network: network, Executor: executor})
		defer engine.Close(executor.Close)
		listener, err := network.Listen("127.0.0.1:0", NewServer(ServerConfig{
			Platform: host, Network: network, Backends: []Backend{{engine, executor}},
			Budget: budget.New(1<<20, engine.GetPendingBytes), Logger: slog.New(slog.NewTextHandler(logFile, nil)),
		}))
		require.NoError(t, err)
		defer func() { require.NoError(t, listener.Close()) }()
		config := ClientConfig{Platform: host, Gateway: listener.(interface{ Addr() net.Addr }).Addr().String()}
		config.SetNetwork(newNetwork(clientFile))
		client := NewClient(config)
		defer client.Close(nil)
		done := make(chan error, 1)
		callback := func(_ uint64, _ *wire.Result, err error) { done <- err }
		require.NoError(t, client.Submit(&testPut, host.Monotonic()+testTimeout, callback, 0))
		return <-done
	}
	err = put(security.GatewayFile, "read.pem")
	require.ErrorIs(t, err, dispatch.ErrNotApplied)
	require.ErrorIs(t, err, dispatch.ErrPermissionDenied)
	log, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	require.Contains(t, string(log), `"refused an operation" user=read role=read caller=`)
	err = put("write.pem", "write.pem")
	require.ErrorIs(t, err, dispatch.ErrPermissionDenied)
	require.ErrorIs(t, err, transport.ErrRejected)
}

func TestIsGatewayBetter(t *testing.T) {
	for _, test := range []struct {
		groupCount, clientCount uint32
		rate                    float64
		wasBetter, expected     bool
	}{
		{6, 8, 10, false, false},
		{6, 2000, 100, false, true},
		{6, 100, 100, false, false},
		{6, 100, 100, true, true},
		{6, 200, 15_000, true, false},
		{200, 0, 0, false, true},
		{200, 20, 300_000, false, false},
		{200, 20, 300_000, true, true},
	} {
		list := &pb.GatewayList{GroupCount: test.groupCount, ClientCount: test.clientCount}
		require.Equal(t, test.expected, isGatewayBetter(list, test.rate, test.wasBetter), "%+v", test)
	}
}

// FuzzReply checks that each operation ends exactly once, whatever a gateway sends.
func FuzzReply(f *testing.F) {
	for kind := range noticeStages + 2 {
		result := wire.Result{Sequence: 2, Status: wire.StatusOK}
		f.Add(notice{kind: kind, number: 1, detail: []byte{7}}.appendTo(nil), result.Append(nil))
	}
	f.Fuzz(func(t *testing.T, notices, results []byte) {
		g := newScriptedGateway(t)
		first := g.submit(t, testPut)
		second := g.submit(t, testPut)
		g.sendReply(reply{notices: notices, results: results})
		g.client.Close(nil)
		g.world.RunFor(time.Second)
		require.Equal(t, []int{1, 1}, []int{first.callCount, second.callCount})
	})
}

// A gateway answers a transaction on several groups from its route cache, unless it has this flag.
func TestAWriteThatMayHaveAppliedIsResentWithAFlag(t *testing.T) {
	g := newScriptedGateway(t)
	g.submit(t, testPut)
	g.sendReply(reply{notices: notice{kind: noticeRefusal, number: g.operations[0].Sequence}.appendTo(nil)})
	g.conn.Close()
	require.True(t, g.world.RunUntil(func() bool { return len(g.operations) == 3 }, testTimeout))
	require.Equal(t, []wire.Flags{0, 0, wire.FlagCounted},
		[]wire.Flags{g.operations[0].Flags, g.operations[1].Flags, g.operations[2].Flags})
}

func TestAnOperationOfATwoPhaseCommitPassesTheQueue(t *testing.T) {
	g := newScriptedGateway(t)
	g.submit(t, testPut)
	g.client.sender.inFlightLimit = 1
	g.client.sender.refusalTime = g.process.Monotonic()
	g.submit(t, testPut)
	body := wire.Transaction{ID: wire.TransactionID{StartTime: 1}}
	g.submit(t, wire.Operation{Opcode: wire.OpFinish, Value: body.Append(nil)})
	require.Len(t, g.operations, 1)
	g.failLast(&dispatch.Error{Cause: dispatch.ErrDiskFull})
	require.Len(t, g.operations, 2)
	require.Equal(t, wire.OpFinish, g.operations[1].Opcode)
}
