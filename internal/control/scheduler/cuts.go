package scheduler

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// minCutWindowCount is the evidence for a cut: two windows to choose it, one to validate it.
	minCutWindowCount = 3
	// minScansPerPiece is how many scan lengths a piece must hold.
	minScansPerPiece = 2
	// maxPieceBytes is the size of a hot piece that is imported quickly and then fits in a write-back cache.
	maxPieceBytes = 40 << 20
)

// cutRoute isolates route's hot keys and gives parts of its other load to targets, in one change.
func (e *relief) cutRoute(route routeLoad) {
	windows := selectSince(e.windows, route.firstSequence)
	if reason := e.findCutObstacle(route, windows); reason != "" {
		e.leave(route, reason)
		return
	}
	keys := e.findMaterialKeys(e.source, windows, route)
	isolated, usedTargets := e.placeHotKeys(route, keys)
	load, floor, spreadable := e.source.utilization, e.unmovableLoad, route.load
	for _, piece := range isolated {
		spreadable -= piece.Load
		if piece.Group == e.source.id {
			floor += piece.Load / e.source.effectiveCapacity
		} else {
			load -= piece.Load / e.source.effectiveCapacity
		}
	}
	// The load that the group had before the heat stays, and with it the cold bytes that it is on.
	if baseline := slices.Min(e.source.minima[:]) / e.source.effectiveCapacity; baseline <= e.settings.TargetUtilization {
		floor = max(floor, baseline)
	}
	var moved []Piece
	reason := SkipNoTarget
	if len(usedTargets) == 0 || load > e.settings.HighWatermark-minGain {
		quotas, _ := e.assignQuotas(load, floor, e.getMinTargetCount(route), e.countAvailableRoutes(e.share)-1-3*len(keys), usedTargets)
		if quotas = e.trimQuotas(quotas, spreadable/e.source.effectiveCapacity, load); len(quotas) > 0 {
			moved, reason = e.spreadLoad(route, windows, keys, quotas, spreadable, max(0, spreadable-e.toLoad(load-floor)))
		}
	}
	if len(moved)+len(isolated) == 0 {
		if reason == SkipNoTarget {
			e.outcomes[route.ID] = reason
		} else {
			e.leave(route, reason)
		}
		return
	}
	rationale := e.describe(route)
	if len(keys) > 0 {
		rationale.Reason = ReasonHotKey
	}
	e.outcomes[route.ID] = ""
	e.unmovableLoad = max(e.unmovableLoad, floor)
	e.addCut(e.source, route, overlayPieces(moved, isolated), rationale)
}

// getMinTargetCount returns the number of targets that route's size asks for.
func (e *relief) getMinTargetCount(route routeLoad) int {
	if e.isStorm {
		return 1
	}
	return max(1, int(route.bytes/maxPieceBytes))
}

func (e *relief) findCutObstacle(route routeLoad, windows []loadWindow) Reason {
	if isSingleKey(route.Span) {
		return SkipSingleHotKey
	}
	if obstacle := e.findReliefObstacle(route); obstacle != "" {
		return obstacle
	}
	if len(windows) < minCutWindowCount {
		return SkipIncompleteEvidence
	}
	if e.countAvailableRoutes(e.share) < 2 {
		return SkipRouteBudget
	}
	return ""
}

// placeHotKeys returns a piece for each of keys, and the targets that receive one.
func (e *relief) placeHotKeys(route routeLoad, keys []hotKey) (pieces []Piece, usedTargets []*groupState) {
	if len(keys) == 0 {
		return nil, nil
	}
	targets, sourceLoad := e.listTargets(), e.source.utilization
	for _, key := range keys {
		piece := Piece{Span: getKeySpan(key.Key), Group: e.source.id, Load: key.sampledShare * route.load}
		load := piece.Load / e.source.effectiveCapacity
		if next := len(usedTargets); next < len(targets) && sourceLoad > e.getGoal() && e.canTakeKey(targets[next], load, sourceLoad-load) {
			piece.Group, usedTargets, sourceLoad = targets[next].id, targets[:next+1], sourceLoad-load
		}
		pieces = append(pieces, piece)
	}
	return pieces, usedTargets
}

// trimQuotas returns the part of quotas that available load can fill, or nil if the gain for a
// source at sourceLoad is too small for a cut.
func (e *relief) trimQuotas(quotas []quota, available, sourceLoad float64) []quota {
	var total float64
	for _, next := range quotas {
		total += next.load
	}
	requiredGain := minGain
	if e.isStorm && sourceLoad < 1 {
		requiredGain = 3 * minGain
	} else if sourceLoad < e.settings.TargetCeiling {
		requiredGain = 2 * minGain
	}
	if min(total, available) < min(requiredGain, sourceLoad-e.unmovableLoad-minPieceUtilization) || min(total, available) < minPieceUtilization {
		return nil
	}
	if total <= available {
		return quotas
	}
	// Use as few targets as the load needs, and divide it among them in proportion.
	count := 0
	for total = 0; total < available && count < len(quotas); count++ {
		total += quotas[count].load
	}
	for index := range count {
		quotas[index].load *= available / total
	}
	return quotas[:count]
}

