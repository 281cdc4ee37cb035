package simulator

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

// batchesPerSample is the number of batches, each standing for several operations on one key, that
// the sampler is given for each sample that it takes.
const batchesPerSample = 1.5

// probeTime is that of a group with a speed of 1.
const probeTime = 10 * time.Microsecond

// routeShare is the part of a stream that one route receives.
type routeShare struct {
	route      keyspace.Route
	first, end int64 // Positions.
	// startMass is the stream's mass at first. cumulative is the sum of the flow's shares up to this one.
	startMass, share, cumulative float64
}

// flow is the part of a stream that one group receives.
type flow struct {
	*stream
	shares []routeShare
}

func (f *flow) getShare() float64 {
	if len(f.shares) == 0 {
		return 0
	}
	return f.shares[len(f.shares)-1].cumulative
}

func (f *flow) updateShares() {
	var cumulative float64
	for index := range f.shares {
		part := &f.shares[index]
		part.startMass = f.getMass(part.first)
		part.share = max(0, f.getMass(part.end)-part.startMass)
		cumulative += part.share
		part.cumulative = cumulative
	}
}

// unsampledLoad is load that the sampler has not seen yet.
type unsampledLoad struct {
	flow  *flow
	count int64
}

// group is a storage group: a queueing model, and the production sampler of its leader.
type group struct {
	*simulation
	id      keyspace.GroupID
	speed   float64
	random  *rand.Rand
	routes  keyspace.Table
	flows   []*flow
	sampler *sampler.Sampler
	fence   sampler.Fence
	// The group has no leader before electedAt, and a replica is down before healthyAt.
	electedAt, healthyAt time.Duration
	unsampled            []unsampledLoad
	// untickedCost is the load since the sampler's last tick, and requestCost the load at which it wants the next.
	untickedCost, requestCost float64
	keyBuffer                 []byte
	diskReadCount             float64
	queueState
	offeredWork float64 // The cost of operations and frames since the document's last sample.
	recentCost  float64 // A decaying sum over the operations.
}

func newGroup(s *simulation, id keyspace.GroupID) *group {
	g := &group{simulation: s, id: id, speed: 1, random: s.Scenario.NewRandom(randomPurpose + uint64(id))}
	if int(id) <= len(s.GroupSpeeds) {
		g.speed = s.GroupSpeeds[id-1]
	}
	g.electLeader(0)
	return g
}

// electLeader replaces the leader with one that starts at the given time, and knows no scheduler.
func (g *group) electLeader(at time.Duration) {
	g.electedAt = at
	g.unsampled = nil
	g.diskReadCount = 0
	g.fence = sampler.Fence{GroupTerm: g.fence.GroupTerm + 1}
	// The sampler sees no frames here, so it gets the capacity that is left beside them.
	capacity := sampler.ConvertWorkToLoad(g.GroupCapacity, 1, float64(g.ClientCount))
	g.sampler = sampler.New(sampler.Config{
		Group: g.id, Seed: g.random.Uint64(), CoreCapacity: g.EstimateFactor * capacity,
		MeasureRoute:  func(span keyspace.Span) uint64 { return uint64(g.measureBytes(span)) },
		FindMiddleKey: g.findMiddleKey,
		SampleCores:   g.sampleCores,
		MeasureDisk:   func() (uint64, float64) { return uint64(g.diskReadCount), g.DiskReadRate },
	})
	g.sampler.SetFloodSampleFactor(scheduler.GetFloodSampleFactor(g.GroupCount))
	g.sampler.SetRoutes(g.routes)
	g.sampler.SetFence(g.fence, g.now)
}

func (g *group) sampleCores() (sample platform.CoreSample) {
	if g.MeasuresSpeeds {
		sample.ProbeTime = time.Duration(float64(probeTime) / g.getSpeed())
	}
	return sample
}

func (g *group) isAvailable() bool { return g.now >= g.electedAt }

// countOperations returns the operations that the route is expected to receive in the current step.
func (g *group) countOperations(id keyspace.RouteID) (count float64) {
	for _, received := range g.flows {
		index := slices.IndexFunc(received.shares, func(part routeShare) bool { return part.route.ID == id })
		if index >= 0 {
			count += received.plainShare * received.shares[index].share * received.Rate.Integrate(g.now, g.now+step)
		}
	}
	return count
}

// setRoutes makes routes the ones that the group serves.
func (g *group) setRoutes(routes []keyspace.Route) {
	g.feedSampler()
	g.routes = keyspace.NewTable(routes...)
	g.flows = nil
	g.sampler.SetRoutes(g.routes)
	for _, played := range g.streams {
		received := &flow{stream: played}
		for route := range g.routes.Overlapping(played.data.span) {
			if first, end := played.data.locateSpan(route.Span); first < end {
				received.shares = append(received.shares, routeShare{route: route, first: first, end: end})
			}
		}
		if len(received.shares) > 0 {
			received.updateShares()
			g.flows = append(g.flows, received)
		}
	}
}

