// Package ownership is a group's replicated record of the keys that it owns, and the transitions
// of a handoff as pure functions.
//
// The logs of the two groups decide who owns a key: the source until it applies Release, the target
// from Acquire on, never both. Every command is harmless when it is late or repeated, also after
// the span has moved back, because each key remembers the highest generation that the group has
// applied for it, and the generation is the handoff ID.
//
// A later route may supersede a handoff that its target has acquired but not finished. Each piece then keeps
// importing from that handoff, its origin. A piece that is released meanwhile stays incomplete, and its
// exports read through to the origin's source. That source deletes its copy once no piece depends on it.
//
// A [State] is immutable, so any goroutine may read it without a lock. The caller passes each
// committed command to [State.Apply], executes the [Effect] on its data, and checks
// ownership when it applies a write and when it executes a read. Where [SpanState.CanServe] is false
// in phase [Importing], it may run only blind puts and operations whose records it has.
package ownership

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// State is one group's view of the whole key space.
type State struct {
	group keyspace.GroupID
	// Invariant: every route of the group with a generation up to routeVersion has been applied or
	// superseded, so such a route is ignored even if its span state has been forgotten.
	routeVersion keyspace.Generation
	// Invariant: lineage covers every generation of the span states and routeVersion. It is nil if none has an issuer.
	lineage *pb.Lineage
	// Invariant: the span states are in key order and contain every key exactly once.
	spanStates []*SpanState
	// prefixes[i] abbreviates spanStates[i].Start.
	prefixes  []keyPrefix
	addresses map[keyspace.GroupID][]string
	// confirmedTerm is a term up to which the log has lost no entry that the span states do not account for.
	confirmedTerm uint64
	// hasUndecidedSpan is set if some span state has [SpanState.MayBeReleased].
	hasUndecidedSpan bool
	// sealedIncarnation is that of the last Seal, and installed the last plan, or nil. See [State.IsSealed].
	sealedIncarnation uint64
	installed         *pb.RecoveryRecord
	// sealedGroups is [pb.GroupInventory.SealedGroups].
	sealedGroups []uint32
	// stagedSpans is the beginning of the plan of the last Seal. It is empty unless the group is sealed.
	stagedSpans []*pb.InstalledSpan
}

// New returns the state of a group that owns nothing.
func New(group keyspace.GroupID) *State {
	return (&State{group: group}).withSpanStates([]*SpanState{{}})
}

// Group returns the ID of the group.
func (s *State) Group() keyspace.GroupID { return s.group }

// RouteVersion returns the catalog version up to which the group has applied its routes.
func (s *State) RouteVersion() keyspace.Generation { return s.routeVersion }

// SpanStates returns the span states in key order. They contain every key. The caller must not modify them.
func (s *State) SpanStates() []*SpanState { return s.spanStates }

// GetAddresses returns the addresses of a group that a span state names.
func (s *State) GetAddresses(group keyspace.GroupID) []string { return s.addresses[group] }

// Find returns the span state that contains key. It never returns nil and does not allocate.
func (s *State) Find(key []byte) *SpanState { return s.spanStates[s.FindIndex(key)] }

// FindIndex returns the index in [State.SpanStates] of the span state that contains key.
func (s *State) FindIndex(key []byte) int {
	low := 0
	high := len(s.prefixes)
	if high == 1 {
		return 0
	}
	prefix := abbreviateKey(key)
	for high-low > 1 {
		middle := int(uint(low+high) >> 1)
		start := &s.prefixes[middle]
		var precedes bool
		switch {
		case prefix[0] != start[0]:
			precedes = prefix[0] < start[0]
		case prefix[1] != start[1]:
			precedes = prefix[1] < start[1]
		default:
			precedes = bytes.Compare(key, s.spanStates[middle].Start) < 0
		}
		if precedes {
			high = middle
		} else {
			low = middle
		}
	}
	return low
}

// keyPrefix is the first 16 bytes of a key, padded with zeros. Unequal prefixes order their keys.
type keyPrefix [2]uint64

