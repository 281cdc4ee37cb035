package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	locationPageSize      = 1024
	gatewayDefaultTimeout = 1500 * time.Millisecond
)

// pagedSource is a catalog that answers with locationPageSize routes, and groups without events.
type pagedSource struct {
	heldSource
	routes []*pb.FeedPiece
	// refusesFirstRoute makes the group of the first route send its readers back to the catalog.
	refusesFirstRoute  bool
	largestRequestSize int
}

// startPagedSource returns routeCount routes whose neighbours are on other groups.
func startPagedSource(routeCount, groupCount, boundSize int) (*simworld.World, *pagedSource, *Config) {
	world := simworld.NewWorld(1)
	process := world.NewProcess("gateway", transport.RoleRead)
	source := &pagedSource{heldSource: heldSource{executor: process.NewExecutor("watch")}}
	var start []byte
	for index := range routeCount {
		end := fmt.Appendf(nil, "%0*d", boundSize, index+1)
		route := &pb.FeedPiece{Span: &pb.Span{Start: start, End: end}, Group: uint32(1 + index%groupCount)}
		source.routes = append(source.routes, route)
		start = end
	}
	source.routes[routeCount-1].Span.End = nil
	config := &Config{Platform: process, Executor: source.executor, Source: source, Timeout: gatewayDefaultTimeout}
	return world, source, config
}

func (s *pagedSource) LocateFeed(request *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error)) {
	pieces := selectOverlapping(s.routes, request.GetSpan().Decode())
	if len(pieces) > locationPageSize {
		rest := &pb.FeedPiece{Span: &pb.Span{Start: pieces[locationPageSize].Span.Start}}
		pieces = append(slices.Clone(pieces[:locationPageSize]), rest)
	}
	response := &pb.LocateFeedResponse{Feed: &pb.Feed{Id: wire.MessageFeedID}, Pieces: pieces}
	s.executor.After(time.Millisecond, func() { done(response, nil) })
}

func (s *pagedSource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	s.largestRequestSize = max(s.largestRequestSize, proto.Size(request))
	response := &pb.ReadChangesResponse{}
	for _, piece := range request.Pieces {
		answer := &pb.FeedPiece{Span: piece.Span, Position: 1, Watermark: 1, Group: request.Group}
		if s.refusesFirstRoute && len(piece.Span.Start) == 0 {
			answer = &pb.FeedPiece{Span: piece.Span}
		}
		response.Pieces = append(response.Pieces, answer)
	}
	s.executor.After(time.Millisecond, func() { done(response, nil) })
}

func requireBarrierPasses(t *testing.T, world *simworld.World, config *Config, span keyspace.Span) {
	reader := StartMessageReader(config, func(*wire.Event) {}, func(err error) { require.NoError(t, err) })
	hasPassed := false
	reader.StartBarrier([]keyspace.Span{span}, func() { hasPassed = true })
	require.True(t, world.RunUntil(func() bool { return hasPassed }, gatewayDefaultTimeout))
}

func TestBarrierOfTheLastOfManyRoutesPassesWithinATimeout(t *testing.T) {
	world, source, config := startPagedSource(50_000, 2, 7)
	source.refusesFirstRoute = true
	requireBarrierPasses(t, world, config, keyspace.KeySpan([]byte("z")))
}

func TestBarrierOfAllOfManyRoutesPassesWithinATimeout(t *testing.T) {
	world, _, config := startPagedSource(50_000, 200, 7)
	requireBarrierPasses(t, world, config, keyspace.Span{})
}

func TestRequestsForPiecesWithLongBoundsFitInAFrame(t *testing.T) {
	world, source, config := startPagedSource(3000, 2, wire.MaxKeySize)
	requireBarrierPasses(t, world, config, keyspace.Span{})
	require.LessOrEqual(t, source.largestRequestSize, maxPollerBytes)
}

func TestSpanSetAgreesWithABitmap(t *testing.T) {
	const keyCount = 16
	random := rand.New(rand.NewPCG(1, 1))
	newSpan := func(start, end int) keyspace.Span {
		return keyspace.Span{Start: []byte{byte(start)}[:min(start, 1)], End: []byte{byte(end)}[:min(keyCount-end, 1)]}
	}
	var pieces []*pb.FeedPiece
	for key := range keyCount {
		pieces = append(pieces, &pb.FeedPiece{Span: pb.NewSpan(newSpan(key, key+1)), Position: uint64(key)})
	}
	for range 200 {
		var expected [keyCount]bool
		drawSpan := func(isMember bool) keyspace.Span {
			start := random.IntN(keyCount)
			end := start + 1 + random.IntN(keyCount-start)
			for key := start; key < end; key++ {
				expected[key] = isMember
			}
			return newSpan(start, end)
		}
		set := newSpanSet([]keyspace.Span{drawSpan(true), drawSpan(true), drawSpan(true)})
		for range 4 {
			set.remove(drawSpan(false))
			var actual [keyCount]bool
			for piece := range set.iterateOverlapping(pieces) {
				actual[piece.Position] = true
			}
			require.Equal(t, expected, actual)
			require.Equal(t, expected == [keyCount]bool{}, set.isEmpty())
			for key := range keyCount {
				require.Equal(t, expected[key], set.overlapsPieces(pieces[key:key+1]))
			}
		}
	}
}
