// Package timeline condenses the groups' load windows into one sample a second, for the dashboard.
//
// A sample holds each group's peak, not its mean, because an overload is relieved within a fraction of
// a second. A group that sent no window is unmeasured, never idle. The package performs no I/O.
package timeline

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// minPeakDuration is the time over which a peak is averaged. A shorter window shows the clients' batches.
	minPeakDuration = 100 * time.Millisecond
	// A key is hot from this many samples, and this share of its group's capacity.
	minKeySampleCount, minKeyUtilization = 10, 0.02
	maxGroupKeyCount                     = 3
)

// Recorder collects the windows of the open second. The zero value is ready for use.
type Recorder struct {
	open map[keyspace.GroupID]*groupSecond
	// recent holds each group's last windows, as far as they cover minPeakDuration.
	recent     map[keyspace.GroupID][]*pb.LoadWindow
	maxLatency time.Duration
}

// groupSecond is one group's part of a second.
type groupSecond struct {
	// cost and shedCost are the sums of the windows, whose durations sum to seconds.
	cost     float64
	shedCost float64
	seconds  float64
	// capacity is that of the latest window.
	capacity float64
	peak     float64
	// routes and keys divide the peak in the proportions of its busiest window.
	routes []routeLoad
	keys   []*pb.KeyPeak
}

type routeLoad struct {
	keyspace.Span
	utilization float64
}

// AddLatency records the longest time that a group's operations took since its previous report.
func (r *Recorder) AddLatency(latency time.Duration) { r.maxLatency = max(r.maxLatency, latency) }

// AddWindow records window. findRoute returns the current route with an ID.
func (r *Recorder) AddWindow(window *pb.LoadWindow, findRoute func(keyspace.RouteID) (keyspace.Route, bool)) {
	if window.GetCapacity() <= 0 || window.GetDurationNanos() <= 0 {
		return
	}
	id := keyspace.GroupID(window.GetGroup())
	if r.open == nil {
		r.open = map[keyspace.GroupID]*groupSecond{}
	}
	if r.open[id] == nil {
		r.open[id] = &groupSecond{peak: -1}
	}
	group := r.open[id]
	seconds := time.Duration(window.GetDurationNanos()).Seconds()
	group.cost += window.GetOfferedLoad() * seconds
	group.shedCost += window.GetShedLoad() * seconds
	group.seconds += seconds
	group.capacity = window.GetCapacity()
	utilization := r.averageRecentWindows(id, window)
	if utilization <= group.peak {
		return
	}
	group.peak = utilization
	busiest := slices.MaxFunc(r.recent[id], func(a, b *pb.LoadWindow) int { return cmp.Compare(sumCost(a), sumCost(b)) })
	// One window may be far above or below the average, so only its proportions count.
	utilizationPerLoad := utilization / cmp.Or(busiest.GetOfferedLoad(), 1)
	group.keys = listHotKeys(busiest, utilizationPerLoad)
	// A window that arrives after a split names routes that are gone. The previous one shows their keys.
	if routes, isComplete := resolveRoutes(busiest, utilizationPerLoad, findRoute); isComplete || len(group.routes) == 0 {
		group.routes = routes
	}
}

func sumCost(window *pb.LoadWindow) float64 {
	return window.GetOfferedLoad() * time.Duration(window.GetDurationNanos()).Seconds()
}

// AddRelief records that the scheduler changed route because of its load, in cost units per second. That can end an
// overload within minPeakDuration, so that no average shows it.
func (r *Recorder) AddRelief(route keyspace.Route, load float64) {
	if group := r.open[route.Group]; group != nil && load/group.capacity > group.peak {
		group.peak = load / group.capacity
		group.routes = []routeLoad{{route.Span, group.peak}}
	}
}

