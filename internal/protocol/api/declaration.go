package api

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"

// DeclareLost makes the replica of a catalog node or storage node stop waiting for lost members.
var DeclareLost = newOperatorMethod[*pb.DeclareLostRequest, *pb.DeclareLostResponse]("DeclareLost")
