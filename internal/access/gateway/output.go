package gateway

import (
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
)

const (
	// outputFlushSize is the size at which replies are written although more commands have arrived.
	outputFlushSize = 128 << 10

	// stallDelay is how long a write may block before the connection reads ahead.
	stallDelay = 20 * time.Millisecond
	// writeTimeout is how long the write of maxWriteSize bytes may take, and shortWriteTimeout how long
	// while memory is short. By then, a client with a timeout of its own has closed the connection.
	writeTimeout      = 30 * time.Second
	shortWriteTimeout = 6 * time.Second
	maxWriteSize      = 256 << 10
	// maxReadAhead bounds the commands that a client can send before it reads any reply.
	maxReadAhead = 64 << 20
)

// output is the replies that are ready to be written: first the chunks, then the writer's buffer.
type output struct {
	resp.Writer
	chunks [][]byte
	// chunkBytes is the memory of the chunks, without the values that a batch still holds.
	chunkBytes int
	array      openArray
	keyCounter keyCounter
	metrics    *metrics
	// isContiguous is set if the output has no chunks, because it is the reply of a job.
	isContiguous bool

	// While a write blocks, stallTimer runs readAhead, which owns the input until it signals stallDone.
	stallTimer *time.Timer
	stallDone  chan struct{}
	writeEnded atomic.Bool
	// writeTime is the monotonic time at which the write of the current bytes began.
	writeTime atomic.Int64
}

// openArray is the reply of MGET, of which nothing is written until all its elements are known.
type openArray struct {
	// remainingCount is 0 if there is no such reply.
	remainingCount int
	// start is the reply's offset in the first chunk, or in the buffer if there is none.
	start     int
	hasFailed bool
}

func (o *output) getRetainedBytes() int { return o.chunkBytes + cap(o.Buffer) }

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

func (c *connection) beginArray(elementCount int) {
	if len(c.output.chunks) > 0 {
		c.writeOutput()
	}
	c.output.array = openArray{remainingCount: elementCount, start: len(c.output.Buffer)}
	c.output.WriteArrayHeader(elementCount)
}

// failArray replaces the open array by the reply for err.
func (c *connection) failArray(err error) {
	o := &c.output
	if len(o.chunks) > 0 {
		o.Buffer = o.chunks[0]
	}
	o.Buffer = o.Buffer[:o.array.start]
	o.chunks = nil
	o.chunkBytes = 0
	o.array.hasFailed = true
	o.writeFailure(err)
	c.settleMemory()
}

// limitOutput writes the output if it is large. It runs between replies.
func (c *connection) limitOutput() {
	o := &c.output
	switch {
	case len(o.Buffer)+o.chunkBytes < outputFlushSize:
	case o.array.remainingCount == 0:
		c.writeOutput()
	case len(o.Buffer) >= outputFlushSize && !o.array.hasFailed:
		o.endChunk()
		c.settleMemory()
	}
}

// writeOutput writes the replies that are ready.
func (c *connection) writeOutput() {
	o := &c.output
	if len(o.Buffer)+o.chunkBytes == 0 || o.array.remainingCount > 0 && !c.isBroken {
		return
	}
	c.settleMemory()
	if !c.isBroken {
		c.writeChunks()
	}
	o.chunks = nil
	o.chunkBytes = 0
	o.Buffer = o.Buffer[:0]
	if cap(o.Buffer) > 4*outputFlushSize {
		o.Buffer = nil
	}
	c.settleMemory()
}

func (c *connection) writeChunks() {
	o := &c.output
	o.writeEnded.Store(false)
	if o.stallTimer == nil {
		o.stallDone = make(chan struct{}, 1)
		o.stallTimer = time.AfterFunc(time.Hour, c.readAhead)
	}
	o.writeTime.Store(int64(c.server.platform.Monotonic()))
	o.stallTimer.Reset(stallDelay)
	for _, chunk := range o.chunks {
		c.writeBytes(chunk)
	}
	c.writeBytes(o.Buffer)
	if !o.stallTimer.Stop() {
		o.writeEnded.Store(true)
		_ = c.socket.SetReadDeadline(time.Now())
		<-o.stallDone
	}
}

func (c *connection) writeBytes(chunk []byte) {
	for len(chunk) > 0 && !c.isBroken {
		part := chunk[:min(len(chunk), maxWriteSize)]
		chunk = chunk[len(part):]
		c.output.writeTime.Store(int64(c.server.platform.Monotonic()))
		_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout))
		_, err := c.socket.Write(part)
		c.isBroken = err != nil
		if errors.Is(err, os.ErrDeadlineExceeded) {
			c.closeReason = reasonStalled
		}
	}
}

// readAhead buffers input while a write blocks. Most clients write a whole pipeline before they read,
// and would otherwise deadlock. While memory is short it reads nothing, and shortens the write's timeout.
func (c *connection) readAhead() {
	o := &c.output
	stalledBytes := int64(c.chargedBytes)
	c.server.stalledBytes.Add(stalledBytes)
	defer func() {
		c.server.stalledBytes.Add(-stalledBytes)
		o.stallDone <- struct{}{}
	}()
	for canRead := c.role != 0; ; {
		// The writer sets writeEnded and then the deadline, so in this order one of the two is noticed.
		_ = c.socket.SetReadDeadline(time.Now().Add(retentionTime))
		if o.writeEnded.Load() {
			return
		}
		blockedTime := c.server.platform.Monotonic() - time.Duration(o.writeTime.Load())
		if blockedTime >= shortWriteTimeout && c.server.budget.IsShort() {
			_ = c.socket.SetWriteDeadline(time.Now())
		}
		if !canRead || !c.growOverflow() {
			time.Sleep(stallDelay)
			continue
		}
		overflow := c.input.overflow
		size, err := c.socket.Read(overflow[len(overflow):cap(overflow)])
		c.input.overflow = overflow[:len(overflow)+size]
		canRead = err == nil || errors.Is(err, os.ErrDeadlineExceeded)
	}
}

// growOverflow makes room for readAhead, and reports whether there is any.
func (c *connection) growOverflow() bool {
	overflow := c.input.overflow
	if len(overflow) < cap(overflow) {
		return true
	}
	growth := max(len(overflow), initialInputSize)
	if len(overflow) >= maxReadAhead || !c.server.budget.Reserve(growth, budget.Optional) {
		return false
	}
	c.chargedBytes += growth
	c.input.overflow = slices.Grow(overflow, growth)
	return true
}
