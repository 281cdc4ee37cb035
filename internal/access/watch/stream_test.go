package watch

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// heldSource is one group with a block of 1 MiB for each stamp from 2 to lastStamp. The last block has the finish of a
// transaction with stamp 2, whose intent holds the watermark back until then.
type heldSource struct {
	Source
	executor  platform.Executor
	lastStamp wire.Stamp
}

func (s heldSource) LocateFeed(request *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error)) {
	response := &pb.LocateFeedResponse{Feed: &pb.Feed{Id: 1}, Pieces: []*pb.FeedPiece{{Span: request.Span, Group: 1}}}
	s.executor.Submit(func() { done(response, nil) })
}

func (s heldSource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	stamp := wire.Stamp(request.Pieces[0].Position) + 1
	if stamp > s.lastStamp {
		return
	}
	piece := &pb.FeedPiece{Span: request.Pieces[0].Span, Position: uint64(stamp), Watermark: 1, Group: 1}
	event := wire.Event{Record: wire.Record{Key: []byte("k"), Value: make([]byte, 1<<20)}, Stamp: stamp}
	if stamp == s.lastStamp {
		event.Stamp = 2
		piece.Watermark = uint64(stamp)
	}
	blocks := event.Append(wire.BeginBlock(nil, stamp), stamp)
	wire.EndBlock(blocks)
	s.executor.Submit(func() { done(&pb.ReadChangesResponse{Pieces: []*pb.FeedPiece{piece}, Blocks: blocks}, nil) })
}

func TestStreamPassesAnUndecidedTransactionInBoundedMemory(t *testing.T) {
	const lastStamp = 100
	world := simworld.NewWorld(1)
	process := world.NewProcess("client", transport.RoleRead)
	executor := process.NewExecutor("watch")
	config := &Config{
		Platform: process,
		Executor: executor,
		Source:   heldSource{executor: executor, lastStamp: lastStamp},
		Stamps:   &wire.StampTracker{},
	}
	stream := StartStream(config, keyspace.Span{}, Cursor{FeedID: 1, Stamp: 1})
	var stamps []wire.Stamp
	var handleBatch func(Batch, error)
	handleBatch = func(batch Batch, err error) {
		require.NoError(t, err)
		for _, event := range batch.Events {
			stamps = append(stamps, event.Stamp)
		}
		executor.Submit(func() { stream.Next(handleBatch) })
	}
	stream.Next(handleBatch)
	for range 2000 {
		world.RunFor(time.Millisecond)
		require.LessOrEqual(t, stream.pendingBytes, maxPendingBytes+2<<20)
	}
	require.Len(t, stamps, lastStamp-1)
	require.True(t, slices.IsSorted(stamps))
	require.Equal(t, []wire.Stamp{2, 2, 3}, stamps[:3])
	require.GreaterOrEqual(t, config.Stamps.Get(), slices.Max(stamps))
	require.LessOrEqual(t, config.Stamps.Get(), wire.Stamp(lastStamp))
}

func TestStreamBeyondItsBudgetFailsAndReleasesIt(t *testing.T) {
	world := simworld.NewWorld(1)
	process := world.NewProcess("gateway", transport.RoleRead)
	executor := process.NewExecutor("watch")
	config := &Config{
		Platform: process,
		Executor: executor,
		Source:   heldSource{executor: executor, lastStamp: 100},
		Stamps:   &wire.StampTracker{},
		Budget:   budget.New(8<<20, func() int { return 0 }),
	}
	stream := StartStream(config, keyspace.Span{}, Cursor{FeedID: 1, Stamp: 1})
	var failure error
	stream.Next(func(_ Batch, err error) { failure = err })
	world.RunFor(time.Second)
	require.ErrorIs(t, failure, dispatch.ErrOverloaded)
	require.Less(t, stream.pendingBytes, config.Budget.Limit())
	stream.Close()
	require.Empty(t, stream.pending)
	require.Zero(t, config.Budget.Used())
}

// idleSource is one group without events, whose stamp is lastStamp.
type idleSource struct{ heldSource }

func (s idleSource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	piece := &pb.FeedPiece{
		Span:      request.Pieces[0].Span,
		Position:  max(request.Pieces[0].Position, uint64(s.lastStamp)),
		Watermark: uint64(s.lastStamp),
		Group:     1,
	}
	s.executor.Submit(func() { done(&pb.ReadChangesResponse{Pieces: []*pb.FeedPiece{piece}}, nil) })
}

// endlessScanner answers each scan with a record of 1 MiB, and a key to resume at.
type endlessScanner struct{ dispatch.Submitter }

func (endlessScanner) Submit(_ *wire.Operation, _ time.Duration, callback dispatch.Callback, token uint64) error {
	record := wire.Record{Key: []byte("k"), Value: make([]byte, 1<<20), Revision: 1}
	page := wire.ScanPage{ResumeKey: []byte("l"), Records: record.Append(nil)}
	callback(token, &wire.Result{Status: wire.StatusOK, Value: page.Append(nil)}, nil)
	return nil
}

