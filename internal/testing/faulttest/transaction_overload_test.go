//go:build !race

package faulttest

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	overloadCapacity    = 4000
	overloadTimeout     = 1500 * time.Millisecond
	overloadClientCount = 4
	overloadKeyCount    = 1000
)

// overloadTest measures one kind of request on two groups with an artificial capacity.
type overloadTest struct {
	*cluster
	bulkClients []*bulkClient
	// startRequest starts one request on a client.
	startRequest func(k *bulkClient, done func(isSuccess bool))
	// successCounts has an element for each client.
	successCounts [overloadClientCount]int
	// failureCount and maxLatency describe the requests that have started since recoveryTime.
	recoveryTime time.Duration
	failureCount int
	maxLatency   time.Duration
}

func startOverloadTest(t *testing.T, seed uint64) *overloadTest {
	c := startCluster(t, clusterOptions{seed: seed, capacityLimit: overloadCapacity})
	c.operator.pauseScheduler()
	c.operator.finishChange(newSplit(newCut("z", targetGroup)))
	loader := c.newClient()
	for index := range overloadKeyCount {
		loader.start(newPut(fmt.Sprint("a", index), "1"))
		loader.start(newPut(fmt.Sprint("z", index), "1"))
	}
	loader.stopWorkers()
	o := &overloadTest{cluster: c, recoveryTime: math.MaxInt64}
	for range overloadClientCount {
		o.bulkClients = append(o.bulkClients, c.newBulkClient(overloadTimeout))
	}
	return o
}

func (o *overloadTest) runRequest(next func()) {
	startTime := o.world.Now()
	index := o.random.IntN(overloadClientCount)
	o.startRequest(o.bulkClients[index], func(isSuccess bool) {
		if isSuccess {
			o.successCounts[index]++
		}
		if startTime >= o.recoveryTime {
			if !isSuccess {
				o.failureCount++
			}
			o.maxLatency = max(o.maxLatency, o.world.Now()-startTime)
		}
		next()
	})
}

// measureGoodput returns the successes a second during duration.
func (o *overloadTest) measureGoodput(duration time.Duration) (goodput float64) {
	clear(o.successCounts[:])
	o.runFor(duration)
	for _, count := range o.successCounts {
		goodput += float64(count) / duration.Seconds()
	}
	return goodput
}

// measurePeak returns the highest goodput of a few closed loops.
func (o *overloadTest) measurePeak() (peak float64) {
	for _, workerCount := range []int{2, 8, 32} {
		isStopped := false
		var runWorker func()
		runWorker = func() {
			if !isStopped {
				o.runRequest(runWorker)
			}
		}
		for range workerCount {
			runWorker()
		}
		o.runFor(500 * time.Millisecond)
		peak = max(peak, o.measureGoodput(2*time.Second))
		isStopped = true
		o.runFor(overloadTimeout)
	}
	return peak
}

// startArrivals starts requests at Poisson times, at the rate a second that rate holds.
func (o *overloadTest) startArrivals(rate *float64) {
	o.world.After(time.Duration(o.random.ExpFloat64() / *rate * float64(time.Second)), func() {
		o.runRequest(func() {})
		o.startArrivals(rate)
	})
}

// measureOverload offers three times the peak, and then a third of it. leastShare is the ratio of the lowest goodput of
// a client to the highest. recoveryTime is one second after the overload.
func (o *overloadTest) measureOverload() (peak, goodput, leastShare float64) {
	peak = o.measurePeak()
	rate := 3 * peak
	o.startArrivals(&rate)
	o.runFor(2 * time.Second)
	goodput = o.measureGoodput(6 * time.Second)
	leastShare = float64(slices.Min(o.successCounts[:])) / float64(slices.Max(o.successCounts[:]))
	rate = peak / 3
	o.recoveryTime = o.world.Now() + time.Second
	o.runFor(4 * time.Second)
	return peak, goodput, leastShare
}

func (o *overloadTest) drawKey(prefix string) string {
	return fmt.Sprint(prefix, o.random.IntN(overloadKeyCount))
}

func (o *overloadTest) newKey(prefix string) string { return fmt.Sprint(prefix, o.random.Uint64()) }

func (o *overloadTest) setTransactions(draw func() coordinator.Transaction) {
	o.startRequest = func(k *bulkClient, done func(bool)) {
		transaction := draw()
		callback := func(_ uint64, outcome *coordinator.Outcome, err error) {
			done(err == nil && outcome.Status == wire.StatusOK)
		}
		if k.coordinator.Submit(&transaction, k.process.Monotonic()+overloadTimeout, callback, 0) != nil {
			done(false)
		}
	}
}

func (o *overloadTest) setOperations(draw func() []wire.Operation) {
	o.setTransactions(func() coordinator.Transaction { return coordinator.Transaction{Operations: draw()} })
}

