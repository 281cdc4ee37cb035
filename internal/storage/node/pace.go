package node

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/datapath"
)

// Bulk copies and merges yield for sheddingYieldTime after a leader has shed over one in sheddingDivisor operations.
const (
	sheddingDivisor   = 100
	sheddingYieldTime = 500 * time.Millisecond
)

// observeLatency is [datapath.Config.ObserveLatency].
func (n *Node) observeLatency(class admission.Class, latency time.Duration) {
	n.metrics.observeLatency(class, latency)
	n.pacer.ObserveLatency(latency)
}

// sheddingMonitor shows a pacer the overload that the latency does not, because admission bounds that.
type sheddingMonitor struct{ admittedCount, shedCount uint64 }

func (m *sheddingMonitor) update(stats datapath.Stats, pacer *bulk.Pacer) {
	previous := *m
	m.admittedCount = stats.Admitted[admission.Writes] + stats.Admitted[admission.Reads]
	m.shedCount = stats.Refused[wire.StatusOverloaded]
	if sheddingDivisor*(m.shedCount-previous.shedCount) > m.admittedCount-previous.admittedCount {
		pacer.Yield(sheddingYieldTime)
	}
}
