package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// acknowledgingNetwork answers every operation at once, without a socket.
type acknowledgingNetwork struct{ transport.Network }

type acknowledgingConn struct {
	transport.Conn
	handler        transport.Handler
	frame, results []byte
}

func (acknowledgingNetwork) Dial(_ string, handler transport.Handler) transport.Conn {
	return &acknowledgingConn{handler: handler}
}

func (*acknowledgingConn) QueuedBytes() int { return 0 }
func (*acknowledgingConn) Close()           {}

func (c *acknowledgingConn) Send(kind transport.Kind, frame []byte) bool {
	var request wire.Request
	var operation wire.Operation
	c.frame = c.frame[:0]
	for len(frame) > 0 {
		requestSize, _ := request.Decode(frame)
		frame = frame[requestSize:]
		c.results = c.results[:0]
		for rest := request.Operations; len(rest) > 0; {
			size, _ := operation.Decode(rest)
			c.results = (&wire.Result{Sequence: operation.Sequence, Status: wire.StatusOK}).Append(c.results)
			rest = rest[size:]
		}
		c.frame = (&wire.Response{Session: request.Session, Results: c.results}).Append(c.frame)
	}
	return c.handler.HandleFrame(c, kind, c.frame) == nil
}

// BenchmarkPut measures one core's cost of a 128-byte put over 100 routes, without the network.
func BenchmarkPut(b *testing.B) {
	const concurrency = 1000
	host := platform.New()
	engine := New(Config{Platform: host, Network: acknowledgingNetwork{}})
	defer engine.Close(nil)
	var keys [][]byte
	var table keyspace.Table
	for index := range 100 {
		keys = append(keys, []byte("event/seat/"+strconv.Itoa(100+index)))
		table = table.Replace(newRoute(string(keys[index]), "", 1, keyspace.GroupID(1+index%fakeGroupCount)))
	}
	engine.executor.Submit(func() { engine.applyRoutes(newRouteSet(table, keys)) })

	operation := wire.Operation{Opcode: wire.OpPut, Value: make([]byte, 128)}
	deadline := host.Monotonic() + time.Hour
	done := make(chan error, concurrency)
	var submitNext Callback
	submitNext = func(token uint64, _ *wire.Result, err error) {
		operation.Key = keys[token*37%100]
		if err == nil && token < uint64(b.N) {
			err = engine.Submit(&operation, deadline, submitNext, token+concurrency)
			if err == nil {
				return
			}
		}
		done <- err
	}
	b.ReportAllocs()
	b.ResetTimer()
	engine.executor.Submit(func() {
		for token := range uint64(concurrency) {
			submitNext(token, nil, nil)
		}
	})
	for range concurrency {
		require.NoError(b, <-done)
	}
}

// delayedHandler keeps responses until the benchmark delivers them.
type delayedHandler struct {
	transport.Handler
	responses *fifo[delayedResponse]
}

type delayedResponse struct {
	handler transport.Handler
	frame   []byte
}

func (h delayedHandler) HandleFrame(_ transport.Conn, _ transport.Kind, frame []byte) error {
	h.responses.pushBack(delayedResponse{h.Handler, slices.Clone(frame)})
	return nil
}

// delayingDialer stands for a gateway's hub, so the engine does not linger.
type delayingDialer struct{ responses fifo[delayedResponse] }

func (*delayingDialer) IsLingering() bool { return true }
func (*delayingDialer) CountSenders() int { return 1 }

func (d *delayingDialer) DialReplica(_ keyspace.GroupID, _ string, handler transport.Handler) ReplicaConn {
	return &acknowledgingConn{handler: delayedHandler{handler, &d.responses}}
}

// manualExecutor runs its tasks when the benchmark says so, and has no timers.
type manualExecutor struct {
	platform.Executor
	tasks fifo[func()]
}

func (m *manualExecutor) Submit(task func())                         { m.tasks.pushBack(task) }
func (m *manualExecutor) After(time.Duration, func()) platform.Timer { return m }
func (*manualExecutor) Stop()                                        {}

func (m *manualExecutor) runTasks() {
	for m.tasks.getLength() > 0 {
		m.tasks.popFront()()
	}
}

type countingReceiver struct{ successCount int }

func (*countingReceiver) Flush() {}

func (r *countingReceiver) HandleOutcome(_ wire.SessionID, _ uint64, _ *wire.Result, err error) {
	if err == nil {
		r.successCount++
	}
}

// BenchmarkForward measures a gateway's cost of one operation of 100 clients, over 50,000 routes and 200
// groups, with as many operations in flight as 400,000 a second leave in 40 ms. It includes the mock groups.
func BenchmarkForward(b *testing.B) {
	const clientCount, routeCount, groupCount, requestLength, inFlightCount = 100, 50_000, 200, 12, 16_000
	executor := &manualExecutor{}
	dialer := &delayingDialer{}
	receiver := &countingReceiver{}
	engine := New(Config{Platform: platform.New(), Executor: executor, Replicas: dialer})
	engine.resolver.isPrefetchDone.Store(true)
	formatKey := func(index int) string { return fmt.Sprintf("user/%09d", index) }
	for index := range routeCount {
		group := keyspace.GroupID(1 + index*groupCount/routeCount)
		engine.getGroup(group).setAddresses([]string{"leader"})
		engine.routes.merge(newRoute(formatKey(40*index), "", keyspace.Generation(index+1), group))
	}
	var callers []*Caller
	for range clientCount {
		callers = append(callers, engine.NewCaller(receiver))
	}
	random := rand.New(rand.NewPCG(1, 1))
	request := wire.Request{Watermark: 1, Timeout: time.Hour}
	operation := wire.Operation{Key: []byte(formatKey(0))}
	value := make([]byte, 128)
	b.ResetTimer()
	for requestCount := 0; receiver.successCount < b.N; requestCount++ {
		request.Session.Random = uint64(1 + requestCount%clientCount)
		request.Operations = request.Operations[:0]
		for index := range requestLength {
			operation.Sequence++
			operation.Opcode = []wire.Opcode{wire.OpGet, wire.OpPut}[index%2]
			operation.Value = value[:index%2*len(value)]
			operation.Key = strconv.AppendInt(operation.Key[:len("user/00")], 1e6+random.Int64N(1e6), 10)
			operation.Key[len("user/00")] -= byte(random.IntN(2))
			request.Operations = operation.Append(request.Operations)
		}
		if _, err := callers[requestCount%clientCount].Forward(&request, getLogin(true), nil); err != nil {
			b.Fatal(err)
		}
		executor.runTasks()
		for dialer.responses.getLength() > inFlightCount {
			response := dialer.responses.popFront()
			_ = response.handler.HandleFrame(nil, transport.KindData, response.frame)
		}
		executor.runTasks()
	}
}
