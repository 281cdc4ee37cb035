package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// DocumentMethod is a query that returns a JSON document of package admin.
type DocumentMethod = rpc.Method[*pb.AdminQuery, *pb.AdminDocument]

// Queries that the catalog's leader answers after a quorum has confirmed its term.
var (
	GetStatus         = DocumentMethod{Name: "GetStatus", Role: transport.RoleRead}
	GetOverview       = DocumentMethod{Name: "GetOverview", Role: transport.RoleRead}
	ExplainKey        = DocumentMethod{Name: "ExplainKey", Role: transport.RoleRead}
	ListHandoffs      = DocumentMethod{Name: "ListHandoffs", Role: transport.RoleRead}
	CheckSafeToStop   = DocumentMethod{Name: "CheckSafeToStop", Role: transport.RoleRead}
	ListRoutes        = rpc.Method[*pb.ListRoutesRequest, *pb.ListRoutesResponse]{Name: "ListRoutes", Role: transport.RoleRead}
	ListVersions      = rpc.Method[*pb.ListVersionsRequest, *pb.ListVersionsResponse]{Name: "ListVersions", Role: transport.RoleRead}
	ListDecisions     = rpc.Method[*pb.ListDecisionsRequest, *pb.ListDecisionsResponse]{Name: "ListDecisions", Role: transport.RoleRead}
	GetChangeProgress = rpc.Method[*pb.GetChangeProgressRequest, *pb.ChangeProgress]{Name: "GetChangeProgress", Role: transport.RoleRead}
)

// Changes that the catalog's leader commits. A repeat with the same request ID has no effect.
var (
	ChangeManually = rpc.Method[*pb.ManualChangeRequest, *pb.ManualChangeResponse]{Name: "ChangeManually", Role: transport.RoleAdmin}
	UpdateSettings = rpc.Method[*pb.UpdateSettingsRequest, *pb.CommandResult]{Name: "UpdateSettings", Role: transport.RoleAdmin}
	AddGroups      = rpc.Method[*pb.AddGroupsRequest, *pb.CommandResult]{Name: "AddGroups", Role: transport.RoleAdmin}
	DrainGroup     = rpc.Method[*pb.DrainGroupRequest, *pb.CommandResult]{Name: "DrainGroup", Role: transport.RoleAdmin}
	ReplaceNode    = rpc.Method[*pb.ReplaceNodeRequest, *pb.CommandResult]{Name: "ReplaceNode", Role: transport.RoleAdmin}
	DrainHost      = rpc.Method[*pb.DrainHostRequest, *pb.CommandResult]{Name: "DrainHost", Role: transport.RoleAdmin}
	RemoveNode     = rpc.Method[*pb.RemoveNodeRequest, *pb.CommandResult]{Name: "RemoveNode", Role: transport.RoleAdmin}
)

// TransferLeadership asks the leader of a group, which may be the catalog, to hand over.
var TransferLeadership = rpc.Method[*pb.TransferLeadershipRequest, *pb.TransferLeadershipResponse]{Name: "TransferLeadership", Role: transport.RoleAdmin}
