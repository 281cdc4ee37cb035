package checker

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// RevisionResolver precedes a [Monitor] whose history has reads without revisions, such as Redis GETs. It gives each
// the revision that another event has named for its value, and drops it if the value has none, or is not unique.
// It is not safe for concurrent use.
type RevisionResolver struct {
	*Monitor
	keys    map[int]*knownValues
	pending []Access
}

// knownValues holds what a read of one key may return.
type knownValues struct {
	// versions holds, by value, the event with the earliest Return that names it.
	versions map[Value]Event
	// unknownPuts holds the values whose writes may apply at any time.
	unknownPuts map[Value]bool
	// isAmbiguous is set once a value can have two revisions.
	isAmbiguous bool
}

// NewRevisionResolver returns a resolver for the keys with the given indexes. Other keys only pass through it.
func NewRevisionResolver(monitor *Monitor, keyIndexes []int) *RevisionResolver {
	r := &RevisionResolver{Monitor: monitor, keys: map[int]*knownValues{}}
	for _, index := range keyIndexes {
		r.keys[index] = &knownValues{versions: map[Value]Event{}, unknownPuts: map[Value]bool{}}
	}
	return r
}

// LacksRevision reports whether e is a read that has found a record, but does not name its revision.
func (e *Event) LacksRevision() bool { return e.Opcode == wire.OpGet && e.Found && e.Revision == 0 }

// Add is like [Monitor.Add].
func (r *RevisionResolver) Add(keyIndex int, event *Event) {
	known := r.keys[keyIndex]
	if known != nil && event.LacksRevision() {
		r.pending = append(r.pending, Access{keyIndex, *event})
		return
	}
	if known != nil {
		known.add(event)
	}
	r.Monitor.Add(keyIndex, event)
}

func (k *knownValues) add(event *Event) {
	value := event.Output
	if event.Opcode == wire.OpPut && (event.isUnknown() || event.createsRecord()) {
		value = event.Input
	}
	switch previous, isKnown := k.versions[value]; {
	case event.canRepeatValue() || event.Opcode == wire.OpPut && !event.IsUnique:
		k.isAmbiguous = true
	case !value.IsKnown:
	case event.isUnknown():
		k.unknownPuts[value] = true
	case !isKnown || event.Return < previous.Return:
		k.versions[value] = *event
	}
}

// Advance is like [Monitor.Advance].
func (r *RevisionResolver) Advance(watermark time.Duration) {
	settled := watermark
	r.pending = slices.DeleteFunc(r.pending, func(read Access) bool {
		if read.Return >= watermark { // Its writer may not have been added.
			settled = min(settled, read.Call)
			return false
		}
		r.resolveRead(&read)
		return true
	})
	r.Monitor.Advance(settled)
	for _, known := range r.keys {
		known.discardReplaced(settled)
	}
}

func (r *RevisionResolver) resolveRead(read *Access) {
	known := r.keys[read.KeyIndex]
	switch version, isKnown := known.versions[read.Output]; {
	case known.isAmbiguous:
	case isKnown:
		read.Revision = version.Revision
		read.HasExpiry = version.HasExpiry
		r.Monitor.Add(read.KeyIndex, &read.Event)
	case !known.unknownPuts[read.Output] && !r.options.HasOtherWriters:
		r.getKey(read.KeyIndex).fail("%v returned a value that nobody wrote, or that had been replaced", read.Event)
	}
}

// discardReplaced removes the versions that a later one had replaced before oldestCall.
func (k *knownValues) discardReplaced(oldestCall time.Duration) {
	if len(k.versions) < 2 {
		return
	}
	var current uint64
	for _, version := range k.versions {
		if version.Return < oldestCall {
			current = max(current, version.Revision)
		}
	}
	for value, version := range k.versions {
		if version.Revision < current {
			delete(k.versions, value)
			delete(k.unknownPuts, value)
		}
	}
}

// Finish is like [Monitor.Finish].
func (r *RevisionResolver) Finish(searchTime time.Duration) *Report {
	r.Advance(forever)
	return r.Monitor.Finish(searchTime)
}
