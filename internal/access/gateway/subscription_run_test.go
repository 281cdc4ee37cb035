package gateway

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// idleMessageSource is one group without messages. It never answers a long poll.
type idleMessageSource struct {
	watch.Source
	executor    platform.Executor
	answerCount atomic.Int64
}

func (s *idleMessageSource) LocateFeed(request *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error)) {
	pieces := []*pb.FeedPiece{{Span: request.Span, Group: 1}}
	s.executor.Submit(func() { done(&pb.LocateFeedResponse{Feed: &pb.Feed{Id: wire.MessageFeedID}, Pieces: pieces}, nil) })
}

func (s *idleMessageSource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	if !request.IsLinearizable && request.Pieces[0].Position != 0 {
		return
	}
	s.answerCount.Add(1)
	piece := &pb.FeedPiece{Span: request.Pieces[0].Span, Position: 1, Group: 1}
	s.executor.Submit(func() { done(&pb.ReadChangesResponse{Pieces: []*pb.FeedPiece{piece}}, nil) })
}

func TestPipelinedSubscriptionsTakeFewRoundTrips(t *testing.T) {
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{Timeout: time.Hour})
	source := &idleMessageSource{Source: server.feeds.Source, executor: server.feeds.Executor}
	server.broker.run(func() {
		server.feeds.Source = source
		server.feeds.Timeout = time.Hour
	})
	var script []string
	for index := range pipelineUnitCount {
		script = append(script, fmt.Sprint("SUBSCRIBE user:", index), fmt.Sprintf(`\*3 .* :%d`, index+1))
	}
	c := dial(t, server.Address())
	c.requireReplies(script...)
	require.LessOrEqual(t, source.answerCount.Swap(0), int64(maxPipelineRoundTripCount))
	script = nil
	for index := range pipelineUnitCount {
		script = append(script, fmt.Sprint("UNSUBSCRIBE user:", index), fmt.Sprintf(`\*3 .* :%d`, pipelineUnitCount-index-1))
	}
	c.requireReplies(script...)
	require.LessOrEqual(t, source.answerCount.Swap(0), int64(maxPipelineRoundTripCount))

	c.requireReplies("SUBSCRIBE user:0", `\*3 .* :1`)
	source.answerCount.Store(0)
	c.requireReplies("UNSUBSCRIBE user:0", `\*3 .* :0`)
	require.Positive(t, source.answerCount.Load(), "a later command needs a later barrier")
}

func TestReaderOfMessagesOutlastsASubscriptionThatTimesOut(t *testing.T) {
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{Timeout: 10 * time.Millisecond})
	server.broker.run(func() { server.feeds.Timeout = time.Hour })
	c, _ := newUnservedConnection(t, server)
	request := &subscriptionRequest{subscriber: &c.subscriber, names: []topicName{{name: "news"}}}
	require.ErrorContains(t, server.broker.runRequest(request, 0), "waiting for the catalog")
	isOpen := false
	server.broker.run(func() { isOpen = server.broker.messages != nil })
	require.True(t, isOpen)
}