func TestMirrorWhoseSnapshotExceedsTheBudgetFailsAndReleasesIt(t *testing.T) {
	world := simworld.NewWorld(1)
	process := world.NewProcess("gateway", transport.RoleRead)
	executor := process.NewExecutor("watch")
	config := &Config{
		Platform:  process,
		Executor:  executor,
		Source:    idleSource{heldSource{executor: executor, lastStamp: 100}},
		Submitter: endlessScanner{},
		Stamps:    &wire.StampTracker{},
		Timeout:   time.Minute,
		Budget:    budget.New(8<<20, func() int { return 0 }),
	}
	var failure error
	StartMirror(config, keyspace.Span{}).Next(func(_ Update, err error) { failure = err })
	world.RunFor(time.Second)
	require.ErrorIs(t, failure, dispatch.ErrOverloaded)
	require.Zero(t, config.Budget.Used())
}

// A gateway sends its stamp with the commands of all connections, and groups refuse one that is far ahead.
func TestCursorFromTheFutureDoesNotRaiseTheStampOfTheProcess(t *testing.T) {
	const lastStamp = 100
	world := simworld.NewWorld(1)
	process := world.NewProcess("gateway", transport.RoleWrite)
	executor := process.NewExecutor("watch")
	config := &Config{
		Platform: process,
		Executor: executor,
		Source:   idleSource{heldSource{executor: executor, lastStamp: lastStamp}},
		Stamps:   &wire.StampTracker{},
	}
	stream := StartStream(config, keyspace.Span{}, Cursor{FeedID: 1, Stamp: math.MaxUint64})
	isDelivered := false
	stream.Next(func(_ Batch, err error) { isDelivered = err == nil })
	stream.CatchUp()
	world.RunFor(time.Second)
	require.True(t, isDelivered)
	require.Equal(t, wire.Stamp(lastStamp), config.Stamps.Get())
}

func TestParseCursorRefusesAnyDamage(t *testing.T) {
	cursor := Cursor{ClusterID: 1 << 63, FeedID: 2, Stamp: 3}
	text := cursor.String()
	parsed, err := ParseCursor(text)
	require.NoError(t, err)
	require.Equal(t, cursor, parsed)
	require.Less(t, text, Cursor{ClusterID: 1 << 63, FeedID: 2, Stamp: 1 << 40}.String())
	for index := range text {
		for _, damaged := range []string{text[:index] + "v" + text[index+1:], text[index+1:] + "\n", text[:index+1] + text} {
			_, err := ParseCursor(damaged)
			require.True(t, err != nil || damaged == text, damaged)
		}
	}
}

func TestOvertakenEventsAreOrderedByRevisionWithinTheirStamp(t *testing.T) {
	newEvent := func(key string, revision uint64, isOvertaken bool) wire.Event {
		return wire.Event{Record: wire.Record{Key: []byte(key), Revision: revision}, Stamp: 5, IsOvertaken: isOvertaken}
	}
	record := newEvent("lent", 9, false)
	record.IsIdempotencyRecord = true
	other := newEvent("other", 8, false)
	events := []wire.Event{
		newEvent("lent", 1, false), newEvent("lent", 4, false), record, newEvent("lent", 3, true), other,
		newEvent("lent", 2, true), newEvent("lent", 5, false),
	}
	orderOvertakenEvents(events)
	require.Equal(t, []wire.Event{
		newEvent("lent", 1, false), newEvent("lent", 2, true), record, newEvent("lent", 3, true), other,
		newEvent("lent", 4, false), newEvent("lent", 5, false),
	}, events)
}

func TestMirrorSkipsAnOvertakenEvent(t *testing.T) {
	process := simworld.NewWorld(1).NewProcess("gateway", transport.RoleRead)
	mirror := &Mirror{config: &Config{Platform: process, Stamps: &wire.StampTracker{}}}
	mirror.discardState()
	newest := wire.Event{Record: wire.Record{Key: []byte("lent"), Revision: 2}, Stamp: 5}
	overtaken := wire.Event{Record: wire.Record{Key: []byte("lent"), Revision: 1}, Stamp: 4, IsOvertaken: true}
	block := overtaken.Append(newest.Append(wire.BeginBlock(nil, 6), 6), 6)
	wire.EndBlock(block)
	require.NoError(t, mirror.takeAnswer(nil, &pb.ReadChangesResponse{Blocks: block}))
	require.Equal(t, newest.Revision, mirror.changes["lent"].Revision)
}

// waitingSource is an idleSource that answers no long poll.
type waitingSource struct {
	idleSource
	waitingCount int
}

func (s *waitingSource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	if request.Pieces[0].Position != 0 && request.MinWatermark == 0 && request.MinTimeMs == 0 {
		s.waitingCount++
		return
	}
	s.idleSource.ReadChanges(request, func(response *pb.ReadChangesResponse, err error) {
		response.Pieces[0].TimeMs = 1
		done(response, err)
	})
}

func TestStreamThatEndsWithItsCatchUpLeavesNoLongPoll(t *testing.T) {
	world := simworld.NewWorld(1)
	process := world.NewProcess("gateway", transport.RoleRead)
	executor := process.NewExecutor("watch")
	source := &waitingSource{idleSource: idleSource{heldSource{executor: executor, lastStamp: 100}}}
	config := &Config{Platform: process, Executor: executor, Source: source, Stamps: &wire.StampTracker{}}
	stream := StartStream(config, keyspace.Span{}, Cursor{FeedID: 1, Stamp: 1})
	var cursor Cursor
	stream.Next(func(batch Batch, _ error) {
		cursor = batch.Cursor
		stream.Close()
	})
	stream.CatchUp()
	world.RunFor(time.Second)
	require.Equal(t, source.lastStamp, cursor.Stamp)
	require.Zero(t, source.waitingCount)
}
