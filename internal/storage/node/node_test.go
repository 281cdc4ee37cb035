package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestOnlyARestartOfMostVotersWaitsForTheCatalog(t *testing.T) {
	c := startCluster(t, nil)
	require.Equal(t, 5, c.increment(5))
	c.catalog.Kill()
	for index, m := range c.machines[:3] {
		c.kill(m)
		c.start(m)
		c.waitUntilReady(m)
		require.Equal(t, 6+index, c.increment(1))
	}

	for _, m := range c.machines {
		c.kill(m)
	}
	for _, m := range c.machines {
		c.start(m)
	}
	require.False(t, c.world.RunUntil(func() bool { return c.getLeader() != nil }, 10*time.Second))
	require.False(t, c.machines[3].node.Ready(), "only the catalog can say that a node is a spare")
	c.startCatalog()
	require.Equal(t, 9, c.increment(1))
}

func TestWipedNodeRejoins(t *testing.T) {
	c := startCluster(t, nil)
	c.increment(5)
	wiped := c.getLeader()
	c.kill(wiped)
	wiped.disk = vfs.NewCrashableMem()
	c.start(wiped)
	require.False(t, wiped.node.Ready())
	c.waitUntilReady(wiped)

	c.kill(c.machines[(slices.Index(c.machines, wiped)+1)%3])
	require.Equal(t, 6, c.increment(1), "the quorum includes the wiped node")
}

func TestWipedGroupIsNeverCreatedAgain(t *testing.T) {
	c := startCluster(t, nil)
	for _, m := range c.machines[:3] {
		c.kill(m)
	}
	for _, m := range c.machines[:3] {
		m.disk = vfs.NewCrashableMem()
		c.start(m)
	}
	require.False(t, c.world.RunUntil(func() bool { return c.getLeader() != nil }, waitTimeout))
	require.EqualValues(t, 1, c.getMetric(c.machines[0], "is_suspect"))
}

func TestRemovedReplicaBecomesASpareAndCanReturn(t *testing.T) {
	c := startCluster(t, nil)
	c.increment(5)
	incoming := c.machines[3]
	outgoing := c.getLeader()
	for replicaID := uint64(4); replicaID <= 5; replicaID++ {
		index := slices.IndexFunc(c.members, func(member *pb.Member) bool { return member.GetName() == outgoing.name })
		c.members = slices.Clone(c.members)
		c.members[index] = incoming.getMember(replicaID)
		c.waitUntil(func() bool { return outgoing.node.Ownership() == nil && outgoing.node.Ready() })
		names, err := outgoing.disk.List("/data")
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"LOCK", "identity.json"}, names)

		c.waitUntil(func() bool { return incoming.node.Ownership() != nil && incoming.node.Ready() })
		c.world.RunFor(3 * time.Second)
		require.EqualValues(t, replicaID+2, c.increment(1))
		incoming, outgoing = outgoing, incoming
	}
}

func TestFailedReplicaRestarts(t *testing.T) {
	var failures []error
	c := startCluster(t, func(config *Config) { config.OnFailure = func(err error) { failures = append(failures, err) } })
	c.increment(5)
	m := c.getLeader()
	failed := m.node.process.GetRunningReplica()
	injected := errors.New("injected")
	failed.HandleFailure(injected)
	failed.HandleFailure(injected)
	c.waitUntil(func() bool { return m.node.process.GetRunningReplica() != failed && m.node.Ready() })
	require.Equal(t, []error{injected}, failures)
	require.Equal(t, 6, c.increment(1))
}

func TestShutdownFailsNoOperation(t *testing.T) {
	c := startCluster(t, nil)
	total := 0
	for range 3 {
		m := c.getLeader()
		isDone := false
		c.world.After(100*time.Millisecond, func() {
			m.node.Shutdown(func() {
				isDone = true
				m.process.Kill()
			})
		})
		result := c.offerLoad(2, 500*time.Millisecond)
		c.world.RunFor(time.Second)
		require.True(t, isDone)
		require.Equal(t, 1000, result.succeededCount)
		require.Less(t, result.maxLatency, 100*time.Millisecond, "no operation waited for an election timeout")
		total += result.succeededCount

		c.start(m)
		c.waitUntilReady(m)
	}
	require.Equal(t, total, c.increment(0))
}

