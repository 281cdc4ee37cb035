package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog/catalogtest"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

const (
	capacity     = 10_000
	keysPerGroup = 1_000_000
)

func formatKey(index int) []byte { return fmt.Appendf(nil, "event/0001/seat/%08d", index) }

// traffic is a load, as a share of one group's capacity.
type traffic struct {
	load    float64
	drawKey func(random *rand.Rand) []byte
	opcode  wire.Opcode
	size    uint32
	// findLastKey, if it is set, returns the last key that a scan from start returns.
	findLastKey func(start []byte) []byte
	// drawKeys, if it is set, makes the traffic transactions of puts of those keys.
	drawKeys func(random *rand.Rand) [][]byte
}

func newUniform(load float64, first, count int) traffic {
	return traffic{
		load: load, opcode: wire.OpPut, size: 128,
		drawKey: func(random *rand.Rand) []byte { return formatKey(first + random.IntN(count)) },
	}
}

type testGroup struct {
	sampler                  *sampler.Sampler
	term                     uint64
	isUnreported, isDegraded bool
	isTickRequested          bool
	// The group serves limit per second, and queues the rest in backlog.
	limit, backlog float64
	// withheld collects the windows of a silent group.
	withheld []*pb.LoadWindow
}

// cluster joins the production samplers, scheduler and catalog. Handoffs take one tick, and group g
// starts with the g-th keysPerGroup keys.
type cluster struct {
	testing.TB
	settings  scheduler.Settings
	catalog   *catalog.State
	scheduler *scheduler.Scheduler
	term      uint64
	now       time.Duration
	// clockStepBack is subtracted from the wall time.
	clockStepBack time.Duration
	random        *rand.Rand
	groups        []*testGroup
	traffic       []traffic
	// measure returns a span's size in bytes.
	measure func(span keyspace.Span) uint64
	// editWindow, unless it is nil, changes each window before the scheduler receives it.
	editWindow  func(window *pb.LoadWindow)
	holdHandoff bool
	// areHandoffsAcquired makes the target of a held handoff serve it.
	areHandoffsAcquired bool
	changes             []scheduler.Change
	skips               []scheduler.Skip
}

func newCluster(t testing.TB, groupCount int) *cluster {
	c := &cluster{
		TB: t, settings: scheduler.DefaultSettings(), random: rand.New(rand.NewPCG(1, 2)),
		measure: func(keyspace.Span) uint64 { return 1 << 20 },
	}
	var err error
	c.catalog, err = catalogtest.NewState(groupCount, c.getClock().Wall)
	require.NoError(t, err)
	upgrade := &pb.SettingsUpdate{ClusterVersion: new(version.MaxCluster)}
	c.apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateSettings{UpdateSettings: upgrade}})
	var cuts []*pb.RouteCut
	for index := range groupCount {
		c.groups = append(c.groups, &testGroup{term: 1, limit: capacity, sampler: c.newSampler(index+1, capacity)})
		if index > 0 {
			cuts = append(cuts, &pb.RouteCut{Key: formatKey(index * keysPerGroup), Group: uint32(index + 1)})
		}
	}
	c.splitManually(cuts...)
	c.now += time.Hour
	c.electScheduler()
	c.run(3 * time.Second)
	return c
}

func (c *cluster) newSampler(id int, limit float64) *sampler.Sampler {
	return sampler.New(sampler.Config{
		Group: keyspace.GroupID(id), Seed: c.random.Uint64(), CapacityLimit: limit,
		RequestTick:   func() { c.groups[id-1].isTickRequested = true },
		MeasureRoute:  func(span keyspace.Span) uint64 { return c.measure(span) },
		FindMiddleKey: func(span keyspace.Span) []byte { return append(slices.Clone(span.Start), '5') },
	})
}

func (c *cluster) getClock() scheduler.Clock {
	return scheduler.Clock{Monotonic: c.now, Wall: time.Unix(1_000_000_000, 0).Add(c.now - c.clockStepBack)}
}

func (c *cluster) getView() scheduler.View {
	return planning.SchedulerView{Catalog: &c.catalog.View, CheckHealth: func(record *pb.GroupRecord) (bool, bool) {
		return c.groups[record.Id-1].isDegraded, false
	}, IsAcquired: func(keyspace.Route) bool { return c.areHandoffsAcquired }}
}

func (c *cluster) apply(command *pb.CatalogCommand) {
	command.Term = c.term
	_, err := c.catalog.Apply(command, c.term, c.getClock().Wall.UnixMilli())
	require.NoError(c, err)
}

func (c *cluster) splitManually(cuts ...*pb.RouteCut) {
	request := &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Split{Split: &pb.SplitRoutes{Cuts: cuts}}}
	command, err := planning.PlanManualChange(planning.SchedulerView{Catalog: &c.catalog.View}, request, nil)
	require.NoError(c, err)
	c.apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: command}})
	c.publishRoutes()
}

