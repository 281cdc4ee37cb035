package dedup

import "math/bits"

const (
	// The capacities of reused buffers are the powers of two from minBufferSize to maxBufferSize.
	minBufferSize = 32
	maxBufferSize = 16 << 10
	// maxFreeBytes bounds the unused buffers of each capacity.
	maxFreeBytes = 256 << 10
)

// bufferPool reuses the memory of results. A buffer is never over twice as large as its contents, so
// a session that leaves one small result behind does not keep the memory of a busy one.
type bufferPool struct {
	// free is indexed by the logarithm of the capacity.
	free [15][][]byte
}

// append returns buffer with data appended. It takes buffer back if that is too small.
func (p *bufferPool) append(buffer, data []byte) []byte {
	size := len(buffer) + len(data)
	if size <= cap(buffer) || size > maxBufferSize {
		return append(buffer, data...)
	}
	class := bits.Len(uint(max(size, minBufferSize) - 1))
	var grown []byte
	if last := len(p.free[class]) - 1; last >= 0 {
		grown = p.free[class][last]
		p.free[class] = p.free[class][:last]
	} else {
		grown = make([]byte, 0, 1<<class)
	}
	grown = append(append(grown, buffer...), data...)
	p.release(buffer)
	return grown
}

func (p *bufferPool) release(buffer []byte) {
	size := cap(buffer)
	if size == 0 || size > maxBufferSize {
		return
	}
	if class := bits.Len(uint(size - 1)); len(p.free[class])*size < maxFreeBytes {
		p.free[class] = append(p.free[class], buffer[:0])
	}
}
