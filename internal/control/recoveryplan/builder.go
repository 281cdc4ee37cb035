package recoveryplan

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxAutomaticDeletionCount is the number of released copies from which a plan retains further ones. Each directive
// lists the copies that are not retained, and one released span of a forced log is cut at each change of its owner.
const maxAutomaticDeletionCount = 500

// builder is the state of one call of [Build].
type builder struct {
	plan            *Plan
	preferredGroups []keyspace.GroupID
	// groups is in ascending order of IDs.
	groups []*group
	// copies is the stored spans of all groups.
	copies []*spanState
	// automaticDeletionCount is the number of the plan's old copies that are neither imported nor retained.
	automaticDeletionCount int
}

func (b *builder) addGroup(inventory *pb.GroupInventory) error {
	added, err := newGroup(inventory)
	if err != nil {
		return err
	}
	b.groups = append(b.groups, added)
	b.plan.Record.Groups = append(b.plan.Record.Groups, inventory.GetGroup())
	for index := range added.states {
		state := &added.states[index]
		b.plan.LastRouteID = max(b.plan.LastRouteID, keyspace.RouteID(state.GetRoute().GetId()))
		if state.isCopy() {
			b.copies = append(b.copies, state)
		}
	}
	return nil
}

func (b *builder) markOmittedGroups() {
	for _, witness := range b.groups {
		listed := slices.Sorted(slices.Values(witness.inventory.GetSealedGroups()))
		for _, g := range b.groups {
			_, isListed := slices.BinarySearch(listed, uint32(g.id))
			g.wasOmitted = g.wasOmitted || len(listed) > 0 && !isListed
		}
	}
}

// findGroup returns nil unless the plan has the group.
func (b *builder) findGroup(id uint32) *group {
	if index, found := slices.BinarySearch(b.plan.Record.Groups, id); found {
		return b.groups[index]
	}
	return nil
}

// assignIntervals visits, in key order, each interval between two adjacent bounds of copies.
func (b *builder) assignIntervals() error {
	slices.SortFunc(b.copies, func(a, c *spanState) int { return bytes.Compare(a.span.Start, c.span.Start) })
	remaining := b.copies
	var current []*spanState
	var start []byte
	for {
		for len(remaining) > 0 && bytes.Equal(remaining[0].span.Start, start) {
			current = append(current, remaining[0])
			remaining = remaining[1:]
		}
		interval := keyspace.Span{Start: start}
		if len(remaining) > 0 {
			interval.End = remaining[0].span.Start
		}
		for _, state := range current {
			interval = interval.Intersect(state.span)
		}
		if err := b.assignInterval(interval, current); err != nil || len(interval.End) == 0 {
			return err
		}
		start = interval.End
		current = slices.DeleteFunc(current, func(state *spanState) bool { return bytes.Equal(state.span.End, start) })
	}
}

// assignInterval gives interval to the first of its copies, and releases the others.
func (b *builder) assignInterval(interval keyspace.Span, copies []*spanState) error {
	if len(copies) == 0 {
		b.assignEmptyInterval(interval)
		return nil
	}
	sortCopies(copies, b.preferredGroups)
	owner := copies[0].holder
	if len(copies) > 1 && copies[1].isServing() && !slices.Contains(b.preferredGroups, owner.id) {
		return &ConflictError{Span: interval, Groups: [2]keyspace.GroupID{owner.id, copies[1].holder.id}}
	}
	cause, causingGroup := b.findLoss(interval, copies)
	if cause != "" {
		b.addLossySpan(LossySpan{Span: interval, Owner: owner.id, Cause: cause, Group: causingGroup})
	}
	b.addRoute(interval, copies[0])
	isImported := true // By the owner, directly or through the copies before it.
	isRetained := false
	for depth := 1; depth < len(copies); depth++ {
		upper := copies[depth-1]
		state := copies[depth]
		// An old copy keeps its origin too. A later plan would otherwise take it for a complete one.
		isOrigin := upper.isIncomplete(interval)
		isImported = isImported && isOrigin
		awaitsDelete := state.GetPhase() == pb.InventorySpan_RELEASED && state.GetRank() == 0 && cause == "" &&
			b.automaticDeletionCount < maxAutomaticDeletionCount
		isRetained = isRetained || !isImported && !awaitsDelete
		handoff := keyspace.Route{
			Span:        interval,
			Generation:  keyspace.Generation(b.plan.Version) - keyspace.Generation(depth),
			Group:       owner.id,
			SourceGroup: state.holder.id,
		}
		if !isOrigin && state.GetOriginGroup() == 0 && b.extendOldCopy(state, OldCopy{handoff, isRetained}) {
			continue
		}
		if !isImported && !isRetained {
			b.automaticDeletionCount++
		}
		handoff.ID = b.issueRouteID()
		oldCopyIndex := len(b.plan.OldCopies)
		if isOrigin {
			handoff.Group = upper.holder.id
			upper.parts[len(upper.parts)-1].origin = handoff
			oldCopyIndex = noIndex
		}
		state.parts = append(state.parts, part{route: handoff, rank: state.getRank(), oldCopyIndex: oldCopyIndex})
		b.plan.OldCopies = append(b.plan.OldCopies, OldCopy{handoff, isRetained})
	}
	return nil
}

