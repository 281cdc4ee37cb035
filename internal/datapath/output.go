package datapath

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/platform"
	"github.com/hollowbrook/hollowbrook/internal/transport"
)

const (
	// trackedBacklog is the unsent size from which a connection counts towards the total bound.
	trackedBacklog = 32 << 10
	// congestedBacklog is the unsent size from which a connection's requests are not read, and its
	// admitted reads are refused.
	congestedBacklog = 8 << 20
	backlogInterval  = 10 * time.Millisecond
)

// output bounds the responses that clients have not read: per connection by backpressure, and in
// total by closing the connections with the largest backlogs.
type output struct {
	executor platform.Executor
	maxBytes int

	mutex     sync.Mutex
	backlogs  []backlog
	isTracked map[transport.Conn]bool
}

type backlog struct {
	conn transport.Conn
	size int
}

func isCongested(conn transport.Conn) bool { return conn.QueuedBytes() >= congestedBacklog }

func (o *output) send(conn transport.Conn, frame []byte) {
	if !conn.Send(transport.KindData, frame) || conn.QueuedBytes() < trackedBacklog {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if isCongested(conn) {
		conn.SetReceiving(false)
	}
	if len(o.backlogs) == 0 {
		o.isTracked = map[transport.Conn]bool{}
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
		o.backlogs[index].size = o.backlogs[index].conn.QueuedBytes()
	}
	slices.SortStableFunc(o.backlogs, func(a, b backlog) int { return cmp.Compare(a.size, b.size) })
	totalSize := 0
	o.backlogs = slices.DeleteFunc(o.backlogs, func(tracked backlog) bool {
		totalSize += tracked.size
		isExcess := totalSize > max(o.maxBytes, 2*congestedBacklog)
		if isExcess {
			tracked.conn.Close()
		}
		tracked.conn.SetReceiving(tracked.size < congestedBacklog)
		if isExcess || tracked.size < trackedBacklog {
			delete(o.isTracked, tracked.conn)
			return true
		}
		return false
	})
	if len(o.backlogs) > 0 {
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
