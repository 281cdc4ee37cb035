// Package admission decides which operations a group leader accepts.
//
// It bounds the work in flight by delay: to what the leader has recently completed within
// 10 to 25 ms, or within a round trip of a slow network. The excess is shed from the routes with the highest offered
// load first, so that the other routes of an overloaded group keep their latency. Among the clients of a hot route,
// those with a small share of the admitted load are shed last, and before them those that have waited longest.
//
// The package performs no I/O and reads no clock. A [Controller] is not safe for concurrent use.
package admission

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// The queueing delay of admitted work under overload is syncsPerDelay log syncs, so that a slow disk does
	// not leave the CPU idle, within these bounds. Protected routes, load reports and the steps of a
	// handoff all wait behind that work.
	minDelay      = 10 * time.Millisecond
	maxDelay      = 25 * time.Millisecond
	syncsPerDelay = 4
	// maxDrainTime is how long the backlog of a split lasts. A longer excess is a flood.
	maxDrainTime = 200 * time.Millisecond
	// minRetryDelay is how long a client holds back a shed operation on a fast network.
	minRetryDelay = 5 * time.Millisecond

	// rankInterval is the period at which routes are ranked. Each ranking halves the load history.
	rankInterval = 20 * time.Millisecond
	// protectedShare is the fraction of the admitted load that protected routes may take together.
	protectedShare = 0.8
	// minorShare is the fraction of the offered load that is admitted under backpressure.
	minorShare = 0.1
	// reserveFactor is the limit of protected routes relative to that of hot routes.
	reserveFactor = 1.5
	// A batch with urgencyRange less time left than the mean has maxUrgencyFactor times the limit of hot
	// routes. Otherwise the clients that are served refill the queue, and the others are never admitted.
	urgencyRange     = 200 * time.Millisecond
	maxUrgencyFactor = 1.35
	// A starved sender has starvedFactor times that limit. Of the clients that send their newest calls first, those
	// that are served reach the older ones, so urgency alone would keep the others starved.
	starvedFactor = 1.39
	// continuationFactor is between starvedFactor and reserveFactor.
	continuationFactor = 1.42
	// Recovery work is admitted beyond the limit while it stays within recoveryShare of the admitted cost, plus
	// minRecoveryRate a second, with bursts of maxRecoveryCredit.
	recoveryShare     = 1.0 / 16
	minRecoveryRate   = 100
	maxRecoveryCredit = 64
	// idleCost is the load history below which a route is forgotten.
	idleCost = 0.01
	// burstDuration is the depth of the token bucket of Config.CapacityLimit.
	burstDuration = 50 * time.Millisecond
)

// Cost is an amount of work, in the units of package sampler: a 128-byte put costs 1.
type Cost = float64

// Class selects a queue. Each class has its own limit, so a slow disk does not shed reads.
type Class uint8

// The classes.
const (
	Writes Class = iota
	Reads
	classCount
)

// Config holds the fixed limits of a [Controller].
type Config struct {
	// MaxMemoryCost bounds the memory of the work in flight per class, whatever its delay. The memory of some work
	// is at most its cost.
	MaxMemoryCost Cost
	// CapacityLimit is an artificial limit in cost per second; 0 is none.
	CapacityLimit Cost
}

// Route is the admission state of one route. It is valid until the next [Controller.Advance].
type Route struct {
	id      keyspace.RouteID
	offered Cost // Decays by half per rankInterval.
	// hot routes are refused at a queue's limit; the others may use its reserve.
	hot bool
	// minor routes are the coldest ones that have minorShare of the offered load together.
	minor bool
}

// Offer counts load that was not sent, because its client is holding it back.
func (r *Route) Offer(cost Cost) { r.offered += cost }

// Controller admits or sheds the operations of one leader.
type Controller struct {
	queues [classCount]queue

	routes   map[keyspace.RouteID]*Route
	ranking  []*Route // The values of routes.
	admitted Cost     // Decays like Route.offered.
	rankTime time.Duration

	// timeLeft is the time until the deadline of the current batch, in seconds, and admittedTimeLeft its
	// sum over admitted, weighted by cost.
	timeLeft, admittedTimeLeft float64
	urgencyFactor              float64
	senders                    senderLoads

	syncLatency  time.Duration
	networkDelay time.Duration
	// floodDuration is how long hot routes have been offered more than the leader admits, beside protected ones.
	floodDuration time.Duration

	capacityLimit, burst, tokens Cost
	refillTime                   time.Duration

	// recoveryCredit is the cost that AdmitRecovery admits whatever the limit.
	recoveryCredit Cost
}

// New returns a controller with nothing in flight.
func New(config Config) *Controller {
	controller := &Controller{routes: map[keyspace.RouteID]*Route{}, capacityLimit: config.CapacityLimit, urgencyFactor: 1}
	controller.senders.byKey = map[any]*sender{}
	controller.burst = max(config.CapacityLimit*burstDuration.Seconds(), 1)
	controller.tokens = controller.burst
	controller.recoveryCredit = maxRecoveryCredit
	for class := range controller.queues {
		controller.queues[class] = newQueue(config.MaxMemoryCost)
	}
	controller.queues[Reads].hasVariableCost = true
	return controller
}

