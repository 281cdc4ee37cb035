package checker

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func resolveHistory(events []Event) *Report {
	resolver := NewRevisionResolver(NewMonitor([]string{"key"}, Options{}), []int{0})
	for index := range events {
		resolver.Advance(events[index].Call)
		resolver.Add(0, &events[index])
	}
	return resolver.Finish(time.Second)
}

func TestResolverAcceptsLinearizableHistories(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 9))
		events := generateHistory(random, drawShape(random, 100, 10*time.Millisecond))
		for index := range events {
			if event := &events[index]; event.Opcode == wire.OpGet && event.Status == wire.StatusOK && random.IntN(2) == 0 {
				event.Revision = 0
			}
		}
		require.NoError(t, resolveHistory(events).Err(), "seed %d", seed)
	}
}

func TestResolverFindsWrongReadsWithoutRevisions(t *testing.T) {
	newPut := func(value string, revision uint64, call, returned time.Duration) Event {
		event := NewEvent(&wire.Operation{Opcode: wire.OpPut, Value: []byte(value)}, call)
		event.IsUnique = true
		event.Complete(&wire.Result{Status: wire.StatusOK, Revision: revision}, returned)
		return event
	}
	newRead := func(value string, call, returned time.Duration) Event {
		event := NewEvent(&wire.Operation{Opcode: wire.OpGet}, call)
		event.Complete(&wire.Result{Status: wire.StatusOK, Found: value != "", Value: []byte(value)}, returned)
		return event
	}
	writes := []Event{newPut("old", 1, 1, 2), newPut("new", 2, 10, 20)}
	for name, test := range map[string]struct {
		reads   []Event
		isValid bool
	}{
		"overlapping": {[]Event{newRead("old", 11, 12), newRead("new", 13, 14), newRead("new", 30, 31)}, true},
		"stale":       {[]Event{newRead("old", 21, 22)}, false},
		"inverted":    {[]Event{newRead("new", 11, 12), newRead("old", 13, 14)}, false},
		"unwritten":   {[]Event{newRead("other", 11, 12)}, false},
		"absent":      {[]Event{newRead("", 11, 12)}, false},
	} {
		require.Equal(t, test.isValid, resolveHistory(append(writes[:2:2], test.reads...)).Passed, name)
	}
}
