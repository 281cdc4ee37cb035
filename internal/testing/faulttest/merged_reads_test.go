//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const hotKeyCount = 2

func formatHotKey(index int) string { return formatKey(index * randomKeyCount / hotKeyCount) }

// startHotWriter writes a new value to a hot key every few milliseconds.
func (k *client) startHotWriter() {
	c := k.cluster
	k.startWorkers(1, 20*time.Millisecond, time.Second, func() wire.Operation {
		return newPut(formatHotKey(c.random.IntN(hotKeyCount)), fmt.Sprint(c.random.Uint32()))
	})
}

// startHotReads sends bursts of equal gets or scans at intervals around a round trip, and does not wait for them.
func (k *client) startHotReads() {
	c := k.cluster
	var sendBurst func()
	sendBurst = func() {
		if k.isStopped {
			return
		}
		read := newGet(formatHotKey(c.random.IntN(hotKeyCount)))
		if c.random.IntN(4) == 0 {
			read = wire.Operation{Opcode: wire.OpScan, Key: read.Key, Options: wire.Options{Limit: 2}}
		}
		for index := range 1 + c.random.IntN(12) {
			timeout := 20*time.Millisecond + c.drawDuration(time.Second)
			c.world.After(c.drawDuration(time.Duration(index)*time.Millisecond/2+1), func() {
				if !k.isStopped {
					k.submit(read, timeout, nil)
				}
			})
		}
		c.world.After(c.drawDuration(80*time.Millisecond), sendBurst)
	}
	sendBurst()
}

// delayReplies lets writes be acknowledged between the execution of a read by one of readers and its result.
func (c *cluster) delayReplies(readers ...string) {
	c.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
		if slices.Contains(readers, frame.To) && frame.Kind == transport.KindData {
			fate.Delay = 10 * time.Millisecond
		}
		return fate
	}
}

func TestMergedReadsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed})
		g := c.startGateways(1)[0]
		c.newClient().startHotWriter()
		direct := c.newClient()
		direct.startHotReads()
		for range 2 {
			c.newRelayClient(relay.ClientConfig{Gateway: g.name}, 0).startHotReads()
		}
		c.delayReplies(direct.name, g.name)
		c.runFor(2 * time.Second)
		c.world.Intercept = nil
		c.injectRandomFaults(newRandom(^seed), faults)
		c.verify()
		return map[string]int{
			"merged direct reads":  int(direct.engine.Counters().MergedReads),
			"merged relayed reads": int(g.engine.Counters().MergedReads),
		}
	})
}

func TestReadsOfSeveralEnginesUnderRandomFaults(t *testing.T) {
	const engineCount, valueSize = 3, 1 << 10
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed})
		g := &gateway{cluster: c, name: "gateway-0", extraEngineCount: engineCount - 1}
		g.start()
		c.runFor(50 * time.Millisecond)
		c.newClient().startWorkers(1, 20*time.Millisecond, time.Second, func() wire.Operation {
			return newPut(formatHotKey(c.random.IntN(hotKeyCount)), fmt.Sprintf("%0*d", valueSize, c.random.Uint32()))
		})
		for range engineCount {
			c.newRelayClient(relay.ClientConfig{Gateway: g.name}, 0).startHotReads()
		}
		c.delayReplies(g.name)
		c.runFor(2 * time.Second)
		c.world.Intercept = nil
		c.injectRandomFaults(newRandom(^seed), faults)
		c.verify()
		return map[string]int{"delegated reads": int(g.engine.Counters().DelegatedReads)}
	})
}

// singleFlightSubmitter merges reads wrongly: a read joins an equal one that may have been sent.
type singleFlightSubmitter struct {
	dispatch.Submitter
	waiters map[string][]dispatch.Callback
}

func (s *singleFlightSubmitter) Submit(
	operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, _ uint64,
) error {
	encoded := string(operation.Append(nil))
	s.waiters[encoded] = append(s.waiters[encoded], callback)
	if len(s.waiters[encoded]) > 1 {
		return nil
	}
	return s.Submitter.Submit(operation, deadline, func(_ uint64, result *wire.Result, err error) {
		waiters := s.waiters[encoded]
		delete(s.waiters, encoded)
		for _, waiter := range waiters {
			waiter(0, result, err)
		}
	}, 0)
}

func TestCheckerFindsAReadThatJoinsASentRequest(t *testing.T) {
	t.Parallel()
	for _, joinsSentRequests := range []bool{false, true} {
		c := startCluster(t, clusterOptions{seed: 1})
		c.newClient().startHotWriter()
		reader := c.newClient()
		if joinsSentRequests {
			reader.submitter = &singleFlightSubmitter{reader.engine, map[string][]dispatch.Callback{}}
		}
		reader.startWorkers(4, 10*time.Millisecond, time.Second, func() wire.Operation { return newGet(formatHotKey(0)) })
		c.delayReplies(reader.name)
		c.runFor(2 * time.Second)
		for _, k := range c.clients {
			k.stopWorkers()
		}
		err := c.history.Check().Err()
		if joinsSentRequests {
			require.ErrorContains(t, err, "no linearization")
		} else {
			require.NoError(t, err)
		}
	}
}
