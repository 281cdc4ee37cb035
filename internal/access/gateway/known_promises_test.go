package gateway

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

const pipelineUnitCount, maxPipelineRoundTripCount = 200, 8

// checkPipelineRoundTrips sends pipelineUnitCount copies of unit, and counts their batches. Each is a round trip. The
// commands time out, because there is no cluster, which does not change where a batch ends.
func checkPipelineRoundTrips(t *testing.T, unit string) error {
	registry := prometheus.NewRegistry()
	server, _ := startWithoutCluster(t, Config{Timeout: 5 * time.Millisecond, Registerer: registry})
	c := dial(t, server.Address())
	c.writeText(strings.Repeat(unit, pipelineUnitCount))
	for range pipelineUnitCount * strings.Count(unit, "\n") {
		c.readReply()
	}
	if batchCount := countBatches(t, registry); batchCount > maxPipelineRoundTripCount {
		return fmt.Errorf("%d copies of %q take %d round trips", pipelineUnitCount, unit, batchCount)
	}
	return nil
}

func TestPipelinedWritesAndMessagesTakeFewRoundTrips(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkPipelineRoundTrips(t, "SET order 1\r\nSET orders 1\r\n"))
	violation := checkPipelineRoundTrips(t, "SET order 1\r\nPUBLISH orders 1\r\n")
	knownbug.ExpectFailure(t, "publish-serializes-its-connection", "round trips", violation)
}

func TestPipelinedMessagesOfOneChannelTakeFewRoundTrips(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkPipelineRoundTrips(t, "SET news 1\r\n"))
	require.NoError(t, checkPipelineRoundTrips(t, "PUBLISH news 1\r\n"))
}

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
	dial(t, server.Address()).requireReplies(script...)
	var violation error
	if answerCount := source.answerCount.Load(); answerCount > maxPipelineRoundTripCount {
		violation = fmt.Errorf("%d subscriptions take %d round trips", pipelineUnitCount, answerCount)
	}
	knownbug.ExpectFailure(t, "pipelined-subscribes-take-5-ms-each", "round trips", violation)
}
