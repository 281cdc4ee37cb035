package api

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The limits of [PauseLog], which bound what any caller can cost a group's writes.
const (
	MaxLogPause         = 100 * time.Millisecond
	MinLogPauseInterval = 500 * time.Millisecond
	// Beyond ReadPauseBurst, the timeouts of the backup role's pauses are at most 1/ReadPauseDivisor of the time.
	ReadPauseBurst   = 2 * time.Second
	ReadPauseDivisor = 100
)

// The calls of a backup to storage nodes.
var (
	// PauseLog makes a leader stop proposing, and returns its last entry.
	PauseLog = rpc.Method[*pb.PauseLogRequest, *pb.LogPosition]{
		Name: "backup.PauseLog", Role: transport.RoleRead, Audience: rpc.ForBackups,
	}
	// MarkLog ends the pause, and commits a marker directly after that entry.
	MarkLog = rpc.Method[*pb.MarkLogRequest, *pb.MarkLogResponse]{
		Name: "backup.MarkLog", Role: transport.RoleRead, Audience: rpc.ForBackups, IsAudited: true,
	}
	// DescribePin is unavailable on a replica that does not have the pin, or not yet.
	DescribePin = rpc.Method[*pb.PinName, *pb.PinDescription]{
		Name: "backup.DescribePin", Role: transport.RoleRead, Audience: rpc.ForBackups,
	}
	// ReadPin returns one page, and is unavailable like DescribePin.
	ReadPin = rpc.Method[*pb.ReadPinRequest, *pb.PinPage]{
		Name: "backup.ReadPin", Role: transport.RoleRead, Audience: rpc.ForBackups,
	}
	// WritePart makes a replica write pages as one file of a backup, and is unavailable like DescribePin.
	WritePart = rpc.Method[*pb.WritePartRequest, *pb.WritePartResponse]{
		Name: "backup.WritePart", Role: transport.RoleRead, Audience: rpc.ForBackups,
	}
	// ReleasePin ends the attempt's pause and removes its pin, also one that is still being written.
	ReleasePin = rpc.Method[*pb.PinName, *pb.ReleasePinResponse]{
		Name: "backup.ReleasePin", Role: transport.RoleRead, Audience: rpc.ForBackups,
	}
)

// VerifyPart makes any storage node compare one file of a backup with its hash.
var VerifyPart = rpc.Method[*pb.VerifyPartRequest, *pb.VerifyPartResponse]{
	Name: "backup.VerifyPart", Role: transport.RoleAdmin,
}

// RestoreIdempotency makes a leader commit idempotency records of a backup.
var RestoreIdempotency = rpc.Method[*pb.RestoreIdempotencyRequest, *pb.RestoreIdempotencyResponse]{
	Name: "backup.RestoreIdempotency", Role: transport.RoleAdmin,
}

// The calls by which a restore or an import stores records as table files, in their order.
var (
	// BuildTables makes any replica encode the files.
	BuildTables = rpc.Method[*pb.BuildTablesRequest, *pb.BuildTablesResponse]{
		Name: "load.BuildTables", Role: transport.RoleAdmin,
	}
	// StageTables makes a leader and its voters download them.
	StageTables = rpc.Method[*pb.StageTablesRequest, *pb.StageTablesResponse]{
		Name: "load.StageTables", Role: transport.RoleAdmin,
	}
	// WithdrawLoad frees their memory on the replica that has built them.
	WithdrawLoad = rpc.Method[*pb.WithdrawLoadRequest, *pb.WithdrawLoadResponse]{
		Name: "load.WithdrawLoad", Role: transport.RoleAdmin,
	}
	// CommitTables makes a leader commit the entry that stores them.
	CommitTables = rpc.Method[*pb.CommitTablesRequest, *pb.TableLoadResult]{
		Name: "load.CommitTables", Role: transport.RoleAdmin,
	}
)
