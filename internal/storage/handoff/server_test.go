package handoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// A target logs these errors.
func TestRefusalsOfASourceHoldNoKeys(t *testing.T) {
	world := simworld.NewWorld(1)
	address := newFakeGroup(t, world, 1).addresses[0]
	target := world.NewProcess("target", transport.RoleNode)
	calls := rpc.NewClient(target, target, target.NewExecutor("calls"))
	span := keyspace.Span{Start: []byte("user/alice"), End: []byte("user/bob")}
	var refusals []error
	for _, source := range []keyspace.GroupID{1, 3} {
		route := pb.NewRoute(keyspace.Route{ID: 7, Span: span, Generation: 5, Group: 2, SourceGroup: source})
		rpc.Call(calls, address, api.ReleaseSpan, &pb.ReleaseRequest{Route: route}, time.Second,
			func(_ *pb.ReleaseResponse, err error) { refusals = append(refusals, err) })
		for _, interval := range []keyspace.Span{span, {Start: []byte("user/carol")}} {
			request := &pb.ExportRequest{Route: route, Interval: pb.NewSpan(interval)}
			rpc.Call(calls, address, api.ExportSpan, request, time.Second,
				func(_ *pb.ImportCommand, err error) { refusals = append(refusals, err) })
		}
	}
	world.RunFor(2 * time.Second)
	require.Len(t, refusals, 6)
	for _, err := range refusals {
		require.ErrorContains(t, err, "route 7")
		require.NotContains(t, err.Error(), "user/")
	}
}
