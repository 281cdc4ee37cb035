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
)

var errFrameStalled = errors.New("the peer has stopped sending within a large frame")

// frameBudget is the memory for the large frames that the clients of one listener are sending.
type frameBudget struct {
	bytes       *semaphore.Weighted
	waiterCount atomic.Int32
	// unreservedBytes is the size of the buffers in which other incomplete frames wait for their sockets.
	unreservedBytes atomic.Int64
}

func newFrameBudget() *frameBudget {
	return &frameBudget{bytes: semaphore.NewWeighted(largeFrameBudget)}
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
func (b *frameBudget) reserveBytes(conn *tcpConn, size, missingSize int64) (release func(), err error) {
	if !b.bytes.TryAcquire(size) {
		b.waiterCount.Add(1)
		defer b.waiterCount.Add(-1)
		if err := b.bytes.Acquire(conn.lifetime, size); err != nil {
			return nil, err
		}
	}
	reservation, endReservation := context.WithCancel(conn.lifetime)
	go b.watchHolder(reservation, conn, conn.receivedBytes.Load()+uint64(missingSize))
	return func() {
		endReservation()
		b.bytes.Release(size)
	}, nil
}

// watchHolder counts checks and not time, so that a pause of this process closes no connection. It counts
// the bytes of the socket, because TLS returns none until a whole record has arrived.
func (b *frameBudget) watchHolder(reservation context.Context, conn *tcpConn, frameEnd uint64) {
	const step = stallCheckInterval / 8
	receivedBytes := conn.socket.receivedBytes.Load()
	for stallTime := step; ; stallTime += step {
		select {
		case <-reservation.Done():
			return
		case <-time.After(step):
		}
		isComplete := conn.receivedBytes.Load() >= frameEnd
		if total := conn.socket.receivedBytes.Load(); total-receivedBytes >= minCheckBytes || isComplete {
			receivedBytes = total
			stallTime = 0
		}
		if stallTime >= largeFrameTimeout || stallTime >= stallCheckInterval && b.waiterCount.Load() > 0 {
			conn.cancel(errFrameStalled)
		}
	}
}
