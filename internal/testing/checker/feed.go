package checker

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// FeedWrite is one put or transaction, as its client saw it.
type FeedWrite struct {
	// Value is unique, and put under each of Keys.
	Value string
	Keys  []string
	// IsAcknowledged and IsRefused are both false if the outcome is unknown. ReturnTime accompanies the first.
	IsAcknowledged, IsRefused bool
	ReturnTime                time.Duration
	// Predecessor is nil, or a write that the client had seen acknowledged before it began this one.
	Predecessor *FeedWrite
}

// FeedCut is the state of a span at a stamp: a snapshot, or the end of a batch.
type FeedCut struct {
	Span  keyspace.Span
	Stamp wire.Stamp
	// CallTime is when a snapshot was asked for.
	CallTime time.Duration
	Records  []wire.Record
}

// FeedBatch is what a reader has received of a span between two cursors.
type FeedBatch struct {
	Span       keyspace.Span
	Start, End wire.Stamp
	Events     []wire.Event
}

// FeedHistory is what the clients of one feed have written and read. A record that expires may be
// missing from any snapshot.
type FeedHistory struct {
	// Initial is a snapshot of all keys that precedes Writes. Events is all later events, from one reader.
	Initial FeedCut
	Events  []wire.Event

	Writes []*FeedWrite
	// Batches and Snapshots are from any readers, and end within Events.
	Batches   []FeedBatch
	Snapshots []FeedCut
}

// Check returns the first violation of these promises:
//
//   - Events ascend by stamp, and the puts of a key by revision.
//   - An acknowledged write is delivered once, a refused one never, and any other whole or not at all.
//   - The events of a write have one stamp, which exceeds that of its predecessor.
//   - Each batch has exactly the events between its cursors.
//   - Each snapshot equals Initial with the events up to its stamp, and holds the writes acknowledged before its call.
func (h *FeedHistory) Check() error {
	if err := h.checkOrder(); err != nil {
		return err
	}
	stamps, err := h.checkWrites()
	for index := 0; err == nil && index < len(h.Batches); index++ {
		err = h.checkBatch(&h.Batches[index])
	}
	for index := 0; err == nil && index < len(h.Snapshots); index++ {
		err = h.checkSnapshot(&h.Snapshots[index], stamps)
	}
	return err
}

func (h *FeedHistory) checkOrder() error {
	stamp := h.Initial.Stamp + 1
	revisions := map[string]uint64{}
	for _, record := range h.Initial.Records {
		revisions[string(record.Key)] = record.Revision
	}
	for _, event := range h.Events {
		if event.Stamp < stamp {
			return fmt.Errorf("an event of key %q has stamp %d, expected at least %d", event.Key, event.Stamp, stamp)
		}
		stamp = event.Stamp
		if previous := revisions[string(event.Key)]; !event.IsDelete && event.Revision <= previous {
			return fmt.Errorf("key %q has revision %d at stamp %d after revision %d", event.Key, event.Revision, stamp, previous)
		}
		revisions[string(event.Key)] = max(revisions[string(event.Key)], event.Revision)
	}
	return nil
}

// checkWrites returns the stamps of the delivered writes.
func (h *FeedHistory) checkWrites() (map[*FeedWrite]wire.Stamp, error) {
	eventsByValue := map[string][]wire.Event{}
	for _, event := range h.Events {
		eventsByValue[string(event.Value)] = append(eventsByValue[string(event.Value)], event)
	}
	stamps := map[*FeedWrite]wire.Stamp{}
	for _, write := range h.Writes {
		events := eventsByValue[write.Value]
		if len(events) == 0 && !write.IsAcknowledged {
			continue
		}
		var keys []string
		for _, event := range events {
			keys = append(keys, string(event.Key))
			stamps[write] = events[0].Stamp
			if event.Stamp != events[0].Stamp {
				return nil, fmt.Errorf("write %q has the stamps %d and %d", write.Value, events[0].Stamp, event.Stamp)
			}
		}
		slices.Sort(keys)
		if write.IsRefused || !slices.Equal(keys, slices.Sorted(slices.Values(write.Keys))) {
			return nil, fmt.Errorf("write %+v was delivered for the keys %q", *write, keys)
		}
		if previous := write.Predecessor; previous != nil && stamps[previous] >= stamps[write] {
			return nil, fmt.Errorf("write %q has stamp %d, but follows write %q with stamp %d", write.Value, stamps[write],
				previous.Value, stamps[previous])
		}
	}
	return stamps, nil
}

