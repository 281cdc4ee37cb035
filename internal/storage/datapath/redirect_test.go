package datapath

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	stalePieceCount   = 60
	staleChannelCount = 20
	staleRequestCount = 300
)

// newStaleFrame cuts the route of a new leader into pieces. It returns a gateway's frame that still uses the
// old route: requests of one operation, from several channels.
func newStaleFrame(t testing.TB) (l *leader, frame []byte) {
	l = newOwner(t)
	getKey := func(index int) []byte { return fmt.Appendf(nil, "event/0001/seat/%06d", index) }
	pieces := make([]keyspace.Route, stalePieceCount)
	for index := range pieces {
		span := keyspace.Span{Start: getKey(index), End: getKey(index + 1)}
		pieces[index] = keyspace.Route{Span: span, ID: keyspace.RouteID(2 + index), Generation: 2, Group: 1}
	}
	pieces[0].Start = nil
	pieces[stalePieceCount-1].End = nil
	l.applyRoutes(pieces...)
	for index := range staleRequestCount {
		request := l.newRequest(uint64(index), uint64(index+1), newPut(string(getKey(index%stalePieceCount)), "v"))
		request.Channel = uint32(index * staleChannelCount / staleRequestCount)
		frame = request.Append(frame)
	}
	return l, frame
}

func TestEachChannelGetsTheNewRoutesOnceInEachFrame(t *testing.T) {
	l, frame := newStaleFrame(t)
	for range 2 {
		conn := &capturingConn{}
		require.NoError(t, l.server.HandleFrame(conn, transport.KindData, frame))
		require.Len(t, conn.decodeStatuses(t), staleRequestCount)
		routeCounts := map[uint32]int{}
		for _, sent := range conn.frames {
			for _, response := range decodeResponses(t, sent) {
				var routes pb.RouteSet
				require.NoError(t, proto.Unmarshal(response.Routes, &routes))
				routeCounts[response.Channel] += len(routes.GetRoutes())
				require.Equal(t, stalePieceCount, routeCounts[response.Channel], "the first response has them all")
			}
		}
		require.Len(t, routeCounts, staleChannelCount)
	}
}

func TestRecipientGetsTheNeighborsOfACutOnceAndItsOwnRouteAlways(t *testing.T) {
	l, _ := newStaleFrame(t)
	conn := &capturingConn{}
	countRoutes := func(channel uint32) int {
		request := l.newRequest(1, 1, newPut("event/0001/seat/000030", "v"))
		request.Channel = channel
		conn.frames = nil
		require.NoError(t, l.server.HandleFrame(conn, transport.KindData, request.Append(nil)))
		var routes pb.RouteSet
		require.NoError(t, proto.Unmarshal(decodeResponses(t, conn.frames[0])[0].Routes, &routes))
		return len(routes.GetRoutes())
	}
	require.Equal(t, stalePieceCount, countRoutes(1))
	require.Equal(t, 1, countRoutes(1))
	require.Equal(t, 1, countRoutes(1+wire.ChannelRecipientMask+1), "a later frame of the same engine")
	require.Equal(t, stalePieceCount, countRoutes(2))
	l.world.RunFor(neighborRetention)
	require.Equal(t, stalePieceCount, countRoutes(1))
}

func TestRedirectOfAReleasedPieceHasTheOtherReleasedOnes(t *testing.T) {
	const pieceCount = 16
	l := newOwner(t)
	getKey := func(index int) []byte { return fmt.Appendf(nil, "seat/%02d", index) }
	pieces := make([]keyspace.Route, pieceCount)
	for index := range pieces {
		span := keyspace.Span{Start: getKey(index), End: getKey(index + 1)}
		pieces[index] = keyspace.Route{Span: span, ID: keyspace.RouteID(2 + index), Generation: 2, Group: 2, SourceGroup: 1}
	}
	l.applyRoutes(pieces...)
	c := l.connect("client", transport.RoleWrite)
	var routeCounts []int
	for _, piece := range pieces {
		l.release(piece)
		c.send(2, newGet(string(getKey(0))))
		var routes pb.RouteSet
		require.NoError(t, proto.Unmarshal(c.lastResponse.Routes, &routes))
		for _, route := range pb.DecodeRoutes(routes.GetRoutes()) {
			require.False(t, route.IsMoving())
		}
		routeCounts = append(routeCounts, len(routes.GetRoutes()))
	}
	require.Equal(t, []int{1, 2, 1, 4, 1, 1, 1, 8, 1, 1, 1, 12, 1, 1, 1, 16}, routeCounts)
}

func TestRepeatedRedirectOfOneConnectionRepeatsItsRoutes(t *testing.T) {
	l, _ := newStaleFrame(t)
	c := l.connect("client", transport.RoleWrite)
	for range 2 {
		c.run(newGet("a"))
		require.NotEmpty(t, c.lastResponse.Routes)
	}
}

func TestRequestsThatARouteLeavesAfterTheirAdmissionShareFrames(t *testing.T) {
	l := newOwner(t)
	conn := &capturingConn{}
	var frame []byte
	for index := range uint64(100) {
		frame = l.newRequest(index, 2*index+1, newPut("a", "1"), newGet("b")).Append(frame)
	}
	require.NoError(t, l.server.HandleFrame(conn, transport.KindData, frame))
	l.release(movingRoute)
	l.serve()
	require.Len(t, conn.decodeStatuses(t), 200)
	require.EqualValues(t, 200, l.server.GetStats().Refused[wire.StatusRedirect])
	require.Len(t, conn.frames, 2, "one frame for the entry, and one for the round")
}

// BenchmarkStaleFrame measures a frame whose requests are all redirected.
func BenchmarkStaleFrame(b *testing.B) {
	l, frame := newStaleFrame(b)
	conn := &capturingConn{}
	for b.Loop() {
		conn.frames = nil
		require.NoError(b, l.server.HandleFrame(conn, transport.KindData, frame))
	}
}

func TestRedirectShowsNoBoundOutsideAUsersPrefixes(t *testing.T) {
	l, _ := newStaleFrame(t)
	unlimited := l.connect("unlimited", transport.RoleWrite)
	prefixes := [][]byte{[]byte("a"), []byte("event/0001/seat/00001"), []byte("f")}
	limited := l.connectAs(&pb.User{Role: pb.User_WRITE, Prefixes: prefixes})
	listSpans := func(c *client) (spans []keyspace.Span) {
		require.Equal(t, wire.StatusRedirect, c.run(newGet("a")).Status)
		var routes pb.RouteSet
		require.NoError(t, proto.Unmarshal(c.lastResponse.Routes, &routes))
		for _, route := range pb.DecodeRoutes(routes.GetRoutes()) {
			spans = append(spans, route.Span)
		}
		return spans
	}
	spans := listSpans(limited)
	require.Len(t, spans, 13, "a, f, ten pieces, and the keys of the second prefix before its first piece")
	require.Equal(t, keyspace.PrefixSpan([]byte("a")), spans[0])
	for _, span := range spans {
		require.True(t, users.Prefixes(prefixes).Covers(span), span)
	}
	require.Len(t, listSpans(unlimited), stalePieceCount)
}
