package watch

import (
	"cmp"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A mirror applies events as they arrive, so its state is late and no cut. It makes one without a scan, in these steps:
//
//  1. A search finds the present.
//  2. All pieces reach its stamp and its time. So far the mirror has delayed nothing. It reports the expiries up to
//     that time, in updates of a bounded size.
//  3. All pieces reach the highest stamp of the applied events, while the mirror defers the later ones. They also
//     pass each expiry before an applied event or expiry. A deferred renewal of such a record raises the stamp.
//
// If a group stalls step 3, the mirror applies the deferred events, and returns to step 2.

// initialDeferralTime bounds step 3. It doubles with each return to step 2, so that a slow link still gets its cut.
const initialDeferralTime = UpdateInterval

// cutRequests is the calls of [Mirror.RequestCut].
type cutRequests struct {
	// lastNumber is that of the last call. Those up to endedNumber have their cut, or have timed out.
	lastNumber, endedNumber int
	// current is nil unless a cut is being made. The next one starts at nextStartTime or later.
	current       *pendingCut
	nextStartTime time.Duration
}

// pendingCut is one cut of a mirror.
type pendingCut struct {
	number   int
	deadline time.Duration
	// search is nil after step 1, which sets goal.
	search *reader
	goal   progress
	// deferralEndTime is 0 except in step 3.
	deferralTime, deferralEndTime time.Duration
	deferred                      []wire.Event
	// revisions has the highest of each key among the events since the start, without the deferred ones.
	revisions map[string]uint64
}

// RequestCut makes an update follow after which the mirror is like a [Snapshot] that was called now. It returns the
// [Update.CutNumber] to wait for. The mirror tries for at least Config.Timeout.
func (m *Mirror) RequestCut() (cutNumber int) {
	m.cuts.lastNumber++
	m.startCut()
	return m.cuts.lastNumber
}

// startCut does nothing without a request. Those within UpdateInterval share a cut.
func (m *Mirror) startCut() {
	r := &m.cuts
	now := m.config.Platform.Monotonic()
	if m.reader == nil || r.current != nil || r.endedNumber == r.lastNumber || now < r.nextStartTime {
		return
	}
	cut := &pendingCut{
		number:       r.lastNumber,
		deadline:     now + m.config.Timeout,
		deferralTime: initialDeferralTime,
		revisions:    map[string]uint64{},
	}
	r.current = cut
	r.nextStartTime = now + UpdateInterval
	cut.search = findPresentAt(m.config, m.span, m.reader.getCursor(0), m.reader.iteratePieces(),
		func(found present, err error) {
			if err != nil { // The next tick tries again. A lasting failure also reaches the mirror's reader.
				r.discardCut()
				return
			}
			cut.search = nil
			cut.goal = progress{watermark: found.cursor.Stamp, timeMs: found.timeMs}
			m.reader.resume()
			m.deliverUpdate()
		})
}

// tickCut applies the time limits.
func (m *Mirror) tickCut() {
	now := m.config.Platform.Monotonic()
	switch cut := m.cuts.current; {
	case cut == nil:
	case now >= cut.deadline:
		m.endCut()
	case cut.deferralEndTime != 0 && now >= cut.deferralEndTime:
		cut.deferralTime *= 2
		m.applyDeferredEvents(cut)
	}
	m.startCut()
}

// advanceCut reports whether the mirror is at the current cut.
func (m *Mirror) advanceCut() (isReached bool) {
	cut := m.cuts.current
	if cut == nil || cut.search != nil {
		return false
	}
	reached := m.reader.getProgress()
	if reached.watermark < cut.goal.watermark || reached.timeMs < cut.goal.timeMs {
		return false
	}
	// Each renewal of a record that expires up to the goal has preceded the end of step 2.
	isFinal := func(expiry) bool { return true }
	if cut.deferralEndTime == 0 {
		m.removeExpired(cut.goal.timeMs, maxExpiryCount, isFinal)
		if first, exists := m.expiries.Min(); exists && first.timeMs <= cut.goal.timeMs {
			m.isDue = true // The consumer's next call continues.
			return false
		}
	}
	if cut.deferralEndTime == 0 {
		cut.goal.watermark = max(cut.goal.watermark, m.highestStamp)
	}
	for {
		cut.goal.timeMs = max(cut.goal.timeMs, m.findLastExpiry(m.latestTimeMs))
		if reached.watermark < cut.goal.watermark || reached.timeMs < cut.goal.timeMs {
			cut.deferralEndTime = cmp.Or(cut.deferralEndTime, m.config.Platform.Monotonic()+cut.deferralTime)
			m.config.Executor.Submit(m.reader.resume)
			return false
		}
		stamp := findRenewalStamp(cut.deferred, m.expiryTimes, cut.goal.timeMs)
		if stamp == 0 {
			m.removeExpired(cut.goal.timeMs, m.expiries.Len(), isFinal) // Step 2 has reported all but the most recent ones.
			return true
		}
		cut.goal.watermark = stamp
		m.retakeDeferredEvents(cut)
	}
}

// findLastExpiry returns the latest expiry up to timeMs, or 0.
func (m *Mirror) findLastExpiry(timeMs int64) (lastMs int64) {
	m.expiries.Descend(expiry{timeMs: timeMs + 1}, func(due expiry) bool {
		if due.timeMs <= timeMs {
			lastMs = due.timeMs
		}
		return lastMs == 0
	})
	return lastMs
}

func (m *Mirror) endCut() {
	cut := m.cuts.current
	m.cuts.endedNumber = cut.number
	m.cuts.discardCut()
	m.applyDeferredEvents(cut)
}

func (m *Mirror) applyDeferredEvents(cut *pendingCut) {
	cut.deferralEndTime = 0
	m.retakeDeferredEvents(cut)
}

// retakeDeferredEvents applies those that the cut no longer defers.
func (m *Mirror) retakeDeferredEvents(cut *pendingCut) {
	deferred := cut.deferred
	cut.deferred = nil
	for index := range deferred {
		m.takeEvent(&deferred[index])
	}
}

func (r *cutRequests) discardCut() {
	if r.current != nil && r.current.search != nil {
		r.current.search.close()
	}
	r.current = nil
}

// getGoal returns what all pieces must reach, or the zero value.
func (r *cutRequests) getGoal() progress {
	if r.current == nil {
		return progress{}
	}
	return r.current.goal
}

func (r *cutRequests) isDeferringEvents() bool {
	return r.current != nil && r.current.deferralEndTime != 0
}

// admitEvent reports whether event is now the latest state of its key. Otherwise it may have deferred a copy.
func (r *cutRequests) admitEvent(event *wire.Event) (isAdmitted bool) {
	cut := r.current
	if cut == nil {
		return !event.IsOvertaken
	}
	if r.isDeferringEvents() && event.Stamp > cut.goal.watermark {
		cut.deferred = append(cut.deferred, cloneEvent(event))
		return false
	}
	isNewest := event.Revision > cut.revisions[string(event.Key)]
	if isNewest {
		cut.revisions[string(event.Key)] = event.Revision
	}
	// In step 3, an overtaken event follows the present, and so does the one that has overtaken it. That is in
	// revisions unless it is deferred.
	return !event.IsOvertaken || r.isDeferringEvents() && isNewest
}
