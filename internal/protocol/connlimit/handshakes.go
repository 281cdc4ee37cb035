package connlimit

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sweepInterval is how often the waiting connections are checked for clients that have closed.
const sweepInterval = 50 * time.Millisecond

var errClientClosed = errors.New("the client has closed the connection before its TLS handshake")

// HandshakeQueue orders the TLS handshakes of a listener. If thousands ran at once, each would finish only after its
// client's timeout, and the retries would keep it so. The newest goes first, because its client is the likeliest to
// wait for the answer, and none runs for a client that has closed.
//
// A connection waits twice: before it has a goroutine, so that an abandoned attempt costs little more than its
// socket, and once its ClientHello has arrived, so that a silent client delays nobody. The zero value is ready for
// use, and safe for concurrent use.
type HandshakeQueue struct {
	mutex sync.Mutex
	// waiters are oldest first in each stage. Invariant: isResuming is set unless all are empty.
	waiters    [stageCount][]waiter
	isResuming bool
}

// The stages at which a connection waits, in the order of their priority.
const (
	stageHello = iota
	stageAccepted
	stageCount
)

type waiter struct {
	conn   net.Conn
	resume func(isOpen bool)
}

// AddConnection calls resume once, on another goroutine: in the turn of conn, or when either side has closed it.
// resume must not block.
func (q *HandshakeQueue) AddConnection(conn net.Conn, resume func(isOpen bool)) {
	q.addWaiter(stageAccepted, waiter{conn: conn, resume: resume})
}

// WrapConfig returns a copy of a server's config whose handshakes wait in q, or nil for nil. A connection must
// implement [syscall.Conn] for its closing to be noticed.
func (q *HandshakeQueue) WrapConfig(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	wrapped := config.Clone()
	wrapped.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		outcome := make(chan bool, 1)
		q.addWaiter(stageHello, waiter{conn: hello.Conn, resume: func(isOpen bool) { outcome <- isOpen }})
		switch isOpen := <-outcome; {
		case !isOpen:
			return nil, errClientClosed
		case config.GetConfigForClient != nil:
			return config.GetConfigForClient(hello)
		default:
			return nil, nil //nolint:nilnil // That selects wrapped.
		}
	}
	return wrapped
}

func (q *HandshakeQueue) addWaiter(stage int, added waiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiters[stage] = append(q.waiters[stage], added)
	if !q.isResuming {
		q.isResuming = true
		go q.resumeWaiters()
	}
}

// resumeWaiters yields after each waiter, so that handshakes take the idle processors but queue behind the commands
// of established connections.
func (q *HandshakeQueue) resumeWaiters() {
	sweepTime := time.Now()
	for next, found := q.takeNewest(); found; next, found = q.takeNewest() {
		if !next.failIfClosed() {
			next.resume(true)
			runtime.Gosched()
		}
		if time.Since(sweepTime) >= sweepInterval {
			q.removeClosed()
			sweepTime = time.Now()
		}
	}
}

func (q *HandshakeQueue) takeNewest() (newest waiter, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for stage, waiters := range q.waiters {
		if count := len(waiters); count > 0 {
			newest = waiters[count-1]
			q.waiters[stage] = slices.Delete(waiters, count-1, count)
			return newest, true
		}
	}
	q.isResuming = false
	return waiter{}, false
}

func (q *HandshakeQueue) removeClosed() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for stage, waiters := range q.waiters {
		q.waiters[stage] = slices.DeleteFunc(waiters, waiter.failIfClosed)
	}
}

// failIfClosed resumes w if either side has closed its connection, and reports whether it has.
func (w waiter) failIfClosed() (isClosed bool) {
	socket, isSocket := w.conn.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: peerClosedEvent}}, 0)
			isClosed = readyCount > 0
		})
	}
	isClosed = isClosed || err != nil
	if isClosed {
		w.resume(false)
	}
	return isClosed
}
