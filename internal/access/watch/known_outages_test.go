package watch

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// locationPageCount is the answers that the catalog needs for 50,000 routes.
const locationPageCount = 50

// pagedSource is a catalog whose answer for the key of page N ends at that of N+1, and groups without messages.
type pagedSource struct{ heldSource }

func formatPageKey(page int) []byte { return fmt.Appendf(nil, "%02d", page) }

func (s pagedSource) LocateFeed(request *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error)) {
	span := request.GetSpan().Decode()
	page, _ := strconv.Atoi(string(span.Start)) // The empty key is in page 0.
	pieces := []*pb.FeedPiece{{Span: pb.NewSpan(span), Group: uint32(1 + page%2)}}
	if end := formatPageKey(page + 1); page+1 < locationPageCount && span.Contains(end) {
		pieces[0].Span = pb.NewSpan(keyspace.Span{Start: span.Start, End: end})
		pieces = append(pieces, &pb.FeedPiece{Span: pb.NewSpan(keyspace.Span{Start: end, End: span.End})})
	}
	response := &pb.LocateFeedResponse{Feed: &pb.Feed{Id: wire.MessageFeedID}, Pieces: pieces}
	s.executor.After(time.Millisecond, func() { done(response, nil) })
}

func (s pagedSource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	response := &pb.ReadChangesResponse{}
	for _, piece := range request.Pieces {
		response.Pieces = append(response.Pieces, &pb.FeedPiece{Span: piece.Span, Position: 1, Group: request.Group})
	}
	s.executor.After(time.Millisecond, func() { done(response, nil) })
}

func TestBarrierOfTheLastOfManyRoutesPassesWithinATimeout(t *testing.T) {
	const gatewayDefaultTimeout = 1500 * time.Millisecond
	world := simworld.NewWorld(1)
	process := world.NewProcess("gateway", transport.RoleRead)
	source := pagedSource{heldSource{executor: process.NewExecutor("watch")}}
	config := &Config{Platform: process, Executor: source.executor, Source: source, Timeout: gatewayDefaultTimeout}
	reader := StartMessageReader(config, func(*wire.Event) {}, func(err error) { require.NoError(t, err) })
	hasPassed := false
	channel := keyspace.KeySpan(formatPageKey(locationPageCount - 1))
	reader.StartBarrier([]keyspace.Span{channel}, func() { hasPassed = true })
	require.True(t, world.RunUntil(func() bool { return hasPassed }, time.Minute))
	var violation error
	if world.Now() > gatewayDefaultTimeout {
		violation = fmt.Errorf("the subscription takes %s", world.Now())
	}
	knownbug.ExpectFailure(t, "many-routes-prevent-subscribe", "the subscription takes", violation)
}

// largeAnswerSource answers with the events of one transaction, which may have 8 MiB.
type largeAnswerSource struct{ heldSource }

func (s largeAnswerSource) ReadChanges(_ *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	s.executor.Submit(func() { done(&pb.ReadChangesResponse{Blocks: make([]byte, 6<<20)}, nil) })
}

// The simulated network has no limit on frames, so this uses TCP.
func TestGatewayPassesOnTheEventsOfALargeTransaction(t *testing.T) {
	host := platform.New()
	executor := host.NewExecutor("watch")
	defer executor.Close()
	mux := &transport.Mux{}
	ServeReaders(rpc.NewServer(mux), executor, largeAnswerSource{heldSource{executor: executor}},
		func() bool { return true })
	network := transport.NewTCP(transport.RoleWrite, nil)
	require.NoError(t, network.PinCluster(1))
	listener, err := network.Listen("127.0.0.1:0", mux)
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	source := NewGatewaySource(GatewayConfig{
		Platform: host, Executor: executor, Network: transport.NewTCP(transport.RoleWrite, nil).NewGatewayNetwork(),
		GetAddress: func() string { return listener.(interface{ Addr() net.Addr }).Addr().String() },
	})
	request := &pb.ReadChangesRequest{Group: 1, FeedId: 1, Pieces: []*pb.FeedPiece{{Span: &pb.Span{}, Position: 1}}}
	outcomes := make(chan error, 1)
	readChanges := func() error {
		executor.Submit(func() {
			source.ReadChanges(request, func(_ *pb.ReadChangesResponse, err error) { outcomes <- err })
		})
		return <-outcomes
	}
	err = readChanges()
	// A stall of the host can end a call with a timeout.
	for deadline := time.Now().Add(time.Minute); err != nil && !strings.Contains(err.Error(), "the limit is") &&
		time.Now().Before(deadline); {
		err = readChanges()
	}
	executor.Submit(source.Close)
	require.NoError(t, err)
}
