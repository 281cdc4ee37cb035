package dispatch

import (
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

// TimeLeadTracker has how far the log time of the last response was ahead of the cluster time. It is safe for
// concurrent use.
type TimeLeadTracker struct{ lead atomic.Int64 }

// Get returns the lead, which is 0 before [version.TimeLead].
func (t *TimeLeadTracker) Get() time.Duration { return time.Duration(t.lead.Load()) }

func (t *TimeLeadTracker) observe(lead time.Duration) {
	if t != nil && t.Get() != lead { // All engines read the cache line, and the lead is nearly always 0.
		t.lead.Store(int64(lead))
	}
}

func (e *Engine) acceptsTimeLead() bool {
	return e.timeLead != nil && version.TimeLead.IsEnabled(e.GetClusterVersion())
}
