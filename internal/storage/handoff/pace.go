package handoff

import "time"

const (
	// The pace of all cold sweeps of one target together, in bytes per second. The busy pace takes about
	// a twentieth of the leader's core. See journal/handoff.md.
	idlePace = 16 << 20
	busyPace = 2 << 20
	// idleDelay is the time without client operations after which a target is idle.
	idleDelay = 10 * time.Millisecond
	// A target that has shed at least every maxShedInterval for lastingOverloadDuration has more than
	// the backlog of a split. Its route needs another cut, which has to wait for the import.
	maxShedInterval         = 200 * time.Millisecond
	lastingOverloadDuration = time.Second
	// The sweep of a span that is in use is faster, because the span cannot be cut until it ends, and
	// because a fetch costs more.
	sweepBytesPerOperation   = 128
	sweepBytesPerFetchedByte = 4
	sweepBurstBytes          = 4 * pacedSweepBytes
	paceInterval             = time.Second * pacedSweepBytes / idlePace
	// A span is hot while it has hotOperationCount operations per hotWindow. It may soon need a cut, so its
	// sweep is unpaced. One that has not imported minHotSweepBytes may be small, and then ends soon anyway.
	hotOperationCount = 5000
	hotWindow         = 250 * time.Millisecond
	minHotSweepBytes  = 32 << 20
)

// clientLoad follows the target's counters of client operations.
type clientLoad struct {
	counts OperationCounts
	// admitTime and shedTime are when the counts last changed.
	admitTime, shedTime time.Duration
	overloadStart       time.Duration
	overloadStartCounts OperationCounts
}

// update returns the number of operations on importing spans since the previous call.
func (l *clientLoad) update(now time.Duration, counts OperationCounts) (importingCount uint64) {
	if counts.Admitted != l.counts.Admitted {
		l.admitTime = now
	}
	if now-l.shedTime > maxShedInterval {
		l.overloadStart, l.overloadStartCounts = now, counts
	}
	if counts.Shed != l.counts.Shed {
		l.shedTime = now
	}
	importingCount, l.counts = counts.Importing-l.counts.Importing, counts
	return importingCount
}

func (l *clientLoad) isIdle(now time.Duration) bool { return now-l.admitTime >= idleDelay }

// isOverloadedByImportingSpans reports whether the overload lasts, and importing spans have at least a
// quarter of its operations.
func (l *clientLoad) isOverloadedByImportingSpans() bool {
	start := &l.overloadStartCounts
	return l.shedTime-l.overloadStart >= lastingOverloadDuration && 4*(l.counts.Importing-start.Importing) >= l.counts.Admitted-start.Admitted
}

// spanLoad estimates the operations on one importing span.
type spanLoad struct {
	windowStart    time.Duration
	operationCount uint64
	// isHot describes the previous window.
	isHot bool
}

func (l *spanLoad) update(now time.Duration) {
	if elapsed := now - l.windowStart; elapsed >= hotWindow {
		*l = spanLoad{windowStart: now, isHot: float64(l.operationCount) >= hotOperationCount*float64(elapsed)/float64(hotWindow)}
	}
}

// sweepBudget is a token bucket of bytes. It is charged before an export and refunded after it.
type sweepBudget struct {
	// deficit is 0 when the bucket is full.
	deficit    float64
	refillTime time.Duration
}

// refill reports whether the budget then allows an export.
func (b *sweepBudget) refill(now time.Duration, isIdle bool) bool {
	pace := float64(busyPace)
	if isIdle {
		pace = idlePace
	}
	b.refund((now - b.refillTime).Seconds() * pace)
	b.refillTime = now
	return b.deficit < sweepBurstBytes
}

func (b *sweepBudget) charge(byteCount float64) { b.deficit += byteCount }

func (b *sweepBudget) refund(byteCount float64) { b.deficit = max(b.deficit-byteCount, 0) }
