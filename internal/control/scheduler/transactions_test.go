package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func newTransactions(load float64, drawKeys func(*rand.Rand) [][]byte) traffic {
	return traffic{load: load, drawKeys: drawKeys, drawKey: func(random *rand.Rand) []byte {
		keys := drawKeys(random)
		return keys[random.IntN(len(keys))]
	}}
}

// offerTransactions sends each transaction whole to the group of its first key.
func (c *cluster) offerTransactions(sent traffic, duration time.Duration) {
	for remaining := sent.load * capacity * duration.Seconds(); remaining > 0; {
		keys := sent.drawKeys(c.random)
		var transaction wire.Transaction
		for index, key := range keys {
			step := wire.Operation{Opcode: wire.OpPut, Sequence: uint64(index), Key: key}
			transaction.Steps = step.Append(transaction.Steps)
		}
		operation := wire.Operation{Opcode: wire.OpCommit, Key: keys[0], Value: transaction.Append(nil)}
		route, _ := c.catalog.Routes().Find(keys[0])
		group := c.groups[route.ServingGroup()-1]
		recorder := group.sampler.StartFrame()
		group.backlog += recorder.Record(&operation)
		recorder.Finish()
		remaining -= sampler.EstimateOperationCost(&operation)
	}
}

// measureCrossingShare returns the share of the first traffic's transactions that have keys on several groups.
func (c *cluster) measureCrossingShare() (share float64) {
	const drawCount = 2000
	for range drawCount {
		keys := c.traffic[0].drawKeys(c.random)
		first, _ := c.catalog.Routes().Find(keys[0])
		if slices.ContainsFunc(keys, func(key []byte) bool {
			route, _ := c.catalog.Routes().Find(key)
			return route.Group != first.Group
		}) {
			share += 1.0 / drawCount
		}
	}
	return share
}

// drawSeats returns transactions on four random seats of one of eventCount events.
func drawSeats(eventCount int) func(*rand.Rand) [][]byte {
	return func(random *rand.Rand) (keys [][]byte) {
		event := random.IntN(eventCount)
		for range 4 {
			keys = append(keys, fmt.Appendf(nil, "concert/%03d/seat/%05d", event, random.IntN(50_000)))
		}
		return keys
	}
}

func TestCutsAvoidTheKeysOfOneTransaction(t *testing.T) {
	t.Parallel()
	for _, eventCount := range []int{6, 20, 50} {
		c := newCluster(t, 6)
		c.traffic = []traffic{newTransactions(2.4, drawSeats(eventCount))}
		c.runUntilChange(time.Second)
		require.Zero(t, c.measureCrossingShare(), "%d events", eventCount)
		require.Less(t, slices.Max(c.measureLoads()), 0.65, "%d events", eventCount)
	}
}

func TestTransactionsThatCrossEveryCutAreDividedOnlyIfTheGroupsCanCarryThat(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	c := newCluster(t, 16)
	c.traffic = []traffic{newTransactions(2.4, drawSeats(1))}
	require.LessOrEqual(t, c.runUntilChange(time.Second), 100*time.Millisecond)
	require.Less(t, slices.Max(c.measureLoads()), 0.25)

	// Six groups stay overloaded, but serve a third more than one.
	c = newCluster(t, 6)
	c.traffic = []traffic{newTransactions(2.4, drawSeats(1))}
	require.LessOrEqual(t, c.runUntilChange(time.Second), 100*time.Millisecond)
	require.Less(t, slices.Max(c.measureLoads()), 0.55)

	// With the overhead of two phases, these groups would serve little more than one.
	for _, groupCount := range []int{3, 4} {
		c = newCluster(t, groupCount)
		c.traffic = []traffic{newTransactions(2.4, drawSeats(1))}
		c.run(3 * time.Second)
		require.Empty(t, c.changes, "%d groups", groupCount)
		require.Contains(t, c.listSkipReasons(), scheduler.SkipDividesTransactions, "%d groups", groupCount)
	}
}

// drawCheckout returns a stock that all share, a seat and a buyer, which are all on group 1 of a new cluster.
func drawCheckout(random *rand.Rand) [][]byte {
	return [][]byte{
		[]byte("a/stock"), fmt.Appendf(nil, "b/seat/%07d", random.IntN(1e7)), fmt.Appendf(nil, "c/%06d", random.IntN(1e6)),
	}
}

// newCheckoutCluster returns a cluster in which the three keys of a checkout are in different routes.
func newCheckoutCluster(t *testing.T, load float64) *cluster {
	c := newCluster(t, 4)
	c.splitManually(&pb.RouteCut{Key: []byte("b"), Group: 1}, &pb.RouteCut{Key: []byte("c"), Group: 1})
	c.traffic = []traffic{newTransactions(load, drawCheckout)}
	c.run(3 * time.Second)
	return c
}

func TestNoRouteOfACheckoutMoves(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, load := range []float64{0.4, 0.9, 3} {
		c := newCheckoutCluster(t, load)
		require.Zero(t, c.measureCrossingShare(), "load %g", load)
		require.Contains(t, c.listSkipReasons(), scheduler.SkipDividesTransactions, "load %g", load)
	}
}

