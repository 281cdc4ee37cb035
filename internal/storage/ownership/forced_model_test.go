package ownership_test

import (
	"flag"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// canReadValue reports whether every copy exists that [model.readValue] reads.
func (m *model) canReadValue(group keyspace.GroupID, key byte) bool {
	spanState := m.states[group].Find([]byte{key})
	if spanState.Phase == ownership.Owned || !spanState.HasOrigin() || spanState.Imported.Contains([]byte{key}) {
		return true
	}
	source := spanState.Origin.SourceGroup
	return m.states[source].IsReleased(spanState.Origin) && m.canReadValue(source, key)
}

// newDirective returns the catalog's reply to a report of group that requests all routes.
func (m *model) newDirective(group keyspace.GroupID) *pb.GroupDirective {
	all := &pb.AllRoutes{Version: uint64(m.version)}
	directive := &pb.GroupDirective{
		RouteVersion: uint64(m.version), Routes: &pb.RouteSet{}, Handoffs: &pb.RouteSet{}, AllRoutes: all,
	}
	if m.mayHaveReissuedVersions {
		directive.Settings = &pb.ClusterSettings{MayHaveReissuedVersions: true}
		all.Moves = m.moves
	}
	for index, route := range slices.AppendSeq(slices.Clone(m.superseded), m.routes.All()) {
		isCurrent := index >= len(m.superseded)
		if route.Group != group && route.SourceGroup != group {
			continue
		}
		if isCurrent && route.Generation > m.states[group].RouteVersion() {
			directive.Routes.Routes = append(directive.Routes.Routes, pb.NewRoute(route))
		}
		if isCurrent && route.Group == group {
			all.Routes = append(all.Routes, pb.NewRoute(route))
		}
		if route.IsMoving() {
			directive.Handoffs.Routes = append(directive.Handoffs.Routes, pb.NewRoute(route))
			all.Progress = append(all.Progress, &pb.HandoffReport{
				Generation: uint64(route.Generation), Span: pb.NewSpan(route.Span), Phase: m.states[route.Group].GetProgress(route),
				IsAborted: m.states[route.Group].HasAborted(route),
			})
		}
	}
	return directive
}

// sendRestores makes group plan its repairs from the present directive, now and at any later time.
func (m *model) sendRestores(group keyspace.GroupID) {
	directive := m.newDirective(group)
	planRepairs := func() {
		resumptions, _ := m.states[group].PlanLostHandoffs(directive)
		restores, _ := m.states[group].PlanRestore(directive)
		for _, command := range append(resumptions, restores...) {
			m.sendCommand(group, command)
		}
	}
	planRepairs()
	m.send(planRepairs)
}

// requireExclusiveService requires that forced serves no key that another group has acquired.
func (m *model) requireExclusiveService(forced keyspace.GroupID) {
	for _, key := range []byte(modelKeys) {
		spanState := m.states[forced].Find([]byte{key})
		if !spanState.IsAcquired() || spanState.MayBeReleased || m.needsConfirmation(forced) {
			continue
		}
		for _, state := range m.states {
			require.False(m.t, state.Group() != forced && state.Find([]byte{key}).IsAcquired(),
				"groups %d and %d serve key %c", forced, state.Group(), key)
		}
	}
}

func (m *model) needsConfirmation(group keyspace.GroupID) bool {
	return group == m.forced && m.states[group].NeedsConfirmation(wire.ForcedTermGap)
}

// runRestoringRound is [model.runRound] after a forced recovery of forced. Unless knowsProgress, the catalog has no
// report of any target, and may cancel any handoff.
func (m *model) runRestoringRound(forced keyspace.GroupID, knowsProgress bool) {
	defer m.requireExclusiveService(forced)
	directive := m.newDirective(forced)
	if !knowsProgress {
		for _, progress := range directive.AllRoutes.Progress {
			progress.Phase = pb.HandoffReport_PHASE_UNSPECIFIED
			progress.IsAborted = false
		}
		m.deliverNew(m.sendCancel)
	}
	prepares, mustWait := m.states[forced].PlanLostHandoffs(directive)
	restores, _ := m.states[forced].PlanRestore(directive)
	confirmation := m.states[forced].PlanConfirmation(directive, wire.ForcedTermGap)
	for _, command := range slices.Concat(prepares, restores, confirmation) {
		m.deliverNew(func() { m.sendCommand(forced, command) })
		m.requireExclusiveService(forced)
	}
	for group := keyspace.GroupID(1); group <= groupCount; group++ {
		if group != forced || !mustWait {
			m.deliverNew(func() { m.sendUpdate(group) })
		}
		m.deliverNew(func() { m.sendTargetSteps(group, keyspace.Span{}) })
	}
	for route := range m.routes.All() { // The catalog repeats a lost Cancel, because the handoff stalls.
		aborted := m.states[route.Group].Find(route.Start)
		if route.IsMoving() && aborted.Phase == ownership.Absent && aborted.Generation == route.Generation {
			m.apply(route.SourceGroup, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Cancel{Cancel: pb.NewRoute(route)}})
		}
	}
	m.deliverNew(m.sendReports)
}

