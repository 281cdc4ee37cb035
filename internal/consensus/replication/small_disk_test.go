package replication

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// measureLogFiles returns the total size of the log's files.
func (n *testNode) measureLogFiles() (size int64) {
	names, err := n.fs.List(logDirectory)
	require.NoError(n.group.t, err)
	for _, name := range names {
		info, err := n.fs.Stat(n.fs.PathJoin(logDirectory, name))
		require.NoError(n.group.t, err)
		size += info.Size()
	}
	return size
}

func TestCheckpointedLogTakesLittleOfASmallDisk(t *testing.T) {
	t.Parallel()
	const diskBytes = 1 << 20
	g := newStoppedGroup(t, 1, 3, Limits{CheckpointBytes: smallLimits.CheckpointBytes})
	for _, node := range g.nodes {
		node.totalBytes = diskBytes
		node.start()
	}
	g.waitUntilConverged()
	g.commitBytes(diskBytes)
	for _, node := range g.nodes {
		require.Less(t, node.measureLogFiles(), int64(diskBytes/20))
	}
}

func TestLowDiskKeepsOneFreeLogFile(t *testing.T) {
	limits := smallLimits
	limits.CheckpointBytes = 128 << 10
	g := newGroup(t, 1, 3, limits)
	_, followers := g.getRoles()
	follower := followers[0]
	for follower.replica.Status().FirstIndex == 1 {
		g.commitBytes(1)
	}
	require.Greater(t, follower.measureLogFiles(), 10*limits.SegmentBytes)
	follower.isDiskImpaired = true
	g.world.RunFor(time.Second)
	require.Less(t, follower.measureLogFiles(), 5*limits.SegmentBytes)
	follower.cutPower()
	follower.start()
	g.commitBytes(4 * limits.SegmentBytes)
	g.waitUntilConverged()
	require.Zero(t, follower.replica.Status().InstalledSnapshotCount)
}

func (n *testNode) setDiskExhausted(isExhausted bool) {
	n.isDiskImpaired = isExhausted
	n.isDiskExhausted = isExhausted
}

// eraseState does what the caller does after ErrStateFillsDisk.
func (n *testNode) eraseState() {
	require.ErrorIs(n.group.t, n.failure, ErrStateFillsDisk)
	n.setDiskExhausted(false)
	n.restartWith(disk{fs: n.fs})
}

// newErasableGroup returns a group whose state fits on each disk.
func newErasableGroup(t *testing.T, seed uint64, size int) *testGroup {
	g := newGroup(t, seed, size, smallLimits)
	for _, node := range g.nodes {
		node.stateBytes = 1 << 20
		node.maxStateBytes = 2 << 20
	}
	g.commitBytes(2 * smallLimits.CheckpointBytes)
	return g
}

func TestExhaustedFollowerStoresEntriesOnlyIfItsGroupNeedsThat(t *testing.T) {
	for name, requireFollower := range map[string]func(other *testNode){
		"the other follower stops":          (*testNode).kill,
		"the other follower has a low disk": func(other *testNode) { other.isDiskImpaired = true },
		"the other follower is exhausted":   func(other *testNode) { other.setDiskExhausted(true) },
	} {
		g := newGroup(t, 1, 3, Limits{})
		leader, followers := g.getRoles()
		followers[0].setDiskExhausted(true)
		leader.propose(maxExhaustedBytes)
		g.world.RunFor(time.Second)
		lastIndex := followers[0].replica.Status().LastIndex
		g.commitMany(10)
		g.world.RunFor(time.Second)
		require.Equal(t, lastIndex, followers[0].replica.Status().LastIndex, name)
		require.True(t, followers[0].replica.Status().Stalled, name)
		require.Less(t, g.measureOutage(func() { requireFollower(followers[1]) }), time.Second, name)
		g.waitUntilConverged()
	}
}

