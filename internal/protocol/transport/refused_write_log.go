package transport

import (
	"log/slog"
	"sync"

	"golang.org/x/time/rate"
)

// RefusedWriteLog logs the writes that a server refuses for their peer's role, at most one in refusalLogInterval. The
// zero value is ready, and safe for concurrent use.
type RefusedWriteLog struct {
	setup   sync.Once
	limiter rate.Sometimes
}

// Record logs a refused write of conn to logger, unless that is nil.
func (l *RefusedWriteLog) Record(logger *slog.Logger, conn Conn) {
	if logger == nil {
		return
	}
	l.setup.Do(func() { l.limiter.Interval = refusalLogInterval })
	l.limiter.Do(func() { logger.Warn("refused a write", "role", conn.PeerRole().String(), "caller", conn.Peer().Origin) })
}
