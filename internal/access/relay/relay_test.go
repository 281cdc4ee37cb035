package relay

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const testTimeout = time.Minute

// submission is an operation that has reached the gateway's engine.
type submission struct {
	key    string
	answer func(*wire.Result, error)
}

// manualEngine leaves each outcome to the test.
type manualEngine struct {
	dispatch.Submitter
	submissions chan submission
}

func (e manualEngine) Submit(operation *wire.Operation, _ time.Duration, callback dispatch.Callback, token uint64) error {
	e.submissions <- submission{string(operation.Key), func(result *wire.Result, err error) { callback(token, result, err) }}
	return nil
}

type outcome struct {
	revision uint64
	err      error
}

type fixture struct {
	t           *testing.T
	host        platform.Platform
	server      *Server
	listener    io.Closer
	client      *Client
	submissions chan submission
}

func newFixture(t *testing.T, gateway, holder *security.Credentials) *fixture {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, socket.Close())
	f := &fixture{t: t, host: platform.New(), submissions: make(chan submission, 16)}
	f.server = NewServer(f.host, []dispatch.Submitter{manualEngine{submissions: f.submissions}})
	f.listener, err = gateway.NewNetwork(transport.RoleWrite).Listen(socket.Addr().String(), f.server)
	require.NoError(t, err)
	f.client = NewClient(ClientConfig{Platform: f.host, Network: holder.NewNetwork(transport.RoleWrite).NewGatewayNetwork(), Address: socket.Addr().String()})
	t.Cleanup(func() {
		f.client.Close(nil)
		_ = f.listener.Close()
		f.server.Close()
	})
	return f
}

func (f *fixture) submit(opcode wire.Opcode, key string, timeout time.Duration) <-chan outcome {
	done := make(chan outcome, 1)
	require.NoError(f.t, f.client.Submit(&wire.Operation{Opcode: opcode, Key: []byte(key)}, f.host.Monotonic()+timeout, func(_ uint64, result *wire.Result, err error) {
		if err != nil {
			done <- outcome{err: err}
		} else {
			done <- outcome{revision: result.Revision}
		}
	}, 0))
	return done
}

func requireFailure(t *testing.T, done <-chan outcome, expected ...error) {
	t.Helper()
	err := (<-done).err
	for _, target := range expected {
		require.ErrorIs(t, err, target)
	}
}

func TestAnUnansweredOperationDelaysNoOther(t *testing.T) {
	f := newFixture(t, nil, nil)
	slow, fast := f.submit(wire.OpPut, "slow", testTimeout), f.submit(wire.OpPut, "fast", testTimeout)
	first, second := <-f.submissions, <-f.submissions
	require.Equal(t, []string{"slow", "fast"}, []string{first.key, second.key})
	second.answer(&wire.Result{Status: wire.StatusOK, Revision: 2}, nil)
	require.Equal(t, outcome{revision: 2}, <-fast)
	require.False(t, f.server.Drain())
	requireFailure(t, f.submit(wire.OpPut, "late", testTimeout), dispatch.ErrNotApplied, ErrDisconnected)
	first.answer(&wire.Result{Status: wire.StatusOK, Revision: 1}, nil)
	require.Equal(t, outcome{revision: 1}, <-slow)
	require.True(t, f.server.Drain())
}

func TestFailuresKeepTheirOutcomeAndCause(t *testing.T) {
	f := newFixture(t, nil, nil)
	for _, cause := range causes {
		for index, expected := range []error{dispatch.ErrNotApplied, dispatch.ErrUnknownOutcome} {
			done := f.submit(wire.OpPut, "key", testTimeout)
			(<-f.submissions).answer(nil, &dispatch.Error{Cause: fmt.Errorf("%w: detail", cause), Unknown: index == 1})
			requireFailure(t, done, expected, cause)
		}
	}
}

func TestAnUnansweredWriteHasAnUnknownOutcome(t *testing.T) {
	f := newFixture(t, nil, nil)
	write, read := f.submit(wire.OpPut, "write", testTimeout), f.submit(wire.OpGet, "read", testTimeout)
	requireFailure(t, f.submit(wire.OpPut, "expires", 20*time.Millisecond), dispatch.ErrUnknownOutcome, dispatch.ErrTimeout)
	for range 3 {
		<-f.submissions
	}
	require.NoError(t, f.listener.Close())
	requireFailure(t, write, dispatch.ErrUnknownOutcome, ErrDisconnected)
	requireFailure(t, read, dispatch.ErrNotApplied, ErrDisconnected)
	requireFailure(t, f.submit(wire.OpPut, "unsent", testTimeout), dispatch.ErrNotApplied, ErrDisconnected)
	require.Empty(t, f.submissions, "no operation is sent twice")
}

func TestCredentialsAreCheckedInBothDirections(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, security.Create(directory, nil))
	load := func(name string) *security.Credentials {
		credentials, err := security.Load(filepath.Join(directory, name))
		require.NoError(t, err)
		return credentials
	}
	f := newFixture(t, load(security.GatewayFile), load("read.pem"))
	requireFailure(t, f.submit(wire.OpPut, "key", testTimeout), dispatch.ErrNotApplied, dispatch.ErrPermissionDenied)
	read := f.submit(wire.OpGet, "key", testTimeout)
	(<-f.submissions).answer(&wire.Result{Status: wire.StatusOK, Revision: 7}, nil)
	require.Equal(t, outcome{revision: 7}, <-read)

	f = newFixture(t, load("write.pem"), load("write.pem"))
	requireFailure(t, f.submit(wire.OpPut, "key", testTimeout), dispatch.ErrNotApplied, transport.ErrRejected, dispatch.ErrPermissionDenied)
}
