package bulk

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// ProgressTimeout is when either side of a [Service] ends a copy that has had no frame.
const ProgressTimeout = 30 * time.Second

// watchdog calls expire after ProgressTimeout without progress. It belongs to executor.
type watchdog struct {
	platform platform.Platform
	executor platform.Executor
	expire   func()
	deadline time.Duration
	timer    platform.Timer
}

func startWatchdog(host platform.Platform, executor platform.Executor, expire func()) *watchdog {
	w := &watchdog{platform: host, executor: executor, expire: expire}
	w.recordProgress()
	w.checkDeadline()
	return w
}

func (w *watchdog) recordProgress() { w.deadline = w.platform.Monotonic() + ProgressTimeout }

func (w *watchdog) checkDeadline() {
	if remaining := w.deadline - w.platform.Monotonic(); remaining > 0 {
		w.timer = w.executor.After(remaining, w.checkDeadline)
	} else {
		w.expire()
	}
}

func (w *watchdog) stop() { w.timer.Stop() }
