//go:build !race

package faulttest

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the random tests")
	seedCount = flag.Uint64("seeds", suite.Select[uint64](1, fullSeedCount), "the number of seeds of the random tests")
)

const (
	fullSeedCount  = 16
	randomKeyCount = 24
	faultCount     = 14
	// shortScrubInterval compares the replicas throughout a run. Any mismatch fails it.
	shortScrubInterval = 100 * time.Millisecond
)

// tinyLogLimits make a short run truncate its log and send snapshots.
var tinyLogLimits = replication.Limits{
	SegmentBytes: 64 << 10, CheckpointBytes: 8 << 10, RetainedBytes: 256, CacheBytes: 4 << 10,
}

// runRandomFaults runs one seed and returns its verified cluster.
func runRandomFaults(t *testing.T, seed uint64, adjustments ...func(*clusterOptions)) *cluster {
	options := clusterOptions{seed: seed, groupCount: 2 + int(seed%2)}
	random := newRandom(^seed)
	options.scrubInterval = shortScrubInterval
	if random.IntN(4) > 0 {
		options.logLimits = tinyLogLimits
	}
	if seed%3 == 0 {
		options.capacityLimit = 60 // The clients offer about twice as much, so the scheduler acts.
	}
	c := startCluster(t, options.adjust(adjustments))
	c.loadBulkData(randomKeyCount, 1<<(8+random.IntN(8)))
	for range 3 {
		c.newClient().startWorkers(2, 50*time.Millisecond, 200*time.Millisecond+c.drawDuration(3*time.Second),
			c.newMixedOperations(randomKeyCount))
	}
	if options.capacityLimit > 0 {
		c.runUntil(func() bool { return c.findView().Version() > 1 }, 2*time.Second)
	}
	c.injectRandomFaults(random, faults)
	c.verify()
	return c
}

// stallsTarget reports whether the run stalls a handoff. That is rare, because it takes 10 s of virtual time.
func (c *cluster) stallsTarget() bool { return c.seed%8 == 1 }

// injectRandomFaults requests faultCount route changes, and follows each with one of the available faults.
func (c *cluster) injectRandomFaults(random *rand.Rand, available map[string]fault) {
	injector := &faultInjector{cluster: c, backups: map[*machine]*vfs.MemFS{}, damaged: map[keyspace.GroupID]*machine{}}
	for _, m := range c.machines {
		injector.backups[m] = m.copyDisk(true)
	}
	if c.cutsImportingSpans {
		stopCuts := c.startCutsOfImportingSpans()
		defer stopCuts()
	}
	// Each run uses a subset of the faults, so that rare combinations repeat within it.
	names := slices.Sorted(maps.Keys(available))
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:2+random.IntN(8)]
	disturbsFrames := random.IntN(3) > 0
	for step := range uint64(faultCount) {
		if c.stallsTarget() && step == c.seed/8%faultCount {
			injector.stallTarget(c.seed%16 != 1)
		}
		if disturbsFrames {
			c.world.Intercept = injector.disturbFrame
		}
		injector.requestRandomChange()
		c.runFor(c.drawDuration(40 * time.Millisecond)) // The duration of a handoff.
		name := drawElement(c, names)
		m := injector.drawMachine()
		c.trace("fault %q on %s", name, m.name)
		if len(c.listImportingSpans()) > 0 {
			c.importFaultCount++
		}
		available[name](injector, m)
		c.runFor(c.drawDuration(drawElement(c, []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, time.Second})))
		if c.random.IntN(3) > 0 {
			c.endFaults()
			c.runFor(c.drawDuration(300 * time.Millisecond))
		}
		if m := injector.drawMachine(); m.isReady() {
			injector.backups[m] = m.copyDisk(true)
		}
	}
}

// countEvents counts the situations that the random test exists to reach.
func (c *cluster) countEvents() map[string]int {
	counts := map[string]int{}
	counts["finished handoffs"] += c.observer.countHandoffs(pb.HandoffReport_DELETED)
	counts["cancelled handoffs"] += c.observer.countHandoffs(pb.HandoffReport_CANCELLED)
	counts["faults during an import"] += c.importFaultCount
	counts["snapshots"] += c.logs.getCount("installed a snapshot")
	counts["moves by files"] += c.logs.getCount(tableImportMessage)
	counts["files that a follower has missed"] += c.logs.getCount(missedFileMessage)
	counts["handoffs back to an earlier owner"] += 0
	for _, record := range c.observer.handoffs {
		if record.route.Group == 1 && record.phases[pb.HandoffReport_DELETED] {
			counts["handoffs back to an earlier owner"]++
		}
	}
	counts["scheduler changes"] += len(slices.DeleteFunc(c.operator.listDecisions(), func(record *pb.DecisionRecord) bool {
		return len(record.GetEvidence()) == 0 || record.GetAction() == "skip"
	}))
	for _, client := range c.clients {
		counts["successful operations"] += client.successCount
		counts["failed operations"] += len(client.failures)
		counts["redirects"] += int(client.engine.Counters().Redirects)
		counts["retries"] += int(client.engine.Counters().Retries)
	}
	return counts
}

// runSeeds runs the selected seeds in parallel, and requires that together they reach every event that run counts.
func runSeeds(t *testing.T, run func(t *testing.T, seed uint64) (counts map[string]int)) {
	var mutex sync.Mutex
	counts := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				seedCounts := run(t, seed)
				mutex.Lock()
				defer mutex.Unlock()
				for event, count := range seedCounts {
					counts[event] += count
				}
			})
		}
	})
	t.Log(counts)
	for event, count := range counts {
		require.True(t, count > 0 || *seedCount < fullSeedCount, "no seed had %s", event)
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int { return runRandomFaults(t, seed).countEvents() })
}

func TestSeedReproducesARun(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	first := runRandomFaults(t, 3)
	second := runRandomFaults(t, 3)
	other := runRandomFaults(t, 4)
	require.Equal(t, first.world.Fingerprint(), second.world.Fingerprint())
	require.NotEqual(t, first.world.Fingerprint(), other.world.Fingerprint())
}

// A reference from a goroutine or a global variable to any killed or stopped node would retain its cluster too.
// The test is not parallel, because each collection would have to mark the heaps of the others.
func TestFinishedSeedIsGarbageCollected(t *testing.T) {
	var finishedTest *testing.T
	var reference weak.Pointer[cluster]
	t.Run("seed", func(t *testing.T) {
		finishedTest = t
		reference = weak.Make(runRandomFaults(t, 2))
	})
	require.Eventually(t, func() bool {
		runtime.GC() // Pools and finalizers need several cycles.
		return reference.Value() == nil
	}, 30*time.Second, 10*time.Millisecond, "the cluster of a finished test is still reachable")
	runtime.KeepAlive(finishedTest) // As the parent of parallel tests does.
}
