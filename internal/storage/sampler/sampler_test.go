package sampler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

const keyCount = 250_000

var value = make([]byte, 128)

func formatKey(index int) []byte { return fmt.Appendf(nil, "event/0001/seat/%08d", index) }

func newRoutes(count int) []keyspace.Route {
	routes := make([]keyspace.Route, count)
	for index := range routes {
		span := keyspace.Span{Start: formatKey(index * keyCount / count), End: formatKey((index + 1) * keyCount / count)}
		routes[index] = keyspace.Route{Span: span, ID: keyspace.RouteID(index + 1), Generation: 1, Group: 1}
	}
	return routes
}

type leader struct {
	*sampler.Sampler
	now             time.Duration
	random          *rand.Rand
	isTickRequested bool
	tickCount       int
}

func newLeader(config sampler.Config, routeCount int) *leader {
	l := &leader{random: rand.New(rand.NewPCG(1, 2))}
	config.RequestTick = func() { l.isTickRequested = true }
	l.Sampler = sampler.New(config)
	l.SetRoutes(keyspace.NewTable(newRoutes(routeCount)...))
	l.SetFence(sampler.Fence{SchedulerTerm: 3, GroupTerm: 5, Nonce: 1}, 0)
	return l
}

func (l *leader) put(count int, flags wire.Flags) {
	recorder := l.StartFrame()
	for range count {
		recorder.Record(&wire.Operation{
			Opcode: wire.OpPut, Flags: flags, Key: formatKey(l.random.IntN(keyCount)), Value: value,
		})
	}
	recorder.Finish()
}

func (l *leader) tick() *pb.LoadWindow {
	l.now += sampler.TickInterval
	return l.Tick(l.now)
}

func TestOfferedLoadCountsHeldBackOperationsAndRetriesOnce(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 10_000}, 1)
	l.put(1000, 0)
	l.put(5000, wire.FlagCounted)
	recorder := l.StartFrame()
	recorder.RecordHeldBack(&wire.HeldBack{Opcode: wire.OpPut, Key: formatKey(7), Size: 128, Count: 500})
	recorder.Finish()
	window := l.tick()
	require.InDelta(t, 15_000, window.OfferedLoad, 1)
	require.InDelta(t, 15_000, window.Routes[0].Load, 1)
}

func TestTermChangeDiscardsTheOpenWindow(t *testing.T) {
	for _, fence := range []sampler.Fence{{SchedulerTerm: 4, GroupTerm: 5}, {SchedulerTerm: 3, GroupTerm: 6}} {
		l := newLeader(sampler.Config{CapacityLimit: 10_000}, 1)
		l.put(9000, 0)
		l.now += 60 * time.Millisecond
		l.SetFence(fence, l.now)
		l.put(1000, 0)
		window := l.tick()
		require.Equal(t, fence, sampler.Fence{SchedulerTerm: window.SchedulerTerm, GroupTerm: window.GroupTerm})
		require.InDelta(t, 10_000, window.OfferedLoad, 1)
	}
}

func TestNoWindowWithoutBothTerms(t *testing.T) {
	for _, fence := range []sampler.Fence{{SchedulerTerm: 4}, {GroupTerm: 6}} {
		l := newLeader(sampler.Config{CapacityLimit: 10_000}, 1)
		l.SetFence(fence, 0)
		l.put(1000, 0)
		require.Nil(t, l.tick())
	}
}

func TestGenerationChangeDiscardsOnlyThatRoute(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 10_000}, 2)
	l.put(1000, 0)
	routes := newRoutes(2)
	routes[0].Generation++
	l.SetRoutes(keyspace.NewTable(routes...))
	window := l.tick()
	require.Len(t, window.Routes, 1)
	require.EqualValues(t, 2, window.Routes[0].RouteId)
	l.put(1000, 0)
	require.Len(t, l.tick().Routes, 2)
}

func TestColdWindowIsLongAndEndsWhenLoadArrives(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 10_000}, 1)
	require.NotNil(t, l.tick(), "the first window of a term is short")
	for range 4 {
		require.Nil(t, l.tick())
	}
	require.EqualValues(t, timing.ColdWindow, l.tick().DurationNanos)
	require.Nil(t, l.tick())
	l.put(2000, 0)
	require.EqualValues(t, 2*sampler.TickInterval, l.tick().DurationNanos)
}

// listWindows offers load(now) puts per second for duration, and ticks as a reporter does.
func (l *leader) listWindows(duration time.Duration, load func(now time.Duration) float64) (windows []*pb.LoadWindow) {
	lastTick := l.now
	for end := l.now + duration; l.now < end; {
		if count := int(load(l.now) / 1000); count > 0 {
			l.put(count, 0)
		}
		l.now += time.Millisecond
		if l.now%sampler.TickInterval != 0 && (!l.isTickRequested || l.now < lastTick+sampler.SurgeWindow) {
			continue
		}
		lastTick = l.now
		l.isTickRequested = false
		l.tickCount++
		if window := l.Tick(l.now); window != nil {
			windows = append(windows, window)
		}
	}
	return windows
}

