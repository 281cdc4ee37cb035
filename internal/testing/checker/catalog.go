package checker

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

// CatalogAudit checks consecutive catalog versions and the decisions that created them. It keeps
// only the latest version.
type CatalogAudit struct {
	report  *Report
	version uint64
	table   keyspace.Table
	// term is the highest term of a change, and groupTerms the highest terms that its changes cited.
	term       uint64
	groupTerms map[keyspace.GroupID]uint64
}

// NewCatalogAudit returns an audit that adds its findings to report.
func NewCatalogAudit(report *Report) *CatalogAudit {
	return &CatalogAudit{report: report, groupTerms: map[keyspace.GroupID]uint64{}}
}

// AddVersion checks the routes of version, which follows the previous call's. decisions may hold
// those of any version; the ones that created this version must be among them. The first call sets
// the starting point, and checks only coverage.
func (a *CatalogAudit) AddVersion(version uint64, routes []keyspace.Route, decisions []documents.Decision) {
	if err := keyspace.CheckCoverage(slices.Values(routes)); err != nil {
		a.report.AddViolation(CheckCoverage, "version %d: %v", version, err)
	}
	a.checkVersion(version, routes, decisions)
	a.version = version
	a.table = keyspace.NewTable(routes...)
}

// Restart is like the first call of AddVersion. It follows a forced recovery, whose plan starts a new history.
func (a *CatalogAudit) Restart(version uint64, routes []keyspace.Route) {
	*a = *NewCatalogAudit(a.report)
	a.AddVersion(version, routes, nil)
}

// AddDelta is like AddVersion, in time proportional to the change. It must not be the first call.
func (a *CatalogAudit) AddDelta(delta admin.VersionDelta, decisions []documents.Decision) {
	for _, route := range delta.Removed {
		if current, _ := a.table.Find(route.Start); !isSameRoute(current, route) {
			a.report.AddViolation(CheckAppliedOnce, "version %d removed %s, but the previous version has %s", delta.Version,
				route, current)
		}
	}
	if removed, added := joinSpans(delta.Removed), joinSpans(delta.Added); !slices.EqualFunc(removed, added,
		keyspace.Span.Equal) {
		a.report.AddViolation(CheckCoverage, "version %d removed the keys %v, but added %v", delta.Version, removed, added)
	}
	a.checkVersion(delta.Version, delta.Added, decisions)
	a.version = delta.Version
	a.table = a.table.Replace(delta.Added...)
}

// CheckListing verifies that the deltas have led to routes, which the catalog lists for the latest version.
func (a *CatalogAudit) CheckListing(routes []keyspace.Route) {
	if !slices.EqualFunc(slices.Collect(a.table.All()), routes, isSameRoute) {
		a.report.AddViolation(CheckCoverage, "version %d lists %d routes, which differ from the %d that its changes give",
			a.version, len(routes), a.table.Len())
	}
}

func isSameRoute(a, b keyspace.Route) bool {
	return a.Equal(b.Span) && a.ID == b.ID && a.Generation == b.Generation && a.Group == b.Group &&
		a.SourceGroup == b.SourceGroup
}

// joinSpans returns the spans of routes in key order, with exactly adjacent ones joined.
func joinSpans(routes []keyspace.Route) (spans []keyspace.Span) {
	for _, route := range slices.SortedFunc(slices.Values(routes), func(a, b keyspace.Route) int {
		return bytes.Compare(a.Start, b.Start)
	}) {
		if last := len(spans) - 1; last >= 0 && len(route.Start) > 0 && !route.IsEmpty() &&
			bytes.Equal(spans[last].End, route.Start) {
			spans[last].End = route.End
		} else {
			spans = append(spans, route.Span)
		}
	}
	return spans
}

// checkVersion checks routes, which include all that version wrote, against the previous version.
func (a *CatalogAudit) checkVersion(version uint64, routes []keyspace.Route, decisions []documents.Decision) {
	a.report.VersionsChecked++
	switch {
	case a.version == 0:
	case version != a.version+1:
		a.report.AddViolation(CheckIncomplete, "version %d follows version %d", version, a.version)
	default:
		a.checkTransition(version, routes, slices.DeleteFunc(slices.Clone(decisions), func(decision documents.Decision) bool {
			return decision.CatalogVersion != version || decision.IsSkip()
		}))
	}
}

func decodeSpan(span documents.Span) keyspace.Span {
	start, _ := hex.DecodeString(span.StartHex) // A malformed span matches no change, which is reported.
	end, _ := hex.DecodeString(span.EndHex)
	return keyspace.Span{Start: start, End: end}
}

