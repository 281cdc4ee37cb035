package stages

import (
	"math"
	"sync"
	"time"
)

const (
	// A histogram has bucketsPerOctave buckets for each doubling from 1 µs to 67 s, so a bucket's upper
	// bound is at most 12.5% above its values. The first and last also take what lies beyond.
	octaveBits       = 3
	bucketsPerOctave = 1 << octaveBits
	// OctaveCount is the number of doublings that a histogram covers.
	OctaveCount = 26
	bucketCount = OctaveCount * bucketsPerOctave
)

// Histogram is the distribution of one stage's durations.
type Histogram struct {
	Counts [bucketCount]uint64 `json:"counts"`
	Sum    time.Duration       `json:"sum"`
}

func (h *Histogram) addDuration(duration time.Duration) {
	// The exponent and the first mantissa bits of a float are a logarithmic index.
	const mantissaBits, exponentBias = 52, 1023
	bits := math.Float64bits(float64(max(duration, time.Microsecond)) / float64(time.Microsecond))
	index := int(bits>>(mantissaBits-octaveBits)) - exponentBias*bucketsPerOctave
	h.Counts[min(index, bucketCount-1)]++
	h.Sum += duration
}

func getUpperBound(index int) time.Duration {
	octaveStart := time.Microsecond << (index / bucketsPerOctave)
	return octaveStart + octaveStart*time.Duration(index%bucketsPerOctave+1)/bucketsPerOctave
}

// Count returns the number of durations.
func (h *Histogram) Count() uint64 { return h.CountBelow(OctaveCount) }

// CountBelow returns the number of durations below 1 µs << octave, for octave from 1 to OctaveCount.
func (h *Histogram) CountBelow(octave int) (count uint64) {
	for _, bucket := range h.Counts[:octave*bucketsPerOctave] {
		count += bucket
	}
	return count
}

// Mean returns the exact mean, or 0 if the histogram is empty.
func (h *Histogram) Mean() time.Duration { return h.Sum / time.Duration(max(h.Count(), 1)) }

// GetQuantile returns an upper bound of the given fraction of the durations, or 0 if there is none.
func (h *Histogram) GetQuantile(fraction float64) time.Duration {
	rank := uint64(math.Ceil(fraction * float64(h.Count())))
	count := uint64(0)
	for index, bucket := range h.Counts {
		count += bucket
		if bucket > 0 && count >= rank {
			return getUpperBound(index)
		}
	}
	return 0
}

// Class separates operations by their path at the leader.
type Class uint8

// The classes.
const (
	Reads Class = iota
	Writes
	ClassCount
)

func (c Class) String() string { return [ClassCount]string{"read", "write"}[c] }

// Histograms is the distribution of each stage of each class.
type Histograms [ClassCount][Count]Histogram

// Merge adds other to h.
func (h *Histograms) Merge(other *Histograms) {
	for class := range h {
		for stage := range h[class] {
			histogram := &h[class][stage]
			added := &other[class][stage]
			histogram.Sum += added.Sum
			for index, count := range added.Counts {
				histogram.Counts[index] += count
			}
		}
	}
}

// Recorder collects the times of sampled operations. It is safe for concurrent use. The zero value is
// empty, and a nil recorder discards everything.
type Recorder struct {
	mutex      sync.Mutex
	histograms Histograms
}

// RecordTimes adds one operation that has received its final result.
func (r *Recorder) RecordTimes(isWrite bool, times *Times) {
	if r == nil {
		return
	}
	class := Reads
	if isWrite {
		class = Writes
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for stage, duration := range times {
		r.histograms[class][stage].addDuration(duration)
	}
}

// GetHistograms returns a copy of what has been recorded.
func (r *Recorder) GetHistograms() *Histograms {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return new(r.histograms)
}

// Reset discards what has been recorded.
func (r *Recorder) Reset() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.histograms = Histograms{}
}
