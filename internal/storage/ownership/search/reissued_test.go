//go:build !race

package search

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

var reissuedChangeCount = flag.Int("reissued-changes", 3, "the number of route changes around a catalog's recovery")

const (
	historyGroupCount = 3
	historyKeys       = "ab"
)

// progress is how far the handoffs get before the next event.
type progress string

const (
	untilCancel  progress = "cancelled"
	untilAcquire progress = "acquired"
	untilDelete  progress = "finished"
)

// stage is a part of a history. The catalog loses the changes of afterCopy.
type stage int

const (
	beforeCopy stage = iota
	afterCopy
	afterRecovery
	afterUpgrade
)

type catalogState struct {
	version keyspace.Generation
	routes  keyspace.Table
	// moves is the handoffs since the upgrade.
	moves []*pb.Route
}

// history is a catalog that is forced below cluster version 3, and so issues versions again. Its groups run the real
// transitions. Each has had a forced recovery that lost nothing, so it plans repairs from the upgrade on.
type history struct {
	catalog, survivor catalogState
	stage             stage
	minNextVersion    keyspace.Generation
	states            [historyGroupCount + 1]*ownership.State
	hasValue          [historyGroupCount + 1][keyCount]bool
	events            []string
	violation         string
}

func (h *history) applyCommand(id keyspace.GroupID, command *pb.OwnershipCommand) {
	next, effect := h.states[id].Apply(command)
	for index, key := range []byte(historyKeys) {
		if effect.Action == ownership.ActionDelete && effect.Span.Contains([]byte{key}) {
			h.hasValue[id][index] = false
		} else if effect.Missing.Contains([]byte{key}) {
			h.hasValue[id][index] = h.hasValue[h.states[id].Find([]byte{key}).Origin.SourceGroup][index]
		}
	}
	h.states[id] = next
}

// applyRepairs sets violation if a command deletes a key that the group owns, or makes it serve one without its value.
func (h *history) applyRepairs(id keyspace.GroupID, commands []*pb.OwnershipCommand) {
	for _, command := range commands {
		previous := h.states[id]
		h.applyCommand(id, command)
		for index, key := range []byte(historyKeys) {
			before := previous.Find([]byte{key})
			after := h.states[id].Find([]byte{key})
			isStored := slices.ContainsFunc(h.hasValue[:], func(values [keyCount]bool) bool { return values[index] })
			isWrong := !isStored || after.Phase == ownership.Owned && !h.hasValue[id][index]
			if isWrong && before.Phase != after.Phase && h.violation == "" {
				h.violation = fmt.Sprintf("%s becomes %s (route is moving: %t)", before.Phase, after.Phase, after.IsMoving())
			}
		}
	}
}

func (h *history) deliverDirective(id keyspace.GroupID) {
	knownVersion := h.states[id].RouteVersion()
	all := &pb.AllRoutes{Version: uint64(h.catalog.version), Moves: h.catalog.moves}
	directive := &pb.GroupDirective{
		RouteVersion: uint64(knownVersion), Routes: &pb.RouteSet{}, Handoffs: &pb.RouteSet{}, AllRoutes: all,
		Settings: &pb.ClusterSettings{MayHaveReissuedVersions: true},
	}
	for r := range h.catalog.routes.All() {
		if r.Group != id && r.SourceGroup != id {
			continue
		}
		if r.Generation > knownVersion {
			directive.Routes.Routes = append(directive.Routes.Routes, pb.NewRoute(r))
			directive.RouteVersion = max(directive.RouteVersion, uint64(r.Generation))
		}
		if r.Group == id {
			all.Routes = append(all.Routes, pb.NewRoute(r))
		}
		if r.IsMoving() {
			directive.Handoffs.Routes = append(directive.Handoffs.Routes, pb.NewRoute(r))
		}
	}
	if h.stage == afterUpgrade {
		resumptions, mustWait := h.states[id].PlanLostHandoffs(directive)
		restores, _ := h.states[id].PlanRestore(directive)
		h.applyRepairs(id, append(resumptions, restores...))
		if mustWait {
			return
		}
	}
	update := &pb.RouteUpdate{Version: directive.RouteVersion, Routes: directive.Routes.Routes}
	h.applyCommand(id, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: update}})
}

func (h *history) runTargetSteps(id keyspace.GroupID, limit progress) {
	for _, spanState := range h.states[id].SpanStates() {
		r := spanState.Route
		encoded := pb.NewRoute(r)
		switch {
		case spanState.Phase == ownership.Prepared:
			if limit == untilCancel {
				h.applyCommand(r.SourceGroup, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Cancel{Cancel: encoded}})
			}
			release := &pb.OwnershipCommand_Release{Release: &pb.ReleaseRequest{Route: encoded}}
			h.applyCommand(r.SourceGroup, &pb.OwnershipCommand{Step: release})
			if source := h.states[r.SourceGroup]; source.IsReleased(r) {
				acquire := &pb.OwnershipCommand_Acquire{Acquire: &pb.AcquireCommand{Route: encoded}}
				h.applyCommand(id, &pb.OwnershipCommand{Step: acquire})
			} else if source.HasRefused(r) {
				h.applyCommand(id, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: encoded}})
			}
		case spanState.Phase == ownership.Importing && limit == untilDelete:
			if origin := spanState.Origin; h.states[origin.SourceGroup].IsReleased(origin) {
				records := &pb.ImportCommand{Generation: uint64(r.Generation), Interval: pb.NewSpan(r.Span)}
				h.applyCommand(id, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: records}})
				deletion := &pb.OwnershipCommand_Delete{Delete: pb.NewRoute(origin)}
				h.applyCommand(origin.SourceGroup, &pb.OwnershipCommand{Step: deletion})
				h.applyCommand(id, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Finish{Finish: encoded}})
			}
		}
	}
}

