package gateway

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
)

const (
	// outputFlushSize is the size at which replies are written although more commands have arrived.
	outputFlushSize = 128 << 10
	maxWriteSize    = 256 << 10
)

// output is the replies that are ready to be written: first the chunks, then the writer's buffer.
type output struct {
	resp.Writer
	chunks [][]byte
	// chunkBytes is the memory of the chunks, without the values that a batch still holds.
	chunkBytes int
	keyCounter keyCounter
	metrics    *metrics
	// isContiguous is set if the output has no chunks, because it is the reply of a job.
	isContiguous bool
	// isLineFeedWithheld is set if the last byte of the written replies is missing; see mustWithholdLineFeed.
	isLineFeedWithheld bool

	// While a write blocks, stallTimer runs readAhead, which owns the input until it signals stallDone.
	stallTimer *time.Timer
	stallDone  chan struct{}
	writeEnded atomic.Bool
	// writeTime is the monotonic time at which the write of the current bytes began.
	writeTime atomic.Int64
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

// limitOutput writes the output if it is large. It runs between replies.
func (c *connection) limitOutput() {
	if len(c.output.Buffer)+c.output.chunkBytes >= outputFlushSize {
		c.writeOutput()
	}
}

// writeOutput writes the replies that are ready.
func (c *connection) writeOutput() {
	o := &c.output
	size := len(o.Buffer) + o.chunkBytes
	if size == 0 {
		return
	}
	if size >= outputFlushSize {
		c.input.isShortPipeline = false // Its later commands wait for the transfer of these replies.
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

// writeChunks writes the byte that a shutdown has withheld, if any, and then the output.
func (c *connection) writeChunks() {
	o := &c.output
	o.writeEnded.Store(false)
	if o.stallTimer == nil {
		o.stallDone = make(chan struct{}, 1)
		o.stallTimer = time.AfterFunc(time.Hour, c.readAhead)
	}
	o.writeTime.Store(int64(c.server.platform.Monotonic()))
	o.stallTimer.Reset(stallDelay)
	if o.isLineFeedWithheld {
		o.isLineFeedWithheld = false
		c.writeBytes([]byte{'\n'})
	}
	chunks := o.chunks
	last := o.Buffer
	if len(last) == 0 && len(chunks) > 0 {
		chunks, last = chunks[:len(chunks)-1], chunks[len(chunks)-1]
	}
	if c.mustWithholdLineFeed() {
		last, o.isLineFeedWithheld = bytes.CutSuffix(last, []byte{'\n'})
	}
	for _, chunk := range chunks {
		c.writeBytes(chunk)
	}
	c.writeBytes(last)
	if !o.stallTimer.Stop() {
		o.writeEnded.Store(true)
		_ = c.socket.SetReadDeadline(time.Now())
		<-o.stallDone
	}
}

// writeBytes has no timeout of its own: readAhead ends a write that blocks for too long.
func (c *connection) writeBytes(chunk []byte) {
	for len(chunk) > 0 && !c.isBroken {
		part := chunk[:min(len(chunk), maxWriteSize)]
		chunk = chunk[len(part):]
		c.output.writeTime.Store(int64(c.server.platform.Monotonic()))
		_ = c.socket.SetWriteDeadline(time.Time{})
		_, err := c.socket.Write(part)
		c.isBroken = err != nil
		if errors.Is(err, os.ErrDeadlineExceeded) {
			c.closeReason = reasonStalled
		}
	}
}
