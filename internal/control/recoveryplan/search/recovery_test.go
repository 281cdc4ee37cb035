//go:build !race

package search

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/control/recoveryplan"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// guard is a rule or an assumption that a search can omit, to show that the checks depend on it.
type guard uint8

const (
	noGuard guard = iota
	sealFreezes
	sealStopsSweep
	forceFreezes
	forcedServesNothing
	installNeedsLatestSeal
	installNeedsSameLog
	incarnationSkipsVersions
	inventoryHasRank
	inventoryHasTarget
	inventoryHasOrigin
	inventoryHasForce
	inventoryHasPlanGroups
	inventoryHasSealedGroups
	lostGroupsServeNothing
	omittedGroupHasWitness
)

func (s *state) hasGuard(needed guard) bool { return s.omittedGuard != needed }

func (s *state) applySeal(id, incarnation uint8) {
	g := &s.groups[id]
	if incarnation < g.sealedIncarnation || incarnation <= g.installedIncarnation ||
		s.sealedGroups[incarnation]&(1<<id) == 0 {
		return
	}
	if !g.isSealed() {
		g.sealedGroups = s.sealedGroups[incarnation]
	}
	g.sealedGroups &= s.sealedGroups[incarnation]
	g.sealedIncarnation = incarnation
	if s.isCollecting && incarnation == s.incarnation {
		s.reports[id] = *g
	}
}

// getPlanGroups has a bit for each group in the plan of incarnation.
func (s *state) getPlanGroups(incarnation uint8) (groups uint8) {
	for id, part := range s.installations[incarnation] {
		if part.isPresent {
			groups |= 1 << id
		}
	}
	return groups
}

// isCatalogRunning reports whether the catalog of incarnation has committed its plan.
func (s *state) isCatalogRunning(incarnation uint8) bool {
	return s.catalogs[incarnation].version != 0 && s.installedGroups[incarnation] == s.getPlanGroups(incarnation)
}

// applyInstall replaces the span state, and changes no record.
func (s *state) applyInstall(id, incarnation uint8) {
	g := &s.groups[id]
	part := s.installations[incarnation][id]
	isLatest := g.sealedIncarnation == incarnation ||
		!s.hasGuard(installNeedsLatestSeal) && g.sealedIncarnation > incarnation
	isSameLog := part.forceCount == g.forceCount || !s.hasGuard(installNeedsSameLog)
	if !part.isPresent || !isLatest || !isSameLog || g.installedIncarnation >= incarnation {
		return
	}
	*g = group{
		phase:                part.phase,
		route:                part.route,
		origin:               part.origin,
		value:                g.value,
		rank:                 part.rank,
		sealedIncarnation:    incarnation,
		installedIncarnation: incarnation,
		installedGroups:      s.getPlanGroups(incarnation),
		forceCount:           g.forceCount,
	}
	for _, other := range s.installations[incarnation] {
		g.routeVersion = max(g.routeVersion, other.route.generation)
	}
	s.installedGroups[incarnation] |= 1 << id
	if !s.isExcluded[id] && (incarnation == s.incarnation || s.isCollecting) {
		s.isLost[id] = false
	}
}

// planInput is all that a plan depends on.
type planInput struct {
	reports     [groupCount + 1]group
	incarnation uint8
}

// planResult is a [recoveryplan.Plan] in the terms of the model.
type planResult struct {
	catalog       catalog
	installations [groupCount + 1]installation
	isLossless    bool
	err           error
}

func (s *state) describeGroup(id uint8) *pb.GroupInventory {
	g := &s.reports[id]
	span := &pb.InventorySpan{Route: &pb.Route{}, Phase: pb.InventorySpan_Phase(g.phase)}
	if g.phase != absent {
		span.Route.Generation = uint64(g.route.generation)
	}
	inventory := &pb.GroupInventory{
		Group:        uint32(id),
		IsForced:     g.isForced && s.hasGuard(inventoryHasForce),
		RouteVersion: uint64(g.routeVersion),
		Spans:        []*pb.InventorySpan{span},
	}
	if s.hasGuard(inventoryHasTarget) {
		span.Route.Group = uint32(g.route.group)
	}
	if s.hasGuard(inventoryHasOrigin) {
		span.OriginGroup = uint32(g.origin.source)
	}
	if s.hasGuard(inventoryHasRank) {
		span.Rank = uint64(g.rank)
	}
	if s.hasGuard(inventoryHasPlanGroups) {
		inventory.Installed = &pb.RecoveryRecord{
			Incarnation: uint64(g.installedIncarnation * versionStep),
			Groups:      listGroups(g.installedGroups),
		}
	}
	if s.hasGuard(inventoryHasSealedGroups) {
		inventory.SealedGroups = listGroups(g.sealedGroups)
	}
	return inventory
}

