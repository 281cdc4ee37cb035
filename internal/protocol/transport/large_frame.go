package transport

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// largeFrameBudget bounds the buffers of the large frames that a listener's clients are sending.
	largeFrameBudget = 4 * MaxClientFrameSize
	// largeFrameTimeout closes a connection that occupies the budget without completing its frame.
	largeFrameTimeout = 10 * time.Second
)

// largeFrameReceiver receives the client frames that exceed maxReadAheadSize, a few at a time and in
// order of arrival. The others stay in their sockets, so thousands of clients may each send one.
type largeFrameReceiver struct {
	budget  *semaphore.Weighted
	buffers sync.Pool // Of *[]byte.
	// waitingCount is the number of connections that have the start of a large frame.
	waitingCount atomic.Int32
}

func newLargeFrameReceiver() *largeFrameReceiver {
	return &largeFrameReceiver{budget: semaphore.NewWeighted(largeFrameBudget), buffers: sync.Pool{New: func() any { return new([]byte) }}}
}

// startsLargeFrame reports whether rest, which deliverFrames has returned, is an incomplete large frame.
func (c *tcpConn) startsLargeFrame(rest []byte) bool {
	if c.largeFrames == nil || len(rest) < frameHeaderSize {
		return false
	}
	size := int(binary.LittleEndian.Uint32(rest))
	return size > maxReadAheadSize && len(rest) < frameHeaderSize+size
}

// deadlineReader is a socket.
type deadlineReader interface {
	io.Reader
	SetReadDeadline(time.Time) error
}

// receiveLargeFrame reads the remainder of the frame that begins with start, and delivers it.
func (c *tcpConn) receiveLargeFrame(handler Handler, socket deadlineReader, start []byte) error {
	r, size := c.largeFrames, int(binary.LittleEndian.Uint32(start))
	c.waitUntilDeliverable()
	if err := r.budget.Acquire(c.lifetime, int64(size)); err != nil {
		return err
	}
	defer r.budget.Release(int64(size))
	buffer, _ := r.buffers.Get().(*[]byte)
	defer r.buffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], frameHeaderSize+size)[:frameHeaderSize+size]
	_ = socket.SetReadDeadline(time.Now().Add(largeFrameTimeout)) // Read reports a closed socket.
	if _, err := io.ReadFull(socket, (*buffer)[copy(*buffer, start):]); err != nil {
		return err
	}
	_ = socket.SetReadDeadline(time.Time{})
	_, err := c.deliverFrames(handler, *buffer, func() bool { return true })
	return err
}
