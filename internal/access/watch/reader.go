package watch

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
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
	// retryDelay follows a failure. locateInterval separates two requests to the catalog, unless the second is for later
	// keys.
	retryDelay     = 20 * time.Millisecond
	locateInterval = 100 * time.Millisecond
	// maxPollerBytes bounds the pieces of one request, each of which counts pieceOverhead and its keys.
	maxPollerBytes = 512 << 10
	pieceOverhead  = 48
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
	// lastLocated is nil, or the span of the last request that the catalog has answered.
	lastLocated *keyspace.Span
	// lastError is the latest temporary failure.
	lastError                   error
	isResumeScheduled, isClosed bool
}

// poller is some of the pieces at one group: all of them, unless they exceed maxPollerBytes.
type poller struct {
	group uint32
	// pieces are in key order and immutable. arrivals join them in the next request.
	pieces, arrivals []*pb.FeedPiece
	// size and lowest are those of pieces and arrivals.
	size   int
	lowest progress
	// revision changes with pieces. An answer to an earlier revision only shows that another request is worthwhile.
	revision int
	// longPoll waits for events, and urgentPoll also for progress. They are nil or unanswered. The first cannot be
	// cancelled, so it stays in use while the others come and go.
	longPoll, urgentPoll *pb.ReadChangesRequest
	nextPollTime         time.Duration
	timer                platform.Timer
	// hasFailed is set if the last call has failed.
	hasFailed bool
}

func getPieceSize(piece *pb.FeedPiece) int {
	return pieceOverhead + len(piece.GetSpan().GetStart()) + len(piece.GetSpan().GetEnd())
}

func (p *poller) canTake(piece *pb.FeedPiece) bool {
	return p.group == piece.GetGroup() && p.size+getPieceSize(piece) <= maxPollerBytes
}

// countPiece accompanies the addition of piece to pieces or arrivals.
func (p *poller) countPiece(piece *pb.FeedPiece) {
	p.size += getPieceSize(piece)
	p.lowest = p.lowest.getMinimum(getPieceProgress(piece))
}

