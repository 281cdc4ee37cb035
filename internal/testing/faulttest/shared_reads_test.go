//go:build !race

package faulttest

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// runSharedReadSeeds runs test on clusters that always share entries, in which reader has written
// "old" to movedKey on leader.
func runSharedReadSeeds(t *testing.T, test func(c *cluster, reader *client, leader *machine)) {
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed, readsShareWrites: true})
		reader := c.newClient()
		reader.execute(newPut(movedKey, "old"))
		c.runFor(c.drawDuration(100 * time.Millisecond))
		test(c, reader, c.waitForLeader(sourceGroup))
		c.verify()
		return nil
	})
}

// startSharedRead sends a get of movedKey in one frame with a put, whose entry it then shares.
func (k *client) startSharedRead() *outcome {
	k.start(newPut(formatKey(0), "shares its entry"))
	return k.start(newGet(movedKey))
}

// deposeLeader pauses leader until its group has written "new" to movedKey without it.
func (c *cluster) deposeLeader(leader *machine) {
	leader.setPaused(true)
	c.newClient().execute(newPut(movedKey, "new"))
	require.True(c.t, leader.server.IsLeader())
}

// This shows that the reads of the tests below do share entries: a quorum round needs no sync.
func TestSharedReadWaitsForTheSyncOfItsEntry(t *testing.T) {
	t.Parallel()
	runSharedReadSeeds(t, func(c *cluster, reader *client, _ *machine) {
		forEach(c.groups[sourceGroup], func(m *machine) { m.process.SetStalled("log", true) })
		reader.requireValue(movedKey, "old")
		read := reader.startSharedRead()
		c.runFor(50 * time.Millisecond)
		require.False(c.t, read.isDone)
		forEach(c.groups[sourceGroup], func(m *machine) { m.process.SetStalled("log", false) })
		require.Equal(c.t, "old", string(reader.wait(read).Value))
	})
}

// The seed decides whether the deposed leader's entry is overwritten or abandoned.
func TestDeposedLeaderServesNoStaleSharedRead(t *testing.T) {
	t.Parallel()
	runSharedReadSeeds(t, func(c *cluster, reader *client, deposed *machine) {
		c.disconnect([]string{deposed.name, reader.name}, c.getOtherNames(deposed))
		c.deposeLeader(deposed)
		read := reader.startSharedRead()
		c.runFor(5 * time.Millisecond)
		deposed.setPaused(false)
		c.runFor(drawElement(c, []time.Duration{0, 5 * time.Millisecond, 200 * time.Millisecond, 5 * time.Second}))
		c.endFaults()
		require.Equal(c.t, "new", string(reader.wait(read).Value))
	})
}

// The deposed leader commits an entry with acknowledgements from before its pause. That entry must not
// confirm a read that arrived after it was proposed.
func TestLateAcknowledgementsConfirmNoLaterSharedRead(t *testing.T) {
	t.Parallel()
	runSharedReadSeeds(t, func(c *cluster, reader *client, deposed *machine) {
		followers := getNames(c.getFollowers(sourceGroup))
		c.block(followers, []string{deposed.name})
		c.disconnect([]string{reader.name}, c.getOtherNames(deposed))
		earlierWrite := reader.start(newPut(formatKey(1), "acknowledged late"))
		c.runFor(20 * time.Millisecond)
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			return simworld.Fate{Drop: frame.Kind == transport.KindRaft && frame.To == deposed.name}
		}
		c.deposeLeader(deposed)
		deposed.setPaused(false)
		reads := []*outcome{reader.start(newGet(movedKey))}
		c.runFor(20 * time.Millisecond)
		reads = append(reads, reader.startSharedRead())
		c.runFor(20 * time.Millisecond)

		for _, follower := range followers {
			c.world.SetBlocked(follower, deposed.name, false)
		}
		reader.wait(earlierWrite)
		require.True(c.t, deposed.server.IsLeader(), "the deposed leader has committed the entry itself")
		c.runFor(20 * time.Millisecond)
		c.endFaults()
		for _, read := range reads {
			require.Equal(c.t, "new", string(reader.wait(read).Value))
		}
	})
}

// partitionLeader leaves the leader of m's group with one client. It is paused until the others have
// replaced it, so it then serves that client for several ticks as a deposed leader.
func (f *faultInjector) partitionLeader(m *machine) {
	leader := f.findLeader(m.group)
	if leader == nil {
		return
	}
	side := []string{leader.name, drawElement(f.cluster, f.clients).name}
	otherSide := f.getOtherNames(leader)
	for _, k := range f.clients {
		if !slices.Contains(side, k.name) {
			otherSide = append(otherSide, k.name)
		}
	}
	f.disconnect(side, otherSide)
	leader.setPaused(true)
	f.runFor(time.Second)
	leader.setPaused(false)
}

// TestSharedReadsUnderRandomFaults has clients that send each get in one frame with a put, and do not
// wait for the replies.
func TestSharedReadsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{
			seed: seed, logLimits: tinyLogLimits, readsShareWrites: true, scrubInterval: shortScrubInterval,
		})
		counts := map[string]int{"successful gets": 0, "partitioned leaders": 0}
		for range 3 {
			k := c.newClient()
			var sendPair func()
			sendPair = func() {
				if k.isStopped {
					return
				}
				timeout := 100*time.Millisecond + c.drawDuration(500*time.Millisecond)
				k.submit(newPut(formatKey(c.random.IntN(randomKeyCount)), fmt.Sprint(c.random.Uint32())), timeout, nil)
				k.submit(newGet(formatKey(c.random.IntN(randomKeyCount))), timeout, func(read *outcome) {
					if read.err == nil {
						counts["successful gets"]++
					}
				})
				c.world.After(c.drawDuration(60*time.Millisecond), sendPair)
			}
			sendPair()
		}
		available := maps.Clone(faults)
		for index := range len(faults) / 4 { // Most seeds then have it in their subset.
			available[fmt.Sprint("partition the leader ", index)] = func(f *faultInjector, m *machine) {
				counts["partitioned leaders"]++
				f.partitionLeader(m)
			}
		}
		c.injectRandomFaults(newRandom(^seed), available)
		c.verify()
		return counts
	})
}
