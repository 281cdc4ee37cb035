package api

import (
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// DocumentMethod is a query that returns a JSON document of package admin.
type DocumentMethod = rpc.Method[*pb.AdminQuery, *pb.AdminDocument]

// Queries that the catalog's leader answers after a quorum has confirmed its term.
var (
	GetStatus       = DocumentMethod{Name: "GetStatus", Role: transport.RoleRead}
	ExplainKey      = DocumentMethod{Name: "ExplainKey", Role: transport.RoleRead}
	ListHandoffs    = DocumentMethod{Name: "ListHandoffs", Role: transport.RoleRead}
	CheckSafeToStop = DocumentMethod{Name: "CheckSafeToStop", Role: transport.RoleRead}
	ListRoutes      = rpc.Method[*pb.ListRoutesRequest, *pb.ListRoutesResponse]{
		Name: "ListRoutes", Role: transport.RoleRead,
	}
	ListVersions = rpc.Method[*pb.ListVersionsRequest, *pb.ListVersionsResponse]{
		Name: "ListVersions", Role: transport.RoleRead,
	}
	ListDecisions = rpc.Method[*pb.ListDecisionsRequest, *pb.ListDecisionsResponse]{
		Name: "ListDecisions", Role: transport.RoleRead,
	}
	GetChangeProgress = rpc.Method[*pb.GetChangeProgressRequest, *pb.ChangeProgress]{
		Name: "GetChangeProgress", Role: transport.RoleRead,
	}
)

// PlacePieces selects groups for the pieces of a later ChangeManually.
var PlacePieces = rpc.Method[*pb.PlacePiecesRequest, *pb.PlacePiecesResponse]{
	Name: "PlacePieces", Role: transport.RoleAdmin,
}

// Changes that the catalog's leader commits. A repeat with the same request ID has no effect.
var (
	ChangeManually = newOperatorMethod[*pb.ManualChangeRequest, *pb.ManualChangeResponse]("ChangeManually")
	UpdateSettings = newOperatorMethod[*pb.UpdateSettingsRequest, *pb.CommandResult]("UpdateSettings")
	AddGroups      = newOperatorMethod[*pb.AddGroupsRequest, *pb.CommandResult]("AddGroups")
	DrainGroup     = newOperatorMethod[*pb.DrainGroupRequest, *pb.CommandResult]("DrainGroup")
	ReplaceNode    = newOperatorMethod[*pb.ReplaceNodeRequest, *pb.CommandResult]("ReplaceNode")
	DrainHost      = newOperatorMethod[*pb.DrainHostRequest, *pb.CommandResult]("DrainHost")
	RemoveNode     = newOperatorMethod[*pb.RemoveNodeRequest, *pb.CommandResult]("RemoveNode")
)

// TransferLeadership asks the leader of a group, which may be the catalog, to hand over.
var TransferLeadership = newOperatorMethod[*pb.TransferLeadershipRequest, *pb.TransferLeadershipResponse](
	"TransferLeadership")

// ReportProgress is the call of an archive or a standby. It is not logged, because a standby makes several a second.
var ReportProgress = rpc.Method[*pb.ReportProgressRequest, *pb.CommandResult]{
	Name: "ReportProgress", Role: transport.RoleAdmin,
}

// newOperatorMethod returns a method that needs the admin role, and whose calls are logged.
func newOperatorMethod[Request, Response proto.Message](name string) rpc.Method[Request, Response] {
	return rpc.Method[Request, Response]{Name: name, Role: transport.RoleAdmin, IsAudited: true}
}