// removePieces leaves only the arrivals.
func (p *poller) removePieces() {
	p.pieces = nil
	p.revision++
	p.size = 0
	p.lowest = maxProgress
	for _, piece := range p.arrivals {
		p.countPiece(piece)
	}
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

// newLocatedReader is newReader for a cursor and span that the catalog has accepted.
func newLocatedReader(config *Config, span keyspace.Span, cursor Cursor, receiver consumer) *reader {
	r := newReader(config, span, cursor, receiver)
	r.locateDeadline = 0
	return r
}

// isLocated reports whether the catalog has accepted the cursor and the span.
func (r *reader) isLocated() bool { return r.locateDeadline == 0 }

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

// maxProgress is that of no piece.
var maxProgress = progress{watermark: math.MaxUint64, timeMs: math.MaxInt64}

func getPieceProgress(piece *pb.FeedPiece) progress {
	return progress{watermark: wire.Stamp(piece.GetWatermark()), timeMs: piece.GetTimeMs()}
}

func (p progress) getMinimum(other progress) progress {
	return progress{watermark: min(p.watermark, other.watermark), timeMs: min(p.timeMs, other.timeMs)}
}

func findProgress(pieces []*pb.FeedPiece) progress {
	lowest := maxProgress
	for _, piece := range pieces {
		lowest = lowest.getMinimum(getPieceProgress(piece))
	}
	return lowest
}

// getProgress returns that of all pieces.
func (r *reader) getProgress() progress {
	lowest := findProgress(r.unlocated)
	for _, p := range r.pollers {
		lowest = lowest.getMinimum(p.lowest)
	}
	return lowest
}

func comparePieces(a, b *pb.FeedPiece) int {
	return bytes.Compare(a.GetSpan().GetStart(), b.GetSpan().GetStart())
}

// selectOverlapping returns those of pieces that overlap span. pieces are disjoint and in key order.
func selectOverlapping(pieces []*pb.FeedPiece, span keyspace.Span) []*pb.FeedPiece {
	pieces = pieces[sort.Search(len(pieces), func(index int) bool {
		return keyspace.IsBeforeEnd(span.Start, pieces[index].GetSpan().GetEnd())
	}):]
	return pieces[:sort.Search(len(pieces), func(index int) bool {
		return !keyspace.IsBeforeEnd(pieces[index].GetSpan().GetStart(), span.End)
	})]
}

// rewind reads all pieces again from position, up to which they have delivered all events.
func (r *reader) rewind(position wire.Stamp) {
	pieces := slices.Collect(r.iteratePieces())
	r.unlocated = nil
	for _, p := range r.pollers {
		p.arrivals = nil
		p.removePieces()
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
	index := slices.IndexFunc(r.pollers, func(p *poller) bool { return p.canTake(piece) })
	if index < 0 {
		index = len(r.pollers)
		r.pollers = append(r.pollers, &poller{group: piece.GetGroup(), lowest: maxProgress})
	}
	r.pollers[index].arrivals = append(r.pollers[index].arrivals, piece)
	r.pollers[index].countPiece(piece)
}

// resume sends the requests that are due. It must follow each change of what planRequest answers.
func (r *reader) resume() {
	for _, p := range r.pollers {
		r.poll(p)
	}
	r.locatePieces()
}

// scheduleResume lets the answers that already wait for the executor share one resume, which visits all pieces.
func (r *reader) scheduleResume() {
	if r.isResumeScheduled || r.isClosed {
		return
	}
	r.isResumeScheduled = true
	r.config.Executor.Submit(func() {
		r.isResumeScheduled = false
		r.resume()
	})
}

// skipPollInterval lets the next resume poll p, unless its group fails.
func (r *reader) skipPollInterval(p *poller) {
	if p.hasFailed {
		return
	}
	p.nextPollTime = 0
	if p.timer != nil {
		p.timer.Stop()
		p.timer = nil
	}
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
		slices.SortFunc(p.pieces, comparePieces)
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
			p.hasFailed = err != nil
			r.handleAnswer(p, request, response, err)
		}
		r.scheduleResume()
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
		p.removePieces()
		for _, piece := range response.GetPieces() {
			if p.canTake(piece) {
				p.pieces = append(p.pieces, piece)
				p.countPiece(piece)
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
	if !r.isLocated() && len(r.pollers) == 0 {
		subject = "the catalog"
	}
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
	p.removePieces()
}

func (r *reader) locatePieces() {
	if r.isClosed || r.isLocating || len(r.unlocated) == 0 {
		return
	}
	r.isLocating = true
	// An answer reaches as far as its size permits. Continuing from there keeps a piece that its group sends back again
	// and again from delaying the later ones.
	if span, isFound := r.findUnlocated(r.lastLocated); isFound && r.lastLocated != nil {
		r.locateSpan(span)
		return
	}
	r.config.Executor.After(max(r.nextLocateTime-r.config.Platform.Monotonic(), 0), func() {
		span, _ := r.findUnlocated(nil)
		r.locateSpan(span)
	})
}

// findUnlocated returns the rest of the reader's span from the first unlocated piece that starts later than previous,
// which may be nil.
func (r *reader) findUnlocated(previous *keyspace.Span) (span keyspace.Span, isFound bool) {
	span = r.span
	for _, piece := range r.unlocated {
		start := piece.GetSpan().GetStart()
		isLater := previous == nil || bytes.Compare(start, previous.Start) > 0
		if isLater && (!isFound || bytes.Compare(start, span.Start) < 0) {
			span.Start = start
			isFound = true
		}
	}
	return span, isFound
}

func (r *reader) locateSpan(span keyspace.Span) {
	request := &pb.LocateFeedRequest{Span: pb.NewSpan(span), FeedId: r.feedID}
	r.config.Source.LocateFeed(request, func(response *pb.LocateFeedResponse, err error) {
		r.isLocating = false
		r.nextLocateTime = r.config.Platform.Monotonic() + locateInterval
		r.lastLocated = nil
		r.handleLocation(span, response, err)
		r.resume()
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
		r.lastLocated = &span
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
		pieceSpan := piece.GetSpan().Decode()
		for _, owner := range selectOverlapping(owners, pieceSpan) {
			r.addPiece(&pb.FeedPiece{
				Span:      pb.NewSpan(pieceSpan.Intersect(owner.GetSpan().Decode())),
				Position:  piece.GetPosition(),
				Watermark: piece.GetWatermark(),
				TimeMs:    piece.GetTimeMs(),
				Group:     owner.GetGroup(),
			})
		}
	}
}

// visitEvents calls visit for each event of blocks, in their order. The event is valid during the call, and its byte
// slices alias blocks.
func visitEvents(blocks []byte, visit func(*wire.Event)) error {
	return visitBlocks(blocks, func(event *wire.Event, _ wire.Stamp) { visit(event) })
}

// visitBlocks is visitEvents with the stamp of each event's block.
func visitBlocks(blocks []byte, visit func(event *wire.Event, blockStamp wire.Stamp)) error {
	var event wire.Event
	for len(blocks) > 0 {
		stamp, events, rest, err := wire.NextBlock(blocks)
		for err == nil && len(events) > 0 {
			var size int
			size, err = event.Decode(events, stamp)
			if err == nil {
				visit(&event, stamp)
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
