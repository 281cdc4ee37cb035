//go:build !race

package faulttest

import (
	"fmt"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
)

type handoffID struct {
	generation keyspace.Generation
	start      string
}

// handoffRecord holds the phases that any replica of either group has applied.
type handoffRecord struct {
	route  keyspace.Route
	phases map[pb.HandoffReport_Phase]bool
}

// observer follows the applied ownership state of every replica, and requires that the steps of
// each handoff occur in an order in which no key has two owners or none that stores it.
type observer struct {
	cluster  *cluster
	handoffs map[handoffID]*handoffRecord
	// latest is the handoff that was seen last for the first time.
	latest *handoffRecord
	// acquired is the handoffs that a later route may supersede.
	acquired []*handoffRecord
	// supersedingPhases holds the phases in which a piece of a superseded handoff has depended on its origin.
	supersedingPhases map[handoffID]map[ownership.Phase]bool
}

func newObserver(c *cluster) *observer {
	return &observer{
		cluster: c, handoffs: map[handoffID]*handoffRecord{},
		supersedingPhases: map[handoffID]map[ownership.Phase]bool{},
	}
}

// requiredPhases maps a phase to one that must have been applied before it.
var requiredPhases = map[pb.HandoffReport_Phase]pb.HandoffReport_Phase{
	pb.HandoffReport_RELEASED: pb.HandoffReport_PREPARED,
	pb.HandoffReport_ACQUIRED: pb.HandoffReport_RELEASED,
	pb.HandoffReport_IMPORTED: pb.HandoffReport_RELEASED,
	pb.HandoffReport_DELETED:  pb.HandoffReport_IMPORTED,
}

func (o *observer) observe() {
	for _, m := range o.cluster.machines {
		state := m.getOwnership()
		if state == nil || state == m.observedState {
			continue
		}
		m.observedState = state
		for _, spanState := range state.SpanStates() {
			o.observeSpanState(m, state, spanState)
		}
		for _, record := range o.acquired {
			if !record.phases[pb.HandoffReport_IMPORTED] && state.IsIndependentOf(record.route) {
				o.recordPhase(m, record, pb.HandoffReport_IMPORTED)
			}
		}
	}
}

func (o *observer) observeSpanState(m *machine, state *ownership.State, spanState *ownership.SpanState) {
	if spanState.Rank != 0 { // A plan has released it, without the earlier steps.
		return
	}
	id := handoffID{spanState.Generation, string(spanState.Start)}
	if spanState.HasOrigin() && spanState.Origin.Generation != spanState.Generation {
		if o.supersedingPhases[id] == nil {
			o.supersedingPhases[id] = map[ownership.Phase]bool{}
		}
		o.supersedingPhases[id][spanState.Phase] = true
	}
	record := o.handoffs[id]
	if record == nil {
		// A known handoff's span may have been cut by a later one, so only these start a record.
		isImporting := spanState.Phase == ownership.Importing && spanState.Origin.Generation == spanState.Generation
		if spanState.Phase != ownership.Prepared && !spanState.Cancelled && spanState.Phase != ownership.Released &&
			!isImporting {
			return
		}
		record = &handoffRecord{route: spanState.Route, phases: map[pb.HandoffReport_Phase]bool{}}
		o.handoffs[id] = record
		o.latest = record
	}
	o.recordPhase(m, record, state.GetProgress(record.route))
}

func (o *observer) recordPhase(m *machine, record *handoffRecord, phase pb.HandoffReport_Phase) {
	if record.phases[phase] || m.group != record.route.Group && m.group != record.route.SourceGroup {
		return
	}
	c := o.cluster
	c.trace("%s: %s is %s", m.name, record.route, phase)
	record.phases[phase] = true
	if phase == pb.HandoffReport_ACQUIRED {
		o.acquired = append(o.acquired, record)
	}
	if required, found := requiredPhases[phase]; found {
		require.True(c.t, record.phases[required], "seed %d: %s is %s on %s, but was never %s", c.seed, record.route, phase,
			m.name, required)
	}
	require.False(c.t, record.phases[pb.HandoffReport_RELEASED] && record.phases[pb.HandoffReport_CANCELLED],
		"seed %d: %s was both released and cancelled", c.seed, record.route)
}

