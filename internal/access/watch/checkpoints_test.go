package watch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	backlogGroupCount, backlogEnd = 2, 400
	// An answer has the blocks of stampsPerAnswer stamps, and takes backlogAnswerTime.
	stampsPerAnswer   = 8
	backlogAnswerTime = 10 * time.Millisecond
)

// lateEvent has an intent from prepareStamp until blockStamp.
type lateEvent struct{ prepareStamp, stamp, blockStamp wire.Stamp }

// backlogSource has one group for each first byte of a key. Its answers have the watermarks of their positions, as
// stored chunks do.
type backlogSource struct {
	heldSource
	events      [backlogGroupCount][]lateEvent
	value       []byte
	answerCount int
}

func (s *backlogSource) LocateFeed(_ *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error)) {
	response := &pb.LocateFeedResponse{Feed: &pb.Feed{Id: 1}, Pieces: []*pb.FeedPiece{
		{Span: &pb.Span{End: []byte{1}}, Group: 1}, {Span: &pb.Span{Start: []byte{1}}, Group: 2},
	}}
	s.executor.Submit(func() { done(response, nil) })
}

func (s *backlogSource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	start := wire.Stamp(request.Pieces[0].Position)
	end := min(start+stampsPerAnswer, backlogEnd)
	watermark := end
	response := &pb.ReadChangesResponse{IsTruncated: end < backlogEnd}
	for _, late := range s.events[request.Group-1] {
		if late.blockStamp > end {
			watermark = min(watermark, late.prepareStamp)
		} else if late.blockStamp > start {
			event := wire.Event{Record: wire.Record{Key: []byte{byte(request.Group - 1)}, Value: s.value}, Stamp: late.stamp}
			offset := len(response.Blocks)
			response.Blocks = event.Append(wire.BeginBlock(response.Blocks, late.blockStamp), late.blockStamp)
			wire.EndBlock(response.Blocks[offset:])
		}
	}
	response.Pieces = []*pb.FeedPiece{{
		Span: request.Pieces[0].Span, Position: uint64(end), Group: request.Group,
		Watermark: max(uint64(watermark), request.Pieces[0].Watermark),
	}}
	s.answerCount++
	s.executor.After(backlogAnswerTime, func() { done(response, nil) })
}

// readBacklog reads a source with one event for each stamp and group, and the late events, in calls that each permit a
// few answers. It returns the number of all answers.
func readBacklog(
	t *testing.T, random *rand.Rand, late [backlogGroupCount][]lateEvent, valueSize, maxCheckpointBytes int,
) int {
	world := simworld.NewWorld(1)
	process := world.NewProcess("gateway", transport.RoleRead)
	source := &backlogSource{heldSource: heldSource{executor: process.NewExecutor("watch")}, events: late}
	source.value = make([]byte, valueSize)
	var expected, actual []wire.Stamp
	for group := range source.events {
		for stamp := wire.Stamp(2); stamp <= backlogEnd; stamp++ {
			source.events[group] = append(source.events[group], lateEvent{stamp - 1, stamp, stamp})
		}
		for _, event := range source.events[group] {
			expected = append(expected, event.stamp)
		}
	}
	slices.Sort(expected)
	memory := budget.New(32<<20, func() int { return 0 })
	config := &Config{
		Platform: process, Executor: source.executor, Source: source, Stamps: &wire.StampTracker{}, Budget: memory,
	}
	checkpoints := NewCheckpoints(source.executor, memory, maxCheckpointBytes)
	cursor := Cursor{FeedID: 1, Stamp: 1}
	for callCount := 0; cursor.Stamp < backlogEnd; callCount++ {
		require.Less(t, callCount, 2*backlogEnd, "the cursor stays at stamp %d", cursor.Stamp)
		start := cursor
		stream := checkpoints.StartStream(config, keyspace.Span{}, start)
		if random.IntN(4) == 0 {
			stream.SetStallHandler(time.Millisecond, func() { stream.Shrink(random.IntN(4 * valueSize)) })
		}
		stream.Next(func(batch Batch, err error) {
			require.NoError(t, err)
			for _, event := range batch.Events {
				actual = append(actual, event.Stamp)
			}
			cursor = batch.Cursor
		})
		timeout := time.Duration(3+random.IntN(20)) * backlogAnswerTime
		isAnswered := world.RunUntil(func() bool { return cursor != start }, timeout)
		checkpoints.CloseStream(stream, start, !isAnswered)
		require.LessOrEqual(t, memory.Used(), maxCheckpointBytes)
	}
	require.Equal(t, expected, actual)
	world.RunFor(checkpointLifetime + time.Second)
	require.Zero(t, memory.Used())
	return source.answerCount
}

func TestShortCallsReadTheBacklogOfAnOutageAFewTimes(t *testing.T) {
	late := [backlogGroupCount][]lateEvent{{{1, 2, backlogEnd}}, {{30, 31, backlogEnd - 10}}}
	answerCount := readBacklog(t, rand.New(rand.NewPCG(1, 1)), late, 64<<10, 8<<20)
	require.Less(t, answerCount, 4*backlogGroupCount*backlogEnd/stampsPerAnswer)
}

func TestShortCallsDeliverEachLateEventOnceAndInOrder(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		drawAfter := func(stamp wire.Stamp) wire.Stamp {
			return min(stamp+1+wire.Stamp(random.IntN(1<<random.IntN(10))), backlogEnd)
		}
		var late [backlogGroupCount][]lateEvent
		for range 12 {
			event := lateEvent{prepareStamp: wire.Stamp(1 + random.IntN(backlogEnd/2))}
			event.stamp = drawAfter(event.prepareStamp)
			event.blockStamp = drawAfter(event.stamp)
			group := random.IntN(backlogGroupCount)
			late[group] = append(late[group], event)
		}
		readBacklog(t, random, late, 256, 8<<10<<random.IntN(6))
	}
}
