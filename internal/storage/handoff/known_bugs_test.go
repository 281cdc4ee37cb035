package handoff_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// Two earlier leaders of group 2 have each released a piece of 4 MiB to group 3, which has no space for the third.
func TestNewLeaderCountsAPieceThatWasReleasedDuringItsImport(t *testing.T) {
	movePieces := func(importTime time.Duration) error {
		m := newMove(t, 1, 768)
		m.sendDirective()
		m.world.RunFor(importTime)
		third := newFakeGroup(t, m.world, 3)
		third.diskBytes = 10 << 20
		routes := &pb.RouteSet{
			Routes: pb.NewRoutes([]keyspace.Route{
				{ID: 8, Generation: 3, Group: 3, SourceGroup: 2, Span: keyspace.Span{End: formatKey(256)}},
				{ID: 9, Generation: 3, Group: 3, SourceGroup: 2, Span: keyspace.Span{Start: formatKey(256), End: formatKey(512)}},
				{ID: 10, Generation: 3, Group: 3, SourceGroup: 2, Span: keyspace.Span{Start: formatKey(512)}},
			}),
			Groups: append(m.directive.Routes.Groups, &pb.GroupAddresses{Group: 3, Addresses: third.addresses}),
		}
		m.target.services[0].HandleDirective(&pb.GroupDirective{RouteVersion: 3, Routes: routes, Handoffs: routes})
		m.world.RunFor(10 * time.Millisecond)
		for _, route := range routes.Routes[1:] {
			release := &pb.OwnershipCommand_Release{Release: &pb.ReleaseRequest{Route: route}}
			m.target.state, _ = m.target.state.Apply(&pb.OwnershipCommand{Step: release})
			require.Equal(t, ownership.Released, m.target.state.Find(route.Start).Phase)
		}
		third.services[0].HandleDirective(&pb.GroupDirective{RouteVersion: 3, Routes: routes, Handoffs: routes})
		m.world.RunFor(time.Minute)
		for _, spanState := range third.state.SpanStates() {
			if spanState.Phase == ownership.Importing && (fakeReplica{third, 0}).GetWritableBytes() <= 0 {
				return fmt.Errorf("an import has stopped on a full disk after %d keys", len(third.parts))
			}
		}
		return nil
	}
	require.NoError(t, movePieces(time.Minute))
	knownbug.ExpectFailure(t, "leader-change-overfills-target", "stopped on a full disk", movePieces(20*time.Millisecond))
}
