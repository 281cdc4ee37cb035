package bulk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// Each stream has a connection of its own. A frame of [transport.KindBulk] starts with one of these types.
const (
	frameRequest byte = iota + 1
	frameUrgentRequest
	frameAcknowledgement
	// frameChunk and frameLastChunk continue with the checksum and the data, and frameError with a text.
	frameChunk
	frameLastChunk
	frameError

	chunkHeaderSize = 5
)

// maxServedCount bounds the streams that a service sends at a time.
const maxServedCount = 64

// ErrCancelled ends a fetch that was cancelled, or whose service has closed.
var ErrCancelled = errors.New("the copy was cancelled")

// RemoteError is the failure of the other node to open or read a stream.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return e.Message }

// Config describes a [Service]. All fields are required.
type Config struct {
	Platform platform.Platform
	Network  transport.Network
	// Mux is the process's listener. Start registers [transport.KindBulk] on it, for nodes only.
	Mux   *transport.Mux
	Pacer *Pacer
	// Open returns the stream of a [Request.Name]. It and the stream's methods may block on the disk,
	// and those of different streams run concurrently. Another process may have taken over an address, so the name
	// must identify the data.
	Open func(name []byte) (io.ReadCloser, error)
}

// Service sends the streams that other nodes request, and fetches theirs. It is safe for concurrent use.
type Service struct {
	config   Config
	executor platform.Executor

	// mutex guards fetches and isClosed.
	mutex    sync.Mutex
	fetches  []*fetch
	isClosed bool

	// These belong to executor.
	served []*servedStream
	frame  []byte
}

// servedStream is one that a service sends.
type servedStream struct {
	conn     transport.Conn
	disk     platform.Executor
	sender   *Sender // Nil until input is open.
	watchdog *watchdog
	// input belongs to disk.
	input io.ReadCloser
}

// Start returns a service that accepts requests.
func Start(config Config) *Service {
	s := &Service{config: config, executor: config.Platform.NewExecutor("bulk")}
	config.Mux.Register(transport.KindBulk, transport.RoleNode, requestHandler{s})
	return s
}

// Close ends all copies, without waiting for them.
func (s *Service) Close() {
	s.mutex.Lock()
	fetches := slices.Clone(s.fetches)
	s.isClosed = true
	s.mutex.Unlock()
	for _, f := range fetches {
		f.cancel()
	}
	s.executor.Submit(func() {
		for len(s.served) > 0 {
			s.endStream(s.served[0])
		}
		s.executor.Close()
	})
}

// requestHandler receives the frames of the connections that other nodes have dialed.
type requestHandler struct{ *Service }

func (h requestHandler) HandleFrame(conn transport.Conn, _ transport.Kind, payload []byte) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.isClosed:
		return ErrCancelled
	case len(payload) > 0 && (payload[0] == frameRequest || payload[0] == frameUrgentRequest):
		request := Request{Name: bytes.Clone(payload[1:]), IsUrgent: payload[0] == frameUrgentRequest}
		h.executor.Submit(func() { h.openStream(conn, request) })
	case len(payload) > 0 && payload[0] == frameAcknowledgement:
		h.executor.Submit(func() { h.handleAcknowledgement(conn) })
	default:
		return fmt.Errorf("bulk frame %.8x is neither a request nor an acknowledgement", payload)
	}
	return nil
}

func (h requestHandler) HandleClose(conn transport.Conn, _ error) {
	if conn.Peer().Role == transport.RoleNode {
		h.executor.Submit(func() { h.endStream(h.findStream(conn)) })
	}
}

// findStream returns the stream of conn, or nil.
func (s *Service) findStream(conn transport.Conn) *servedStream {
	if index := slices.IndexFunc(s.served, func(stream *servedStream) bool { return stream.conn == conn }); index >= 0 {
		return s.served[index]
	}
	return nil
}

func (s *Service) openStream(conn transport.Conn, request Request) {
	if s.findStream(conn) != nil || len(s.served) >= maxServedCount {
		sendError(conn, fmt.Errorf("a node sends one stream on a connection, and %d at a time", maxServedCount))
		return
	}
	host := s.config.Platform
	stream := &servedStream{conn: conn, disk: host.NewExecutor("bulk-read")}
	s.served = append(s.served, stream)
	stream.watchdog = startWatchdog(host, s.executor, func() { s.endStream(stream) })
	offload := func(work func() error, done func(error)) {
		stream.disk.Submit(func() {
			err := work()
			s.executor.Run(func() { done(err) })
		})
	}
	offload(func() error {
		input, err := s.config.Open(request.Name)
		if err == nil {
			stream.input = input
		}
		return err
	}, func(err error) {
		if err != nil {
			sendError(conn, err)
		} else if s.findStream(conn) == stream {
			stream.sender = StartSender(SenderConfig{
				Platform: host, Pacer: s.config.Pacer, Input: stream.input, Offload: offload, Schedule: s.executor.After,
				Send: func(chunk Chunk) { s.sendChunk(conn, chunk) }, Fail: func(err error) { sendError(conn, err) },
				IsUrgent: func() bool { return request.IsUrgent },
			})
		}
	})
}

// sendError leaves it to the other side to close conn, because a close would discard the frame.
func sendError(conn transport.Conn, err error) {
	conn.Send(transport.KindBulk, append([]byte{frameError}, err.Error()...))
}

func (s *Service) sendChunk(conn transport.Conn, chunk Chunk) {
	frameType := frameChunk
	if chunk.IsLast {
		frameType = frameLastChunk
	}
	s.frame = append(binary.LittleEndian.AppendUint32(append(s.frame[:0], frameType), chunk.Checksum), chunk.Data...)
	conn.Send(transport.KindBulk, s.frame)
}

func (s *Service) handleAcknowledgement(conn transport.Conn) {
	if stream := s.findStream(conn); stream != nil && stream.sender != nil {
		stream.watchdog.recordProgress()
		stream.sender.Acknowledge(MaxWindow) // The other side closes the connection after the last chunk.
	}
}

// endStream does nothing for nil.
func (s *Service) endStream(stream *servedStream) {
	if stream == nil {
		return
	}
	s.served = slices.DeleteFunc(s.served, func(other *servedStream) bool { return other == stream })
	stream.watchdog.stop()
	stream.conn.Close()
	if stream.sender != nil {
		stream.sender.Stop()
	}
	stream.disk.Submit(func() {
		if stream.input != nil {
			_ = stream.input.Close() // It was only read.
		}
		stream.disk.Close()
	})
}
