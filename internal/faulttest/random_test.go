package faulttest

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/catalog"
	"github.com/hollowbrook/hollowbrook/internal/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/platform/virtual"
	"github.com/hollowbrook/hollowbrook/internal/replication"
	"github.com/hollowbrook/hollowbrook/internal/transport"
	"github.com/hollowbrook/hollowbrook/internal/wire/pb"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", quickSeedCount, "the number of seeds of TestRandomFaults")
)

const (
	quickSeedCount = 16
	randomKeyCount = 24
	faultCount     = 14
)

// tinyLogLimits make a short run truncate its log and send snapshots.
var tinyLogLimits = replication.Limits{SegmentBytes: 64 << 10, CheckpointBytes: 8 << 10, RetainedBytes: 256, CacheBytes: 4 << 10}

// faultInjector applies random faults. It damages at most one disk of a group at a time; a majority
// of lost disks is outside the promises.
type faultInjector struct {
	*cluster
	backups map[*machine]*vfs.MemFS
	damaged map[keyspace.GroupID]*machine
	// hasStalled limits a run to one stalled target, which takes 10 s of virtual time.
	hasStalled bool
}

// faults lists the faults by name. Each acts on a random machine, which is a leader half the time.
var faults = map[string]func(*faultInjector, *machine){
	"kill":      func(_ *faultInjector, m *machine) { m.kill() },
	"power off": func(_ *faultInjector, m *machine) { m.powerOff() },
	"pause":     func(_ *faultInjector, m *machine) { m.setPaused(true) },
	"restart":   func(_ *faultInjector, m *machine) { m.kill(); m.start() },
	"terminate": func(_ *faultInjector, m *machine) {
		if m.server != nil && !m.isPaused {
			m.terminate()
		}
	},
	"group power loss": func(f *faultInjector, m *machine) { forEach(f.groups[m.group], (*machine).powerOff) },
	"full power loss": func(f *faultInjector, _ *machine) {
		forEach(f.machines, (*machine).powerOff)
		forEach(f.machines, (*machine).start)
	},
	"catalog down":  func(f *faultInjector, _ *machine) { forEach(f.groups[keyspace.CatalogGroup], (*machine).kill) },
	"isolate":       func(f *faultInjector, m *machine) { f.disconnect([]string{m.name}, f.getOtherNames(m)) },
	"block sends":   func(f *faultInjector, m *machine) { f.block([]string{m.name}, f.getOtherNames(m)) },
	"block receive": func(f *faultInjector, m *machine) { f.block(f.getOtherNames(m), []string{m.name}) },
	"block one link": func(f *faultInjector, m *machine) {
		f.block([]string{m.name}, []string{drawElement(f.cluster, f.groups[m.group]).name})
	},
	"lose replies": func(f *faultInjector, m *machine) {
		f.block(getNames(f.groups[m.group]), []string{drawElement(f.cluster, f.clients).name})
	},
	"stall a target": (*faultInjector).stallTarget,
	"skew clock": func(f *faultInjector, m *machine) {
		forEach(f.groups[m.group], func(member *machine) { member.setClockOffset(f.drawDuration(time.Second)) })
		m.setClockOffset(f.drawDuration(2*time.Hour) - time.Hour)
	},
	"slow tasks": func(f *faultInjector, m *machine) {
		m.process.TaskDelay = func(string) time.Duration { return f.drawDuration(5 * time.Millisecond) }
	},
	"wipe":      func(f *faultInjector, m *machine) { f.damageDisk(m, vfs.NewCrashableMem()) },
	"roll back": func(f *faultInjector, m *machine) { f.damageDisk(m, f.backups[m].CrashClone(vfs.CrashCloneCfg{})) },
}

func (f *faultInjector) damageDisk(m *machine, disk *vfs.MemFS) {
	if previous := f.damaged[m.group]; previous == nil || previous == m || previous.isReady() {
		f.damaged[m.group] = m
		m.replaceDisk(disk)
		m.start()
	}
}

// stallTarget starts a move to a group that cannot reach its source, and waits until
// the catalog cancels a handoff. Release then races with what remains of the cancellation.
func (f *faultInjector) stallTarget(*machine) {
	view, key := f.findView(), formatKey(f.random.IntN(randomKeyCount))
	if view == nil || f.hasStalled {
		return
	}
	f.hasStalled = true
	route, _ := view.FindRoute([]byte(key))
	target := route.Group%keyspace.GroupID(f.groupCount) + 1
	f.disconnect(getNames(f.groups[target]), getNames(f.groups[route.Group]))
	f.operator.requestChange(newMove(key, target), time.Second)
	f.runFor(time.Second)
	isAnyHandoff := func(matches func(catalog.RouteInfo) bool) bool {
		view := f.findView()
		return view != nil && slices.ContainsFunc(view.ListHandoffs(), matches)
	}
	deadline := f.world.Now() + 12*time.Second
	for f.world.Now() < deadline && isAnyHandoff(func(catalog.RouteInfo) bool { return true }) &&
		!isAnyHandoff(func(route catalog.RouteInfo) bool { return route.Cancelling }) {
		f.runFor(time.Millisecond)
	}
	if f.random.IntN(2) == 0 {
		f.world.Heal()
	}
}

