package scheduler

import (
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// GetGroupLoad returns a group's recent load, or false if the group is silent.
func (s *Scheduler) GetGroupLoad(id keyspace.GroupID, now Clock) (GroupLoad, bool) {
	group := s.groups[id]
	if !group.isKnown(now.Monotonic) {
		return GroupLoad{}, false
	}
	load := group.getProjectedLoad(now.Monotonic)
	return GroupLoad{Load: load, Capacity: group.capacity, Utilization: load / group.capacity, Bytes: group.bytes}, true
}

// Explain describes the route that contains key. It returns the zero value if there is none.
func (s *Scheduler) Explain(key []byte, view View, now Clock) Explanation {
	found, exists := view.Table().Find(key)
	if !exists {
		return Explanation{}
	}
	r := s.startRound(view, now)
	route, _ := view.FindRoute(found.ID)
	explanation := Explanation{
		Route: route, HighWatermark: s.HighWatermark, TargetUtilization: s.TargetUtilization,
		QuietUtilization: s.MinUtilization, MaxRouteBytes: s.MaxRouteBytes, Cooldown: r.getCooldown(route.ID),
		Summary: fmt.Sprintf("group %d has sent no recent load window, so its load is unknown", route.Group),
	}
	owner := r.stateByID[route.Group]
	if owner == nil {
		return explanation
	}
	explanation.Group, explanation.HasEvidence = s.GetGroupLoad(route.Group, now)
	for _, listed := range owner.listRouteLoads() {
		if listed.ID == route.ID {
			explanation.Load = listed.load
		}
	}
	if evidence := owner.routes[route.ID]; evidence != nil && evidence.Generation == route.Generation {
		explanation.Bytes = evidence.bytes
		explanation.HotKeys = s.findHotKeys(owner.windows.getRecent(s.TrendLength), evidence)
	}
	explanation.Summary = r.summarize(owner, explanation)
	return explanation
}

func (r *round) summarize(owner *groupState, explanation Explanation) string {
	load := fmt.Sprintf("group %d is at %.0f%% of its capacity", owner.id, 100*owner.getUtilization())
	reason := owner.trigger
	switch {
	case explanation.Bytes >= r.MaxRouteBytes:
		return "a candidate: the route is over the size limit"
	case reason == "" && owner.getUtilization() >= r.HighWatermark:
		return fmt.Sprintf("not a candidate yet: %s, but has had little excess so far", load)
	case reason == "":
		return fmt.Sprintf("not a candidate: %s, below the high watermark", load)
	case explanation.Load < r.MinUtilization*explanation.Group.Load:
		return fmt.Sprintf("not a candidate: %s, but the route has less than %.0f%% of that load", load, 100*r.MinUtilization)
	default:
		return fmt.Sprintf("a candidate (%s): %s", reason, load)
	}
}
