package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testTimeout = 20 * time.Second

// recorder collects a connection's events.
type recorder struct {
	frames chan []byte
	closed chan error
}

func newRecorder() *recorder {
	return &recorder{make(chan []byte, 4096), make(chan error, 1024)}
}

func (r *recorder) HandleFrame(_ Conn, _ Kind, payload []byte) error {
	r.frames <- bytes.Clone(payload)
	return nil
}

func (r *recorder) HandleClose(_ Conn, cause error) { r.closed <- cause }

func receive[T any](t *testing.T, events chan T) (event T) {
	t.Helper()
	select {
	case event = <-events:
	case <-time.After(testTimeout):
		t.Fatalf("no event within %s", testTimeout)
	}
	return event
}

func listen(t *testing.T, network *TCP, handler Handler) string {
	listener, err := network.Listen("127.0.0.1:0", handler)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	return listener.(*tcpListener).socket.Addr().String()
}

func TestFramesOfAllSizesArriveInOrder(t *testing.T) {
	server := newRecorder()
	conn := newSecureTCP(RoleNode).Dial(listen(t, newSecureTCP(RoleNode), server), newRecorder())
	sizes := []int{0, 1, minBufferSize - frameHeaderSize, minBufferSize, 9 << 20, 3, maxReadAheadSize, 0}
	for index, size := range sizes {
		require.True(t, conn.Send(KindData, bytes.Repeat([]byte{byte(index)}, size)))
	}
	for index, size := range sizes {
		require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, size), receive(t, server.frames)), "frame %d", index)
	}
	conn.Close()
	require.Error(t, receive(t, server.closed))
	require.False(t, conn.Send(KindData, nil))
}

func TestClientFrameAboveLimitClosesConnection(t *testing.T) {
	server := newRecorder()
	address := listen(t, newSecureTCP(RoleNode), server)
	newSecureTCP(RoleWrite).Dial(address, newRecorder()).Send(KindData, make([]byte, MaxClientFrameSize+1))
	require.ErrorContains(t, receive(t, server.closed), "the limit is")
	require.Empty(t, server.frames)
}

func TestMuxRefusesNodeFramesFromClients(t *testing.T) {
	var mux Mux
	server := newRecorder()
	mux.Register(KindRaft, RoleNode, server)
	newSecureTCP(RoleAdmin).Dial(listen(t, newSecureTCP(RoleNode), &mux), newRecorder()).Send(KindRaft, []byte("vote"))
	require.ErrorContains(t, receive(t, server.closed), "requires role node")
	require.Empty(t, server.frames)
}

func TestClientStaysWithItsFirstCluster(t *testing.T) {
	first := newSecureTCP(RoleNode)
	second := newSecureTCP(RoleNode)
	first.SetClusterID(1)
	second.SetClusterID(2)
	network := newSecureTCP(RoleWrite)
	server := newRecorder()
	client := newRecorder()
	network.Dial(listen(t, first, server), newRecorder()).Send(KindData, nil)
	receive(t, server.frames)
	network.Dial(listen(t, second, server), client).Send(KindData, nil)
	cause := receive(t, client.closed)
	require.ErrorIs(t, cause, ErrRejected)
	require.ErrorIs(t, cause, ErrNotConnected)
	require.Empty(t, server.frames)
}

func TestIsolationHoldsNodeFramesOnly(t *testing.T) {
	network := newSecureTCP(RoleNode)
	server := newRecorder()
	var faults LinkFaults
	network.SetLinkFaults(&faults)
	address := listen(t, network, server)
	faults.Set(LinkFault{AffectsNodes: true, BlocksInbound: true, BlocksOutbound: true})
	newSecureTCP(RoleNode).Dial(address, newRecorder()).Send(KindRaft, []byte("node"))
	time.Sleep(50 * time.Millisecond)
	newSecureTCP(RoleWrite).Dial(address, newRecorder()).Send(KindData, []byte("client"))
	require.Equal(t, "client", string(receive(t, server.frames)))
	faults.Set()
	require.Equal(t, "node", string(receive(t, server.frames)))
}

func TestOutboundFaultsKeepTheOrderOfFrames(t *testing.T) {
	const delay = 50 * time.Millisecond
	server := newRecorder()
	network := newSecureTCP(RoleNode)
	var faults LinkFaults
	network.SetLinkFaults(&faults)
	conn := network.Dial(listen(t, newSecureTCP(RoleNode), server), newRecorder())
	faults.Set(LinkFault{AffectsClients: true, NodeNames: []string{"other"}, BlocksOutbound: true})
	conn.Send(KindRaft, []byte("unaffected"))
	require.Equal(t, "unaffected", string(receive(t, server.frames)))

	startTime := time.Now()
	faults.Set(LinkFault{AffectsNodes: true, Delay: delay})
	conn.Send(KindRaft, []byte("delayed"))
	faults.Set()
	conn.Send(KindRaft, []byte("later"))
	require.Equal(t, "delayed", string(receive(t, server.frames)))
	require.GreaterOrEqual(t, time.Since(startTime), delay)
	require.Equal(t, "later", string(receive(t, server.frames)))

	faults.Set(LinkFault{AffectsNodes: true, BlocksOutbound: true})
	conn.Send(KindRaft, []byte("blocked"))
	time.Sleep(delay)
	require.Empty(t, server.frames)
	faults.Set()
	require.Equal(t, "blocked", string(receive(t, server.frames)))
}

func FuzzDeliverFrames(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 1, 'x', 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, stream []byte) {
		handler := &recorder{frames: make(chan []byte, len(stream))}
		reader := frameReader{conn: newTCPConn(newSecureTCP(RoleNode)), handler: handler}
		rest, err := reader.deliverFrames(stream)
		close(handler.frames)
		consumed := frameHeaderSize * int(reader.conn.CountProgress())
		for frame := range handler.frames {
			consumed += frameHeaderSize + len(frame)
		}
		if err == nil {
			require.Len(t, stream, consumed+len(rest))
		}
	})
}