// offerLoad draws the arrivals of the current step.
func (s *simulation) offerLoad() {
	if s.now >= s.Scenario.Duration {
		return
	}
	counts := make([]float64, len(s.streams))
	hasMoved := make([]bool, len(s.streams))
	for index, played := range s.streams {
		count := played.Rate.Integrate(s.now, min(s.now+step, s.Scenario.Duration))
		s.offerTransactions(played, count*(1-played.plainShare))
		counts[index] = count * played.plainShare
		if kind := played.Distribution; counts[index] > 0 && (kind.Speed != 0 || played.issuedCount > 0) {
			s.feedSamplers() // The keys of the unsampled load depend on the distribution.
		}
		hasMoved[index] = played.advance(s.now, counts[index])
		played.data.writeCount += counts[index] * played.writeShare
	}
	for _, member := range s.groups {
		for _, received := range member.flows {
			if hasMoved[received.Index] {
				received.updateShares()
			}
			if mean := counts[received.Index] * received.getShare(); mean > 0 {
				member.offer(received, drawPoisson(mean, member.random))
			}
		}
		member.readArrivals()
	}
}

func (g *group) offer(received *flow, count int64) {
	received.recorder.RecordStart(g.now, count)
	g.recentCost += float64(count) * received.cost
	g.arrivals = append(g.arrivals, unsampledLoad{received, count})
}

// readArrivals adds the arrivals of the current step to the unsampled load, as far as the leader can read them.
func (g *group) readArrivals() {
	if !g.isAvailable() {
		return
	}
	readShare := 1.0
	if g.IntakeFactor > 0 {
		var cost float64
		for _, load := range g.arrivals {
			cost += float64(load.count) * load.flow.cost
		}
		readShare = min(1, g.IntakeFactor*g.getSpeed()*g.GroupCapacity*step.Seconds()/cost)
	}
	for _, load := range g.arrivals {
		g.addUnsampled(load.flow, int64(readShare*float64(load.count)))
	}
}

func (g *group) addUnsampled(received *flow, count int64) {
	g.untickedCost += float64(count) * received.cost
	for index := range g.unsampled {
		if g.unsampled[index].flow == received {
			g.unsampled[index].count += count
			return
		}
	}
	g.unsampled = append(g.unsampled, unsampledLoad{received, count})
}

// feedSampler passes the unsampled load to the sampler, in batches with random keys.
func (g *group) feedSampler() {
	if len(g.unsampled) == 0 {
		return
	}
	recorder := g.sampler.StartFrame()
	for _, load := range g.unsampled {
		for _, sent := range load.flow.requests {
			for remaining := math.Floor(float64(load.count)*sent.weight + g.random.Float64()); remaining > 0; {
				count := min(remaining, math.Ceil(g.sampler.Stride()/batchesPerSample/sent.cost))
				data := load.flow.data
				position := g.drawPosition(load.flow)
				g.keyBuffer = data.AppendQuantileKey(g.keyBuffer[:0], position)
				sent.Key = g.keyBuffer
				if g.HoldsBackGets && sent.Opcode == wire.OpGet {
					recorder.RecordHeldBackShare(&wire.HeldBack{Opcode: sent.Opcode, Key: sent.Key, Count: 1}, count)
				} else {
					recorder.RecordMany(&sent.Operation, count)
				}
				if sent.Opcode == wire.OpScan {
					g.sampler.RecordScan(g.keyBuffer, count*sent.cost, func() []byte {
						return data.AppendQuantileKey(nil, min(position+int64(sent.Limit), data.KeyCount())-1)
					})
				}
				remaining -= count
			}
		}
	}
	recorder.Finish()
	g.unsampled = g.unsampled[:0]
}

func (g *group) drawPosition(received *flow) int64 {
	point := g.random.Float64() * received.getShare()
	part := &received.shares[sort.Search(len(received.shares)-1, func(index int) bool {
		return received.shares[index].cumulative > point
	})]
	position := received.findPosition(part.startMass+max(0, point-part.cumulative+part.share), g.random)
	return min(max(position, part.first), part.end-1)
}

// forEachGroup calls visit for every group, concurrently. visit may change only its group.
func (s *simulation) forEachGroup(visit func(member *group)) {
	const groupsPerWorker = 8
	workerCount := min(runtime.GOMAXPROCS(0), 1+len(s.groups)/groupsPerWorker)
	visitShare := func(worker int) {
		for index := worker; index < len(s.groups); index += workerCount {
			visit(s.groups[index])
		}
	}
	var workers sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() { visitShare(worker) })
	}
	visitShare(0)
	workers.Wait()
}

func (s *simulation) feedSamplers() { s.forEachGroup((*group).feedSampler) }

// closeWindows ticks the sampler of every leader, or only those that would request it, and returns each group's
// window or nil.
func (s *simulation) closeWindows(isPeriodic bool) []*pb.LoadWindow {
	windows := make([]*pb.LoadWindow, len(s.groups))
	isDue := func(member *group) bool {
		return member.isAvailable() && (isPeriodic || member.untickedCost > member.requestCost)
	}
	if !slices.ContainsFunc(s.groups, isDue) {
		return windows
	}
	s.forEachGroup(func(member *group) {
		if isPeriodic {
			member.recentCost /= 2
		}
		if !isDue(member) {
			return
		}
		member.feedSampler()
		window := member.sampler.Tick(s.now)
		member.untickedCost = 0
		member.requestCost = member.sampler.RequestCost()
		windows[member.id-1] = window
	})
	return windows
}
