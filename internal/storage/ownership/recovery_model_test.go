package ownership_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/recoveryplan"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// recoveryState is the part of [model] that only forced logs and recoveries change.
type recoveryState struct {
	terms  [groupCount + 1]uint64
	isLost [groupCount + 1]bool
	// incarnation is the catalog's, and lastIncarnation that of the last attempt.
	incarnation, lastIncarnation uint64
	// isRecoveryDue is set from a fault or a Seal until the catalog commits a plan. An origin may then not answer.
	isRecoveryDue bool
	isRetained    map[keyspace.RouteID]bool
	// validValues holds, in ascending order, the values of each key that no accepted loss has removed.
	validValues map[byte][]byte
	lastValues  map[byte]byte
}

func newRecoveryState() recoveryState {
	return recoveryState{
		isRetained:  map[keyspace.RouteID]bool{},
		validValues: map[byte][]byte{},
		lastValues:  map[byte]byte{},
	}
}

func (m *model) issueValue(key byte) byte {
	m.lastValues[key]++
	m.validValues[key] = append(m.validValues[key], m.lastValues[key])
	return m.lastValues[key]
}

// isRunning reports whether group serves and applies commands.
func (m *model) isRunning(group keyspace.GroupID) bool {
	return !m.isLost[group] && !m.states[group].IsForced(m.terms[group])
}

func (m *model) obeysCatalog(group keyspace.GroupID) bool {
	return m.isRunning(group) && !m.states[group].IsSealed() && m.states[group].Incarnation() <= m.incarnation
}

// canReadValue reports whether every copy answers that [model.readValue] reads.
func (m *model) canReadValue(group keyspace.GroupID, key byte) bool {
	spanState := m.states[group].Find([]byte{key})
	if _, found := m.data[group][key]; found || !spanState.HasOrigin() || spanState.Imported.Contains([]byte{key}) {
		return true
	}
	source := spanState.Origin.SourceGroup
	return m.isRunning(source) && m.states[source].IsReleased(spanState.Origin) && m.canReadValue(source, key)
}

// survivor is a replica that has stopped.
type survivor struct {
	state *ownership.State
	data  map[byte]byte
}

func (m *model) stopReplica(group keyspace.GroupID) survivor {
	stopped := survivor{m.states[group], maps.Clone(m.data[group])}
	// Its log may end with a step that the group has never committed, and that a forced recovery commits.
	if route, _ := m.routes.Find(m.drawKey()); route.SourceGroup == group {
		cancel := &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Cancel{Cancel: pb.NewRoute(route)}}
		step := rapid.SampledFrom([]*pb.OwnershipCommand{{}, cancel, newRelease(route)}).Draw(m.t, "uncommitted step")
		if m.isRunning(group) && m.states[route.Group].GetProgress(route) == pb.HandoffReport_PREPARED {
			stopped.state, _ = stopped.state.Apply(step)
		}
	}
	return stopped
}

func (m *model) forceGroup(from survivor) {
	group := from.state.Group()
	m.states[group] = from.state
	m.data[group] = maps.Clone(from.data)
	m.terms[group] += wire.ForcedTermGap
	m.isRecoveryDue = true
}

func (m *model) listRemainingGroups() (groups []uint32) {
	for group := uint32(1); group <= groupCount; group++ {
		if !m.isLost[group] {
			groups = append(groups, group)
		}
	}
	return groups
}

// sealGroups seals the groups one by one, while the catalog and the other groups continue.
func (m *model) sealGroups() recoveryplan.Input {
	m.isRecoveryDue = true
	groups := m.listRemainingGroups()
	var input recoveryplan.Input
	for _, group := range groups {
		input.Inventories = append(input.Inventories, m.states[group].Describe(m.terms[group], nil))
	}
	input.Incarnation = recoveryplan.SelectIncarnation(input.Inventories, max(uint64(m.version), m.lastIncarnation), 0)
	m.lastIncarnation = input.Incarnation
	input.Inventories = nil
	for _, group := range rapid.Permutation(groups).Draw(m.t, "order of Seals") {
		sealed, err := m.states[group].Seal(&pb.SealGroupRequest{Incarnation: input.Incarnation, Groups: groups})
		require.NoError(m.t, err)
		m.states[group] = sealed
		input.Inventories = append(input.Inventories, sealed.Describe(m.terms[group], nil))
		m.takeRandomSteps(rapid.IntRange(0, 2).Draw(m.t, "steps after a Seal"))
	}
	input.LastRouteID = keyspace.RouteID(m.version+1) * 10
	return input
}