func TestWindowsAreShortOnlyDuringASurge(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 20_000}, 1)
	l.listWindows(time.Second, func(time.Duration) float64 { return 0 })
	require.Equal(t, 10, l.tickCount, "an idle leader is not woken")

	windows := l.listWindows(3*time.Second, func(time.Duration) float64 { return 40_000 })
	for _, window := range windows[1:4] {
		require.EqualValues(t, sampler.SurgeWindow, window.DurationNanos)
		require.InEpsilon(t, 40_000, window.OfferedLoad, 0.01)
		require.Empty(t, window.Sizes)
	}
	require.Less(t, len(windows), 30+30)
}

func TestLookupsShiftNoLoadInASurge(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 20_000}, 1)
	l.listWindows(time.Second, func(time.Duration) float64 { return 0 })
	windows := l.listWindows(50*time.Millisecond, func(time.Duration) float64 {
		l.RecordLookup([]byte("stored"), 1000)
		return 40_000
	})
	latest := windows[len(windows)-1]
	require.EqualValues(t, sampler.SurgeWindow, latest.DurationNanos)
	for _, frequent := range latest.Routes[0].Detail.FrequentKeys {
		require.NotEqual(t, "stored", string(frequent.Key))
	}
}

func TestSteadyLoadInBurstsIsNoSurge(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 20_000}, 1)
	load := func(now time.Duration) float64 { // Half of the capacity, from a gateway that lingers for 12 ms.
		if now%(12*time.Millisecond) == 0 {
			return 120_000
		}
		return 0
	}
	l.listWindows(time.Second, load)
	require.Less(t, len(l.listWindows(3*time.Second, load)), 40)
}

func TestLoadOfANewRouteIsNoSurge(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 20_000}, 1)
	l.listWindows(time.Second, func(time.Duration) float64 { return 0 })
	l.SetRoutes(keyspace.NewTable(newRoutes(2)...))
	require.Less(t, len(l.listWindows(time.Second, func(time.Duration) float64 { return 10_000 })), 15)
}

func TestUnservedReadsArePricedLikeTheServedOnes(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 10_000}, 1)
	get := &wire.Operation{Opcode: wire.OpGet, Key: formatKey(0)}
	recorder := l.StartFrame()
	for index := range 300 {
		if cost := recorder.Record(get); index%3 == 0 {
			l.RecordRead(get, 32<<10, 1)
			l.RecordServedReads(cost)
		}
	}
	recorder.Finish()
	window := l.tick()
	require.InEpsilon(t, 27_000, window.ServedLoad, 0.01)
	require.InEpsilon(t, 3*27_000, window.OfferedLoad, 0.01)
}

func TestQuantilesStayUnbiasedWhenTheBufferIsThinned(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 100_000}, 1)
	recorder := l.StartFrame()
	for index := range keyCount { // In key order, so that a bias towards early samples would show.
		recorder.Record(&wire.Operation{Opcode: wire.OpPut, Key: formatKey(index), Value: value})
	}
	recorder.Finish()
	detail := l.tick().Routes[0].Detail
	median := string(slices.Concat(detail.KeyPrefix, detail.KeySuffixes[len(detail.KeySuffixes)/2]))
	require.Greater(t, median, string(formatKey(keyCount*45/100)))
	require.Less(t, median, string(formatKey(keyCount*55/100)))
	require.Empty(t, detail.FrequentKeys)
}

func TestReportsStaySmall(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 100_000, MeasureRoute: func(keyspace.Span) uint64 { return 200 << 20 }},
		250)
	sized := map[uint64]bool{}
	for tick := range 80 {
		count := 200
		maxSize := 600
		if tick >= 60 {
			count = 15_000
			maxSize = 4096
		}
		l.put(count, 0)
		window := l.tick()
		require.Less(t, proto.Size(window), maxSize)
		for _, size := range window.GetSizes() {
			sized[size.RouteId] = true
		}
	}
	require.Len(t, sized, 250)
}

func TestLongKeysDoNotInflateAReport(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 1000}, 1)
	recorder := l.StartFrame()
	for index := range 5000 {
		recorder.Record(&wire.Operation{Opcode: wire.OpGet, Key: append(formatKey(index), strings.Repeat("x", 4000)...)})
	}
	recorder.Finish()
	require.Less(t, proto.Size(l.tick()), 80<<10)
}