// setBulkReads reads keyCount keys, of which three share ten writes a second.
func (o *overloadTest) setBulkReads(keyCount int) {
	keys := formatKeys("a", keyCount)
	o.newClient().startWorkers(1, 200*time.Millisecond, overloadTimeout, func() wire.Operation {
		return newPut(keys[o.random.IntN(3)], "2")
	})
	o.startRequest = func(k *bulkClient, done func(bool)) {
		k.startRead(keys, false, func(outcome *bulkOutcome) { done(outcome.Err == nil) })
	}
}

var overloadedRequests = map[string]func(o *overloadTest){
	"both groups": func(o *overloadTest) {
		o.setOperations(func() []wire.Operation {
			operations := []wire.Operation{newPut(o.newKey("a"), "1"), newPut(o.newKey("z"), "1")}
			first := o.random.IntN(2)
			return []wire.Operation{operations[first], operations[1-first]}
		})
	},
	"the participant's group": func(o *overloadTest) {
		o.setTransactions(func() coordinator.Transaction {
			return coordinator.Transaction{
				Operations:     []wire.Operation{newIncrement("astock"), newPut(o.newKey("z"), "1"), newIncrement(o.newKey("z"))},
				IdempotencyKey: []byte(o.newKey("")),
			}
		})
	},
	"the anchor's group": func(o *overloadTest) {
		o.setOperations(func() (operations []wire.Operation) {
			for range 6 {
				operations = append(operations, newPut(o.newKey("a"), "1"))
			}
			return append(operations, newPut(o.newKey("z"), "1"))
		})
	},
	"reads": func(o *overloadTest) {
		o.setOperations(func() (operations []wire.Operation) {
			for range 4 {
				operations = append(operations, newGet(o.drawKey("a")), newGet(o.drawKey("z")))
			}
			return operations
		})
	},
	"reads of changing keys": func(o *overloadTest) {
		o.newClient().startWorkers(4, 20*time.Millisecond, overloadTimeout, func() wire.Operation {
			return newPut(o.drawKey("a"), "2")
		})
		o.setOperations(func() (operations []wire.Operation) {
			for range 8 {
				operations = append(operations, newGet(o.drawKey("a")), newGet(o.drawKey("z")))
			}
			return operations
		})
	},
	"reads of absent keys": func(o *overloadTest) {
		o.setOperations(func() []wire.Operation {
			return []wire.Operation{newGet(o.drawKey("a")), newGet(o.newKey("a")), newGet(o.newKey("z"))}
		})
	},
	"bulk reads of 150 keys": func(o *overloadTest) { o.setBulkReads(150) },
	"bulk reads of 400 keys": func(o *overloadTest) { o.setBulkReads(400) },
}

func TestGoodputOfTransactionsAtThreeTimesTheCapacity(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for name, setUp := range overloadedRequests {
		t.Run(name, func(t *testing.T) {
			if name != "the participant's group" && name != "bulk reads of 150 keys" {
				suite.RequireFull(t)
			}
			t.Parallel()
			o := startOverloadTest(t, *firstSeed)
			setUp(o)
			peak, goodput, leastShare := o.measureOverload()
			t.Logf("%s: peak %.1f/s, goodput %.2f of it, least share %.2f; afterwards latency up to %s",
				name, peak, goodput/peak, leastShare, o.maxLatency)
			require.Greater(t, leastShare, 0.25)
			require.Greater(t, goodput, 0.85*peak)
			require.Zero(t, o.failureCount)
			require.Less(t, o.maxLatency, overloadTimeout/3)
		})
	}
}

func TestLockingBulkReadsHaveALowLatencyOneSecondAfterAnOverload(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	violation := knownbug.FindViolation(6, 6, func(seed uint64) error {
		o := startOverloadTest(t, seed)
		o.setBulkReads(450)
		o.measureOverload()
		if o.maxLatency >= overloadTimeout/3 {
			return fmt.Errorf("a read took %s after the overload", o.maxLatency)
		}
		return nil
	})
	knownbug.ExpectFailure(t, "bulk-reads-recover-slowly", "after the overload", violation)
}

func TestGoodputOfLargeBulkReadsWithoutLocksAtThreeTimesTheCapacity(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	violation := knownbug.FindViolation(2, 6, func(seed uint64) error {
		o := startOverloadTest(t, seed)
		for _, k := range o.bulkClients {
			k.tracksChanges = true
		}
		o.setBulkReads(800)
		if peak, goodput, _ := o.measureOverload(); goodput <= 0.85*peak {
			return fmt.Errorf("the goodput is %.2f of the peak of %.1f/s", goodput/peak, peak)
		}
		return nil
	})
	knownbug.ExpectFailure(t, "overloaded-bulk-reads-lose-goodput", "of the peak", violation)
}
