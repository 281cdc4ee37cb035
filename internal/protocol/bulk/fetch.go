package bulk

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// Request selects a stream.
type Request struct {
	// Name is passed to [Config.Open].
	Name []byte
	// IsUrgent exempts the copy from the pacers of both nodes, because clients wait for it.
	IsUrgent bool
}

// fetch is one stream that a service receives.
type fetch struct {
	service     *Service
	executor    platform.Executor
	isUrgent    bool
	queuedCount atomic.Int32

	// The remaining fields belong to executor.
	conn     transport.Conn
	receiver Receiver
	done     func(error)
	watchdog *watchdog
}

// Fetch writes the stream that request names at address to output, and then calls done exactly once. Both run on an
// executor of this fetch, and may block on the disk. After cancel, the result is [ErrCancelled] unless it was decided.
func (s *Service) Fetch(address string, request Request, output io.Writer, done func(error)) (cancel func()) {
	host := s.config.Platform
	f := &fetch{service: s, executor: host.NewExecutor("bulk-write"), receiver: Receiver{Output: output}, done: done}
	f.isUrgent = request.IsUrgent
	frame := append([]byte{frameRequest}, request.Name...)
	if request.IsUrgent {
		frame[0] = frameUrgentRequest
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		f.cancel()
		return f.cancel
	}
	s.fetches = append(s.fetches, f)
	f.executor.Submit(func() {
		f.conn = s.config.Network.Dial(address, f)
		f.conn.Send(transport.KindBulk, frame)
		f.watchdog = startWatchdog(host, f.executor, func() {
			f.finish(fmt.Errorf("%s has sent no chunk for %v", address, ProgressTimeout))
		})
	})
	return f.cancel
}

func (f *fetch) cancel() { f.submitResult(ErrCancelled) }

func (f *fetch) submitResult(err error) { f.executor.Submit(func() { f.finish(err) }) }

// HandleFrame implements [transport.Handler].
func (f *fetch) HandleFrame(_ transport.Conn, kind transport.Kind, payload []byte) error {
	if kind == transport.KindBulk && len(payload) > 0 && payload[0] == frameError {
		f.submitResult(&RemoteError{Message: string(payload[1:])})
		return nil
	}
	size := len(payload) - chunkHeaderSize
	if kind != transport.KindBulk || size < 0 || size > MaxChunkSize ||
		payload[0] != frameChunk && payload[0] != frameLastChunk {
		return fmt.Errorf("frame of kind %d with %d bytes is no chunk", kind, len(payload))
	}
	if f.queuedCount.Add(1) > MaxWindow {
		return fmt.Errorf("over %d chunks are unacknowledged", MaxWindow)
	}
	chunk := Chunk{
		Data:     CloneData(payload[chunkHeaderSize:]),
		Checksum: binary.LittleEndian.Uint32(payload[1:]), IsLast: payload[0] == frameLastChunk,
	}
	f.executor.Submit(func() {
		f.writeChunk(chunk)
		ReleaseData(chunk.Data)
	})
	return nil
}

// HandleClose implements [transport.Handler].
func (f *fetch) HandleClose(_ transport.Conn, cause error) {
	f.submitResult(fmt.Errorf("the connection closed before the end of the stream: %w", cause))
}

// writeChunk delays the acknowledgement by this node's pace.
func (f *fetch) writeChunk(chunk Chunk) {
	if err := f.receiver.WriteChunk(chunk); err != nil || chunk.IsLast {
		f.finish(err)
		return
	}
	f.watchdog.recordProgress()
	if f.isUrgent {
		f.acknowledgeChunk()
	} else if delay := f.service.config.Pacer.Reserve(len(chunk.Data)); delay > 0 {
		f.executor.After(delay, f.acknowledgeChunk)
	} else {
		f.acknowledgeChunk()
	}
}

func (f *fetch) acknowledgeChunk() {
	f.queuedCount.Add(-1)
	f.conn.Send(transport.KindBulk, []byte{frameAcknowledgement})
}

// finish runs once, because it closes the executor.
func (f *fetch) finish(err error) {
	f.executor.Close()
	if f.conn != nil {
		f.conn.Close()
		f.watchdog.stop()
	}
	s := f.service
	s.mutex.Lock()
	s.fetches = slices.DeleteFunc(s.fetches, func(other *fetch) bool { return other == f })
	s.mutex.Unlock()
	f.done(err)
}
