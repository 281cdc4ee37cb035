package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// StageAttachments makes a replica download and sync the files of an entry that its leader is about to propose.
var StageAttachments = rpc.Method[*pb.StageRequest, *pb.StageResponse]{
	Name: "attachment.Stage", Role: transport.RoleNode,
}
