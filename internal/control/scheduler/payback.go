package scheduler

import "time"

// moveAccount compares what a group's moves of minor routes have cost it with what they have gained. A handoff
// takes time from its source however small the route is, so hundreds of them can cost more than the overload.
// Such routes therefore move in batches, each of which waits until the earlier ones have gained their cost. The
// source then loses at most one batch's cost against a paused scheduler.
type moveAccount struct {
	// batchSize routes have moved in the open batch, the last at movedAt.
	batchSize int
	movedAt   time.Duration
	// cheapBatchSize is the size of the previous batch if that gained its cost at once. The next may be twice as large.
	cheapBatchSize int
	// throughput is what the group served before that batch, or 0 once its handoffs have ended.
	throughput float64
	// movedLoad is the load that has left during this overload.
	movedLoad float64
	// debt is the work that the moves have cost, less movedLoad for each second since.
	debt float64
}

// observe counts the throughput that window has lost against that before the batch, and the moves' gain.
func (a *moveAccount) observe(window *loadWindow) {
	loss := max(0, min(a.throughput, window.load)-window.servedLoad)
	a.debt = max(0, a.debt+(loss-a.movedLoad)*window.duration.Seconds())
}

// settleAccount ends the source's batch once its cost has had time to show, and has been gained.
func (r *round) settleAccount(source *groupState) {
	account := &source.account
	age := r.now.Monotonic - account.movedAt
	if age < r.TrendLength/2 {
		return
	}
	if source.outgoingCount == 0 {
		account.throughput = 0
	}
	if account.debt > 0 {
		return
	}
	if age >= r.TrendLength {
		account.cheapBatchSize = 0
	} else if account.batchSize > 0 {
		account.cheapBatchSize = account.batchSize
	}
	account.batchSize = 0
	if r.now.Monotonic-source.overloadedAt > r.TrendLength {
		account.movedLoad = 0
	}
}

// steadyWaitFactor multiplies the wait of a route whose load has not risen.
const steadyWaitFactor = 16

// outweighsCopy reports whether the overload has cost route as much as the copy of its bytes will. A route whose load
// has not risen waits longer, up to QuietPeriod. Its group has become slower then, which is usually over before the
// copy ends, and until then the copy and the fetches slow that group further.
func (p *reliefPlanner) outweighsCopy(route routeLoad) bool {
	duration := p.now.Monotonic - p.source.overloadedSince
	affordableBytes := p.MoveBytesPerCost * route.load * duration.Seconds()
	// A new term has not seen how an overload began.
	mayHaveRisen := p.now.Monotonic < route.risenUntil || p.source.overloadedSince < p.startedAt+p.TrendLength
	if !mayHaveRisen && duration < p.QuietPeriod {
		affordableBytes /= steadyWaitFactor
	}
	return !(float64(route.bytes) > affordableBytes)
}

// canAffordMove reports whether the source's account permits a move of route.
func (p *reliefPlanner) canAffordMove(route routeLoad) bool {
	if !p.isMinor(route) || p.isPartOfFlood(route) {
		return true
	}
	// Without congestion a move only gains a margin, so it must gain the work that triggers a relief soon.
	gainsSoon := route.load*p.ReactionHorizon.Seconds() >= p.MaxExcess.Seconds()*p.source.capacity
	account := &p.source.account
	isBatchOpen := account.debt == 0 && account.batchSize < max(p.MaxHandoffs/2, 2*account.cheapBatchSize)
	return isBatchOpen && (gainsSoon || p.isCongested(p.source))
}

// detectFlood notes a rise of the source's load that moves relieve at any cost of a handoff. They can cost at most the
// load that stays, and the excess that they gain is more than that. The note outlasts the rise, which the first moves
// remove from the history.
func (p *reliefPlanner) detectFlood(routes []routeLoad) {
	f := &p.source.forecast
	if !f.isRising || f.level-p.source.capacity < p.TargetUtilization*p.source.capacity {
		return
	}
	p.source.floodEndsAt = p.now.Monotonic + p.TrendLength
	for _, route := range routes {
		route.hasSteadyLoad = route.getRise() < route.baseline
	}
}

func (p *reliefPlanner) isFlooded() bool { return p.now.Monotonic < p.source.floodEndsAt }

// isPartOfFlood reports whether route has new load in a flood, and enough that the moves of such routes could end it.
// Only new load counts: after a collapse of the estimate, every background route would qualify.
func (p *reliefPlanner) isPartOfFlood(route routeLoad) bool {
	return p.isFlooded() && !route.hasSteadyLoad && route.load*maxOverloadHandoffs >= p.source.capacity
}

// chargeMove adds the move of route to the source's account.
func (p *reliefPlanner) chargeMove(route routeLoad) {
	if !p.isMinor(route) {
		return
	}
	account := &p.source.account
	if account.batchSize == 0 {
		account.throughput = p.source.forecast.throughput
	}
	account.batchSize++
	account.movedAt = p.now.Monotonic
	account.movedLoad += route.load
}
