package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

// trialBinCount is the number of consecutive intervals, TrendLength in all, in each of which a change must have lowered
// the goodput. A stall lowers it in fewer.
const trialBinCount = 3

// The groups of a trial may have stalled if their mean served load is below maxStalledShare of their former total.
const maxStalledShare = 0.15

// trial measures the result of changes for load, which a price only predicts. Changes that have a group in common are
// one trial, because their effects on that group cannot be told apart.
type trial struct {
	// owners holds the changed spans, each with the group that it had before.
	owners keyspace.Table
	// pieces holds the same keys, each with the group that the changes gave it. Any other group is not their result.
	pieces keyspace.Table
	// baselines holds what the groups served before. No group is in two trials.
	baselines map[keyspace.GroupID]baseline
	// minDifference is the least difference in goodput that counts.
	minDifference float64
	// spareLoad is the capacity that the sources had left, which bounds what the groups could gain without the changes.
	spareLoad float64
	// hasGained is true once the groups have gained more than spareLoad. A later fall has another cause, such as a stall.
	hasGained bool
	changedAt time.Duration
	// settledAt is when the last handoff of owners was seen unfinished.
	settledAt time.Duration
	// undone is nil unless the changes have been undone. The trial then measures the result of that.
	undone *undoRecord
}

// baseline is what a group served before a change. It is valid in groupTerm only.
type baseline struct {
	groupTerm  uint64
	goodput    float64
	servedLoad float64
}

// undoRecord keeps undone changes from being repeated.
type undoRecord struct {
	spans keyspace.Table
	// goodput is what the groups served with the changes.
	goodput float64
	// Until expiresAt the spans do not change for load, or, if isRefuted, no change of them is undone.
	expiresAt time.Duration
	duration  time.Duration
	// isRefuted is true if the goodput did not rise again, so the changes had not caused its fall.
	isRefuted bool
}

func (u *undoRecord) overlaps(span keyspace.Span) bool {
	for range u.spans.Overlapping(span) {
		return true
	}
	return false
}

// isUndone reports whether span must not change for load, because that has lowered the goodput before.
func (r *round) isUndone(span keyspace.Span) bool {
	return slices.ContainsFunc(r.undoRecords, func(record *undoRecord) bool {
		return !record.isRefuted && r.now.Monotonic < record.expiresAt && record.overlaps(span)
	})
}

// addTrial starts to measure the change that replaces span, which source owns, with pieces.
func (r *round) addTrial(source *groupState, span keyspace.Span, pieces []Piece) {
	added := &trial{
		owners: keyspace.NewTable(keyspace.Route{Span: span, Group: source.id}), baselines: map[keyspace.GroupID]baseline{},
		changedAt: r.now.Monotonic, settledAt: r.now.Monotonic,
	}
	for _, piece := range append([]Piece{{Group: source.id}}, pieces...) {
		group := r.stateByID[piece.Group]
		if group.windows.getLatest().goodput == nil {
			return
		}
		// A burst is served from buffers at first, faster than the group can sustain.
		servedLoad := group.forecast.current.average(getServedLoad)
		scale := min(1, group.capacity/servedLoad)
		added.baselines[group.id] = baseline{
			groupTerm: group.groupTerm, goodput: scale * group.forecast.current.average(getGoodput),
			servedLoad: scale * servedLoad,
		}
	}
	if len(added.baselines) == 1 {
		return
	}
	for _, piece := range pieces {
		added.pieces = added.pieces.Replace(keyspace.Route{Span: piece.Span, Group: piece.Group})
	}
	added.minDifference = r.MinUtilization * max(added.baselines[source.id].goodput, r.getTolerance()*source.capacity)
	added.spareLoad = max(0, source.capacity-added.baselines[source.id].servedLoad)
	r.trials = slices.DeleteFunc(r.trials, added.absorb)
	// More spans could not be restored at once.
	if added.owners.Len() <= maxTargetCount {
		r.trials = append(r.trials, added)
	}
}

