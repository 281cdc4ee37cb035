package transport

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// echoServer returns each frame. It stops receiving at an empty frame, and reports that connection.
type echoServer struct {
	*recorder
	stopped chan Conn
}

func newEchoServer() echoServer { return echoServer{newRecorder(), make(chan Conn, 16)} }

func (s echoServer) HandleFrame(conn Conn, kind Kind, payload []byte) error {
	conn.Send(kind, payload)
	if len(payload) == 0 {
		conn.SetReceiving(false)
		s.stopped <- conn
	}
	return nil
}

func TestManyClientsGetTheirOwnFrames(t *testing.T) {
	server := newEchoServer()
	address := listen(t, newSecureTCP(RoleNode), server)
	sizes := []int{1, minLargeFrameSize - frameHeaderSize, 2, minLargeFrameSize + 1, 3}
	clients := make([]*recorder, 40)
	for index := range clients {
		clients[index] = newRecorder()
		conn := newSecureTCP(RoleWrite).Dial(address, clients[index])
		defer conn.Close()
		for _, size := range sizes {
			conn.Send(KindData, bytes.Repeat([]byte{byte(index)}, size))
		}
	}
	for index, client := range clients {
		for _, size := range sizes {
			require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, size), receive(t, client.frames)))
		}
	}
}

func TestSlowClientDelaysNoOtherClient(t *testing.T) {
	const frameCount, frameSize = 32, 1 << 20
	server := newEchoServer()
	slow := newRecorder()
	prompt := newRecorder()
	address := listen(t, newSecureTCP(RoleNode), server)
	slowConn := newSecureTCP(RoleWrite).Dial(address, slow)
	slowConn.SetReceiving(false)
	for index := range frameCount {
		slowConn.Send(KindData, bytes.Repeat([]byte{byte(index)}, frameSize))
	}
	slowConn.Send(KindData, nil)
	slowConn.Send(KindData, []byte("after"))
	stopped := receive(t, server.stopped)
	require.Positive(t, stopped.QueuedBytes())
	for range 16 {
		newSecureTCP(RoleWrite).Dial(address, prompt).Send(KindData, []byte("prompt"))
		require.Equal(t, "prompt", string(receive(t, prompt.frames)))
	}

	slowConn.SetReceiving(true)
	for index := range frameCount {
		require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, frameSize), receive(t, slow.frames)), "frame %d", index)
	}
	require.Empty(t, receive(t, slow.frames))
	require.Empty(t, slow.frames, "the server has stopped receiving")
	stopped.SetReceiving(true)
	require.Equal(t, "after", string(receive(t, slow.frames)))
	slowConn.Send(KindData, []byte("last"))
	require.Equal(t, "last", string(receive(t, slow.frames)))
}

// blockingServer reports each frame's size, and returns from HandleFrame when the test permits it.
type blockingServer struct {
	*recorder
	sizes   chan int
	permits chan struct{}
}

func (s blockingServer) HandleFrame(_ Conn, _ Kind, payload []byte) error {
	s.sizes <- len(payload)
	if len(payload) > minLargeFrameSize {
		<-s.permits
	}
	return nil
}

func TestLargeFramesShareABudget(t *testing.T) {
	const clientCount, budgetCount = 12, largeFrameBudget / MaxClientFrameSize
	server := blockingServer{newRecorder(), make(chan int, clientCount), make(chan struct{})}
	address := listen(t, newSecureTCP(RoleNode), server)
	for range clientCount {
		newSecureTCP(RoleWrite).Dial(address, newRecorder()).Send(KindData, make([]byte, MaxClientFrameSize))
	}
	for range budgetCount {
		require.Equal(t, MaxClientFrameSize, receive(t, server.sizes))
	}
	time.Sleep(50 * time.Millisecond)
	newSecureTCP(RoleWrite).Dial(address, newRecorder()).Send(KindData, []byte("x"))
	require.Equal(t, 1, receive(t, server.sizes), "only a small frame passes a full budget")
	close(server.permits)
	for range clientCount - budgetCount {
		require.Equal(t, MaxClientFrameSize, receive(t, server.sizes))
	}
}

func TestEitherSideClosesClientConnection(t *testing.T) {
	server := newEchoServer()
	client := newRecorder()
	address := listen(t, newSecureTCP(RoleNode), server)
	newSecureTCP(RoleWrite).Dial(address, client).Send(KindData, nil)
	receive(t, server.stopped).Close()
	require.ErrorIs(t, receive(t, server.closed), ErrClosed)
	require.Error(t, receive(t, client.closed))

	client = newRecorder()
	conn := newSecureTCP(RoleWrite).Dial(address, client)
	conn.Send(KindData, []byte("hello"))
	receive(t, client.frames)
	conn.Close()
	require.ErrorIs(t, receive(t, server.closed), io.EOF)
}