// hasReached reports whether the latest handoff has reached phase.
func (o *observer) hasReached(phase pb.HandoffReport_Phase) bool {
	return o.latest != nil && o.latest.phases[phase]
}

func (o *observer) countHandoffs(phase pb.HandoffReport_Phase) (count int) {
	for _, record := range o.handoffs {
		if record.phases[phase] {
			count++
		}
	}
	return count
}

func (c *cluster) waitForPhase(phase pb.HandoffReport_Phase) {
	c.t.Helper()
	c.waitUntil("phase "+phase.String(), func() bool { return c.observer.hasReached(phase) })
}

// waitUntilSettled waits until no handoff is unfinished, and every running replica is ready and
// owns exactly the routes that the catalog gives its group.
func (c *cluster) waitUntilSettled() {
	c.t.Helper()
	c.pollUntil(func() string {
		view := c.findView()
		if view == nil {
			return "the catalog has no leader"
		}
		if handoffs := view.ListHandoffs(); len(handoffs) > 0 {
			return fmt.Sprintf("unfinished handoff: %s", handoffs[0].Route)
		}
		for _, m := range c.machines {
			if obstacle := findDisagreement(m, view.Routes()); obstacle != "" {
				return m.name + ": " + obstacle
			}
			if view.GetGroup(m.group).GetState() == pb.GroupRecord_CREATING && m.group != keyspace.CatalogGroup {
				return m.name + ": its group is not active"
			}
		}
		return ""
	})
}

func findDisagreement(m *machine, routes keyspace.Table) string {
	switch {
	case m.server == nil || m.isPaused:
		return ""
	case !m.isReady():
		return "not ready"
	case m.group == keyspace.CatalogGroup:
		return ""
	}
	state := m.getOwnership()
	for route := range routes.All() {
		for _, spanState := range state.FindOverlapping(route.Span) {
			isOwner := route.Group == m.group
			if isOwner && (spanState.Phase != ownership.Owned || spanState.String() != route.String()) ||
				!isOwner && spanState.Phase != ownership.Absent {
				return fmt.Sprintf("%s is %s, but the catalog has %s", spanState.Route, spanState.Phase, route)
			}
		}
	}
	return ""
}

// verify ends all faults and traffic, and runs the checks that every test shares.
func (c *cluster) verify() {
	c.t.Helper()
	c.endFaults()
	for _, client := range c.clients {
		client.stopWorkers()
	}
	c.operator.pauseScheduler()
	c.waitUntilSettled()
	reader := c.newClient()
	for _, key := range slices.Sorted(maps.Keys(c.keys)) {
		reader.start(newGet(key))
	}
	reader.stopWorkers()
	require.Empty(c.t, reader.failures, "seed %d: final reads", c.seed)
	c.requireRunningClientsWork()
	require.NoError(c.t, c.history.Check().Err(), "seed %d", c.seed)
	c.waitUntilSettled()
	require.NoError(c.t, c.auditCatalog().Err(), "seed %d", c.seed)
	c.runFor(5 * c.scrubInterval)
	require.Zero(c.t, c.logs.getCount("the replicas hold different data"), "seed %d", c.seed)
}

func (c *cluster) auditCatalog() *checker.Report {
	report := checker.NewReport()
	lastVersion := c.findView().Version()
	audit := checker.NewCatalogAudit(report)
	var decisions []documents.Decision
	for _, record := range c.operator.listDecisions() {
		decision := documents.NewDecision(record)
		decisions = append(decisions, decision)
		audit.AddDecision(decision)
	}
	planVersion := c.findView().GetRecoveryResult().GetVersion()
	if planVersion > 0 {
		audit.Restart(planVersion, c.operator.listRoutes(planVersion))
	}
	for version := planVersion + 1; version <= lastVersion; version++ {
		audit.AddVersion(version, c.operator.listRoutes(version), decisions)
	}
	return report
}
