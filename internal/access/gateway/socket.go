package gateway

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// rawSocket is a TCP connection whose reads can be non-blocking. TLS returns one record for each read and buffers
// the others, so only a read through it shows whether input is waiting.
type rawSocket struct {
	net.Conn
	descriptor          syscall.RawConn
	readCall, writeCall socketCall
	receiver            transport.Receiver
	// While keepsUnsent is set, Write never blocks. unsent has what the socket has not taken, for the next Write.
	keepsUnsent bool
	unsent      []byte
	hasUnsent   atomic.Bool
	// writer is nil unless it is writing.
	writer *replyWriter
	clock  platform.Platform
	stats  *infoStats
	// While isNonblocking is set, Read ignores the deadline, and returns os.ErrDeadlineExceeded instead of waiting.
	isNonblocking bool
	// wasEmptied is set if the last Read has left nothing in the socket. With isKnownEmpty, a nonblocking one trusts it.
	wasEmptied, isKnownEmpty bool
	// readTime is the monotonic time at which Read last returned data, or 0.
	readTime time.Duration
	// sharedReadTime is readTime for a blocked write, during which another goroutine reads.
	sharedReadTime atomic.Int64
	// isDiscarding is set once an abort reads from Conn. Read then reports the end of the input.
	isDiscarding atomic.Bool
	// writeEndTime is the monotonic time at which Write last succeeded, or 0.
	writeEndTime atomic.Int64
}

// socketCall is the arguments and results of one system call. Its functions are bound once, so none allocates.
type socketCall struct {
	buffer []byte
	size   int
	err    error
	run    func(descriptor uintptr)
	// runUntilReady is run for [syscall.RawConn.Read].
	runUntilReady func(descriptor uintptr) bool
}

// initialize accepts a nil conn, and one without a descriptor, whose Read and Write then stay as they are.
func (s *rawSocket) initialize(conn net.Conn) {
	s.Conn = conn
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		s.descriptor, _ = socket.SyscallConn() // It fails only for a nil connection.
	}
	read := &s.readCall
	s.useDescriptor(func(descriptor uintptr) { s.receiver.Initialize(int(descriptor)) })
	read.run = func(descriptor uintptr) {
		read.size, s.wasEmptied, read.err = s.receiver.Receive(int(descriptor), read.buffer)
	}
	read.runUntilReady = func(descriptor uintptr) bool {
		read.run(descriptor)
		return !errors.Is(read.err, syscall.EAGAIN)
	}
	write := &s.writeCall
	write.run = func(descriptor uintptr) { write.size = transport.SendWithoutBlocking(int(descriptor), write.buffer) }
}

func (s *rawSocket) Read(buffer []byte) (size int, err error) {
	switch {
	case s.isDiscarding.Load():
		err = io.EOF
	case s.descriptor == nil:
		size, err = s.Conn.Read(buffer)
	case s.isNonblocking && s.isKnownEmpty:
		err = os.ErrDeadlineExceeded
	case len(buffer) > 0:
		size, err = s.receive(buffer)
	}
	if size > 0 {
		s.readTime = s.clock.Monotonic()
		s.sharedReadTime.Store(int64(s.readTime))
		s.stats.inputBytes.Add(uint64(size))
	}
	return size, err
}

func (s *rawSocket) receive(buffer []byte) (size int, err error) {
	call := &s.readCall
	call.buffer = buffer
	if s.isNonblocking {
		err = s.descriptor.Control(call.run)
	} else {
		err = s.descriptor.Read(call.runUntilReady)
	}
	call.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case call.err == nil && call.size == 0:
		return 0, io.EOF
	case call.err == nil:
		return call.size, nil
	case errors.Is(call.err, syscall.EAGAIN):
		return 0, os.ErrDeadlineExceeded
	}
	return 0, call.err
}

// Write needs no deadline and no timer for what the socket takes at once.
func (s *rawSocket) Write(buffer []byte) (size int, err error) {
	rest := buffer
	if len(s.unsent) > 0 {
		rest = slices.Concat(s.unsent, buffer)
		s.unsent = nil
		s.hasUnsent.Store(s.keepsUnsent)
	} else {
		rest = rest[s.send(rest):]
	}
	switch {
	case len(rest) == 0:
	case s.keepsUnsent:
		s.unsent = bytes.Clone(rest)
		s.hasUnsent.Store(true)
	default:
		size, err = s.writeBlocking(rest)
		if err != nil {
			return max(len(buffer)-len(rest)+size, 0), err
		}
	}
	s.stats.outputBytes.Add(uint64(len(buffer)))
	s.writeEndTime.Store(int64(s.clock.Monotonic()))
	return len(buffer), nil
}

