package node

import (
	"sync/atomic"
	"time"
)

// maxLatency is the longest latency since the last report. It is safe for concurrent use.
type maxLatency struct{ nanos atomic.Int64 }

func (m *maxLatency) record(latency time.Duration) {
	for current := m.nanos.Load(); int64(latency) > current; current = m.nanos.Load() {
		if m.nanos.CompareAndSwap(current, int64(latency)) {
			return
		}
	}
}

func (m *maxLatency) takeNanos() int64 { return m.nanos.Swap(0) }
