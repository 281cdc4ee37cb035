package users

import (
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const denialLogInterval = time.Second

// DenialLog logs the operations that a server refuses for their grant, at most one in denialLogInterval. The zero
// value is ready, and safe for concurrent use.
type DenialLog struct {
	setup   sync.Once
	limiter rate.Sometimes
}

// Record logs a denied operation of conn to logger, unless that is nil.
func (l *DenialLog) Record(logger *slog.Logger, login *Login, conn transport.Conn) {
	if logger == nil {
		return
	}
	l.setup.Do(func() { l.limiter.Interval = denialLogInterval })
	l.limiter.Do(func() {
		logger.Warn("refused an operation", "user", login.Name, "role", login.Role.String(), "caller", conn.Peer().Origin)
	})
}