func TestOverloadKeepsGoodputAndLeader(t *testing.T) {
	const capacity, incrementCost = 3000, 0.76
	c := startCluster(t, func(config *Config) { config.CapacityLimit = capacity })
	m := c.getLeader()
	term := c.getMetric(m, "term")
	overload := c.offerLoad(20, 3*time.Second)
	require.Greater(t, float64(overload.succeededCount)*incrementCost, 0.9*3*capacity)
	require.Positive(t, c.getMetric(m, "refused_operations_total"))
	const windowCount = 20
	var meanLoad float64
	for _, window := range c.getWindows()[len(c.getWindows())-windowCount:] {
		meanLoad += window.GetOfferedLoad() / windowCount
		require.LessOrEqual(t, window.GetCapacity(), float64(capacity))
	}
	require.InEpsilon(t, 20_000*incrementCost, meanLoad, 0.05, "shed and held-back load counts, once")

	c.offerLoad(2, 2*time.Second)
	after := c.offerLoad(2, time.Second)
	c.world.RunFor(time.Second)
	require.Zero(t, after.failedCount)
	require.Less(t, after.maxLatency, 50*time.Millisecond)
	require.Equal(t, term, c.getMetric(m, "term"))
}

func (c *cluster) getWindows() (windows []*pb.LoadWindow) {
	for _, report := range c.reports {
		windows = append(windows, report.GetWindows()...)
	}
	return windows
}

func TestWindowsAreInOrderAndFenced(t *testing.T) {
	c := startCluster(t, nil)
	c.world.RunFor(2 * time.Second)
	c.schedulerTerm = 2
	c.world.RunFor(2 * time.Second)
	windows := c.getWindows()
	for index, window := range windows {
		require.EqualValues(t, index+1, window.GetSequence())
	}
	require.EqualValues(t, 1, windows[0].GetSchedulerTerm())
	require.EqualValues(t, 2, windows[len(windows)-1].GetSchedulerTerm())
	require.Len(t, c.reports[len(c.reports)-1].GetReplicas(), 3)
}

// A leader that wakes from a pause still believes that it leads, and can reach the catalog.
func TestDeposedLeaderReportsNoWindow(t *testing.T) {
	c := startCluster(t, nil)
	deposed := c.getLeader()
	deposedTerm := uint64(c.getMetric(deposed, "term"))
	c.world.RunFor(2 * time.Second)
	for _, m := range c.machines {
		c.world.SetBlocked(m.name, deposed.name, true)
	}
	c.world.RunFor(10 * time.Millisecond)
	deposed.process.Pause()
	c.world.RunFor(3 * time.Second)
	c.reports = nil
	deposed.process.Resume()
	c.world.RunFor(3 * time.Second)

	require.NotEmpty(t, c.getWindows())
	for _, window := range c.getWindows() {
		require.Greater(t, window.GetGroupTerm(), deposedTerm)
	}
}

func TestInvalidConfigIsRefused(t *testing.T) {
	valid := Config{
		Config: serverconfig.Config{
			Name: "node", Directory: "/data", ListenAddress: "node:1", Endpoints: []string{catalogAddress},
		},
	}
	for errorText, change := range map[string]func(*Config){
		"must not be empty": func(config *Config) { config.Name = "" },
		"endpoint":          func(config *Config) { config.Endpoints = nil },
		"below the minimum": func(config *Config) { config.MemoryBudget = 1 },
		"negative":          func(config *Config) { config.CapacityLimit = -1 },
	} {
		config := valid
		change(&config)
		_, err := Start(config)
		require.ErrorContains(t, err, errorText)
	}
}
