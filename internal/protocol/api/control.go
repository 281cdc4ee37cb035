package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Methods of catalog nodes.
var (
	// LookupRoutes returns one page of routes. Any catalog node that has recovered once answers
	// from its local state, also without a leader.
	LookupRoutes = rpc.Method[*pb.LookupRoutesRequest, *pb.LookupRoutesResponse]{
		Name: "LookupRoutes", Role: transport.RoleRead, Audience: rpc.ForAnyUser,
	}
	// RegisterNode records a process and its health, and returns its assignment. The leader serves it.
	RegisterNode = rpc.Method[*pb.RegisterNodeRequest, *pb.NodeAssignment]{Name: "RegisterNode", Role: transport.RoleNode}
	// ReportGroup delivers a group leader's report. The leader serves it.
	ReportGroup = rpc.Method[*pb.GroupReport, *pb.GroupDirective]{Name: "ReportGroup", Role: transport.RoleNode}
	// FetchDirective returns the whole directive for a group's latest report. The leader serves it.
	FetchDirective = rpc.Method[*pb.FetchDirectiveRequest, *pb.GroupDirective]{
		Name: "FetchDirective", Role: transport.RoleNode,
	}
	// BootstrapCatalog creates the catalog group on an empty catalog node.
	BootstrapCatalog = newOperatorMethod[*pb.CatalogBootstrap, *pb.BootstrapCatalogResponse]("BootstrapCatalog")
)

// Methods of storage nodes.
var (
	// DirectGroup pushes a directive to a group's leader, right after a catalog commit.
	DirectGroup = rpc.Method[*pb.GroupDirective, *pb.DirectGroupResponse]{Name: "DirectGroup", Role: transport.RoleNode}
)

// Methods of both catalog nodes and storage nodes.
var (
	// DescribeProcess returns the process's local state.
	DescribeProcess = rpc.Method[*pb.DescribeProcessRequest, *pb.ProcessDescription]{
		Name: "DescribeProcess", Role: transport.RoleAdmin, SucceedsAnywhere: true,
	}
	// ForceReplica is the operator's override for a group that cannot recover by itself.
	ForceReplica = newOperatorMethod[*pb.ForceReplicaRequest, *pb.ForceReplicaResponse]("ForceReplica")
)
