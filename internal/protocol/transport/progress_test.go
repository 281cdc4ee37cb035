package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startFrame opens a plaintext connection of protocol version, and sends the header of a frame of size bytes.
func startFrame(t *testing.T, address string, version uint16, size int) net.Conn {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	hello := Hello{Role: RoleWrite, Versions: VersionRange{MinProtocolVersion, version}}
	require.NoError(t, writeHello(socket, hello, 0, Credential{}))
	_, err = readHello(socket, &Credential{})
	require.NoError(t, err)
	_, err = socket.Write(appendFrameHeader(nil, KindData, size))
	require.NoError(t, err)
	return socket
}

func TestSlowFrameIsAcknowledged(t *testing.T) {
	const writeCount = 200
	socket := startFrame(t, listen(t, NewTCP(RoleNode, nil), newRecorder()), MinProtocolVersion, writeCount+1)
	for range writeCount {
		_, err := socket.Write([]byte{0})
		require.NoError(t, err)
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
		if size, _ := socket.Read(make([]byte, frameHeaderSize)); size > 0 {
			return
		}
	}
	t.Fatalf("no acknowledgement after %d writes", writeCount)
}

func TestStalledFramesYieldTheBudgetToAWaitingOne(t *testing.T) {
	server := newRecorder()
	address := listen(t, NewTCP(RoleNode, nil), server)
	const holderCount = largeFrameBudget / MaxClientFrameSize
	for range 4 * holderCount {
		startFrame(t, address, ProtocolVersion, MaxClientFrameSize)
	}
	// The timeout alone would take twice as long.
	require.Eventually(t, func() bool { return len(server.closed) > holderCount }, largeFrameTimeout, time.Millisecond)
	NewTCP(RoleWrite, nil).Dial(address, newRecorder()).Send(KindData, make([]byte, 1<<20))
	require.Len(t, receive(t, server.frames), 1<<20)
}

func TestIncompleteSmallFramesShareABudget(t *testing.T) {
	server := newRecorder()
	address := listen(t, NewTCP(RoleNode, nil), server)
	start := make([]byte, minLargeFrameSize-1)
	for range 3 * largeFrameBudget / minLargeFrameSize {
		socket := startFrame(t, address, ProtocolVersion, minLargeFrameSize)
		go func() { _, _ = socket.Write(start) }() // It fails if the listener closes the connection.
	}
	require.Error(t, receive(t, server.closed))
}
