package checker

import "slices"

const (
	// maxRoundCount bounds the rounds in which narrower bounds give further edges.
	maxRoundCount = 8
	// maxSearchWork bounds the nodes and edges that the search of one check visits, and with them its memory.
	maxSearchWork = 2 << 20
)

// intervalSearch tries the intervals of the accesses that can lie in several; see [keyOrder].
type intervalSearch struct {
	graph         *precedenceGraph
	keys          []*keyOrder
	remainingWork int
	// lastRefuted is the last access whose interval had a contradiction. It is tried first, so that the search does not
	// enumerate the choices of unrelated accesses.
	lastRefuted *unversionedAccess
}

// propagateEdges adds the edges that follow from the present ones. It returns a contradiction if it finds one.
func (s *intervalSearch) propagateEdges() (contradiction []edge) {
	for range maxRoundCount {
		if contradiction := s.graph.narrowBounds(); contradiction != nil {
			return contradiction
		}
		edgeCount := len(s.graph.edges)
		for _, key := range s.keys {
			key.orderAccessesWithoutRevision()
		}
		if len(s.graph.edges) == edgeCount {
			break
		}
	}
	return nil
}

// selectAccess returns an access that can lie in several intervals, or nil.
func (s *intervalSearch) selectAccess() (selectedKey *keyOrder, selected *unversionedAccess) {
	for _, key := range s.keys {
		for index := range key.unversioned {
			if access := &key.unversioned[index]; access.first < access.last && (selected == nil || access == s.lastRefuted) {
				selectedKey = key
				selected = access
			}
		}
	}
	return selectedKey, selected
}

// refuteAllIntervals returns one of the contradictions if every choice of intervals has one. It returns nil if a
// choice has none, or if the work is used up. It leaves the graph and the keys unchanged.
func (s *intervalSearch) refuteAllIntervals() (contradiction []edge) {
	key, access := s.selectAccess()
	if access == nil {
		return nil
	}
	for interval := access.first; interval <= access.last; interval++ {
		s.remainingWork -= len(s.graph.nodes) + len(s.graph.edges)
		if s.remainingWork < 0 {
			return nil
		}
		restoreState := s.saveState()
		key.restrictIntervals(access, interval, interval)
		contradiction = s.propagateEdges()
		if contradiction == nil {
			contradiction = s.refuteAllIntervals()
		} else {
			s.lastRefuted = access
		}
		restoreState()
		if contradiction == nil {
			return nil
		}
	}
	return contradiction
}

// saveState returns a function that undoes all later changes of the graph and the keys.
func (s *intervalSearch) saveState() (restoreState func()) {
	nodes := slices.Clone(s.graph.nodes)
	edgeCount := len(s.graph.edges)
	accessCount := 0
	for _, key := range s.keys {
		accessCount += len(key.unversioned)
	}
	accesses := make([]unversionedAccess, 0, accessCount)
	for _, key := range s.keys {
		accesses = append(accesses, key.unversioned...)
	}
	return func() {
		s.graph.nodes = nodes
		s.graph.edges = s.graph.edges[:edgeCount]
		for _, key := range s.keys {
			accesses = accesses[copy(key.unversioned, accesses):]
		}
	}
}
