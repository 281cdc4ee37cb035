package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Methods of catalog nodes for gateways. Like [LookupRoutes], each node answers from its local state.
var (
	// RegisterGateway records that a gateway is alive, on the node that receives the call.
	RegisterGateway = rpc.Method[*pb.RegisterGatewayRequest, *pb.GatewayList]{
		Name: "RegisterGateway", Role: transport.RoleWrite, Audience: rpc.ForServers,
	}
	// ListGateways returns the live gateways, and what a client needs to decide whether to use one.
	ListGateways = rpc.Method[*pb.ListGatewaysRequest, *pb.GatewayList]{
		Name: "ListGateways", Role: transport.RoleRead, Audience: rpc.ForAnyUser,
	}
)

// ReadUsers returns users to another node. The catalog's leader answers by a linearizable read, and a storage node
// with the table that it enforces.
var ReadUsers = rpc.Method[*pb.ReadUsersRequest, *pb.UserDirective]{
	Name: "ReadUsers", Role: transport.RoleNode, Audience: rpc.ForServers,
}

// FindCursor returns the position of a SCAN cursor that the called gateway has issued.
var FindCursor = rpc.Method[*pb.FindCursorRequest, *pb.ScanPosition]{
	Name: "FindCursor", Role: transport.RoleWrite, Audience: rpc.ForServers, SucceedsAnywhere: true,
}
