package sampler

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/sketch"
)

const (
	// minDetailUtilization is the share of the capacity from which a route has detail. A cold group
	// lists no route below it, and a warm one none below a tenth of it.
	minDetailUtilization = 0.02
	// quantileCount is the number of quantiles of a route that has all of a warm group's load. A report has
	// details for at most minQuantileCount routes, so it has at most three times as many.
	quantileCount    = 128
	minQuantileCount = quantileCount / 8
	maxQuantileBytes = 16 << 10
	// sketchCapacity bounds a sketch's error. A key is reported if it has three times that share of its route.
	sketchCapacity   = 32
	minFrequentShare = 3.0 / sketchCapacity

	// sizesPerWindow is the number of routes whose size is measured per timing.ColdWindow.
	sizesPerWindow = 24
	// maxMiddleError is the share of a route's bytes that may lie between its middle key and the reported prefix.
	maxMiddleError = 0.05
)

// routeSamples are one route's samples in arrival order.
type routeSamples struct {
	route   keyspace.Route
	samples []sample
	weight  float64
}

// closeWindow returns the open window, which was meant to have length, or nil if a term is unknown.
func (s *Sampler) closeWindow(now, length time.Duration) *pb.LoadWindow {
	defer s.openWindow(now)
	samples, scans := s.takeSamples()
	if s.fence.SchedulerTerm == 0 || s.fence.GroupTerm == 0 {
		return nil
	}
	s.sequence++
	s.hasReported = true
	seconds := (now - s.openedAt).Seconds()
	window := &pb.LoadWindow{
		Group: uint32(s.config.Group), SchedulerTerm: s.fence.SchedulerTerm, GroupTerm: s.fence.GroupTerm,
		Sequence: s.sequence, Nonce: s.fence.Nonce, DurationNanos: int64(now - s.openedAt),
		OfferedLoad: s.window.getOffered() / seconds, ServedLoad: s.window.getServed() / seconds,
		ShedLoad: s.window.getShed() / seconds, Capacity: s.Capacity(), NominalCapacity: s.capacity.getNominal(),
		Goodput: new(s.window.getGoodput() / seconds), CoreSpeed: float32(s.coreSpeed.getSpeed()),
	}
	for index := range samples {
		samples[index].weight *= s.window.getScale(samples[index].origin)
	}
	// The store looks a batch up in key order, so the lookups of a short window are those of a few adjacent keys.
	isShort := now-s.openedAt < TickInterval/2
	samples = slices.DeleteFunc(s.expandHeldBack(samples), func(taken sample) bool {
		return taken.weight == 0 || taken.origin == originCounted || taken.origin == originLookup && isShort
	})
	if len(samples) == 0 {
		window.UnlistedLoad = window.OfferedLoad
	}
	totalWeight := sumWeights(samples)
	maxQuantileCount := float64(quantileCount)
	if length == SurgeWindow && s.isFlooded(window.Capacity, now) {
		maxQuantileCount *= s.floodSampleFactor
	}
	window.OperationCost = measureOperationCost(samples)
	isCongested := s.capacity.isCongested()
	keySetCount := maxKeySetCount
	if length == timing.ColdWindow && !isCongested {
		keySetCount = coldKeySetCount
	}
	window.KeySets = s.selectKeySets(samples, false, window.OfferedLoad, keySetCount)
	window.Prepares = s.selectKeySets(samples, true, window.OfferedLoad, keySetCount/2)
	for rank, part := range s.groupByRoute(samples) {
		share := part.weight / totalWeight
		load := share * window.OfferedLoad
		// Congestion may soon lower the capacity, and the scheduler then needs the past of the main routes.
		isMaterial := load >= minDetailUtilization*window.Capacity || isCongested && share*minQuantileCount >= 1
		isNegligible := !isMaterial && load < minDetailUtilization/10*window.Capacity
		if isNegligible || length == timing.ColdWindow && !isMaterial {
			window.UnlistedLoad += load
			continue
		}
		listed := &pb.RouteLoad{
			RouteId: uint64(part.route.ID), Generation: uint64(part.route.Generation), Load: float32(load),
		}
		if isMaterial && rank < minQuantileCount {
			listed.Detail = describeRoute(part, load)
			// A cold window's quantiles only show where the load was before a rise.
			if length == timing.ColdWindow && !isCongested {
				share = 0
			}
			s.addQuantiles(listed.Detail, part, max(minQuantileCount, int(maxQuantileCount*share)))
			listed.Detail.ScanOverlap = measureScanOverlap(part.route.Span, part.samples, scans)
		}
		window.Routes = append(window.Routes, listed)
	}
	if length != SurgeWindow {
		s.addSizes(window, now)
	}
	return window
}

