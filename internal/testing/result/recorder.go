package result

import (
	"encoding/binary"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// TickInterval is the finest resolution of a result.
const TickInterval = 100 * time.Millisecond

const significantDigits = 2

// Outcome is how an operation ended.
type Outcome uint8

// The outcomes.
const (
	Failed    Outcome = iota
	Succeeded         // A read, or a write that changed nothing.
	Changed           // A state-changing write.
)

// Recorder collects the operations of one stream on one goroutine, until they are flushed to a
// [Series]. Recording allocates only when more ticks are open than ever before.
type Recorder struct {
	timeout time.Duration
	open    []*openTick
	free    []*openTick
}

type openTick struct {
	index     int
	counts    Counts
	latencies *hdrhistogram.Histogram // In microseconds.
}

// NewRecorder returns a recorder of operations with the given timeout.
func NewRecorder(timeout time.Duration) *Recorder { return &Recorder{timeout: timeout} }

func newHistogram(timeout time.Duration) *hdrhistogram.Histogram {
	return hdrhistogram.New(1, timeout.Microseconds(), significantDigits)
}

func (r *Recorder) findTick(scheduledAt time.Duration) *openTick {
	index := int(scheduledAt / TickInterval)
	for position := len(r.open) - 1; position >= 0; position-- {
		if r.open[position].index == index {
			return r.open[position]
		}
	}
	var tick *openTick
	if last := len(r.free) - 1; last >= 0 {
		tick = r.free[last]
		r.free = r.free[:last]
	} else {
		tick = &openTick{latencies: newHistogram(r.timeout)}
	}
	tick.index = index
	r.open = append(r.open, tick)
	return tick
}

// RecordStart counts count operations whose scheduled start is scheduledAt.
func (r *Recorder) RecordStart(scheduledAt time.Duration, count int64) {
	r.findTick(scheduledAt).counts.Scheduled += count
}

// RecordEnd counts the outcome of count operations that [Recorder.RecordStart] has counted. A
// latency above the timeout is a failure.
func (r *Recorder) RecordEnd(scheduledAt, latency time.Duration, outcome Outcome, count int64) {
	tick := r.findTick(scheduledAt)
	if outcome == Failed || latency > r.timeout {
		tick.counts.Failed += count
		latency = r.timeout
	} else {
		tick.counts.Succeeded += count
		if outcome == Changed {
			tick.counts.StateChangingWrites += count
		}
	}
	_ = tick.latencies.RecordValues(max(latency.Microseconds(), 0), count) // The value is within the range.
}

// Flush moves everything that was recorded to series, which has the same timeout.
func (r *Recorder) Flush(series *Series) {
	for _, tick := range r.open {
		index := tick.index / int(series.Interval/TickInterval)
		series.add(index, Tick{Counts: tick.counts, Latencies: encodeBuckets(tick.latencies.Export().Counts)})
		tick.counts = Counts{}
		tick.latencies.Reset()
	}
	r.open, r.free = r.open[:0], append(r.free, r.open...)
}

// encodeBuckets returns a varint distance and a varint count for each bucket that is not empty. The
// library's own encoding starts a compressor on every call.
func encodeBuckets(buckets []int64) (encoded []byte) {
	previous := 0
	for index, count := range buckets {
		if count != 0 {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(index-previous)), uint64(count))
			previous = index
		}
	}
	return encoded
}

// addBuckets adds encoded to buckets. It stops at the first malformed pair.
func addBuckets(buckets []int64, encoded []byte) {
	for index := uint64(0); len(encoded) > 0; {
		distance, distanceSize := binary.Uvarint(encoded)
		count, countSize := binary.Uvarint(encoded[max(distanceSize, 0):])
		index += distance
		if distanceSize <= 0 || countSize <= 0 || index >= uint64(len(buckets)) {
			return
		}
		buckets[index] += int64(count)
		encoded = encoded[distanceSize+countSize:]
	}
}
