package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The calls of a recovery, from the catalog's leader to the storage groups. Each may be repeated.
var (
	// DescribeGroup returns the applied state of any replica, also without a leader. It changes nothing.
	DescribeGroup = rpc.Method[*pb.DescribeGroupRequest, *pb.GroupInventory]{
		Name: "recovery.Describe", Role: transport.RoleNode,
	}
	// SealGroup makes the leader freeze the group's span states and members, and returns them. It fails with
	// [rpc.CodeConflict] if the group has a later incarnation, or has installed this one.
	SealGroup = rpc.Method[*pb.SealGroupRequest, *pb.GroupInventory]{Name: "recovery.Seal", Role: transport.RoleNode}
	// InstallPlan makes the leader commit the group's part of a plan. It fails with [rpc.CodeConflict] if the group
	// has had another Seal or a forced recovery since the Seal of that plan.
	InstallPlan = rpc.Method[*pb.InstallPlanRequest, *pb.InstallPlanResponse]{
		Name: "recovery.Install", Role: transport.RoleNode,
	}
)

// The operators' calls, which the catalog's leader serves.
var (
	// RecoverCluster previews a recovery, starts it, or reports its progress.
	RecoverCluster = newOperatorMethod[*pb.RecoverClusterRequest, *pb.RecoverClusterResponse]("RecoverCluster")
	// DiscardOldCopies lets the groups delete the copies that recoveries have retained.
	DiscardOldCopies = newOperatorMethod[*pb.DiscardOldCopies, *pb.CommandResult]("DiscardOldCopies")
)
