package timeline

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	maxGroupRangeCount  = 4
	minRangeUtilization = 0.01
	// Routes whose loads differ by less than classRatio may form one range.
	classRatio = 8
	// From minSpreadRouteCount routes of one class, a range may skip gapRatio times their usual distance.
	// It then covers routes that alternate with other groups', or that had no sample by chance.
	minSpreadRouteCount, gapRatio = 8, 4
	maxUnmeasuredSpanCount        = 8
)

// indexedLoad is a route's load with its index among all routes.
type indexedLoad struct {
	routeLoad
	index int
}

// findRanges returns the hottest ranges of one group. A range joins neighbors of similar load: one by
// one, 250 routes that overload their group would each look idle. all is every route, in key order.
func findRanges(loads []routeLoad, all []keyspace.Route) (ranges []*pb.RangePeak) {
	for _, class := range classifyRoutes(loads, all) {
		maxGap := 1
		if len(class) >= minSpreadRouteCount {
			maxGap = gapRatio * getMedianGap(class)
		}
		for index, route := range class {
			if index == 0 || route.index-class[index-1].index > maxGap {
				ranges = append(ranges, &pb.RangePeak{Span: pb.NewSpan(route.Span)})
			}
			last := ranges[len(ranges)-1]
			last.Span.End = route.End
			last.Utilization += float32(route.utilization)
		}
	}
	ranges = slices.DeleteFunc(ranges, func(found *pb.RangePeak) bool { return found.Utilization < minRangeUtilization })
	slices.SortStableFunc(ranges, func(a, b *pb.RangePeak) int { return cmp.Compare(b.Utilization, a.Utilization) })
	return ranges[:min(len(ranges), maxGroupRangeCount)]
}

// classifyRoutes divides loads into classes of similar load, each in key order. One class is centred on the
// median unit of load, so that sampling noise does not divide the routes that carry most of it.
func classifyRoutes(loads []routeLoad, all []keyspace.Route) (classes [][]indexedLoad) {
	loads = slices.DeleteFunc(slices.Clone(loads), func(route routeLoad) bool { return route.utilization <= 0 })
	slices.SortStableFunc(loads, func(a, b routeLoad) int { return cmp.Compare(a.utilization, b.utilization) })
	var remaining, median float64
	for _, route := range loads {
		remaining += route.utilization / 2
	}
	for index := 0; index < len(loads) && remaining > 0; index++ {
		median = loads[index].utilization
		remaining -= median
	}
	previousClass := math.Inf(-1)
	for _, route := range loads {
		class := math.Round(math.Log(route.utilization/median) / math.Log(classRatio))
		if class != previousClass {
			classes = append(classes, nil)
		}
		previousClass = class
		index, _ := slices.BinarySearchFunc(all, route.Start, func(other keyspace.Route, key []byte) int {
			return bytes.Compare(other.Start, key)
		})
		classes[len(classes)-1] = append(classes[len(classes)-1], indexedLoad{route, index})
	}
	for _, class := range classes {
		slices.SortFunc(class, func(a, b indexedLoad) int { return bytes.Compare(a.Start, b.Start) })
	}
	return classes
}

func getMedianGap(routes []indexedLoad) int {
	var gaps []int
	for index := 1; index < len(routes); index++ {
		gaps = append(gaps, routes[index].index-routes[index-1].index)
	}
	slices.Sort(gaps)
	return max(gaps[len(gaps)/2], 1)
}

// coverRoutes returns a few spans that contain the selected routes. If those are scattered, the spans
// contain others too.
func coverRoutes(routes []keyspace.Route, isSelected func(keyspace.Route) bool) (spans []*pb.Span) {
	for index, route := range routes {
		if !isSelected(route) {
			continue
		}
		continuesSpan := index > 0 && isSelected(routes[index-1])
		if !continuesSpan && len(spans) < maxUnmeasuredSpanCount {
			spans = append(spans, pb.NewSpan(route.Span))
		}
		spans[len(spans)-1].End = route.End
	}
	return spans
}
