package transport

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A holder of the budget is stalled if it receives less than minCheckBytes in a stallCheckInterval. It
	// is closed at once if others wait for the budget, and otherwise after largeFrameTimeout.
	stallCheckInterval = 400 * time.Millisecond
	minCheckBytes      = 1 << 10
	largeFrameTimeout  = 10 * time.Second
	// A frame is slow if, at its rate in the last stallCheckInterval, it needs over maxRemainingTime more.
	maxRemainingTime = time.Second
)

var errFrameStalled = errors.New("the peer has stopped sending within a large frame")

// frameBudget is the memory for the large frames that the clients of one listener are sending.
type frameBudget struct {
	bytes       *semaphore.Weighted
	waiterCount atomic.Int32
	// unreservedBytes is the size of the buffers in which other incomplete frames wait for their sockets.
	unreservedBytes atomic.Int64
	// slowFrames is the budget to which slow frames move, so that the others do not wait for them. It is nil in that
	// budget, whose holders wait for no other reservation, so the move cannot deadlock.
	slowFrames *frameBudget
}

// frameReservation is one frame's part of a frameBudget. Its methods belong to the connection's goroutine.
type frameReservation struct {
	budget    *frameBudget
	size      int64
	stopWatch context.CancelFunc
	// isSlow is set once the frame should move to budget.slowFrames.
	isSlow atomic.Bool
}

// shrinkTo keeps at most size bytes, and stops closing the connection for a stall.
func (r *frameReservation) shrinkTo(size int64) {
	r.stopWatch()
	size = min(size, r.size)
	r.budget.bytes.Release(r.size - size)
	r.size = size
}

func newFrameBudget() *frameBudget {
	slowFrames := &frameBudget{bytes: semaphore.NewWeighted(largeFrameBudget)}
	return &frameBudget{bytes: semaphore.NewWeighted(largeFrameBudget), slowFrames: slowFrames}
}

// getMaxUnreservedSize returns the largest frame that needs no reservation. It shrinks once such frames take as
// much memory as the budget.
func (b *frameBudget) getMaxUnreservedSize() int {
	if b != nil && b.unreservedBytes.Load() > largeFrameBudget {
		return minBufferSize - frameHeaderSize
	}
	return minLargeFrameSize
}

// reserveBytes waits for size bytes. It then closes conn if that stalls within its next missingSize bytes.
func (b *frameBudget) reserveBytes(conn *tcpConn, size, missingSize int64) (*frameReservation, error) {
	if !b.bytes.TryAcquire(size) {
		b.waiterCount.Add(1)
		defer b.waiterCount.Add(-1)
		if err := b.bytes.Acquire(conn.lifetime, size); err != nil {
			return nil, err
		}
	}
	watch, stopWatch := context.WithCancel(conn.lifetime)
	reservation := &frameReservation{budget: b, size: size, stopWatch: stopWatch}
	go b.watchHolder(watch, conn, conn.receivedBytes.Load()+uint64(missingSize), &reservation.isSlow)
	return reservation, nil
}

// watchHolder counts checks and not time, so that a pause of this process closes no connection. It counts
// the bytes of the socket, because TLS returns none until a whole record has arrived.
func (b *frameBudget) watchHolder(watch context.Context, conn *tcpConn, frameEnd uint64, isSlow *atomic.Bool) {
	const step = stallCheckInterval / 8
	receivedBytes := conn.socket.receivedBytes.Load()
	intervalStartBytes := receivedBytes
	for stallTime, elapsedTime := step, step; ; stallTime, elapsedTime = stallTime+step, elapsedTime+step {
		select {
		case <-watch.Done():
			return
		case <-time.After(step):
		}
		missingSize := frameEnd - min(frameEnd, conn.receivedBytes.Load())
		total := conn.socket.receivedBytes.Load()
		if total-receivedBytes >= minCheckBytes || missingSize == 0 {
			receivedBytes = total
			stallTime = 0
		}
		if b.slowFrames != nil && elapsedTime%stallCheckInterval == 0 {
			isSlow.Store(missingSize > (total-intervalStartBytes)*uint64(maxRemainingTime)/uint64(stallCheckInterval))
			intervalStartBytes = total
		}
		if stallTime >= largeFrameTimeout || stallTime >= stallCheckInterval && b.waiterCount.Load() > 0 {
			conn.cancel(errFrameStalled)
		}
	}
}
