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

const (
	// sweepSize is the number of waiting connections that are checked together for clients that have closed.
	sweepSize = 8
	// addsPerTurn bounds the connections that are added for each one that resumes. Accepting and closing a socket costs a
	// tenth of a handshake, so a storm could otherwise take a whole core for that. The kernel drops the excess for free.
	addsPerTurn = 4
	// listenBacklog is short enough that a connection is still recent when it is accepted.
	listenBacklog = 1024
	// The queue pauses for pollPause after each pollInterval of work. While no processor is idle, Go takes only
	// 128 network events in 10 ms, so in a storm each reply of a client would wait for hundreds of milliseconds.
	pollInterval = 3 * time.Millisecond
	pollPause    = 200 * time.Microsecond
)

var errClientClosed = errors.New("the client has closed the connection before its TLS handshake")

// HandshakeQueue orders the TLS handshakes of a listener. If thousands ran at once, each would finish only after its
// client's timeout, and the retries would keep it so. The newest goes first, because its client is the likeliest to
// wait for the answer, and none runs for a client that has closed.
//
// A connection waits twice: before it has a goroutine, so that an abandoned attempt costs little more than its
// socket, and once its ClientHello has arrived, so that a silent client delays nobody. It is safe for concurrent use.
type HandshakeQueue struct {
	mutex sync.Mutex
	// waiters are oldest first in each stage. Invariant: isResuming is set unless all are empty.
	waiters    [stageCount][]waiter
	isResuming bool
	// addCount is the calls of AddConnection since the last turn, and turnStarted signals the next one.
	addCount    int
	turnStarted sync.Cond
	// sweepIndexes are where the next check for closed connections starts in each stage.
	sweepIndexes [stageCount]int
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

// NewHandshakeQueue returns the queue for the connections of listener, whose backlog in the kernel it shortens.
func NewHandshakeQueue(listener syscall.Conn) *HandshakeQueue {
	if raw, err := listener.SyscallConn(); err == nil {
		// After a failure the listener still works, with the system's backlog.
		_ = raw.Control(func(descriptor uintptr) { _ = unix.Listen(int(descriptor), listenBacklog) })
	}
	queue := &HandshakeQueue{}
	queue.turnStarted.L = &queue.mutex
	return queue
}

// AddConnection calls resume once, on another goroutine: in the turn of conn, or when either side has closed it.
// resume may block the queue only if isOpen. AddConnection may wait for one turn.
func (q *HandshakeQueue) AddConnection(conn net.Conn, resume func(isOpen bool)) {
	q.mutex.Lock()
	for q.addCount >= addsPerTurn {
		q.turnStarted.Wait()
	}
	q.addCount++
	q.mutex.Unlock()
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
	pauseTime := time.Now()
	for next, found := q.takeNewest(); found; next, found = q.takeNewest() {
		if !next.failIfClosed() {
			next.resume(true)
			runtime.Gosched()
		}
		for stage := range stageCount {
			// Old connections close in the order of their arrival, so the closed ones are consecutive.
			for hasMore := true; hasMore; {
				hasMore = q.sweepClosed(stage) == sweepSize
			}
		}
		if time.Since(pauseTime) >= pollInterval {
			time.Sleep(pollPause)
			pauseTime = time.Now()
		}
	}
}

func (q *HandshakeQueue) takeNewest() (newest waiter, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addCount = 0
	q.turnStarted.Broadcast()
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

// sweepClosed checks the next waiters of stage, so that closed connections below the newest ones free their slots.
func (q *HandshakeQueue) sweepClosed(stage int) (closedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiters := q.waiters[stage]
	start := q.sweepIndexes[stage]
	if start >= len(waiters) {
		start = 0
	}
	end := min(start+sweepSize, len(waiters))
	openEnd := start + len(slices.DeleteFunc(waiters[start:end], waiter.failIfClosed))
	q.waiters[stage] = slices.Delete(waiters, openEnd, end)
	q.sweepIndexes[stage] = openEnd
	return end - openEnd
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
