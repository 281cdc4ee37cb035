package api

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// MaxChangesWait is the time after which a replica answers [ReadChanges] without events.
	MaxChangesWait = 500 * time.Millisecond
	// MaxPendingChangesCount bounds the waiting [ReadChanges] calls of one server, which leaves capacity for others.
	MaxPendingChangesCount = 4096
)

// The calls of the readers of feeds. A gateway serves the first two as well, by passing them on.
var (
	// LocateFeed is served by any catalog node that knows the feed. A storage node names a catalog node instead.
	LocateFeed = rpc.Method[*pb.LocateFeedRequest, *pb.LocateFeedResponse]{
		Name: "feed.Locate", Role: transport.RoleRead, Audience: rpc.ForAnyUser,
	}
	// ReadChanges is a long poll of any replica of a storage group.
	ReadChanges = rpc.Method[*pb.ReadChangesRequest, *pb.ReadChangesResponse]{
		Name: "feed.ReadChanges", Role: transport.RoleRead, Audience: rpc.ForAnyUser, IsUnmetered: true,
	}
	// AdvanceStamp is a follower's call to its leader.
	AdvanceStamp = rpc.Method[*pb.AdvanceStampRequest, *pb.AdvanceStampResponse]{
		Name: "feed.AdvanceStamp", Role: transport.RoleNode,
	}
)

// DescribeSubscriptions is a gateway's call to another.
var DescribeSubscriptions = rpc.Method[*pb.DescribeSubscriptionsRequest, *pb.DescribeSubscriptionsResponse]{
	Name: "DescribeSubscriptions", Role: transport.RoleWrite, Audience: rpc.ForServers, SucceedsAnywhere: true,
}

// AuthorizeChanges validates the spans of request, and decides whether login may read them. Nodes and
// gateways pass every [ReadChanges] through it, and no other call returns events.
func AuthorizeChanges(login *users.Login, request *pb.ReadChangesRequest) error {
	if len(request.GetPieces()) == 0 {
		return rpc.Errorf(rpc.CodeInvalidArgument, "the request for changes has no piece")
	}
	var previousEnd []byte
	for index, piece := range request.GetPieces() {
		span := piece.GetSpan().Decode()
		if span.IsEmpty() || index > 0 && (len(previousEnd) == 0 || bytes.Compare(span.Start, previousEnd) < 0) {
			return rpc.Errorf(rpc.CodeInvalidArgument, "the span of piece %d, %.200s, is empty or out of order", index, span)
		}
		if !login.Prefixes.Covers(span) {
			return DenySpan(login, span)
		}
		previousEnd = span.End
	}
	request.IsReadRole = request.IsReadRole || !login.CanWrite()
	request.LacksBackupRole = request.LacksBackupRole || !login.CanBackUp
	return nil
}

// DenySpan counts a call for span, which the prefixes of login do not cover, and returns its error.
func DenySpan(login *users.Login, span keyspace.Span) error {
	login.CountDenied()
	return rpc.Errorf(rpc.CodePermissionDenied, "the span %.200s is not within one prefix of user %s", span, login.Name)
}

// ErrOutdatedUsers is [wire.StatusOutdatedUsers] for [ReadChanges].
var ErrOutdatedUsers = rpc.Errorf(rpc.CodeUnavailable, "the replica has newer users than the gateway")

// GetUsersVersions returns the versions that request states, or nil.
func GetUsersVersions(request *pb.ReadChangesRequest) *wire.UsersVersions {
	if versions := request.GetUsersVersions(); versions != nil {
		return &wire.UsersVersions{Authorized: versions.Authorized, Known: versions.Known}
	}
	return nil
}

// NeedsLeader reports whether request asks for the current state of a span, which needs a quorum round.
func NeedsLeader(request *pb.ReadChangesRequest) bool {
	return request.GetIsLinearizable() ||
		slices.ContainsFunc(request.GetPieces(), func(piece *pb.FeedPiece) bool { return piece.GetPosition() == 0 })
}
