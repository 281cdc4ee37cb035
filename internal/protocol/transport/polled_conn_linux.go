package transport

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxPolledBufferSize is the largest buffer that one of thousands of connections keeps for reuse.
	maxPolledBufferSize = 2 * maxReadAheadSize
	// A connection keeps what was read of a large frame while it waits for the budget. So reads are
	// limited to shortReadSize while more than maxReadAheadCount connections wait.
	shortReadSize, maxReadAheadCount = 8 << 10, 16
	// slowResponseTime is a little below Linux's shortest delayed-acknowledgement timeout, 40 ms.
	slowResponseTime = 30 * time.Millisecond
)

// polledConn is a client's connection that a poller reads and writes. Whatever must wait runs on
// other goroutines: stopped delivery, large frames, and writes that the socket cannot take at once.
type polledConn struct {
	*tcpConn
	poller  *poller
	handler Handler
	// descriptor is open until isReleased, which is set under both readMutex and tcpConn.mutex.
	descriptor int
	isReleased bool
	// readTime is poller.now at the last read. It belongs to the poller's goroutine.
	readTime time.Duration
	// stopped tells serve that the poller has left undelivered frames in partial.
	stopped chan struct{}

	// readMutex serializes the handler's calls and guards partial, the bytes not yet delivered.
	readMutex sync.Mutex
	partial   []byte
	// isWaiting is true while the connection counts towards largeFrames.waitingCount.
	isWaiting bool
}

func newPolledConn(conn *tcpConn, owner *poller, handler Handler, descriptor int) *polledConn {
	c := &polledConn{tcpConn: conn, poller: owner, handler: handler, descriptor: descriptor, stopped: make(chan struct{}, 1)}
	conn.writing, conn.requestFlush = false, func() { owner.requestFlush(c) }
	conn.writeDirectly, conn.flushBacklog = c.writeFrame, &owner.flushBacklog
	return c
}

// serve returns after the handler's HandleClose.
func (c *polledConn) serve() {
	for err := c.poller.watch(c, true); c.lifetime.Err() == nil; {
		if err != nil {
			c.cancel(err)
		}
		select {
		case <-c.lifetime.Done():
		case <-c.stopped:
			err = c.resumeDelivery()
		}
	}
	c.readMutex.Lock()
	_ = c.poller.watch(c, false) // Fails if delivery was stopped or the poller has ended.
	c.stopWaiting()
	c.mutex.Lock()
	c.isReleased = true
	c.mutex.Unlock()
	c.readMutex.Unlock()
	_ = unix.Shutdown(c.descriptor, unix.SHUT_RDWR) // Also ends a write on a duplicate descriptor.
	_ = unix.Close(c.descriptor)
	c.handler.HandleClose(c.tcpConn, context.Cause(c.lifetime))
}

// transfer reads or writes a non-blocking socket. It does not tell the scheduler, which would hand
// the processor to another thread during a long copy. A call that would block transfers 0 bytes.
func transfer(call uintptr, descriptor int, data []byte, flags uintptr) (size int, wouldBlock bool, err error) {
	result, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
	switch errno {
	case 0:
		return int(result), false, nil
	case unix.EAGAIN, unix.EINTR:
		return 0, true, nil
	default:
		return 0, false, errno
	}
}

// readAvailable reads once into buffer, and delivers the complete frames.
func (c *polledConn) readAvailable(buffer []byte) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if c.isReleased {
		return
	}
	if c.largeFrames.waitingCount.Load() > maxReadAheadCount {
		buffer = buffer[:shortReadSize]
	}
	size, wouldBlock, err := transfer(unix.SYS_RECVFROM, c.descriptor, buffer, 0)
	if size > 0 {
		c.readTime = c.poller.now
		err = c.deliverReceived(buffer[:size])
	} else if err == nil && !wouldBlock {
		err = io.EOF
	}
	if err != nil {
		c.cancel(err)
		_ = c.poller.watch(c, false) // Keeps the poller from spinning until serve runs.
	}
}