func (m *model) logState(forced keyspace.GroupID) {
	for _, route := range slices.AppendSeq(slices.Clone(m.superseded), m.routes.All()) {
		m.t.Logf("catalog: %s %s", route.Span, route)
	}
	for group, state := range m.states {
		for _, spanState := range state.SpanStates() {
			if spanState.Phase != ownership.Absent || state.Group() == forced {
				m.t.Logf("group %d at %d: %s %s %s, origin %d, data %v", group, state.RouteVersion(), spanState.Span,
					spanState.Phase, spanState.Route, spanState.Origin.Generation, m.data[group])
			}
		}
	}
	m.t.Logf("group %d is forced", forced)
}

func (m *model) runRandomChanges() {
	for range rapid.IntRange(0, 25).Draw(m.t, "action count") {
		switch action := rapid.IntRange(0, 5).Draw(m.t, "action"); {
		case action < 2:
			m.changeRoute()
		case action < 4:
			m.transferOwnership()
		case action == 4:
			m.runRound()
		default:
			m.deliverNew(m.sendRandomMessages)
		}
		m.writeKeys()
	}
}

// listSurvivingValues returns the latest value of each key that its owner, or a copy which that still imports, has
// outside forced.
func (m *model) listSurvivingValues(forced keyspace.GroupID) map[byte]byte {
	values := map[byte]byte{}
	for _, key := range []byte(modelKeys) {
		route, _ := m.routes.Find([]byte{key})
		group := route.ServingGroup()
		if m.states[route.Group].Find([]byte{key}).IsAcquired() {
			group = route.Group
		}
		for ; group != 0; group = m.states[group].Find([]byte{key}).Origin.SourceGroup {
			if group != forced {
				values[key] = max(values[key], m.data[group][key])
			}
		}
	}
	return values
}

// After one group has returned to an earlier state, every handoff ends, each key has one owner, and its value is no
// older than the other groups had. Meanwhile it serves no key that another group has acquired.
func TestForcedRecoveryLosesNothingThatAnotherGroupStores(t *testing.T) {
	checkForcedRecoveries(t, false)
}

func TestHistoryProvesEveryMoveThatAForcedGroupHasLost(t *testing.T) { checkForcedRecoveries(t, true) }

func checkForcedRecoveries(t *testing.T, mayHaveReissuedVersions bool) {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" { // -rapid.seed selects other histories.
		require.NoError(t, seed.Set("1"))
		t.Cleanup(func() { require.NoError(t, seed.Set("0")) })
	}
	invariants.Enabled = false // An importing span shrinks if the group has lost the departure of a piece.
	t.Cleanup(func() { invariants.Enabled = true })
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		m.maxStepBytes = math.MaxInt
		m.mayHaveReissuedVersions = mayHaveReissuedVersions
		m.runRandomChanges()
		forced := m.drawGroup()
		state := m.states[forced]
		data := maps.Clone(m.data[forced])
		m.runRandomChanges()
		minValues := m.listSurvivingValues(forced)
		m.states[forced] = state
		m.data[forced] = data
		m.hasLostEntries = true
		m.messages = nil
		m.logState(forced)
		defer m.logState(forced)
		m.forced = forced
		lateRequests := slices.DeleteFunc(slices.Clone(m.releaseRequests), func(route keyspace.Route) bool {
			return route.SourceGroup != forced
		})
		for round := -rapid.IntRange(0, 5).Draw(t, "rounds without progress"); round < 20; round++ {
			if len(lateRequests) > 0 && rapid.Bool().Draw(t, "delivers a late request") {
				m.deliverNew(func() { m.release(rapid.SampledFrom(lateRequests).Draw(t, "late request")) })
			}
			m.runRestoringRound(forced, round >= 0)
			if len(m.messages) > 0 {
				m.messages[rapid.IntRange(0, len(m.messages)-1).Draw(t, "message")]()
			}
		}
		for _, key := range []byte(modelKeys) {
			route, _ := m.routes.Find([]byte{key})
			require.False(t, route.IsMoving(), "unfinished %s", route)
			require.False(t, m.needsConfirmation(forced) || m.states[forced].Find([]byte{key}).MayBeReleased)
			m.expected[key] = m.data[route.Group][key]
			require.GreaterOrEqual(t, m.expected[key], minValues[key], "value of key %c", key)
		}
		m.hasLostEntries = false
		m.requireConvergence()
	})
}
