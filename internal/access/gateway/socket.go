package gateway

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// rawSocket is a TCP connection whose reads can be non-blocking. TLS returns one record for each read and buffers
// the others, so only a read through it shows whether input is waiting.
type rawSocket struct {
	net.Conn
	clock platform.Platform
	stats *infoStats
	// While isNonblocking is set, Read ignores the deadline, and returns os.ErrDeadlineExceeded instead of waiting.
	isNonblocking bool
	// readTime is the monotonic time at which Read last returned data, or 0.
	readTime      time.Duration
	receivedBytes int
	// sharedReadTime is readTime for other goroutines.
	sharedReadTime atomic.Int64
	// writeEndTime is the monotonic time at which Write last succeeded, or 0.
	writeEndTime atomic.Int64
}

func (s *rawSocket) Read(buffer []byte) (size int, err error) {
	if s.isNonblocking {
		size, err = s.readNonblocking(buffer)
	} else {
		size, err = s.Conn.Read(buffer)
	}
	if size > 0 {
		s.readTime = s.clock.Monotonic()
		s.sharedReadTime.Store(int64(s.readTime))
		s.receivedBytes += size
		s.stats.inputBytes.Add(uint64(size))
	}
	return size, err
}

func (s *rawSocket) Write(buffer []byte) (size int, err error) {
	size, err = s.Conn.Write(buffer)
	s.stats.outputBytes.Add(uint64(size))
	if err == nil {
		s.writeEndTime.Store(int64(s.clock.Monotonic()))
	}
	return size, err
}

// SyscallConn implements [syscall.Conn].
func (s *rawSocket) SyscallConn() (syscall.RawConn, error) {
	return s.Conn.(syscall.Conn).SyscallConn()
}

func (s *rawSocket) readNonblocking(buffer []byte) (size int, err error) {
	descriptor, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := descriptor.Control(func(number uintptr) { size, err = syscall.Read(int(number), buffer) })
	switch {
	case controlErr != nil:
		return 0, controlErr
	case errors.Is(err, syscall.EAGAIN):
		return 0, os.ErrDeadlineExceeded
	case err != nil:
		return 0, err
	case size == 0:
		return 0, io.EOF
	}
	return size, nil
}

// hasPeerClosed reports whether the end of the input has arrived, also behind unread bytes.
func (s *rawSocket) hasPeerClosed() (hasClosed bool) {
	s.useDescriptor(func(descriptor uintptr) { hasClosed = pollPeerClose(descriptor) })
	return hasClosed
}

// socketState is what the kernel knows of a connection whose output the gateway has not closed.
type socketState struct {
	hasPeerClosed  bool
	isReset        bool
	hasUnreadInput bool
	// hasUnsentOutput includes output that the peer has not acknowledged.
	hasUnsentOutput bool
}

// getState never blocks. Any goroutine may call it.
func (s *rawSocket) getState() (state socketState) {
	s.useDescriptor(func(descriptor uintptr) { state = readSocketState(descriptor) })
	return state
}

// useDescriptor calls use, unless the gateway has closed the socket.
func (s *rawSocket) useDescriptor(use func(descriptor uintptr)) {
	if socket, isSocket := s.Conn.(syscall.Conn); isSocket {
		if descriptor, err := socket.SyscallConn(); err == nil {
			_ = descriptor.Control(use)
		}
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
	if !c.writer.isBroken && socket.(interface{ CloseWrite() error }).CloseWrite() == nil {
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