func TestFullFollowerErasesOnlyAnObsoleteStateForOneThatFits(t *testing.T) {
	g := newErasableGroup(t, 1, 3)
	g.waitUntilConverged()
	leader, followers := g.getRoles()
	full := followers[0]
	requireRunning := func(reason string) {
		g.world.RunFor(40 * time.Second)
		require.NoError(t, full.failure, reason)
	}
	full.setDiskExhausted(true)
	full.replica.health.exhaustedBytes = maxExhaustedBytes
	requireRunning("the others have committed nothing without it")
	leader.stateBytes = 4 << 20
	g.world.RunFor(2 * time.Second)
	g.commit()
	requireRunning("the state does not fit")
	followers[1].isDiskImpaired = true
	g.world.RunFor(time.Second)
	full.isDiskFull = true
	leader.stateBytes = 1 << 20
	g.commit()
	requireRunning("the group needs it")
	followers[1].isDiskImpaired = false
	g.waitUntil("the follower stops", 5*time.Second, func() bool { return full.failure != nil })
	full.isDiskFull = false
	full.eraseState()
	g.waitUntilConverged()
}

// At each erasure, a quorum of the other replicas must have stored more than the erased one.
func TestErasureUnderRandomFaultsLosesNoEntry(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	erasureCount := 0
	for seed := range uint64(4) {
		g := newErasableGroup(t, seed, 3+2*int(seed%2))
		random := rand.New(rand.NewPCG(seed, 0))
		for step := range 600 {
			switch node := g.nodes[random.IntN(len(g.nodes))]; random.IntN(80) {
			case 0:
				node.setDiskExhausted(true)
				node.replica.health.exhaustedBytes = maxExhaustedBytes
			case 1:
				node.setDiskExhausted(false)
			case 2:
				node.cutPower()
				node.start()
			case 3, 4:
				node.setIsolated(true)
			}
			if leader := g.findLeader(); leader != nil {
				leader.propose(16)
			}
			g.world.RunFor(500 * time.Millisecond)
			for _, node := range g.nodes {
				if step%10 == 9 {
					node.setIsolated(false)
				}
				if node.failure == nil {
					continue
				}
				holderCount := 0
				for _, other := range g.nodes {
					if other.replica.storage.LastIndex() > node.replica.storage.LastIndex() {
						holderCount++
					}
				}
				require.Greater(t, holderCount, len(g.nodes)/2, "seed %d", seed)
				erasureCount++
				node.eraseState()
			}
		}
		for _, node := range g.nodes {
			node.setDiskExhausted(false)
		}
		g.waitUntilConverged()
	}
	require.GreaterOrEqual(t, erasureCount, 5)
}

func TestSnapshotThatDoesNotFitIsRetriedWithBackoff(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	g.commitMany(300)
	g.world.RunFor(time.Second)
	_, followers := g.getRoles()
	full := followers[0]
	full.restartWith(newDisk())
	full.machine.lacksSnapshotSpace = true
	g.world.RunFor(time.Minute)
	require.Positive(t, full.machine.failedSnapshotCount)
	require.Less(t, full.machine.failedSnapshotCount, 20)
	full.machine.lacksSnapshotSpace = false
	g.waitUntil("it has caught up", 8*time.Second, func() bool { return !full.replica.Status().Suspect })
}

func TestLeaderThatCannotDeleteHandsOverOnlyIfAQuorumCan(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	for _, node := range []*testNode{followers[0], followers[1], leader} {
		node.setDiskExhausted(true)
		node.delaysDeletes = true
		g.world.RunFor(3 * time.Second)
	}
	current, _ := g.getRoles()
	require.Equal(t, leader.id, current.id)
	for index, follower := range followers {
		follower.isDiskExhausted = false // Its disk stays low.
		follower.delaysDeletes = false
		g.world.RunFor(3 * time.Second)
		current, _ = g.getRoles()
		require.Equal(t, index == 1, current != leader, "%d followers accept deletes", index+1)
	}
}
