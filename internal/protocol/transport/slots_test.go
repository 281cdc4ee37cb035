package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// kindRecorder reports each frame's kind, and returns from an operation once finished is closed.
type kindRecorder struct {
	*recorder
	kinds    chan Kind
	finished chan struct{}
}

func (r kindRecorder) HandleFrame(_ Conn, kind Kind, _ []byte) error {
	r.kinds <- kind
	if kind == KindData {
		<-r.finished
	}
	return nil
}

func TestOperationsOfNodesShareTheReadSlotsAndRaftDoesNot(t *testing.T) {
	slotCount := max(platform.GetMaxProcessorCount()-1, 1)
	server := kindRecorder{newRecorder(), make(chan Kind, 2*slotCount+1), make(chan struct{})}
	address := listen(t, NewTCP(RoleNode, nil), server)
	for range 2 * slotCount {
		NewTCP(RoleNode, nil).Dial(address, newRecorder()).Send(KindData, nil)
	}
	for range slotCount {
		require.Equal(t, KindData, receive(t, server.kinds))
	}
	time.Sleep(50 * time.Millisecond)
	NewTCP(RoleNode, nil).Dial(address, newRecorder()).Send(KindRaft, nil)
	require.Equal(t, KindRaft, receive(t, server.kinds))
	close(server.finished)
	for range slotCount {
		require.Equal(t, KindData, receive(t, server.kinds))
	}
}

func TestNodePacesItsHandshakesAndWaitsForNoSilentPeer(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, silent.Close()) }()
	const roundCount = 8
	dialer := newSecureTCP(RoleNode)
	dialer.dialerHandshakeTimeout = time.Hour // No timeout of a handshake frees a slot, however slow the host is.
	require.Less(t, roundCount*maxHandshakeSlotTime, handshakeTimeout)
	events := newRecorder()
	dialCount := roundCount * platform.GetMaxProcessorCount()
	startTime := time.Now()
	for range dialCount {
		t.Cleanup(dialer.Dial(silent.Addr().String(), events).Close)
	}
	for range dialCount {
		socket, err := silent.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, socket.Close()) })
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
		_, err = socket.Read(make([]byte, 1))
		require.NoError(t, err, "a handshake waits for the end of another")
	}
	require.GreaterOrEqual(t, time.Since(startTime), (roundCount-1)*maxHandshakeSlotTime)
	require.Empty(t, events.closed, "a handshake has ended before the last one began")
}