func listGroups(bits uint8) (ids []uint32) {
	for id := range uint32(groupCount + 1) {
		if bits&(1<<id) != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

func decodeRoute(encoded *pb.Route) route {
	return route{uint8(encoded.GetGeneration()), uint8(encoded.GetGroup()), uint8(encoded.GetSourceGroup())}
}

// buildPlan runs the real planner on the reports.
func (s *state) buildPlan() (result planResult) {
	var input recoveryplan.Input
	for id := uint8(firstGroupID); id <= groupCount; id++ {
		if report := &s.reports[id]; report.isSealed() {
			input.Inventories = append(input.Inventories, s.describeGroup(id))
			input.Incarnation = max(input.Incarnation, uint64(report.routeVersion))
		}
	}
	if s.hasGuard(incarnationSkipsVersions) {
		input.Incarnation = uint64(s.incarnation * versionStep)
	}
	plan, err := recoveryplan.Build(input)
	if err != nil {
		return planResult{err: err}
	}
	result.isLossless = len(plan.LossySpans) == 0
	result.catalog = catalog{route: decodeRoute(pb.NewRoute(plan.Routes[0])), version: uint8(plan.Version)}
	for index, oldCopy := range plan.OldCopies {
		result.catalog.superseded[index] = decodeRoute(pb.NewRoute(oldCopy.Route))
	}
	for _, request := range plan.Installs {
		span := request.GetSpans()[0]
		part := installation{
			isPresent:  true,
			route:      decodeRoute(span.GetRoute()),
			origin:     decodeRoute(span.GetOrigin()),
			rank:       uint8(span.GetRank()),
			forceCount: s.reports[request.GetGroup()].forceCount,
		}
		switch {
		case span.GetRoute() == nil:
		case part.route.source != 0:
			part.phase = released
		case part.origin.source != 0:
			part.phase = importing
		default:
			part.phase = owned
		}
		result.installations[request.GetGroup()] = part
	}
	return result
}

// findPlan is [state.buildPlan] with a cache.
func (x *search) findPlan(s *state) *planResult {
	input := planInput{s.reports, s.incarnation}
	if x.plans[input] == nil {
		x.plans[input] = new(s.buildPlan())
	}
	return x.plans[input]
}

// canPlan reports whether all groups of the recovery have answered. If one is a group that an earlier plan has omitted,
// another must have the log that records it. No inventory could show it otherwise.
func (s *state) canPlan() bool {
	groups := listGroups(s.sealedGroups[s.incarnation])
	isPending := func(id uint32) bool { return !s.reports[id].isSealed() }
	isExcluded := func(id uint32) bool { return s.isExcluded[id] }
	isWitness := func(id uint32) bool { return !s.isExcluded[id] && s.reports[id].forceCount == 0 }
	needsWitness := slices.ContainsFunc(groups, isExcluded) && s.hasGuard(omittedGroupHasWitness)
	return s.isCollecting && !slices.ContainsFunc(groups, isPending) &&
		(!needsWitness || slices.ContainsFunc(groups, isWitness))
}

// acceptPlan makes the Installs of plan available. The operator accepts a lossy plan, and so declares all other groups
// lost. The result names a violation, or is empty.
func (s *state) acceptPlan(plan *planResult) (violation string) {
	if plan.err != nil {
		return plan.err.Error()
	}
	s.catalogs[s.incarnation] = plan.catalog
	s.installations[s.incarnation] = plan.installations
	value := uint8(0)
	for id := plan.catalog.route.group; id != 0 && value == 0; id = plan.installations[id].origin.source {
		value = s.reports[id].value
	}
	if plan.isLossless && value != s.expectedValue {
		violation = fmt.Sprintf("a lossless plan has value %d, expected %d", value, s.expectedValue)
	}
	isIntact := s.incarnation == 1 // A later plan may doubt a Release whose target has installed an interrupted one.
	for id := firstGroupID; id <= groupCount; id++ {
		report := &s.reports[id]
		if report.value > value && s.validWrites&(1<<report.value) != 0 && !s.isExcluded[id] {
			violation = cmp.Or(violation, "the plan omits a write that a sealed group stores")
		}
		isIntact = isIntact && report.isSealed() && report.forceCount == 0
		s.isExcluded[id] = !plan.installations[id].isPresent
		s.isLost[id] = s.isLost[id] || s.isExcluded[id] && !plan.isLossless
	}
	if isIntact && !plan.isLossless {
		violation = "the plan for intact groups is not lossless"
	}
	s.expectedValue = value
	s.validWrites = s.validWrites&(1<<value-1) | 1<<value
	s.reports = [groupCount + 1]group{}
	s.isCollecting = false
	return violation
}
