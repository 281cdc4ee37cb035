package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

const (
	// maxReadAheadSize bounds the growth of a buffer that reads keep filling with complete frames.
	maxReadAheadSize = 64 << 10
	// A client's frame above minLargeFrameSize is received within largeFrameBudget, which all clients of a
	// listener share in order of arrival. The others stay in their sockets, so thousands may each send one.
	minLargeFrameSize = 256<<10 - frameHeaderSize
	largeFrameBudget  = 4 * MaxClientFrameSize
)

// frameReader divides a connection's stream into frames. It belongs to the connection's goroutine.
type frameReader struct {
	conn    *tcpConn
	handler Handler
	// input holds the start of an incomplete frame. It is nil while the connection waits for a new one.
	input *pooledBuffer
	// peakSize is the most that input has held since it was borrowed, and sizes the next buffer.
	peakSize int
	// reservedSize is 0, or the size of the frame that has reservation.
	reservedSize int
	reservation  *frameReservation
	// unreservedSize is this connection's part of frameBudget.unreservedBytes.
	unreservedSize int
	// progressTime is when the incomplete frame began, or last counted as progress.
	progressTime time.Time
	// needsReadSlot is false for a node until it sends an operation.
	needsReadSlot bool
	// hasReadSlot is true while the connection holds one of readSlots, in which it has read slotReadSize bytes.
	hasReadSlot  bool
	slotReadSize int
}

// readFrames delivers frames until the connection fails.
func (r *frameReader) readFrames() error {
	defer r.releaseBudget()
	defer r.setUnreservedSize(0)
	return r.conn.socket.runReadLoop(r.readAvailable)
}

func (r *frameReader) readAvailable() error {
	c := r.conn
	r.acquireReadSlot()
	defer r.releaseReadSlot()
	if r.input == nil {
		r.input = getBuffer(min(r.peakSize, c.largeFrames.getMaxUnreservedSize()))
		r.peakSize = 0
	}
	for {
		held := r.input.bytes
		end := cap(held)
		if r.reservedSize > 0 {
			end = frameHeaderSize + r.reservedSize // The next frame must not keep this one's buffer.
		}
		size, readError := c.stream.Read(held[len(held):end])
		if size > 0 {
			c.receivedBytes.Add(uint64(size))
			if err := r.handleInput(held[:len(held)+size]); err != nil {
				return err
			}
		}
		if errors.Is(readError, errWouldBlock) && len(r.input.bytes) == 0 {
			r.input.release()
			r.input = nil
			r.setUnreservedSize(0)
		} else if readError != nil && r.reservedSize == 0 {
			r.setUnreservedSize(cap(r.input.bytes))
		}
		if readError != nil {
			return readError
		}
		r.slotReadSize += size
		if r.slotReadSize >= maxReadAheadSize {
			r.releaseReadSlot() // The clients that wait for it go first.
		}
		r.acquireReadSlot()
	}
}

func (r *frameReader) setUnreservedSize(size int) {
	if budget := r.conn.largeFrames; budget != nil && size != r.unreservedSize {
		budget.unreservedBytes.Add(int64(size - r.unreservedSize))
		r.unreservedSize = size
	}
}

// acquireReadSlot waits until this connection may be read. A large frame needs no slot, because the
// budget admits only a few at a time.
func (r *frameReader) acquireReadSlot() {
	if r.needsReadSlot && r.conn.readSlots != nil && !r.hasReadSlot && r.reservedSize == 0 {
		r.conn.readSlots <- struct{}{}
		r.hasReadSlot = true
		r.slotReadSize = 0
	}
}

func (r *frameReader) releaseReadSlot() {
	if r.hasReadSlot {
		<-r.conn.readSlots
		r.hasReadSlot = false
	}
}

// waitUntilDeliverable blocks, without a read slot, while delivery is stopped.
func (r *frameReader) waitUntilDeliverable() {
	c := r.conn
	r.waitWhileBlocked()
	if resumed := c.resumed.Load(); resumed != nil {
		r.releaseReadSlot()
		c.waitForSignal(resumed)
	}
}

