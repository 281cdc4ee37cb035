package checker

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"
)

const (
	// The search of one check may visit minSearchWork nodes, edges and intervals, and searchWorkPerAccess more for each
	// access that can lie in several intervals.
	minSearchWork       = 1 << 26
	searchWorkPerAccess = 1 << 14
	// maxRefutedCount bounds [intervalSearch.refuted].
	maxRefutedCount = 64
)

// propagateEdges adds the edges that follow from the present ones. It returns a contradiction if it finds one.
func propagateEdges(graph *precedenceGraph, keys []*keyOrder) (contradiction []edge) {
	for {
		if contradiction := graph.narrowBounds(); contradiction != nil {
			return contradiction
		}
		edgeCount := len(graph.edges)
		for _, key := range keys {
			key.orderAccessesWithoutRevision()
		}
		if len(graph.edges) == edgeCount {
			return nil
		}
	}
}

// keyAccess is an access without a revision, and its key.
type keyAccess struct {
	key *keyOrder
	*unversionedAccess
}

// intervalSearch tries the intervals of the accesses that can lie in several; see [keyOrder]. A choice visits only the
// nodes that it constrains, so the work does not grow with the unrelated part of the history.
type intervalSearch struct {
	*incrementalGraph
	// ambiguous lists those accesses by their upper bounds.
	ambiguous []keyAccess
	// refuted lists the accesses for which every interval has failed, the latest first. They are tried first, so that
	// the search does not enumerate the choices of unrelated accesses.
	refuted []keyAccess
	// dependentPuts lists by node the unseen puts that can get further edges when its bounds narrow.
	dependentPuts map[nodeID][]keyAccess
}

// searchIntervals reports whether the accesses of keys have a choice of intervals without a contradiction. If not, it
// returns one of those that fit no interval, or nil if the search has exceeded its work, which is at least minWork.
// It leaves the bounds of graph, which [propagateEdges] has narrowed, unchanged.
func searchIntervals(graph *precedenceGraph, keys []*keyOrder, minWork int) (hasOrder bool, refuted *keyAccess) {
	s := &intervalSearch{dependentPuts: map[nodeID][]keyAccess{}}
	for _, key := range keys {
		for index := range key.unversioned {
			access := keyAccess{key, &key.unversioned[index]}
			if access.first < access.last {
				s.ambiguous = append(s.ambiguous, access)
			}
			if access.isUnseenPut() {
				s.addDependentPut(access.node, access)
				s.addDependentPut(access.firstReplacer, access)
			}
		}
	}
	if len(s.ambiguous) == 0 {
		return true, nil
	}
	slices.SortStableFunc(s.ambiguous, func(a, b keyAccess) int {
		return cmp.Compare(graph.nodes[a.node].latest, graph.nodes[b.node].latest)
	})
	s.incrementalGraph = newIncrementalGraph(graph, minWork+searchWorkPerAccess*len(s.ambiguous))
	hasOrder = s.assignIntervals(0)
	s.undoChanges(0)
	if hasOrder || s.remainingWork < 0 {
		return hasOrder, nil
	}
	return false, &s.refuted[0]
}

func (s *intervalSearch) addDependentPut(id nodeID, put keyAccess) {
	if id != noNode && !slices.Contains(s.dependentPuts[id], put) {
		s.dependentPuts[id] = append(s.dependentPuts[id], put)
	}
}

// assignIntervals reports whether it has found an interval for every access. Those before s.ambiguous[start] have one.
func (s *intervalSearch) assignIntervals(start int) bool {
	isAmbiguous := func(access keyAccess) bool { return access.first < access.last }
	for start < len(s.ambiguous) && !isAmbiguous(s.ambiguous[start]) {
		start++
	}
	if start == len(s.ambiguous) {
		return true
	}
	access := s.ambiguous[start]
	if index := slices.IndexFunc(s.refuted, isAmbiguous); index >= 0 {
		access = s.refuted[index]
	}
	hasInterval := false
	for interval := range s.listIntervals(access) {
		s.remainingWork--
		if s.remainingWork < 0 {
			return false
		}
		changeCount := len(s.undoLog)
		if s.assignInterval(access, interval) {
			hasInterval = true
			if s.assignIntervals(start) {
				return true
			}
		}
		s.undoChanges(changeCount)
	}
	if !hasInterval {
		s.refuted = slices.DeleteFunc(s.refuted, func(other keyAccess) bool { return other == access })
		s.refuted = slices.Insert(s.refuted[:min(len(s.refuted), maxRefutedCount-1)], 0, access)
	}
	return false
}

// listIntervals yields the intervals that the bounds of access allow, by their distance from the middle of the bounds.
func (s *intervalSearch) listIntervals(access keyAccess) iter.Seq[int] {
	getMidpoint := func(id nodeID) time.Duration { return s.nodes[id].earliest/2 + s.nodes[id].latest/2 }
	first, last := access.key.findIntervals(access.unversionedAccess)
	middle := first + sort.Search(last-first, func(offset int) bool {
		return getMidpoint(access.key.versions[first+offset].begin) >= getMidpoint(access.node)
	})
	return func(yield func(int) bool) {
		for later, earlier := middle, middle-1; later <= last || earlier >= first; later, earlier = later+1, earlier-1 {
			if later <= last && !yield(later) || earlier >= first && !yield(earlier) {
				return
			}
		}
	}
}

// assignInterval places access in interval, and reports whether the consequences have no contradiction.
func (s *intervalSearch) assignInterval(access keyAccess, interval int) bool {
	if !access.key.canLieInInterval(access.unversionedAccess, interval) {
		return false
	}
	s.narrowed = s.narrowed[:0]
	s.saveAccess(access.unversionedAccess)
	access.key.restrictIntervals(access.unversionedAccess, interval, interval)
	if !s.linkEdges() {
		return false
	}
	if interval > 0 && access.findsAbsent() && !s.raiseEarliest(access.node, access.key.versions[interval-1].absentFrom) {
		return false
	}
	for ; len(s.narrowed) > 0; s.narrowed = s.narrowed[1:] {
		for _, put := range s.dependentPuts[s.narrowed[0]] {
			s.saveAccess(put.unversionedAccess)
			s.remainingWork -= len(put.key.accesses)
			put.key.orderBeforeUnseenPut(put.unversionedAccess)
			s.addDependentPut(put.firstReplacer, put)
			if !s.linkEdges() {
				return false
			}
		}
	}
	return true
}

func (s *intervalSearch) saveAccess(access *unversionedAccess) {
	saved := *access
	s.undoLog = append(s.undoLog, func() { *access = saved })
}
