package transport

import (
	"bytes"
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pacedStream delivers data at bytesPerSecond, in steps of 100 ms.
type pacedStream struct {
	net.Conn
	conn           *tcpConn
	data           []byte
	bytesPerSecond int
}

func (s *pacedStream) Read(buffer []byte) (int, error) {
	if len(s.data) == 0 {
		return 0, errWouldBlock
	}
	select {
	case <-s.conn.lifetime.Done():
		return 0, context.Cause(s.conn.lifetime)
	case <-time.After(100 * time.Millisecond):
	}
	size := copy(buffer, s.data[:min(len(s.data), s.bytesPerSecond/10)])
	s.data = s.data[size:]
	s.conn.socket.receivedBytes.Add(uint64(size))
	return size, nil
}

// startPacedFrame sends payload to a new reader of budget. The result gets the frame, or is closed after a failure.
func startPacedFrame(t *testing.T, budget *frameBudget, payload []byte, bytesPerSecond int) (*tcpConn, <-chan []byte) {
	return startPacedStream(t, budget, append(appendFrameHeader(nil, KindData, len(payload)), payload...), bytesPerSecond)
}

// startPacedStream is startPacedFrame for an encoded frame, which it does not copy.
func startPacedStream(t *testing.T, budget *frameBudget, frame []byte, bytesPerSecond int) (*tcpConn, <-chan []byte) {
	conn := newTCPConn(newSecureTCP(RoleNode))
	t.Cleanup(func() { conn.cancel(ErrClosed) })
	conn.socket = &socket{}
	conn.largeFrames = budget
	conn.queuedBytes.Store(1) // The reader then sends no progress frames.
	conn.stream = &pacedStream{conn: conn, data: frame, bytesPerSecond: bytesPerSecond}
	handler := &recorder{frames: make(chan []byte, 1)}
	reader := frameReader{conn: conn, handler: handler}
	go func() {
		defer close(handler.frames)
		defer reader.releaseBudget()
		_ = reader.readAvailable()
	}()
	return conn, handler.frames
}

// Each slow client sends a frame of the largest size at 40 KiB/s, which takes two minutes.
func TestSlowFramesLeaveBudgetForAFastOne(t *testing.T) {
	const slowCount = 3 * largeFrameBudget / MaxClientFrameSize
	payload := bytes.Repeat([]byte("0123456"), MaxClientFrameSize/7+1)[:MaxClientFrameSize]
	synctest.Test(t, func(t *testing.T) {
		budget := newFrameBudget()
		var slowFrames []<-chan []byte
		var lastConn *tcpConn
		for range slowCount {
			conn, frames := startPacedFrame(t, budget, payload, 40<<10)
			slowFrames = append(slowFrames, frames)
			lastConn = conn
			time.Sleep(time.Second)
		}
		startTime := time.Now()
		_, fastFrames := startPacedFrame(t, budget, payload, 100<<20)
		require.True(t, bytes.Equal(payload, <-fastFrames))
		require.Less(t, time.Since(startTime), stallCheckInterval)

		lastConn.cancel(ErrClosed) // It waits for the slow budget.
		require.Nil(t, <-slowFrames[slowCount-1])
		for _, frames := range slowFrames[:slowCount-1] {
			require.True(t, bytes.Equal(payload, <-frames))
		}
		require.Greater(t, time.Since(startTime), 6*time.Minute, "over four slow frames were received at a time")
		synctest.Wait()
		require.True(t, budget.bytes.TryAcquire(largeFrameBudget))
		require.True(t, budget.slowFrames.bytes.TryAcquire(largeFrameBudget))
	})
}

func TestNetworkCountsTheProgressOfASlowFrameOnlyFromAClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payload := make([]byte, 100<<10)
		clientConn, clientFrames := startPacedFrame(t, newFrameBudget(), payload, 10<<10)
		nodeConn, nodeFrames := startPacedFrame(t, nil, payload, 10<<10)
		for range 5 {
			previousCount := clientConn.network.CountClientProgress()
			time.Sleep(250 * time.Millisecond)
			require.Greater(t, clientConn.network.CountClientProgress(), previousCount)
		}
		require.Equal(t, payload, <-clientFrames)
		require.Equal(t, payload, <-nodeFrames)
		require.Positive(t, nodeConn.CountProgress())
		require.Zero(t, nodeConn.network.CountClientProgress())
	})
}