// Advance sets the monotonic time. The caller calls it once before each batch of operations.
func (c *Controller) Advance(now time.Duration) {
	if c.capacityLimit != 0 && now > c.refillTime {
		c.tokens = min(c.tokens+c.capacityLimit*(now-c.refillTime).Seconds(), c.burst)
		c.refillTime = now
	}
	if elapsed := now - c.rankTime; elapsed >= rankInterval {
		c.rankTime = now
		c.floodDuration += elapsed
		c.addRecoveryCredit(minRecoveryRate * elapsed.Seconds())
		if isFlooded := c.rankRoutes(math.Exp2(-float64(elapsed) / float64(rankInterval))); !isFlooded {
			c.floodDuration = 0
		}
	}
}

// rankRoutes protects the coldest routes that fit in protectedShare of the admitted load, then
// multiplies the history by decay and forgets idle routes. It reports whether the leader has protected
// routes, but most of its admitted load is on hot ones that are offered more.
func (c *Controller) rankRoutes(decay float64) (isFlooded bool) {
	slices.SortFunc(c.ranking, func(a, b *Route) int {
		return cmp.Or(cmp.Compare(a.offered, b.offered), cmp.Compare(a.id, b.id))
	})
	var total, cumulative, protected Cost
	for _, route := range c.ranking {
		total += route.offered
	}
	for _, route := range c.ranking {
		cumulative += route.offered
		route.hot = cumulative > protectedShare*c.admitted
		if !route.hot {
			protected = cumulative
		}
		route.minor = cumulative <= minorShare*total
		route.offered *= decay
		if route.offered < idleCost {
			delete(c.routes, route.id)
		}
	}
	c.ranking = slices.DeleteFunc(c.ranking, func(route *Route) bool { return route.offered < idleCost })
	isFlooded = protectedShare*total > c.admitted && protected > 0 && protected < c.admitted/2
	c.admitted *= decay
	c.admittedTimeLeft *= decay
	c.senders.decayLoads(decay)
	return isFlooded
}

// SetRequest sets the sender of the following operations, by a comparable key, and the time until their deadline.
func (c *Controller) SetRequest(senderKey any, timeLeft time.Duration) {
	c.timeLeft = timeLeft.Seconds()
	urgency := (c.admittedTimeLeft/max(c.admitted, idleCost) - c.timeLeft) / urgencyRange.Seconds()
	c.urgencyFactor = 1 + min(max(urgency, 0), 1)*(maxUrgencyFactor-1)
	c.senders.selectSender(senderKey)
	if c.senders.isStarved() {
		c.urgencyFactor = starvedFactor
	}
}

// GetRoute returns the state of route id.
func (c *Controller) GetRoute(id keyspace.RouteID) *Route {
	route := c.routes[id]
	if route == nil {
		route = &Route{id: id}
		c.routes[id] = route
		c.ranking = append(c.ranking, route)
	}
	return route
}

// SetBackpressure makes class shed all but its coldest routes. It is for a backlog that latency
// does not show yet, such as that of background writes.
func (c *Controller) SetBackpressure(class Class, isOn bool) { c.queues[class].hasBackpressure = isOn }

// SetSyncLatency sets the recent duration of a log sync.
func (c *Controller) SetSyncLatency(latency time.Duration) { c.syncLatency = latency }

// SetNetworkDelay sets the part of each latency that is distance, which shedding cannot shorten. The limits follow
// at once, so that they stand for the same service rates.
func (c *Controller) SetNetworkDelay(networkDelay time.Duration) {
	if networkDelay == c.networkDelay {
		return
	}
	delay := c.getQueueingDelay()
	for class := range c.queues {
		queue := &c.queues[class]
		previous := queue.getPermittedLatency(delay, c.networkDelay)
		queue.scaleLimit(float64(queue.getPermittedLatency(delay, networkDelay)) / float64(previous))
	}
	c.networkDelay = networkDelay
}

// GetRetryDelay returns how long a client holds back a shed operation. A client lowers its in-flight limit once in each
// delay, but raises it only with results, so the delay grows with their round trip.
func (c *Controller) GetRetryDelay() time.Duration { return minRetryDelay + c.networkDelay/2 }

// SetMemoryCost sets the memory that the work in flight of class takes, in the unit of Config.MaxMemoryCost.
func (c *Controller) SetMemoryCost(class Class, memoryCost Cost) {
	c.queues[class].memoryCost = memoryCost
}

// Admit reports whether work of cost on route may proceed. If so, it is in flight until the caller
// passes it to Complete or Cancel.
func (c *Controller) Admit(route *Route, class Class, cost Cost) bool {
	route.offered += cost
	if !c.HasCapacity(route, class) {
		return false
	}
	c.Readmit(class, cost)
	return true
}

