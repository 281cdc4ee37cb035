package handoff

import "time"

const (
	// The pace of all cold sweeps of one target together, in bytes per second. The busy pace takes about
	// a tenth of the leader's core. See journal/handoff.md.
	idlePace = 16 << 20
	busyPace = 4 << 20
	// idleDelay is the time without client operations after which a target is idle.
	idleDelay = 10 * time.Millisecond
	// sweepBytesPerFetchedByte speeds up the sweep of a span that is in use, because a fetch costs more.
	sweepBytesPerFetchedByte = 4
	sweepBurstBytes          = 4 * pacedSweepBytes
	paceInterval             = time.Second * pacedSweepBytes / idlePace
)

// sweepBudget is a token bucket of bytes. It is charged before an export and refunded after it.
type sweepBudget struct {
	// deficit is 0 when the bucket is full.
	deficit    float64
	refillTime time.Duration
	// operationCount is the group's client operations at refillTime. It last changed at busyTime.
	operationCount uint64
	busyTime       time.Duration
}

// refill reports whether the budget then allows an export.
func (b *sweepBudget) refill(now time.Duration, operationCount uint64) bool {
	if operationCount != b.operationCount {
		b.operationCount, b.busyTime = operationCount, now
	}
	pace := float64(busyPace)
	if now-b.busyTime >= idleDelay {
		pace = idlePace
	}
	b.refund((now - b.refillTime).Seconds() * pace)
	b.refillTime = now
	return b.deficit < sweepBurstBytes
}

func (b *sweepBudget) charge(byteCount float64) { b.deficit += byteCount }

func (b *sweepBudget) refund(byteCount float64) { b.deficit = max(b.deficit-byteCount, 0) }
