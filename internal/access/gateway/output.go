package gateway

import "github.com/hollowbrook/hollowbrook/internal/access/resp"

// output is the replies that are ready to be written: first the chunks, then the writer's buffer.
type output struct {
	resp.Writer
	// hitCount and missCount are the replies with and without a value that flushLookups has not taken yet.
	hitCount  uint64
	missCount uint64
	chunks    [][]byte
	// chunkBytes is the memory of the chunks, without the values that a batch still holds.
	chunkBytes int
	keyCounter keyCounter
	metrics    *metrics
	// isContiguous is set if the output has no chunks, because it is the reply of a job.
	isContiguous bool
}

func (o *output) getRetainedBytes() int { return o.chunkBytes + cap(o.Buffer) }

// getSize returns the number of bytes to write.
func (o *output) getSize() int {
	size := len(o.Buffer)
	for _, chunk := range o.chunks {
		size += len(chunk)
	}
	return size
}

func (o *output) isEmpty() bool { return len(o.Buffer) == 0 && len(o.chunks) == 0 }

// endChunk turns the buffer into a chunk.
func (o *output) endChunk() {
	o.chunks = append(o.chunks, o.Buffer)
	o.chunkBytes += cap(o.Buffer)
	o.Buffer = nil
}

// writeValue writes a bulk string. A large value must stay unchanged until the output is written.
func (o *output) writeValue(value []byte) {
	if len(value) < largeValueSize || o.isContiguous {
		o.WriteBulk(value)
		return
	}
	o.WriteBulkHeader(len(value))
	o.writeEncoded(value)
	o.Buffer = append(o.Buffer, "\r\n"...)
}

// writeEncoded writes bytes as they are. Many must stay unchanged until the output is written.
func (o *output) writeEncoded(encoded []byte) {
	if len(encoded) < largeValueSize {
		o.Buffer = append(o.Buffer, encoded...)
		return
	}
	o.endChunk()
	o.chunks = append(o.chunks, encoded)
}
