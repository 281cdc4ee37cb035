package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// A simulated connection delivers its frames even after a close, so this counts the attempts. With TCP, each one ends
// the one before it.
func TestEntryThatTakesLongOnALinkIsSentOnce(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, entrySize = 10_000, 200_000
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	attemptCount := 0
	g.world.Intercept = func(sent simworld.Frame) simworld.Fate {
		if sent.To != followers[0].getName() || len(sent.Payload) < entrySize {
			return simworld.Fate{}
		}
		attemptCount++
		return simworld.Fate{Delay: getTransferTime(sent, bytesPerSecond), ReportsProgress: true}
	}
	leader.propose(entrySize)
	g.world.RunFor(entrySize / bytesPerSecond * time.Second)
	require.Equal(t, 1, attemptCount)
}

// After a broken connection, Raft repeats its first append at each heartbeat response until that one is answered.
func TestProbingAppendIsNotRepeatedWhileItIsInTransit(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, entrySize = 10_000, 200_000
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	attemptCount := 0
	g.world.Intercept = func(sent simworld.Frame) simworld.Fate {
		if sent.To != followers[0].getName() || len(sent.Payload) < entrySize {
			return simworld.Fate{}
		}
		attemptCount++
		return simworld.Fate{Reset: attemptCount == 1, Delay: getTransferTime(sent, bytesPerSecond), ReportsProgress: true}
	}
	leader.propose(entrySize)
	g.world.RunFor(entrySize / bytesPerSecond * time.Second)
	require.Equal(t, 2, attemptCount)
	g.waitUntilConverged()
}

func TestFollowerIsBehindUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	const entryCount, entrySize = 10, 50_000
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	slow := followers[0]
	var idleTime time.Duration
	g.world.Intercept = func(sent simworld.Frame) simworld.Fate {
		if sent.To != slow.getName() || len(sent.Payload) < entrySize {
			return simworld.Fate{}
		}
		idleTime = max(idleTime, g.world.Now()) + getTransferTime(sent, 2*entrySize)
		return simworld.Fate{Delay: idleTime - g.world.Now(), ReportsProgress: true}
	}
	for range entryCount {
		leader.propose(entrySize)
	}
	g.world.RunFor(1500 * time.Millisecond)
	for ; g.world.Now() < idleTime; g.world.RunFor(100 * time.Millisecond) {
		members := leader.replica.Status().Members
		require.True(t, members[slow.id-1].Suspect)
		require.False(t, members[followers[1].id-1].Suspect)
		require.False(t, followers[1].replica.Status().CanRebuild)
	}
	g.world.RunFor(400 * time.Millisecond)
	require.False(t, leader.replica.Status().Members[slow.id-1].Suspect)
	require.True(t, followers[1].replica.Status().CanRebuild)
}

func TestLagMeterCountsBytesAtOnce(t *testing.T) {
	var meter lagMeter
	meter.recordTick(1, 0, 10, maxLagBytes+1)
	require.False(t, meter.isBehind, "the follower has not responded to this leader yet")
	meter.recordTick(2, 5, 10, maxLagBytes+1)
	require.True(t, meter.isBehind)
	meter.recordTick(3, 10, 10, 0)
	require.False(t, meter.isBehind)
}