func TestKeySetsOfRelease020KeepACheckoutTogether(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.editWindow = func(window *pb.LoadWindow) {
		window.KeySets = nil
		window.Goodput = nil
		for _, route := range window.Routes {
			for range route.GetDetail().GetKeySuffixes() {
				keys := drawCheckout(c.random)
				route.Detail.TransactionSuffixes = append(route.Detail.TransactionSuffixes, &pb.Span{Start: keys[0], End: keys[2]})
			}
		}
	}
	c.traffic = []traffic{newTransactions(0.9, drawCheckout)}
	c.run(3 * time.Second)
	require.Zero(t, c.measureCrossingShare())
	require.Contains(t, c.listSkipReasons(), scheduler.SkipDividesTransactions)
}

func TestDrainKeepsTheRoutesOfACheckoutTogether(t *testing.T) {
	t.Parallel()
	c := newCheckoutCluster(t, 0.6)
	c.apply(planning.NewGroupStateCommand(1, pb.GroupRecord_DRAINING))
	command := &pb.ChangeRoutes{Atomic: true, Changes: planning.PlanDrain(&c.catalog.View, 1, c.newPlacement(nil))}
	c.apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: command}})
	c.publishRoutes()
	require.Zero(t, c.catalog.CountGroupRoutes(1))
	require.Zero(t, c.measureCrossingShare())
}

func TestDrainIsRefusedIfACheckoutFitsOnNoGroup(t *testing.T) {
	t.Parallel()
	c := newBusyCluster(t, newTransactions(0.62, drawCheckout))
	require.ErrorContains(t, c.newPlacement(nil).CheckDrain(1), "no cut divides that load")
}

func TestOperatorsCutsThatDivideACheckoutAreRefused(t *testing.T) {
	t.Parallel()
	placement := newCheckoutCluster(t, 0.3).newPlacement(nil)
	starts := [][]byte{[]byte("b/"), []byte("b/seat/3"), []byte("b/seat/6")}
	require.ErrorContains(t, placement.CheckCuts(keyspace.PrefixSpan([]byte("b/")), starts), "would divide")
	require.NoError(t, placement.CheckCuts(keyspace.PrefixSpan([]byte("d/")), [][]byte{[]byte("d/"), []byte("d/5")}))

	c := newCluster(t, 4)
	c.traffic = []traffic{newTransactions(0.3, drawSeats(1))}
	c.run(3 * time.Second)
	starts = [][]byte{[]byte("concert/"), []byte("concert/000/seat/2")}
	require.NoError(t, c.newPlacement(nil).CheckCuts(keyspace.PrefixSpan(starts[0]), starts), "they share no key")
}

func TestByteBalanceLeavesTheRoutesOfACheckout(t *testing.T) {
	t.Parallel()
	c := newCheckoutCluster(t, 0.1) // Each route is quiet.
	for index := range 8 {
		c.splitManually(&pb.RouteCut{Key: fmt.Appendf(nil, "d/%d", index), Group: 1})
	}
	c.measure = func(keyspace.Span) uint64 { return 200 << 20 }
	c.run(c.settings.QuietPeriod + 5*time.Second)
	require.NotEmpty(t, c.changes)
	require.Zero(t, c.measureCrossingShare())
}

// In a stall few operations arrive, so few sets stand for all that the clients hold back.
func TestFewKeySetsPermitNoCutBetweenTheirKeys(t *testing.T) {
	t.Parallel()
	c := newCheckoutCluster(t, 0.3)
	c.editWindow = func(window *pb.LoadWindow) {
		if len(window.KeySets) > 0 {
			window.KeySets = window.KeySets[:1]
			window.KeySets[0].Load = float32(window.OfferedLoad)
		}
	}
	c.traffic = []traffic{newTransactions(2, drawCheckout)}
	c.run(500 * time.Millisecond)
	require.Zero(t, c.measureCrossingShare())
}

// drawSectionCheckout returns a seat and the stock of one of 24 sections, which are all on group 1 of a new cluster.
func drawSectionCheckout(random *rand.Rand) [][]byte {
	section := random.IntN(24)
	return [][]byte{fmt.Appendf(nil, "a/%02d/%07d", section, random.IntN(1e7)), fmt.Appendf(nil, "b/%02d", section)}
}

func TestPartitionDividesNoSection(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c := newCluster(t, 3+int(seed%4))
		c.random = rand.New(rand.NewPCG(seed, 3))
		c.traffic = []traffic{newTransactions(0.9+0.6*float64(seed%2), drawSectionCheckout)}
		c.runUntilChange(time.Second)
		require.Zero(t, c.measureCrossingShare(), "seed %d", seed)
		require.Less(t, slices.Max(c.measureLoads()), 0.8, "seed %d", seed)
	}
}

// The transactions contend for a lock, but use a fifth of their group's capacity, so no relief logs a skip for them.
func TestDeclinedColocationIsALoggedSkip(t *testing.T) {
	t.Parallel()
	for cause, setUp := range map[string]func(*cluster){
		"paused": func(c *cluster) { c.setPaused(true) },
		"silent": func(c *cluster) { c.groups[1].isUnreported = true },
		"none of the groups": func(c *cluster) {
			c.groups[0].isDegraded = true
			c.groups[1].isDegraded = true
		},
	} {
		c := newCluster(t, 2)
		c.splitManually(&pb.RouteCut{Key: []byte("b"), Group: 2})
		setUp(c)
		c.run(2 * time.Second)
		c.traffic = []traffic{newTransactions(0.2, func(*rand.Rand) [][]byte {
			return [][]byte{[]byte("a/stock"), []byte("b/total")}
		})}
		c.run(2 * time.Second)
		require.Empty(t, c.changes, cause)
		c.requireSkip(scheduler.SkipColocationDeclined, cause)
	}
}
