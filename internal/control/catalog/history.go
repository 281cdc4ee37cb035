package catalog

import (
	"bytes"
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// RetainedVersionCount is the number of latest versions that stay readable.
const RetainedVersionCount = 16_384

// RetainedHistoryBytes bounds the routes of those versions, because no replica accepts a snapshot of 2 GiB.
const RetainedHistoryBytes = 512 << 20

// OldestVersion returns the oldest version whose delta is retained, or the next version if none is.
func (v *View) OldestVersion() uint64 { return v.version + 1 - uint64(len(v.history)) }

// ListDeltasFrom returns the deltas of version and of all later versions.
func (v *View) ListDeltasFrom(version uint64) ([]*pb.VersionDelta, error) {
	if version < v.OldestVersion() || version > v.version {
		return nil, Errorf(ErrNotFound, "version %d is not available: the catalog holds versions %d to %d",
			version, min(v.OldestVersion(), v.version), v.version)
	}
	return v.history[version-v.OldestVersion():], nil
}

// GetRoutesAt returns the routes of version. Its cost is proportional to the changes since then.
func (v *View) GetRoutesAt(version uint64) (keyspace.Table, error) {
	if version == v.version && version > 0 {
		return v.table, nil
	}
	deltas, err := v.ListDeltasFrom(version)
	if err != nil {
		return keyspace.Table{}, err
	}
	var restored []keyspace.Route
	for _, delta := range slices.Backward(deltas[1:]) {
		restored = append(restored, pb.DecodeRoutes(delta.Before)...)
	}
	return v.table.Replace(restored...), nil
}

// HandoffOutcomes divides the handoffs that one version started by their outcome.
type HandoffOutcomes struct{ Pending, Finished, Cancelled []keyspace.Route }

// GetHandoffOutcomes returns the outcomes of the handoffs that version started.
func (v *View) GetHandoffOutcomes(version uint64) (HandoffOutcomes, error) {
	deltas, err := v.ListDeltasFrom(version)
	if err != nil {
		return HandoffOutcomes{}, err
	}
	return v.divideHandoffs(version, deltas[0].After, deltas[1:]), nil
}

// GetLaterHandoffOutcomes is [View.GetHandoffOutcomes] for the handoffs that had not ended at knownVersion. It needs
// only the deltas after that version.
func (v *View) GetLaterHandoffOutcomes(version, knownVersion uint64) (HandoffOutcomes, error) {
	var deltas []*pb.VersionDelta
	if knownVersion != v.version {
		var err error
		deltas, err = v.ListDeltasFrom(knownVersion + 1)
		if err != nil {
			return HandoffOutcomes{}, err
		}
	}
	routes := map[uint64]*pb.Route{}
	for _, route := range v.ListHandoffs() {
		if uint64(route.Generation) == version {
			routes[uint64(route.ID)] = pb.NewRoute(route.Route)
		}
	}
	for _, delta := range deltas {
		for _, route := range delta.Before {
			if route.Generation == version && route.SourceGroup != 0 {
				routes[route.Id] = route
			}
		}
	}
	compareStarts := func(a, b *pb.Route) int { return bytes.Compare(a.Decode().Start, b.Decode().Start) }
	return v.divideHandoffs(version, slices.SortedFunc(maps.Values(routes), compareStarts), deltas), nil
}

// divideHandoffs returns the outcomes of the moving ones of routes, which version made and laterDeltas follow.
func (v *View) divideHandoffs(
	version uint64, routes []*pb.Route, laterDeltas []*pb.VersionDelta,
) (outcomes HandoffOutcomes) {
	// A moving route keeps its ID, and its next change is the end of its handoff. A superseded one has none.
	nextGenerations := map[uint64]uint64{}
	for _, delta := range slices.Backward(laterDeltas) {
		for _, route := range delta.After {
			nextGenerations[route.Id] = route.Generation
		}
	}
	for _, route := range routes {
		switch next := nextGenerations[route.Id]; {
		case route.SourceGroup == 0:
		case next == 0 && v.IsHandoffUnfinished(keyspace.RouteID(route.Id)):
			outcomes.Pending = append(outcomes.Pending, route.Decode())
		case next == 0, next == version:
			outcomes.Finished = append(outcomes.Finished, route.Decode())
		default:
			outcomes.Cancelled = append(outcomes.Cancelled, route.Decode())
		}
	}
	return outcomes
}

// GetGroupRouteVersion returns the latest version that changed a route which names the group.
func (v *View) GetGroupRouteVersion(id keyspace.GroupID) uint64 { return v.getGroup(id).routeVersion }

// RouteUpdate brings a group from BaseVersion, or any later version, to Version.
type RouteUpdate struct {
	BaseVersion, Version uint64
	// StepVersion, unless it is 0, is the version below Version to which Routes bring the group. See [SelectRouteStep].
	StepVersion uint64
	// Routes is in key order. No generation in it exceeds Version.
	Routes []keyspace.Route
}

// GetRouteUpdate returns the current routes of each span that the group has owned, gained or lost
// after knownVersion. If that is 0 or too old, or those routes exceed routeStepBytes, it returns all routes
// that name the group. If these exceed it too, it returns their first step.
func (v *View) GetRouteUpdate(id keyspace.GroupID, knownVersion uint64) RouteUpdate {
	update := RouteUpdate{BaseVersion: knownVersion, Version: max(v.GetGroupRouteVersion(id), knownVersion)}
	if update.Version == knownVersion {
		return update
	}
	deltas, err := v.ListDeltasFrom(knownVersion + 1)
	hasDeltas := err == nil && knownVersion > 0
	if hasDeltas {
		update.Routes = v.listChangedRoutes(id, deltas)
	}
	if !hasDeltas || measureRoutes(update.Routes) > routeStepBytes {
		update.BaseVersion = 0
		update.Routes = v.listGroupRoutes(id)
	}
	slices.SortFunc(update.Routes, func(a, b keyspace.Route) int { return bytes.Compare(a.Start, b.Start) })
	update.Routes = slices.CompactFunc(update.Routes, func(a, b keyspace.Route) bool { return a.ID == b.ID })
	for _, route := range update.Routes {
		update.Version = max(update.Version, uint64(route.Generation))
	}
	if measureRoutes(update.Routes) > routeStepBytes {
		isApplied := func(route keyspace.Route) bool { return uint64(route.Generation) <= knownVersion }
		update.BaseVersion = knownVersion
		update.Routes, update.StepVersion = SelectRouteStep(
			slices.DeleteFunc(update.Routes, isApplied), v.listSupersededHandoffs(id), routeStepBytes)
	}
	return update
}

// listChangedRoutes returns the current routes, in no order, of the spans that deltas changed for a group.
func (v *View) listChangedRoutes(id keyspace.GroupID, deltas []*pb.VersionDelta) []keyspace.Route {
	var spans []keyspace.Span
	for _, delta := range deltas {
		for _, routes := range [][]*pb.Route{delta.Before, delta.After} {
			for _, route := range routes {
				if route.Group == uint32(id) || route.SourceGroup == uint32(id) {
					spans = append(spans, route.Decode().Span)
				}
			}
		}
	}
	slices.SortFunc(spans, func(a, b keyspace.Span) int { return bytes.Compare(a.Start, b.Start) })
	var routes []keyspace.Route
	for _, span := range spans {
		if len(routes) > 0 { // Skip the keys that are already covered.
			if end := routes[len(routes)-1].End; len(end) > 0 {
				span = span.Intersect(keyspace.Span{Start: end})
			} else {
				break
			}
		}
		routes = slices.AppendSeq(routes, v.table.Overlapping(span))
	}
	return routes
}
