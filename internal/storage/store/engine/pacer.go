package engine

import (
	"runtime"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

const (
	// minShare is the part of one core that background work gets while it is ahead of its schedule.
	minShare = 1.0 / 32
	// minWorkTime is the work between two pauses. Shorter steps would spend it on context switches.
	minWorkTime = 200 * time.Microsecond
	// maxWorkTime bounds the step that makes up for a pause which lasted too long.
	maxWorkTime = time.Millisecond
	maxPause    = 20 * time.Millisecond
)

// pacer spreads one background job over time. A job that ran without pauses would take half of a
// shared core, and much of the disk, until it ended.
//
// Simulated time stands still during a task, so no task of a simulation sleeps.
type pacer struct {
	platform platform.Platform
	// getShare returns the part of the time, from 0 to 1, that the job needs to keep its schedule.
	getShare  func() float64
	workStart time.Duration
	// workCredit is the work that the last pause permits. A timer can be a millisecond late, which
	// would otherwise leave a job a fraction of its share.
	workCredit time.Duration
	// isBehind is set while the job needs all of the time.
	isBehind bool
	// isCancelled reports that the job must end, for example because the store is closing.
	isCancelled func() bool
}

func (e *Engine) newPacer(getShare func() float64) *pacer {
	host := e.config.Platform
	return &pacer{platform: host, workStart: host.Monotonic(), getShare: getShare, isCancelled: e.isClosed.Load}
}

// pause sleeps in proportion to the work since the previous pause.
func (p *pacer) pause() {
	workTime := p.platform.Monotonic() - p.workStart
	if workTime < max(minWorkTime, p.workCredit) || p.isCancelled() {
		return
	}
	workCredit := p.workCredit
	p.workCredit = 0
	share := max(p.getShare(), minShare)
	p.isBehind = share >= 1
	if !p.isBehind {
		pauseRatio := 1/share - 1
		// Only the work beyond what the last pause permits lengthens this one.
		time.Sleep(min(time.Duration(float64(max(workTime-workCredit, minWorkTime))*pauseRatio), maxPause))
		pauseTime := p.platform.Monotonic() - p.workStart - workTime
		p.workCredit = min(time.Duration(float64(pauseTime)/pauseRatio), maxWorkTime)
	} else {
		runtime.Gosched() // The runtime's own time slice is 10 ms.
	}
	p.workStart = p.platform.Monotonic()
}

// pauseAt is pause for step index of a loop whose steps are too short to read the clock in each.
func (p *pacer) pauseAt(index int) {
	if index%64 == 0 {
		p.pause()
	}
}
