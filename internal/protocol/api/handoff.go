package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The calls from the target of a handoff to its source.
var (
	// ReleaseSpan makes the source's leader commit the fence.
	ReleaseSpan = rpc.Method[*pb.ReleaseRequest, *pb.ReleaseResponse]{Name: "handoff.Release", Role: transport.RoleNode}
	// ExportSpan reads an interval from any replica that has applied the fence.
	ExportSpan = rpc.Method[*pb.ExportRequest, *pb.ImportCommand]{Name: "handoff.Export", Role: transport.RoleNode}
	// ExportTables is ExportSpan into table files, which the replica publishes until WithdrawTables.
	ExportTables = rpc.Method[*pb.ExportRequest, *pb.TableExport]{Name: "handoff.ExportTables", Role: transport.RoleNode}
	// WithdrawTables frees the memory of a result of ExportTables.
	WithdrawTables = rpc.Method[*pb.WithdrawRequest, *pb.WithdrawResponse]{
		Name: "handoff.WithdrawTables", Role: transport.RoleNode,
	}
	// DeleteSpan makes the source's leader delete a span that the target has imported completely.
	DeleteSpan = rpc.Method[*pb.Route, *pb.DeleteResponse]{Name: "handoff.Delete", Role: transport.RoleNode}
)
