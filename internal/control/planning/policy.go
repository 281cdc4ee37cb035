// Package planning turns intentions into catalog commands: the scheduler's plans, an operator's
// changes, drains, and the placement of replicas and leaders. Its functions are pure.
package planning

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// SchedulerView presents the catalog as a [scheduler.View].
type SchedulerView struct {
	Catalog *catalog.View
	// CheckHealth returns a group's condition. If it is nil, every group is healthy.
	CheckHealth func(group *pb.GroupRecord) (isDegraded, isShortOfDisk bool)
	// IsAcquired reports whether the target of a moving route is known to own it. If it is nil, none is.
	IsAcquired func(route keyspace.Route) bool
}

// canSupersede reports whether route moves, and a change may replace it all the same.
func (v SchedulerView) canSupersede(route keyspace.Route) bool {
	return route.IsMoving() && v.IsAcquired != nil && v.IsAcquired(route) && v.Catalog.CanSupersede(route)
}

// ListRetainingGroups implements [scheduler.View].
func (v SchedulerView) ListRetainingGroups(span keyspace.Span) []keyspace.GroupID {
	return v.Catalog.ListRetainingGroups(span)
}

// ListOrigins implements [scheduler.View].
func (v SchedulerView) ListOrigins(span keyspace.Span) []keyspace.GroupID {
	return v.Catalog.ListOrigins(span)
}

// GetGroupVersion implements [scheduler.View].
func (v SchedulerView) GetGroupVersion(id keyspace.GroupID) uint64 {
	return v.Catalog.GetGroupRouteVersion(id)
}

// Table implements [scheduler.View].
func (v SchedulerView) Table() keyspace.Table { return v.Catalog.Routes() }

// IsPaused implements [scheduler.View].
func (v SchedulerView) IsPaused() bool { return v.Catalog.Settings().GetSchedulerPaused() }

// StoresBusyTimes implements [scheduler.View].
func (v SchedulerView) StoresBusyTimes() bool { return v.Catalog.StoresBusyTimes() }

// FindRoute implements [scheduler.View].
func (v SchedulerView) FindRoute(id keyspace.RouteID) (scheduler.Route, bool) {
	route, found := v.Catalog.GetRoute(id)
	return scheduler.Route{
		Route: route.Route, ChangedAt: time.UnixMilli(route.ChangedAtMs), BusyAt: time.UnixMilli(route.BusyAtMs),
		PinnedUntil: time.UnixMilli(route.PinnedUntilMs), HasManualStart: route.ManualStart,
		CanSupersede: v.canSupersede(route.Route), IsUrgent: route.Urgent,
	}, found
}

// ListNeighbors implements [scheduler.View].
func (v SchedulerView) ListNeighbors(route keyspace.Route) (neighbors []keyspace.Route) {
	if previous, found := v.Catalog.FindPreviousRoute(route); found {
		neighbors = append(neighbors, previous.Route)
	}
	if next, found := v.Catalog.FindRoute(route.End); found && len(route.End) > 0 {
		neighbors = append(neighbors, next.Route)
	}
	return neighbors
}

// Groups implements [scheduler.View].
func (v SchedulerView) Groups() []scheduler.Group {
	records := v.Catalog.ListGroups()
	groups := make([]scheduler.Group, 0, len(records))
	for _, record := range records {
		if record.State == pb.GroupRecord_CREATING {
			continue
		}
		id := keyspace.GroupID(record.Id)
		group := scheduler.Group{
			ID: id, IsDraining: record.State == pb.GroupRecord_DRAINING, RouteCount: v.Catalog.CountGroupRoutes(id),
			IsAtRouteLimit: getFreeRouteBytes(v.Catalog, id) == 0,
		}
		if v.CheckHealth != nil {
			group.IsDegraded, group.IsShortOfDisk = v.CheckHealth(record)
		}
		groups = append(groups, group)
	}
	return groups
}

// MovingRoutes implements [scheduler.View].
func (v SchedulerView) MovingRoutes() []keyspace.Route {
	var routes []keyspace.Route
	for _, route := range v.Catalog.ListHandoffs() {
		routes = append(routes, route.Route)
	}
	return routes
}

// CountPinnedRoutes implements [scheduler.View].
func (v SchedulerView) CountPinnedRoutes(now time.Time, excluded *keyspace.Span) map[keyspace.GroupID]int {
	nowMs := now.UnixMilli()
	counts := map[keyspace.GroupID]int{}
	for _, record := range v.Catalog.ListGroups() {
		id := keyspace.GroupID(record.Id)
		count := 0
		for route := range v.Catalog.GroupRoutes(id) {
			isExcluded := excluded != nil && excluded.Overlaps(route.Span)
			if route.PinnedUntilMs > nowMs && route.Group == id && !isExcluded {
				count++
			}
		}
		counts[id] = count
	}
	return counts
}

// EncodePlan returns the command that commits the changes of plan as one version, and logs its
// skips. The catalog logs a change that no longer applies as a skip.
func EncodePlan(plan scheduler.Plan, term uint64) *pb.CatalogCommand {
	command := &pb.ChangeRoutes{}
	for _, change := range plan.Changes {
		command.Changes = append(command.Changes, encodeChange(change))
	}
	for _, skip := range plan.Skips {
		record := encodeRationale(skip.Rationale, skip.Route)
		record.Count = skip.Count
		command.Skips = append(command.Skips, record)
	}
	for _, route := range plan.BusyRoutes {
		command.BusyRoutes = append(command.BusyRoutes, catalog.RouteInfo{Route: route}.Reference())
	}
	return &pb.CatalogCommand{Term: term, Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: command}}
}

func encodeChange(change scheduler.Change) *pb.RouteChange {
	encoded := &pb.RouteChange{Decision: encodeRationale(change.Rationale, change.Replaced[0])}
	for _, route := range change.Replaced {
		encoded.Replaced = append(encoded.Replaced, catalog.RouteInfo{Route: route}.ReferenceAcquired())
	}
	urgent := change.Reason == scheduler.ReasonOverload || change.Reason == scheduler.ReasonRisingLoad ||
		change.Reason == scheduler.ReasonHotKey || change.Reason == scheduler.ReasonColocation ||
		change.Reason == scheduler.ReasonUndo
	for _, piece := range change.Pieces {
		encoded.Pieces = append(encoded.Pieces, &pb.RoutePiece{
			Start: piece.Start, Group: uint32(piece.Group), Urgent: urgent,
		})
	}
	return encoded
}

func encodeRationale(rationale scheduler.Rationale, route keyspace.Route) *pb.DecisionRecord {
	return &pb.DecisionRecord{
		Reason: string(rationale.Reason), Detail: rationale.Detail, Load: rationale.Load, Evidence: rationale.Evidence,
		RouteId: uint64(route.ID), Group: uint32(route.ServingGroup()), Span: pb.NewSpan(route.Span),
	}
}

// The ages at which a handoff that the source has not released is cancelled. The first outlasts an
// election in the target, yet frees an overloaded route soon for another target.
const (
	UrgentStallTimeout = 2500 * time.Millisecond
	StallTimeout       = 10 * time.Second
)
