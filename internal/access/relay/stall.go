package relay

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	// After maxStalledCheckCount checks without a result, which outlast an election, a gateway counts as stalled.
	maxStalledCheckCount = int(timing.MaxHeartbeatAge / checkInterval)
	// unlistedRedialDelay is how much longer a stalled gateway is avoided while the catalog does not list it.
	unlistedRedialDelay = 5 * time.Minute
)

var (
	errStalled  = errors.New("the gateway answers, but gets no results from the cluster")
	errIsolated = errors.New("the gateway is cut off from the cluster")
)

// leaderlessPeriod is the latest time span in which a gateway's calls kept failing for lack of a leader.
type leaderlessPeriod struct{ startTime, endTime time.Duration }

// recordFailure notes that an attempt that was sent at sendTime has failed with cause.
func (p *leaderlessPeriod) recordFailure(cause error, sendTime, now time.Duration) {
	if !strings.Contains(cause.Error(), dispatch.NoLeaderMessage) {
		return
	}
	if p.endTime == 0 || sendTime > p.endTime+timing.MaxHeartbeatAge {
		p.startTime = sendTime
	}
	p.endTime = now
}

// isStalled reports whether the gateway gets no results from any group, or has long reached no leader of one.
func (l *link) isStalled(now time.Duration) bool {
	period := l.leaderless
	isLeaderless := period.endTime-period.startTime >= timing.MaxHeartbeatAge && now-period.endTime < reviewInterval
	return isLeaderless || l.stalledCheckCount >= maxStalledCheckCount
}

// leaveStalledLink moves away from a gateway that may be cut off from the cluster. The calls' group may be down
// instead. So writes stay with a gateway that the catalog still hears, which alone can report them as not applied.
func (s *pathSelector) leaveStalledLink(l *link, now time.Duration) {
	c := s.client
	d := &s.directory
	d.refreshSoon(now)
	d.requestListIfDue(now)
	if !d.wasListed(l.address) && l.resultTime != 0 && now-l.resultTime < timing.MaxHeartbeatAge/2 {
		l.isExemptFromListing = true
	}
	if d.isUnlisted(l.address) && !l.isExemptFromListing {
		s.dropLink(l, errStalled, now)
		return
	}
	if l != s.current || !s.hasOtherPath(l, now) {
		return
	}
	c.calls.visitCalls(func(pending *call) {
		if pending.link == l && !pending.isWrite {
			c.sender.requeueCall(pending)
		}
	})
	s.retireLink(l, errStalled, now)
}

func (s *pathSelector) hasOtherPath(l *link, now time.Duration) bool {
	d := &s.directory
	hasOtherGateway := slices.ContainsFunc(d.listGateways(), func(address string) bool {
		return address != l.address && now >= s.getRetryTime(address)
	})
	// In a large cluster, the connections of the leaving clients would overload every leader.
	canGoDirect := d.list.GetGroupCount() < minGroupCount && !d.isCatalogDown
	return hasOtherGateway || canGoDirect
}
