// Package sketch implements the weighted Space-Saving algorithm (Metwally, Agrawal and El Abbadi).
//
// For any input order, a tracked key's true weight is in [Count-Error, Count], Error is at most
// total/capacity, and every key with more than total/capacity of the weight is tracked.
package sketch

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"math"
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

// Sketch tracks the heaviest keys of a stream. It is not safe for concurrent use.
//
// Add scans the counters. For a few dozen that is faster than a map and a heap, which a stream of
// distinct keys changes with every key.
type Sketch struct {
	capacity int
	seed     maphash.Seed // The results do not depend on it.
	// The counters, as parallel slices.
	keys           []string
	hashes         []uint64
	counts, errors []float64
}

// New returns a sketch of capacity counters. capacity must be positive.
func New(capacity int) *Sketch { return &Sketch{capacity: capacity, seed: maphash.MakeSeed()} }

// Add adds a positive weight to key.
func (s *Sketch) Add(key string, weight float64) {
	hash := maphash.String(s.seed, key)
	for index, candidate := range s.hashes {
		if candidate == hash && s.keys[index] == key {
			s.counts[index] += weight
			return
		}
	}
	if len(s.keys) < s.capacity {
		s.keys = append(s.keys, key)
		s.hashes = append(s.hashes, hash)
		s.counts = append(s.counts, weight)
		s.errors = append(s.errors, 0)
		return
	}
	// The bits of positive floats have their order, and an integer minimum needs no branch.
	minIndex := 0
	minBits := uint64(math.MaxUint64)
	for index, count := range s.counts {
		if bits := math.Float64bits(count); bits < minBits {
			minIndex = index
			minBits = bits
		}
	}
	s.keys[minIndex] = key
	s.hashes[minIndex] = hash
	s.errors[minIndex] = s.counts[minIndex]
	s.counts[minIndex] += weight
}

// Entries returns the tracked keys whose Count is at least minCount, by descending lower bound.
func (s *Sketch) Entries(minCount float64) []Entry {
	var entries []Entry
	for index, count := range s.counts {
		if count >= minCount {
			entries = append(entries, Entry{Key: []byte(s.keys[index]), Count: count, Error: s.errors[index]})
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(b.LowerBound(), a.LowerBound()), bytes.Compare(a.Key, b.Key))
	})
	return entries
}
