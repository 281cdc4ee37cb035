package datapath

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/platform"
	"github.com/hollowbrook/hollowbrook/internal/transport"
)

const (
	// trackedBacklog is the unsent size from which a connection counts towards the total bound.
	trackedBacklog = 32 << 10
	// congestedBacklog is the unsent size from which a connection's requests are not read, and its
	// admitted reads are postponed.
	congestedBacklog = 3 << 20
	backlogInterval  = 10 * time.Millisecond
	// maxStalledChecks is how many checks a backlog may fail to shrink while memory is short.
	maxStalledChecks = 25
)

// output bounds the responses that clients have not read. From half of maxBytes in total it postpones
// the reads of connections with a backlog and closes stalled ones; from maxBytes it postpones all
// reads; from twice that, which only the results of writes can reach, it closes the largest.
type output struct {
	executor platform.Executor
	maxBytes int
	// totalSize is the tracked backlogs at the last check, plus what was added to them since.
	totalSize atomic.Int64

	mutex     sync.Mutex
	backlogs  []backlog
	isTracked map[transport.Conn]bool
	// isChecking is true while a check is scheduled.
	isChecking bool
}

type backlog struct {
	conn               transport.Conn
	size, stalledCount int
}

func (o *output) isCongested(conn transport.Conn) bool {
	size, totalSize := conn.QueuedBytes(), int(o.totalSize.Load())
	return size >= congestedBacklog || totalSize >= o.maxBytes || totalSize >= o.maxBytes/2 && size >= trackedBacklog
}

func (o *output) send(conn transport.Conn, frame []byte) {
	if !conn.Send(transport.KindData, frame) || conn.QueuedBytes() < trackedBacklog {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.totalSize.Add(int64(len(frame)))
	if conn.QueuedBytes() >= congestedBacklog {
		conn.SetReceiving(false)
	}
	if !o.isChecking {
		o.isChecking, o.isTracked = true, map[transport.Conn]bool{}
		o.executor.After(backlogInterval, o.checkBacklogs)
	}
	if !o.isTracked[conn] {
		o.isTracked[conn], o.backlogs = true, append(o.backlogs, backlog{conn: conn})
	}
}

func (o *output) checkBacklogs() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for index := range o.backlogs {
		tracked := &o.backlogs[index]
		size := tracked.conn.QueuedBytes()
		if tracked.stalledCount++; size < tracked.size {
			tracked.stalledCount = 0
		}
		tracked.size = size
	}
	slices.SortStableFunc(o.backlogs, func(a, b backlog) int { return cmp.Compare(a.size, b.size) })
	totalSize := 0
	o.backlogs = slices.DeleteFunc(o.backlogs, func(tracked backlog) bool {
		isExcess := totalSize >= 2*o.maxBytes || tracked.stalledCount > maxStalledChecks && totalSize+tracked.size >= o.maxBytes/2
		if isExcess {
			tracked.conn.Close()
		}
		tracked.conn.SetReceiving(tracked.size < congestedBacklog)
		if isExcess || tracked.size < trackedBacklog {
			delete(o.isTracked, tracked.conn)
			return true
		}
		totalSize += tracked.size
		return false
	})
	o.totalSize.Store(int64(totalSize))
	if o.isChecking = len(o.backlogs) > 0; o.isChecking {
		o.executor.After(backlogInterval, o.checkBacklogs)
	}
}

// forget stops counting a closed connection's backlog.
func (o *output) forget(conn transport.Conn) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isTracked[conn] {
		delete(o.isTracked, conn)
		o.backlogs = slices.DeleteFunc(o.backlogs, func(tracked backlog) bool { return tracked.conn == conn })
	}
}
