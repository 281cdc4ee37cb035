package workload

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
)

const (
	pollInterval       = 200 * time.Millisecond
	maxLoadSampleCount = 1200
	// skipLineInterval limits the progress lines of one skip reason. The document has every skip.
	skipLineInterval = 5 * time.Second
	// quiesceTimeout is how long handoffs may take to finish after the run.
	quiesceTimeout = 2 * time.Minute
)

// observer follows the catalog during a run. Except for status, it belongs to one goroutine at a time.
type observer struct {
	run     *run
	initial documents.Status
	status  atomic.Pointer[documents.Status]

	sequence uint64
	// decisions holds the latest form of each record that changed during the run; countsBefore, the
	// counts that the folded skips had at its start.
	decisions    map[decisionID]documents.Decision
	countsBefore map[decisionID]uint64
	nextSkipLine map[string]time.Duration // By reason.
	routesPeak   int
	samples      []result.LoadSample
	// skippedVersionCount is the number of catalog versions that forced recoveries have skipped during the run.
	skippedVersionCount uint64

	audit          *checker.CatalogAudit // Nil unless the run is checked.
	auditedVersion uint64
	unaudited      []documents.Decision
}

// decisionID is the same for every repeat of a skip.
type decisionID struct {
	sequence, term uint64
	reason         string
	route          keyspace.RouteID
	group          keyspace.GroupID
	firstTimeMs    int64
}

func identifyDecision(decision documents.Decision) decisionID {
	if !decision.IsSkip() {
		return decisionID{sequence: decision.Sequence}
	}
	return decisionID{0, decision.Term, decision.Reason, decision.RouteID, decision.Group, decision.FirstTime.UnixMilli()}
}

// newObserver records the catalog's state before the run. report is nil unless the run is checked.
func newObserver(ctx context.Context, r *run, report *checker.Report) (*observer, error) {
	o := &observer{
		run: r, decisions: map[decisionID]documents.Decision{}, countsBefore: map[decisionID]uint64{},
		nextSkipLine: map[string]time.Duration{},
	}
	earlier, err := r.admin.ListDecisions(ctx, admin.DecisionFilter{})
	if err != nil {
		return nil, err
	}
	for _, decision := range earlier.Decisions {
		o.sequence = decision.Sequence
		o.countsBefore[identifyDecision(decision)] = decision.Count
	}
	o.initial, err = r.admin.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	o.status.Store(&o.initial)
	o.routesPeak = o.initial.RouteCount
	o.auditedVersion = o.initial.Catalog.Version
	if report != nil {
		routes, _, err := r.admin.ListRoutes(ctx, o.auditedVersion)
		if err != nil {
			return nil, err
		}
		o.audit = checker.NewCatalogAudit(report)
		o.audit.AddVersion(o.auditedVersion, routes, nil)
	}
	return o, nil
}

// follow polls until ctx ends. A failed poll loses only a load sample.
func (o *observer) follow(ctx context.Context) {
	sampleInterval := o.run.scenario.Duration / maxLoadSampleCount
	for nextSample := time.Duration(0); ctx.Err() == nil; _ = sleep(ctx, pollInterval) {
		status, err := o.poll(ctx)
		if elapsed := o.run.getElapsed(); err == nil && elapsed >= nextSample {
			sample := result.LoadSample{
				AtS: result.RoundSeconds(elapsed), Routes: status.RouteCount, Utilization: map[keyspace.GroupID]float64{},
			}
			for _, group := range status.Groups {
				if group.Capacity > 0 {
					sample.Utilization[group.ID] = float64(int(group.Utilization*1000)) / 1000
				}
			}
			o.samples = append(o.samples, sample)
			nextSample = elapsed + sampleInterval
		}
	}
}

