package sampler

import (
	"math"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The cost model. A put of a 128-byte value under a 24-byte key costs 1.
const (
	writeCost      = 0.75
	readCost       = 0.35
	scanCost       = 1.5
	scannedKeyCost = 0.1
	costPerByte    = 0.25 / 152
	// spanDeletionCost stands for the merges that repair the tables which a deletion cuts.
	spanDeletionCost = 256
	// maxEstimatedScanKeys is the part of a scan's limit that counts before its result is known.
	maxEstimatedScanKeys = 100

	// minRewriteSize is the size of a rewritten value below which the cost of a write covers it.
	minRewriteSize = 256

	// lookupWork and writeBackWork are what a record adds when the store reads it from its tables, and when
	// it writes it to them. They lower the capacity, because no request shows whether it will cause them.
	lookupWork    = 4
	writeBackWork = 1.5
	// DiskReadWork is what a lookup adds for each read that the page cache cannot serve.
	DiskReadWork = 4
)

// EstimateCost returns the cost of an operation. size is the value size of a write, or the limit of a scan.
func EstimateCost(opcode wire.Opcode, keySize, size int) float64 {
	switch opcode.CostClass() {
	case wire.CostRead:
		return readCost + costPerByte*float64(keySize)
	case wire.CostScan:
		return scanCost + scannedKeyCost*float64(min(size, maxEstimatedScanKeys))
	case wire.CostSpanDeletion:
		return spanDeletionCost
	default:
		return writeCost + costPerByte*float64(keySize+size)
	}
}

// GetScanReserve returns what operation costs beyond its estimate if it is a scan that reaches its limit. Admission
// reserves that cost, but it is no load.
func GetScanReserve(operation *wire.Operation) float64 {
	if operation.Opcode != wire.OpScan {
		return 0
	}
	return scannedKeyCost * float64(max(int(operation.Limit)-maxEstimatedScanKeys, 0))
}

// MeasureReadCost returns the least cost of a read with the given result. A returned byte crosses one link and
// no disk, so it costs half as much as a written one.
func MeasureReadCost(returnedBytes, visitedCount int) float64 {
	return max(costPerByte/2*float64(returnedBytes), scannedKeyCost*float64(visitedCount))
}

// EstimateOperationCost returns the cost of operation.
func EstimateOperationCost(operation *wire.Operation) float64 {
	if operation.Opcode.HasSteps() {
		return estimateTransactionCost(operation)
	}
	return EstimateSingleCost(operation)
}

// EstimateSingleCost is [EstimateOperationCost] for an operation without steps. It is small enough to be inlined.
func EstimateSingleCost(operation *wire.Operation) float64 {
	return EstimateCost(operation.Opcode, len(operation.Key), getSize(operation))
}

func getSize(operation *wire.Operation) int {
	if operation.Opcode == wire.OpScan {
		return int(operation.Limit)
	}
	return len(operation.Value)
}

// Recorder counts the operations of one request frame. It belongs to one goroutine, and takes the
// sampler's lock only for a sampled operation and in Finish.
type Recorder struct {
	sampler *Sampler
	// gap is the cost until the next sample. Gaps are exponential, so a frame needs no state from
	// the previous one.
	gap          float64
	stride       float64
	offered      float64
	offeredReads float64
	shed         float64
	overhead     float64
	divided      float64
	sender       uint64
}

// Stride returns the mean cost between two samples.
func (s *Sampler) Stride() float64 { return math.Float64frombits(s.strideBits.Load()) }

// StartFrame returns a recorder for one request frame.
func (s *Sampler) StartFrame() Recorder {
	stride := s.Stride()
	return Recorder{sampler: s, stride: stride, gap: stride * s.drawExponential()}
}

// SetSender identifies the frame's client. Few clients batch a high load, whereas many cannot.
// A recorder without a sender counts no frame.
func (r *Recorder) SetSender(id uint64) { r.sender = id }

// Record counts operation as offered load by its weight, unless it has FlagCounted, and returns its
// own cost in either case. Call it for admitted and for shed operations, not for redirected ones.
func (r *Recorder) Record(operation *wire.Operation) (cost float64) {
	return r.RecordMany(operation, 1)
}

// RecordMany is Record for count operations like operation. It returns the cost of one.
func (r *Recorder) RecordMany(operation *wire.Operation, count float64) (cost float64) {
	cost = EstimateOperationCost(operation)
	if operation.Opcode.IsTransactional() {
		r.overhead += count * (cost - measureGoodput(operation))
		if isDivided(operation) {
			r.divided += count * cost
		}
	}
	origin := originCounted
	if operation.Flags&wire.FlagCounted == 0 {
		origin = originArrival
		r.add(count*cost*float64(operation.GetLoadWeight()), !operation.Opcode.IsWrite())
	} else {
		r.gap -= count * cost
	}
	if r.gap < 0 {
		r.takeSample(r.sampler.describeOperation(operation), origin, cost)
	}
	return cost
}

// RecordUnlessSampled counts consecutive operations by their total cost. If one of them is to be
// sampled, it counts nothing and returns false; the caller then passes each to Record.
func (r *Recorder) RecordUnlessSampled(cost float64, isRead bool) bool {
	return cost <= r.gap && !r.add(cost, isRead)
}

// RecordHeldBack counts operations that a client has not sent.
func (r *Recorder) RecordHeldBack(held *wire.HeldBack) { r.RecordHeldBackShare(held, 1) }

// RecordHeldBackShare is RecordHeldBack for share of the operations.
func (r *Recorder) RecordHeldBackShare(held *wire.HeldBack, share float64) {
	cost := EstimateCost(held.Opcode, len(held.Key), int(held.Size))
	if r.add(share*cost*float64(held.Count), !held.Opcode.IsWrite()) {
		r.takeSample(newSample(held.Opcode, held.Key, int(held.Size)), originHeldBack, cost)
	}
}

// RecordShed notes that recorded operations of the given cost were refused for overload.
func (r *Recorder) RecordShed(cost float64) { r.shed += cost }

// add counts cost, and reports whether its operation is sampled. It is small enough to be inlined.
func (r *Recorder) add(cost float64, isRead bool) bool {
	r.offered += cost
	if isRead {
		r.offeredReads += cost
	}
	r.gap -= cost
	return r.gap < 0
}

// takeSample stores a sample whose weight is one stride plus the operation's cost beyond the
// sampling point. The expected weight of every operation then equals its cost.
func (r *Recorder) takeSample(taken sample, origin sampleOrigin, cost float64) {
	taken.cost = float32(cost)
	taken.origin = origin
	taken.weight = r.stride - r.gap
	r.stride = r.sampler.addSample(taken)
	r.gap = r.stride * r.sampler.drawExponential()
}

func newSample(opcode wire.Opcode, key []byte, size int) sample {
	taken := sample{key: string(key), isWrite: opcode.IsWrite()}
	if opcode == wire.OpScan {
		taken.scanLimit = uint32(size)
	}
	return taken
}

// Finish adds the frame's totals to the open window.
func (r *Recorder) Finish() {
	s := r.sampler
	s.mutex.Lock()
	s.counters.offered += r.offered
	s.counters.reads.offered += r.offeredReads
	s.counters.shed += r.shed
	s.counters.overhead += r.overhead
	s.counters.divided += r.divided
	if r.sender != 0 {
		s.counters.frameCount++
		s.senders.add(r.sender)
	}
	s.unlockAndRequestTick()
}

// RecordServed counts operations that were answered. cost is the sum of Record's results.
func (s *Sampler) RecordServed(cost float64) {
	s.mutex.Lock()
	s.counters.served += cost
	s.mutex.Unlock()
}

// RecordServedReads is RecordServed for reads.
func (s *Sampler) RecordServedReads(cost float64) {
	s.mutex.Lock()
	s.counters.served += cost
	s.counters.reads.served += cost
	s.mutex.Unlock()
}

// RecordRead counts what the result of operation has cost beyond its estimate, as offered and as served load.
// visitedCount is the number of records that a scan has passed, including deleted and expired ones.
// The caller may omit reads that returned a few hundred bytes and passed no dead record.
func (s *Sampler) RecordRead(operation *wire.Operation, returnedBytes, visitedCount int) {
	estimate := EstimateOperationCost(operation)
	surcharge := MeasureReadCost(returnedBytes, visitedCount) - estimate
	if operation.Opcode.IsWrite() {
		estimate = 0
	}
	if surcharge > 0 {
		s.addSurcharge(surcharge, estimate, func() sample { return s.describeOperation(operation) })
	}
}

// RecordRewrite counts a write of size stored bytes that no request has carried, as a change of an expiry causes. They
// cross no link, so they cost half as much as those of a put. It does nothing unless this replica leads.
func (s *Sampler) RecordRewrite(key []byte, size int) {
	if size >= minRewriteSize && s.isLeading.Load() {
		s.addSurcharge(costPerByte/2*float64(size), 0, func() sample { return sample{key: string(key)} })
	}
}

// addSurcharge counts cost as offered and as served. It calls describe only if the operation is sampled.
// readEstimate is the estimated cost of a read, and 0 for any other operation.
func (s *Sampler) addSurcharge(cost, readEstimate float64, describe func() sample) {
	if stride := s.Stride(); cost >= stride*s.drawUniform() {
		taken := describe()
		taken.weight = max(cost, stride)
		taken.cost = float32(cost)
		taken.origin = originWriteSurcharge
		if readEstimate > 0 {
			taken.origin = originReadSurcharge
		}
		s.addSample(taken)
	}
	s.mutex.Lock()
	s.counters.surcharge += cost
	if readEstimate > 0 {
		s.counters.reads.surcharge += cost
		s.counters.reads.surchargedCost += readEstimate
	}
	s.unlockAndRequestTick()
}

// RecordLookup attributes to key the searchCount blocks that the store has searched for it. It does nothing unless
// this replica leads.
func (s *Sampler) RecordLookup(key []byte, searchCount int) {
	s.sampleLookupWork(key, lookupWork*float64(searchCount))
}

// RecordDiskReads is RecordLookup for the reads of the disk that those searches have needed.
func (s *Sampler) RecordDiskReads(key []byte, readCount int) {
	s.sampleLookupWork(key, DiskReadWork*float64(readCount))
}

func (s *Sampler) sampleLookupWork(key []byte, work float64) {
	if !s.isLeading.Load() {
		return
	}
	// The longer stride takes at most one sample of lookups for each sample of operations.
	if stride := lookupWork * s.Stride(); work >= stride*s.drawUniform() {
		s.addSample(sample{key: string(key), weight: max(work, stride), origin: originLookup})
	}
}

// drawUniform returns a value in (0, 1) from a lock-free SplitMix64 sequence.
func (s *Sampler) drawUniform() float64 {
	state := s.randomState.Add(0x9e3779b97f4a7c15)
	state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
	state = (state ^ state>>27) * 0x94d049bb133111eb
	return (float64((state^state>>31)>>12) + 0.5) / (1 << 52)
}

func (s *Sampler) drawExponential() float64 { return -math.Log(s.drawUniform()) }
