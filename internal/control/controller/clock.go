package controller

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// timeRecordInterval is how often the catalog's leader appends an entry for its time alone. A cluster that
// restarts under slow wall clocks continues from the last one, which is this close to every group's log time.
const timeRecordInterval = clusterclock.MaxSkew / 3

// timeKeeper records the cluster time in the log, and sets it to the wall time for an operator.
type timeKeeper struct {
	*catalogTerm
	groups *groupMonitor
	clock  *clusterclock.Clock

	timeRecordedAt time.Duration
}

// recordTime also appends an entry at the start of a term, so that a reboot does not count an earlier outage again.
func (k *timeKeeper) recordTime() {
	if now := k.now(); k.timeRecordedAt == 0 || now-k.timeRecordedAt >= timeRecordInterval {
		k.timeRecordedAt = now
		k.replica.Propose(replication.Proposal{Term: k.term})
	}
}

// newClock returns the process's cluster clock, and registers its metric.
func newClock(config serverconfig.Config) *clusterclock.Clock {
	clock := clusterclock.New(config.Platform, clusterclock.Catalog)
	clock.SetMaxUnattendedOutage(config.MaxUnattendedOutage)
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "log_time_skew_seconds", Help: "The cluster time minus this machine's wall time.",
	}, func() float64 { return clock.GetSkew().Seconds() })
	return clock
}

// exchangeClock runs on the lookup executor, so that a reading never waits for the scheduler.
func (c *Controller) exchangeClock(request *pb.ClockReading, reply func(*pb.ClockReading, error)) {
	isMember := c.process.GetOpenedReplica() != nil
	if isMember {
		reading := serverconfig.DecodeClockReading(request)
		c.clock.Observe(reading)
		c.clock.RecordEstimate(request.NodeName, request.EstimateMs, reading, request.HasAnchor)
		c.clock.RecordLastEntryTime(request.NodeName, request.LastEntryTimeMs)
	}
	if !isMember || !c.clock.IsSet() {
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "%s does not know the cluster time", c.config.Name))
		return
	}
	reply(serverconfig.EncodeClockReading(c.clock.Read()), nil)
}

// acceptClock needs a leader, unless the catalog cannot elect one until its wall clocks are accepted.
func (c *Controller) acceptClock(request *pb.AcceptClockRequest, reply func(*pb.AcceptClockResponse, error)) {
	if log := c.process.GetLog(); log != nil && !c.clock.IsSet() {
		if status := log.Status(); status.Wait.Command == replication.AcceptClockCommand {
			reply(c.acceptOutage(request, status), nil)
			return
		}
	}
	if c.leader == nil || !c.leader.isInitialized() {
		reply(nil, c.describeMissingLeader())
		return
	}
	l := c.leader
	l.runAfterGroupReports(func() {
		l.confirmTerm(func(err error) {
			if err != nil {
				reply(nil, convertError(err))
				return
			}
			response, err := l.timeKeeper.acceptJump(request)
			if err != nil || request.DryRun {
				reply(response, err)
				return
			}
			// A reboot continues from the last entry's time at least, which would undo a step back.
			confirmRecord := func(_ *pb.CommandResult, err error) { reply(response, convertError(err)) }
			l.replica.Propose(replication.Proposal{Tag: resultFunc(confirmRecord), Term: l.term})
		})
	})
}

// acceptOutage starts an ordinary timeline, so that an older one of processes that are cut off still supersedes it.
func (c *Controller) acceptOutage(request *pb.AcceptClockRequest, status *replication.Status) *pb.AcceptClockResponse {
	wallTime := (c.config.Platform.Monotonic() + status.WallOffset).Milliseconds()
	if !request.DryRun {
		c.config.Logger.Warn("accepting the wall time after an outage", "step_ms", wallTime-status.LastEntryTime)
		c.clock.Start(max(wallTime, status.LastEntryTime)) // A step back needs the checks of acceptJump.
	}
	return &pb.AcceptClockResponse{ClusterTimeMs: status.LastEntryTime, WallTimeMs: wallTime, AwaitsAcceptance: true}
}

func (k *timeKeeper) acceptJump(request *pb.AcceptClockRequest) (*pb.AcceptClockResponse, error) {
	now := k.clock.Now()
	wallTime := k.getWallTime()
	response := &pb.AcceptClockResponse{ClusterTimeMs: now, WallTimeMs: wallTime}
	if request.DryRun {
		return response, nil
	}
	if ids := k.listLaggingGroups(now, wallTime); len(ids) > 0 && !request.AllowLaggingGroups {
		return nil, rpc.Errorf(rpc.CodeConflict, "the groups %v have not reached the cluster time, so after a step back "+
			"they would share no transaction or move with the others for %s; start them, which expires their keys by the "+
			"cluster time, and repeat the command, or keep those keys with --allow-lagging-groups",
			ids, (time.Duration(now-wallTime) * time.Millisecond).Round(time.Second))
	}
	k.config.Logger.Warn("setting the cluster time to the wall time", "step_ms", wallTime-now)
	response.WallTimeMs = k.clock.Accept(wallTime)
	return response, nil
}

// listLaggingGroups returns the groups whose log time a step from now to wallTime may leave over
// [clusterclock.MaxGroupLag] behind another group's. Log time never decreases.
func (k *timeKeeper) listLaggingGroups(now, wallTime int64) (ids []uint32) {
	for _, record := range k.view.ListGroups() {
		logTime := k.groups.getRecentReport(keyspace.GroupID(record.Id)).GetLogTimeMs()
		if now-max(logTime, wallTime) > clusterclock.MaxGroupLag.Milliseconds() {
			ids = append(ids, record.Id)
		}
	}
	return ids
}
