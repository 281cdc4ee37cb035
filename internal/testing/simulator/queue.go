package simulator

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

const (
	// peakFactor is a group's throughput under overload, relative to its capacity.
	peakFactor = 1.05
	// minServingShare of a group's time goes to operations, however many frames arrive.
	minServingShare = 0.02
	// idleLatency is the latency of an idle group. It rises to ten times that at the capacity.
	idleLatency = 2 * time.Millisecond
	// importLatency is added while a group pulls intervals on demand.
	importLatency = 3 * time.Millisecond
)

// operationBatch is the waiting operations of one stream, scheduled in one step, on one route.
type operationBatch struct {
	*stream
	scheduledAt time.Duration
	count       int64
}

// routeQueue holds a route's batches, oldest first.
type routeQueue struct {
	route   keyspace.Route
	batches []operationBatch
	work    float64
}

type queueState struct {
	arrivals []unsampledLoad // Of the current step.
	queues   []*routeQueue
	// budget is the work that the group can still serve in this step. Copying may make it negative.
	budget      float64
	isImporting bool
}

func (g *group) getSpeed() float64 {
	if g.now < g.SpeedsFrom || g.SpeedsUntil > 0 && g.now >= g.SpeedsUntil {
		return 1
	}
	return g.speed
}

func (g *group) getStepCapacity() float64 {
	speed := g.getSpeed()
	if g.isImporting {
		speed *= 1 - g.ImportSlowdown
	}
	return peakFactor * speed * g.GroupCapacity * step.Seconds()
}

func (s *simulation) serveQueues() {
	s.serveTransactions()
	for _, member := range s.groups {
		member.serveStep()
	}
}

func (g *group) serveStep() {
	var arrivedWork, arrivedCount float64
	for _, load := range g.arrivals {
		arrivedWork += float64(load.count) * load.flow.work
		arrivedCount += float64(load.count)
	}
	// A frame costs the same whether it is served or refused, so many clients lower an overloaded group's goodput.
	frameWork := sampler.FrameWork * min(arrivedCount, float64(g.ClientCount)*sampler.MaxSenderFrameRate*step.Seconds())
	g.offeredWork += arrivedWork + frameWork
	if g.isAvailable() {
		g.budget = min(g.budget, 0) + max(g.getStepCapacity()-frameWork, minServingShare*g.getStepCapacity())
	}
	if g.isAvailable() && len(g.queues) == 0 && arrivedWork <= g.budget {
		latency := g.getServiceLatency(arrivedWork + frameWork)
		for _, load := range g.arrivals {
			load.flow.recordEnd(g.now, latency, load.count)
			g.recordServed(load.flow.stream, load.count)
		}
	} else {
		for _, load := range g.arrivals {
			g.enqueue(load.flow, load.flow.shares, operationBatch{
				stream: load.flow.stream, scheduledAt: g.now, count: load.count,
			})
		}
		g.expireQueues(g.now - g.Scenario.Timeout)
		if g.isAvailable() {
			g.drainQueues()
		}
	}
	g.arrivals = g.arrivals[:0]
	g.isImporting = false
}

func (g *group) recordServed(served *stream, count int64) {
	g.sampler.RecordServed(float64(count) * served.cost)
	g.diskReadCount += float64(count) * served.diskReadCount
}

func (g *group) getServiceLatency(stepWork float64) time.Duration {
	latency := time.Duration(float64(idleLatency) / (1 - 0.9*min(1, stepWork/g.getStepCapacity())))
	if g.isImporting {
		latency += importLatency
	}
	return latency
}

// enqueue divides waiting among the routes of shares, by their shares, on the groups that serve them.
func (s *simulation) enqueue(received *flow, shares []routeShare, waiting operationBatch) {
	var total float64
	for _, part := range shares {
		total += part.share
	}
	position := s.random.Float64()
	assigned := int64(0)
	for index, part := range shares {
		share := 1 / float64(len(shares)) // The distribution has moved on since the batch arrived.
		if total > 0 {
			share = part.share / total
		}
		position += share * float64(waiting.count)
		count := min(int64(position), waiting.count) - assigned
		if index == len(shares)-1 {
			count = waiting.count - assigned
		}
		assigned += count
		if count > 0 {
			s.getGroup(part.route.Group).getQueue(part.route).push(operationBatch{
				stream: received.stream, scheduledAt: waiting.scheduledAt, count: count,
			})
		}
	}
}

