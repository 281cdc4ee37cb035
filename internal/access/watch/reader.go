package watch

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// pollInterval is the least time between the starts of two requests to a group, unless an answer was truncated.
	pollInterval = 5 * time.Millisecond
	// retryDelay follows a failure, and locateInterval separates the requests to the catalog.
	retryDelay     = 20 * time.Millisecond
	locateInterval = 100 * time.Millisecond
)

// consumer decides when a [reader] asks which group for what, and takes the answers.
type consumer interface {
	// planRequest may set the MinWatermark and MinTimeMs of request, if its pieces have not reached them, and
	// IsLinearizable. It returns false to send nothing until the next [reader.resume].
	planRequest(request *pb.ReadChangesRequest) bool
	// takeAnswer runs before the reader takes the pieces of response. It may remove those that need no further request.
	takeAnswer(request *pb.ReadChangesRequest, response *pb.ReadChangesResponse) error
	// handleProgress runs after the reader has taken them.
	handleProgress()
	// handleFailure runs once, and the reader is closed then.
	handleFailure(err error)
}

// reader follows the pieces of a span from group to group. Invariant: each key of the span is in one piece of one
// poller or of unlocated, and the consumer has received its events up to that piece's position.
type reader struct {
	config   *Config
	consumer consumer
	span     keyspace.Span
	// clusterID and feedID are those of the cursor, or 0 until the catalog has answered.
	clusterID, feedID uint64
	pollers           []*poller
	// unlocated needs the catalog.
	unlocated  []*pb.FeedPiece
	isLocating bool
	// locateDeadline ends the reader, and is 0 once the catalog has answered.
	locateDeadline, nextLocateTime time.Duration
	// lastError is the latest temporary failure.
	lastError error
	isClosed  bool
}

// poller is the pieces at one group.
type poller struct {
	group uint32
	// pieces are in key order and immutable. arrivals join them in the next request.
	pieces, arrivals []*pb.FeedPiece
	// revision changes with pieces. An answer to an earlier revision only shows that another request is worthwhile.
	revision int
	// longPoll waits for events, and urgentPoll also for progress. They are nil or unanswered. The first cannot be
	// cancelled, so it stays in use while the others come and go.
	longPoll, urgentPoll *pb.ReadChangesRequest
	nextPollTime         time.Duration
	timer                platform.Timer
}

// startReader reads span from cursor. The zero cursor gives all pieces the position 0.
func startReader(config *Config, span keyspace.Span, cursor Cursor, receiver consumer) *reader {
	r := newReader(config, span, cursor, receiver)
	r.unlocated = []*pb.FeedPiece{{Span: pb.NewSpan(span), Position: uint64(cursor.Stamp)}}
	r.locatePieces()
	return r
}

// newReader returns a reader without pieces.
func newReader(config *Config, span keyspace.Span, cursor Cursor, receiver consumer) *reader {
	return &reader{
		config:         config,
		consumer:       receiver,
		span:           span,
		clusterID:      cursor.ClusterID,
		feedID:         cursor.FeedID,
		locateDeadline: config.Platform.Monotonic() + config.Timeout,
	}
}

// getCursor returns the cursor of stamp in the reader's feed.
func (r *reader) getCursor(stamp wire.Stamp) Cursor {
	return Cursor{ClusterID: r.clusterID, FeedID: r.feedID, Stamp: stamp}
}

func (r *reader) close() { r.isClosed = true }

func (r *reader) fail(err error) {
	if !r.isClosed {
		r.close()
		r.consumer.handleFailure(err)
	}
}

// iteratePieces yields all pieces, in no order.
func (r *reader) iteratePieces() iter.Seq[*pb.FeedPiece] {
	return func(yield func(*pb.FeedPiece) bool) {
		yieldAll := func(pieces []*pb.FeedPiece) bool {
			return !slices.ContainsFunc(pieces, func(piece *pb.FeedPiece) bool { return !yield(piece) })
		}
		for _, p := range r.pollers {
			if !yieldAll(p.pieces) || !yieldAll(p.arrivals) {
				return
			}
		}
		yieldAll(r.unlocated)
	}
}

// progress is the lowest watermark and time of some pieces.
type progress struct {
	watermark wire.Stamp
	timeMs    int64
}

func findProgress(pieces iter.Seq[*pb.FeedPiece]) progress {
	lowest := progress{watermark: math.MaxUint64, timeMs: math.MaxInt64}
	for piece := range pieces {
		lowest.watermark = min(lowest.watermark, wire.Stamp(piece.GetWatermark()))
		lowest.timeMs = min(lowest.timeMs, piece.GetTimeMs())
	}
	return lowest
}

