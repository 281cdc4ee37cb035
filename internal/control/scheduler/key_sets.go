package scheduler

import (
	"bytes"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// What the coordinator's protocol adds to an operation whose keys are on several groups, in cost units.
const (
	// prepareCost is for each key outside the anchor's group: a prepare with its intent, and a finish.
	prepareCost = 2.2
	// commitRecordCost is for the anchor's group, which stores a commit record and removes it.
	commitRecordCost = 1.8
	// snapshotCost is for each group of a read, which receives two requests and reads its keys twice.
	snapshotCost = 0.7
	// maxLockRate is the transactions per second that a key admits unless it is lent. It stays locked for two log rounds.
	maxLockRate = 200
)

const (
	// A price is computed from minKeySetCount to about maxKeySetCount sets, if the history has so many.
	minKeySetCount = 128
	maxKeySetCount = 1024
	// Keys that should hold minExpectedKeyCount of the sampled ones hold none in under 1% of the samples.
	minExpectedKeyCount = 5
	// A key may be in chanceRepeatCount of the sampled sets by chance.
	chanceRepeatCount = 2
)

// keySet is a sampled transaction, script or read with several keys.
type keySet struct {
	*pb.KeySet
	load float64
	// rates holds, for each key, the operations per second that it certainly has. Most keys have 0.
	rates []float64
}

// keySets is a sample of the operations with several keys that one group anchors.
type keySets []keySet

// decodeKeySets returns the valid key sets of window.
func decodeKeySets(window *pb.LoadWindow) (sets []*pb.KeySet) {
	sets = selectValidSets(window.KeySets)
	for _, route := range window.Routes {
		sets = append(sets, decodeTransactionBounds(route)...)
	}
	return sets
}

func selectValidSets(sets []*pb.KeySet) []*pb.KeySet {
	return slices.DeleteFunc(slices.Clone(sets), func(set *pb.KeySet) bool {
		isValid := len(set.GetKeys()) > 1 && set.Load > 0 && set.Cost > 0 && !math.IsInf(float64(set.Load+set.Cost), 0)
		return !isValid
	})
}

// decodeTransactionBounds returns the key sets of release 0.2.0, which reports only their outermost keys. Each gets a
// quantile as its third key, if that is between them, and counts as puts.
func decodeTransactionBounds(route *pb.RouteLoad) (sets []*pb.KeySet) {
	detail := route.GetDetail()
	quantiles := detail.GetKeySuffixes()
	for index, bounds := range detail.GetTransactionSuffixes() {
		if len(quantiles) == 0 {
			break
		}
		suffixes := [][]byte{bounds.GetStart(), bounds.GetEnd()}
		quantile := quantiles[index*len(quantiles)/len(detail.TransactionSuffixes)]
		if bytes.Compare(suffixes[0], quantile) < 0 && bytes.Compare(quantile, suffixes[1]) < 0 {
			suffixes = append(suffixes, quantile)
		}
		set := &pb.KeySet{Load: route.Load / float32(len(quantiles)), Cost: float32(len(suffixes))}
		for _, suffix := range suffixes {
			set.Keys = append(set.Keys, slices.Concat(detail.KeyPrefix, suffix))
		}
		sets = append(sets, set)
	}
	return sets
}

// getKeySets returns the key sets of the group's episode, at its current level. If those are few, as in a stall, it
// adds earlier ones.
func (g *groupState) getKeySets() keySets {
	if g.hasKeySets {
		return g.keySets
	}
	f := &g.forecast
	first := len(g.windows)
	for count := 0; first > 0 && (first > len(g.windows)-len(f.episode) || count < minKeySetCount); first-- {
		count += len(g.windows[first-1].keySets)
	}
	growth := f.current.average(getOfferedLoad) / max(f.episode.average(getOfferedLoad), 1)
	load := growth * f.episode.average(getKeySetLoad)
	if len(g.windows)-first > len(f.episode) {
		load = max(load, g.windows[first:].average(getKeySetLoad))
	}
	g.keySets = g.windows[first:].scaleKeySets(load)
	g.hasKeySets = true
	return g.keySets
}

func getKeySetLoad(window *loadWindow) (sum float64) {
	for _, set := range window.keySets {
		sum += float64(set.Load)
	}
	return sum
}

// listKeySets returns the latest key sets of h, at their mean load.
func (h windowSeries) listKeySets() keySets { return h.scaleKeySets(h.average(getKeySetLoad)) }

// scaleKeySets returns the latest key sets of h, with totalLoad.
func (h windowSeries) scaleKeySets(totalLoad float64) (sets keySets) {
	for index := len(h) - 1; index >= 0 && len(sets) < maxKeySetCount; index-- {
		for _, set := range h[index].keySets {
			sets = append(sets, keySet{KeySet: set, load: float64(set.Load) * h[index].duration.Seconds()})
		}
	}
	if len(sets) == 0 {
		return nil
	}
	scale := totalLoad / sets.getLoad()
	for index := range sets {
		sets[index].load *= scale
	}
	sets.setRates()
	return sets
}

// listPrepares returns the prepares of h, at their mean load.
func (h windowSeries) listPrepares() (prepares keySets) {
	for _, window := range h {
		for _, set := range window.prepares {
			share := float64(window.duration) / float64(h.getDuration())
			prepares = append(prepares, keySet{KeySet: set, load: share * float64(set.Load)})
		}
	}
	prepares.setRates()
	return prepares
}

func (s keySets) setRates() {
	type keyUse struct{ count, rate float64 }
	uses := map[string]keyUse{}
	for _, set := range s {
		for _, key := range set.Keys {
			use := uses[string(key)]
			uses[string(key)] = keyUse{count: use.count + 1, rate: use.rate + set.getRate()}
		}
	}
	for index := range s {
		set := &s[index]
		set.rates = make([]float64, len(set.Keys))
		for keyIndex, key := range set.Keys {
			use := uses[string(key)]
			set.rates[keyIndex] = use.rate * max(0, 1-chanceRepeatCount/use.count)
		}
	}
}

// getRate returns the operations per second that s stands for.
func (s keySet) getRate() float64 { return s.load / float64(s.Cost) }

func (s keySet) hasKeyIn(span keyspace.Span) bool { return slices.ContainsFunc(s.Keys, span.Contains) }

func (s keySets) getLoad() (sum float64) {
	for _, set := range s {
		sum += set.load
	}
	return sum
}

// wouldReveal reports whether s would probably have a key among keys with load, if that load were of key sets.
func (s keySets) wouldReveal(load float64) bool {
	keyCount := 0
	for _, set := range s {
		keyCount += len(set.Keys)
	}
	return float64(keyCount)*load >= minExpectedKeyCount*s.getLoad()
}

// listKeys returns the distinct keys of s that are in span, in order.
func (s keySets) listKeys(span keyspace.Span) (keys [][]byte) {
	for _, set := range s {
		for _, key := range set.Keys {
			if span.Contains(key) {
				keys = append(keys, key)
			}
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// measureRandomKeys returns the number of sets with a key in span that few others have, and their load.
func (s keySets) measureRandomKeys(span keyspace.Span) (count int, load float64) {
	for _, set := range s {
		for index, key := range set.Keys {
			if set.rates[index] == 0 && span.Contains(key) {
				count++
				load += set.load
				break
			}
		}
	}
	return count, load
}

// divisionPrice is what key sets cost because their keys are on several groups, or a change of that.
type divisionPrice struct {
	// dividedLoad is the load of those sets. blockedLoad is the part of it that contention would leave unserved.
	dividedLoad float64
	blockedLoad float64
	// overhead is the load that the protocol adds to each group.
	overhead map[keyspace.GroupID]float64
}

// add adds the price of set, times sign. groups holds the group of each of its keys.
func (p *divisionPrice) add(set keySet, groups []keyspace.GroupID, sign float64) {
	if !slices.ContainsFunc(groups, func(group keyspace.GroupID) bool { return group != groups[0] }) {
		return
	}
	if p.overhead == nil {
		p.overhead = map[keyspace.GroupID]float64{}
	}
	p.dividedLoad += sign * set.load
	rate := sign * set.getRate()
	highestRate := slices.Max(set.rates)
	// A read of keys that many operations share is likely to meet a write, and then takes two phases too.
	if set.IsReadOnly && highestRate == 0 {
		for index, group := range groups {
			p.overhead[group] += sign * set.load / float64(len(groups))
			if slices.Index(groups, group) == index {
				p.overhead[group] += rate * snapshotCost
			}
		}
		return
	}
	anchorGroup := set.selectAnchorGroup(groups)
	p.overhead[anchorGroup] += rate * commitRecordCost
	lockedRate := 0.0
	for index, group := range groups {
		if group != anchorGroup {
			p.overhead[group] += rate * prepareCost
			lockedRate = max(lockedRate, set.rates[index])
		}
	}
	switch {
	// Their locks are shared. Whether a hot key can be lent shows only once its transactions are divided.
	case set.IsReadOnly, set.HasLoans:
	case set.ChecksRevisions && highestRate > 0:
		// Scripts on a shared key commit one round at a time, and a second phase doubles the time of a round.
		p.blockedLoad += sign * set.load * max(0.5, 1-maxLockRate/lockedRate)
	case lockedRate > maxLockRate:
		p.blockedLoad += sign * set.load * (1 - maxLockRate/lockedRate)
	}
}

// selectAnchorGroup returns the group whose keys a coordinator leaves unlocked: the one with the most contended key,
// or else with the most keys.
func (s keySet) selectAnchorGroup(groups []keyspace.GroupID) keyspace.GroupID {
	if highestRate := slices.Max(s.rates); highestRate > maxLockRate {
		return groups[slices.Index(s.rates, highestRate)]
	}
	counts := map[keyspace.GroupID]int{}
	best := groups[0]
	for _, group := range groups {
		counts[group]++
		if counts[group] > counts[best] {
			best = group
		}
	}
	return best
}

// findGroup returns the group that owns key once the pending changes have been made.
func (r *round) findGroup(key []byte) keyspace.GroupID {
	route, _ := r.view.Table().Find(key)
	pieces := r.pending[route.ID].pieces
	if pieces == nil {
		pieces = r.drainedPieces[route.ID]
	}
	for _, piece := range pieces {
		if piece.Contains(key) {
			return piece.Group
		}
	}
	return route.Group
}

// listGroups returns the group of each key of set.
func (r *round) listGroups(set keySet) []keyspace.GroupID {
	groups := make([]keyspace.GroupID, len(set.Keys))
	for index, key := range set.Keys {
		groups[index] = r.findGroup(key)
	}
	return groups
}

// isDivided reports whether set has keys on several groups.
func (r *round) isDivided(set keySet) bool { return len(slices.Compact(r.listGroups(set))) > 1 }

// priceChange returns how the price of sets changes if each of pieces goes to its group.
func (r *round) priceChange(sets keySets, pieces []Piece) (price divisionPrice) {
	if len(sets) == 0 {
		return price
	}
	routes := make([]keyspace.Route, len(pieces))
	for index, piece := range pieces {
		routes[index] = keyspace.Route{Span: piece.Span, Group: piece.Group}
	}
	changed := keyspace.NewTable(routes...)
	for _, set := range sets {
		var groups []keyspace.GroupID
		for index, key := range set.Keys {
			piece, found := changed.Find(key)
			if !found {
				continue
			}
			if groups == nil {
				groups = r.listGroups(set)
				price.add(set, groups, -1)
			}
			groups[index] = piece.Group
		}
		if groups != nil {
			price.add(set, groups, 1)
		}
	}
	return price
}

// isNegligible reports whether price, of sets, is small beside the load that its change moves.
func (s *Settings) isNegligible(price divisionPrice, sets keySets, movedLoad float64) bool {
	totalLoad := sets.getLoad()
	roundingError := 1e-9 * totalLoad
	return price.dividedLoad <= s.MinUtilization*movedLoad+roundingError &&
		price.blockedLoad <= s.MinUtilization*totalLoad
}

// dividesKeySets reports whether a move of route to target, which no load requires, would divide a key set of owner.
func (r *round) dividesKeySets(owner *groupState, route keyspace.Route, target keyspace.GroupID) bool {
	sets := owner.windows.listKeySets()
	return !r.isNegligible(r.priceChange(sets, []Piece{{Span: route.Span, Group: target}}), sets, 0)
}
