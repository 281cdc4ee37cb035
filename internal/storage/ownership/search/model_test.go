//go:build !race

package search

import "slices"

const (
	keyCount      = 2
	maxGroupCount = 4
	bothKeys      = keySet(1<<keyCount - 1)
)

// keySet is a span: one bit for each key.
type keySet uint8

func (s keySet) contains(key int) bool { return s>>key&1 != 0 }

func (s keySet) getFirst() int { return int(^s & 1) }

// route has groups that count from 1. source is 0 unless it moves.
type route struct {
	span                      keySet
	generation, group, source uint8
}

type phase uint8

const (
	absent phase = iota
	prepared
	importing
	owned
	released
)

// A record is one of these, or the number of a put.
const (
	noRecord  = 0
	tombstone = 255
)

// keyState is what one group has of one key.
type keyState struct {
	route, origin           route
	phase                   phase
	isImported, isCancelled bool
	record                  uint8
}

type group struct {
	routeVersion uint8
	keys         [keyCount]keyState
}

type messageKind uint8

const (
	routeUpdate messageKind = iota
	release
	cancel
	acquire
	abort
	importInterval
	importFetched
	// fetchDone lets the writes of one key treat a missing record as absent.
	fetchDone
	deleteCopy
	exportRequest
	reportAcquired
	reportDeleted
	reportCancelled
)

type message struct {
	kind                messageKind
	group, key, version uint8
	record              uint8
	// routes is those of the two keys for routeUpdate, the span's route and origin for an export, or one route.
	routes [keyCount]route
}

// replicated is all state apart from the network's.
type replicated struct {
	groups [maxGroupCount + 1]group
	routes [keyCount]route
	// superseded is indexed by generation and first key.
	superseded                       [12][keyCount]route
	version, changeCount, writeCount uint8
	// values holds the latest write of each key, or noRecord.
	values [keyCount]uint8
}

// state is a node of the search. A message stays after its delivery.
type state struct {
	replicated
	messages []message
}

func newState() state {
	var s state
	first := route{span: bothKeys, generation: 1, group: 1}
	s.version = 1
	s.groups[1].routeVersion = 1
	for key := range keyCount {
		s.routes[key] = first
		s.values[key] = 1
		s.groups[1].keys[key] = keyState{route: first, phase: owned, record: 1}
	}
	return s
}

func (s *state) send(m message) {
	if !slices.Contains(s.messages, m) {
		s.messages = append(s.messages, m)
	}
}

func (s *state) sendStep(kind messageKind, group uint8, r route) {
	s.send(message{kind: kind, group: group, routes: [keyCount]route{r}})
}

func (s *replicated) listSuperseded() (handoffs []route) {
	for generation := range s.version {
		for _, handoff := range s.superseded[generation] {
			if handoff.source != 0 {
				handoffs = append(handoffs, handoff)
			}
		}
	}
	return handoffs
}

// isActive reports whether the group has exactly the span and generation of r, in phase.
func (g *group) isActive(r route, expected phase) bool {
	k := &g.keys[r.span.getFirst()]
	return k.phase == expected && k.route.generation == r.generation && k.route.span == r.span
}

// updateSpan gives the keys of r that route, and changes them. The other key keeps what is left of its span.
func (g *group) updateSpan(r route, change func(*keyState)) {
	for key := range g.keys {
		if k := &g.keys[key]; r.span.contains(key) {
			k.route = r
			change(k)
		} else {
			k.route.span &^= r.span
		}
	}
	for key := range g.keys {
		k := &g.keys[key]
		if k.phase == importing && k.isImported && (k.route.span != bothKeys || g.keys[1-key].isImported) {
			k.phase = owned
		}
	}
	for key := range g.keys {
		if k := &g.keys[key]; k.phase == owned {
			k.origin = route{}
			k.isImported = false
		}
	}
}

// holdsForSpan reports whether condition holds for every key of span.
func (g *group) holdsForSpan(span keySet, condition func(*keyState) bool) bool {
	for key := range g.keys {
		if span.contains(key) && !condition(&g.keys[key]) {
			return false
		}
	}
	return true
}