func (a *CatalogAudit) checkTransition(version uint64, routes []keyspace.Route, changes []documents.Decision) {
	hasEffect := make([]bool, len(changes))
	for _, route := range routes {
		previous, _ := a.table.Find(route.Start)
		if uint64(route.Generation) != version {
			isSameRoute := route.Equal(previous.Span) && route.ID == previous.ID && route.Generation == previous.Generation
			hasNewSource := route.IsMoving() && route.SourceGroup != previous.SourceGroup
			if !isSameRoute || route.Group != previous.Group || hasNewSource {
				a.report.AddViolation(CheckAppliedOnce, "version %d: %s replaced %s without a new generation", version, route,
					previous)
			}
			continue
		}
		a.checkOwner(route)
		changeCount := 0
		for index, change := range changes {
			if decodeSpan(change.Span).Overlaps(route.Span) {
				hasEffect[index] = true
				changeCount += int(change.Count)
			}
		}
		if changeCount != 1 {
			a.report.AddViolation(CheckAppliedOnce, "version %d: %d decisions created %s, expected 1", version, changeCount,
				route)
		}
	}
	for index, change := range changes {
		if !hasEffect[index] {
			a.report.AddViolation(CheckAppliedOnce, "version %d: decision %d (%s of route %d) changed no route", version,
				change.Sequence, change.Action, change.RouteID)
		}
		a.checkChange(change)
	}
}

// checkOwner verifies that a new route starts on the group that has its keys.
func (a *CatalogAudit) checkOwner(route keyspace.Route) {
	for previous := range a.table.Overlapping(route.Span) {
		isGivenBack := !route.IsMoving() && route.Equal(previous.Span)
		// A change that supersedes a handoff starts on its target, and cannot return keys to its source.
		supersedes := previous.IsMoving() && previous.Covers(route.Span) && route.ID != previous.ID &&
			route.ServingGroup() == previous.Group && route.Group != previous.SourceGroup
		isOnOwner := route.ServingGroup() == previous.ServingGroup() && (!previous.IsMoving() || isGivenBack)
		if !isOnOwner && !supersedes {
			a.report.AddViolation(CheckHandoff, "%s replaced %s, which needs a finished handoff", route, previous)
		}
	}
}

func (a *CatalogAudit) checkChange(change documents.Decision) {
	if change.Term < a.term {
		a.report.AddViolation(CheckEvidence, "decision %d has term %d, after a change of term %d", change.Sequence,
			change.Term, a.term)
	}
	if change.Term > a.term {
		a.term = change.Term
		clear(a.groupTerms)
	}
	if change.Action == "split" && change.Reason != "manual" && len(change.Evidence) == 0 {
		a.report.AddViolation(CheckEvidence, "decision %d (split, %s) has no evidence", change.Sequence, change.Reason)
	}
	replaced := slices.Collect(a.table.Overlapping(decodeSpan(change.Span)))
	for _, window := range change.Evidence {
		if window.GroupTerm < a.groupTerms[window.Group] {
			a.report.AddViolation(CheckEvidence, "decision %d cites term %d of group %d, after term %d", change.Sequence,
				window.GroupTerm, window.Group, a.groupTerms[window.Group])
		}
		a.groupTerms[window.Group] = max(a.groupTerms[window.Group], window.GroupTerm)
		if window.Group == change.Group && !slices.ContainsFunc(replaced, func(route keyspace.Route) bool {
			return route.Generation == window.RouteGeneration
		}) {
			a.report.AddViolation(CheckEvidence, "decision %d cites generation %d, but replaced %v", change.Sequence,
				window.RouteGeneration, replaced)
		}
	}
}

// AddDecision checks that decision, which may be a skip, cites only windows of its own term.
func (a *CatalogAudit) AddDecision(decision documents.Decision) {
	a.report.DecisionsChecked++
	for _, window := range decision.Evidence {
		if window.SchedulerTerm != decision.Term {
			a.report.AddViolation(CheckEvidence, "decision %d of term %d cites window %d of group %d from scheduler term %d",
				decision.Sequence, decision.Term, window.WindowSequence, window.Group, window.SchedulerTerm)
		}
	}
}

// CheckFinished verifies that the latest version has no handoff in progress.
func (a *CatalogAudit) CheckFinished() {
	for route := range a.table.All() {
		if route.IsMoving() {
			a.report.AddViolation(CheckHandoff, "version %d: the handoff of %s is unfinished", a.version, route)
		}
	}
}
