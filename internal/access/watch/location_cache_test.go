package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func TestLocationCacheNamesNoRemovedFeedLongAfterAnOutage(t *testing.T) {
	world := simworld.NewWorld(1)
	process := world.NewProcess("gateway", transport.RoleRead)
	cache := NewLocationCache(process, process.NewExecutor("watch"), nil, nil) // An answer from the cache would panic.
	request := &pb.LocateFeedRequest{Span: &pb.Span{}}
	cache.recordAnswer(request, &pb.LocateFeedResponse{Feed: &pb.Feed{Id: 2, Name: "seats"}}, nil)
	cache.recordAnswer(request, nil, rpc.Errorf(rpc.CodeUnavailable, "the catalog is down"))
	world.RunFor(time.Minute)

	callCatalog := func(_ *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error)) {
		done(&pb.LocateFeedResponse{Feed: &pb.Feed{Id: 3, Name: "seats"}}, nil)
	}
	var feedID uint64
	cache.locateFeed(request, callCatalog, func(response *pb.LocateFeedResponse, _ error) {
		feedID = response.GetFeed().GetId()
	})
	require.EqualValues(t, 3, feedID)
}
