package handoff

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// minPace is the bytes per second that the sweeps of one target may always import together. It takes about 5% of
	// the leader's core.
	minPace = 2 << 20
	// Beyond that, they may fill the time that the target's clients leave below maxUtilization.
	maxUtilization = 0.8
	minSpareShare  = 0.01
	// yieldDuration is how long they keep to minPace after the target has shed an operation, or has had one on a span
	// that relieves an overload.
	yieldDuration = time.Second
	// burstBytes lets a small span move without pauses.
	burstBytes = 128 << 10
	// idleDelay is the time without client operations after which a target is idle.
	idleDelay = 10 * time.Millisecond
	// Each operation on a span adds creditPerOperation to the pace of its sweep. Fetches carry a sale
	// meanwhile, and 1 KiB doubled its p99.
	creditPerOperation = 64
	// overloadCreditPerOperation replaces that during a lasting overload: see [chunkSizer].
	overloadCreditPerOperation = 1 << 10
	// drainTime is the time from Prepare in which a hot span keeps to minPace, so that the backlog which caused
	// its move gets all capacity.
	drainTime = 300 * time.Millisecond

	// minChunkBytes takes about 0.2 ms to export or apply.
	minChunkBytes = 32 << 10
	maxChunkBytes = 1 << 20
	// maxAddedDelay is how much longer than the fastest one a chunk may take. Clients wait as long behind it.
	maxAddedDelay = 10 * time.Millisecond
	// maxIdleAddedDelay replaces that on an idle target. It exceeds the jitter of a commit, and bounds a link's queue.
	maxIdleAddedDelay = 50 * time.Millisecond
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
	// nextChunkTime is when minPace lets a sweep continue.
	nextChunkTime time.Duration
	// nextSpareTime is when the spare capacity does, and spareChunkCount the unfinished chunks that use it.
	nextSpareTime   time.Duration
	spareChunkCount int
	// yieldEndTime is when the last yield ends.
	yieldEndTime time.Duration
}

// update returns the operations on importing spans since the previous call, and the route of the latest.
func (p *targetPace) update(now time.Duration, counts OperationCounts) (operationCount int, route keyspace.RouteID) {
	if counts.Admitted != p.counts.Admitted {
		p.admitTime = now
	}
	if counts.Shed != p.counts.Shed {
		p.shedTime = now
		p.yieldSpareCapacity(now)
	}
	operationCount = int(counts.Importing - p.counts.Importing)
	p.counts = counts
	return operationCount, counts.ImportingRoute
}

// charge delays the next chunks for byteCount bytes that were requested at startTime.
func (p *targetPace) charge(startTime time.Duration, byteCount int) {
	earliest := startTime - burstBytes*time.Second/minPace
	p.nextChunkTime = max(p.nextChunkTime, earliest) + time.Duration(byteCount)*time.Second/minPace
}

func (p *targetPace) yieldSpareCapacity(now time.Duration) {
	p.yieldEndTime = now + yieldDuration
	p.nextSpareTime = max(p.nextSpareTime, p.yieldEndTime)
}

func (p *targetPace) isIdle(now time.Duration) bool { return now-p.admitTime >= idleDelay }

// hasSpareCapacity reports whether a chunk may start beyond minPace. Clients wait behind at most one such chunk.
func (p *targetPace) hasSpareCapacity(now time.Duration) bool {
	hasTurn := p.spareChunkCount == 0 || p.isIdle(now) && p.spareChunkCount < maxSweepCount
	return hasTurn && now >= p.nextSpareTime && p.counts.Utilization < maxUtilization
}

// endSpareChunk makes the time since startTime the spare share of the time until the next chunk. That time includes the
// waits behind clients at the source and at the target, so the sweeps slow down as the latency rises.
func (p *targetPace) endSpareChunk(startTime, now time.Duration) {
	p.spareChunkCount--
	if !p.isIdle(now) {
		share := max(maxUtilization-p.counts.Utilization, minSpareShare)
		pause := min(float64(now-startTime)*(1/share-1), float64(yieldDuration))
		p.nextSpareTime = max(p.nextSpareTime, now+time.Duration(pause))
	}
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
func (z *chunkSizer) recordChunk(size int, elapsed time.Duration, hasWaitingClients, isIdle bool) {
	if z.fastestTime == 0 || elapsed < z.fastestTime {
		z.fastestTime = elapsed
	}
	addedDelay := maxAddedDelay
	if isIdle {
		addedDelay = maxIdleAddedDelay
	}
	if hasWaitingClients || elapsed > z.fastestTime+addedDelay {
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
