//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	// checkoutScript has a seat, the stock and a buyer's counter as keys, and the seat's TTL as its argument.
	checkoutScript = `if redis.call('EXISTS', KEYS[1]) == 1 then return 0 end
if tonumber(redis.call('GET', KEYS[2])) < 1 then return 0 end
redis.call('SET', KEYS[1], 'sold', 'PX', ARGV[1])
redis.call('DECR', KEYS[2])
redis.call('INCR', KEYS[3])
return 1`
	mixedSaleStockKey  = "a/stock"
	mixedSaleSharedKey = "z/total"
	mixedSaleTimeout   = time.Second
	mixedSaleSeatTTL   = 500 * time.Millisecond
)

// mixedSale is an open loop of checkouts that share a stock. Scripts and transactions alternate, and race for random
// seats and buyers on all three groups.
type mixedSale struct {
	roundTrip, interval, duration time.Duration
	// keyCount is the number of seats, and that of buyers.
	keyCount int
	stock    int
	// isOnOneGroup puts all keys on the stock's group.
	isOnOneGroup bool
	// isImporting moves the stock and its neighbors before the step, and keeps their import from ending.
	isImporting bool
	// source is the script. If it uses KEYS[4], that is mixedSaleSharedKey.
	source string
}

// checkoutOutcomes describes the checkouts of one kind.
type checkoutOutcomes struct {
	latencies               []time.Duration
	soldCount, failureCount int
}

func (o *checkoutOutcomes) add(latency time.Duration, isSold bool, err error) {
	o.latencies = append(o.latencies, latency)
	if err != nil {
		o.failureCount++
	} else if isSold {
		o.soldCount++
	}
}

func (o *checkoutOutcomes) getPercentile(percent int) time.Duration {
	slices.Sort(o.latencies)
	return o.latencies[(len(o.latencies)-1)*percent/100].Round(time.Millisecond)
}

func (o *checkoutOutcomes) String() string {
	return fmt.Sprintf("%d of %d failed, p50 %s, p90 %s, p99 %s", o.failureCount, len(o.latencies), o.getPercentile(50),
		o.getPercentile(90), o.getPercentile(99))
}

func (s mixedSale) drawKey(c *cluster, name string) string {
	prefix := "a"
	if !s.isOnOneGroup {
		prefix = drawElement(c, []string{"a", "t", "z"})
	}
	return fmt.Sprintf("%s/%s/%d", prefix, name, c.random.IntN(s.keyCount/3))
}

// run starts the sale as a step.
func (s mixedSale) run(t *testing.T, seed uint64) (scripts, transactions *checkoutOutcomes) {
	c, client := startThreeGroups(t, clusterOptions{seed: seed, scrubInterval: time.Hour})
	c.operator.finishChange(newSplit(newCut("t", targetGroup)))
	client.execute(newPut(mixedSaleStockKey, strconv.Itoa(s.stock)))
	gateways := []*scriptClient{c.newScriptClient(), c.newScriptClient(), c.newScriptClient()}
	for _, k := range []*transactionClient{client, gateways[0].transactionClient, gateways[1].transactionClient,
		gateways[2].transactionClient} {
		k.readValues("a", "t", "z")
	}
	if s.isImporting {
		c.setSweepsStalled(true)
		c.operator.commitChange(newSplit(newCut("a", thirdGroup)))
	}
	c.delayNodeLinks(s.roundTrip, s.roundTrip)
	c.runFor(2 * time.Second)
	scripts = &checkoutOutcomes{}
	transactions = &checkoutOutcomes{}
	for range s.duration / s.interval {
		callTime := c.world.Now()
		keys := []string{s.drawKey(c, "seat"), mixedSaleStockKey, s.drawKey(c, "buyer")}
		if strings.Contains(s.source, "KEYS[4]") {
			keys = append(keys, mixedSaleSharedKey)
		}
		job := newScriptJob(s.source, keys, fmt.Sprint(mixedSaleSeatTTL.Milliseconds()))
		job.done = func(*scriptJob) { scripts.add(c.world.Now()-callTime, job.reply == ":1\r\n", job.err) }
		drawElement(c, gateways).submitJobs(mixedSaleTimeout, job)

		seat := newPut(s.drawKey(c, "seat"), "sold")
		seat.Condition = wire.ConditionAbsent
		seat.Expiry = mixedSaleSeatTTL.Milliseconds()
		take := newIncrement(mixedSaleStockKey)
		take.Options = wire.Options{Delta: -1, HasLowerBound: true}
		checkout := coordinator.Transaction{Operations: []wire.Operation{seat, take, newIncrement(s.drawKey(c, "buyer"))}}
		client.submitUnrecorded(checkout, mixedSaleTimeout, func(outcome *transactionOutcome) {
			transactions.add(c.world.Now()-callTime, outcome.Status == wire.StatusOK, outcome.err)
		})
		c.runFor(s.interval)
	}
	c.runFor(2 * mixedSaleTimeout)
	require.Equal(t, s.isImporting, len(c.listImportingSpans()) > 0)
	declinedCount := 0
	for _, k := range gateways {
		declinedCount += k.countDeclinedRuns()
	}
	t.Logf("scripts: %s; transactions: %s; %d declined", scripts, transactions, declinedCount)
	if scripts.failureCount+transactions.failureCount == 0 {
		require.Equal(t, []string{strconv.Itoa(s.stock - scripts.soldCount - transactions.soldCount)},
			client.readValues(mixedSaleStockKey))
	}
	return scripts, transactions
}

