package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// feedRun is the input of a monitor: a put, a transaction, a delete, and then one snapshot.
type feedRun struct {
	live, replayed []wire.Event
	acknowledged   [][]AcknowledgedWrite
	unknownKeys    []string
	snapshot       []wire.Record
	snapshotStamp  wire.Stamp
	snapshotTimeMs int64
}

func newFeedRun() *feedRun {
	newPut := func(key string, revision uint64, stamp wire.Stamp) wire.Event {
		record := wire.Record{Key: []byte(key), Value: []byte("v"), Revision: revision, ExpiresAt: 1000}
		return wire.Event{Record: record, Stamp: stamp}
	}
	deletion := wire.Event{Record: wire.Record{Key: []byte("c")}, IsDelete: true, Stamp: 4}
	events := []wire.Event{newPut("a", 2, 2), newPut("a", 3, 3), newPut("b", 4, 3), deletion}
	value := NewValue([]byte("v"))
	return &feedRun{
		live:          events,
		replayed:      slices.Clone(events),
		acknowledged:  [][]AcknowledgedWrite{{{"a", 2, value}}, {{"a", 3, value}, {"b", 4, value}}, {{Key: "c"}}},
		snapshot:      []wire.Record{events[1].Record, events[2].Record},
		snapshotStamp: 4,
	}
}

// check passes the acknowledgements before or after their events.
func (r *feedRun) check(areEventsFirst bool) error {
	m := NewFeedMonitor([]wire.Record{{Key: []byte("c"), Revision: 1}}, 1, Options{})
	if areEventsFirst {
		m.AddLiveBatch(r.live, 4)
	}
	for _, writes := range r.acknowledged {
		m.AddAcknowledged(writes, 1)
	}
	for _, key := range r.unknownKeys {
		m.AddUnknown(key)
	}
	snapshot := m.BeginSnapshot(2)
	m.AddReplayedBatch(r.replayed, r.snapshotStamp)
	m.EndSnapshot(snapshot, r.snapshot, r.snapshotTimeMs)
	if !areEventsFirst {
		m.AddLiveBatch(r.live, 4)
	}
	return m.Finish().Err()
}

func TestFeedMonitorFindsEachViolation(t *testing.T) {
	for expected, damage := range map[string]func(*feedRun){
		"expected one in":         func(r *feedRun) { slices.Reverse(r.live) },
		"after revision":          func(r *feedRun) { r.replayed[1].Revision = 2 },
		"more than the replay":    func(r *feedRun) { r.replayed = r.replayed[1:] },
		"of its transaction":      func(r *feedRun) { r.live[2].Stamp = 4 },
		"has no event":            func(r *feedRun) { r.live[2].IsDelete = true },
		`deletes of key "c"`:      func(r *feedRun) { r.live = r.live[:3] },
		"without an acknowledge":  func(r *feedRun) { r.acknowledged = r.acknowledged[1:] },
		`lacks key "a"`:           func(r *feedRun) { r.snapshot = r.snapshot[1:] },
		`for key "a", but`:        func(r *feedRun) { r.snapshot[0].Revision = 2 },
		"and time 1000 has":       func(r *feedRun) { r.snapshotTimeMs = 1000 },
		"lacks a write at stamp ": func(r *feedRun) { r.snapshotStamp = 2 },
	} {
		for _, areEventsFirst := range []bool{false, true} {
			r := newFeedRun()
			require.NoError(t, r.check(areEventsFirst))
			damage(r)
			require.ErrorContains(t, r.check(areEventsFirst), expected)
		}
	}
}

func TestFeedMonitorAcceptsUnknownOutcomesAndExpiredKeys(t *testing.T) {
	r := newFeedRun()
	r.acknowledged = r.acknowledged[1:2]
	r.unknownKeys = []string{"a", "b", "c"}
	r.snapshot = nil
	r.snapshotTimeMs = 1000
	require.NoError(t, r.check(true))
}
