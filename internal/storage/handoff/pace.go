package handoff

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// The pace of all cold sweeps of one target together, in bytes per second. The busy pace takes about
	// 5% of the leader's core; 8 MiB/s doubled the p99 of its other keys.
	idlePace = 16 << 20
	busyPace = 2 << 20
	// burstBytes lets a small span move without pauses.
	burstBytes = 128 << 10
	// idleDelay is the time without client operations after which a target is idle.
	idleDelay = 10 * time.Millisecond
	// Each operation on a span adds creditPerOperation to the pace of its sweep. Fetches carry a sale
	// meanwhile, and 1 KiB doubled its p99.
	creditPerOperation = 64
	// overloadCreditPerOperation replaces that during a lasting overload: see [chunkSizer].
	overloadCreditPerOperation = 1 << 10
	// drainTime is the time from Prepare in which a hot span keeps the cold pace, so that the backlog which caused
	// its move gets all capacity.
	drainTime = 300 * time.Millisecond

	// minChunkBytes takes about 0.2 ms to export or apply.
	minChunkBytes = 32 << 10
	maxChunkBytes = 1 << 20
	// maxAddedDelay is how much longer than the fastest one a chunk may take. Clients wait as long behind it.
	maxAddedDelay = 10 * time.Millisecond
	// Clients that have had to wait at least every maxOverloadGap for lastingOverloadDuration have more than the
	// backlog of a split, and more than the sweep has caused.
	maxOverloadGap          = 200 * time.Millisecond
	lastingOverloadDuration = time.Second
)

// targetPace is what the sweeps of one target share.
type targetPace struct {
	counts OperationCounts
	// admitTime and shedTime are when the counts last changed.
	admitTime, shedTime time.Duration
	// nextChunkTime is when a sweep without credit may continue.
	nextChunkTime time.Duration
}

// update returns the operations on importing spans since the previous call, and the route of the latest.
func (p *targetPace) update(now time.Duration, counts OperationCounts) (operationCount int, route keyspace.RouteID) {
	if counts.Admitted != p.counts.Admitted {
		p.admitTime = now
	}
	if counts.Shed != p.counts.Shed {
		p.shedTime = now
	}
	operationCount = int(counts.Importing - p.counts.Importing)
	p.counts = counts
	return operationCount, counts.ImportingRoute
}

// charge delays the next chunks for byteCount bytes that were requested at startTime.
func (p *targetPace) charge(startTime time.Duration, byteCount int) {
	pace := time.Duration(busyPace)
	if startTime-p.admitTime >= idleDelay {
		pace = idlePace
	}
	earliest := startTime - burstBytes*time.Second/pace
	p.nextChunkTime = max(p.nextChunkTime, earliest) + time.Duration(byteCount)*time.Second/pace
}

// chunkSizer gives a sweep the capacity that clients leave: chunks grow while nobody waits, and halve when
// somebody does. If clients keep waiting all the same, no other group has had capacity for a piece. Only the source
// may, once the import has ended, so the sweep stops yielding.
type chunkSizer struct {
	size int
	// fastestTime is the shortest time from a chunk's request to its commit, or 0.
	fastestTime time.Duration
	// overloadStart and overloadEnd bound the latest period in which clients waited beside the smallest chunks.
	overloadStart, overloadEnd time.Duration
}

// recordChunk adjusts the size after a chunk of size that took elapsed. hasWaitingClients says that the
// target shed operations meanwhile, or has a backlog of fetches.
func (z *chunkSizer) recordChunk(size int, elapsed time.Duration, hasWaitingClients bool) {
	if z.fastestTime == 0 || elapsed < z.fastestTime {
		z.fastestTime = elapsed
	}
	if hasWaitingClients || elapsed > z.fastestTime+maxAddedDelay {
		z.size = max(min(z.size, size)/2, minChunkBytes)
	} else {
		z.size = min(max(z.size, size+size/4), maxChunkBytes)
	}
}

// recordOverload notes that clients waited at waitTime.
func (z *chunkSizer) recordOverload(waitTime time.Duration) {
	if waitTime > z.overloadEnd+maxOverloadGap || z.size > 2*minChunkBytes && !z.isOverloadLasting(waitTime) {
		z.overloadStart = waitTime
	}
	z.overloadEnd = max(z.overloadEnd, waitTime)
}

func (z *chunkSizer) isOverloadLasting(now time.Duration) bool {
	return z.overloadEnd-z.overloadStart >= lastingOverloadDuration && now <= z.overloadEnd+maxOverloadGap
}
