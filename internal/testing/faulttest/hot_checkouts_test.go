//go:build !race

package faulttest

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// hotSaleOptions describes a sale that is far below the capacity of its groups.
type hotSaleOptions struct {
	clientCount, gatewayCount int
	nodeDelay                 time.Duration
	// burstCount checkouts wait for the opening.
	burstCount int
	// buyerCount is the number of the buyers' counters, of which each checkout increments one.
	buyerCount   int
	isIdempotent bool
	// shufflesSteps gives each checkout its own order of steps. Otherwise all have one random order.
	shufflesSteps bool
	// hasStaleRoutes makes the clients and gateways learn the routes before the splits.
	hasStaleRoutes bool
	boundedSteps   boundedSteps
	// hotKeys begins with the stock. A suffix tells the step of each other: see newHotStep.
	hotKeys []string
}

// boundedSteps names the decrements with a lower bound beside that of the stock. They look like a stock too.
type boundedSteps int

const (
	onlyStockBounded boundedSteps = iota
	totalsBounded
	buyerBounded
)

const initialTotal = 1 << 30

var hotSalePrefixes = []string{"b/", "d/", "f/", "h/", "k/", "m/", "p/", "t/"}

func drawHotSaleOptions(c *cluster) hotSaleOptions {
	options := hotSaleOptions{
		clientCount:    drawElement(c, []int{4, 16, 100, 500}),
		gatewayCount:   drawElement(c, []int{1, 4, 16}),
		nodeDelay:      drawElement(c, []time.Duration{0, 2, 10, 15}) * time.Millisecond,
		burstCount:     drawElement(c, []int{0, 30, 200}),
		buyerCount:     drawElement(c, []int{2000, 1 << 30}),
		isIdempotent:   c.random.IntN(2) == 0,
		shufflesSteps:  c.random.IntN(3) == 0,
		hasStaleRoutes: c.random.IntN(3) == 0,
		hotKeys:        []string{drawElement(c, hotSalePrefixes) + "stock"},
	}
	if options.clientCount <= 100 && c.random.IntN(2) == 0 {
		options.gatewayCount = 0
	}
	// Keys whose hashes agree in their low bits would share the entry of a direct-mapped table.
	const hashModulus = 1024
	hasCollisions := c.random.IntN(3) == 0
	stockHash := xxhash.Sum64String(options.hotKeys[0]) % hashModulus
	for index := range c.random.IntN(4) {
		prefix := drawElement(c, hotSalePrefixes) + strconv.Itoa(index)
		kind := drawElement(c, []string{"total", "total", "total", "open", "closed"})
		key := prefix + "/" + kind
		for salt := 0; hasCollisions && xxhash.Sum64String(key)%hashModulus != stockHash; salt++ {
			key = fmt.Sprint(prefix, salt, "/", kind)
		}
		options.hotKeys = append(options.hotKeys, key)
	}
	return options
}

// newHotStep returns the step of a checkout on key, and the value of key before the sale, or "" if it is absent.
func (o *hotSaleOptions) newHotStep(key string, stock int) (step wire.Operation, initialValue string) {
	switch path.Base(key) {
	case "stock":
		step = newIncrement(key)
		step.Options = wire.Options{Delta: -1, HasLowerBound: true}
		return step, strconv.Itoa(stock)
	case "total":
		step = newIncrement(key)
		step.Options = wire.Options{Delta: -1, HasLowerBound: o.boundedSteps == totalsBounded}
		return step, strconv.Itoa(initialTotal)
	case "open":
		step = newGet(key)
		step.Condition = wire.ConditionPresent
		return step, "yes"
	default:
		step = newGet(key)
		step.Condition = wire.ConditionAbsent
		return step, ""
	}
}

