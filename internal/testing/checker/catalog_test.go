package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

// catalogLog is a split with a move (version 2), its end (3), and a second split (4).
type catalogLog struct {
	versions  [][]keyspace.Route
	decisions []documents.Decision
}

func newCatalogLog() *catalogLog {
	newRoute := func(
		start, end string, id keyspace.RouteID, generation keyspace.Generation, group, source keyspace.GroupID,
	) keyspace.Route {
		return keyspace.Route{
			Span: keyspace.Span{Start: []byte(start), End: []byte(end)}, ID: id, Generation: generation, Group: group,
			SourceGroup: source,
		}
	}
	newSplit := func(version uint64, route keyspace.Route) documents.Decision {
		return documents.Decision{
			Sequence: version, Term: 5, Action: "split", Reason: "overload", Group: 1, Count: 1, CatalogVersion: version,
			Span:     documents.NewSpan(route.Span),
			Evidence: []documents.Evidence{{Group: 1, GroupTerm: 3, SchedulerTerm: 5, RouteGeneration: route.Generation}},
		}
	}
	whole := newRoute("", "", 1, 1, 1, 0)
	left := newRoute("", "m", 2, 2, 1, 0)
	right := newRoute("m", "", 3, 2, 2, 0)
	return &catalogLog{
		versions: [][]keyspace.Route{
			{whole}, {left, newRoute("m", "", 3, 2, 2, 1)}, {left, right},
			{newRoute("", "c", 4, 4, 1, 0), newRoute("c", "m", 5, 4, 1, 0), right},
		},
		decisions: []documents.Decision{newSplit(2, whole), newSplit(4, left)},
	}
}

func (l *catalogLog) audit() *Report {
	report := NewReport()
	audit := NewCatalogAudit(report)
	for _, decision := range l.decisions {
		audit.AddDecision(decision)
	}
	for index, routes := range l.versions {
		if routes != nil {
			audit.AddVersion(uint64(index+1), routes, l.decisions)
		}
	}
	audit.CheckFinished()
	return report
}

// auditDeltas is like audit, but passes only the routes that differ between the versions.
func (l *catalogLog) auditDeltas() *Report {
	report := NewReport()
	audit := NewCatalogAudit(report)
	for _, decision := range l.decisions {
		audit.AddDecision(decision)
	}
	subtract := func(routes, others []keyspace.Route) []keyspace.Route {
		return slices.DeleteFunc(slices.Clone(routes), func(route keyspace.Route) bool {
			return slices.ContainsFunc(others, func(other keyspace.Route) bool { return isSameRoute(route, other) })
		})
	}
	previous := l.versions[0]
	audit.AddVersion(1, previous, nil)
	for index, routes := range l.versions[1:] {
		if routes != nil {
			audit.AddDelta(admin.VersionDelta{
				Version: uint64(index + 2), Removed: subtract(previous, routes), Added: subtract(routes, previous),
			}, l.decisions)
			previous = routes
		}
	}
	audit.CheckListing(previous)
	audit.CheckFinished()
	return report
}

func TestCatalogAuditComparesDeltasWithItsTable(t *testing.T) {
	log := newCatalogLog()
	report := NewReport()
	audit := NewCatalogAudit(report)
	audit.AddVersion(2, log.versions[1], nil)
	audit.CheckListing(log.versions[2])
	require.ErrorContains(t, report.Err(), "version 2 lists 2 routes, which differ")
	audit.AddDelta(admin.VersionDelta{Version: 3, Removed: log.versions[2][1:], Added: log.versions[2][1:]}, nil)
	require.ErrorContains(t, report.Err(), "version 3 removed")
}

func TestCatalogAuditFindsEachCorruption(t *testing.T) {
	require.NoError(t, newCatalogLog().audit().Err())
	require.NoError(t, newCatalogLog().auditDeltas().Err())
	for name, test := range map[string]struct {
		corrupt  func(*catalogLog)
		expected Check
	}{
		"gap":     {func(l *catalogLog) { l.versions[3][0].End = []byte("b") }, CheckCoverage},
		"overlap": {func(l *catalogLog) { l.versions[3][0].End = []byte("d") }, CheckCoverage},
		"split applied twice": {
			func(l *catalogLog) { l.decisions = append(l.decisions, l.decisions[1]) }, CheckAppliedOnce,
		},
		"split without a decision":    {func(l *catalogLog) { l.decisions = l.decisions[:1] }, CheckAppliedOnce},
		"decision without effect":     {func(l *catalogLog) { l.versions[3] = l.versions[2] }, CheckAppliedOnce},
		"change without a generation": {func(l *catalogLog) { l.versions[3][2].Group = 3 }, CheckAppliedOnce},
		"move without a handoff":      {func(l *catalogLog) { l.versions[3][1].Group = 2 }, CheckHandoff},
		"unfinished handoff":          {func(l *catalogLog) { l.versions = l.versions[:2] }, CheckHandoff},
		"evidence of an earlier term": {
			func(l *catalogLog) { l.decisions[1].Evidence[0].SchedulerTerm = 4 }, CheckEvidence,
		},
		"evidence of a deposed leader": {func(l *catalogLog) { l.decisions[1].Evidence[0].GroupTerm = 2 }, CheckEvidence},
		"evidence of an old generation": {
			func(l *catalogLog) { l.decisions[1].Evidence[0].RouteGeneration = 1 }, CheckEvidence,
		},
		"no evidence": {func(l *catalogLog) { l.decisions[1].Evidence = nil }, CheckEvidence},
		"change of a deposed scheduler": {
			func(l *catalogLog) {
				l.decisions[1].Term = 4
				l.decisions[1].Evidence[0].SchedulerTerm = 4
			}, CheckEvidence,
		},
		"missing version": {func(l *catalogLog) { l.versions[2] = nil }, CheckIncomplete},
	} {
		log := newCatalogLog()
		test.corrupt(log)
		for _, report := range []*Report{log.audit(), log.auditDeltas()} {
			require.False(t, report.Passed, name)
			require.Equal(t, test.expected, report.Violations[0].Check, name)
		}
	}
}
