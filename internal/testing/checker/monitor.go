package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// prefixLength is the number of each key's first operations that Porcupine checks as well.
	prefixLength        = 48
	prefixSearchTimeout = 100 * time.Millisecond
)

// Monitor checks linearizability per key while a history is being produced. It takes O(log n) time
// per operation, whatever the concurrency, and keeps only the operations near the watermark.
//
// It accepts gets, deletes, increments, and puts that are unconditional, if absent or if revision.
// It relies on two properties of the store, and reports their failure as a violation: a key's
// revisions increase, and a delete returns the revision that it removed. The revisions then fix the
// order of the writes, so no search is needed.
//
// It reports no violation in a linearizable history. Where writes with unknown outcomes leave
// several explanations of a value, it consumes the writes that all of them need, and Finish searches the rest.
//
// A Monitor is not safe for concurrent use.
type Monitor struct {
	options Options
	report  *Report
	names   []string
	keys    map[int]*witness
	// active lists the keys that have pending events.
	active []*witness
	order  []orderEntry // Scratch space.
}

// NewMonitor returns a monitor of keys, which start absent unless an initial read says otherwise.
func NewMonitor(keys []string, options Options) *Monitor {
	return &Monitor{options: options, report: NewReport(), names: keys, keys: map[int]*witness{}}
}

func (m *Monitor) getKey(keyIndex int) *witness {
	key := m.keys[keyIndex]
	if key == nil {
		key = &witness{monitor: m, name: m.names[keyIndex], current: version{isGone: true}, prefixEnd: forever}
		m.keys[keyIndex] = key
	}
	return key
}

// AllowRemovals declares that other writers may delete the key, or give it a TTL.
func (m *Monitor) AllowRemovals(keyIndex int) { m.getKey(keyIndex).unknown.hasOtherRemovers = true }

// Add records event. Its Call must not precede the latest watermark. Failed reads, and writes that
// certainly did not apply, are not events.
func (m *Monitor) Add(keyIndex int, event *Event) {
	key := m.getKey(keyIndex)
	m.report.OperationsChecked++
	if event.Call <= key.prefixEnd && !m.options.HasOtherWriters {
		key.addToPrefix(event)
	}
	switch {
	case key.hasFailed:
	case !isMonitorable(event):
		key.hasFailed = true
		m.report.AddViolation(CheckIncomplete, "key %q: the monitor cannot check %v", key.name, *event)
	case event.IsInitial:
		key.current = version{
			revision: event.Revision, value: event.Output, lifetime: getObservedLifetime(event), isGone: !event.Found,
		}
	case event.isUnknown():
		key.unknown.add(event, m.options.computeLifetime(event).earliest)
	case !m.isConsistent(event):
		key.fail("the result of %v contradicts the operation", *event)
	default:
		if len(key.pending) == 0 {
			m.active = append(m.active, key)
		}
		key.pending = append(key.pending, *event)
	}
}

func isMonitorable(event *Event) bool {
	if event.Flags&(wire.FlagKeepExpiry|wire.FlagReturnPrevious) != 0 || event.TTL < 0 {
		return false
	}
	if event.Opcode == wire.OpPut {
		return event.Condition != wire.ConditionValue && event.Condition != wire.ConditionPresent
	}
	return event.Opcode != wire.OpExpire && event.Condition == wire.ConditionNone
}

// isConsistent reports whether the result of event is possible in some state.
func (m *Monitor) isConsistent(event *Event) bool {
	switch {
	case event.createsRecord() && event.Opcode == wire.OpIncrement:
		_, status := event.addDelta(event.Output.Number - event.Input.Number)
		return event.Revision != 0 && event.Output.IsNumber && status == wire.StatusOK
	case event.createsRecord():
		return event.Revision != 0
	case event.Found != (event.Revision != 0):
		return false
	case event.Status == wire.StatusOK:
		return true
	}
	var storage [2]state
	observed := state{isPresent: event.Found, value: event.Output, revision: event.Revision}
	return len(m.options.appendOutcomes(storage[:0], observed, event)) > 0
}

// Advance checks what it can, given that every event with a Call before watermark has been added.
func (m *Monitor) Advance(watermark time.Duration) {
	m.active = slices.DeleteFunc(m.active, func(key *witness) bool {
		key.advance(watermark)
		if key.hasFailed || len(key.pending) == 0 && cap(key.pending) < 1024 {
			key.pending = nil // Only hot keys keep their buffer.
		}
		return len(key.pending) == 0
	})
}

// Finish checks the remaining events. For up to searchTime, it then checks the start of each key's
// history a second time with Porcupine, which shares no ordering logic with the monitor.
func (m *Monitor) Finish(searchTime time.Duration) *Report {
	m.Advance(forever)
	deadline := time.Now().Add(searchTime)
	for _, key := range m.keys {
		m.report.KeysChecked++
		if !key.hasFailed {
			key.checkChoices()
		}
		if !key.hasFailed && len(key.prefix) > 0 && time.Now().Before(deadline) {
			m.options.searchKey(key.name, cutHistory(key.prefix, key.prefixEnd), prefixSearchTimeout, m.report)
		}
	}
	return m.report
}

// addToPrefix keeps every event whose Call is at most w.prefixEnd.
func (w *witness) addToPrefix(event *Event) {
	w.prefix = append(w.prefix, *event)
	if len(w.prefix) > prefixLength {
		w.prefixEnd = slices.MaxFunc(w.prefix, func(a, b Event) int { return cmp.Compare(a.Call, b.Call) }).Call - 1
		w.prefix = slices.DeleteFunc(w.prefix, func(kept Event) bool { return kept.Call > w.prefixEnd })
	}
}