// rewind reads all pieces again from position, up to which they have delivered all events.
func (r *reader) rewind(position wire.Stamp) {
	pieces := slices.Collect(r.iteratePieces())
	r.unlocated = nil
	for _, p := range r.pollers {
		p.pieces = nil
		p.arrivals = nil
		p.revision++
	}
	for _, piece := range pieces {
		r.addPiece(&pb.FeedPiece{
			Span:      piece.GetSpan(),
			Position:  uint64(position),
			Watermark: uint64(position),
			Group:     piece.GetGroup(),
		})
	}
}

func (r *reader) addPiece(piece *pb.FeedPiece) {
	if piece.GetGroup() == 0 {
		r.unlocated = append(r.unlocated, piece)
		return
	}
	index := slices.IndexFunc(r.pollers, func(p *poller) bool { return p.group == piece.GetGroup() })
	if index < 0 {
		index = len(r.pollers)
		r.pollers = append(r.pollers, &poller{group: piece.GetGroup()})
	}
	r.pollers[index].arrivals = append(r.pollers[index].arrivals, piece)
}

// resume sends the requests that are due. It must follow each change of what planRequest answers.
func (r *reader) resume() {
	for _, p := range r.pollers {
		r.poll(p)
	}
	r.locatePieces()
}

func (r *reader) poll(p *poller) {
	if r.isClosed || p.timer != nil || p.urgentPoll != nil || len(p.pieces)+len(p.arrivals) == 0 {
		return
	}
	now := r.config.Platform.Monotonic()
	if now < p.nextPollTime {
		p.timer = r.config.Executor.After(p.nextPollTime-now, func() {
			p.timer = nil
			r.poll(p)
		})
		return
	}
	if len(p.arrivals) > 0 {
		p.pieces = slices.Concat(p.pieces, p.arrivals)
		slices.SortFunc(p.pieces, func(a, b *pb.FeedPiece) int { return bytes.Compare(a.Span.GetStart(), b.Span.GetStart()) })
		p.arrivals = nil
		p.revision++
		p.longPoll = nil
	}
	request := &pb.ReadChangesRequest{Group: p.group, FeedId: r.feedID, Pieces: p.pieces, AcceptsExtensions: true}
	switch {
	case !r.consumer.planRequest(request):
		return
	case request.MinWatermark != 0 || request.MinTimeMs != 0 || request.IsLinearizable:
		p.urgentPoll = request
	case p.longPoll == nil:
		p.longPoll = request
	default:
		return
	}
	p.nextPollTime = now + pollInterval
	revision := p.revision
	r.config.Source.ReadChanges(request, func(response *pb.ReadChangesResponse, err error) {
		if p.longPoll == request {
			p.longPoll = nil
		} else if p.urgentPoll == request {
			p.urgentPoll = nil
		}
		if !r.isClosed && p.revision == revision {
			r.handleAnswer(p, request, response, err)
		}
		r.resume()
	})
}

func (r *reader) handleAnswer(p *poller, request *pb.ReadChangesRequest, response *pb.ReadChangesResponse, err error) {
	switch {
	case rpc.GetCode(err) == rpc.CodeNotFound:
		r.leaveRemovedGroup(p)
	case err != nil:
		p.nextPollTime = r.config.Platform.Monotonic() + retryDelay
		r.handleError(err)
	case response.GetExpiryReason() != "":
		r.fail(fmt.Errorf("%w: %s", ErrCursorExpired, response.GetExpiryReason()))
	default:
		if err := r.consumer.takeAnswer(request, response); err != nil {
			r.fail(err)
			return
		}
		if response.GetIsTruncated() {
			p.nextPollTime = 0
		}
		p.pieces = nil
		p.revision++
		for _, piece := range response.GetPieces() {
			if piece.GetGroup() == p.group {
				p.pieces = append(p.pieces, piece)
			} else {
				r.addPiece(piece)
			}
		}
		r.consumer.handleProgress()
	}
}

// handleError fails the reader unless err, the failure of a call, is temporary.
func (r *reader) handleError(err error) {
	switch rpc.GetCode(err) {
	case rpc.CodeUnavailable, rpc.CodeNotLeader:
		r.lastError = err
	case rpc.CodePermissionDenied:
		r.fail(fmt.Errorf("%w: %w", dispatch.ErrPermissionDenied, err))
	case rpc.CodeInvalidArgument:
		r.fail(fmt.Errorf("%w: %w", wire.ErrInvalidOperation, err))
	default:
		r.fail(err)
	}
}

// newTimeoutError explains that nothing has happened for Config.Timeout while the reader has waited for subject.
func (r *reader) newTimeoutError(subject string) error {
	if r.lastError == nil {
		return fmt.Errorf("%w: waiting for %s", dispatch.ErrTimeout, subject)
	}
	return fmt.Errorf("%w: waiting for %s: %w", dispatch.ErrTimeout, subject, r.lastError)
}

