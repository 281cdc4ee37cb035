package recoveryplan

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// group is one group of a plan.
type group struct {
	id        keyspace.GroupID
	inventory *pb.GroupInventory
	states    []spanState
	// wasOmitted is set if the Seal of an interrupted recovery has not listed the group.
	wasOmitted bool
}

// spanState is one span of an inventory.
type spanState struct {
	*pb.InventorySpan
	span   keyspace.Span
	holder *group
	// parts is what the plan makes of the span, in key order.
	parts []part
}

// part is a span state after Install. Its route has no group if the holder stores nothing.
type part struct {
	route, origin keyspace.Route
	rank          uint64
	// oldCopyIndex is the index of route in [Plan.OldCopies] if it moves and is no origin, or else noIndex.
	oldCopyIndex int
}

const noIndex = -1

func newGroup(inventory *pb.GroupInventory) (*group, error) {
	g := &group{id: keyspace.GroupID(inventory.GetGroup()), inventory: inventory}
	spans := inventory.GetSpans()
	if g.id == keyspace.CatalogGroup || len(spans) == 0 || len(spans[0].GetRoute().GetStart()) > 0 {
		return nil, fmt.Errorf("the inventory of group %d is not that of a storage group, or omits the first key", g.id)
	}
	g.states = make([]spanState, len(spans))
	for index, encoded := range spans {
		span := keyspace.Span{Start: encoded.GetRoute().GetStart()}
		if index+1 < len(spans) {
			span.End = spans[index+1].GetRoute().GetStart()
			if bytes.Compare(span.Start, span.End) >= 0 {
				return nil, fmt.Errorf("span %d in the inventory of group %d is out of order", index+1, g.id)
			}
		}
		g.states[index] = spanState{InventorySpan: encoded, span: span, holder: g}
	}
	return g, nil
}

// findDoubt returns why the group's span states prove nothing, or no cause.
func (g *group) findDoubt() Cause {
	switch {
	case g.inventory.GetIsForced():
		return CauseForced
	case g.wasOmitted:
		return CauseOmitted
	}
	return ""
}

// findState returns the state that contains key.
func (g *group) findState(key []byte) *spanState {
	index, found := slices.BinarySearchFunc(g.states, key, func(state spanState, key []byte) int {
		return bytes.Compare(state.span.Start, key)
	})
	if !found {
		index--
	}
	return &g.states[index]
}

func (s *spanState) isAcquired() bool {
	return s.GetPhase() == pb.InventorySpan_OWNED || s.GetPhase() == pb.InventorySpan_IMPORTING
}

func (s *spanState) isCopy() bool { return s.isAcquired() || s.GetPhase() == pb.InventorySpan_RELEASED }

// isServing reports whether clients use the copy, also while its group is sealed.
func (s *spanState) isServing() bool { return s.isAcquired() && !s.holder.inventory.GetIsForced() }

// isIncomplete reports whether the copy needs another one for some key of interval.
func (s *spanState) isIncomplete(interval keyspace.Span) bool {
	coversInterval := func(imported *pb.Span) bool { return imported.Decode().Covers(interval) }
	return s.GetOriginGroup() != 0 && (s.GetLacksResults() || !slices.ContainsFunc(s.GetImported(), coversInterval))
}

// getRank orders the copies of a key by age. The target of a handoff outranks its source. The phase cannot tell them
// apart: a source that has lost its Release is owned at the generation at which its target imports.
func (s *spanState) getRank() uint64 {
	rank := 2 * s.GetRoute().GetGeneration()
	if keyspace.GroupID(s.GetRoute().GetGroup()) == s.holder.id {
		rank++
	}
	return cmp.Or(s.GetRank(), rank)
}

// sortCopies puts the newest copy first. One that serves precedes all others: it has the latest writes.
func sortCopies(copies []*spanState, preferredGroups []keyspace.GroupID) {
	getPriority := func(s *spanState) int {
		if !s.isServing() {
			return len(preferredGroups) + 1
		}
		if index := slices.Index(preferredGroups, s.holder.id); index >= 0 {
			return index
		}
		return len(preferredGroups)
	}
	slices.SortFunc(copies, func(a, b *spanState) int {
		return cmp.Or(cmp.Compare(getPriority(a), getPriority(b)), cmp.Compare(b.getRank(), a.getRank()),
			cmp.Compare(a.holder.id, b.holder.id))
	})
}
