package gateway

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"time"
)

const (
	// outputFlushSize is the size at which replies are written although more commands have arrived.
	outputFlushSize = 128 << 10
	maxWriteSize    = 256 << 10
)

// replyWriter writes the output of a connection to its socket.
type replyWriter struct {
	server     *Server
	connection *connection
	// flushSize is the result of getFlushSize at the last settleMemory.
	flushSize int
	// isBroken is set once a write has failed.
	isBroken bool
	// hasDeferredFailure replaces isBroken while the commands of a closed client still run; see writeBetweenReads.
	hasDeferredFailure bool
	// isLineFeedWithheld is set if the last byte of the written replies is missing; see mustWithholdLineFeed.
	isLineFeedWithheld bool

	// While a write blocks, stallTimer runs readAhead, which owns the input until it signals stallDone.
	hasBlocked bool
	stallTimer *time.Timer
	stallDone  chan struct{}
	writeEnded atomic.Bool
	// writeTime is the monotonic time at which the write of the current bytes began.
	writeTime atomic.Int64
}

// limitOutput writes the output if it is large. It runs between replies.
func (w *replyWriter) limitOutput() {
	c := w.connection
	if len(c.output.Buffer)+c.output.chunkBytes >= w.flushSize {
		w.writeOutput()
	}
}

// writeOutput writes the replies that are ready.
func (w *replyWriter) writeOutput() {
	c := w.connection
	o := &c.output
	size := o.getSize()
	if size == 0 && !c.rawSocket.hasUnsent.Load() && !c.abort.isStarted() {
		return
	}
	c.backlog.replyBytes += size
	if c.backlog.replyBytes >= outputFlushSize {
		c.backlog.isShortPipeline = false // Its later commands wait for the transfer of these replies.
	}
	c.settleMemory()
	c.abort.countOutput(size)
	c.abort.checkPipeline()
	if !w.isBroken && !c.abort.isStarted() {
		w.writeChunks()
	}
	o.chunks = nil
	o.chunkBytes = 0
	o.Buffer = o.Buffer[:0]
	if cap(o.Buffer) > 4*outputFlushSize {
		o.Buffer = nil
	}
	if c.abort.isStarted() {
		c.abort.answer()
	}
	c.settleMemory()
}

// writeChunks writes the byte that a shutdown has withheld, if any, and then the output.
func (w *replyWriter) writeChunks() {
	c := w.connection
	o := &c.output
	w.writeTime.Store(int64(w.server.platform.Monotonic()))
	c.rawSocket.writer = w
	if c.rawSocket.hasUnsent.Load() {
		_, err := c.rawSocket.Write(nil)
		w.recordWriteError(err)
	}
	if w.isLineFeedWithheld {
		w.isLineFeedWithheld = false
		w.writeBytes([]byte{'\n'})
	}
	chunks := o.chunks
	last := o.Buffer
	if len(last) == 0 && len(chunks) > 0 {
		chunks, last = chunks[:len(chunks)-1], chunks[len(chunks)-1]
	}
	if c.drain.mustWithholdLineFeed() && !c.abort.isStarted() {
		last, w.isLineFeedWithheld = bytes.CutSuffix(last, []byte{'\n'})
	}
	for _, chunk := range chunks {
		w.writeBytes(chunk)
	}
	w.writeBytes(last)
	if w.hasBlocked && !w.stallTimer.Stop() {
		w.writeEnded.Store(true)
		_ = c.socket.SetReadDeadline(time.Now())
		<-w.stallDone
	}
	w.hasBlocked = false
	c.rawSocket.writer = nil
}

// prepareBlockingWrite runs within writeChunks, whenever the socket has not taken all bytes.
func (w *replyWriter) prepareBlockingWrite() {
	if w.hasBlocked {
		return
	}
	w.hasBlocked = true
	w.writeEnded.Store(false)
	if w.stallTimer == nil {
		w.stallDone = make(chan struct{}, 1)
		w.stallTimer = time.AfterFunc(time.Hour, w.readAhead)
	}
	w.stallTimer.Reset(stallDelay)
}

// writeBytes fails once a part has blocked for too long; see isWriteOverdue.
func (w *replyWriter) writeBytes(chunk []byte) {
	c := w.connection
	for len(chunk) > 0 && !w.isBroken {
		part := chunk[:min(len(chunk), maxWriteSize)]
		chunk = chunk[len(part):]
		if w.hasBlocked {
			w.writeTime.Store(int64(w.server.platform.Monotonic()))
		}
		_, err := c.socket.Write(part)
		w.recordWriteError(err)
	}
}

func (w *replyWriter) recordWriteError(err error) {
	w.isBroken = err != nil
	if errors.Is(err, os.ErrDeadlineExceeded) {
		w.connection.closeReason = reasonStalled
	}
}

// getReplyAge returns the time since the last write began.
func (w *replyWriter) getReplyAge() time.Duration {
	return w.server.platform.Monotonic() - time.Duration(w.writeTime.Load())
}