// writeBlocking times the writer's output out by itself. A TLS read may wait for this write to send an alert, so the
// goroutine that reads ahead cannot.
func (s *rawSocket) writeBlocking(buffer []byte) (size int, err error) {
	if s.writer == nil {
		return s.Conn.Write(buffer)
	}
	s.writer.prepareBlockingWrite()
	defer func() { _ = s.SetWriteDeadline(time.Time{}) }()
	for {
		_ = s.SetWriteDeadline(time.Now().Add(retentionTime)) // Write reports a failure.
		partSize, err := s.Conn.Write(buffer[size:])
		size += partSize
		if !errors.Is(err, os.ErrDeadlineExceeded) || s.writer.hasTimedOut() {
			return size, err
		}
	}
}

// send returns how much of buffer the socket has taken without blocking.
func (s *rawSocket) send(buffer []byte) (size int) {
	call := &s.writeCall
	call.buffer = buffer
	call.size = 0
	s.useDescriptor(call.run)
	call.buffer = nil
	return call.size
}

// SyscallConn implements [syscall.Conn].
func (s *rawSocket) SyscallConn() (syscall.RawConn, error) {
	return s.Conn.(syscall.Conn).SyscallConn()
}

// hasPeerClosed reports whether the end of the input has arrived, also behind unread bytes.
func (s *rawSocket) hasPeerClosed() (hasClosed bool) {
	s.useDescriptor(func(descriptor uintptr) { hasClosed = pollPeerClose(descriptor) })
	return hasClosed
}

// hasUnreadInput never blocks. Any goroutine may call it.
func (s *rawSocket) hasUnreadInput() (hasInput bool) {
	s.useDescriptor(func(descriptor uintptr) {
		size, _, _ := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK) // A failure has no input.
		hasInput = size > 0
	})
	return hasInput
}

// getInputAge returns the time since the kernel last received input, or 0 if that is unknown.
func (s *rawSocket) getInputAge() (age time.Duration) {
	s.useDescriptor(func(descriptor uintptr) { age = readInputAge(descriptor) })
	return age
}

// getUnacknowledgedSize returns the size of the output in the kernel's send buffer, or 0 if that is unknown.
func (s *rawSocket) getUnacknowledgedSize() (size int) {
	s.useDescriptor(func(descriptor uintptr) { size = readSendQueueSize(descriptor) })
	return size
}

// useDescriptor calls use, unless the gateway has closed the socket.
func (s *rawSocket) useDescriptor(use func(descriptor uintptr)) {
	if s.descriptor != nil {
		_ = s.descriptor.Control(use)
	}
}

// readAvailable fills buffer with the input that has arrived, without waiting. The TLS handshake must be complete.
// A failure of the socket is left for the next blocking read.
func (in *input) readAvailable(buffer []byte) (size int) {
	c := in.connection
	c.rawSocket.isNonblocking = true
	size, _ = io.ReadFull(c.socket, buffer)
	c.rawSocket.isNonblocking = false
	return size
}

// closeSocket ends the output, and discards input until the client closes too or the linger time has passed. During a
// shutdown, input extends that time by up to drainWriteTimeout.
func (c *connection) closeSocket() {
	socket := c.socket
	if c.server.tlsConfig == nil {
		socket = c.rawSocket.Conn
	}
	if c.abort.isStarted() {
		<-c.abort.discardDone
	} else if !c.writer.isBroken && socket.(interface{ CloseWrite() error }).CloseWrite() == nil {
		deadline := time.Now().Add(c.drain.getLingerTime())
		for isSending, limit := true, deadline.Add(drainWriteTimeout); isSending && time.Now().Before(limit); {
			_ = socket.SetReadDeadline(deadline)
			size, err := io.Copy(io.Discard, socket)
			if errors.Is(err, os.ErrDeadlineExceeded) && time.Now().Before(deadline) {
				continue // Shutdown has interrupted the read.
			}
			isSending = size > 0 && c.server.draining.Load()
			deadline = time.Now().Add(lingerTimeout)
		}
	}
	_ = socket.Close()
}
