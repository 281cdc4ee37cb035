//go:build !race

package faulttest

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/controller"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

var isTracing = flag.Bool("trace", false, "print faults and the logs of all processes")

// waitTimeout is the virtual time after which a cluster without faults counts as stuck.
const waitTimeout = time.Minute

type clusterOptions struct {
	// cutsImportingSpans adds cuts and stalled sweeps to the random faults.
	cutsImportingSpans bool
	seed               uint64
	// groupCount is the number of storage groups. The default is 2.
	groupCount int
	// catalogSize is the number of catalog nodes. The default is 3.
	catalogSize int
	// maxClusterVersion, if not 0, is the cluster's first version, and the highest that a node supports at its start.
	maxClusterVersion uint32
	// capacityLimit, if not 0, turns the scheduler on and limits each group's operations per second.
	capacityLimit int
	logLimits     replication.Limits
	// readsShareWrites makes every leader share entries with reads, whatever it measures.
	readsShareWrites bool
	// scrubInterval, if not 0, is the time between two comparisons of a group's replicas.
	scrubInterval time.Duration
	// hasPartWriters makes the nodes write the parts of backups.
	hasPartWriters bool
	// beforeFirstGroup, if set, runs once all nodes have registered.
	beforeFirstGroup func(*cluster)
}

// cluster is a catalog, storage groups, an operator and clients in one simulated world. Its methods
// that wait run the world, so they must not be called from a task.
type cluster struct {
	clusterOptions
	t         *testing.T
	world     *simworld.World
	random    *rand.Rand
	endpoints []string
	machines  []*machine
	groups    [][]*machine // By group ID; the catalog is first.
	operator  *operator
	observer  *observer
	// afterEvent, if set, runs before the observer.
	afterEvent func()
	clients    []*client
	history    checker.History
	// keys holds every key that a client has named, with the last revision that one has seen.
	keys map[string]uint64
	logs countingHandler
	// parts is the backup location of all nodes.
	parts partStore
	// importFaultCount is the random faults that have begun while a replica was importing.
	importFaultCount int
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 1)) }

// startCluster returns a cluster in which group 1 owns every key and all replicas are ready.
func startCluster(t *testing.T, options clusterOptions) *cluster {
	options.groupCount = cmp.Or(options.groupCount, 2)
	c := &cluster{
		clusterOptions: options, t: t, world: simworld.NewWorld(options.seed), random: newRandom(options.seed),
		keys: map[string]uint64{},
	}
	c.logs.counts = map[string]int{}
	c.observer = newObserver(c)
	for group := range keyspace.GroupID(options.groupCount + 1) {
		c.groups = append(c.groups, nil)
		size := 3
		if group == keyspace.CatalogGroup {
			size = cmp.Or(options.catalogSize, size)
		}
		for index := range size {
			c.addMachine(fmt.Sprintf("g%d-%d", group, index), group)
		}
	}
	c.endpoints = getNames(c.groups[keyspace.CatalogGroup])
	c.discardAtCleanup()
	forEach(c.machines, (*machine).start)
	c.operator = newOperator(c)
	c.operator.initialize()
	c.waitUntilSettled()
	return c
}

// discardAtCleanup frees the cluster when its test ends. A finished test still references its cleanup
// functions, and a parallel test stays reachable until its siblings end, so the function drops its reference.
func (c *cluster) discardAtCleanup() {
	c.t.Cleanup(func() {
		forEach(c.machines, func(m *machine) { m.discardProcess(nil) })
		c = nil
	})
}

func (c *cluster) addMachine(name string, group keyspace.GroupID) *machine {
	m := &machine{cluster: c, name: name, group: group, disk: vfs.NewCrashableMem()}
	c.machines = append(c.machines, m)
	c.groups[group] = append(c.groups[group], m)
	return m
}

func (c *cluster) removeMachine(removed *machine) {
	removed.kill()
	isRemoved := func(m *machine) bool { return m == removed }
	c.machines = slices.DeleteFunc(c.machines, isRemoved)
	c.groups[removed.group] = slices.DeleteFunc(c.groups[removed.group], isRemoved)
}

func getNames(machines []*machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.name)
	}
	return names
}

func forEach(machines []*machine, action func(*machine)) {
	for _, m := range machines {
		action(m)
	}
}

func (c *cluster) trace(format string, arguments ...any) {
	if *isTracing {
		fmt.Printf("time=%s TEST %s\n", c.world.Now(), fmt.Sprintf(format, arguments...))
	}
}

// runUntil runs the world, and the observer after each event. It returns false after timeout.
func (c *cluster) runUntil(condition func() bool, timeout time.Duration) bool {
	return c.world.RunUntil(func() bool {
		if c.afterEvent != nil {
			c.afterEvent()
		}
		c.observer.observe()
		return condition()
	}, timeout)
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(func() bool { return false }, duration) }

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.runUntil(condition, waitTimeout), "seed %d: timeout while waiting for %s", c.seed, description)
}

// pollUntil waits until describeBlocker, which may be slow, returns "".
func (c *cluster) pollUntil(describeBlocker func() string) {
	c.t.Helper()
	for deadline := c.world.Now() + waitTimeout; ; c.runFor(5 * time.Millisecond) {
		blocker := describeBlocker()
		if blocker == "" {
			return
		}
		require.Less(c.t, c.world.Now(), deadline, "seed %d: timeout: %s", c.seed, blocker)
	}
}

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func drawElement[Element any](c *cluster, elements []Element) Element {
	return elements[c.random.IntN(len(elements))]
}

// findLeader returns a running machine that believes it leads group, or nil.
func (c *cluster) findLeader(group keyspace.GroupID) *machine {
	index := slices.IndexFunc(c.groups[group], func(m *machine) bool {
		return m.server != nil && !m.isPaused && m.server.IsLeader()
	})
	if index < 0 {
		return nil
	}
	return c.groups[group][index]
}

func (c *cluster) waitForLeader(group keyspace.GroupID) *machine {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("a leader of group %d", group), func() bool { return c.findLeader(group) != nil })
	return c.findLeader(group)
}

func (c *cluster) getFollowers(group keyspace.GroupID) []*machine {
	leader := c.waitForLeader(group)
	return slices.DeleteFunc(slices.Clone(c.groups[group]), func(m *machine) bool { return m == leader })
}

// findView returns the state of the catalog's leader, or nil.
func (c *cluster) findView() *catalog.View {
	if leader := c.findLeader(keyspace.CatalogGroup); leader != nil {
		return leader.server.(*controller.Controller).View()
	}
	return nil
}

// block holds the frames from each of senders to each of receivers.
func (c *cluster) block(senders, receivers []string) {
	c.trace("block %v to %v", senders, receivers)
	for _, sender := range senders {
		for _, receiver := range receivers {
			c.world.SetBlocked(sender, receiver, true)
		}
	}
}

func (c *cluster) disconnect(side, otherSide []string) {
	c.block(side, otherSide)
	c.block(otherSide, side)
}

// getOtherNames returns the names of the machines that are not among machines.
func (c *cluster) getOtherNames(machines ...*machine) []string {
	return getNames(slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool {
		return slices.Contains(machines, m)
	}))
}

// endFaults heals the network and runs every machine. Clocks stay wrong.
func (c *cluster) endFaults() {
	c.trace("end all faults")
	c.world.Heal()
	c.world.Intercept = nil
	for _, m := range c.machines {
		m.setPaused(false)
		m.start()
		m.process.TaskDelay = nil
		m.lacksAttachmentSpace = false
	}
}
