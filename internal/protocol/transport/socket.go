package transport

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
)

// errWouldBlock ends the reads of one wake-up. It is a temporary net.Error, so crypto/tls keeps a partial
// record and stays usable.
const errWouldBlock = syscall.EAGAIN

// retryReadSize is the size from which a read is repeated although it has emptied the socket. More has
// probably arrived while its bytes were handled, and a busy Go process polls the network only every 10 ms.
const retryReadSize = 4 << 10

// socket is the net.Conn beneath TLS, or the whole stream without TLS. During the handshake it is a plain
// blocking connection. Afterwards no call blocks: Read is part of a wake-up, and Write collects bytes
// for sendQueue.flush.
type socket struct {
	net.Conn
	raw         syscall.RawConn
	isStreaming bool
	output      sendQueue
	// receivedBytes counts the bytes of the streaming phase, before TLS has decrypted them.
	receivedBytes atomic.Uint64

	// These belong to the goroutine in runReadLoop.
	descriptor  int
	mayHaveData bool
	receiver    Receiver
}

func newSocket(conn *net.TCPConn) (*socket, error) {
	raw, err := conn.SyscallConn()
	return &socket{Conn: conn, raw: raw}, err
}

// runReadLoop calls readAvailable whenever the socket may have data, until that or the socket fails.
// readAvailable must read until errWouldBlock.
//
// It stays within one RawConn.Read, because each new call would discard a pending readiness event. That
// is why net.Conn must read until EAGAIN, which doubles the system calls for a small frame.
func (s *socket) runReadLoop(readAvailable func() error) error {
	var readError error
	isFirst := true
	waitError := s.raw.Read(func(descriptor uintptr) bool {
		s.descriptor = int(descriptor)
		if isFirst {
			isFirst = false
			s.receiver.Initialize(s.descriptor)
		}
		s.mayHaveData = true
		readError = readAvailable()
		return !errors.Is(readError, errWouldBlock)
	})
	if waitError != nil {
		return waitError
	}
	return readError
}

func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isStreaming {
		return s.Conn.Read(buffer)
	}
	if !s.mayHaveData {
		return 0, errWouldBlock
	}
	for {
		size, isEmpty, err := s.receiver.Receive(s.descriptor, buffer)
		switch {
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			return 0, err
		case size == 0:
			return 0, io.EOF
		default:
			s.mayHaveData = !isEmpty || size >= retryReadSize
			s.receivedBytes.Add(uint64(size))
			return size, nil
		}
	}
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isStreaming {
		return s.Conn.Write(data)
	}
	s.output.appendBytes(data)
	return len(data), nil
}
