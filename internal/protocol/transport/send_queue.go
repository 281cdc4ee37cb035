package transport

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// maxChunkSize is the most that one system call sends, so that the bytes are still in the CPU's
// cache from their encryption.
const maxChunkSize = 128 << 10

// sendQueue passes a connection's encrypted bytes to its socket. The sender's own goroutine writes what
// the socket takes at once. Only the remainder needs another goroutine.
type sendQueue struct {
	conn *tcpConn

	mutex sync.Mutex
	// open is nil, or the bytes since the last flush. expectedSize is a hint for its capacity.
	open         *pooledBuffer
	expectedSize int
	// backlog is what the socket has not taken, oldest first. It is empty unless isDraining.
	backlog    []backlogChunk
	isDraining bool
	// delayed follows backlog. It is empty without a [LinkFault].
	delayed []delayedChunk
	// sentSize is the result of sendOpen, the bound form of a method, which saves an allocation a frame.
	sentSize int
	sendOpen func(descriptor uintptr)
}

// backlogChunk is unsent bytes. They are the end of buffer, unless that is nil.
type backlogChunk struct {
	unsent []byte
	buffer *pooledBuffer
}

func (q *sendQueue) initialize(conn *tcpConn) {
	q.conn = conn
	q.sendOpen = func(descriptor uintptr) { q.sentSize = SendWithoutBlocking(int(descriptor), q.open.bytes) }
}

func (q *sendQueue) appendBytes(data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(data) > 0 {
		if q.open == nil {
			q.open = getBuffer(min(max(q.expectedSize, len(data)), maxChunkSize))
		}
		size := min(len(data), cap(q.open.bytes)-len(q.open.bytes))
		q.open.bytes = append(q.open.bytes, data[:size]...)
		data = data[size:]
		if len(data) > 0 {
			q.flushOpen()
		}
	}
}

// expectBytes announces that about size bytes will be appended before the next flush.
func (q *sendQueue) expectBytes(size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.expectedSize = size
}

func (q *sendQueue) flush() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open != nil {
		q.flushOpen()
	}
}

func (q *sendQueue) flushOpen() {
	c := q.conn
	q.sentSize = 0
	link := c.getLinkState()
	isDelayed := link.delay > 0 || len(q.delayed) > 0
	if !q.isDraining && !isDelayed && !link.blocksOutbound {
		_ = c.socket.raw.Control(q.sendOpen) // It fails for a closed socket, which drainBacklog then reports.
	}
	chunk := backlogChunk{unsent: q.open.bytes[q.sentSize:], buffer: q.open}
	q.open = nil
	if len(chunk.unsent) < cap(chunk.buffer.bytes)/2 { // The backlog's memory stays within twice its size.
		unsent := bytes.Clone(chunk.unsent)
		chunk.buffer.release()
		chunk = backlogChunk{unsent: unsent}
	}
	if isDelayed {
		q.delayChunk(chunk, link.delay)
	} else if len(chunk.unsent) > 0 {
		q.addToBacklog(chunk)
	}
}

// addToBacklog needs the mutex.
func (q *sendQueue) addToBacklog(chunk backlogChunk) {
	q.conn.queuedBytes.Add(int64(len(chunk.unsent)))
	q.backlog = append(q.backlog, chunk)
	if !q.isDraining {
		q.isDraining = true
		go q.drainBacklog()
	}
}

// takeChunks removes about maxChunkSize bytes of the backlog. If it returns none, the drain has ended.
func (q *sendQueue) takeChunks() []backlogChunk {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for size := 0; count < len(q.backlog) && size < maxChunkSize; count++ {
		size += len(q.backlog[count].unsent)
	}
	chunks := q.backlog[:count]
	q.backlog = q.backlog[count:]
	if count == 0 {
		q.backlog = nil
		q.isDraining = false
	}
	return chunks
}

func (q *sendQueue) drainBacklog() {
	c := q.conn
	for chunks := q.takeChunks(); len(chunks) > 0; chunks = q.takeChunks() {
		q.waitWhileBlocked()
		buffers := make(net.Buffers, len(chunks))
		for index, chunk := range chunks {
			buffers[index] = chunk.unsent
		}
		_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // WriteTo reports a closed socket.
		size, err := buffers.WriteTo(c.socket.Conn)
		if err != nil {
			c.cancel(err)
			return
		}
		c.queuedBytes.Add(-size)
		for _, chunk := range chunks {
			if chunk.buffer != nil {
				chunk.buffer.release()
			}
		}
		clear(chunks)
	}
}
