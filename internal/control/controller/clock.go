package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// timeRecordInterval is how often the catalog's leader appends an entry for its time alone. A cluster that
// restarts under slow wall clocks continues from the last one, which is this close to every group's log time.
const timeRecordInterval = clusterclock.MaxSkew / 3

func (l *leader) recordTime() {
	if now := l.now(); now-max(l.timeRecordedAt, l.startedAt) >= timeRecordInterval {
		l.timeRecordedAt = now
		l.replica.Propose(replication.Proposal{Term: l.term})
	}
}

// newClock returns the process's cluster clock, and registers its metric.
func newClock(config serverconfig.Config) *clusterclock.Clock {
	clock := clusterclock.New(config.Platform, clusterclock.Catalog)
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
		c.clock.RecordEstimate(request.NodeName, request.EstimateMs, reading)
	}
	if !isMember || !c.clock.IsSet() {
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "%s does not know the cluster time", c.config.Name))
		return
	}
	reply(serverconfig.EncodeClockReading(c.clock.Read()), nil)
}

// getWallTime returns the median wall time of the catalog's voters in Unix milliseconds.
func (l *leader) getWallTime() int64 { return (l.now() + l.replica.Status().WallOffset).Milliseconds() }

func (s *operatorService) acceptClock(request *pb.AcceptClockRequest) (*pb.AcceptClockResponse, error) {
	now := s.clock.Now()
	wallTime := s.getWallTime()
	if !request.DryRun {
		s.config.Logger.Warn("setting the cluster time to the wall time", "step_ms", wallTime-now)
		s.clock.Accept(wallTime)
	}
	return &pb.AcceptClockResponse{ClusterTimeMs: now, WallTimeMs: wallTime}, nil
}