// extendOldCopy adds the span of next to the previous handoff of state, if that is equal otherwise and is no origin.
// A stale copy of a large span thus needs few handoffs, however often its keys were cut since.
func (b *builder) extendOldCopy(state *spanState, next OldCopy) (isExtended bool) {
	if len(state.parts) == 0 || state.parts[len(state.parts)-1].oldCopyIndex == noIndex {
		return false
	}
	last := &state.parts[len(state.parts)-1]
	previous := &b.plan.OldCopies[last.oldCopyIndex]
	if previous.Generation != next.Generation || previous.Group != next.Group || previous.IsRetained != next.IsRetained {
		return false
	}
	previous.End = next.End
	last.route.End = next.End
	return true
}

// assignEmptyInterval gives interval to the first group. It takes one route for each of that group's spans.
func (b *builder) assignEmptyInterval(interval keyspace.Span) {
	if len(b.groups) == 0 {
		b.plan.LossySpans = append(b.plan.LossySpans, LossySpan{Span: interval, Cause: CauseNoCopy})
		return
	}
	owner := b.groups[0]
	b.addLossySpan(LossySpan{Span: interval, Owner: owner.id, Cause: CauseNoCopy})
	for rest := interval; ; {
		state := owner.findState(rest.Start)
		piece := rest.Intersect(state.span)
		b.addRoute(piece, state)
		if bytes.Equal(piece.End, interval.End) {
			return
		}
		rest.Start = piece.End
	}
}

func (b *builder) addRoute(span keyspace.Span, state *spanState) {
	route := keyspace.Route{
		Span:       span,
		ID:         b.issueRouteID(),
		Generation: keyspace.Generation(b.plan.Version),
		Group:      state.holder.id,
	}
	b.plan.Routes = append(b.plan.Routes, route)
	state.parts = append(state.parts, part{route: route, oldCopyIndex: noIndex})
}

func (b *builder) issueRouteID() keyspace.RouteID {
	b.plan.LastRouteID++
	return b.plan.LastRouteID
}

// findLoss returns no cause if the sorted copies of interval prove that no group, sealed or not, has had a newer one.
func (b *builder) findLoss(interval keyspace.Span, copies []*spanState) (Cause, keyspace.GroupID) {
	head := copies[0]
	switch {
	case head.holder.findDoubt() != "":
		return head.holder.findDoubt(), head.holder.id
	case len(copies) > 1 && copies[1].isServing():
		return CauseConflict, copies[1].holder.id
	case !head.isAcquired() && !b.isTargetPrepared(head, interval):
		return CauseMissingCopy, keyspace.GroupID(head.GetRoute().GetGroup())
	}
	for depth := 0; copies[depth].isIncomplete(interval); depth++ {
		originGroup := keyspace.GroupID(copies[depth].GetOriginGroup())
		if depth+1 == len(copies) || copies[depth+1].holder.id != originGroup {
			return CauseMissingCopy, originGroup
		}
		if cause := copies[depth+1].holder.findDoubt(); cause != "" {
			return cause, originGroup
		}
	}
	return "", 0
}

