package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The calls from a group's leader to its replicas that compare their data.
var (
	// GetDigest returns the replica's digest of a round, if that is the last one that it has read.
	GetDigest = rpc.Method[*pb.GetDigestRequest, *pb.Digest]{Name: "scrub.GetDigest", Role: transport.RoleNode}
	// RejectDigest makes the replica stop serving and start again empty, unless it has done so since the digest.
	RejectDigest = rpc.Method[*pb.RejectDigestRequest, *pb.RejectDigestResponse]{
		Name: "scrub.RejectDigest", Role: transport.RoleNode,
	}
)