func (f *faultInjector) drawMachine() *machine {
	m := drawElement(f.cluster, f.machines)
	if leader := f.findLeader(m.group); leader != nil && f.random.IntN(2) == 0 {
		return leader
	}
	return m
}

func (f *faultInjector) requestRandomChange() {
	drawGroup := func() keyspace.GroupID { return keyspace.GroupID(1 + f.random.IntN(f.groupCount)) }
	index := f.random.IntN(randomKeyCount)
	request := newMove(formatKey(index), drawGroup())
	switch f.random.IntN(4) {
	case 0:
		request = newSplit(newCut(formatKey(index), drawGroup()), newCut(formatKey(index+1+f.random.IntN(8)), drawGroup()))
	case 1:
		request = newMerge(formatKey(index))
	}
	f.operator.requestChange(request, time.Second)
}

// disturbFrame drops, delays, duplicates and reorders calls, and resets connections of any kind.
func (f *faultInjector) disturbFrame(frame virtual.Frame) (fate virtual.Fate) {
	switch choice := f.random.IntN(1000); {
	case choice < 2:
		fate.Reset = true
	case choice < 10:
		fate.Delay = f.drawDuration(30 * time.Millisecond)
	case frame.Kind == transport.KindData && choice < 20:
		fate.Reset = true
	case frame.Kind == transport.KindCall && choice < 250:
		fate.Drop = choice < 50
		fate.Copies = []time.Duration{f.drawDuration(20 * time.Millisecond), f.drawDuration(4 * time.Second)}[choice%2:]
	}
	return fate
}

// runRandomFaults runs one seed and returns its verified cluster.
func runRandomFaults(t *testing.T, seed uint64) *cluster {
	options, random := clusterOptions{seed: seed, groupCount: 2 + int(seed%2)}, newRandom(^seed)
	if random.IntN(4) > 0 {
		options.logLimits = tinyLogLimits
	}
	if random.IntN(3) == 0 {
		options.capacityLimit = 150
	}
	c := startCluster(t, options)
	c.loadBulkData(randomKeyCount, 1<<(8+random.IntN(8)))
	for range 3 {
		c.newClient().startWorkers(2, 50*time.Millisecond, 200*time.Millisecond+c.drawDuration(3*time.Second), c.newMixedOperations(randomKeyCount))
	}
	injector := &faultInjector{cluster: c, backups: map[*machine]*vfs.MemFS{}, damaged: map[keyspace.GroupID]*machine{}}
	for _, m := range c.machines {
		injector.backups[m] = m.copyDisk(true)
	}
	// Each run uses a subset of the faults, so that rare combinations repeat within it.
	names := slices.Sorted(maps.Keys(faults))
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:2+random.IntN(8)]
	disturbsFrames := random.IntN(3) > 0
	for range faultCount {
		if disturbsFrames {
			c.world.Intercept = injector.disturbFrame
		}
		injector.requestRandomChange()
		c.runFor(c.drawDuration(40 * time.Millisecond)) // The duration of a handoff.
		name, m := drawElement(c, names), injector.drawMachine()
		c.trace("fault %q on %s", name, m.name)
		faults[name](injector, m)
		c.runFor(c.drawDuration(drawElement(c, []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, time.Second})))
		if c.random.IntN(3) > 0 {
			c.endFaults()
			c.runFor(c.drawDuration(300 * time.Millisecond))
		}
		if m := injector.drawMachine(); m.isReady() {
			injector.backups[m] = m.copyDisk(true)
		}
	}
	c.verify()
	return c
}

// countEvents adds to counts the situations that the random test exists to reach.
func (c *cluster) countEvents(counts map[string]int) {
	counts["finished handoffs"] += c.observer.countHandoffs(pb.HandoffReport_DELETED)
	counts["cancelled handoffs"] += c.observer.countHandoffs(pb.HandoffReport_CANCELLED)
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
}

func TestRandomFaults(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				c := runRandomFaults(t, seed)
				mutex.Lock()
				defer mutex.Unlock()
				c.countEvents(counts)
			})
		}
	})
	t.Log(counts)
	for event, count := range counts {
		require.True(t, count > 0 || *seedCount < quickSeedCount, "no seed had %s", event)
	}
}

func TestSeedReproducesARun(t *testing.T) {
	t.Parallel()
	first, second, other := runRandomFaults(t, 3), runRandomFaults(t, 3), runRandomFaults(t, 4)
	require.Equal(t, first.world.Fingerprint(), second.world.Fingerprint())
	require.NotEqual(t, first.world.Fingerprint(), other.world.Fingerprint())
}
