package transport

import (
	"context"
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxPollerCount = 8
	maxEventCount  = 128
	// busyConnectionCount is the number of connections in one iteration from which a poller is busy.
	busyConnectionCount = 8
	// minFlushCount is the connections that one iteration writes after a short read. With so few, a
	// client's next request is read while its socket is still in the processor's cache.
	minFlushCount = 12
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

// poller reads and writes many connections on one goroutine. A request then costs one read and one
// write system call and no goroutine switch, and thousands of active clients occupy one processor, so
// they do not delay the goroutines that serve nodes. See journal/client-connections.md.
type poller struct {
	// sockets is a level-triggered epoll instance with the connections. wakeup is one with only sockets,
	// which the runtime waits for. A busy poller disarms it, or each packet would wake an idle thread.
	sockets, wakeup epoll

	// These belong to the poller's goroutine.
	// now is the time from the start of the poller to that of the current iteration.
	now     time.Duration
	isArmed bool
	buffer  []byte
	events  [maxEventCount]unix.EpollEvent
	ready   []*polledConn

	mutex     sync.Mutex
	conns     map[int32]*polledConn // By descriptor.
	unflushed []*polledConn         // Oldest first.
	// flushBacklog is the length of unflushed, for readers without the mutex.
	flushBacklog atomic.Int32
	// isParked is true while the goroutine may wait for wakeup. A past read deadline interrupts that.
	isParked bool
}

// epoll is an epoll instance. Only its poller's goroutine may use descriptor outside of conn.Control.
type epoll struct {
	*os.File
	conn       syscall.RawConn
	descriptor int
}

// openEpoll returns a new instance. The runtime's poller can wait for one that is pollable.
func openEpoll(isPollable bool) (epoll, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return epoll{}, err
	}
	err = unix.SetNonblock(descriptor, isPollable)
	file := os.NewFile(uintptr(descriptor), "epoll")
	conn, connErr := file.SyscallConn()
	return epoll{file, conn, descriptor}, errors.Join(err, connErr)
}

func (e epoll) control(operation, descriptor int, events uint32) (err error) {
	controlErr := e.conn.Control(func(instance uintptr) {
		err = unix.EpollCtl(int(instance), operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
	})
	return errors.Join(err, controlErr)
}

func startPoller(lifetime context.Context) (*poller, error) {
	sockets, socketsErr := openEpoll(false)
	wakeup, wakeupErr := openEpoll(true)
	err := errors.Join(socketsErr, wakeupErr)
	if err == nil {
		err = wakeup.control(unix.EPOLL_CTL_ADD, sockets.descriptor, unix.EPOLLIN)
	}
	if err != nil {
		return nil, errors.Join(err, sockets.Close(), wakeup.Close())
	}
	p := &poller{sockets: sockets, wakeup: wakeup, isArmed: true, buffer: make([]byte, maxReadAheadSize), conns: map[int32]*polledConn{}}
	context.AfterFunc(lifetime, func() { _ = wakeup.Close() })
	go p.run(lifetime)
	return p, nil
}

// watch starts or stops reading conn.
func (p *poller) watch(conn *polledConn, isWatched bool) error {
	operation, key := unix.EPOLL_CTL_DEL, int32(conn.descriptor)
	p.mutex.Lock()
	if delete(p.conns, key); isWatched {
		operation, p.conns[key] = unix.EPOLL_CTL_ADD, conn
	}
	p.mutex.Unlock()
	return p.sockets.control(operation, conn.descriptor, unix.EPOLLIN)
}

func (p *poller) run(lifetime context.Context) {
	startTime, readCount := time.Now(), 0
	for lifetime.Err() == nil {
		// Both fail when lifetime has ended, and Read also when requestFlush interrupts it.
		_ = p.wakeup.SetReadDeadline(time.Time{})
		_ = p.wakeup.conn.Read(func(uintptr) bool {
			for lifetime.Err() == nil {
				p.now = time.Since(startTime)
				// Writes keep up with clients that send without waiting for a response.
				flushCount := p.flushConnections(max(minFlushCount, readCount*3/4))
				readCount = p.readConnections()
				switch count := flushCount + readCount; {
				case count >= busyConnectionCount:
					p.setArmed(false)
				case count == 0 && p.park():
					p.setArmed(true)
					return false
				}
			}
			return true
		})
	}
	_ = p.sockets.Close()
}

func (p *poller) setArmed(isArmed bool) {
	if p.isArmed == isArmed {
		return
	}
	var events uint32
	if p.isArmed = isArmed; isArmed {
		events = unix.EPOLLIN
	}
	_ = p.wakeup.control(unix.EPOLL_CTL_MOD, p.sockets.descriptor, events) // Fails when lifetime has ended.
}

// park reports whether nothing is left to flush. If so, the next requestFlush interrupts the wait.
func (p *poller) park() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isParked = len(p.unflushed) == 0
	return p.isParked
}

// readConnections reads each of some ready connections once, and returns their number.
func (p *poller) readConnections() int {
	// With a timeout of 0 the call does not block, so the scheduler need not know of it.
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.sockets.descriptor), uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	if errno != 0 {
		return 1 // Interrupted: the caller must not park yet.
	}
	p.mutex.Lock()
	for _, event := range p.events[:count] {
		if conn := p.conns[event.Fd]; conn != nil {
			p.ready = append(p.ready, conn)
		}
	}
	p.mutex.Unlock()
	for _, conn := range p.ready {
		conn.readAvailable(p.buffer)
	}
	clear(p.ready)
	p.ready = p.ready[:0]
	return int(count)
}

func (p *poller) requestFlush(conn *polledConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unflushed = append(p.unflushed, conn)
	p.flushBacklog.Add(1)
	p.interruptWait()
}

// requestRead makes the poller check its sockets. The runtime checks them only when a processor is idle.
func (p *poller) requestRead() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.interruptWait()
}

// interruptWait resumes a parked poller. The caller holds the mutex.
func (p *poller) interruptWait() {
	if p.isParked {
		p.isParked = false
		_ = p.wakeup.SetReadDeadline(time.Unix(1, 0)) // Fails when lifetime has ended.
	}
}

// flushConnections writes the pending frames of up to maxCount connections, and returns their number.
func (p *poller) flushConnections(maxCount int) int {
	p.mutex.Lock()
	count := min(maxCount, len(p.unflushed))
	flushing := p.unflushed[:count]
	p.unflushed, p.isParked = p.unflushed[count:], false
	p.flushBacklog.Add(-int32(count))
	p.mutex.Unlock()
	for _, conn := range flushing {
		_ = conn.QueuedBytes() + conn.GetFlushBacklog() // Prefetches, so that the cache misses overlap.
	}
	for _, conn := range flushing {
		conn.flush()
	}
	clear(flushing)
	return count
}