// averageRecentWindows returns the utilization of the minPeakDuration, or more, that end with window.
func (r *Recorder) averageRecentWindows(id keyspace.GroupID, window *pb.LoadWindow) float64 {
	if r.recent == nil {
		r.recent = map[keyspace.GroupID][]*pb.LoadWindow{}
	}
	windows := slices.Insert(r.recent[id], 0, window)
	var sum float64
	var duration time.Duration
	count := 0
	// A tick may close a window slightly early, which must not average it with the previous one.
	for ; count < len(windows) && duration < minPeakDuration*9/10; count++ {
		sum += windows[count].GetOfferedLoad() / windows[count].GetCapacity() * float64(windows[count].GetDurationNanos())
		duration += time.Duration(windows[count].GetDurationNanos())
	}
	r.recent[id] = slices.Delete(windows, count, len(windows))
	return sum / float64(duration)
}

func resolveRoutes(
	window *pb.LoadWindow, utilizationPerLoad float64, findRoute func(keyspace.RouteID) (keyspace.Route, bool),
) (routes []routeLoad, isComplete bool) {
	for _, listed := range window.GetRoutes() {
		route, found := findRoute(keyspace.RouteID(listed.GetRouteId()))
		if found && uint64(route.Generation) == listed.GetGeneration() {
			routes = append(routes, routeLoad{route.Span, float64(listed.GetLoad()) * utilizationPerLoad})
		}
	}
	return routes, len(routes) == len(window.GetRoutes())
}

func listHotKeys(window *pb.LoadWindow, utilizationPerLoad float64) (keys []*pb.KeyPeak) {
	for _, route := range window.GetRoutes() {
		for _, frequent := range route.GetDetail().GetFrequentKeys() {
			load := frequent.GetLoad() - frequent.GetError()
			sampleCount := load / route.GetLoad() * route.GetDetail().GetSampleCount()
			utilization := load * float32(utilizationPerLoad)
			if sampleCount >= minKeySampleCount && utilization >= minKeyUtilization {
				keys = append(keys, &pb.KeyPeak{Key: frequent.GetKey(), Utilization: utilization})
			}
		}
	}
	slices.SortStableFunc(keys, func(a, b *pb.KeyPeak) int { return cmp.Compare(b.Utilization, a.Utilization) })
	return keys[:min(len(keys), maxGroupKeyCount)]
}

// Second is a second that has ended. It shares no memory with its recorder.
type Second struct {
	groups     map[keyspace.GroupID]*groupSecond
	maxLatency time.Duration
}

// EndSecond returns the open second, and opens the next.
func (r *Recorder) EndSecond() Second {
	ended := Second{groups: r.open, maxLatency: r.maxLatency}
	maps.DeleteFunc(r.recent, func(id keyspace.GroupID, _ []*pb.LoadWindow) bool { return r.open[id] == nil })
	r.open = nil
	r.maxLatency = 0
	return ended
}

// GetUtilizations returns the peak of each group that reported.
func (s Second) GetUtilizations() map[uint32]float32 {
	utilizations := map[uint32]float32{}
	for id, group := range s.groups {
		utilizations[uint32(id)] = float32(group.peak)
	}
	return utilizations
}

// NewSample returns the sample of s, which began at startMs. Its cost is linear in the size of table.
func (s Second) NewSample(startMs int64, table keyspace.Table) *pb.LoadSample {
	routes := slices.AppendSeq(make([]keyspace.Route, 0, table.Len()), table.All())
	sample := &pb.LoadSample{
		StartMs: startMs, DurationMs: time.Second.Milliseconds(), MaxLatencyMs: float32(s.maxLatency.Seconds() * 1000),
		UnmeasuredSpans: coverRoutes(routes, func(route keyspace.Route) bool { return s.groups[route.Group] == nil }),
	}
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		group := s.groups[id]
		sample.Load += float32(group.cost / group.seconds)
		sample.ShedLoad += float32(group.shedCost / group.seconds)
		sample.Groups = append(sample.Groups, &pb.GroupPeak{
			Group: uint32(id), Utilization: float32(group.peak), Ranges: findRanges(group.routes, routes), Keys: group.keys,
			HasShed: group.shedCost > 0,
		})
	}
	sample.KeepBusiestGroups()
	return sample
}
