package catalog

import (
	"cmp"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// routeStepBytes is the size from which a route update is divided. A step must arrive within the timeout of a report.
const routeStepBytes = 4 << 20

// SelectRouteStep returns the first step of an update whose routes all exceed the group's route version: the oldest
// generations, as many as fit in maxBytes and at least one. version is the last of them, or 0 if the step is the whole
// update. The step has every route up to version, which is all that a group's route version promises, and each route
// applies independently of the others. So the group and the catalog store no progress other than that version.
//
// The pieces of superseded, the superseded handoffs to the group, are the exception: if only some of them applied,
// the rest of the importing span would shrink without a new generation. Each step has all of them.
func SelectRouteStep(routes, superseded []keyspace.Route, maxBytes int) (step []keyspace.Route, version uint64) {
	compareGenerations := func(a, b keyspace.Route) int { return cmp.Compare(a.Generation, b.Generation) }
	var last keyspace.Generation
	size := 0
	sorted := slices.SortedFunc(slices.Values(routes), compareGenerations)
	for index, route := range sorted {
		size += measureRoute(route)
		if size > maxBytes && last != 0 {
			break
		}
		if index == len(sorted)-1 || sorted[index+1].Generation != route.Generation {
			last = route.Generation
		}
	}
	for _, route := range routes {
		if route.Generation <= last || overlapsAny(route.Span, superseded) {
			step = append(step, route)
		}
	}
	if len(step) == len(routes) {
		return step, 0
	}
	return step, uint64(last)
}

func overlapsAny(span keyspace.Span, routes []keyspace.Route) bool {
	return slices.ContainsFunc(routes, func(route keyspace.Route) bool { return route.Overlaps(span) })
}

// listSupersededHandoffs returns the superseded handoffs whose target is the group.
func (v *View) listSupersededHandoffs(id keyspace.GroupID) (handoffs []keyspace.Route) {
	for _, handoff := range v.superseded {
		if handoff.Group == id {
			handoffs = append(handoffs, handoff.Route)
		}
	}
	return handoffs
}
