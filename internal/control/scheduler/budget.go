package scheduler

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// priority is the share of each budget that a change may use. The rest is reserved.
type priority float64

const (
	priorityMaintenance priority = 0.25
	priorityEarly       priority = 0.75
	priorityOverload    priority = 1

	// changeInterval is a second, and a margin for the varying delay between decision and commit.
	changeInterval = 1100 * time.Millisecond
	// shedPenalty is how long a group that has shed load is no target, whatever its utilization. When a
	// resource that groups share is the bottleneck, moving load among them only adds to it.
	shedPenalty    = time.Second
	maxMoveBackoff = 2 * time.Minute
	// skipInterval is the least time between two records of the same skip.
	skipInterval = time.Second
)

type budget struct {
	changeTimes []time.Duration // Of the last changeInterval, oldest first.
	// routeDebt is the number of routes added for load, less RoutesPerSecond for each second since.
	routeDebt  float64
	refilledAt time.Duration
}

func (b *budget) refill(settings Settings, now time.Duration) {
	for len(b.changeTimes) > 0 && now-b.changeTimes[0] >= changeInterval {
		b.changeTimes = b.changeTimes[1:]
	}
	b.routeDebt = max(0, b.routeDebt-settings.RoutesPerSecond*(now-b.refilledAt).Seconds())
	b.refilledAt = now
}

func (r *round) isWithin(used, limit int, share priority) bool {
	return r.settings.Naive.NoCaps || float64(used) < float64(limit)*float64(share)
}

// countAvailableRoutes returns how many routes a cut for load may add.
func (r *round) countAvailableRoutes(share priority) int {
	if r.settings.Naive.NoCaps {
		return math.MaxInt32
	}
	return int((r.settings.RouteBurst+float64(len(r.viewGroups)))*float64(share) - r.budget.routeDebt)
}

// findObstacle returns why route, which source owns, cannot change now, or "".
func (r *round) findObstacle(source *groupState, route *routeEvidence, share priority) Reason {
	current, _ := r.view.FindRoute(route.ID)
	switch {
	case current.IsMoving() || r.isPending(route.ID):
		return SkipHandoffInProgress
	case share == priorityEarly && r.getCooldown(current) > 0:
		return SkipCooldown
	}
	return r.findLimit(source, share)
}

// findLimit returns why none of source's routes can change now, or "".
func (r *round) findLimit(source *groupState, share priority) Reason {
	switch {
	case r.view.IsPaused():
		return SkipPaused
	case r.isBudgetHeld || !r.isWithin(len(r.budget.changeTimes), r.settings.MaxChangesPerSecond, share):
		return SkipChangeBudget
	case !r.isWithin(source.outgoingCount, r.settings.MaxSourceHandoffs, share):
		return SkipHandoffLimit
	}
	return ""
}

// getCooldown returns the rest of route's cooldown. A change time in the far future, from a wrong
// clock, counts as none.
func (r *round) getCooldown(route Route) time.Duration {
	elapsed := r.now.Wall.Sub(route.ChangedAt)
	if elapsed < -r.settings.Cooldown || elapsed >= r.settings.Cooldown {
		return 0
	}
	return r.settings.Cooldown - max(elapsed, 0)
}

// moveBackoff keeps a route on the group that it was moved to for its load. If that group is soon
// overloaded too, the move did not help, so overload does not override it and each move doubles it.
type moveBackoff struct{ length, endsAt time.Duration }

func (r *round) extendMoveBackoff(id keyspace.RouteID) {
	length := min(max(2*r.moveBackoffs[id].length, r.settings.Cooldown), maxMoveBackoff)
	r.moveBackoffs[id] = moveBackoff{length: length, endsAt: r.now.Monotonic + length}
}

// canReceive reports whether target may be given a route now.
func (r *round) canReceive(target *groupState, share priority) bool {
	return target.isEligible && r.now.Monotonic-target.shedAt > shedPenalty && r.isWithin(target.incomingCount, r.settings.MaxTargetHandoffs, share)
}

type skipKey struct {
	routeID uint64
	reason  Reason
}

type skipCount struct {
	count     uint64 // Since emittedAt.
	emittedAt time.Duration
}

var skipDetails = map[Reason]string{
	SkipIncompleteEvidence: "the load has not lasted long enough to act on",
	SkipTermChange:         "a leader changed, and the new term's evidence is not long enough yet",
	SkipPaused:             "an operator has paused the scheduler",
	SkipHandoffInProgress:  "the route cannot change until its handoff ends",
	SkipCooldown:           "the route changed recently",
	SkipSingleHotKey:       "the route holds one key, which no cut divides and no move relieves",
	SkipMovingHotSpot:      "the load leaves the sampled keys faster than a cut would take effect",
	SkipScansSpanCut:       "most scans would span every cut",
	SkipNoCutKey:           "no sampled key divides the route usefully",
	SkipNoTarget:           "no healthy, reporting group has enough room",
	SkipChangeBudget:       "the limit of catalog changes per second is reached",
	SkipRouteBudget:        "the limit of route growth is reached",
	SkipHandoffLimit:       "the group, or each group with room, has its limit of unfinished handoffs",
	SkipRelievedByOthers:   "changes of other routes relieve the group",
}

// describeExcludedGroups counts the groups that are no target for a reason other than their load.
func (r *round) describeExcludedGroups(source *groupState) (text string) {
	counts := map[string]int{}
	for _, group := range r.viewGroups {
		switch state := r.stateByID[group.ID]; {
		case state == source:
		case group.IsShortOfDisk:
			counts["short of disk"]++
		case group.IsDraining:
			counts["draining"]++
		case state == nil:
			counts["silent"]++
		case group.IsDegraded:
			counts["degraded"]++
		case r.now.Monotonic-state.shedAt <= shedPenalty:
			counts["shedding load"]++
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf("; %s: %d", cause, counts[cause])
	}
	return text
}

// addSkip records that route got no action, unless the same record was returned recently.
func (r *round) addSkip(source *groupState, route routeLoad, reason Reason) {
	key := skipKey{routeID: uint64(route.ID), reason: reason}
	count := r.skips[key]
	if count == nil {
		count = &skipCount{emittedAt: r.now.Monotonic - skipInterval}
		r.skips[key] = count
	}
	if count.count++; r.now.Monotonic-count.emittedAt < skipInterval {
		return
	}
	rationale := Rationale{
		Reason: reason, Load: route.load, Evidence: r.citeWindows(source.groupEvidence, source.getRecent(levelLength), route.routeEvidence),
		Detail: fmt.Sprintf("group %d is at %.0f%% of its capacity; %s", source.id, 100*source.utilization, skipDetails[reason]),
	}
	if reason == SkipNoTarget {
		rationale.Detail += r.describeExcludedGroups(source)
	}
	current, _ := r.view.FindRoute(route.ID)
	r.plan.Skips = append(r.plan.Skips, Skip{Route: current.Route, Count: count.count, Rationale: rationale})
	*count = skipCount{emittedAt: r.now.Monotonic}
}
