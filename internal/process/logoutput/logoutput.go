// Package logoutput keeps a process running while the reader of its log is blocked or gone.
package logoutput

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxWriteDelay is the age of the oldest unwritten line from which Write no longer waits.
	maxWriteDelay = 50 * time.Millisecond
	// maxQueuedBytes bounds the unwritten lines. Further lines are dropped, and their count is logged.
	maxQueuedBytes = 4 << 20
)

// Writer passes lines to its output in order. While the output keeps up, Write returns after the line is
// written, so a crash loses no line. It is safe for concurrent use.
type Writer struct {
	output io.Writer

	mutex sync.Mutex
	// queue begins with the line that is being written. A goroutine drains it while it is not empty.
	queue        []line
	queuedBytes  int
	droppedCount int
}

type line struct {
	text     []byte
	queuedAt time.Time
	written  chan struct{}
}

// New returns a writer to output.
func New(output io.Writer) *Writer { return &Writer{output: output} }

// Write queues one line. It never fails.
func (w *Writer) Write(text []byte) (int, error) {
	w.mutex.Lock()
	if len(w.queue) > 0 && w.queuedBytes+len(text) > maxQueuedBytes {
		w.droppedCount++
		w.mutex.Unlock()
		return len(text), nil
	}
	written := w.enqueue(bytes.Clone(text))
	if len(w.queue) == 1 {
		go w.drainQueue()
	}
	timeout := maxWriteDelay - time.Since(w.queue[0].queuedAt)
	w.mutex.Unlock()
	waitUntilClosed(written, timeout)
	return len(text), nil
}

// Flush waits up to timeout until the queued lines are written.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	if len(w.queue) == 0 {
		w.mutex.Unlock()
		return
	}
	written := w.queue[len(w.queue)-1].written
	w.mutex.Unlock()
	waitUntilClosed(written, timeout)
}

func (w *Writer) enqueue(text []byte) (written <-chan struct{}) {
	queued := line{text: text, queuedAt: time.Now(), written: make(chan struct{})}
	w.queue = append(w.queue, queued)
	w.queuedBytes += len(text)
	return queued.written
}

func (w *Writer) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 {
		first := w.queue[0]
		w.mutex.Unlock()
		_, _ = w.output.Write(first.text) // There is no other place to report an error of the log.
		w.mutex.Lock()
		w.queue[0] = line{}
		w.queue = w.queue[1:]
		w.queuedBytes -= len(first.text)
		if w.droppedCount > 0 && w.queuedBytes <= maxQueuedBytes/2 {
			var report bytes.Buffer
			slog.New(slog.NewJSONHandler(&report, nil)).Warn("dropped log lines while the output was blocked",
				"count", w.droppedCount)
			w.droppedCount = 0
			w.enqueue(report.Bytes())
		}
		close(first.written)
	}
}

func waitUntilClosed(closed <-chan struct{}, timeout time.Duration) {
	select {
	case <-closed:
	case <-time.After(timeout):
	}
}
