package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Preparation describes a span that is about to become hot.
type Preparation struct {
	Span       keyspace.Span
	GroupCount int
	Until      time.Time
	// SampleKeys holds keys that represent the expected load, such as the span's stored keys. The cuts are
	// their quantiles. With fewer than GroupCount, the span's bounds must show the form of its keys.
	SampleKeys [][]byte
}

// Prepare cuts a span into GroupCount pieces, puts each on another of the groups with the least load and the
// fewest pinned routes, and pins them against merging. It waits for the handoffs.
func (c *Client) Prepare(ctx context.Context, preparation Preparation) (documents.Change, error) {
	span := preparation.Span
	count := preparation.GroupCount
	status, err := c.GetStatus(ctx)
	if err != nil {
		return documents.Change{}, err
	}
	if limit := status.CountServingGroups(); count < 1 || count > limit {
		return documents.Change{}, fmt.Errorf(
			"the group count is %d, but it must be from 1 to %d, the number of active groups with a leader", count, limit)
	}
	starts, err := divideSpan(span, count, preparation.SampleKeys)
	if err != nil {
		return documents.Change{}, err
	}
	request := &pb.PlacePiecesRequest{Span: pb.NewSpan(span), Count: uint32(count), Hot: true, Starts: starts}
	groups, err := c.placePieces(ctx, request)
	if err != nil {
		return documents.Change{}, err
	}
	routes, _, err := c.ListRoutes(ctx, 0)
	if err != nil {
		return documents.Change{}, err
	}
	cuts := assignPieces(keyspace.NewTable(routes...), span, starts, groups)
	for index := range cuts {
		cuts[index].PinnedUntil = preparation.Until
	}
	if len(span.End) > 0 {
		cuts = append(cuts, Cut{Key: span.End, IsTemporary: true})
	}
	return c.Split(ctx, cuts)
}

// assignPieces returns a cut at each of starts, and at each existing boundary in span so that the route after
// it follows the piece that contains it. A piece that is on one of groups stays there, if it is the first.
func assignPieces(routes keyspace.Table, span keyspace.Span, starts [][]byte, groups []keyspace.GroupID) []Cut {
	cuts := make([]Cut, len(starts))
	for index, start := range starts {
		cuts[index].Key = start
		route, _ := routes.Find(start)
		if position := slices.Index(groups, route.Group); position >= 0 {
			cuts[index].Group = route.Group
			groups = slices.Delete(groups, position, position+1)
		}
	}
	for index := range cuts {
		if cuts[index].Group == 0 {
			cuts[index].Group = groups[0]
			groups = groups[1:]
		}
	}
	for route := range routes.Overlapping(span) {
		if index, found := slices.BinarySearchFunc(starts, route.Start, bytes.Compare); !found && index > 0 {
			cuts = append(cuts, Cut{Key: route.Start, Group: cuts[index-1].Group})
		}
	}
	return cuts
}

// PlaceData returns a group for each of count pieces of span that are about to receive pieceBytes each.
func (c *Client) PlaceData(
	ctx context.Context, span keyspace.Span, count int, pieceBytes int64,
) ([]keyspace.GroupID, error) {
	request := &pb.PlacePiecesRequest{Span: pb.NewSpan(span), Count: uint32(count), PieceBytes: uint64(pieceBytes)}
	return c.placePieces(ctx, request)
}

func (c *Client) placePieces(ctx context.Context, request *pb.PlacePiecesRequest) ([]keyspace.GroupID, error) {
	response, err := callCatalog(ctx, c, api.PlacePieces, request)
	var groups []keyspace.GroupID
	for _, id := range response.GetGroups() {
		groups = append(groups, keyspace.GroupID(id))
	}
	return groups, err
}
