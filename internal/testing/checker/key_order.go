package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// keyOrder turns the accesses of one key into edges, for one check of a [SerialMonitor].
//
// The key's versions follow each other in revision order. Interval i lies between versions i-1 and i; it holds the
// reads of an absent key, and the writes whose revision nobody has seen.
type keyOrder struct {
	monitor   *SerialMonitor
	graph     *precedenceGraph
	index     int
	watermark time.Duration
	accesses  []nodeAccess
	versions  []versionBounds
	// unversioned lists the accesses that lie in an interval.
	unversioned []unversionedAccess
}

// nodeAccess is an access of the transaction with the given node.
type nodeAccess struct {
	*Event
	node nodeID
	// revision is that of the result, or for an unknown put the one that a read of its value has returned.
	revision uint64
}

// versionBounds holds the instants at which one version begins and ends. Its readers lie between them.
type versionBounds struct {
	begin, end nodeID
	// absentFrom is the earliest time at which the key can be absent before the next version.
	absentFrom time.Duration
}

type unversionedAccess struct {
	nodeAccess
	// The edges so far confine the access to the intervals from first to last.
	first, last int
	// exclusiveUntil is the time before which the edges so far make other values precede this write.
	exclusiveUntil time.Duration
	// firstReplacer is the node of the write that limits exclusiveUntil, or noNode.
	firstReplacer nodeID
}

// isUnseenPut reports whether a is a put that has applied although nobody has seen its revision.
func (a *unversionedAccess) isUnseenPut() bool { return a.isUnknown() && a.Opcode == wire.OpPut }

// versionRole is the relation of an access to a version.
type versionRole uint8

const (
	roleWriter versionRole = iota
	roleReader
	// roleTerminator is a delete of the version, or a write that required its revision.
	roleTerminator
)

type versionAccess struct {
	nodeAccess
	role versionRole
}

// findObservedWrites marks the transactions with unknown outcomes whose values a read has returned.
func (k *keyOrder) findObservedWrites() {
	unknownPuts := map[Value]*nodeAccess{}
	canRepeatValue := k.monitor.discardedWrites[k.index].canRepeatValue
	for index := range k.accesses {
		access := &k.accesses[index]
		canRepeatValue = canRepeatValue || access.canRepeatValue()
		if access.isUnknown() && access.Opcode == wire.OpPut && access.IsUnique {
			unknownPuts[access.Input] = access
		}
	}
	if len(unknownPuts) == 0 {
		return
	}
	for _, access := range k.accesses {
		if put := unknownPuts[access.Output]; put != nil {
			k.monitor.transactions[put.node].IsObserved = true
			k.graph.addEdge(put.node, access.node, k.index)
			if !canRepeatValue && !access.createsRecord() {
				put.revision = access.Revision
			}
		}
	}
}

// hasTakenEffect reports whether access has a result, or is known to have succeeded. The commit of its transaction
// does not show that for an optional step.
func (k *keyOrder) hasTakenEffect(access nodeAccess) bool {
	isCommitted := k.monitor.transactions[access.node].IsObserved
	return !access.isUnknown() || isCommitted && (!access.canFailAlone() || access.revision != 0)
}

// listVersionAccesses returns the accesses that name a revision, in order, and sets k.unversioned.
func (k *keyOrder) listVersionAccesses() (list []versionAccess) {
	for _, access := range k.accesses {
		if !k.hasTakenEffect(access) {
			continue
		}
		isApplied := access.isUnknown() || access.Status == wire.StatusOK
		writesRecord := isApplied && (access.Opcode == wire.OpPut || access.Opcode == wire.OpIncrement)
		removesRecord := isApplied && access.Opcode == wire.OpDelete
		required := access
		required.revision = 0
		if isApplied && access.Condition == wire.ConditionRevision {
			required.revision = uint64(access.Expected.Number)
		}
		switch {
		case required.revision != 0 && (writesRecord || removesRecord):
			list = append(list, versionAccess{required, roleTerminator})
		case required.revision != 0:
			list = append(list, versionAccess{required, roleReader})
		}
		switch {
		case access.revision != 0 && writesRecord:
			list = append(list, versionAccess{access, roleWriter})
		case access.revision != 0 && removesRecord:
			list = append(list, versionAccess{access, roleTerminator})
		case access.revision != 0:
			list = append(list, versionAccess{access, roleReader})
		case required.revision == 0 && (access.findsAbsent() || writesRecord || removesRecord):
			k.unversioned = append(k.unversioned,
				unversionedAccess{nodeAccess: access, exclusiveUntil: beginning, firstReplacer: noNode})
		}
	}
	slices.SortFunc(list, func(a, b versionAccess) int {
		return cmp.Or(cmp.Compare(a.revision, b.revision), cmp.Compare(a.role, b.role), cmp.Compare(a.node, b.node))
	})
	return list
}

// orderVersions adds the edges that follow from revisions.
func (k *keyOrder) orderVersions() {
	firstRemoval := k.watermark
	if k.monitor.options.HasOtherWriters || k.monitor.discardedWrites[k.index].canRemove {
		firstRemoval = beginning
	}
	for _, access := range k.accesses {
		if access.canRemoveWithoutRevision() {
			firstRemoval = min(firstRemoval, access.Call)
		}
	}
	for list := k.listVersionAccesses(); len(list) > 0; {
		count := sort.Search(len(list), func(index int) bool { return list[index].revision > list[0].revision })
		k.addVersion(list[:count], firstRemoval)
		list = list[count:]
	}
	for index := range k.unversioned {
		k.unversioned[index].last = len(k.versions)
	}
}