// absorb reports whether earlier has a group in common with t, which then replaces it.
func (t *trial) absorb(earlier *trial) bool {
	for id := range t.baselines {
		if _, isCommon := earlier.baselines[id]; !isCommon {
			continue
		}
		if earlier.undone == nil {
			maps.Copy(t.baselines, earlier.baselines)
			t.owners = t.owners.Replace(slices.Collect(earlier.owners.All())...)
			t.pieces = earlier.pieces.Replace(slices.Collect(t.pieces.All())...)
			t.minDifference = max(t.minDifference, earlier.minDifference)
			t.spareLoad += earlier.spareLoad
		}
		return true
	}
	return false
}

// evaluateTrials undoes the changes that have lowered the goodput, and forgets the trials that have ended.
func (r *round) evaluateTrials() {
	r.trials = slices.DeleteFunc(r.trials, r.evaluateTrial)
	r.undoRecords = slices.DeleteFunc(r.undoRecords, func(record *undoRecord) bool {
		return r.now.Monotonic >= record.expiresAt+r.CutRetention
	})
}

func (r *round) evaluateTrial(t *trial) (hasEnded bool) {
	for id, before := range t.baselines {
		if group := r.stateByID[id]; group == nil || group.groupTerm != before.groupTerm {
			return true
		}
	}
	goodput, loss := r.measureTrial(t)
	t.hasGained = t.hasGained || goodput > t.sumBaselines().goodput+t.spareLoad+t.minDifference
	// Keys cannot return to a group before their import has ended.
	if r.hasHandoff(t.owners) {
		t.settledAt = r.now.Monotonic
		return r.now.Monotonic-t.changedAt >= r.CutRetention
	}
	age := r.now.Monotonic - t.settledAt
	if age < r.TrendLength+timing.ColdWindow {
		return false
	}
	if t.undone != nil {
		t.undone.isRefuted = goodput < t.undone.goodput+t.minDifference
		return true
	}
	if loss > t.minDifference && r.undoTrial(t, goodput, loss) {
		r.recordUndo(t, goodput)
		return false
	}
	return age >= r.Cooldown
}

// hasHandoff reports whether a change of keys of spans is unfinished.
func (r *round) hasHandoff(spans keyspace.Table) bool {
	for span := range spans.All() {
		for route := range r.view.Table().Overlapping(span.Span) {
			if r.isImporting(route) || r.isPending(route.ID) {
				return true
			}
		}
	}
	return false
}

// sumBaselines adds in the order of the group IDs, so that its rounding is deterministic.
func (t *trial) sumBaselines() (sum baseline) {
	for _, id := range slices.Sorted(maps.Keys(t.baselines)) {
		sum.goodput += t.baselines[id].goodput
		sum.servedLoad += t.baselines[id].servedLoad
	}
	return sum
}

// measureTrial returns the recent goodput of the groups of t, and how far it has stayed below what they would have
// served of their present load before the changes. So a load that has fallen by itself is no loss.
func (r *round) measureTrial(t *trial) (goodput, loss float64) {
	ids := slices.Sorted(maps.Keys(t.baselines))
	before := t.sumBaselines()
	if before.servedLoad == 0 {
		return 0, 0
	}
	loss = before.goodput
	binLength := r.TrendLength / trialBinCount
	for bin := range time.Duration(trialBinCount) {
		var binGoodput, offeredLoad float64
		for _, id := range ids {
			windows := r.stateByID[id].windows
			if windows.getDuration() < r.TrendLength {
				return 0, 0
			}
			binGoodput += windows.averageBetween(bin*binLength, (bin+1)*binLength, getGoodput)
			offeredLoad += windows.averageBetween(bin*binLength, (bin+1)*binLength, getOfferedLoad)
		}
		loss = min(loss, before.goodput*min(1, offeredLoad/before.servedLoad)-binGoodput)
		goodput += binGoodput / trialBinCount
	}
	return goodput, loss
}

// hasStalled reports whether the groups of t have served as little as in a stall in the last TrendLength.
func (r *round) hasStalled(t *trial) bool {
	var servedLoad float64
	for _, id := range slices.Sorted(maps.Keys(t.baselines)) {
		servedLoad += r.stateByID[id].windows.averageBetween(0, r.TrendLength, getServedLoad)
	}
	return servedLoad/float64(len(t.baselines)) < maxStalledShare*t.sumBaselines().servedLoad
}