func (g *group) getQueue(route keyspace.Route) *routeQueue {
	index, found := slices.BinarySearchFunc(g.queues, route.ID, func(queue *routeQueue, id keyspace.RouteID) int {
		return cmp.Compare(queue.route.ID, id)
	})
	if !found {
		g.queues = slices.Insert(g.queues, index, &routeQueue{route: route})
	}
	return g.queues[index]
}

func (q *routeQueue) push(waiting operationBatch) {
	index := len(q.batches)
	for index > 0 && q.batches[index-1].scheduledAt > waiting.scheduledAt {
		index--
	}
	q.batches = slices.Insert(q.batches, index, waiting)
	q.work += float64(waiting.count) * waiting.work
}

// pop ends count operations of the oldest batch with latency.
func (q *routeQueue) pop(count int64, latency time.Duration) (work float64) {
	oldest := &q.batches[0]
	oldest.recordEnd(oldest.scheduledAt, latency, count)
	work = float64(count) * oldest.work
	q.work -= work
	oldest.count -= count
	if oldest.count == 0 {
		q.batches = q.batches[1:]
	}
	return work
}

// expireQueues fails the operations that were scheduled at or before deadline.
func (g *group) expireQueues(deadline time.Duration) {
	for _, queue := range g.queues {
		for len(queue.batches) > 0 && queue.batches[0].scheduledAt <= deadline {
			queue.pop(queue.batches[0].count, math.MaxInt64)
		}
	}
}

// drainQueues shares the budget max-min fairly among the routes, so the hottest one waits, as under
// the production admission control.
func (g *group) drainQueues() {
	ordered := slices.Clone(g.queues)
	slices.SortStableFunc(ordered, func(a, b *routeQueue) int { return cmp.Compare(a.work, b.work) })
	latency := g.getServiceLatency(g.budget)
	for index, queue := range ordered {
		for allowance := g.budget / float64(len(ordered)-index); allowance > 0 && len(queue.batches) > 0; {
			oldest := queue.batches[0]
			count := min(oldest.count, int64(math.Ceil(allowance/oldest.work)))
			work := queue.pop(count, g.now-oldest.scheduledAt+latency)
			allowance -= work
			g.budget -= work
			g.recordServed(oldest.stream, count)
		}
	}
	g.queues = slices.DeleteFunc(g.queues, func(queue *routeQueue) bool { return len(queue.batches) == 0 })
}

// serve makes each of routes served by its Group, in place of what overlaps it, and redirects the
// operations that wait for the replaced routes.
func (s *simulation) serve(routes []keyspace.Route) {
	changed := keyspace.NewTable(routes...)
	isReplaced := func(route keyspace.Route) bool {
		for range changed.Overlapping(route.Span) {
			return true
		}
		return false
	}
	added := map[keyspace.GroupID][]keyspace.Route{}
	for _, route := range routes {
		for _, data := range s.datasets {
			data.cacheBounds(route.Span)
		}
		for previous := range s.serving.Overlapping(route.Span) {
			if _, isListed := added[previous.Group]; !isListed {
				added[previous.Group] = nil // The group only loses routes.
			}
		}
		added[route.Group] = append(added[route.Group], route)
	}
	s.serving = s.serving.Replace(routes...)
	for _, waiting := range s.transactions {
		waiting.requests = nil
	}
	var displaced []*routeQueue
	for _, id := range slices.Sorted(maps.Keys(added)) {
		member := s.getGroup(id)
		member.setRoutes(append(slices.DeleteFunc(slices.Collect(member.routes.All()), isReplaced), added[id]...))
		member.queues = slices.DeleteFunc(member.queues, func(queue *routeQueue) bool {
			if isReplaced(queue.route) {
				displaced = append(displaced, queue)
			}
			return isReplaced(queue.route)
		})
	}
	for _, queue := range displaced {
		s.redirect(queue)
	}
}

func (s *simulation) redirect(queue *routeQueue) {
	for _, waiting := range queue.batches {
		received := &flow{stream: waiting.stream}
		for route := range s.serving.Overlapping(queue.route.Span) {
			if first, end := waiting.data.locateSpan(route.Intersect(queue.route.Span)); first < end {
				received.shares = append(received.shares, routeShare{route: route, first: first, end: end})
			}
		}
		received.updateShares()
		s.enqueue(received, received.shares, waiting)
		s.document.ControlPlane.Redirects += uint64(waiting.count)
	}
}
