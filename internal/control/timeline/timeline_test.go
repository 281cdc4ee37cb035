package timeline

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const capacity = 1000

func formatKey(index int) []byte { return fmt.Appendf(nil, "key/%05d", index) }

// testRoutes holds routes whose ID is their index, and which alternate among the groups.
type testRoutes []keyspace.Route

func newRoutes(count, groupCount int) (routes testRoutes) {
	for index := range count {
		span := keyspace.Span{Start: formatKey(index), End: formatKey(index + 1)}
		group := keyspace.GroupID(1 + index%groupCount)
		routes = append(routes, keyspace.Route{Span: span, ID: keyspace.RouteID(index), Group: group})
	}
	return routes
}

func (r testRoutes) find(id keyspace.RouteID) (keyspace.Route, bool) {
	if int(id) >= len(r) {
		return keyspace.Route{}, false
	}
	return r[id], true
}

func (r testRoutes) record(windows ...*pb.LoadWindow) *pb.LoadSample {
	var recorder Recorder
	for _, window := range windows {
		recorder.AddWindow(window, r.find)
	}
	return recorder.EndSecond().NewSample(0, keyspace.NewTable(r...))
}

// newWindow returns a window of group 1 with the given utilization of each route.
func newWindow(duration time.Duration, utilizations map[int]float64) *pb.LoadWindow {
	window := &pb.LoadWindow{Group: 1, DurationNanos: int64(duration), Capacity: capacity}
	for id, utilization := range utilizations {
		window.OfferedLoad += utilization * capacity
		window.Routes = append(window.Routes, &pb.RouteLoad{RouteId: uint64(id), Load: float32(utilization * capacity)})
	}
	return window
}

func TestOverloadOfManyRoutesIsOneRange(t *testing.T) {
	for _, groupCount := range []int{1, 20} {
		random := rand.New(rand.NewPCG(1, 1))
		utilizations := map[int]float64{0: 0.001, 9000: 0.001}
		for range 2000 { // Samples, so that the routes' loads differ by chance.
			utilizations[1000+random.IntN(250)*groupCount] += 2.0 / 2000
		}
		hottest := newRoutes(10_000, groupCount).record(newWindow(time.Second, utilizations)).Groups[0].Ranges[0]
		require.InDelta(t, 2, hottest.Utilization, 0.05)
		require.Equal(t, formatKey(1000), hottest.Span.Start)
		require.Equal(t, formatKey(1000+249*groupCount+1), hottest.Span.End)
	}
}

func TestHotRouteStandsOutOfABusyGroup(t *testing.T) {
	utilizations := map[int]float64{}
	for id := range 250 {
		utilizations[id] = 0.6 / 250
	}
	utilizations[100] = 0.5
	ranges := newRoutes(250, 1).record(newWindow(time.Second, utilizations)).Groups[0].Ranges
	require.Len(t, ranges, 2)
	require.Equal(t, keyspace.Span{Start: formatKey(100), End: formatKey(101)}, ranges[1].Span.Decode())
}

func TestSampleHoldsThePeakOfItsSecond(t *testing.T) {
	const goneRouteID = 99
	sample := newRoutes(3, 1).record(
		newWindow(500*time.Millisecond, map[int]float64{0: 0.1}),
		newWindow(100*time.Millisecond, map[int]float64{1: 1.9}),
		newWindow(100*time.Millisecond, map[int]float64{goneRouteID: 2}),
		newWindow(300*time.Millisecond, map[int]float64{2: 0.2}))
	require.InDelta(t, 2, sample.GetPeakUtilization(), 0.001)
	require.Equal(t, formatKey(1), sample.Groups[0].Ranges[0].Span.Start)
	require.InDelta(t, 0.5*capacity, sample.Load, 0.1)
}

func TestBatchInAShortWindowIsNoPeak(t *testing.T) {
	windows := []*pb.LoadWindow{newWindow(500*time.Millisecond, map[int]float64{0: 0.5})}
	for index := range 50 {
		windows = append(windows, newWindow(10*time.Millisecond, map[int]float64{0: float64(index%5/4) * 2.5}))
	}
	require.Less(t, newRoutes(1, 1).record(windows...).GetPeakUtilization(), float32(0.6))
}

func TestSilentGroupIsUnmeasured(t *testing.T) {
	routes := newRoutes(100, 2)
	spans := routes.record(newWindow(time.Second, nil)).UnmeasuredSpans
	require.Len(t, spans, maxUnmeasuredSpanCount)
	require.Equal(t, routes[1].Span, spans[0].Decode())
	require.Equal(t, routes[99].End, spans[len(spans)-1].End)
	require.Empty(t, routes.record().Groups)
}

func TestKeyOfFewSamplesIsNotHot(t *testing.T) {
	for sampleCount, expectedCount := range map[float32]int{6: 0, 600: 1} {
		window := newWindow(time.Second, map[int]float64{0: 0.9})
		frequent := []*pb.KeyLoad{{Key: formatKey(0), Load: 0.3 * capacity}}
		window.Routes[0].Detail = &pb.RouteDetail{SampleCount: sampleCount, FrequentKeys: frequent}
		require.Len(t, newRoutes(1, 1).record(window).Groups[0].Keys, expectedCount)
	}
}

func TestKeysAndRangesDivideTheAveragedPeak(t *testing.T) {
	// A client's batches make the short windows alternate between a burst and almost nothing.
	for _, loads := range [][]float64{{0, 0, 3, 0, 3}, {0, 3, 3, 0.1, 0.1}} {
		var windows []*pb.LoadWindow
		for _, load := range loads {
			window := newWindow(25*time.Millisecond, map[int]float64{0: load})
			frequent := []*pb.KeyLoad{{Key: formatKey(0), Load: float32(0.9 * load * capacity)}}
			window.Routes[0].Detail = &pb.RouteDetail{SampleCount: 100, FrequentKeys: frequent}
			windows = append(windows, window)
		}
		group := newRoutes(1, 1).record(windows...).Groups[0]
		require.InDelta(t, group.Utilization, group.Ranges[0].Utilization, 0.001)
		require.InDelta(t, 0.9*group.Utilization, group.Keys[0].Utilization, 0.001)
	}
}

func TestOverloadThatIsRelievedWithinThePeakDurationIsAPeak(t *testing.T) {
	routes := newRoutes(3, 1)
	var recorder Recorder
	recorder.AddWindow(newWindow(50*time.Millisecond, nil), routes.find)
	recorder.AddWindow(newWindow(50*time.Millisecond, map[int]float64{1: 1.9}), routes.find)
	recorder.AddRelief(routes[1], 1.9*capacity)
	recorder.AddWindow(newWindow(900*time.Millisecond, map[int]float64{1: 0.5}), routes.find)
	group := recorder.EndSecond().NewSample(0, keyspace.NewTable(routes...)).Groups[0]
	require.InDelta(t, 1.9, group.Utilization, 0.001)
	require.Equal(t, routes[1].Span, group.Ranges[0].Span.Decode())
}
