package simulator

import (
	"bytes"
	"math"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// dataset is a scenario's dataset with its stored size. Written keys are assumed to be spread evenly.
type dataset struct {
	*scenario.Dataset
	span                   keyspace.Span
	keySize                int
	valueSize, recordBytes float64
	writeCount             float64
	value                  []byte // See getValue.
	// positions caches findPosition for route bounds. Only the simulation's own goroutine writes it.
	positions map[string]int64
}

func newDataset(described *scenario.Dataset) *dataset {
	d := &dataset{Dataset: described, span: described.Span(), positions: map[string]int64{}}
	d.keySize = len(d.AppendQuantileKey(nil, d.KeyCount()-1))
	d.valueSize = float64(d.MinValueSize+d.MaxValueSize) / 2
	d.recordBytes = float64(d.keySize) + d.valueSize
	return d
}

// getValue returns a value of the mean size.
func (d *dataset) getValue() []byte {
	if d.value == nil {
		d.value = make([]byte, int(d.valueSize))
	}
	return d.value
}

// findPosition returns the number of the dataset's keys that precede key.
func (d *dataset) findPosition(key []byte) int64 {
	if position, found := d.positions[string(key)]; found {
		return position
	}
	var buffer []byte
	return int64(sort.Search(int(d.KeyCount()), func(position int) bool {
		buffer = d.AppendQuantileKey(buffer[:0], int64(position))
		return bytes.Compare(buffer, key) >= 0
	}))
}

// locateSpan returns the positions [first, end) of the dataset's keys in span.
func (d *dataset) locateSpan(span keyspace.Span) (first, end int64) {
	if !span.Overlaps(d.span) {
		return 0, 0
	}
	if len(span.End) == 0 {
		return d.findPosition(span.Start), d.KeyCount()
	}
	return d.findPosition(span.Start), d.findPosition(span.End)
}

func (d *dataset) cacheBounds(span keyspace.Span) {
	if span.Overlaps(d.span) {
		d.positions[string(span.Start)] = d.findPosition(span.Start)
		d.positions[string(span.End)] = d.findPosition(span.End)
	}
}

func (d *dataset) measure(span keyspace.Span) float64 {
	first, end := d.locateSpan(span)
	size := float64(end-first) * d.recordBytes
	if d.Preload || size == 0 {
		return size
	}
	return size * -math.Expm1(-d.writeCount/float64(d.KeyCount()))
}

func (s *simulation) measureBytes(span keyspace.Span) float64 {
	size := s.coldBytes.measure(span)
	for _, data := range s.datasets {
		size += data.measure(span)
	}
	return size
}

// findMiddleKey returns the middle key of the dataset that has the most bytes in span, or nil.
func (s *simulation) findMiddleKey(span keyspace.Span) (key []byte) {
	var largest float64
	for _, data := range s.datasets {
		if size := data.measure(span); size > largest {
			first, end := data.locateSpan(span)
			largest = size
			key = data.AppendQuantileKey(nil, (first+end)/2)
		}
	}
	return key
}