func (h *history) runHandoffs(limit progress) {
	for range 3 {
		for id := keyspace.GroupID(1); id <= historyGroupCount; id++ {
			h.deliverDirective(id)
			h.runTargetSteps(id, limit)
		}
		for r := range h.catalog.routes.All() {
			if !r.IsMoving() {
				continue
			}
			if reported := h.states[r.SourceGroup].GetProgress(r); reported == pb.HandoffReport_DELETED {
				r.SourceGroup = 0
				h.catalog.routes = h.catalog.routes.Replace(r)
			} else if reported == pb.HandoffReport_CANCELLED && h.canChangeRoutes() {
				h.commitRoutes(keyspace.Route{Span: r.Span, Group: r.SourceGroup})
			}
		}
	}
}

func (h *history) canChangeRoutes() bool {
	isAhead := func(s *ownership.State) bool { return s.RouteVersion() > h.catalog.version }
	return h.catalog.version >= h.minNextVersion || !slices.ContainsFunc(h.states[:], isAhead)
}

func (h *history) commitRoutes(routes ...keyspace.Route) {
	h.catalog.version = max(h.catalog.version+1, h.minNextVersion)
	for index := range routes {
		routes[index].Generation = h.catalog.version
		if routes[index].IsMoving() && h.stage == afterUpgrade {
			h.catalog.moves = append(slices.Clip(h.catalog.moves), pb.NewRoute(routes[index]))
		}
	}
	h.catalog.routes = h.catalog.routes.Replace(routes...)
}

// listChanges returns the new routes of each move, cut and merge. A cut beside a key renews its route.
func (h *history) listChanges() (changes [][]keyspace.Route) {
	routes := slices.DeleteFunc(slices.Collect(h.catalog.routes.All()), keyspace.Route.IsMoving)
	for _, r := range routes {
		for id := keyspace.GroupID(1); id <= historyGroupCount; id++ {
			if id != r.Group {
				changes = append(changes, []keyspace.Route{{Span: r.Span, Group: id, SourceGroup: r.Group}})
			}
		}
		if r.Equal(keyspace.Span{}) {
			changes = append(changes, newKeyRoutes(r.Group))
		} else {
			changes = append(changes, []keyspace.Route{r})
		}
	}
	if len(routes) == keyCount && routes[0].Group == routes[1].Group {
		changes = append(changes, []keyspace.Route{{Group: routes[0].Group}})
	}
	return changes
}

func newKeyRoutes(id keyspace.GroupID) []keyspace.Route {
	cut := []byte(historyKeys[1:])
	return []keyspace.Route{{Span: keyspace.Span{End: cut}, Group: id}, {Span: keyspace.Span{Start: cut}, Group: id}}
}

// visitHistories calls visit with h and each continuation that has up to remainingCount route changes.
func (h *history) visitHistories(remainingCount int, visit func(*history)) {
	visit(h)
	if h.violation != "" {
		return
	}
	if h.stage < afterUpgrade {
		next := *h
		next.stage++
		next.events = append(slices.Clip(h.events), [...]string{"copy", "recovery", "upgrade"}[h.stage])
		switch next.stage {
		case afterCopy:
			next.survivor = h.catalog
		case afterRecovery:
			next.catalog = h.survivor
		default:
			next.minNextVersion = 100
			next.runHandoffs(untilAcquire)
		}
		next.visitHistories(remainingCount, visit)
	}
	if remainingCount == 0 || !h.canChangeRoutes() {
		return
	}
	for _, routes := range h.listChanges() {
		for _, limit := range []progress{untilDelete, untilAcquire, untilCancel} {
			if limit == untilCancel && !routes[0].IsMoving() {
				continue
			}
			next := *h
			next.commitRoutes(routes...)
			next.events = append(slices.Clip(h.events), fmt.Sprintf("%s %s", routes[0], limit))
			next.runHandoffs(limit)
			next.visitHistories(remainingCount-1, visit)
		}
	}
}

func TestNoRepairUndoesAMoveThatTheCatalogHasLost(t *testing.T) {
	t.Parallel()
	var first history
	for id := range first.states {
		first.states[id] = ownership.New(keyspace.GroupID(id))
	}
	first.hasValue[1] = [keyCount]bool{true, true}
	first.commitRoutes(newKeyRoutes(1)...)
	first.runHandoffs(untilDelete)
	historyCount := 0
	violations := map[string][]string{} // The shortest history of each.
	first.visitHistories(*reissuedChangeCount, func(h *history) {
		historyCount++
		if known := violations[h.violation]; h.violation != "" && (known == nil || len(h.events) < len(known)) {
			violations[h.violation] = h.events
		}
	})
	for violation, events := range violations {
		t.Logf("%s after %q", violation, events)
	}
	require.Zero(t, len(violations))
	t.Logf("%d histories", historyCount)
}
