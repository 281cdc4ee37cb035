package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// RaiseRevision makes every revision that a storage group issues afterwards exceed the given one.
var RaiseRevision = rpc.Method[*pb.RaiseRevisionRequest, *pb.RaiseRevisionResponse]{
	Name: "RaiseRevision", Role: transport.RoleAdmin,
}
