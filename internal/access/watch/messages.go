package watch

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// MessageReader receives the messages of all channels as they arrive, in the order of each channel. It waits for no
// group: each piece starts at the present of its own.
type MessageReader struct {
	reader *reader
	// handleMessage gets an event that is valid during the call. handleLoss runs at most once, and ends the reader.
	handleMessage func(*wire.Event)
	handleLoss    func(error)
	barriers      []*Barrier
}

// Barrier waits for the messages of some channels that were acknowledged before it began.
type Barrier struct {
	reader *reader
	// remaining is the channels that it has yet to pass.
	remaining spanSet
	// requests were sent for it, and may be unanswered.
	requests map[*pb.ReadChangesRequest]struct{}
	// done is nil once the barrier has ended.
	done func()
}

// StartMessageReader returns a reader that calls handleLoss if it has missed messages, or cannot read any.
func StartMessageReader(config *Config, handleMessage func(*wire.Event), handleLoss func(error)) *MessageReader {
	m := &MessageReader{handleMessage: handleMessage, handleLoss: handleLoss}
	m.reader = startReader(config, keyspace.Span{}, Cursor{FeedID: wire.MessageFeedID}, m)
	return m
}

// StartBarrier calls done, in a later task, once the reader has passed on every message of spans that was acknowledged
// before this call. It then gets every message that is published later.
func (m *MessageReader) StartBarrier(spans []keyspace.Span, done func()) *Barrier {
	barrier := &Barrier{
		reader: m.reader, remaining: newSpanSet(spans), requests: map[*pb.ReadChangesRequest]struct{}{}, done: done,
	}
	m.barriers = append(m.barriers, barrier)
	for _, p := range m.reader.pollers {
		if barrier.remaining.overlapsPieces(p.pieces) {
			m.reader.skipPollInterval(p)
		}
	}
	m.reader.resume()
	return barrier
}

// Cancel keeps done from being called.
func (b *Barrier) Cancel() { b.done = nil }

// HasPassed reports whether b has passed spans, which it has begun with, and its reader is still open.
func (b *Barrier) HasPassed(spans []keyspace.Span) bool {
	return !b.reader.isClosed && !slices.ContainsFunc(spans, func(span keyspace.Span) bool {
		_, isRemaining := b.remaining.findFirstOverlap(span)
		return isRemaining
	})
}

// Close ends the reader and its barriers.
func (m *MessageReader) Close() { m.reader.close() }

// NewTimeoutError explains why a barrier has not passed.
func (m *MessageReader) NewTimeoutError() error {
	return m.reader.newTimeoutError("a group of the channel")
}

func (m *MessageReader) planRequest(request *pb.ReadChangesRequest) bool {
	m.barriers = slices.DeleteFunc(m.barriers, func(barrier *Barrier) bool { return barrier.done == nil })
	for _, barrier := range m.barriers {
		if barrier.remaining.overlapsPieces(request.Pieces) {
			request.IsLinearizable = true
			barrier.requests[request] = struct{}{}
		}
	}
	return true
}

func (m *MessageReader) takeAnswer(request *pb.ReadChangesRequest, response *pb.ReadChangesResponse) error {
	for _, barrier := range m.barriers {
		_, isForBarrier := barrier.requests[request]
		delete(barrier.requests, request)
		if !isForBarrier || response.GetIsTruncated() {
			continue
		}
		for _, piece := range slices.Collect(barrier.remaining.iterateOverlapping(response.GetPieces())) {
			if isOwnedPiece(request, piece) {
				barrier.remaining.remove(piece.GetSpan().Decode())
			}
		}
	}
	return visitEvents(response.GetBlocks(), m.handleMessage)
}

func (m *MessageReader) handleProgress() {
	for _, barrier := range slices.Clone(m.barriers) {
		if done := barrier.done; done != nil && barrier.remaining.isEmpty() {
			barrier.Cancel()
			done()
		}
	}
}

func (m *MessageReader) handleFailure(err error) { m.handleLoss(err) }

// isOwnedPiece reports whether the group of request has answered for piece as its owner. The answer must not be
// truncated.
func isOwnedPiece(request *pb.ReadChangesRequest, piece *pb.FeedPiece) bool {
	return piece.GetGroup() == request.GetGroup() && piece.GetPosition() != 0 && !piece.GetAwaitsAcquire()
}
