package lifecycle

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// DescribeWait says why the process is not ready. Any goroutine may call it.
func (p *Process[Replica]) DescribeWait() string {
	switch log := p.GetLog(); {
	case p.isShuttingDown.Load():
		return "shutting down"
	case log != nil && log.Status().Stalled:
		return "the replica stores or applies no entries; check its disk"
	case log != nil:
		return log.Status().Wait.Reason
	case p.Directory.Identity().IsStopped:
		return stoppedReason
	case p.failureCount.Load() > 0:
		return "the replica has failed and is restarting; the log has the error"
	default:
		return "waiting for the catalog"
	}
}

func (p *Process[Replica]) declareLost(request *pb.DeclareLostRequest, reply func(*pb.DeclareLostResponse, error)) {
	log := p.GetLog()
	if log == nil {
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "node %s runs no replica", p.config.Name))
		return
	}
	names := request.Names
	for name, host := range p.Directory.Identity().MemberHosts {
		if request.Host != "" && host == request.Host {
			names = append(names, name)
		}
	}
	log.DeclareLost(names, func(isSettled bool, err error) {
		if err != nil {
			reply(nil, rpc.Errorf(rpc.CodeConflict, "%v", err))
			return
		}
		status := log.Status()
		isNamed := func(name string) bool { return slices.Contains(names, name) }
		reply(&pb.DeclareLostResponse{
			HasLeader: status.LeaderID != 0, Settled: isSettled, WaitReason: status.Wait.Reason,
			MissingNames: slices.DeleteFunc(slices.Clone(status.Wait.Names), isNamed),
		}, nil)
	})
}

var waitDescription = prometheus.NewDesc("hollowbrook_replica_waits_for_operator",
	"1 while the replica's group has no leader until the members return, or an operator runs the command.",
	[]string{"group", "members", "command"}, nil)

// waitCollector exports what a process's replica waits for, as one series.
type waitCollector struct{ getLog func() *replication.Replica }

func (waitCollector) Describe(output chan<- *prometheus.Desc) { output <- waitDescription }

func (c waitCollector) Collect(output chan<- prometheus.Metric) {
	log := c.getLog()
	if log == nil {
		return
	}
	status := log.Status()
	value := 0.0
	if status.Wait.NeedsOperator() {
		value = 1
	}
	output <- prometheus.MustNewConstMetric(waitDescription, prometheus.GaugeValue, value,
		fmt.Sprint(status.Group), strings.Join(status.Wait.Names, " "), status.Wait.Command)
}
