package scheduler

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// marginDeviations is the sampling margin of a key's share, in standard deviations.
	marginDeviations = 4
	// minHotKeyUtilization is the load below which a key is not worth a route. It is above
	// QuietUtilization, so that an isolated key is not merged back.
	minHotKeyUtilization = 0.06
	// dominantKeyShare is the share of its route from which a key is isolated even on a group with room.
	dominantKeyShare = 0.5
	// Unless the rest of its route has minNeighbourUtilization, it must also have that share of its
	// group's load, and twice minHotKeyUtilization.
	minNeighbourUtilization = 0.01
	// minDominantWindowCount is the number of consecutive windows that must show such a key. The
	// first and last may be covered in part, so they do not count towards MinOverload.
	minDominantWindowCount = 3
)

type hotKey struct {
	HotKey
	// sampledShare is the best estimate of the share, without the margin.
	sampledShare float64
}

// findHotKeys returns the keys whose share of route's load in windows certainly reaches
// HotKeyShare, hottest first. A window whose sketch does not report a key counts as 0 for it.
func (s *Scheduler) findHotKeys(windows []loadWindow, route *routeEvidence) []hotKey {
	var keys []hotKey
	var totalCost, variance float64
	for _, window := range windows {
		part := window.findPart(route)
		cost := part.load * window.duration.Seconds()
		totalCost += cost
		variance += cost * cost / max(1, float64(part.detail.GetSampleCount()))
		for _, frequent := range part.detail.GetFrequentKeys() {
			index := slices.IndexFunc(keys, func(key hotKey) bool { return bytes.Equal(key.Key, frequent.GetKey()) })
			if index < 0 {
				index, keys = len(keys), append(keys, hotKey{HotKey: HotKey{Key: append([]byte{}, frequent.GetKey()...)}})
			}
			load := frequent.GetLoad()
			if !s.settings.Naive.RawSketchCount {
				load -= frequent.GetError()
			}
			keys[index].sampledShare += float64(load) * window.duration.Seconds()
		}
	}
	for index := range keys {
		key := &keys[index]
		key.sampledShare = min(1, key.sampledShare/totalCost)
		key.Share = key.sampledShare
		if !s.settings.Naive.RawSketchCount {
			key.Share = getWilsonLowerBound(key.sampledShare, totalCost*totalCost/variance)
		}
	}
	keys = slices.DeleteFunc(keys, func(key hotKey) bool { return !(key.Share >= s.settings.HotKeyShare) || !route.Contains(key.Key) })
	slices.SortStableFunc(keys, func(a, b hotKey) int { return cmp.Compare(b.Share, a.Share) })
	return keys
}

// getWilsonLowerBound returns the lower end of the Wilson score interval of a sampled share.
func getWilsonLowerBound(share, sampleCount float64) float64 {
	spread := marginDeviations * marginDeviations / sampleCount
	return (share + spread/2 - math.Sqrt(spread*share*(1-share)+spread*spread/4)) / (1 + spread)
}

// findPart returns route's part of the window, which is zero if the route had no load.
func (w *loadWindow) findPart(route *routeEvidence) routePart {
	for _, part := range w.parts {
		if part.route == route {
			return part
		}
	}
	return routePart{}
}

// findMaterialKeys returns the hot keys that still have load in the latest of windows, and enough
// of it to be worth a route.
func (r *round) findMaterialKeys(source *groupState, windows []loadWindow, route routeLoad) []hotKey {
	latest := windows[len(windows)-1].findPart(route.routeEvidence)
	return slices.DeleteFunc(r.findHotKeys(windows, route.routeEvidence), func(key hotKey) bool {
		return key.Share*route.load < minHotKeyUtilization*source.effectiveCapacity || latest.getKeyLoad(key.Key) == 0
	})
}

func (p routePart) getKeyLoad(key []byte) float64 {
	for _, frequent := range p.detail.GetFrequentKeys() {
		if bytes.Equal(frequent.GetKey(), key) {
			return float64(frequent.GetLoad() - frequent.GetError())
		}
	}
	return 0
}

// isolateDominantKeys gives a route of its own to a key that has most of its route's load, on a
// group that needs no relief. The key moves if a group has less other load; where it stays,
// admission can shed it without its neighbours.
func (r *round) isolateDominantKeys(source *groupState) {
	minLoad := minHotKeyUtilization * source.effectiveCapacity
	for _, part := range source.getLatest().parts {
		if part.load < minLoad || len(part.detail.GetFrequentKeys()) == 0 {
			continue
		}
		key, route := part.detail.FrequentKeys[0].GetKey(), routeLoad{routeEvidence: part.route, load: part.load}
		first := len(source.windows)
		for first > 0 && source.windows[first-1].findPart(part.route).getKeyLoad(key) >= minLoad {
			first--
		}
		windows := source.windows[first:]
		if len(windows) < minDominantWindowCount || sumDurations(windows[1:len(windows)-1]) < 450*time.Millisecond {
			continue
		}
		if isSingleKey(route.Span) {
			r.addSkip(source, route, SkipSingleHotKey)
			continue
		}
		keys := r.findMaterialKeys(source, windows, route)
		if len(keys) == 0 || keys[0].Share < dominantKeyShare {
			continue
		}
		// The most popular key of a skewed background has no neighbours to protect, and is no threat.
		meanLoad := getMeanRouteLoad(windows, part.route)
		if (1-keys[0].sampledShare)*meanLoad < max(minNeighbourUtilization*source.effectiveCapacity, materialShare*meanLoad) &&
			keys[0].Share*meanLoad < max(dominantKeyShare*source.getLatest().load, 2*minLoad) {
			continue
		}
		obstacle := r.findObstacle(source, route.routeEvidence, priorityOverload)
		if obstacle == "" && r.countAvailableRoutes(priorityEarly) < 2 {
			obstacle = SkipRouteBudget
		}
		if obstacle != "" {
			r.addSkip(source, route, obstacle)
			continue
		}
		isolated := Piece{Span: getKeySpan(key), Group: source.id, Load: keys[0].sampledShare * route.load}
		placement, keyLoad := &relief{round: r, source: source, share: priorityEarly}, isolated.Load/source.effectiveCapacity
		if targets := placement.listTargets(); len(targets) > 0 && !r.isStorm && placement.canTakeKey(targets[0], keyLoad, source.utilization-keyLoad) {
			isolated.Group = targets[0].id
		}
		rationale := Rationale{
			Reason: ReasonHotKey, Load: route.load, Evidence: r.citeWindows(source.groupEvidence, windows, route.routeEvidence),
			Detail: fmt.Sprintf("one key has at least %.0f%% of the route's load", 100*keys[0].Share),
		}
		r.addCut(source, route, []Piece{isolated}, rationale)
	}
}

func getKeySpan(key []byte) keyspace.Span {
	return keyspace.Span{Start: key, End: keyspace.NextKey(key)}
}

func isSingleKey(span keyspace.Span) bool {
	size := len(span.Start)
	return size <= wire.MaxKeySize && len(span.End) == size+1 && span.End[size] == 0 && bytes.HasPrefix(span.End, span.Start)
}
