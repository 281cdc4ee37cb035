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

// maxHashedArgumentSize bounds the part of an argument that hashCommand reads.
const maxHashedArgumentSize = 256

// hashCommand never returns 0. It separates the calls of a long script, whose first bytes are all equal.
func hashCommand(arguments [][]byte) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	for _, argument := range arguments {
		_, _ = digest.Write(argument[:min(len(argument), maxHashedArgumentSize)]) // It never fails.
	}
	return digest.Sum64() | 1
}

// fingerprint identifies a pipeline by the hash of a prefix, and by the hashCommand of its first write. A writeHash of
// 0 stands for any, because the pipeline has not reached its write.
type fingerprint struct {
	prefixHash uint64
	writeHash  uint64
}

// hashStart identifies a pipeline in the lists that gateways exchange. writeHash is that of its fingerprint.
func hashStart(firstHash, writeHash uint64) uint64 { return firstHash ^ writeHash }

// prefixHasher hashes the prefixes of a pipeline, however it is divided into reads. A copy is independent.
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