// addVersion adds the next version, which accesses name. firstRemoval is the earliest time at which a removal that
// names no revision can take effect.
func (k *keyOrder) addVersion(accesses []versionAccess, firstRemoval time.Duration) {
	first := accesses[0]
	last := accesses[len(accesses)-1]
	added := versionBounds{begin: first.node, end: last.node, absentFrom: beginning}
	if first.role != roleWriter {
		added.begin = k.graph.addNode(beginning, forever)
	}
	if last.role != roleTerminator {
		added.end = k.graph.addNode(beginning, forever)
	}
	// The delete of an older version may have been discarded.
	if first.role == roleWriter && first.Call >= k.monitor.cutoff && last.role != roleTerminator {
		added.absentFrom = min(firstRemoval, k.getEarliestExpiry(first.Event))
	}
	for _, access := range accesses {
		k.graph.addEdge(added.begin, access.node, k.index)
		k.graph.addEdge(access.node, added.end, k.index)
		if access.role == roleTerminator { // A second terminator closes a cycle.
			k.graph.addEdge(added.end, access.node, k.index)
		}
	}
	if len(k.versions) > 0 {
		k.graph.addEdge(k.versions[len(k.versions)-1].end, added.begin, k.index)
	}
	k.versions = append(k.versions, added)
}

// getEarliestExpiry returns the earliest time at which the record of write can expire.
func (k *keyOrder) getEarliestExpiry(write *Event) time.Duration {
	if write.Opcode != wire.OpPut || write.Flags&wire.FlagKeepExpiry != 0 {
		return beginning
	}
	return version{lifetime: k.monitor.options.computeLifetime(write)}.getAbsenceTime()
}

// orderAccessesWithoutRevision adds the edges that follow from the current bounds of the graph.
func (k *keyOrder) orderAccessesWithoutRevision() {
	for index := range k.unversioned {
		access := &k.unversioned[index]
		k.confineToIntervals(access)
		if access.isUnseenPut() {
			k.orderBeforeUnseenPut(access)
		}
	}
}

// findIntervals returns the first and the last interval that the bounds of access overlap.
func (k *keyOrder) findIntervals(access *unversionedAccess) (first, last int) {
	nodes := k.graph.nodes
	bounds := nodes[access.node]
	first = sort.Search(len(k.versions), func(index int) bool {
		return nodes[k.versions[index].begin].latest >= bounds.earliest
	})
	last = sort.Search(len(k.versions), func(index int) bool {
		return nodes[k.versions[index].end].earliest > bounds.latest
	})
	return max(first, access.first), min(last, access.last)
}

// confineToIntervals places access between the first and the last interval in which it can lie. If there is none, it
// places it in an interval that it cannot lie in, so that the graph describes the contradiction.
func (k *keyOrder) confineToIntervals(access *unversionedAccess) {
	first, last := k.findIntervals(access)
	for first <= last && !k.canLieInInterval(access, first) {
		first++
	}
	for first <= last && !k.canLieInInterval(access, last) {
		last--
	}
	if first > last {
		k.addContradiction(access, max(min(first, last+1)-1, 0))
		return
	}
	k.restrictIntervals(access, first, last)
}

// restrictIntervals adds the edges that confine access to the intervals from first to last, which it can lie in so far.
func (k *keyOrder) restrictIntervals(access *unversionedAccess, first, last int) {
	if first > access.first {
		k.graph.addEdge(k.versions[first-1].end, access.node, k.index)
	}
	if last < access.last {
		k.graph.addEdge(access.node, k.versions[last].begin, k.index)
	}
	access.first = first
	access.last = last
}

// addContradiction makes access both precede and follow the beginning of the version with the given index.
func (k *keyOrder) addContradiction(access *unversionedAccess, versionIndex int) {
	begin := k.versions[min(versionIndex, len(k.versions)-1)].begin
	k.graph.addEdge(begin, access.node, k.index)
	k.graph.addEdge(access.node, begin, k.index)
}

func (k *keyOrder) canLieInInterval(access *unversionedAccess, interval int) bool {
	if interval == 0 {
		return true
	}
	previous := k.versions[interval-1]
	latest := k.graph.nodes[access.node].latest
	if interval < len(k.versions) {
		next := k.versions[interval]
		if previous.end == next.begin { // One write has replaced the version.
			return false
		}
		latest = min(latest, k.graph.nodes[next.begin].latest)
	}
	return !access.findsAbsent() || previous.absentFrom <= latest
}

// orderBeforeUnseenPut handles a put that has applied although nobody has seen its revision. Its record lasts until it
// expires or another write replaces it, so whatever found something else until then precedes it.
func (k *keyOrder) orderBeforeUnseenPut(put *unversionedAccess) {
	if k.monitor.options.HasOtherWriters || k.monitor.discardedWrites[k.index].canReplaceFrom(put.Call) {
		return
	}
	nodes := k.graph.nodes
	until := min(k.watermark, k.getEarliestExpiry(put.Event))
	for _, other := range k.accesses {
		canFollow := other.node != put.node && nodes[other.node].latest >= nodes[put.node].earliest
		if canFollow && nodes[other.node].earliest < until && other.canReplace() {
			until = nodes[other.node].earliest
			put.firstReplacer = other.node
		}
	}
	if until <= put.exclusiveUntil {
		return
	}
	put.exclusiveUntil = until
	for _, other := range k.accesses {
		findsOther := other.findsAbsent() || other.Output.contradicts(put.Input)
		latest := nodes[other.node].latest
		if k.hasTakenEffect(other) && findsOther && latest < until && latest >= nodes[put.node].earliest {
			k.graph.addEdge(other.node, put.node, k.index)
		}
	}
}