// isTargetPrepared reports whether the target of released provably has not acquired it.
func (b *builder) isTargetPrepared(released *spanState, interval keyspace.Span) bool {
	target := b.findGroup(released.GetRoute().GetGroup())
	if target == nil {
		return false
	}
	state := target.findState(interval.Start)
	return state.GetPhase() == pb.InventorySpan_PREPARED && target.findDoubt() == "" &&
		state.GetRoute().GetGeneration() == released.GetRoute().GetGeneration()
}

// addLossySpan joins lossy with the previous span if they are adjacent and otherwise equal.
func (b *builder) addLossySpan(lossy LossySpan) {
	if count := len(b.plan.LossySpans); count > 0 {
		last := &b.plan.LossySpans[count-1]
		isAlike := last.Owner == lossy.Owner && last.Cause == lossy.Cause && last.Group == lossy.Group
		if isAlike && bytes.Equal(last.End, lossy.Start) {
			last.End = lossy.End
			return
		}
	}
	b.plan.LossySpans = append(b.plan.LossySpans, lossy)
}

func (b *builder) finishInstalls() {
	slices.SortStableFunc(b.plan.OldCopies, func(a, c OldCopy) int { return cmp.Compare(a.Generation, c.Generation) })
	for _, g := range b.groups {
		install := &pb.InstallPlanRequest{
			Group:        uint32(g.id),
			Record:       b.plan.Record,
			SealedTerm:   g.inventory.GetTerm(),
			RouteVersion: b.plan.Version,
		}
		peers := map[keyspace.GroupID]bool{}
		for index := range g.states {
			install.Spans = g.states[index].appendInstalledSpans(install.Spans)
			for _, installed := range g.states[index].parts {
				peers[installed.route.Group] = true
				peers[cmp.Or(installed.origin.SourceGroup, g.id)] = true
			}
		}
		for _, id := range slices.Sorted(maps.Keys(peers)) {
			install.Groups = append(install.Groups, b.findGroup(uint32(id)).encodeAddresses())
		}
		b.plan.Installs = append(b.plan.Installs, install)
	}
}

func (g *group) encodeAddresses() *pb.GroupAddresses {
	encoded := &pb.GroupAddresses{Group: uint32(g.id)}
	for _, member := range g.inventory.GetMembers() {
		encoded.Addresses = append(encoded.Addresses, member.GetAddress())
	}
	return encoded
}

// appendInstalledSpans appends the parts of s, and a span without a route for each gap between them.
func (s *spanState) appendInstalledSpans(spans []*pb.InstalledSpan) []*pb.InstalledSpan {
	appendSpan := func(start []byte, installed *pb.InstalledSpan) {
		if !bytes.Equal(start, s.span.Start) {
			installed.Cut = start
		}
		spans = append(spans, installed)
	}
	start := s.span.Start
	for _, installed := range s.parts {
		if !bytes.Equal(installed.route.Start, start) {
			appendSpan(start, &pb.InstalledSpan{})
		}
		appendSpan(installed.route.Start, &pb.InstalledSpan{
			Route:  encodeWithoutBounds(installed.route),
			Origin: encodeWithoutBounds(installed.origin),
			Rank:   installed.rank,
		})
		start = installed.route.End
	}
	if len(s.parts) == 0 || !bytes.Equal(start, s.span.End) {
		appendSpan(start, &pb.InstalledSpan{})
	}
	return spans
}

// encodeWithoutBounds returns nil for the zero route.
func encodeWithoutBounds(route keyspace.Route) *pb.Route {
	if route.Generation == 0 {
		return nil
	}
	route.Span = keyspace.Span{}
	return pb.NewRoute(route)
}

// fenceLostWrites keeps new writes from reusing the revisions of lost ones, and from continuing a loan whose commits
// may be lost. That concerns every group, because the group of an anchor gives the keys of others their revisions.
func (b *builder) fenceLostWrites(canAbortLoans bool) {
	var maxRevision uint64
	lastLoanStartTime := int64(1)
	for _, g := range b.groups {
		maxRevision = max(maxRevision, g.inventory.GetRevision())
		lastLoanStartTime = max(lastLoanStartTime, g.inventory.GetLastLoanStartTimeMs())
	}
	for _, install := range b.plan.Installs {
		// The incarnation separates two recoveries from equally old logs.
		install.MinRevision = max(maxRevision+lostRevisionGap, b.plan.Record.Incarnation)
		if canAbortLoans {
			install.AbortedStartTimeMs = lastLoanStartTime
		}
	}
}