// publishRoutes finishes the handoffs and gives each sampler its routes.
func (c *cluster) publishRoutes() {
	finishes := &pb.UpdateHandoffs{}
	for _, route := range c.catalog.ListHandoffs() {
		finishes.Updates = append(finishes.Updates, &pb.HandoffUpdate{
			Kind: pb.HandoffUpdate_FINISH, Route: route.Reference(),
		})
	}
	if !c.holdHandoff {
		c.apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateHandoffs{UpdateHandoffs: finishes}})
	}
	served := make([][]keyspace.Route, len(c.groups))
	for route := range c.catalog.Routes().All() {
		group := c.getOwner(route)
		served[group-1] = append(served[group-1], route)
	}
	for index, group := range c.groups {
		group.sampler.SetRoutes(keyspace.NewTable(served[index]...))
	}
}

func (c *cluster) electScheduler() {
	c.term++
	c.scheduler = scheduler.New(c.settings, c.term, c.getClock())
	c.sendFences()
}

func (c *cluster) sendFences() {
	for _, group := range c.groups {
		group.sampler.SetFence(sampler.Fence{
			SchedulerTerm: c.term, GroupTerm: group.term, Nonce: c.scheduler.Nonce(c.getClock()),
		}, c.now)
	}
}

// offer sends duration's worth of the traffic, and advances the time.
func (c *cluster) offer(duration time.Duration) {
	for _, sent := range c.traffic {
		if sent.drawKeys != nil {
			c.offerTransactions(sent, duration)
			continue
		}
		cost := sampler.EstimateCost(sent.opcode, len(formatKey(0)), int(sent.size))
		for range int(sent.load*capacity*duration.Seconds()/cost + c.random.Float64()) {
			key := sent.drawKey(c.random)
			route, _ := c.catalog.Routes().Find(key)
			group := c.groups[c.getOwner(route)-1]
			group.backlog += cost
			recorder := group.sampler.StartFrame()
			recorder.RecordHeldBack(&wire.HeldBack{Opcode: sent.opcode, Key: key, Size: sent.size, Count: 1})
			recorder.Finish()
			if sent.findLastKey != nil {
				group.sampler.RecordScan(key, cost, func() []byte { return sent.findLastKey(key) })
			}
		}
	}
	for _, group := range c.groups {
		served := min(group.backlog, group.limit*duration.Seconds())
		group.backlog -= served
		group.sampler.RecordServed(served)
	}
	c.now += duration
}

// endTick closes the windows, and commits one round's plan.
func (c *cluster) endTick() { c.tick(true) }

// tick is like endTick, but unless isPeriodic it involves only the samplers and the round that are requested.
func (c *cluster) tick(isPeriodic bool) {
	planNow := isPeriodic
	for _, group := range c.groups {
		if !isPeriodic && !group.isTickRequested {
			continue
		}
		group.isTickRequested = false
		if window := group.sampler.Tick(c.now); window != nil && group.isUnreported {
			group.withheld = append(group.withheld, window)
		} else if window != nil {
			if c.editWindow != nil {
				c.editWindow(window)
			}
			planNow = c.scheduler.Observe(window, c.getView(), c.getClock()) || planNow
		}
	}
	if !planNow {
		return
	}
	c.sendFences()
	plan := c.scheduler.Plan(c.getView(), c.getClock())
	c.changes = append(c.changes, plan.Changes...)
	c.skips = append(c.skips, plan.Skips...)
	if len(plan.Changes)+len(plan.BusyRoutes) > 0 {
		command := planning.EncodePlan(plan, c.term)
		command.GetChangeRoutes().Atomic = true
		c.apply(command)
	}
	if len(plan.Changes) > 0 {
		c.publishRoutes()
		for _, group := range c.groups { // Redirects are not modelled.
			group.backlog = 0
		}
	}
}

func (c *cluster) run(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.tick(c.now%sampler.TickInterval == 0) {
		c.offer(sampler.SurgeWindow)
	}
}

// runUntilChange returns the time until the next change.
func (c *cluster) runUntilChange(timeout time.Duration) time.Duration {
	start := c.now
	count := len(c.changes)
	for len(c.changes) == count {
		require.Less(c, c.now-start, timeout, "no change; skips: %v", c.listSkipReasons())
		c.run(sampler.SurgeWindow)
	}
	return c.now - start
}

func (c *cluster) listSkipReasons() (reasons []scheduler.Reason) {
	for _, skip := range c.skips {
		if !slices.Contains(reasons, skip.Reason) {
			reasons = append(reasons, skip.Reason)
		}
	}
	return reasons
}

// measureLoads returns each group's true load under the current routes.
func (c *cluster) measureLoads() []float64 {
	const drawCount = 5000
	loads := make([]float64, len(c.groups))
	for _, sent := range c.traffic {
		for range drawCount {
			route, _ := c.catalog.Routes().Find(sent.drawKey(c.random))
			loads[route.Group-1] += sent.load / drawCount
		}
	}
	return loads
}

func (c *cluster) setPaused(isPaused bool) {
	update := &pb.SettingsUpdate{SchedulerPaused: &isPaused}
	c.apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateSettings{UpdateSettings: update}})
}

func (c *cluster) getOwner(route keyspace.Route) keyspace.GroupID {
	if c.areHandoffsAcquired {
		return route.Group
	}
	return route.ServingGroup()
}
