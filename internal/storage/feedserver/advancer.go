package feedserver

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// advanceInterval is the least time between two entries that only readers need.
	advanceInterval = 10 * time.Millisecond
	// clusterStampMargin covers the entries since another group's last report. It is less than the stamps of the time
	// between two reports, so the read role cannot use it to outrun the time.
	clusterStampMargin = 50_000
)

// advancer makes an idle group commit the entries without which its watermark would hold readers back. A follower asks
// its leader. The server's executor owns it, apart from clusterStamps.
type advancer struct {
	*Server
	calls         *rpc.Client
	clusterStamps wire.StampTracker
	// goal is nil, or what requests have asked for since the last attempt began. A waiting request repeats its part.
	goal        *pb.AdvanceStampRequest
	isRunning   bool
	lastRunTime time.Duration
}

// requestAdvance may be called from any executor.
func (a *advancer) requestAdvance(request *pb.ReadChangesRequest) {
	goal := &pb.AdvanceStampRequest{Stamp: request.GetMinWatermark(), TimeMs: request.GetMinTimeMs()}
	if request.GetIsReadRole() {
		goal.ReadRoleStamp, goal.Stamp = goal.Stamp, 0
	}
	if !a.hasReached(goal) {
		a.executor.Submit(func() { a.addGoal(goal) })
	}
}

func (a *advancer) serveAdvance(goal *pb.AdvanceStampRequest, reply func(*pb.AdvanceStampResponse, error)) {
	if keyspace.GroupID(goal.GetGroup()) == a.config.Group && a.config.Log.Status().IsLeader {
		a.addGoal(goal)
	}
	reply(&pb.AdvanceStampResponse{}, nil)
}

func (a *advancer) hasReached(goal *pb.AdvanceStampRequest) bool {
	store := a.config.Store
	return wire.Stamp(max(goal.Stamp, goal.ReadRoleStamp)) <= store.Stamp() && goal.TimeMs <= store.LogTime()
}

func (a *advancer) addGoal(goal *pb.AdvanceStampRequest) {
	if _, isAccepted := wire.Stamp(goal.Stamp).Limit(a.config.Log.Now(), true); !isAccepted {
		return
	}
	a.goal = &pb.AdvanceStampRequest{
		Group:         uint32(a.config.Group),
		Stamp:         max(goal.Stamp, a.goal.GetStamp()),
		ReadRoleStamp: max(goal.ReadRoleStamp, a.goal.GetReadRoleStamp()),
		TimeMs:        max(goal.TimeMs, a.goal.GetTimeMs()),
	}
	a.scheduleRun()
}

func (a *advancer) scheduleRun() {
	if a.isRunning || a.goal == nil {
		return
	}
	a.isRunning = true
	if delay := a.lastRunTime + advanceInterval - a.config.Platform.Monotonic(); delay > 0 {
		a.executor.After(delay, a.run)
	} else {
		a.run()
	}
}

func (a *advancer) run() {
	goal := a.goal
	a.goal = nil
	finish := func() {
		a.isRunning = false
		a.scheduleRun()
	}
	status := a.config.Log.Status()
	if a.hasReached(goal) || status.LeaderAddress == "" || a.isClosed.Load() || a.config.CheckReplica() != nil {
		finish()
		return
	}
	a.lastRunTime = a.config.Platform.Monotonic()
	if status.IsLeader {
		a.config.ProposeFloor(a.getFloor(goal), func() {
			a.config.Log.AnnounceCommits()
			a.executor.Submit(finish)
		})
	} else {
		rpc.Call(a.calls, status.LeaderAddress, api.AdvanceStamp, goal, api.MaxChangesWait,
			func(*pb.AdvanceStampResponse, error) { finish() })
	}
}

// getFloor lets the read role raise the stamp as far as its requests could, or to that of another group. Its readers
// would otherwise stall after one leader's clock has been far ahead.
func (a *advancer) getFloor(goal *pb.AdvanceStampRequest) wire.Stamp {
	requested := wire.Stamp(goal.ReadRoleStamp)
	limited, _ := requested.Limit(a.config.Log.Now(), false)
	return max(wire.Stamp(goal.Stamp), limited, min(requested, a.clusterStamps.Get()+clusterStampMargin))
}
