package transport

import (
	"context"
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	maxPollerCount = 8
	maxEventCount  = 128
)

// pollerSet spreads a listener's plaintext client connections over one poller per core.
type pollerSet struct {
	mutex     sync.Mutex
	pollers   [maxPollerCount]*poller
	nextIndex int
}

// serve runs conn on a poller until it closes. It returns false, and has done nothing, if conn needs
// goroutines of its own. The pollers end with lifetime.
func (s *pollerSet) serve(lifetime context.Context, conn *tcpConn, handler Handler) bool {
	socket, isPlaintext := conn.stream.(*net.TCPConn)
	if !isPlaintext {
		return false
	}
	selected, err := s.selectPoller(lifetime)
	if err != nil {
		return false
	}
	descriptor, err := detachSocket(socket)
	if err != nil {
		return false
	}
	newPolledConn(conn, selected, handler, descriptor).serve()
	return true
}

func (s *pollerSet) selectPoller(lifetime context.Context) (selected *poller, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.nextIndex
	s.nextIndex = (index + 1) % min(runtime.NumCPU(), runtime.GOMAXPROCS(0), maxPollerCount)
	if s.pollers[index] == nil {
		s.pollers[index], err = startPoller(lifetime)
	}
	return s.pollers[index], err
}

// detachSocket takes socket out of the runtime's poller, and returns its non-blocking descriptor.
func detachSocket(socket *net.TCPConn) (descriptor int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, controlErr); err == nil {
		_ = socket.Close() // The duplicate keeps the connection open.
	}
	return descriptor, err
}

// poller reads many connections on one goroutine and writes them on another. A request then costs
// one read and one write system call and no goroutine switch, and thousands of active clients are
// two runnable goroutines, so they do not delay the goroutines that serve nodes. See
// journal/client-connections.md.
type poller struct {
	// epoll is level-triggered. The runtime's poller waits for it like for any other file.
	epoll  syscall.RawConn
	buffer []byte // Belongs to the reading goroutine.
	// flushRequested holds a token while unflushed may be non-empty.
	flushRequested chan struct{}

	mutex     sync.Mutex
	conns     map[int32]*polledConn // By descriptor.
	unflushed []*polledConn
}

func startPoller(lifetime context.Context) (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), "epoll")
	epoll, rawErr := file.SyscallConn()
	if err = errors.Join(err, rawErr); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	p := &poller{epoll: epoll, buffer: make([]byte, maxReadAheadSize), flushRequested: make(chan struct{}, 1), conns: map[int32]*polledConn{}}
	context.AfterFunc(lifetime, func() { _ = file.Close() })
	go p.readConnections(lifetime)
	go p.flushConnections(lifetime)
	return p, nil
}

// watch starts or stops reading conn.
func (p *poller) watch(conn *polledConn, isWatched bool) (err error) {
	operation, key := unix.EPOLL_CTL_DEL, int32(conn.descriptor)
	p.mutex.Lock()
	if delete(p.conns, key); isWatched {
		operation, p.conns[key] = unix.EPOLL_CTL_ADD, conn
	}
	p.mutex.Unlock()
	controlErr := p.epoll.Control(func(epoll uintptr) {
		err = unix.EpollCtl(int(epoll), operation, conn.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: key})
	})
	return errors.Join(err, controlErr)
}

func (p *poller) readConnections(lifetime context.Context) {
	events, ready := make([]unix.EpollEvent, maxEventCount), make([]*polledConn, 0, maxEventCount)
	_ = p.epoll.Read(func(epoll uintptr) bool { // Fails when lifetime has ended.
		for lifetime.Err() == nil {
			count, err := unix.EpollWait(int(epoll), events, 0)
			if err == nil && count == 0 {
				return false
			}
			p.mutex.Lock()
			for _, event := range events[:max(count, 0)] {
				if conn := p.conns[event.Fd]; conn != nil {
					ready = append(ready, conn)
				}
			}
			p.mutex.Unlock()
			for index, conn := range ready {
				conn.readAvailable(p.buffer)
				ready[index] = nil
			}
			ready = ready[:0]
		}
		return true
	})
}

func (p *poller) requestFlush(conn *polledConn) {
	p.mutex.Lock()
	p.unflushed = append(p.unflushed, conn)
	isFirst := len(p.unflushed) == 1
	p.mutex.Unlock()
	if isFirst {
		select {
		case p.flushRequested <- struct{}{}:
		default:
		}
	}
}

func (p *poller) flushConnections(lifetime context.Context) {
	var conns []*polledConn
	for {
		select {
		case <-lifetime.Done():
			return
		case <-p.flushRequested:
		}
		p.mutex.Lock()
		conns, p.unflushed = p.unflushed, conns[:0]
		p.mutex.Unlock()
		for index, conn := range conns {
			conn.flush()
			conns[index] = nil
		}
	}
}
