package sampler

import (
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// maxScanSampleCount bounds the served scans that a window keeps.
const maxScanSampleCount = 256

// scanSample is the start of a served scan, and the last key that it returned.
type scanSample struct{ startKey, lastKey string }

// RecordScan samples the keys that a served scan of the given cost has covered, which its request does not show.
// findLastKey returns the last key of the result, or nil; it is called only if the scan is sampled.
func (s *Sampler) RecordScan(startKey []byte, cost float64, findLastKey func() []byte) {
	if cost < s.Stride()*s.drawUniform() {
		return
	}
	lastKey := findLastKey()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.scans) < maxScanSampleCount {
		s.scans = append(s.scans, scanSample{startKey: string(startKey), lastKey: string(lastKey)})
	}
}

// measureScanOverlap returns [pb.RouteDetail.ScanOverlap] for the scans that start in span. sorted is the samples of
// span in key order.
func measureScanOverlap(span keyspace.Span, sorted []sample, scans []scanSample) *float32 {
	var cumulative []float64
	getWeightThrough := func(key string) float64 {
		return cumulative[sort.Search(len(sorted), func(index int) bool { return sorted[index].key > key })]
	}
	var coveredWeight, scanCount float64
	for _, scan := range scans {
		if !span.Contains([]byte(scan.startKey)) {
			continue
		}
		if cumulative == nil {
			cumulative = make([]float64, len(sorted)+1)
			for index, taken := range sorted {
				cumulative[index+1] = cumulative[index] + taken.weight
			}
		}
		coveredWeight += max(0, getWeightThrough(scan.lastKey)-getWeightThrough(scan.startKey))
		scanCount++
	}
	if scanCount == 0 {
		return nil
	}
	return new(float32(coveredWeight / scanCount / cumulative[len(sorted)]))
}
