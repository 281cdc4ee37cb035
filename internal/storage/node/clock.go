package node

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/process/lifecycle"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// exchangeClock follows the catalog's time, and repeats. A replica that has a leader follows that
// leader instead, so the catalog answers about one node of each group.
func (n *Node) exchangeClock() {
	if log := n.process.GetLog(); log != nil && !log.Status().IsLeader && log.Status().LeaderID != 0 {
		n.process.Executor.After(clusterclock.ExchangeInterval, n.exchangeClock)
		return
	}
	request := serverconfig.EncodeClockReading(n.clock.Read())
	request.NodeName = n.config.Name
	request.EstimateMs = n.clock.Now()
	request.HasAnchor = n.clock.HasAnchor()
	if log := n.process.GetLog(); log != nil {
		request.LastEntryTimeMs = log.Status().LastEntryTime
	}
	handleReply := func(reading *pb.ClockReading, err error) {
		delay := lifecycle.WaitingInterval
		if err == nil {
			n.clock.Follow(serverconfig.DecodeClockReading(reading))
			delay = clusterclock.ExchangeInterval
		}
		if !n.process.IsShuttingDown() {
			n.process.Executor.After(delay, n.exchangeClock)
		}
	}
	rpc.CallGroup(n.process.Catalog, api.ExchangeClock, request, clusterclock.ExchangeInterval, handleReply)
}

// getLogTime returns the log time that the group's next entry would have, in Unix milliseconds.
func (r *replica) getLogTime() int64 { return max(r.log.Now(), r.store.LogTime()) }

// GetClusterTime implements [handoff.Replica].
func (r *replica) GetClusterTime() int64 { return r.log.Now() }

func (r *replica) getLogTimeSkew() time.Duration {
	return time.UnixMilli(r.getLogTime()).Sub(r.node.config.Platform.WallTime())
}