func (c *polledConn) deliverReceived(data []byte) error {
	if len(c.partial) > 0 {
		c.partial = append(c.partial, data...)
		data = c.partial
	}
	isStopped := false
	rest, err := c.deliverFrames(c.handler, data, func() bool {
		isStopped = c.resumed.Load() != nil
		return !isStopped
	})
	if len(rest) < len(data) || len(c.partial) == 0 {
		c.keepPartial(rest)
	}
	if err == nil && (isStopped || c.startsLargeFrame(c.partial)) {
		if c.isWaiting = !isStopped; c.isWaiting {
			c.largeFrames.waitingCount.Add(1)
		}
		err = c.poller.watch(c, false)
		c.stopped <- struct{}{}
	}
	return err
}

func (c *polledConn) keepPartial(rest []byte) {
	if cap(c.partial) > maxPolledBufferSize {
		c.partial = nil
	}
	c.partial = append(c.partial[:0], rest...)
}

// resumeDelivery waits until the stopped frames are delivered, and returns the socket to the poller.
func (c *polledConn) resumeDelivery() error {
	c.readMutex.Lock()
	data := c.partial
	c.readMutex.Unlock() // The poller does not read this connection until watch.
	rest, err := c.deliverFrames(c.handler, data, c.waitUntilDeliverable)
	if err == nil && c.startsLargeFrame(rest) {
		rest, err = nil, c.receiveThroughDuplicate(rest)
	}
	if err != nil {
		return err
	}
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.stopWaiting()
	c.partial = bytes.Clone(rest)
	return c.poller.watch(c, true)
}

func (c *polledConn) stopWaiting() {
	if c.isWaiting {
		c.isWaiting = false
		c.largeFrames.waitingCount.Add(-1)
	}
}

func (c *polledConn) receiveThroughDuplicate(start []byte) error {
	file, err := c.duplicateSocket()
	if err != nil {
		return err
	}
	closeFile := func() { _ = file.Close() }
	defer closeFile()
	defer context.AfterFunc(c.lifetime, closeFile)()
	return c.receiveLargeFrame(c.handler, file, start)
}

// duplicateSocket returns a descriptor for blocking calls, which the runtime's poller waits for.
func (c *polledConn) duplicateSocket() (*os.File, error) {
	duplicate, err := unix.FcntlInt(uintptr(c.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	return os.NewFile(uintptr(duplicate), "socket"), nil
}

// writeFrame writes one frame, and queues what the socket does not take. The caller holds tcpConn.mutex.
func (c *polledConn) writeFrame(kind Kind, payload []byte) {
	if c.isReleased {
		return
	}
	header := appendFrameHeader(c.pending, kind, len(payload))
	size, err := unix.SendmsgBuffers(c.descriptor, [][]byte{header, payload}, nil, nil, unix.MSG_NOSIGNAL)
	if err != nil {
		size = 0 // The next write reports an error that lasts.
	}
	c.queuedBytes.Add(-int64(size))
	if size < len(header)+len(payload) {
		c.pending = slices.Concat(header[min(size, len(header)):], payload[max(size-len(header), 0):])
		c.writing = true
		c.startBlockingWrites()
	}
	c.poller.requestRead() // So that receiving overlaps with the workers that produce large frames.
}

// flush writes the pending frames. A goroutine continues if the socket does not take them all.
func (c *polledConn) flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isReleased {
		return
	}
	size, _, err := transfer(unix.SYS_SENDTO, c.descriptor, c.pending, unix.MSG_NOSIGNAL)
	c.queuedBytes.Add(-int64(size))
	if c.poller.now-c.readTime > slowResponseTime {
		c.delayAcknowledgements()
	}
	switch {
	case err != nil:
		c.cancel(err)
	case size < len(c.pending):
		c.pending = c.pending[size:]
		c.startBlockingWrites()
	case cap(c.pending) > maxPolledBufferSize:
		c.pending, c.writing = nil, false
	default:
		c.pending, c.writing = c.pending[:0], false
	}
}

// delayAcknowledgements makes the next response carry the acknowledgement of its request. After a slow
// response, Linux would send a separate packet, whose cost keeps a saturated node's responses slow.
func (c *polledConn) delayAcknowledgements() {
	var isQuick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(c.descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK,
		uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0) // A failure costs only that packet.
}

// startBlockingWrites writes until nothing is pending. The caller holds tcpConn.mutex.
func (c *polledConn) startBlockingWrites() {
	file, err := c.duplicateSocket()
	if err != nil {
		c.cancel(err)
		return
	}
	go func() {
		c.writeFrames(file)
		_ = file.Close()
	}()
}
