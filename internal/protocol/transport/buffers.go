package transport

import (
	"math/bits"
	"sync"
)

// A connection borrows a buffer only while it has bytes in transit, so thousands of idle ones hold none,
// and busy ones share a few that stay in the CPU's cache. Capacities are powers of two.
const (
	minBufferBits = 12
	minBufferSize = 1 << minBufferBits
	// maxPooledBufferBits covers Raft's largest message. Larger buffers are rare, and are not kept.
	maxPooledBufferBits = 22
)

var bufferPools [maxPooledBufferBits + 1]sync.Pool

type pooledBuffer struct{ bytes []byte }

// getBuffer returns an empty buffer with a capacity of at least size.
func getBuffer(size int) *pooledBuffer {
	sizeBits := bits.Len(uint(max(size, minBufferSize) - 1))
	if sizeBits > maxPooledBufferBits {
		return &pooledBuffer{make([]byte, 0, size)}
	}
	if buffer, found := bufferPools[sizeBits].Get().(*pooledBuffer); found {
		return buffer
	}
	return &pooledBuffer{make([]byte, 0, 1<<sizeBits)}
}

// release returns b to its pool.
func (b *pooledBuffer) release() {
	size := cap(b.bytes)
	if size <= 1<<maxPooledBufferBits {
		b.bytes = b.bytes[:0]
		bufferPools[bits.Len(uint(size))-1].Put(b)
	}
}
