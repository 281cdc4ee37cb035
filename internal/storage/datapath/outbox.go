package datapath

import (
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// fullFrameSize is the size at which a frame leaves before the flush, so that the send limit sees it.
	fullFrameSize = 128 << 10
	// maxRetainedFrameSize lets reads of the largest values reuse their buffer. It also bounds the buffers of an
	// outbox that is in use, which the send limit does not see.
	maxRetainedFrameSize = 2 * wire.MaxValueSize
)

// outbox collects the responses of one log entry, read task or critical section into one frame for each
// connection. It belongs to one goroutine at a time.
type outbox struct {
	server *Server
	// groupTime is the value of wire.Response.Time.
	groupTime int64
	// timeLead is the value of wire.Response.TimeLead.
	timeLead time.Duration
	// frames has the buffers of earlier uses between its length and its capacity.
	frames     []outgoingFrame
	frameIndex map[transport.Conn]int
	// addedBytes is the responses since the last call of sendFrames.
	addedBytes int
	// isAddingWrites is set while the added responses are those of a log entry.
	isAddingWrites bool
}

type outgoingFrame struct {
	conn    transport.Conn
	payload []byte
	// writeSize is the part of payload that is the results of writes.
	writeSize int
}

var outboxPool = sync.Pool{New: func() any { return &outbox{frameIndex: map[transport.Conn]int{}} }}

// newOutbox returns an empty outbox. The caller ends its use with flush.
func (s *Server) newOutbox() *outbox {
	o, _ := outboxPool.Get().(*outbox)
	o.server = s
	now := s.log.Now()
	o.groupTime = s.config.Store.SessionTime(now)
	o.timeLead = time.Duration(s.config.Store.LogTime()-now) * time.Millisecond
	return o
}

// addResponse completes response from to, and copies it. One without results and RetryAfter is dropped.
func (o *outbox) addResponse(to *origin, response *wire.Response) {
	if len(response.Results) == 0 && response.RetryAfter == 0 {
		return
	}
	response.Channel = to.channel
	response.Group = to.group
	response.Session = to.session
	response.SendTime = to.sendTime
	if to.group == o.server.config.Group {
		response.Time = o.groupTime
		if to.acceptsTimeLead {
			response.TimeLead = o.timeLead
		}
		if to.stamp != 0 {
			response.Stamp = o.server.config.Store.Stamp()
		}
	}
	frame := o.getFrame(to.conn)
	frame.payload = response.Append(frame.payload)
	if o.isAddingWrites {
		frame.writeSize += len(response.Results)
	}
	o.addedBytes += len(response.Results)
	if o.addedBytes >= maxRetainedFrameSize/2 {
		o.sendFrames()
	} else if len(frame.payload) >= fullFrameSize {
		o.sendFrame(frame)
	}
}

func (o *outbox) getFrame(conn transport.Conn) *outgoingFrame {
	count := len(o.frames)
	if count > 0 && o.frames[count-1].conn == conn {
		return &o.frames[count-1]
	}
	if index, found := o.frameIndex[conn]; found {
		return &o.frames[index]
	}
	o.frameIndex[conn] = count
	o.frames = slices.Grow(o.frames, 1)[:count+1]
	o.frames[count].conn = conn
	return &o.frames[count]
}

func (o *outbox) sendFrame(frame *outgoingFrame) {
	if len(frame.payload) > 0 {
		o.server.output.SendWriteResults(frame.conn, transport.KindData, frame.payload, frame.writeSize)
		frame.writeSize = 0
		frame.payload = frame.payload[:0]
	}
}

// flush sends the frames and releases the outbox.
func (o *outbox) flush() {
	o.sendFrames()
	o.server = nil
	outboxPool.Put(o)
}

// sendFrames sends the frames and leaves the outbox empty.
func (o *outbox) sendFrames() {
	retainedSize := 0
	for index := range o.frames {
		frame := &o.frames[index]
		o.sendFrame(frame)
		frame.conn = nil
		retainedSize += cap(frame.payload)
		if retainedSize > maxRetainedFrameSize {
			frame.payload = nil
		}
	}
	clear(o.frameIndex)
	o.frames = o.frames[:0]
	o.addedBytes = 0
}
