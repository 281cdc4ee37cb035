package dispatch

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const largeSenderCount = 256

// newDistantClients returns the engines of one of many gateways, with a round trip of about 22 ms.
func newDistantClients(t *testing.T, count int) (*fakeCluster, []*testClient) {
	f := newFakeCluster(t, 1, newRoute("hot", "i", 2, 1))
	f.senderCount = largeSenderCount
	f.world.MinLatency = 10 * time.Millisecond
	f.world.MaxLatency = 12 * time.Millisecond
	clients := f.newSharingClients(count)
	for _, c := range clients {
		require.NoError(t, c.runIncrement("hot").err)
	}
	return f, clients
}

// limitGroups makes groups 1 and 2 read readRate operations a second, serve serviceRate, and shed beyond 20 ms of
// them. Group 1 reads nothing for stall.
func (f *fakeCluster) limitGroups(readRate, serviceRate int, stall time.Duration) {
	const operationSize = 25
	readEndTimes := map[keyspace.GroupID]time.Duration{1: f.world.Now() + stall}
	serviceEndTimes := map[keyspace.GroupID]time.Duration{}
	f.queueFrame = func(group keyspace.GroupID, frame []byte, handle func([]byte)) {
		frame = bytes.Clone(frame)
		readEndTimes[group] = max(readEndTimes[group], f.world.Now())
		if group <= 2 {
			readEndTimes[group] += time.Duration(len(frame)) * time.Second / time.Duration(operationSize*readRate)
		}
		f.world.After(readEndTimes[group]-f.world.Now(), func() { handle(frame) })
	}
	f.refuse = func(group keyspace.GroupID, operation *wire.Operation) wire.Status {
		if group > 2 || !bytes.HasPrefix(operation.Key, []byte("hot")) {
			return 0
		}
		if serviceEndTimes[group] > f.world.Now()+20*time.Millisecond {
			return wire.StatusOverloaded
		}
		serviceEndTimes[group] = max(serviceEndTimes[group], f.world.Now()) + time.Second/time.Duration(serviceRate)
		return 0
	}
}

// cutHotRoute moves its first piece to group 2, and the others to group 3. Each is released after 40 to 80 ms.
func (f *fakeCluster) cutHotRoute(pieceCount int) {
	f.redirectsWithNeighbors = true
	for index := range pieceCount {
		target := keyspace.GroupID(min(2+index, 3))
		piece := newRoute(fmt.Sprintf("hot%02d", index), fmt.Sprintf("hot%02d", index+1), 3, target)
		moving := piece
		moving.SourceGroup = 1
		f.routes = f.routes.Replace(moving)
		f.world.After(time.Duration(40+40*index/pieceCount)*time.Millisecond, func() { f.routes = f.routes.Replace(piece) })
	}
}

// The engines and the groups' rates are 1/16 of a step to 1 million writes a second, which is cut into 40 pieces.
func TestStepOfManyEnginesDoesNotSwampItsSource(t *testing.T) {
	const scale, pieceCount, callsPerMillisecond = 16, 40, 4
	const cutTime, duration = 120 * time.Millisecond, 800 * time.Millisecond
	for _, stall := range []time.Duration{0, 100 * time.Millisecond} {
		f, clients := newDistantClients(t, largeSenderCount/scale)
		f.limitGroups(150_000/scale, 50_000/scale, stall)
		f.offeredCount = 0
		startTime := f.world.Now()
		var hot, background []*outcome
		for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
			if elapsed == cutTime {
				require.True(t, stall > 0 || f.offeredCount > len(hot)/2, "the source has counted %d calls", f.offeredCount)
				f.cutHotRoute(pieceCount)
			}
			for _, c := range clients {
				for range callsPerMillisecond {
					hot = append(hot, c.submitIncrement(fmt.Sprintf("hot%02d%05d", len(hot)*7919%997%pieceCount, len(hot))))
				}
			}
			background = append(background, clients[len(background)%len(clients)].submitIncrement("warm"))
			f.world.RunFor(time.Millisecond)
		}
		var cleanTime, maxBackgroundLatency time.Duration
		for _, c := range clients {
			c.waitForOutcomes()
		}
		for _, o := range hot {
			require.NoError(t, o.err)
			if o.latency > 100*time.Millisecond {
				cleanTime = o.startTime - startTime
			}
		}
		for _, o := range background {
			require.NoError(t, o.err)
			maxBackgroundLatency = max(maxBackgroundLatency, o.latency)
		}
		t.Logf("clean after %s, the source's other route took up to %s", cleanTime, maxBackgroundLatency)
		require.Less(t, cleanTime, 350*time.Millisecond)
		require.Less(t, maxBackgroundLatency, 200*time.Millisecond)
	}
}

func TestSlowStartDoesNotDelayAPipeline(t *testing.T) {
	f, clients := newDistantClients(t, 1)
	var outcomes []*outcome
	for range 3 * maxTaskWork / 2 {
		outcomes = append(outcomes, clients[0].submitIncrement("hot"))
	}
	clients[0].waitForOutcomes()
	for _, o := range outcomes {
		require.Less(t, o.latency, 2*f.world.MaxLatency+maxLinger)
	}
}

func TestSteadyStreamHasOneSlowStart(t *testing.T) {
	f, clients := newDistantClients(t, 1)
	c := clients[0]
	f.world.MinLatency = f.world.MaxLatency
	for end := f.world.Now() + 2*limitMemory + time.Second; f.world.Now() < end; f.world.RunFor(time.Millisecond) {
		c.submitIncrement("hot")
		c.submitIncrement("hot")
	}
	require.Nil(t, c.routes.find([]byte("hot")).queue)
	c.waitForOutcomes()
	for _, o := range c.outcomes[1000:] {
		require.Less(t, o.latency, 2*f.world.MaxLatency+maxLinger)
	}
}

func TestUnansweredCallsDoNotStallASlowStart(t *testing.T) {
	f, clients := newDistantClients(t, 1)
	c := clients[0]
	f.dropResponses = true
	for range minStartLimit + 4 {
		c.submitIncrement("hot")
		f.world.RunFor(time.Millisecond)
	}
	f.world.RunFor(2 * maxLinger)
	f.dropResponses = false
	continuation := c.submitAs(c.defaultCaller.GetContinuation(), newGet("hot1"), time.Second)
	first := c.submitAs(c.defaultCaller, newGet("hot2"), time.Second)
	c.waitForOutcomes()
	require.Less(t, continuation.latency, 2*f.world.MaxLatency+maxLinger)
	require.Greater(t, first.latency, continuation.latency)
	require.Less(t, first.latency, startGrowthInterval+2*f.world.MaxLatency)
}