func TestConcurrentRecordersLoseNothing(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 1000}, 3)
	var connections sync.WaitGroup
	for range 8 {
		connections.Go(func() {
			own := &leader{Sampler: l.Sampler, random: rand.New(rand.NewPCG(3, 4))}
			for range 100 {
				own.put(10, 0)
			}
		})
	}
	connections.Wait()
	require.InDelta(t, 80_000, l.tick().OfferedLoad, 1)
}

// BenchmarkLeaderSecond measures all the sampler's work for one second at 500,000 puts/s, in frames
// of 100. 10 ms/op is 1% of a core.
func BenchmarkLeaderSecond(b *testing.B) {
	l := newLeader(sampler.Config{CapacityLimit: 500_000}, 6)
	keys := make([][]byte, 1<<12)
	for index := range keys {
		keys[index] = formatKey(l.random.IntN(keyCount))
	}
	operation := wire.Operation{Opcode: wire.OpPut, Value: value}
	next := 0
	for b.Loop() {
		for frame := range 5000 {
			recorder := l.StartFrame()
			for range 100 {
				operation.Key = keys[next%len(keys)]
				next++
				recorder.Record(&operation)
			}
			recorder.Finish()
			l.RecordServed(100)
			if frame%500 == 499 {
				l.tick()
			}
		}
	}
}

func TestMiddleKeyIsNoLongerThanNeeded(t *testing.T) {
	findIndex := func(key []byte) int {
		return sort.Search(keyCount, func(index int) bool { return string(formatKey(index)) >= string(key) })
	}
	l := newLeader(sampler.Config{
		MeasureRoute:  func(span keyspace.Span) uint64 { return 2000 * uint64(findIndex(span.End)-findIndex(span.Start)) },
		FindMiddleKey: func(keyspace.Span) []byte { return formatKey(123_456) },
	}, 1)
	require.Equal(t, "event/0001/seat/0012", string(l.tick().Sizes[0].MiddleKey))
}

func TestMiddleKeyDividesTheBytesOrBoundsALargeKey(t *testing.T) {
	for name, test := range map[string]struct{ largeKey, found, expected []byte }{
		"before a large key":  {formatKey(123_456), formatKey(123_456), formatKey(123_456)},
		"after a large start": {formatKey(0), keyspace.NextKey(formatKey(0)), keyspace.NextKey(formatKey(0))},
		"beside a large key":  {formatKey(123_456), formatKey(100), nil},
	} {
		l := newLeader(sampler.Config{
			MeasureRoute: func(span keyspace.Span) uint64 {
				if span.Contains(test.largeKey) {
					return 300 << 20
				}
				return 1000
			},
			FindMiddleKey: func(keyspace.Span) []byte { return test.found },
		}, 1)
		require.Equal(t, test.expected, l.tick().Sizes[0].MiddleKey, name)
	}
}

func TestReturnedBytesAndDeadRecordsAreLoadOfTheirRoute(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 10_000}, 3)
	for range 100 {
		l.RecordRead(&wire.Operation{Opcode: wire.OpGet, Key: formatKey(0)}, 150, 1)
		l.RecordRead(&wire.Operation{Opcode: wire.OpGet, Key: formatKey(keyCount / 2)}, 32<<10, 1)
		l.RecordRead(&wire.Operation{Opcode: wire.OpScan, Key: formatKey(keyCount - 1)}, 0, 1000)
	}
	loads := map[uint64]float32{}
	for _, route := range l.tick().Routes {
		loads[route.RouteId] = route.Load
	}
	require.Zero(t, loads[1])
	require.InEpsilon(t, 27_000, loads[2], 0.1)
	require.InEpsilon(t, 100_000, loads[3], 0.1)
}

// BenchmarkSurgeWindow measures the closing of one short window at twice the capacity.
func BenchmarkSurgeWindow(b *testing.B) {
	for range b.N {
		b.StopTimer()
		l := newLeader(sampler.Config{CapacityLimit: 100_000}, 1)
		l.listWindows(30*time.Millisecond, func(time.Duration) float64 { return 200_000 })
		l.put(2000, 0)
		l.now += sampler.SurgeWindow
		b.StartTimer()
		require.NotNil(b, l.Tick(l.now))
	}
}

func TestBackgroundRampOnManyRoutesCausesFewAndSmallReports(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 100_000}, 250)
	l.listWindows(time.Second, func(time.Duration) float64 { return 0 })
	windows := l.listWindows(4*time.Second, func(now time.Duration) float64 {
		return 20_000 * min(1, (now-time.Second).Seconds()/2)
	})
	require.Less(t, len(windows), 30)
	for _, window := range windows {
		require.Less(t, len(window.Routes), 50)
	}
}
