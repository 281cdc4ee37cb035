package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	// After maxStalledCheckCount checks without a result, which outlast an election, a gateway counts as stalled.
	maxStalledCheckCount = int(timing.MaxHeartbeatAge / checkInterval)
	// unlistedRedialDelay is how much longer a stalled gateway is avoided while the catalog does not list it.
	unlistedRedialDelay = 5 * time.Minute
)

var errStalled = errors.New("the gateway answers, but gets no results from the cluster")

// leaveStalledLink moves away from a gateway that may be cut off from the cluster. The calls' group may be down
// instead. So writes stay with a gateway that the catalog still hears, which alone can report them as not applied.
func (s *pathSelector) leaveStalledLink(l *link, now time.Duration) {
	c := s.client
	d := &s.directory
	d.refreshSoon(now)
	d.requestListIfDue(now)
	if d.isUnlisted(l.address) {
		s.dropLink(l, errStalled, now)
		return
	}
	hasOtherGateway := slices.ContainsFunc(d.listGateways(), func(address string) bool {
		return address != l.address && now >= s.getRetryTime(address)
	})
	// In a large cluster, the connections of the leaving clients would overload every leader.
	canGoDirect := d.list.GetGroupCount() < minGroupCount && !d.isCatalogDown
	if l != s.current || !hasOtherGateway && !canGoDirect {
		return
	}
	c.calls.visitCalls(func(pending *call) {
		if pending.link == l && !pending.isWrite {
			c.sender.requeueCall(pending)
		}
	})
	s.retireLink(l, errStalled, now)
}