// runHotSale offers checkouts until well after their stock has sold out, and checks the counters.
func runHotSale(t *testing.T, seed uint64, bounded boundedSteps) (hotSaleOptions, *checkoutCounts) {
	const groupCount, rate, duration, timeout = 4, 400, 3 * time.Second, 2 * time.Second
	c := startCluster(t, clusterOptions{seed: seed, groupCount: groupCount, scrubInterval: time.Hour})
	options := drawHotSaleOptions(c)
	options.boundedSteps = bounded
	stock := options.burstCount + drawElement(c, []int{10, rate / 2, 3 * rate / 2})
	l := c.newCheckoutLoad(options.clientCount, options.gatewayCount, timeout)
	for index := 0; options.hasStaleRoutes && index < min(options.clientCount, 100); index++ {
		l.clients[index].execute(newGet("a"))
	}
	for index, position := range c.random.Perm(len(hotSalePrefixes)) {
		c.operator.finishChange(newSplit(newCut(hotSalePrefixes[index], keyspace.GroupID(1+position%groupCount))))
	}
	owner := c.newTransactionClient("")
	var hotSteps []wire.Operation
	for _, key := range options.hotKeys {
		step, initialValue := options.newHotStep(key, stock)
		hotSteps = append(hotSteps, step)
		if initialValue != "" {
			owner.execute(newPut(key, initialValue))
		}
	}
	order := c.random.Perm(len(hotSteps) + 2)
	l.drawCheckout = func() coordinator.Transaction {
		name := strconv.FormatUint(c.random.Uint64(), 16)
		seat := newPut(drawElement(c, hotSalePrefixes)+"seat/"+name, "sold")
		seat.Condition = wire.ConditionAbsent
		buyer := c.random.IntN(options.buyerCount)
		tickets := newIncrement(fmt.Sprint(hotSalePrefixes[buyer%len(hotSalePrefixes)], "buyer/", buyer))
		if bounded == buyerBounded {
			tickets.Options = wire.Options{Delta: -1, HasLowerBound: true, LowerBound: -1000}
		}
		steps := slices.Concat(hotSteps, []wire.Operation{seat, tickets})
		if options.shufflesSteps {
			order = c.random.Perm(len(steps))
		}
		var transaction coordinator.Transaction
		for _, index := range order {
			transaction.Operations = append(transaction.Operations, steps[index])
		}
		if options.isIdempotent {
			transaction.IdempotencyKey = []byte(name)
		}
		return transaction
	}
	c.delayNodeFrames(options.nodeDelay)
	counts := &checkoutCounts{}
	for range options.burstCount {
		l.startCheckout(counts)
	}
	l.addCheckouts(counts, rate, duration)
	l.waitForOutcomes()
	c.pollUntil(c.describeTransactionState)
	soldCount := stock - int(parseBalance(owner.readValues(options.hotKeys[0])[0]))
	require.GreaterOrEqual(t, soldCount, counts.soldCount, "seed %d", seed)
	require.LessOrEqual(t, soldCount, counts.soldCount+counts.timeoutCount, "seed %d", seed)
	for _, key := range options.hotKeys {
		if path.Base(key) == "total" {
			require.Equal(t, []string{strconv.Itoa(initialTotal - soldCount)}, owner.readValues(key), "seed %d", seed)
		}
	}
	return options, counts
}

func findFailedCheckouts(t *testing.T, seed uint64, bounded boundedSteps) error {
	options, counts := runHotSale(t, seed, bounded)
	if counts.refusedCount+counts.timeoutCount > 0 {
		return fmt.Errorf("seed %d: checkouts have failed: %s; %+v", seed, counts, options)
	}
	require.Positive(t, counts.declinedCount, "seed %d: the stock has not sold out", seed)
	return nil
}

func TestNoCheckoutTimesOutBelowTheCapacity(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		require.NoError(t, findFailedCheckouts(t, seed, onlyStockBounded))
		return nil
	})
}

func TestNoCheckoutTimesOutIfSeveralHotKeysLookLikeItsStock(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	violation := knownbug.FindViolation(259, 200, func(seed uint64) error {
		return findFailedCheckouts(t, seed, totalsBounded)
	})
	knownbug.ExpectFailure(t, "hot-keys-agree-on-anchor-late", "checkouts have failed", violation)
}

func TestNoCheckoutTimesOutIfABuyersBalanceLooksLikeItsStock(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	violation := knownbug.FindViolation(403, 200, func(seed uint64) error {
		return findFailedCheckouts(t, seed, buyerBounded)
	})
	knownbug.ExpectFailure(t, "hot-keys-agree-on-anchor-late", "checkouts have failed", violation)
}

// Each checkout has its steps in a random order, so some have their pending record on a flag that all of them read.
func TestCheckoutsThatReadFlagsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	const seedCountDivisor = 4
	for index := range max(*seedCount/seedCountDivisor, 1) {
		t.Run(fmt.Sprint(*firstSeed+index), func(t *testing.T) {
			t.Parallel()
			s := startContendedSale(t, *firstSeed+index)
			openKey := drawElement(s.cluster, s.seatPrefixes) + "/open"
			closedKey := drawElement(s.cluster, s.seatPrefixes) + "/closed"
			s.clients[0].execute(newPut(openKey, "yes"))
			s.drawExtraSteps = func() []wire.Operation { return []wire.Operation{newGet(openKey), newGet(closedKey)} }
			s.runUnderFaults()
		})
	}
}
