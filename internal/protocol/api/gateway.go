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

// FindCursor returns the position of a SCAN cursor that the called gateway has issued.
var FindCursor = rpc.Method[*pb.FindCursorRequest, *pb.ScanPosition]{
	Name: "FindCursor", Role: transport.RoleWrite, Audience: rpc.ForServers, SucceedsAnywhere: true,
}

// AnnounceSlowPipelines tells the called gateway which Redis pipelines may be resent to it.
var AnnounceSlowPipelines = rpc.Method[*pb.SlowPipelineList, *pb.SlowPipelineListReply]{
	Name: "AnnounceSlowPipelines", Role: transport.RoleWrite, Audience: rpc.ForServers, SucceedsAnywhere: true,
}

// ClaimResend asks whether a new pipeline is the resend of one that the called gateway has announced.
var ClaimResend = rpc.Method[*pb.ResendQuery, *pb.ResendVerdict]{
	Name: "ClaimResend", Role: transport.RoleWrite, Audience: rpc.ForServers, SucceedsAnywhere: true,
}