// measureOperationCost returns the mean cost of the operations of samples, weighted by cost, or 0 if that rounds to
// at most 1.
func measureOperationCost(samples []sample) uint32 {
	var sum, weight float64
	for _, taken := range samples {
		if taken.origin != originLookup {
			sum += taken.weight * float64(taken.cost)
			weight += taken.weight
		}
	}
	if sum <= 1.5*weight {
		return 0
	}
	return uint32(math.Round(sum / weight))
}

// groupByRoute divides samples among the routes that were served throughout the window, heaviest first.
func (s *Sampler) groupByRoute(samples []sample) []*routeSamples {
	var parts []*routeSamples
	var current *routeSamples
	byID := map[keyspace.RouteID]*routeSamples{}
	for _, taken := range samples {
		if current == nil || !current.route.Contains([]byte(taken.key)) {
			route, found := s.routes.Find([]byte(taken.key))
			if !found || s.changedRoutes[route.ID] {
				continue
			}
			current = byID[route.ID]
			if current == nil {
				current = &routeSamples{route: route}
				byID[route.ID] = current
				parts = append(parts, current)
			}
		}
		current.samples = append(current.samples, taken)
		current.weight += taken.weight
	}
	slices.SortStableFunc(parts, func(a, b *routeSamples) int { return cmp.Compare(b.weight, a.weight) })
	return parts
}

// describeRoute returns the detail of a route, without quantiles.
func describeRoute(part *routeSamples, load float64) *pb.RouteDetail {
	frequent := sketch.New(sketchCapacity)
	var squares, scanWeight, scanLimits float64
	for _, taken := range part.samples {
		squares += taken.weight * taken.weight
		if taken.scanLimit == 0 {
			frequent.Add(taken.key, taken.weight)
		} else { // A scan loads many keys, not its first.
			scanWeight += taken.weight
			scanLimits += taken.weight * float64(taken.scanLimit)
		}
	}
	detail := &pb.RouteDetail{SampleCount: float32(part.weight * part.weight / squares)}
	if scanWeight > 0 {
		detail.ScanShare = float32(scanWeight / part.weight)
		detail.ScanLimit = float32(scanLimits / scanWeight)
	}
	scale := load / part.weight
	for _, entry := range frequent.Entries(minFrequentShare * part.weight) {
		detail.FrequentKeys = append(detail.FrequentKeys,
			&pb.KeyLoad{Key: entry.Key, Load: float32(entry.Count * scale), Error: float32(entry.Error * scale)})
	}
	return detail
}

// addQuantiles sorts part's samples and adds count quantiles to detail. Their offset is random, so
// the pooled quantiles of several windows are unbiased.
func (s *Sampler) addQuantiles(detail *pb.RouteDetail, part *routeSamples, count int) {
	samples := part.samples
	slices.SortFunc(samples, func(a, b sample) int { return strings.Compare(a.key, b.key) })
	first := samples[0].key
	last := samples[len(samples)-1].key
	prefixSize := keyspace.MeasureCommonPrefix([]byte(first), []byte(last))
	suffixBytes := 0
	for _, taken := range samples {
		suffixBytes += len(taken.key) - prefixSize
	}
	count = min(count, len(samples), max(minQuantileCount, maxQuantileBytes/(1+suffixBytes/len(samples))))
	detail.KeyPrefix = []byte(first[:prefixSize])
	detail.ActiveKeyCount = float32(estimateKeyCount(samples))
	step := part.weight / float64(count)
	remaining := step * s.drawUniform()
	for _, taken := range samples {
		for remaining -= taken.weight; remaining < 0; remaining += step {
			detail.KeySuffixes = append(detail.KeySuffixes, []byte(taken.key[prefixSize:]))
		}
	}
}