// AdmitContinuation is like Admit for a later round of work, whose earlier rounds are wasted if it is shed. On a hot
// route it is shed after all first rounds.
func (c *Controller) AdmitContinuation(route *Route, class Class, cost Cost) bool {
	return c.admitWithFactor(route, class, cost, continuationFactor)
}

// AdmitRecovery is like Admit for work that ends the effects of a failure, and that any number of senders repeat.
// A small share of the capacity is reserved for it, so it advances under any overload. Beyond that share it is shed
// first, so it cannot displace the work whose delay has caused it.
func (c *Controller) AdmitRecovery(route *Route, class Class, cost Cost) bool {
	if c.admitWithFactor(route, class, cost, 1) {
		return true
	}
	if c.recoveryCredit <= 0 {
		return false
	}
	c.Readmit(class, cost)
	c.recoveryCredit -= cost
	return true
}

func (c *Controller) addRecoveryCredit(cost Cost) {
	c.recoveryCredit = min(c.recoveryCredit+cost, maxRecoveryCredit)
}

func (c *Controller) admitWithFactor(route *Route, class Class, cost Cost, factor float64) bool {
	urgencyFactor := c.urgencyFactor
	c.urgencyFactor = factor
	isAdmitted := c.Admit(route, class, cost)
	c.urgencyFactor = urgencyFactor
	return isAdmitted
}

// HasCapacity reports whether [Controller.Admit] would admit work on route.
func (c *Controller) HasCapacity(route *Route, class Class) bool {
	return c.HasCapacityAfter(route, class, 0)
}

// HasCapacityAfter is what [Controller.HasCapacity] would report after the admission of cost.
func (c *Controller) HasCapacityAfter(route *Route, class Class, cost Cost) bool {
	queue := &c.queues[class]
	factor := c.urgencyFactor
	if !route.hot {
		factor = reserveFactor
	}
	minTokens := 0.0
	if factor > maxUrgencyFactor {
		minTokens = -c.burst * (factor - 1) / (reserveFactor - 1)
	}
	passesBackpressure := !queue.hasBackpressure || route.minor
	hasTokens := c.capacityLimit == 0 || c.tokens-cost > minTokens
	return queue.hasCapacity(cost, factor) && passesBackpressure && hasTokens
}

// Readmit puts work in flight whatever the limit. It is for work that has already waited in
// another bounded queue.
func (c *Controller) Readmit(class Class, cost Cost) {
	c.queues[class].addCost(cost)
	c.admitted += cost
	c.admittedTimeLeft += cost * c.timeLeft
	c.senders.addCost(cost)
	c.addRecoveryCredit(recoveryShare * cost)
	// A scan of an importing span returns many short pages, each at the cost of a full one. So the debt is
	// at most one second of the capacity limit.
	c.tokens = max(c.tokens-cost, -c.capacityLimit)
}

// InFlight returns the admitted cost of class that is neither complete nor cancelled.
func (c *Controller) InFlight(class Class) Cost { return c.queues[class].inFlight }

// Limit returns the cost in flight at which class sheds the load of hot routes.
func (c *Controller) Limit(class Class) Cost { return c.queues[class].limit / c.GetWorkPerCost(class) }

// GetWorkPerCost returns the factor by which [Controller.Charge] has recently raised the cost of class.
func (c *Controller) GetWorkPerCost(class Class) float64 { return c.queues[class].workPerCost }

// Charge counts work that admitted operations of route have caused beyond their cost, such as reads of the disk. The
// route ranks as hotter by that, and the following operations of class count with their share of it.
func (c *Controller) Charge(route *Route, class Class, surcharge Cost) {
	route.offered += surcharge
	c.admitted += surcharge
	c.admittedTimeLeft += surcharge * c.timeLeft
	c.queues[class].recordWork(0, surcharge)
}

// Complete releases a batch of cost that was answered latency after its admission. backlog is the
// value of InFlight after that admission.
func (c *Controller) Complete(class Class, cost, backlog Cost, latency time.Duration) {
	queue := &c.queues[class]
	queue.addCost(-cost)
	queue.recordWork(cost, 0)
	queue.adaptLimit(cost*queue.workPerCost, backlog*queue.workPerCost, latency, c.getQueueingDelay(), c.networkDelay)
}

func (c *Controller) getQueueingDelay() time.Duration {
	// Long queues keep the disk busy, which lengthens the syncs and so the queues. That gains the hot routes a
	// little throughput, but a lasting flood fails anyway, and the protected routes wait in the same queue.
	if c.floodDuration > maxDrainTime {
		return minDelay
	}
	return min(max(syncsPerDelay*c.syncLatency, minDelay), maxDelay)
}

// Cancel releases cost that was not executed.
func (c *Controller) Cancel(class Class, cost Cost) { c.queues[class].addCost(-cost) }
