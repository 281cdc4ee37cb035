package bulk

import (
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// The window is the chunks that may be unacknowledged. It grows while acknowledgements take at most maxQueueTime longer
// than the fastest one, so it fills a long link, but no queue before a slow one, in which the log's entries would wait.
const (
	MinWindow    = 4
	MaxWindow    = 64
	maxQueueTime = 10 * time.Millisecond
)

// SenderConfig describes a [Sender]. Only IsUrgent and MaxRate are optional.
type SenderConfig struct {
	Platform platform.Platform
	Pacer    *Pacer
	Input    io.Reader
	// Offload runs work on a serial executor that may block on the disk, and then done on the sender's executor.
	Offload func(work func() error, done func(error))
	// Schedule runs task on the sender's executor after delay.
	Schedule func(delay time.Duration, task func()) platform.Timer
	// Send transmits a chunk, whose data is valid during the call.
	Send func(Chunk)
	// Fail reports an error of Input. The sender has stopped.
	Fail func(error)
	// IsUrgent reports whether the next chunk goes without waiting for the pacer.
	IsUrgent func() bool
	// MaxRate is a fixed limit in bytes per second.
	MaxRate int64
}

// Sender sends one stream. It belongs to one executor.
type Sender struct {
	config    SenderConfig
	chunkSize int
	// buffers alternate, so that one chunk is read while the previous one is sent.
	buffers   [2][]byte
	readCount int
	// checksum belongs to the executor of Offload.
	checksum uint32

	// sendTimes has one for each unacknowledged chunk, oldest first.
	sendTimes    []time.Duration
	window       int
	minRoundTrip time.Duration
	// nextReadTime enforces MaxRate.
	nextReadTime                      time.Duration
	sentBytes                         int64
	isReading, hasReadLast, isStopped bool
}

// StartSender begins to read config.Input.
func StartSender(config SenderConfig) *Sender {
	s := &Sender{config: config, chunkSize: MaxChunkSize, window: MinWindow, minRoundTrip: math.MaxInt64}
	if config.MaxRate != 0 {
		s.chunkSize = int(min(MaxChunkSize, config.MaxRate))
	}
	s.advance()
	return s
}

// Stop ends the calls of Send and Fail. Input is in use until the work that has been offloaded has run.
func (s *Sender) Stop() { s.isStopped = true }

// SentBytes returns the size of the chunks that have been sent, or 0 for nil.
func (s *Sender) SentBytes() int64 {
	if s == nil {
		return 0
	}
	return s.sentBytes
}

// Acknowledge records that the receiver has written the oldest unacknowledged chunk, and that it accepts a window of
// maxWindow. It reports whether that chunk was the last.
func (s *Sender) Acknowledge(maxWindow int) (isComplete bool) {
	if len(s.sendTimes) == 0 {
		return false
	}
	roundTrip := s.config.Platform.Monotonic() - s.sendTimes[0]
	s.minRoundTrip = min(s.minRoundTrip, roundTrip)
	if roundTrip > s.minRoundTrip+maxQueueTime {
		s.window--
	} else if 2*len(s.sendTimes) >= s.window {
		s.window++
	}
	s.window = max(min(s.window, maxWindow, MaxWindow), MinWindow)
	s.sendTimes = s.sendTimes[1:]
	s.advance()
	return s.hasReadLast && len(s.sendTimes) == 0
}

// advance reads the next chunk once the window and the rates permit that.
func (s *Sender) advance() {
	if s.isStopped || s.isReading || s.hasReadLast || len(s.sendTimes) >= s.window {
		return
	}
	s.isReading = true
	now := s.config.Platform.Monotonic()
	delay := max(s.nextReadTime-now, 0)
	if s.config.IsUrgent == nil || !s.config.IsUrgent() {
		delay = max(delay, s.config.Pacer.Reserve(s.chunkSize))
	}
	if s.config.MaxRate != 0 {
		s.nextReadTime = now + delay + time.Duration(s.chunkSize)*time.Second/time.Duration(s.config.MaxRate)
	}
	if delay > 0 {
		s.config.Schedule(delay, s.startRead)
	} else {
		s.startRead()
	}
}

func (s *Sender) startRead() {
	if s.isStopped {
		return
	}
	buffer := &s.buffers[s.readCount%len(s.buffers)]
	s.readCount++
	if *buffer == nil {
		*buffer = make([]byte, s.chunkSize)
	}
	var chunk Chunk
	s.config.Offload(func() (err error) {
		chunk, err = s.readChunk(*buffer)
		return err
	}, func(err error) { s.finishRead(chunk, err) })
}

func (s *Sender) readChunk(buffer []byte) (chunk Chunk, err error) {
	// Not io.ReadFull, which would report the input's own io.ErrUnexpectedEOF as the end.
	for len(chunk.Data) < len(buffer) && !chunk.IsLast {
		count, err := s.config.Input.Read(buffer[len(chunk.Data):])
		chunk.Data = buffer[:len(chunk.Data)+count]
		chunk.IsLast = err == io.EOF // A wrapped EOF reports a truncated file.
		if err != nil && !chunk.IsLast {
			return Chunk{}, fmt.Errorf("read the stream: %w", err)
		}
	}
	s.checksum = crc32.Update(s.checksum, castagnoli, chunk.Data)
	chunk.Checksum = s.checksum
	return chunk, nil
}

func (s *Sender) finishRead(chunk Chunk, err error) {
	s.isReading = false
	switch {
	case s.isStopped:
	case err != nil:
		s.Stop()
		s.config.Fail(err)
	default:
		s.hasReadLast = chunk.IsLast
		s.sentBytes += int64(len(chunk.Data))
		s.sendTimes = append(s.sendTimes, s.config.Platform.Monotonic())
		s.advance()
		s.config.Send(chunk)
	}
}