// leaveRemovedGroup asks the catalog for the owners of the pieces of p, unless one of them has sent the reader here.
func (r *reader) leaveRemovedGroup(p *poller) {
	if slices.ContainsFunc(p.pieces, (*pb.FeedPiece).GetIsFormerOwner) {
		r.fail(fmt.Errorf("%w: group %d had events after it, and has been removed", ErrCursorExpired, p.group))
		return
	}
	r.unlocated = append(r.unlocated, p.pieces...)
	p.pieces = nil
	p.revision++
}

func (r *reader) locatePieces() {
	if r.isClosed || r.isLocating || len(r.unlocated) == 0 {
		return
	}
	r.isLocating = true
	r.config.Executor.After(max(r.nextLocateTime-r.config.Platform.Monotonic(), 0), func() {
		// The answer reaches as far as its size permits, so it must begin with the first piece.
		span := keyspace.Span{End: r.span.End}
		for index, piece := range r.unlocated {
			if start := piece.GetSpan().GetStart(); index == 0 || bytes.Compare(start, span.Start) < 0 {
				span.Start = start
			}
		}
		request := &pb.LocateFeedRequest{Span: pb.NewSpan(span), FeedId: r.feedID}
		r.config.Source.LocateFeed(request, func(response *pb.LocateFeedResponse, err error) {
			r.isLocating = false
			r.nextLocateTime = r.config.Platform.Monotonic() + locateInterval
			r.handleLocation(span, response, err)
			r.resume()
		})
	})
}

func (r *reader) handleLocation(span keyspace.Span, response *pb.LocateFeedResponse, err error) {
	located := response.GetFeed()
	switch {
	case err != nil:
		r.handleError(err)
		if r.locateDeadline != 0 && r.config.Platform.Monotonic() >= r.locateDeadline {
			r.fail(r.newTimeoutError("the catalog"))
		}
	case r.clusterID != 0 && r.clusterID != response.GetClusterId():
		r.fail(fmt.Errorf("%w: it belongs to cluster %016x, but this is cluster %016x", ErrCursorExpired, r.clusterID,
			response.GetClusterId()))
	case located == nil && r.feedID != 0:
		r.fail(fmt.Errorf("%w: its feed was removed, or has restarted after a forced recovery", ErrCursorExpired))
	case located == nil:
		cause := ErrNoFeed
		if response.RemovalAgeMs != nil {
			cause = &RemovedFeedError{Age: time.Duration(response.GetRemovalAgeMs()) * time.Millisecond}
		}
		r.fail(fmt.Errorf(`%w %.200s; see "hollowbrook feed create"`, cause, r.span))
	case !keyspace.PrefixSpan(located.GetPrefix()).Covers(r.span):
		r.fail(fmt.Errorf("%w %.200s with this cursor, whose feed has the prefix %q", ErrNoFeed, r.span, located.GetPrefix()))
	default:
		r.clusterID = response.GetClusterId()
		r.feedID = located.GetId()
		r.locateDeadline = 0
		r.assignPieces(span, response.GetPieces())
	}
}

// assignPieces divides the unlocated pieces within span among owners, which cover it.
func (r *reader) assignPieces(span keyspace.Span, owners []*pb.FeedPiece) {
	unlocated := r.unlocated
	r.unlocated = nil
	for _, piece := range unlocated {
		if !span.Covers(piece.GetSpan().Decode()) {
			r.unlocated = append(r.unlocated, piece)
			continue
		}
		for _, owner := range owners {
			if shared := piece.GetSpan().Decode().Intersect(owner.GetSpan().Decode()); !shared.IsEmpty() {
				r.addPiece(&pb.FeedPiece{
					Span:      pb.NewSpan(shared),
					Position:  piece.GetPosition(),
					Watermark: piece.GetWatermark(),
					TimeMs:    piece.GetTimeMs(),
					Group:     owner.GetGroup(),
				})
			}
		}
	}
}

// visitEvents calls visit for each event of blocks, in their order. The event is valid during the call, and its byte
// slices alias blocks.
func visitEvents(blocks []byte, visit func(*wire.Event)) error {
	var event wire.Event
	for len(blocks) > 0 {
		stamp, events, rest, err := wire.NextBlock(blocks)
		for err == nil && len(events) > 0 {
			var size int
			size, err = event.Decode(events, stamp)
			if err == nil {
				visit(&event)
				events = events[size:]
			}
		}
		if err != nil {
			return fmt.Errorf("decode the events of a feed: %w", err)
		}
		blocks = rest
	}
	return nil
}
