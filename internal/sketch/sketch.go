// Package sketch implements the weighted Space-Saving algorithm (Metwally, Agrawal and El Abbadi).
//
// For any input order, a tracked key's true weight is in [Count-Error, Count], Error is at most
// total/capacity, and every key with more than total/capacity of the weight is tracked.
package sketch

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
)

// Entry is a tracked key.
type Entry struct {
	Key []byte
	// Count is an upper bound of the key's weight.
	Count float64
	// Error is the part of Count that was inherited from an evicted key.
	Error float64
}

// LowerBound returns the weight that the key certainly has.
func (e Entry) LowerBound() float64 { return e.Count - e.Error }

type counter struct {
	key          string
	count, error float64
	heapIndex    int
}

// Sketch tracks the heaviest keys of a stream. It is not safe for concurrent use.
type Sketch struct {
	capacity int
	byKey    map[string]*counter
	counters counterHeap
}

// New returns a sketch of capacity counters. capacity must be positive.
func New(capacity int) *Sketch {
	return &Sketch{capacity: capacity, byKey: make(map[string]*counter, capacity)}
}

// Add adds a positive weight to key.
func (s *Sketch) Add(key string, weight float64) {
	tracked := s.byKey[key]
	switch {
	case tracked != nil:
	case len(s.counters) < s.capacity:
		tracked = &counter{key: key}
		s.byKey[key] = tracked
		heap.Push(&s.counters, tracked)
	default:
		tracked = s.counters[0]
		delete(s.byKey, tracked.key)
		tracked.key, tracked.error = key, tracked.count
		s.byKey[key] = tracked
	}
	tracked.count += weight
	heap.Fix(&s.counters, tracked.heapIndex)
}

// Entries returns the tracked keys whose Count is at least minCount, by descending lower bound.
func (s *Sketch) Entries(minCount float64) []Entry {
	var entries []Entry
	for _, tracked := range s.counters {
		if tracked.count >= minCount {
			entries = append(entries, Entry{Key: []byte(tracked.key), Count: tracked.count, Error: tracked.error})
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(b.LowerBound(), a.LowerBound()), bytes.Compare(a.Key, b.Key))
	})
	return entries
}

// counterHeap is a min-heap by count.
type counterHeap []*counter

func (h counterHeap) Len() int           { return len(h) }
func (h counterHeap) Less(i, j int) bool { return h[i].count < h[j].count }

func (h counterHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *counterHeap) Push(value any) {
	added := value.(*counter)
	added.heapIndex = len(*h)
	*h = append(*h, added)
}

func (h *counterHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
