package checker

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func drawShape(random *rand.Rand, length int, maxLatency time.Duration) historyShape {
	shape := historyShape{
		length: length, maxLatency: 1 + time.Duration(random.Int64N(int64(maxLatency))),
		unknownShare: []float64{0, 0.05, 0.3}[random.IntN(3)],
	}
	for range 1 + random.IntN(6) {
		shape.kinds = append(shape.kinds, allKinds[random.IntN(len(allKinds))])
	}
	return shape
}

func TestMonitorAcceptsLinearizableHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6000) {
		random := rand.New(rand.NewPCG(seed, 1))
		shape := drawShape(random, 10+random.IntN(200), 20*time.Millisecond)
		options := Options{ExpiryTolerance: time.Duration(random.IntN(2))}
		report := monitorHistory(generateHistory(random, shape), options, 1+random.IntN(20)).Finish(0)
		require.NoError(t, report.Err(), "seed %d, %+v", seed, shape)
	}
}

func TestMonitorAcceptsPartOfAHistoryIfOthersWrite(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 2))
		events := slices.DeleteFunc(generateHistory(random, drawShape(random, 100, 10*time.Millisecond)), func(Event) bool {
			return random.IntN(2) == 0
		})
		monitor := NewMonitor([]string{"key"}, Options{ExpiryTolerance: 1, HasOtherWriters: true})
		monitor.AllowRemovals(0)
		for index := range events {
			monitor.Advance(events[index].Call)
			monitor.Add(0, &events[index])
		}
		require.NoError(t, monitor.Finish(0).Err(), "seed %d", seed)
	}
}

func TestSearchAcceptsLinearizableHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 3))
		events := generateHistory(random, drawShape(random, 20, 4*time.Millisecond))
		require.Equal(t, porcupine.Ok, Options{ExpiryTolerance: 1}.search(events, time.Minute), "seed %d", seed)
	}
}

// Without unknown outcomes and TTLs the monitor is exact, so it must agree with the search.
func TestMonitorAgreesWithSearchOnCorruptedHistories(t *testing.T) {
	t.Parallel()
	illegalCount := 0
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(seed, 4))
		shape := historyShape{
			length: 16, maxLatency: 3 * time.Millisecond,
			kinds: []string{"get", "get", "put", "delete", "cas", "increment", "take"},
		}
		events := generateHistory(random, shape)
		index := random.IntN(len(events))
		other := events[random.IntN(len(events))]
		switch event := &events[index]; random.IntN(4) {
		case 0:
			events = slices.Delete(events, index, index+1)
		case 1:
			event.Call = other.Call
			event.Return = other.Return
		case 2:
			*event = Event{Call: event.Call, Return: event.Return, Opcode: wire.OpGet, Status: wire.StatusOK}
		case 3:
			if event.Output.IsKnown {
				event.Output.Number++
			}
		}
		isLegal := Options{}.search(events, time.Minute) == porcupine.Ok
		report := monitorHistory(events, Options{}, 1+random.IntN(8)).Finish(0)
		require.Equal(t, isLegal, report.Passed, "seed %d: %v\n%v", seed, report.Err(), events)
		if !isLegal {
			illegalCount++
		}
	}
	require.Greater(t, illegalCount, 1000)
}

func TestMonitorChecksAHotKeyInBoundedMemory(t *testing.T) {
	t.Parallel()
	// About 2,000 operations are in flight.
	shape := historyShape{
		length: 200_000, maxLatency: 2 * time.Second, unknownShare: 0.01, kinds: []string{"get", "put", "cas", "delete"},
	}
	events := generateHistory(rand.New(rand.NewPCG(1, 5)), shape)
	monitor := monitorHistory(events, Options{}, 5000)
	require.Less(t, cap(monitor.keys[0].pending)+cap(monitor.keys[0].gaps), 40_000)
	report := monitor.Finish(0)
	require.NoError(t, report.Err())
	require.EqualValues(t, shape.length, report.OperationsChecked)

	isRead := func(event Event) bool { return event.Opcode == wire.OpGet && event.Found }
	early := &events[90_000+slices.IndexFunc(events[90_000:], isRead)]
	late := &events[100_000+slices.IndexFunc(events[100_000:], isRead)]
	late.Revision = early.Revision
	late.Output = early.Output
	require.False(t, monitorHistory(events, Options{}, 5000).Finish(0).Passed)
}

func TestMonitorSearchesThePrefixOfEachKey(t *testing.T) {
	events := generateHistory(rand.New(rand.NewPCG(1, 6)), historyShape{
		length: 500, maxLatency: time.Millisecond, kinds: allKinds,
	})
	report := monitorHistory(events, Options{}, 10).Finish(time.Minute)
	require.NoError(t, report.Err())
	require.InDelta(t, prefixLength, report.OperationsSearched, 5)
}

func TestMonitorRefusesOperationsThatItCannotCheck(t *testing.T) {
	report := monitorHistory([]Event{{Opcode: wire.OpExpire, Status: wire.StatusOK}}, Options{}, 1).Finish(0)
	require.Equal(t, CheckIncomplete, report.Violations[0].Check)
}

func BenchmarkMonitorHotKey(b *testing.B) {
	events := generateHistory(rand.New(rand.NewPCG(1, 5)), historyShape{
		length: 400_000, maxLatency: 4 * time.Second, kinds: []string{"get", "put"},
	})
	for b.Loop() {
		monitor := NewMonitor([]string{"key"}, Options{})
		for index := range events {
			if index%20_000 == 0 {
				monitor.Advance(events[index].Call)
			}
			monitor.Add(0, &events[index])
		}
		require.NoError(b, monitor.Finish(0).Err())
	}
	b.ReportMetric(float64(b.N*len(events))/b.Elapsed().Seconds(), "operations/s")
}
