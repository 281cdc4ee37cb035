package connlimit

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// openSocketPair returns both ends of a loopback connection.
func openSocketPair(t *testing.T) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = client.Close() // The test may have closed either end.
		_ = server.Close()
	})
	return client, server
}

func newTestQueue(t *testing.T) *HandshakeQueue {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	return NewHandshakeQueue(listener)
}

// blockQueue keeps queue from resuming any waiter until the result is called.
func blockQueue(t *testing.T, queue *HandshakeQueue) (unblock func()) {
	_, server := openSocketPair(t)
	started := make(chan struct{})
	released := make(chan struct{})
	queue.AddConnection(server, func(bool) {
		close(started)
		<-released
	})
	<-started
	return func() { close(released) }
}

func TestNewestOpenConnectionStartsFirst(t *testing.T) {
	const connectionCount, abandonedIndex, evictedIndex = addsPerTurn, 1, 2
	queue := newTestQueue(t)
	unblock := blockQueue(t, queue)
	type outcome struct {
		index  int
		isOpen bool
	}
	outcomes := make(chan outcome, connectionCount)
	for index := range connectionCount {
		client, server := openSocketPair(t)
		_, err := client.Write([]byte("unread input"))
		require.NoError(t, err)
		queue.AddConnection(server, func(isOpen bool) { outcomes <- outcome{index, isOpen} })
		switch index {
		case abandonedIndex:
			require.NoError(t, client.Close())
			waitForClose(t, server)
		case evictedIndex:
			require.NoError(t, server.Close())
		}
	}
	unblock()
	var started []int
	for range connectionCount {
		if next := <-outcomes; next.isOpen {
			started = append(started, next.index)
		}
	}
	require.Equal(t, []int{3, 0}, started)
}

func waitForClose(t *testing.T, server net.Conn) {
	probe := waiter{conn: server, resume: func(bool) {}}
	require.Eventually(t, probe.failIfClosed, time.Minute, time.Millisecond)
}

func TestNoHandshakeRunsForAClientThatHasClosed(t *testing.T) {
	queue := newTestQueue(t)
	unblock := blockQueue(t, queue)
	var hasSelectedCertificate atomic.Bool
	config := queue.WrapConfig(&tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		hasSelectedCertificate.Store(true)
		return nil, net.ErrClosed
	}})
	client, server := openSocketPair(t)
	go func() { _ = tls.Client(client, &tls.Config{ServerName: "gateway"}).Handshake() }() // The close ends it.
	result := make(chan error)
	go func() { result <- tls.Server(server, config).Handshake() }()
	require.Eventually(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return len(queue.waiters[stageHello]) == 1
	}, time.Minute, time.Millisecond)
	require.NoError(t, client.Close())
	waitForClose(t, server)
	unblock()
	require.ErrorIs(t, <-result, errClientClosed)
	require.False(t, hasSelectedCertificate.Load())
}
