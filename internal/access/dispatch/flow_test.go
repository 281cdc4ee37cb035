package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// runSlowGroup runs a group that admits nothing during stall, and then 100 operations/s, for 30 s.
// It calls submit every millisecond.
func runSlowGroup(f *fakeCluster, stall time.Duration, submit func(elapsed time.Duration)) {
	tokenCount := 0
	f.refuse = func(keyspace.GroupID, *wire.Operation) wire.Status {
		if tokenCount == 0 {
			return wire.StatusOverloaded
		}
		tokenCount--
		return 0
	}
	for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += time.Millisecond {
		if elapsed%(10*time.Millisecond) == 0 && elapsed >= stall {
			tokenCount = min(tokenCount+1, 3)
		}
		submit(elapsed)
		f.world.RunFor(time.Millisecond)
	}
}

func TestClosedLoopRecoversFromOneFailure(t *testing.T) {
	t.Parallel()
	// Each call waits for inFlightCount percent of its timeout.
	for _, inFlightCount := range []int{56, 64, 80} {
		for _, stall := range []time.Duration{1200 * time.Millisecond, 1700 * time.Millisecond, 12 * time.Second} {
			t.Run(fmt.Sprint(inFlightCount, "/", stall), func(t *testing.T) {
				f := newFakeCluster(t, 1)
				c := f.newConnectedClient()
				runSlowGroup(f, stall, func(time.Duration) {
					for c.pendingCount < inFlightCount {
						c.submitIncrement("hot")
					}
				})
				lateCount := 0
				for _, o := range c.outcomes {
					if o.startTime > stall+12*time.Second {
						require.NoError(t, o.err, "the call of %v", o.startTime)
						lateCount++
					}
				}
				require.Greater(t, lateCount, 500)
			})
		}
	}
}

func TestMostSuccessesOfALastingOverloadAreFast(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	runSlowGroup(f, 0, func(elapsed time.Duration) {
		if elapsed%(5*time.Millisecond) == 0 {
			c.submitIncrement("hot")
		}
	})
	var successCount, slowCount int
	for _, o := range c.outcomes {
		if o.err == nil {
			successCount++
			if o.latency > 250*time.Millisecond {
				slowCount++
			}
		}
	}
	t.Logf("%d of %d successes were slow", slowCount, successCount)
	require.Greater(t, successCount, 2900)
	require.Less(t, slowCount, successCount/4)
}

// After the overload, every call of the backlog is older than its timeout less the round trip.
func TestBacklogOfADistantGroupDrainsAfterAnOverload(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.world.MinLatency = 150 * time.Millisecond
	f.world.MaxLatency = 150 * time.Millisecond
	startTime := f.world.Now()
	f.refuse = func(keyspace.GroupID, *wire.Operation) wire.Status {
		if f.world.Now() < startTime+3*time.Second {
			return wire.StatusOverloaded
		}
		return 0
	}
	for range 2400 {
		c.submitIncrement("hot")
		f.world.RunFor(5 * time.Millisecond)
	}
	f.world.RunFor(2 * time.Second)
	for _, o := range c.outcomes {
		if o.startTime > startTime+9*time.Second {
			require.NoError(t, o.err, "the call of %v", o.startTime)
		}
	}
}

func TestBacklogOfALastingOverloadEndsBeforeItsDeadlines(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	refillTokens := f.limitHotKey()
	sendLoad := func(countPerMillisecond, milliseconds int) {
		for range milliseconds {
			refillTokens()
			for range countPerMillisecond {
				c.submitIncrement("hot")
			}
			f.world.RunFor(time.Millisecond)
		}
	}
	sendLoad(3*capacityPerMillisecond, 2500)
	sendLoad(capacityPerMillisecond/2, 650)
	require.Less(t, c.pendingCount, 20*capacityPerMillisecond)
}
