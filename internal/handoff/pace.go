package handoff

import "time"

const (
	// The pace of all cold sweeps of one target together, in bytes per second. The busy pace takes about
	// a tenth of the leader's core. See journal/handoff.md.
	idlePace = 16 << 20
	busyPace = 4 << 20
	// idleDelay is the time without client operations after which a target is idle.
	idleDelay = 10 * time.Millisecond
	// A target that has shed at least every maxShedInterval for lastingOverloadDuration has more than
	// the backlog of a split. Its route needs another cut, which has to wait for the import.
	maxShedInterval         = 200 * time.Millisecond
	lastingOverloadDuration = time.Second
	// sweepBytesPerFetchedByte speeds up the sweep of a span that is in use, because a fetch costs more.
	sweepBytesPerFetchedByte = 4
	sweepBurstBytes          = 4 * pacedSweepBytes
	paceInterval             = time.Second * pacedSweepBytes / idlePace
)

// clientLoad follows the target's counters of client operations.
type clientLoad struct {
	admittedCount, shedCount uint64
	// admitTime and shedTime are when the counts last changed.
	admitTime, shedTime time.Duration
	overloadStart       time.Duration
}

func (l *clientLoad) update(now time.Duration, replica Replica) {
	admittedCount, shedCount := replica.CountOperations()
	if admittedCount != l.admittedCount {
		l.admittedCount, l.admitTime = admittedCount, now
	}
	if now-l.shedTime > maxShedInterval {
		l.overloadStart = now
	}
	if shedCount != l.shedCount {
		l.shedCount, l.shedTime = shedCount, now
	}
}

func (l *clientLoad) isIdle(now time.Duration) bool { return now-l.admitTime >= idleDelay }

func (l *clientLoad) hasLastingOverload() bool {
	return l.shedTime-l.overloadStart >= lastingOverloadDuration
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
