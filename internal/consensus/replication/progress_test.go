package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const maxPacketSize = 1400

func getTransferTime(sent simworld.Frame, bytesPerSecond int) time.Duration {
	return time.Duration(len(sent.Payload)) * time.Second / time.Duration(bytesPerSecond)
}

// checkHandover runs runLoad repeatedly for up to 15 s, until another replica than leader leads.
func (g *testGroup) checkHandover(leader *testNode, runLoad func()) error {
	for deadline := g.world.Now() + 15*time.Second; g.world.Now() < deadline; runLoad() {
		if current := g.findLeader(); current != nil && current != leader {
			return nil
		}
	}
	return errors.New("the same replica leads after 15 s")
}

// The leader's port drops each full packet, so TCP never delivers its frame or those behind it. Heartbeats pass.
func TestLeaderThatLosesLargePacketsIsReplaced(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	g.world.Intercept = func(sent simworld.Frame) simworld.Fate {
		if len(sent.Payload) > maxPacketSize && (sent.From == leader.getName() || sent.To == leader.getName()) {
			return simworld.Fate{Delay: time.Hour}
		}
		return simworld.Fate{}
	}
	violation := g.checkHandover(leader, func() {
		leader.propose(2 * maxPacketSize)
		g.world.RunFor(100 * time.Millisecond)
	})
	require.NoError(t, violation)
	g.commit()
}

// Only the leader's link is slow. Its switch queues up to maxQueueDelay, and further entries wait in their sockets.
func TestLeaderWhoseSlowLinkIsSaturatedHandsOver(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, maxQueueDelay = 1_250_000, 120 * time.Millisecond
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	g.world.RunFor(time.Second)
	var idleTime time.Duration
	g.world.Intercept = func(sent simworld.Frame) simworld.Fate {
		if sent.From != leader.getName() {
			return simworld.Fate{}
		}
		idleTime = max(idleTime, g.world.Now()) + getTransferTime(sent, bytesPerSecond)
		delay := idleTime - g.world.Now()
		if len(sent.Payload) <= maxPacketSize {
			delay = min(delay, maxQueueDelay)
		}
		return simworld.Fate{Delay: delay, ReportsProgress: true}
	}
	writes := make([]*testWrite, 16)
	violation := g.checkHandover(leader, func() {
		for index, write := range writes {
			if write == nil || write.isDone {
				writes[index] = leader.propose(100_000)
			}
			g.world.RunFor(30 * time.Millisecond)
		}
	})
	require.NoError(t, violation)
	g.commit()
}

// countLeaderChanges keeps writeCount writes of size in flight for duration, and calls handleStep every 50 ms.
func (g *testGroup) countLeaderChanges(duration time.Duration, writeCount, size int, handleStep func()) (count int) {
	writes := make([]*testWrite, writeCount)
	previous := g.findLeader()
	for endTime := g.world.Now() + duration; g.world.Now() < endTime; g.world.RunFor(50 * time.Millisecond) {
		handleStep()
		leader := g.findLeader()
		if leader == nil {
			continue
		}
		if leader != previous {
			count++
			previous = leader
		}
		for index, write := range writes {
			if write == nil || write.isDone {
				writes[index] = leader.propose(size)
			}
		}
	}
	return count
}

// One follower receives an uncommitted entry just before the election, and so refuses its vote to the other.
func TestForcedTransferToTheShorterLogElectsTheOtherFollower(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		g := newGroup(t, 1, 3, Limits{})
		leader, followers := g.getRoles()
		ahead := followers[index].replica
		var firstAppend *raftpb.Message
		g.interceptFrames(func(f *frame) simworld.Fate {
			switch {
			case f.message.GetType() == raftpb.MsgTimeoutNow:
				ahead.submit(func() { ahead.raft.StepPeerMessage(firstAppend) })
				return simworld.Fate{Delay: 10 * time.Millisecond}
			case f.from == leader.id && f.message.GetType() == raftpb.MsgApp:
				if f.to == ahead.id && firstAppend == nil && len(f.message.GetEntries()) > 0 {
					firstAppend = f.message
				}
				return simworld.Fate{Delay: time.Hour}
			}
			return simworld.Fate{Drop: f.to == leader.id && f.message.GetType() == raftpb.MsgAppResp}
		})
		leader.propose(2 * maxPacketSize)
		g.waitUntil("the longer log leads", 3*time.Second, func() bool { return g.findLeader() == followers[index] })
	}
}

func TestLeaderWhoseReadsAreLateHandsOver(t *testing.T) {
	t.Parallel()
	delayReads := func(delay time.Duration) func(*testNode) {
		return func(node *testNode) { node.readProgress.OldestStartTime = node.process.Monotonic() - delay }
	}
	// withDiskReads adds a rate of disk reads. A step takes 50 ms.
	withDiskReads := func(readsPerSecond uint64, updateProgress func(*testNode)) func(*testNode) {
		return func(node *testNode) {
			updateProgress(node)
			node.readProgress.DiskReadCount += readsPerSecond / 20
		}
	}
	failRead := func(node *testNode) { node.readProgress.FailureCount++ }
	blockRead := func(node *testNode) { node.readProgress.OldestStartTime = time.Nanosecond }
	for name, test := range map[string]struct {
		updateProgress func(*testNode)
		// firstCount is the changes if only the first leader is affected, and anyCount if each one is.
		firstCount, anyCount int
	}{
		"reads take 100 ms": {delayReads(100 * time.Millisecond), 0, 0},
		"reads take 1 s":    {delayReads(time.Second), 1, 1},
		"reads fail":        {failRead, 1, 2},
		"a read never ends": {blockRead, 1, 2},

		"reads take 1 s on a slow disk":    {withDiskReads(1000, delayReads(time.Second)), 1, 1},
		"reads take 1 s on a fast disk":    {withDiskReads(3000, delayReads(time.Second)), 0, 0},
		"reads fail on a fast disk":        {withDiskReads(3000, failRead), 1, 2},
		"a read never ends on a fast disk": {withDiskReads(3000, blockRead), 1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for isAnyAffected, expectedCount := range map[bool]int{false: test.firstCount, true: test.anyCount} {
				g := newGroup(t, 1, 3, Limits{})
				g.world.RunFor(2 * time.Second)
				first := g.findLeader()
				count := g.countLeaderChanges(minAvoidanceTicks*timing.RaftTick, 0, 0, func() {
					if leader := g.findLeader(); leader == first || isAnyAffected && leader != nil {
						test.updateProgress(leader)
					}
				})
				require.Equal(t, expectedCount, count, "any leader is affected: %t", isAnyAffected)
			}
		})
	}
}

func TestLeaderThatAppliesSlowerThanItsFollowersHandsOver(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	leader.process.TaskDelay = func(executorName string) time.Duration {
		if executorName == "apply" {
			return 500 * time.Millisecond
		}
		return 0
	}
	require.Equal(t, 1, g.countLeaderChanges(10*time.Second, 4, 1, func() {}))
}