// handleInput delivers the complete frames of data, which is in r.input, and frees space for the next read.
func (r *frameReader) handleInput(data []byte) error {
	c := r.conn
	if c.slot != nil {
		c.slot.MarkActive()
	}
	r.peakSize = max(r.peakSize, len(data))
	rest, err := r.deliverFrames(data)
	if err != nil {
		return err
	}
	if len(rest) > 0 {
		r.recordProgress(len(rest) < len(data) || len(r.input.bytes) == 0)
	}
	frameSize := 0
	if len(rest) >= frameHeaderSize {
		frameSize = frameHeaderSize + int(binary.LittleEndian.Uint32(rest))
	}
	switch {
	case r.reservedSize > 0 && len(rest) == 0:
		r.replaceInput(0, nil)
		r.releaseBudget()
		r.peakSize = 0
	case r.reservedSize > 0 && r.reservation.isSlow.Load():
		return r.moveToSlowBudget(frameSize, rest)
	case c.largeFrames != nil && r.reservedSize == 0 && frameSize-frameHeaderSize > c.largeFrames.getMaxUnreservedSize():
		return r.reserveBudget(frameSize, rest)
	case len(rest) == cap(data), len(data) == cap(data) && cap(data) < maxReadAheadSize:
		// Growth follows the bytes received, never the size that a header announces.
		r.replaceInput(2*cap(data), rest)
	case len(rest) < len(data):
		r.input.bytes = data[:copy(data, rest)]
	default:
		r.input.bytes = data
	}
	return nil
}

// replaceInput moves rest, which may be in r.input, into a new buffer with space for size bytes or more.
func (r *frameReader) replaceInput(size int, rest []byte) {
	replacement := getBuffer(max(size, len(rest)+1))
	replacement.bytes = append(replacement.bytes, rest...)
	r.input.release()
	r.input = replacement
}

// reserveBudget waits until the large frame that begins with start may be received.
func (r *frameReader) reserveBudget(frameSize int, start []byte) (err error) {
	c := r.conn
	r.replaceInput(0, start)
	r.releaseReadSlot()
	r.waitUntilDeliverable()
	r.reservation, err = c.largeFrames.reserveBytes(c, int64(frameSize-frameHeaderSize), int64(frameSize-len(start)))
	if err != nil {
		return err
	}
	r.reservedSize = frameSize - frameHeaderSize
	r.replaceInput(frameSize, r.input.bytes)
	return nil
}

// moveToSlowBudget waits for a reservation among the slow frames. Until then the frame keeps only the memory of start,
// the bytes that have arrived.
func (r *frameReader) moveToSlowBudget(frameSize int, start []byte) error {
	r.replaceInput(0, start)
	r.reservation.shrinkTo(int64(cap(r.input.bytes)))
	slowFrames := r.conn.largeFrames.slowFrames
	reservation, err := slowFrames.reserveBytes(r.conn, int64(r.reservedSize), int64(frameSize-len(start)))
	if err != nil {
		return err
	}
	r.replaceInput(frameSize, r.input.bytes)
	r.reservation.shrinkTo(0)
	r.reservation = reservation
	return nil
}

func (r *frameReader) releaseBudget() {
	if r.reservedSize > 0 {
		r.reservation.shrinkTo(0)
		r.reservedSize = 0
	}
}

// deliverFrames passes the complete frames in data to the handler, and returns the remaining bytes. A frame
// that holds a part of largeFrameBudget is delivered even while delivery is stopped, because other
// connections wait for that budget.
func (r *frameReader) deliverFrames(data []byte) ([]byte, error) {
	c := r.conn
	limit := uint32(MaxClientFrameSize)
	if c.peerRole == RoleNode || c.network.dialsGateways { // A gateway passes the answers of nodes on.
		limit = MaxFrameSize
	}
	for len(data) >= frameHeaderSize {
		size := binary.LittleEndian.Uint32(data)
		if size > limit {
			return nil, fmt.Errorf("the frame has %d bytes, the limit is %d", size, limit)
		}
		end := frameHeaderSize + int(size)
		if end > len(data) {
			break
		}
		if r.reservedSize == 0 {
			r.waitUntilDeliverable()
		}
		if c.isClosed.Load() {
			return nil, ErrClosed
		}
		if err := c.network.CheckCluster(c.peer.Load()); err != nil {
			return nil, err
		}
		kind := Kind(data[frameHeaderSize-1])
		if !r.needsReadSlot && (kind == KindData || kind == KindDelegated) {
			r.needsReadSlot = true
			r.acquireReadSlot()
		}
		if kind == kindProgress && size == 0 {
			c.progressCount.Add(1)
		} else if err := r.handler.HandleFrame(c, kind, data[frameHeaderSize:end:end]); err != nil {
			return nil, err
		}
		data = data[end:]
	}
	return data, nil
}
