package dispatch

import (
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
	engine.executor.Submit(func() { engine.learnRoutes(newRouteSet(table, keys)) })

	operation := wire.Operation{Opcode: wire.OpPut, Value: make([]byte, 128)}
	deadline, done := host.Monotonic()+time.Hour, make(chan error, concurrency)
	var submitNext Callback
	submitNext = func(token uint64, _ *wire.Result, err error) {
		if operation.Key = keys[token*37%100]; err == nil && token < uint64(b.N) {
			if err = engine.Submit(&operation, deadline, submitNext, token+concurrency); err == nil {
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
