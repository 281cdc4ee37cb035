// Package sendlimit bounds the responses that a server's clients have not read, over all connections.
package sendlimit

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	// trackedSize is the unsent size from which a connection counts towards the total bound.
	trackedSize = 32 << 10
	// CongestedSize is the unsent size from which a connection's reads wait. The kernel's buffer is full by
	// then, so more results would only age in the queue, and count as served although the link is the limit.
	CongestedSize = 512 << 10
	// StopSize is the unsent size from which a connection's requests are not read. Until then they are, so
	// that the load on a congested link is measured.
	StopSize = 8 << 20
	// CheckInterval is the time between two measurements of the backlogs.
	CheckInterval = 10 * time.Millisecond
	// maxStalledChecks is how many checks a backlog may fail to shrink while memory is short.
	maxStalledChecks = 25
	// minRetainedSize is the unsent size of write results from which a backlog is retained: their group may not store
	// them for a resend. maxRetainedChecks then replaces maxStalledChecks, and outlasts a client's default timeout.
	minRetainedSize   = 256 << 10
	maxRetainedChecks = 600
)

// Limiter sends responses and tracks their backlogs. From half of maxBytes in total it closes stalled
// connections. Retained write results have another maxBytes, so they delay no read of another connection. From twice
// maxBytes, which a server that obeys [Limiter.IsMemoryShort] and [Limiter.IsWriteMemoryShort] exceeds only by its
// writes in progress, it closes those with the largest backlogs. It is safe for concurrent use.
type Limiter struct {
	executor platform.Executor
	maxBytes int
	// totalSize is the tracked backlogs at the last check, plus what was added to them since.
	totalSize atomic.Int64
	// retainedSize is the part of totalSize that is retained write results.
	retainedSize atomic.Int64

	mutex         sync.Mutex
	backlogs      []*backlog
	backlogByConn map[transport.Conn]*backlog
	// isChecking is true while a check is scheduled.
	isChecking bool
}

type backlog struct {
	conn               transport.Conn
	size, stalledCount int
	// writeSize is an upper bound of the unsent write results, and trailingSize the bytes that were sent after them.
	writeSize, trailingSize int
}

func (b *backlog) getRetainedSize() int {
	if b.writeSize < minRetainedSize {
		return 0
	}
	return b.writeSize
}

// NewLimiter returns a limiter that runs its checks on executor.
func NewLimiter(executor platform.Executor, maxBytes int) *Limiter {
	return &Limiter{executor: executor, maxBytes: maxBytes}
}

// TotalSize returns the approximate bytes of all backlogs.
func (l *Limiter) TotalSize() int { return int(l.totalSize.Load()) }

// IsMemoryShort reports whether the server must postpone or refuse the reads of conn: from half of
// maxBytes in total if conn has a backlog, and from maxBytes in any case.
func (l *Limiter) IsMemoryShort(conn transport.Conn) bool {
	totalSize := l.TotalSize()
	return totalSize >= l.maxBytes/2 &&
		(conn.QueuedBytes() >= trackedSize || totalSize-int(l.retainedSize.Load()) >= l.maxBytes)
}

// IsWriteMemoryShort reports whether the server must refuse the writes that return values.
func (l *Limiter) IsWriteMemoryShort() bool { return int(l.retainedSize.Load()) >= l.maxBytes }

// HasCapacity reports whether size more bytes keep the backlogs below the total from which connections are closed.
func (l *Limiter) HasCapacity(size int) bool { return l.TotalSize()+size < 2*l.maxBytes }

// IsCongested reports whether memory is short for conn, or its backlog has reached CongestedSize.
func (l *Limiter) IsCongested(conn transport.Conn) bool {
	return conn.QueuedBytes() >= CongestedSize || l.IsMemoryShort(conn)
}

// Send sends frame, unless conn is closed.
func (l *Limiter) Send(conn transport.Conn, kind transport.Kind, frame []byte) {
	l.SendWriteResults(conn, kind, frame, 0)
}

// SendWriteResults is Send for a frame of which writeSize bytes are the results of writes.
func (l *Limiter) SendWriteResults(conn transport.Conn, kind transport.Kind, frame []byte, writeSize int) {
	if !conn.Send(kind, frame) || conn.QueuedBytes() < trackedSize {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalSize.Add(int64(len(frame)))
	if conn.QueuedBytes() >= StopSize {
		conn.SetReceiving(false)
	}
	if !l.isChecking {
		l.isChecking = true
		l.backlogByConn = map[transport.Conn]*backlog{}
		l.executor.After(CheckInterval, l.checkBacklogs)
	}
	tracked := l.backlogByConn[conn]
	if tracked == nil {
		tracked = &backlog{conn: conn}
		l.backlogByConn[conn] = tracked
		l.backlogs = append(l.backlogs, tracked)
	}
	if writeSize == 0 || conn.PeerRole() == transport.RoleRead {
		tracked.trailingSize += len(frame)
		return
	}
	previousSize := tracked.getRetainedSize()
	tracked.writeSize += writeSize
	tracked.trailingSize = 0
	l.retainedSize.Add(int64(tracked.getRetainedSize() - previousSize))
}

func (l *Limiter) checkBacklogs() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, tracked := range l.backlogs {
		size := tracked.conn.QueuedBytes()
		tracked.stalledCount++
		if size < tracked.size {
			tracked.stalledCount = 0
		}
		tracked.size = size
		tracked.writeSize = max(0, min(tracked.writeSize, size-tracked.trailingSize))
	}
	slices.SortStableFunc(l.backlogs, func(a, b *backlog) int { return cmp.Compare(a.size, b.size) })
	var totalSize, retainedSize int
	l.backlogs = slices.DeleteFunc(l.backlogs, func(tracked *backlog) bool {
		isStalled := tracked.stalledCount > maxRetainedChecks ||
			tracked.stalledCount > maxStalledChecks && tracked.getRetainedSize() == 0
		isMemoryShort := totalSize+tracked.size >= l.maxBytes/2
		isExcess := totalSize >= 2*l.maxBytes || isStalled && isMemoryShort
		if isExcess {
			tracked.conn.Close()
		}
		tracked.conn.SetReceiving(tracked.size < StopSize)
		if isExcess || tracked.size < trackedSize {
			delete(l.backlogByConn, tracked.conn)
			return true
		}
		totalSize += tracked.size
		retainedSize += tracked.getRetainedSize()
		return false
	})
	l.totalSize.Store(int64(totalSize))
	l.retainedSize.Store(int64(retainedSize))
	l.isChecking = len(l.backlogs) > 0
	if l.isChecking {
		l.executor.After(CheckInterval, l.checkBacklogs)
	}
}

// Forget stops counting a closed connection's backlog.
func (l *Limiter) Forget(conn transport.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.backlogByConn[conn] != nil {
		delete(l.backlogByConn, conn)
		l.backlogs = slices.DeleteFunc(l.backlogs, func(tracked *backlog) bool { return tracked.conn == conn })
	}
}
