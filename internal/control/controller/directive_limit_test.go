package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A push follows the last report, but can reach a later leader. One of release 0.3.0 would apply an empty route update.
func TestDirectiveKeepsItsRoutesWhileALeaderMayBeUnableToFetchThem(t *testing.T) {
	for _, clusterVersion := range []uint32{version.Cluster4, version.Cluster5} {
		directive := &pb.GroupDirective{
			Settings: &pb.ClusterSettings{ClusterVersion: clusterVersion},
			Routes:   &pb.RouteSet{Routes: []*pb.Route{{Start: make([]byte, maxSmallRouteBytes)}}},
		}
		limited := limitDirective(directive, &pb.GroupReport{NeedsSmallDirectives: true})
		require.Equal(t, version.FetchedDirectives.IsEnabled(clusterVersion), limited.OmitsRoutes)
	}
}
