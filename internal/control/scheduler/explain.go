package scheduler

import (
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// GetGroupLoad returns a group's recent load, or false if the group is silent.
func (s *Scheduler) GetGroupLoad(id keyspace.GroupID, now Clock) (GroupLoad, bool) {
	group := s.groups[id]
	if !group.isKnown(now.Monotonic) {
		return GroupLoad{}, false
	}
	load := group.getProjectedLoad(now.Monotonic)
	return GroupLoad{Load: load, Capacity: group.capacity, Utilization: load / group.capacity}, true
}

// RankGroups returns the groups that may receive routes, least loaded first. Silent groups are omitted.
func (s *Scheduler) RankGroups(view View, now Clock) []keyspace.GroupID {
	states := s.startRound(view, now).states
	slices.SortStableFunc(states, compareOccupancy)
	var ids []keyspace.GroupID
	for _, state := range states {
		if state.isEligible {
			ids = append(ids, state.id)
		}
	}
	return ids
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
		Route: route, HighWatermark: s.settings.HighWatermark, TargetUtilization: s.settings.TargetUtilization,
		QuietUtilization: s.settings.QuietUtilization, MaxRouteBytes: s.settings.MaxRouteBytes, Cooldown: r.getCooldown(route),
		Summary: fmt.Sprintf("group %d has sent no recent load window, so its load is unknown", route.Group),
	}
	owner := r.stateByID[route.Group]
	if owner == nil {
		return explanation
	}
	explanation.Group, explanation.HasEvidence = s.GetGroupLoad(route.Group, now)
	for _, listed := range owner.listRouteLoads(0) {
		if listed.ID == route.ID {
			explanation.Load = listed.load
		}
	}
	if evidence := owner.routes[route.ID]; evidence != nil && evidence.Generation == route.Generation {
		explanation.Bytes = evidence.bytes
		for _, hot := range s.findHotKeys(owner.getRecent(time.Second), evidence) {
			explanation.HotKeys = append(explanation.HotKeys, hot.HotKey)
		}
	}
	explanation.Summary = r.summarize(owner, explanation)
	return explanation
}

func (r *round) summarize(owner *groupState, explanation Explanation) string {
	load := fmt.Sprintf("group %d is at %.0f%% of its capacity", owner.id, 100*owner.utilization)
	reason, _ := r.findTrigger(owner.groupEvidence, owner.effectiveCapacity)
	switch {
	case explanation.Bytes >= r.settings.MaxRouteBytes:
		return "a candidate: the route is over the size limit"
	case reason == "" && owner.utilization >= r.settings.HighWatermark:
		return fmt.Sprintf("not a candidate yet: %s, but for less than %s", load, r.settings.MinOverload)
	case reason == "":
		return fmt.Sprintf("not a candidate: %s, below the high watermark", load)
	case explanation.Load < materialShare*explanation.Group.Load:
		return fmt.Sprintf("not a candidate: %s, but the route has less than %.0f%% of that load", load, 100*materialShare)
	default:
		return fmt.Sprintf("a candidate (%s): %s", reason, load)
	}
}
