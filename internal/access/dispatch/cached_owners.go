package dispatch

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// ListCachedOwners calls done, on the engine's executor, with pieces that cover span in key order, and the addresses of
// all known groups. A piece has the group of its cached routes, or 0 without any. Any goroutine may call it.
func (e *Engine) ListCachedOwners(span keyspace.Span, done func([]*pb.FeedPiece, []*pb.GroupAddresses)) {
	e.executor.Submit(func() {
		pieces := []*pb.FeedPiece{{Span: pb.NewSpan(span)}}
		setOwnerFrom := func(start []byte, group keyspace.GroupID) {
			switch last := pieces[len(pieces)-1]; {
			case bytes.Compare(start, last.Span.Start) <= 0:
				last.Group = uint32(group)
			case last.Group != uint32(group):
				last.Span.End = start
				pieces = append(pieces, &pb.FeedPiece{Span: &pb.Span{Start: start, End: span.End}, Group: uint32(group)})
			}
		}
		routes := e.routes.routes[e.routes.search(span.Start):]
		for index := 0; index < len(routes) && routes[index].Overlaps(span); index++ {
			route := routes[index]
			setOwnerFrom(route.Start, route.ServingGroup())
			precedesGap := index+1 == len(routes) || !bytes.Equal(route.End, routes[index+1].Start)
			if precedesGap && keyspace.CompareEnds(route.End, span.End) < 0 {
				setOwnerFrom(route.End, 0)
			}
		}
		var groups []*pb.GroupAddresses
		for _, g := range e.groupList {
			if len(g.addresses) > 0 {
				groups = append(groups, &pb.GroupAddresses{Group: uint32(g.id), Addresses: slices.Clone(g.addresses)})
			}
		}
		done(pieces, groups)
	})
}