// spreadLoad returns adjacent pieces of route that fill quotas, or the reason why there are none.
// spreadable is the route's current load without the hot keys, and steady the part of it that stays.
func (e *relief) spreadLoad(route routeLoad, windows []loadWindow, keys []hotKey, quotas []quota, spreadable, steady float64) ([]Piece, Reason) {
	last := len(windows) - 1
	earlier, latest := poolSamples(windows[:last], route.routeEvidence, keys), poolSamples(windows[last:], route.routeEvidence, keys)
	if len(earlier.keys) == 0 || len(latest.keys) == 0 {
		return nil, SkipNoCutKey
	}
	pooled := poolSamples(windows, route.routeEvidence, keys)
	scale := spreadable / pooled.getTotal() // From the pooled windows' mean load to the current one.
	if isDrifting(earlier, latest) {
		return e.separateDrift(route, encloseDrift(earlier, latest), pooled, scale, quotas[0].target), SkipMovingHotSpot
	}
	detail := windows[last].findPart(route.routeEvidence).detail
	if detail.ScanShare > 0.5 && detail.ActiveKeyCount > 0 {
		pieceCount := int(detail.ActiveKeyCount / (minScansPerPiece * max(1, detail.ScanLimit)))
		if pieceCount < 2 {
			return nil, SkipScansSpanCut
		}
		quotas = quotas[:min(len(quotas), pieceCount-1)]
	}
	var growth func(keyspace.Span) float64
	if e.trend > 0 {
		if rising := pooled.getTotal() - steady; rising > (spreadable-steady)/4 {
			scale = (spreadable - steady) / rising // Only this part was lower in the earlier windows.
		}
		before, after := poolSamples(windows[:len(windows)/2], route.routeEvidence, keys), poolSamples(windows[len(windows)/2:], route.routeEvidence, keys)
		growth = func(span keyspace.Span) float64 { return after.getLoad(span) - before.getLoad(span) }
	}
	if e.settings.Naive.MidpointCuts {
		pooled = pooled.flatten()
	}
	return e.fillQuotas(route.Span, pooled, scale, quotas, growth), SkipNoCutKey
}

// separateDrift returns one piece for the span of a moving hot spot, if route has other load that
// this protects. No cut divides such a hot spot, so the piece is placed like a hot key.
func (e *relief) separateDrift(route routeLoad, span keyspace.Span, pooled distribution, scale float64, target *groupState) []Piece {
	piece := Piece{Span: span.Intersect(route.Span), Group: e.source.id, Load: scale * pooled.getLoad(span)}
	if piece.Equal(route.Span) || scale*pooled.getTotal()-piece.Load < e.toLoad(minMoveUtilization) {
		return nil
	}
	if load := piece.Load / e.source.effectiveCapacity; e.canTakeKey(target, load, e.source.utilization-load) {
		piece.Group = target.id
	}
	return []Piece{piece}
}

func (e *relief) fillQuotas(
	route keyspace.Span, pooled distribution, scale float64, quotas []quota, growth func(keyspace.Span) float64,
) []Piece {
	var total float64
	for _, next := range quotas {
		total += e.toLoad(next.load) / scale
	}
	if total == 0 {
		return nil
	}
	var pieces []Piece
	position := pooled.placeMovingPart(total, growth)
	for _, next := range quotas {
		span := keyspace.Span{Start: pooled.findCut(position)}
		position += e.toLoad(next.load) / scale
		span.End = pooled.findCut(position)
		if span = span.Intersect(route); !span.IsEmpty() {
			pieces = append(pieces, Piece{Span: span, Group: next.target.id, Load: scale * pooled.getLoad(span)})
		}
	}
	return pieces
}

// overlayPieces returns base and top in key order. Where they overlap, top replaces base.
func overlayPieces(base, top []Piece) []Piece {
	for _, upper := range top {
		var next []Piece
		for _, lower := range base {
			if !lower.Overlaps(upper.Span) {
				next = append(next, lower)
				continue
			}
			left, right := lower, lower
			left.End, right.Start, left.Load, right.Load = upper.Start, upper.End, lower.Load/2, lower.Load/2
			if bytes.Compare(left.Start, left.End) < 0 {
				next = append(next, left)
			}
			if !right.IsEmpty() {
				next = append(next, right)
			}
		}
		base = append(next, upper) //nolint:gocritic // next replaces base.
	}
	slices.SortFunc(base, func(a, b Piece) int { return bytes.Compare(a.Start, b.Start) })
	return base
}

// addCut replaces route with pieces, which are in key order, and with pieces on the
// source for the keys between them.
func (r *round) addCut(source *groupState, route routeLoad, pieces []Piece, rationale Rationale) {
	var all []Piece
	var gapIndexes []int
	start, remainingLoad := route.Start, route.load
	addGap := func(end []byte) {
		gapIndexes, all = append(gapIndexes, len(all)), append(all, Piece{Span: keyspace.Span{Start: start, End: end}, Group: source.id})
	}
	for _, piece := range pieces {
		if !bytes.Equal(start, piece.Start) {
			addGap(piece.Start)
		}
		all, start, remainingLoad = append(all, piece), piece.End, remainingLoad-piece.Load
	}
	if !bytes.Equal(start, route.End) {
		addGap(route.End)
	}
	for _, index := range gapIndexes {
		all[index].Load = max(0, remainingLoad) / float64(len(gapIndexes))
	}
	action := ActionSplit
	if len(all) == 1 {
		action = ActionMove
	}
	r.budget.routeDebt += float64(len(all) - 1)
	r.addChange(source, Change{Action: action, Replaced: []keyspace.Route{r.getCurrent(route.ID)}, Pieces: all, Rationale: rationale})
}