// findUndoObstacle returns why the spans of t may not return to their groups now, or "".
func (r *round) findUndoObstacle(t *trial) string {
	if r.view.IsPaused() {
		return skipDetails[SkipPaused]
	}
	if t.hasGained {
		return "they had first raised it beyond the capacity of their sources"
	}
	for original := range t.owners.All() {
		isRefuted := slices.ContainsFunc(r.undoRecords, func(record *undoRecord) bool {
			return record.isRefuted && r.now.Monotonic < record.expiresAt && record.overlaps(original.Span)
		})
		if isRefuted {
			return "an earlier undo did not raise it"
		}
		if group := r.stateByID[original.Group]; group.IsDraining || group.IsShortOfDisk || group.IsAtRouteLimit {
			return fmt.Sprintf("group %d is draining, short of disk or at its route limit", group.id)
		}
	}
	return ""
}

// isAsPlanned reports whether the changes of t have assigned all keys of route to the group that has it now.
func (t *trial) isAsPlanned(route keyspace.Route) bool {
	for piece := range t.pieces.Overlapping(route.Span) {
		if piece.Group != route.Group {
			return false
		}
	}
	return true
}

// undoTrial moves the routes of t back, or records why not. It reports whether any has moved.
func (r *round) undoTrial(t *trial, goodput, loss float64) (hasMoved bool) {
	detail := fmt.Sprintf("after the last changes, the goodput of %d groups has fallen from %.0f/s to %.0f/s",
		len(t.baselines), goodput+loss, goodput)
	obstacle := r.findUndoObstacle(t)
	for original := range t.owners.All() {
		for route := range r.view.Table().Overlapping(original.Span) {
			switch {
			case route.Group == original.Group || r.stateByID[route.Group] == nil:
			case !t.isAsPlanned(route) || !original.Covers(route.Span):
				r.declineMove(route, SkipUndoDeclined, detail+", but the route has been moved or merged since")
			case obstacle != "":
				r.declineMove(route, SkipUndoDeclined, detail+", but "+obstacle)
			default:
				r.moveRoute(route, r.stateByID[original.Group], ReasonUndo, detail)
				hasMoved = true
			}
		}
	}
	return hasMoved
}

// recordUndo keeps the changes of t from being repeated. Their cuts stay until they are quiet. Each repetition waits
// twice as long, but the first does not wait if the groups may have stalled.
func (r *round) recordUndo(t *trial, goodput float64) {
	record := &undoRecord{spans: t.owners, goodput: goodput, duration: 2 * r.QuietPeriod}
	if r.hasStalled(t) {
		record.duration = 0 // Only a repetition can tell a stall from harm.
	}
	for original := range t.owners.All() {
		for _, earlier := range r.undoRecords {
			if earlier.overlaps(original.Span) {
				record.duration = max(record.duration, 2*r.QuietPeriod, min(2*earlier.duration, r.CutRetention))
				record.spans = record.spans.Replace(slices.Collect(earlier.spans.All())...)
			}
		}
	}
	record.expiresAt = r.now.Monotonic + record.duration
	r.undoRecords = append(r.undoRecords, record)
	t.undone = record
	t.settledAt = r.now.Monotonic
}

// describeMove returns the rationale of a decision about route, whose group has evidence.
func (r *round) describeMove(route keyspace.Route, reason Reason, detail string) Rationale {
	source := r.stateByID[route.Group]
	measured := r.findRouteLoad(route)
	if measured.routeEvidence == nil {
		measured.routeEvidence = &routeEvidence{Route: route, firstSequence: source.windows.getLatest().sequence}
	}
	evidence := r.citeWindows(source.groupEvidence, source.windows.getRecent(r.TrendLength), measured.routeEvidence)
	return Rationale{Reason: reason, Detail: detail, Load: measured.load, Evidence: evidence}
}

// moveRoute moves route, whose group has evidence, to target.
func (r *round) moveRoute(route keyspace.Route, target *groupState, reason Reason, detail string) {
	source := r.stateByID[route.Group]
	rationale := r.describeMove(route, reason, detail)
	source.load -= rationale.Load
	target.load += rationale.Load
	r.addChange(source, Change{
		Action: ActionMove, Replaced: []keyspace.Route{route},
		Pieces:    []Piece{{Span: route.Span, Group: target.id, Load: rationale.Load}},
		Rationale: rationale,
	})
}
