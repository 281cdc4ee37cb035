package scheduler

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// listRouteKeySets returns the key sets of all groups that have a key in route. Those of the groups other than its own
// are from their latest windows only, which bounds the work.
func (r *round) listRouteKeySets(route keyspace.Route) keySets {
	if r.keySetsByRoute == nil {
		r.keySetsByRoute = map[keyspace.RouteID]keySets{}
		for _, state := range r.states {
			sets := state.windows.getRecent(1).listKeySets()
			if state.id == route.Group {
				sets = state.getKeySets()
			}
			for _, set := range sets {
				var ids []keyspace.RouteID
				for _, key := range set.Keys {
					if found, _ := r.view.Table().Find(key); !slices.Contains(ids, found.ID) {
						ids = append(ids, found.ID)
						r.keySetsByRoute[found.ID] = append(r.keySetsByRoute[found.ID], set)
					}
				}
			}
		}
	}
	return r.keySetsByRoute[route.ID]
}

// findCompanion returns the group that has keys of most of the key sets of route, if that is not its own, or nil.
func (r *round) findCompanion(route keyspace.Route) *groupState {
	sets := r.listRouteKeySets(route)
	loads := map[keyspace.GroupID]float64{}
	for _, set := range sets {
		groups := r.listGroups(set)
		slices.Sort(groups)
		for _, group := range slices.Compact(groups) {
			loads[group] += set.load
		}
	}
	var best *groupState
	highestLoad := sets.getLoad() / 2
	for _, state := range r.states {
		if state.id != route.Group && !state.IsDraining && loads[state.id] > highestLoad {
			best = state
			highestLoad = loads[state.id]
		}
	}
	return best
}

// canDrainDivided reports whether the targets of pieces stay below the high watermark, and serve all transactions,
// although pieces divide key sets of route.
func (r *round) canDrainDivided(route keyspace.Route, pieces []Piece) bool {
	sets := r.listRouteKeySets(route)
	price := r.priceChange(sets, pieces)
	if r.isNegligible(price, sets, sets.getLoad()) {
		return true
	}
	loads := map[keyspace.GroupID]float64{}
	for _, piece := range pieces {
		loads[piece.Group] += piece.Load
	}
	for id, load := range loads {
		if target := r.stateByID[id]; target.load+load+overheadMargin*price.overhead[id] >= r.HighWatermark*target.capacity {
			return false
		}
	}
	return price.blockedLoad <= r.MinUtilization*sets.getLoad()
}

// CheckCuts returns an error if span's pieces that begin at starts, each on another group, would divide most of the
// running transactions with a key in span, and those have a key in common.
func (p Placement) CheckCuts(span keyspace.Span, starts [][]byte) error {
	if !slices.IsSortedFunc(starts, bytes.Compare) {
		return errors.New("the starts of the pieces are not in ascending order")
	}
	var totalLoad, dividedLoad float64
	var setCount int
	for _, state := range p.round.states {
		for _, set := range state.windows.listKeySets() {
			if set.IsReadOnly || !set.hasKeyIn(span) || p.round.isDivided(set) {
				continue
			}
			setCount++
			totalLoad += set.load
			if slices.Max(set.rates) > 0 && isCut(set, span, starts) {
				dividedLoad += set.load
			}
		}
	}
	if setCount < minPartSetCount || dividedLoad <= totalLoad/2 {
		return nil
	}
	return fmt.Errorf("the cuts would divide %.0f%% of the running transactions, which share a key such as a stock, so "+
		"several groups would serve them more slowly than one", 100*dividedLoad/totalLoad)
}

// isCut reports whether set has keys in several pieces of span. Keys outside span stay with the first piece.
func isCut(set keySet, span keyspace.Span, starts [][]byte) bool {
	findPiece := func(key []byte) int {
		if !span.Contains(key) {
			return 1
		}
		return sort.Search(len(starts), func(index int) bool { return bytes.Compare(starts[index], key) > 0 })
	}
	return slices.ContainsFunc(set.Keys, func(key []byte) bool { return findPiece(key) != findPiece(set.Keys[0]) })
}