// poll reads the status and the new decisions, and audits every version up to the status's.
func (o *observer) poll(ctx context.Context) (documents.Status, error) {
	status, err := o.run.admin.GetStatus(ctx)
	if err != nil {
		return status, err
	}
	if previous := o.status.Swap(&status); previous.Catalog.Version < status.RecoveryVersion {
		o.skippedVersionCount += status.RecoveryVersion - previous.Catalog.Version - 1
	}
	o.routesPeak = max(o.routesPeak, status.RouteCount)
	added, err := o.run.admin.ListDecisions(ctx, admin.DecisionFilter{AfterSequence: o.sequence})
	if err != nil {
		return status, err
	}
	for _, decision := range added.Decisions {
		o.addDecision(decision)
	}
	if o.audit != nil && o.auditedVersion < status.RecoveryVersion {
		routes, _, err := o.run.admin.ListRoutes(ctx, status.RecoveryVersion)
		if err != nil {
			return status, err
		}
		o.auditedVersion = status.RecoveryVersion
		o.audit.Restart(o.auditedVersion, routes)
	}
	for o.audit != nil && o.auditedVersion < status.Catalog.Version {
		deltas, err := o.run.admin.ListVersions(ctx, o.auditedVersion)
		if err != nil {
			return status, err
		}
		// The decisions of later versions than the status's may not have been read.
		for _, delta := range deltas[:min(uint64(len(deltas)), status.Catalog.Version-o.auditedVersion)] {
			o.audit.AddDelta(delta, o.unaudited)
			o.auditedVersion++
		}
		o.unaudited = slices.DeleteFunc(o.unaudited, func(decision documents.Decision) bool {
			return decision.CatalogVersion <= o.auditedVersion
		})
	}
	return status, nil
}

func (o *observer) addDecision(decision documents.Decision) {
	o.sequence = decision.Sequence
	if o.audit != nil {
		o.audit.AddDecision(decision)
		o.unaudited = append(o.unaudited, decision)
	}
	id := identifyDecision(decision)
	_, isRepeat := o.decisions[id]
	decision.Count -= o.countsBefore[id]
	o.decisions[id] = decision
	at := o.getTime(decision)
	if isRepeat || decision.IsSkip() && at < o.nextSkipLine[decision.Reason] {
		return
	}
	o.nextSkipLine[decision.Reason] = at + skipLineInterval
	o.run.printEvent(at, result.Decision{Decision: decision})
}

// getTime returns the time in the run of the decision's first occurrence, by the catalog's clock.
func (o *observer) getTime(decision documents.Decision) time.Duration {
	return max(decision.FirstTime.Sub(o.run.startTime), 0)
}

// summarize adds the control plane's part to document, at the end of the run.
func (o *observer) summarize(ctx context.Context, document *result.Document) {
	if _, err := o.poll(ctx); err != nil && ctx.Err() == nil {
		document.Notes = append(document.Notes,
			"The catalog did not answer at the end of the run, so its figures are incomplete: "+err.Error())
	}
	final := o.status.Load()
	control := &document.ControlPlane
	control.CatalogChanges = final.Catalog.Version - o.initial.Catalog.Version - o.skippedVersionCount
	control.BytesMoved = final.BytesMoved - o.initial.BytesMoved
	control.RoutesStart = o.initial.RouteCount
	control.RoutesPeak = o.routesPeak
	control.RoutesEnd = final.RouteCount
	for _, decision := range slices.SortedFunc(maps.Values(o.decisions), func(a, b documents.Decision) int {
		if order := a.FirstTime.Compare(b.FirstTime); order != 0 {
			return order
		}
		return int(a.Sequence) - int(b.Sequence)
	}) {
		document.AddDecision(decision, o.getTime(decision))
	}
	document.GroupLoad = append(document.GroupLoad, o.samples...)
}

// finishAudit waits for a version without handoffs, and audits up to it.
func (o *observer) finishAudit(ctx context.Context, report *checker.Report) {
	for deadline := time.Now().Add(quiesceTimeout); ; {
		status, err := o.poll(ctx)
		if err == nil && status.PendingHandoffs == 0 || time.Now().After(deadline) || sleep(ctx, pollInterval/4) != nil {
			var routes []keyspace.Route
			if err == nil {
				routes, _, err = o.run.admin.ListRoutes(ctx, o.auditedVersion)
			}
			if err == nil {
				o.audit.CheckListing(routes)
			} else {
				report.AddViolation(checker.CheckIncomplete, "audit of the catalog after version %d: %v", o.auditedVersion, err)
			}
			o.audit.CheckFinished()
			return
		}
	}
}