// estimateKeyCount returns the Good-Turing estimate of the number of keys that sorted was drawn
// from, or 0 if no key repeats.
func estimateKeyCount(sorted []sample) float64 {
	distinctCount := 0
	singletonCount := 0
	for index, taken := range sorted {
		if index == 0 || sorted[index-1].key != taken.key {
			distinctCount++
			if index == len(sorted)-1 || sorted[index+1].key != taken.key {
				singletonCount++
			}
		}
	}
	if singletonCount == len(sorted) {
		return 0
	}
	return float64(distinctCount) * float64(len(sorted)) / float64(len(sorted)-singletonCount)
}

// addSizes adds the sizes of the next routes in key order, a fixed number per unit of time.
// Measuring a busy route is expensive, so a pass over the routes starts at most once per timing.ColdWindow.
func (s *Sampler) addSizes(window *pb.LoadWindow, now time.Duration) {
	if s.config.MeasureRoute == nil || len(s.sizeCursor) == 0 && now < s.nextSizePassAt {
		return
	}
	if len(s.sizeCursor) == 0 {
		s.nextSizePassAt = now + timing.ColdWindow - TickInterval/2
	}
	limit := max(1, int(sizesPerWindow*min(1, float64(window.DurationNanos)/float64(timing.ColdWindow))))
	start := s.sizeCursor
	s.sizeCursor = nil
	for route := range s.routes.Overlapping(keyspace.Span{Start: start}) {
		size := &pb.RouteSize{
			RouteId: uint64(route.ID), Generation: uint64(route.Generation), Bytes: s.config.MeasureRoute(route.Span),
		}
		window.Sizes = append(window.Sizes, size)
		isLarge := size.Bytes >= keyspace.LargeRouteBytes && s.config.FindMiddleKey != nil
		if isLarge {
			size.MiddleKey = s.selectMiddleKey(route.Span, size.Bytes)
		}
		if isLarge || len(window.Sizes) == limit {
			s.sizeCursor = route.End
			return
		}
	}
}

// selectMiddleKey returns a cut that divides the bytes of span, or that bounds a key with many of them, such as a
// counter with idempotency records. It returns nil rather than a cut that would leave the route as large.
func (s *Sampler) selectMiddleKey(span keyspace.Span, bytes uint64) []byte {
	key := s.config.FindMiddleKey(span)
	isLarge := func(part keyspace.Span) bool {
		return float64(s.config.MeasureRoute(part)) > maxMiddleError*float64(bytes)
	}
	below := keyspace.Span{Start: span.Start, End: key}
	switch {
	case key == nil:
		return nil
	case isLarge(below) && isLarge(keyspace.Span{Start: key, End: span.End}):
		return s.shortenMiddleKey(span, key, bytes)
	case isLarge(keyspace.KeySpan(key)), below.IsSingleKey() && isLarge(below):
		return key
	}
	return nil
}

// shortenMiddleKey returns the shortest prefix of key that divides the bytes of span about as evenly.
func (s *Sampler) shortenMiddleKey(span keyspace.Span, key []byte, bytes uint64) []byte {
	minSize := min(keyspace.MeasureCommonPrefix(span.Start, key)+1, len(key))
	extraSize := sort.Search(len(key)-minSize, func(extraSize int) bool {
		between := keyspace.Span{Start: key[:minSize+extraSize], End: key}
		return float64(s.config.MeasureRoute(between)) <= maxMiddleError*float64(bytes)
	})
	return key[:minSize+extraSize]
}
