package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// delegationTest is a group of three whose snapshot takes at least five seconds.
type delegationTest struct {
	*testGroup
	leader, delegate, receiver *testNode
	// senderIDs has one for each snapshot that has begun.
	senderIDs []uint64
}

func newDelegationTest(t *testing.T) *delegationTest {
	const stateBytes = 50_000
	limits := smallLimits
	limits.SnapshotBytesPerSecond = stateBytes / 5
	d := &delegationTest{testGroup: newGroup(t, 1, 3, limits)}
	d.canDelegateSnapshots = true
	leader, followers := d.getRoles()
	d.leader = leader
	d.delegate = followers[0]
	d.receiver = followers[1]
	for _, node := range d.nodes {
		node.stateBytes = stateBytes
	}
	leader.propose(stateBytes)
	d.commitMany(10)
	d.world.RunFor(2 * time.Second)
	d.interceptFrames(func(f *frame) simworld.Fate {
		if f.chunk.GetIndex() != 0 {
			d.senderIDs = append(d.senderIDs, f.from)
		}
		return simworld.Fate{}
	})
	return d
}

func (d *delegationTest) startRebuild() {
	d.receiver.restartWith(newDisk())
	d.waitUntil("the copy starts", 2*time.Second, func() bool { return d.receiver.replica.receiver.incoming != nil })
}

func (d *delegationTest) requireSenders(expected ...*testNode) {
	d.waitUntilConverged()
	d.world.RunFor(2 * delegationTicks * timing.RaftTick)
	var expectedIDs []uint64
	for _, node := range expected {
		expectedIDs = append(expectedIDs, node.id)
	}
	require.Equal(d.t, expectedIDs, d.senderIDs)
	require.EqualValues(d.t, 1, d.receiver.replica.counters.InstalledSnapshotCount)
	for _, node := range d.nodes {
		require.Zero(d.t, node.machine.openCount)
	}
}

func TestFollowerSendsTheSnapshotWhileTheLogAdvances(t *testing.T) {
	d := newDelegationTest(t)
	d.startRebuild()
	for range 40 {
		d.commitMany(10)
		d.world.RunFor(timing.RaftTick)
	}
	require.Greater(t, d.leader.checkpoint.Position.Index, d.receiver.replica.Status().LastIndex+300)
	d.requireSenders(d.delegate)
}

func TestFollowerSendsNoCheckpointFromBeforeTheLeadersLog(t *testing.T) {
	d := newDelegationTest(t)
	d.delegate.replica.config.Limits.CheckpointBytes = 1 << 30
	d.commitMany(30)
	d.leader.machine.RequestCheckpoint()
	d.world.RunFor(time.Second)
	require.Less(t, d.delegate.checkpoint.Position.Index, d.leader.replica.storage.base.Index)
	d.startRebuild()
	d.requireSenders(d.delegate)
}

func TestFollowersSnapshotContinuesWhenItBecomesTheLeader(t *testing.T) {
	d := newDelegationTest(t)
	d.startRebuild()
	d.leader.replica.TransferLeadership(d.delegate.id)
	d.waitUntil("the transfer", time.Second, d.delegate.replica.isLeader)
	d.commitMany(100)
	d.requireSenders(d.delegate)
}

func TestLeaderSendsTheSnapshotThatAFollowerCannot(t *testing.T) {
	t.Run("broken link", func(t *testing.T) {
		d := newDelegationTest(t)
		d.startRebuild()
		d.delegate.setDisconnected(d.receiver, true)
		d.requireSenders(d.delegate, d.leader)
	})
	t.Run("outvoted during the copy", func(t *testing.T) {
		d := newDelegationTest(t)
		d.startRebuild()
		d.delegate.replica.Disqualify()
		d.waitUntil("the rebuild", settleTimeout, func() bool {
			return d.receiver.replica.counters.InstalledSnapshotCount == 1
		})
		require.Equal(t, []uint64{d.delegate.id, d.leader.id}, d.senderIDs)
	})
	t.Run("low disk", func(t *testing.T) {
		d := newDelegationTest(t)
		d.delegate.isDiskImpaired = true
		d.startRebuild()
		d.requireSenders(d.leader)
	})
	t.Run("previous release", func(t *testing.T) {
		d := newDelegationTest(t)
		d.canDelegateSnapshots = false
		d.startRebuild()
		d.requireSenders(d.leader)
	})
}
