package gateway

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// The hashed prefixes of a pipeline double from minPrefixSize to maxPrefixSize. A client's first write, and the first
// TCP segment of that, exceed minPrefixSize.
const (
	minPrefixSize  = 512
	maxPrefixCount = 10
	maxPrefixSize  = minPrefixSize << (maxPrefixCount - 1)
)

// prefixHasher hashes the prefixes of a pipeline, however it is divided into reads. A copy is independent. The last
// hash is the pipeline's fingerprint.
type prefixHasher struct {
	digest    xxhash.Digest
	size      int
	hashes    [maxPrefixCount]uint64
	hashCount int
}

func (h *prefixHasher) reset() {
	h.digest.Reset()
	h.size = 0
	h.hashCount = 0
}

// addInput takes the next bytes of the pipeline.
func (h *prefixHasher) addInput(input []byte) {
	for len(input) > 0 && h.size < maxPrefixSize {
		prefixSize := minPrefixSize << h.hashCount
		part := input[:min(len(input), prefixSize-h.size)]
		input = input[len(part):]
		_, _ = h.digest.Write(part) // It never fails.
		h.size += len(part)
		if h.size == prefixSize {
			h.hashes[h.hashCount] = h.digest.Sum64()
			h.hashCount++
		}
	}
}

// stop makes h ignore further input.
func (h *prefixHasher) stop() { h.size = maxPrefixSize }

// listHashes returns the hashes of the complete prefixes, shortest first.
func (h *prefixHasher) listHashes() []uint64 { return slices.Clone(h.hashes[:h.hashCount]) }
