package transport

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/connlimit"
)

// connectAndEcho returns the events of a new connection that has made one round trip.
func connectAndEcho(t *testing.T, role Role, address string) *recorder {
	client := newRecorder()
	conn := newSecureTCP(role).Dial(address, client)
	t.Cleanup(conn.Close)
	conn.Send(KindData, []byte("echo"))
	require.Equal(t, "echo", string(receive(t, client.frames)))
	return client
}

func TestSurplusClientIsRefusedBeforeItSendsAndANodeIsNot(t *testing.T) {
	network := newSecureTCP(RoleNode)
	network.SetClientLimiter(connlimit.New(1, time.Hour))
	address := listen(t, network, newEchoServer())
	connectAndEcho(t, RoleWrite, address)
	surplus := newRecorder()
	newSecureTCP(RoleWrite).Dial(address, surplus).Send(KindData, []byte("echo"))
	cause := receive(t, surplus.closed)
	require.ErrorIs(t, cause, ErrTooManyConnections)
	require.ErrorIs(t, cause, ErrNotConnected)
	require.NotErrorIs(t, cause, ErrRejected)
	connectAndEcho(t, RoleNode, address)
}

func TestRefusedClientDoesNotRepeatItsHandshakeAtOnce(t *testing.T) {
	network := newSecureTCP(RoleNode)
	dialer := newSecureTCP(RoleWrite)
	limiter := connlimit.New(0, 0)
	network.SetClientLimiter(limiter)
	address := listen(t, network, newEchoServer())
	dialCount := 0
	for limiter.GetStats().RefusedCount < 2 {
		client := newRecorder()
		dialer.Dial(address, client)
		require.ErrorIs(t, receive(t, client.closed), ErrTooManyConnections)
		dialCount++
		require.Less(t, dialCount, 10_000, "the dialer must try again after fullPeerDelay")
		time.Sleep(time.Millisecond)
	}
	require.Greater(t, dialCount, 2)
}

func TestIdleClientYieldsToANewOne(t *testing.T) {
	network := newSecureTCP(RoleNode)
	network.SetClientLimiter(connlimit.New(2, 0))
	address := listen(t, network, newEchoServer())
	active := newRecorder()
	conn := newSecureTCP(RoleWrite).Dial(address, active)
	defer conn.Close()
	conn.Send(KindData, []byte("first"))
	receive(t, active.frames)
	idle := connectAndEcho(t, RoleWrite, address)
	conn.Send(KindData, []byte("second"))
	receive(t, active.frames)
	connectAndEcho(t, RoleWrite, address)
	require.Error(t, receive(t, idle.closed))
	require.Empty(t, active.closed)
}

func TestLimitsFollowTheDescriptorLimit(t *testing.T) {
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	network := newSecureTCP(RoleNode)
	require.Equal(t, 384, network.clients.GetStats().MaxCount)

	// Sockets that never start a handshake fill its 128 slots, and then yield to a real client.
	listener, err := network.Listen("127.0.0.1:0", newEchoServer())
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	address := listener.(*tcpListener).socket.Addr().String()
	for range 150 {
		silent, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, silent.Close()) })
	}
	connectAndEcho(t, RoleWrite, address)
	stats := listener.(*tcpListener).handshakes.GetStats()
	require.Equal(t, 128, stats.MaxCount)
	require.Positive(t, stats.EvictedCount)
}