// listEvents returns the events of span whose stamps are in (start, end].
func (h *FeedHistory) listEvents(span keyspace.Span, start, end wire.Stamp) (events []wire.Event) {
	first := sort.Search(len(h.Events), func(index int) bool { return h.Events[index].Stamp > start })
	for _, event := range h.Events[first:] {
		if event.Stamp > end {
			break
		}
		if span.Contains(event.Key) {
			events = append(events, event)
		}
	}
	return events
}

func (h *FeedHistory) checkBatch(batch *FeedBatch) error {
	// Groups can have equal stamps, whose events then have no order.
	sortByKey := func(events []wire.Event) []wire.Event {
		return slices.SortedStableFunc(slices.Values(events), func(a, b wire.Event) int {
			return bytes.Compare(a.Key, b.Key)
		})
	}
	expected := h.listEvents(batch.Span, batch.Start, batch.End)
	isEqual := slices.EqualFunc(sortByKey(expected), sortByKey(batch.Events), func(a, b wire.Event) bool {
		return a.Stamp == b.Stamp && a.IsDelete == b.IsDelete && isSameRecord(a.Record, b.Record)
	})
	isOrdered := slices.EqualFunc(expected, batch.Events, func(a, b wire.Event) bool { return a.Stamp == b.Stamp })
	if !isEqual || !isOrdered || batch.End < batch.Start {
		return fmt.Errorf("the batch of %s in (%d, %d] has %d events, which differ from the expected %d", batch.Span,
			batch.Start, batch.End, len(batch.Events), len(expected))
	}
	return nil
}

func isSameRecord(a, b wire.Record) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Revision == b.Revision &&
		a.ExpiresAt == b.ExpiresAt
}

func (h *FeedHistory) checkSnapshot(snapshot *FeedCut, stamps map[*FeedWrite]wire.Stamp) error {
	records := map[string]wire.Record{}
	for _, record := range h.Initial.Records {
		if snapshot.Span.Contains(record.Key) {
			records[string(record.Key)] = record
		}
	}
	isInSnapshot := map[string]bool{}
	for _, record := range snapshot.Records {
		isInSnapshot[string(record.Key)] = true
	}
	for _, event := range h.listEvents(snapshot.Span, 0, snapshot.Stamp) {
		records[string(event.Key)] = event.Record
		if event.IsDelete {
			delete(records, string(event.Key))
		}
	}
	maps.DeleteFunc(records, func(key string, record wire.Record) bool {
		return record.ExpiresAt != 0 && !isInSnapshot[key]
	})
	expected := slices.SortedFunc(maps.Values(records), func(a, b wire.Record) int { return bytes.Compare(a.Key, b.Key) })
	if !slices.EqualFunc(expected, snapshot.Records, isSameRecord) {
		return fmt.Errorf("the snapshot of %s at stamp %d has %d records, which differ from the expected %d", snapshot.Span,
			snapshot.Stamp, len(snapshot.Records), len(expected))
	}
	for _, write := range h.Writes {
		isInSpan := slices.ContainsFunc(write.Keys, func(key string) bool { return snapshot.Span.Contains([]byte(key)) })
		if isInSpan && write.IsAcknowledged && write.ReturnTime < snapshot.CallTime && stamps[write] > snapshot.Stamp {
			return fmt.Errorf("the snapshot from %s has stamp %d, and lacks write %q from %s with stamp %d", snapshot.CallTime,
				snapshot.Stamp, write.Value, write.ReturnTime, stamps[write])
		}
	}
	return nil
}
