package controller

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// locateFeed answers like lookupRoutes. Only the leader says that a feed or a group does not exist, or denies a span:
// another node may lack a new prefix of the user.
func (c *Controller) locateFeed(
	login *users.Login, request *pb.LocateFeedRequest, reply func(*pb.LocateFeedResponse, error),
) {
	snapshot := c.routes.Load()
	replica := c.process.GetOpenedReplica()
	span := request.GetSpan().Decode()
	switch {
	case span.IsEmpty():
		reply(nil, rpc.Errorf(rpc.CodeInvalidArgument, "the span %.200s is empty", span))
	case snapshot == nil || replica == nil || replica.Status().Suspect || replica.Status().Removed ||
		snapshot.version == 0:
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "catalog node %s is recovering, or has no routes yet", c.config.Name))
	default:
		response := snapshot.locateFeed(span, request.GetFeedId())
		group := keyspace.GroupID(request.GetRequiredGroup())
		status := replica.Status()
		isCurrent := status.IsLeader && snapshot.term == status.Term
		isPermitted := login.Prefixes.Covers(span)
		if !isCurrent && (!isPermitted || response.Feed == nil || snapshot.addresses[group] == nil) {
			reply(nil, rpc.NewNotLeaderError(status.LeaderAddress))
			return
		}
		if !isPermitted {
			reply(nil, api.DenySpan(login, span))
			return
		}
		for _, removed := range snapshot.removedFeeds {
			if response.Feed == nil && keyspace.PrefixSpan(removed.Prefix).Covers(span) {
				response.RemovalAgeMs = new(max(c.clock.Now()-removed.TimeMs, 0))
			}
		}
		reply(response, nil)
	}
}

func (s *routeSnapshot) locateFeed(span keyspace.Span, feedID uint64) *pb.LocateFeedResponse {
	response := &pb.LocateFeedResponse{ClusterId: s.clusterID, Feed: selectFeed(s.feeds, span, feedID)}
	if feedID == wire.MessageFeedID && version.Feeds.IsEnabled(s.clusterVersion) {
		response.Feed = &pb.Feed{Id: feedID}
	}
	for _, id := range slices.Sorted(maps.Keys(s.addresses)) {
		if id != keyspace.CatalogGroup {
			response.Groups = append(response.Groups, s.addresses[id])
		}
	}
	response.CatalogAddresses = s.getCatalogAddresses()
	var last *pb.FeedPiece
	remainingBytes := maxLookupBytes
	for route := range s.table.Overlapping(span) {
		if group := uint32(route.ServingGroup()); last == nil || last.Group != group {
			start := route.Intersect(span).Start
			if last != nil {
				last.Span.End = start
			}
			last = &pb.FeedPiece{Span: &pb.Span{Start: start, End: span.End}, Group: group}
			response.Pieces = append(response.Pieces, last)
			remainingBytes -= 2 * len(start)
		}
		if remainingBytes <= 0 || len(response.Pieces) == maxLookupLimit {
			last.Group = 0 // The reader asks again from this piece on.
			break
		}
	}
	return response
}

// selectFeed returns the feed with feedID. If that is 0, it returns the feed that keeps the events of span longest.
func selectFeed(feeds []*pb.Feed, span keyspace.Span, feedID uint64) *pb.Feed {
	matches := slices.DeleteFunc(slices.Clone(feeds), func(feed *pb.Feed) bool {
		return feed.Id != feedID && (feedID != 0 || feed.IsArchive || !keyspace.PrefixSpan(feed.Prefix).Covers(span))
	})
	if len(matches) == 0 {
		return nil
	}
	return slices.MaxFunc(matches, func(a, b *pb.Feed) int {
		return cmp.Or(cmp.Compare(a.RetentionMs, b.RetentionMs), cmp.Compare(len(a.Prefix), len(b.Prefix)))
	})
}
