package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// DeclareLost makes the replica of a catalog node or storage node stop waiting for lost members.
var DeclareLost = rpc.Method[*pb.DeclareLostRequest, *pb.DeclareLostResponse]{
	Name: "DeclareLost", Role: transport.RoleAdmin,
}