func abbreviateKey(key []byte) keyPrefix {
	var padded [16]byte
	if len(key) < len(padded) {
		copy(padded[:], key)
		key = padded[:]
	}
	return keyPrefix{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

// FindOverlapping returns the span states that share a key with span.
func (s *State) FindOverlapping(span keyspace.Span) []*SpanState {
	if span.IsEmpty() {
		return nil
	}
	first := s.FindIndex(span.Start)
	end := first + 1
	for end < len(s.spanStates) && keyspace.IsBeforeEnd(s.spanStates[end].Start, span.End) {
		end++
	}
	return s.spanStates[first:end]
}

// IsReleased reports whether the group holds the immutable data of the handoff of route.
func (s *State) IsReleased(route keyspace.Route) bool { return s.findActive(route, Released) != nil }

// IsIndependentOf reports whether later routes have superseded all keys of handoff, of which the group is the target,
// and none of them depends on its source any more. The source may then delete its copy.
func (s *State) IsIndependentOf(handoff keyspace.Route) bool {
	for _, spanState := range s.FindOverlapping(handoff.Span) {
		isSuperseded := spanState.Generation > handoff.Generation || s.hasForgotten(spanState, handoff)
		if !isSuperseded || spanState.Origin.Generation == handoff.Generation {
			return false
		}
	}
	return handoff.Group == s.group
}

// hasForgotten reports whether the group has applied route for the keys of spanState, and kept no route for them.
func (s *State) hasForgotten(spanState *SpanState, route keyspace.Route) bool {
	return spanState.Generation == 0 && route.Generation <= s.routeVersion
}

// hasForgottenHandoff reports whether the group is the target of handoff, and has forgotten all of its keys. It has
// then aborted the handoff, unless later routes have superseded that, which only the catalog knows.
func (s *State) hasForgottenHandoff(handoff keyspace.Route) bool {
	return handoff.Group == s.group && !slices.ContainsFunc(s.FindOverlapping(handoff.Span),
		func(spanState *SpanState) bool { return !s.hasForgotten(spanState, handoff) })
}

// findActive returns the span state of the handoff of route if it is in phase, or else nil.
func (s *State) findActive(route keyspace.Route, phase Phase) *SpanState {
	spanState := s.Find(route.Start)
	if spanState.Phase != phase || spanState.Generation != route.Generation || !spanState.Equal(route.Span) {
		return nil
	}
	return spanState
}

func (s *State) withSpanStates(spanStates []*SpanState) *State {
	next := *s
	next.spanStates = spanStates
	next.prefixes = abbreviateStarts(spanStates)
	return &next
}

func abbreviateStarts(spanStates []*SpanState) []keyPrefix {
	prefixes := make([]keyPrefix, len(spanStates))
	for index, spanState := range spanStates {
		prefixes[index] = abbreviateKey(spanState.Start)
	}
	return prefixes
}

// clone returns a copy that replace may change.
func (s *State) clone() *State {
	next := *s
	next.spanStates = slices.Clone(s.spanStates)
	next.prefixes = slices.Clone(s.prefixes)
	return &next
}

// withReplacement returns the state after replace.
func (s *State) withReplacement(replacement SpanState) *State {
	if index := s.FindIndex(replacement.Start); s.spanStates[index].Equal(replacement.Span) {
		replacement.Span = s.spanStates[index].Span
		next := *s
		next.spanStates = slices.Clone(s.spanStates)
		next.spanStates[index] = &replacement
		return &next
	}
	next := s.clone()
	next.replace(replacement)
	return next
}

// replace gives replacement the keys of its span. A span state that it overlaps in part keeps its other
// keys. s must be an unpublished clone.
func (s *State) replace(replacement SpanState) {
	overlapped := s.FindOverlapping(replacement.Span)
	first := s.FindIndex(replacement.Start)
	left := overlapped[0]
	right := overlapped[len(overlapped)-1]
	// Adjacent span states share the memory of their bound.
	if bytes.Equal(left.Start, replacement.Start) {
		replacement.Start = left.Start
	}
	if bytes.Equal(right.End, replacement.End) {
		replacement.End = right.End
	}
	inserted := []*SpanState{&replacement}
	if bytes.Compare(left.Start, replacement.Start) < 0 {
		inserted = slices.Insert(inserted, 0, left.limitTo(keyspace.Span{Start: left.Start, End: replacement.Start}))
	}
	if keyspace.CompareEnds(replacement.End, right.End) < 0 {
		inserted = append(inserted, right.limitTo(keyspace.Span{Start: replacement.End, End: right.End}))
	}
	s.spanStates = slices.Replace(s.spanStates, first, first+len(overlapped), inserted...)
	s.prefixes = slices.Replace(s.prefixes, first, first+len(overlapped), abbreviateStarts(inserted)...)
}
