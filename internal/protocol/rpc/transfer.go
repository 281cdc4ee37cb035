package rpc

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// progressTimeout is how long an observation of progress extends a request.
const progressTimeout = 500 * time.Millisecond

// transferWatch tells whether a slow frame is advancing on a request's connection. It belongs to the client's
// executor. A nil transferWatch sees no progress.
type transferWatch struct {
	// deadline is the time from which progress is ignored.
	deadline       time.Duration
	conn           transport.Conn
	progress       transport.ProgressWatch
	advancingUntil time.Duration
}

// watchConn ignores the progress that conn has made so far.
func (w *transferWatch) watchConn(conn transport.Conn) {
	if w != nil {
		w.conn = conn
		w.progress.HasAdvanced(conn)
	}
}

func (w *transferWatch) isAdvancing(now time.Duration) bool {
	if w == nil || now >= w.deadline {
		return false
	}
	if w.progress.HasAdvanced(w.conn) {
		w.advancingUntil = now + progressTimeout
	}
	return now < w.advancingUntil
}
