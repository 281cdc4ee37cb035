package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const backlogEndStamp, answersPerTimeout = 40, 10

// backlogSource is one group with an answer without events of the reader's span for each stamp up to backlogEndStamp.
// It gives answersPerTimeout of them for each call of grantAnswers, so that no result depends on the host's speed.
type backlogSource struct {
	watch.Source
	executor platform.Executor
	// hasIntent holds the watermark back until the last answer.
	hasIntent      bool
	remainingCount int
	heldAnswers    []func()
}

func (s *backlogSource) LocateFeed(request *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error)) {
	response := &pb.LocateFeedResponse{Feed: &pb.Feed{Id: 1}, Pieces: []*pb.FeedPiece{{Span: request.Span, Group: 1}}}
	s.executor.Submit(func() { done(response, nil) })
}

func (s *backlogSource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	asked := request.Pieces[0]
	piece := &pb.FeedPiece{Span: asked.Span, Position: backlogEndStamp, Watermark: backlogEndStamp, Group: 1}
	isTruncated := asked.Position != 0 && asked.Position+1 < backlogEndStamp
	if isTruncated {
		piece.Position = asked.Position + 1
		piece.Watermark = piece.Position
		if s.hasIntent {
			piece.Watermark = 1
		}
		s.remainingCount--
	}
	answer := func() { done(&pb.ReadChangesResponse{Pieces: []*pb.FeedPiece{piece}, IsTruncated: isTruncated}, nil) }
	if isTruncated && s.remainingCount < 0 {
		s.heldAnswers = append(s.heldAnswers, answer)
	} else {
		s.executor.Submit(answer)
	}
}

func (s *backlogSource) grantAnswers() {
	s.remainingCount = answersPerTimeout
	for _, answer := range s.heldAnswers {
		s.executor.Submit(answer)
	}
	s.heldAnswers = nil
}

// checkReadsPassBacklog calls FEED.READ twice as often as the backlog needs, each time from the latest cursor.
func checkReadsPassBacklog(t *testing.T, hasIntent bool) error {
	const callCount = 2 * backlogEndStamp / answersPerTimeout
	server, _ := startWithoutCluster(t, Config{Timeout: 100 * time.Millisecond})
	c, _ := newUnservedConnection(t, server)
	config := server.feeds
	source := &backlogSource{executor: config.Executor, hasIntent: hasIntent}
	config.Source = source
	cursor := watch.Cursor{FeedID: 1, Stamp: 1}
	for range callCount {
		config.Executor.Submit(source.grantAnswers)
		batch, err := c.readBatch(&config, keyspace.PrefixSpan([]byte("quiet/")), cursor, 0, func() {})
		if err != nil {
			require.ErrorIs(t, err, dispatch.ErrTimeout)
			continue
		}
		cursor = batch.Cursor
		if cursor.Stamp >= backlogEndStamp {
			return nil
		}
	}
	return fmt.Errorf("the cursor is at stamp %d of %d after %d calls", cursor.Stamp, backlogEndStamp, callCount)
}

func TestFeedReadsOfAQuietPrefixPassALongBacklog(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkReadsPassBacklog(t, false))
}

func TestFeedReadsPassTheBacklogOfAnUndecidedTransaction(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkReadsPassBacklog(t, true))
}
