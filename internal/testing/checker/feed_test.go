package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func newFeedHistory() *FeedHistory {
	newEvent := func(key, value string, stamp wire.Stamp) wire.Event {
		return wire.Event{Record: wire.Record{Key: []byte(key), Value: []byte(value), Revision: uint64(stamp)}, Stamp: stamp}
	}
	put := &FeedWrite{Value: "put", Keys: []string{"a"}, IsAcknowledged: true, ReturnTime: 1}
	transaction := &FeedWrite{Value: "transaction", Keys: []string{"a", "b"}, Predecessor: put}
	events := []wire.Event{newEvent("a", "put", 2), newEvent("a", "transaction", 3), newEvent("b", "transaction", 3)}
	return &FeedHistory{
		Initial:   FeedCut{Stamp: 1},
		Events:    events,
		Writes:    []*FeedWrite{put, transaction},
		Batches:   []FeedBatch{{Start: 2, End: 3, Events: slices.Clone(events[1:])}},
		Snapshots: []FeedCut{{Stamp: 2, CallTime: 2, Records: []wire.Record{events[0].Record}}},
	}
}

func TestFeedCheckFindsEachViolation(t *testing.T) {
	require.NoError(t, newFeedHistory().Check())
	for expected, damage := range map[string]func(*FeedHistory){
		"expected at least":        func(h *FeedHistory) { h.Events[2].Stamp = 2 },
		"after revision":           func(h *FeedHistory) { h.Events = append(h.Events, h.Events[2]) },
		"has the stamps":           func(h *FeedHistory) { h.Events[2].Stamp = 4 },
		`for the keys []`:          func(h *FeedHistory) { h.Events = h.Events[1:] },
		`for the keys ["a"]`:       func(h *FeedHistory) { h.Events = h.Events[:2] },
		`for the keys ["a" "b"]`:   func(h *FeedHistory) { h.Writes[1].IsRefused = true },
		"but follows":              func(h *FeedHistory) { h.Events[0].Stamp = 3 },
		"the batch":                func(h *FeedHistory) { h.Batches[0].Events = h.Batches[0].Events[1:] },
		"the snapshot of":          func(h *FeedHistory) { h.Snapshots[0].Stamp = 3 },
		`and lacks write "put" fr`: func(h *FeedHistory) { h.Snapshots[0] = FeedCut{Stamp: 1, CallTime: 2} },
	} {
		h := newFeedHistory()
		damage(h)
		require.ErrorContains(t, h.Check(), expected)
	}
}
