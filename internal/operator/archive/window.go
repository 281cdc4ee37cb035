package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// A window ends with the segment at which it takes maxWindowBytes of memory.
	maxWindowBytes = 64 << 20
	// windowEventOverhead is the memory of an event in a window, apart from its key and value.
	windowEventOverhead = 160
)

// window is the net effect of the events of one shard in (start, end].
type window struct {
	start, end wire.Stamp
	// events has the last event of each key, and all idempotency records.
	events    []wire.Event
	indexes   map[string]int
	byteCount int
	// earliestMs is the earliest time of the added events, or 0.
	earliestMs int64
}

func (w *window) addEvent(event *wire.Event) {
	timeMs := event.Stamp.GetTime() - event.LeadMs
	w.earliestMs = min(cmp.Or(w.earliestMs, timeMs), timeMs)
	if event.IsTimeMarker() {
		return
	}
	index, isReplacement := w.indexes[string(event.Key)]
	if !isReplacement || event.IsIdempotencyRecord {
		index = len(w.events)
		w.events = append(w.events, wire.Event{Record: wire.Record{Key: slices.Clone(event.Key)}})
		w.byteCount += 2*len(event.Key) + windowEventOverhead
		if !event.IsIdempotencyRecord {
			w.indexes[string(event.Key)] = index
		}
	}
	stored := &w.events[index]
	previous := stored.Record
	*stored = *event
	stored.Key = previous.Key
	stored.Value = previous.Value[:0]
	stored.Value = append(stored.Value, event.Value...)
	w.byteCount += cap(stored.Value) - cap(previous.Value)
}

// sortEvents puts the events in stamp order. No event may be added afterwards.
func (w *window) sortEvents() {
	slices.SortFunc(w.events, func(a, b wire.Event) int { return cmp.Compare(a.Stamp, b.Stamp) })
}

// visitWindows divides c into consecutive windows, and calls visit for each. A window that is not the last ends where a
// segment does.
func (a *Archive) visitWindows(ctx context.Context, c chain, visit func(*window) error) error {
	current := &window{start: c.start, end: c.start, indexes: map[string]int{}}
	for index, s := range c.segments {
		err := a.visitEvents(ctx, s, func(event *wire.Event) {
			if event.Stamp > current.end && event.Stamp <= c.end {
				current.addEvent(event)
			}
		})
		if err != nil {
			return err
		}
		current.end = min(s.end, c.end)
		if current.byteCount >= maxWindowBytes || index == len(c.segments)-1 {
			if err := visit(current); err != nil {
				return err
			}
			current = &window{start: current.end, end: current.end, indexes: map[string]int{}}
		}
	}
	return nil
}
