package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// ExchangeClock gives a catalog node the caller's cluster time, and returns the node's own. Any
// member of the catalog that knows that time answers.
var ExchangeClock = rpc.Method[*pb.ClockReading, *pb.ClockReading]{Name: "ExchangeClock", Role: transport.RoleNode}

// AcceptClock makes the catalog's leader set the cluster time to its voters' median wall time. A member
// of a catalog that waits for that answers without a leader.
var AcceptClock = newOperatorMethod[*pb.AcceptClockRequest, *pb.AcceptClockResponse]("AcceptClock")
