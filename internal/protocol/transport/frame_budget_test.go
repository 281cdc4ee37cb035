package transport

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// throttledConn writes minCheckBytes eight times in each stallCheckInterval, and so needs two for a TLS record.
type throttledConn struct{ net.Conn }

func (c throttledConn) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) && err == nil {
		var size int
		size, err = c.Conn.Write(data[writtenSize:min(len(data), writtenSize+minCheckBytes)])
		writtenSize += size
		time.Sleep(stallCheckInterval / 8)
	}
	return writtenSize, err
}

// One sender more than the budget admits waits for it, so a stalled holder would be closed.
func TestSteadySenderIsNotStalled(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	runWithAndWithoutTLS(t, func(t *testing.T, newNetwork func(Role) *TCP) {
		server := newRecorder()
		address := listen(t, newNetwork(RoleNode), server)
		for range largeFrameBudget/MaxClientFrameSize + 1 {
			socket, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			var stream net.Conn = throttledConn{socket}
			if config := newNetwork(RoleWrite).tls; config != nil {
				config.DynamicRecordSizingDisabled = true // As in package security.
				stream = tls.Client(stream, config)
			}
			require.NoError(t, writeHello(stream, NewIdentity(RoleWrite).Hello(), 0, Credential{}))
			_, err = readHello(stream, &Credential{})
			require.NoError(t, err)
			frame := append(appendFrameHeader(nil, KindData, MaxClientFrameSize), make([]byte, 1<<20)...)
			go func() { _, _ = stream.Write(frame) }()
		}
		select {
		case cause := <-server.closed:
			require.Fail(t, "the listener closed a connection that keeps sending", "cause: %v", cause)
		case <-time.After(5 * stallCheckInterval):
		}
	})
}