// Races for seats and buyers, expiring seats and the end of the stock must not return the scripts to their gateways,
// whose rounds would lock the stock.
func TestScriptsAndTransactionsShareAStockFromAStepOn(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	for name, sale := range map[string]mixedSale{
		"three groups":         {source: checkoutScript, stock: 1 << 20},
		"one group":            {source: checkoutScript, stock: 1 << 20, isOnOneGroup: true},
		"importing stock":      {source: checkoutScript, stock: 1 << 20, isImporting: true},
		"sold out":             {source: checkoutScript, stock: 2000},
		"shared read-only key": {source: "redis.call('GET', KEYS[4]) " + checkoutScript, stock: 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sale.roundTrip = roundTrip
			sale.interval = time.Millisecond
			sale.duration = 1500 * time.Millisecond
			sale.keyCount = 9000
			scripts, transactions := sale.run(t, *firstSeed)
			require.Zero(t, scripts.failureCount+transactions.failureCount)
			maxMedian := 8 * roundTrip
			if sale.isImporting { // The load of a new key waits for its fetch.
				maxMedian += 4 * roundTrip
			}
			require.Less(t, scripts.getPercentile(50), maxMedian)
		})
	}
}

// Each concurrent round at the leader would prepare the same order key, so the scripts must return to their gateways.
func TestScriptsComputeAKeyOnAnotherGroupFromTheStock(t *testing.T) {
	t.Parallel()
	sale := mixedSale{
		source: "redis.call('SET', 'z/order/' .. redis.call('GET', KEYS[2]), 'paid') " + checkoutScript,
		stock:  1 << 20, keyCount: 600_000, isOnOneGroup: true,
		roundTrip: 5 * time.Millisecond, interval: 10 * time.Millisecond, duration: 5 * time.Second,
	}
	scripts, transactions := sale.run(t, *firstSeed)
	require.Zero(t, transactions.failureCount)
	require.Less(t, scripts.failureCount, len(scripts.latencies)/5)
}

// The scheduler would colocate the two keys.
func TestScriptsWriteTwoHotKeysOnDifferentGroups(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	sale := mixedSale{
		source: "redis.call('INCR', KEYS[4]) " + checkoutScript, stock: 1 << 20, keyCount: 600_000,
		roundTrip: 5 * time.Millisecond, interval: time.Millisecond, duration: 1500 * time.Millisecond,
	}
	const seedCount = 4 // The load is near the capacity.
	for index := range uint64(seedCount) {
		scripts, transactions := sale.run(t, *firstSeed+index)
		require.Zero(t, scripts.failureCount+transactions.failureCount, "seed %d", *firstSeed+index)
	}
	sale.roundTrip = 20 * time.Millisecond
	violation := knownbug.FindViolation(*firstSeed, seedCount, func(seed uint64) error {
		if scripts, _ := sale.run(t, seed); scripts.failureCount > 0 {
			return fmt.Errorf("scripts: %s", scripts)
		}
		return nil
	})
	knownbug.ExpectFailure(t, "scripts-on-two-hot-groups", "failed", violation)
}

// The rounds take turns at the second key, and leave the stock to the transactions.
func TestScriptsTakeTurnsAtASecondHotKey(t *testing.T) {
	t.Parallel()
	sale := mixedSale{
		source: "redis.call('INCR', KEYS[4]) " + checkoutScript, stock: 1 << 20, keyCount: 600_000,
		roundTrip: time.Millisecond, interval: time.Millisecond, duration: 1500 * time.Millisecond,
	}
	scripts, transactions := sale.run(t, *firstSeed)
	require.Zero(t, scripts.failureCount+transactions.failureCount)
	require.Less(t, transactions.getPercentile(50), 20*time.Millisecond)
}