// acceptPlan requires that plan loses only what it names, and nothing that one of its groups stores.
func (m *model) acceptPlan(plan *recoveryplan.Plan) {
	require.NoError(m.t, keyspace.CheckCoverage(slices.Values(plan.Routes)))
	planned := m.states
	for _, request := range plan.Installs {
		var err error
		planned[request.Group], err = m.states[request.Group].Install(request, m.terms[request.Group])
		require.NoError(m.t, err)
	}
	routes := keyspace.NewTable(plan.Routes...)
	for _, key := range []byte(modelKeys) {
		route, _ := routes.Find([]byte{key})
		value, _ := (&model{t: m.t, states: planned, data: m.data}).readValue(route.Group, key)
		containsKey := func(lossy recoveryplan.LossySpan) bool { return lossy.Contains([]byte{key}) }
		if !slices.ContainsFunc(plan.LossySpans, containsKey) {
			require.Equal(m.t, m.expected[key], value, "value of key %c, which is in no lossy span", key)
		}
		for _, group := range plan.Record.Groups {
			if stored := m.data[group][key]; slices.Contains(m.validValues[key], stored) {
				require.GreaterOrEqual(m.t, value, stored, "value of key %c, which group %d stores", key, group)
			}
		}
		m.expected[key] = value
		m.validValues[key] = slices.DeleteFunc(m.validValues[key], func(valid byte) bool { return valid > value })
	}
}

// runRecovery stops after installCount groups, if there are more. All of its Installs may arrive late.
func (m *model) runRecovery(installCount int) *recoveryplan.Plan {
	plan, err := recoveryplan.Build(m.sealGroups())
	require.NoError(m.t, err)
	m.acceptPlan(plan)
	for index, request := range rapid.Permutation(plan.Installs).Draw(m.t, "order of Installs") {
		for _, part := range recoveryplan.DivideInstall(request, rapid.IntRange(0, 100).Draw(m.t, "bytes of an Install")) {
			install := func() {
				next, _ := m.states[part.Group].Install(part, m.terms[part.Group])
				decoded, err := ownership.Decode(next.EncodeCompact())
				require.NoError(m.t, err)
				m.states[part.Group] = decoded
				m.checkOwners()
			}
			m.send(install)
			if index < installCount {
				install()
				m.takeRandomSteps(rapid.IntRange(0, 2).Draw(m.t, "steps after an Install"))
			}
		}
		if index < installCount {
			require.Equal(m.t, plan.Record.GetIncarnation(), m.states[request.Group].Incarnation())
		}
	}
	if installCount >= len(plan.Installs) {
		m.commitPlan(plan)
	}
	return plan
}

func (m *model) commitPlan(plan *recoveryplan.Plan) {
	m.incarnation = plan.Record.GetIncarnation()
	m.version = keyspace.Generation(plan.Version)
	m.routes = keyspace.NewTable(plan.Routes...)
	m.superseded = nil
	for _, oldCopy := range plan.OldCopies {
		m.superseded = append(m.superseded, oldCopy.Route)
		m.isRetained[oldCopy.ID] = oldCopy.IsRetained
	}
	m.isRecoveryDue = false
	require.Equal(m.t, len(modelKeys), m.checkOwners(), "number of keys with an owner")
}

// discardOldCopies requires that every retained copy still exists.
func (m *model) discardOldCopies() {
	for _, handoff := range m.superseded {
		if m.isRetained[handoff.ID] {
			require.True(m.t, m.states[handoff.SourceGroup].IsReleased(handoff), "retained %s", handoff)
		}
	}
	clear(m.isRetained)
}

func (m *model) drawStepCount() int { return rapid.IntRange(0, 20).Draw(m.t, "step count") }

// Groups return to earlier states, also to those before an earlier recovery, or are lost, and recoveries are
// interrupted. Throughout, each key has at most one owner, whose value is the latest unless a plan has named its span.
func TestRecoveriesLoseOnlyWhatTheyName(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		m.maxStepBytes = math.MaxInt
		var survivors []survivor
		for range rapid.IntRange(1, 3).Draw(t, "recovery count") {
			for range 2 {
				m.takeRandomSteps(m.drawStepCount())
				survivors = append(survivors, m.stopReplica(m.drawGroup()))
			}
			m.takeRandomSteps(m.drawStepCount())
			for range rapid.IntRange(0, 2).Draw(t, "force count") {
				m.forceGroup(survivors[rapid.IntRange(0, len(survivors)-1).Draw(t, "survivor")])
			}
			if lost := rapid.IntRange(1, 3*groupCount).Draw(t, "lost group"); lost <= groupCount {
				m.isLost[lost] = true
				m.isRecoveryDue = true
			}
			m.runRecovery(rapid.IntRange(0, 2*groupCount).Draw(t, "Install count"))
		}
		if m.isRecoveryDue {
			m.runRecovery(groupCount)
		}
		m.takeRandomSteps(m.drawStepCount())
		m.discardOldCopies()
		for group, isLost := range m.isLost {
			if isLost {
				m.states[group] = ownership.New(keyspace.GroupID(group))
				clear(m.data[group])
			}
		}
		m.requireConvergence()
	})
}

// This is the recovery of a forced catalog.
func TestRecoveryOfIntactGroupsLosesAndRetainsNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		m.maxStepBytes = math.MaxInt
		m.takeRandomSteps(3 * m.drawStepCount())
		m.deliverNew(func() { m.sendUpdate(1) }) // Before the first route, no group stores any key.
		plan := m.runRecovery(groupCount)
		require.Empty(t, plan.LossySpans)
		require.NotContains(t, slices.Collect(maps.Values(m.isRetained)), true)
		m.requireConvergence()
	})
}
