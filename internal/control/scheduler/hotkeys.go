package scheduler

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// marginDeviations is the sampling margin of a share, in standard deviations.
const marginDeviations = 4

// findHotKeys returns the keys whose share of route's load in windows certainly reaches
// HotKeyShare, hottest first. A window whose sketch does not report a key counts as 0 for it.
func (s *Settings) findHotKeys(windows windowSeries, route *routeEvidence) []HotKey {
	var keys []HotKey
	var totalCost, variance float64
	for index := range windows {
		part := windows[index].findPart(route)
		seconds := windows[index].duration.Seconds()
		cost := part.load * seconds
		totalCost += cost
		variance += cost * cost / max(1, float64(part.detail.GetSampleCount()))
		for _, frequent := range part.detail.GetFrequentKeys() {
			position := slices.IndexFunc(keys, func(key HotKey) bool { return bytes.Equal(key.Key, frequent.GetKey()) })
			if position < 0 {
				position = len(keys)
				keys = append(keys, HotKey{Key: append([]byte{}, frequent.GetKey()...)})
			}
			keys[position].Share += float64(frequent.GetLoad()-frequent.GetError()) * seconds
		}
	}
	for index := range keys {
		keys[index].Share = getWilsonLowerBound(min(1, keys[index].Share/totalCost), totalCost*totalCost/variance)
	}
	keys = slices.DeleteFunc(keys, func(key HotKey) bool {
		return !(key.Share >= s.HotKeyShare) || !route.Contains(key.Key)
	})
	slices.SortStableFunc(keys, func(a, b HotKey) int { return cmp.Compare(b.Share, a.Share) })
	return keys
}

// getWilsonLowerBound returns the lower end of the Wilson score interval of a sampled share.
func getWilsonLowerBound(share, sampleCount float64) float64 {
	spread := marginDeviations * marginDeviations / sampleCount
	return (share + spread/2 - math.Sqrt(spread*share*(1-share)+spread*spread/4)) / (1 + spread)
}

// getMinKeyLoad returns the least load for which a key gets a route: well above that of a quiet route, so
// that it is not merged back.
func (r *round) getMinKeyLoad(source *groupState) float64 { return r.getTolerance() * source.capacity }

// findMaterialKeys returns route's hot keys that still have load in the latest window, and enough of it.
func (r *round) findMaterialKeys(source *groupState, route routeLoad) []HotKey {
	if route.load < r.getMinKeyLoad(source) {
		return nil
	}
	episode := source.forecast.episode.getSince(route.firstSequence)
	latest := episode.getLatest().findPart(route.routeEvidence)
	return slices.DeleteFunc(r.findHotKeys(episode, route.routeEvidence), func(key HotKey) bool {
		return key.Share*route.load < r.getMinKeyLoad(source) || latest.getKeyLoad(key.Key) == 0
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

// isolateDominantKeys gives a route of its own to a key that has had most of its route's load for a while, on
// a group that needs no relief. No cut will help once it grows, but admission can then shed it alone.
func (r *round) isolateDominantKeys(source *groupState) {
	f := &source.forecast
	// A ramp may soon need a spread, which the isolation would delay.
	if f.slope > 0 || f.episode.getDuration() < r.TrendLength/2 {
		return
	}
	for _, part := range source.windows.getLatest().parts {
		if len(part.detail.GetFrequentKeys()) == 0 {
			continue
		}
		route := routeLoad{routeEvidence: part.route, load: f.episode.averageRouteLoad(part.route)}
		keys := r.findMaterialKeys(source, route)
		if len(keys) == 0 || keys[0].Share < 0.5 {
			continue
		}
		e := r.newReliefPlanner(source, ReasonHotKey)
		skipReason := r.findSkipReason(source, part.route)
		switch {
		case route.IsSingleKey():
			skipReason = SkipSingleHotKey
		case r.isUndone(route.Span):
			skipReason = SkipUndone
		case skipReason == "" && r.countUnreservedRoutes() < 2:
			skipReason = SkipRouteBudget
		}
		if skipReason != "" {
			r.addSkip(source, route, skipReason)
			continue
		}
		key := keys[0].Key
		keyLoad := keys[0].Share * route.load
		e.detail = fmt.Sprintf("one key has at least %.0f%% of the route's load", 100*keys[0].Share)
		e.selectTargets(keyLoad, false)
		plan := e.newCutPlan(route)
		plan.all = distribution{keys: [][]byte{key}, cumulative: []float64{keyLoad}}
		e.placeSpan(plan, keyspace.KeySpan(key))
		e.commitCuts([]*cutPlan{plan})
		if e.outcomes[route.ID] == SkipDividesTransactions {
			r.addSkip(source, route, SkipDividesTransactions)
		}
	}
}
