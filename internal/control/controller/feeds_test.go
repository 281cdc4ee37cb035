package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A guess would send all remaining pieces to one group, which sends most of them back.
func TestTruncatedLocationNamesNoGroupForItsRest(t *testing.T) {
	var routes []keyspace.Route
	for index := range 2 * maxLookupLimit {
		span := keyspace.Span{Start: fmt.Appendf(nil, "%04d", index), End: fmt.Appendf(nil, "%04d", index+1)}
		routes = append(routes, keyspace.Route{Span: span, Group: keyspace.GroupID(1 + index%2), Generation: 1})
	}
	snapshot := &routeSnapshot{table: keyspace.NewTable(routes...)}
	span := keyspace.Span{Start: routes[0].Start, End: routes[len(routes)-1].End}
	pieces := snapshot.locateFeed(span, wire.MessageFeedID).Pieces
	require.Len(t, pieces, maxLookupLimit)
	require.NotZero(t, pieces[len(pieces)-2].Group)
	require.Zero(t, pieces[len(pieces)-1].Group)
	require.Equal(t, span.End, pieces[len(pieces)-1].Span.End)
}
