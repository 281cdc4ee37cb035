//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// setSweepsStalled stops or resumes the exports of intervals on the running replicas. Fetches continue.
func (c *cluster) setSweepsStalled(isStalled bool) {
	for _, m := range c.machines {
		if m.server != nil {
			m.process.SetStalled("export", isStalled)
		}
	}
}

// countOrigins returns the number of older copies that the leader of group needs for key.
func (c *cluster) countOrigins(group keyspace.GroupID, key string) int {
	leader := c.findLeader(group)
	if leader == nil {
		return 0
	}
	spanState := leader.getOwnership().Find([]byte(key))
	if !spanState.HasOrigin() || spanState.Imported.Contains([]byte(key)) {
		return 0
	}
	return 1 + c.countOrigins(spanState.Origin.SourceGroup, key)
}

// A span moves through three groups before the first of them has imported it. Clients and a backup see every
// group's writes, and all older copies are deleted in the end.
func TestMovingSpanIsCutAndMovesOn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 4})
	c.loadBulkData(stepKeyCount, 512<<10)
	checker := c.startCutWorkload()
	client := c.newClient()
	client.startWorkers(4, 15*time.Millisecond, waitTimeout/2, c.newMixedOperations(stepKeyCount-4))
	lastKey := formatKey(stepKeyCount - 1)
	for group := keyspace.GroupID(2); group <= 4; group++ {
		client.execute(newIncrement(lastKey))
		c.operator.commitChange(newSplit(newCut(formatKey(int(group)), group)))
		c.waitUntil("the acquisition", func() bool { return c.countOrigins(group, lastKey) == int(group)-1 })
	}
	c.setSweepsStalled(true)
	client.execute(newIncrement(lastKey))
	client.requireValue(lastKey, "4")
	require.Len(t, client.execute(newGet(lastKey+"/bulk")).Value, 512<<10)
	b := c.waitForBackup(c.startBackup(nil))
	require.Equal(t, 3, c.countOrigins(4, lastKey))
	require.NoError(t, checker.check(b))
	require.Equal(t, "4", b.values[lastKey])
	require.Equal(t, stepKeyCount, b.countBulkKeys())
	c.setSweepsStalled(false)
	checker.isStopped = true
	c.waitUntil("the writes", func() bool { return checker.pendingCount == 0 })
	c.verify()
	require.Equal(t, 3, c.observer.countHandoffs(pb.HandoffReport_DELETED))
	require.Empty(t, client.failures)
}

func TestCutsOfMovingSpansUnderRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		options := clusterOptions{seed: seed, groupCount: 4, logLimits: tinyLogLimits, scrubInterval: shortScrubInterval}
		c := startCluster(t, options)
		c.loadBulkData(randomKeyCount, 32<<10)
		for range 2 {
			c.newClient().startWorkers(2, 50*time.Millisecond, 2*time.Second, c.newMixedOperations(randomKeyCount))
		}
		events := map[string]int{"cuts during an import": 0, "releases before the end of an import": 0}
		isStopped := false
		var cutImportingSpan func()
		cutImportingSpan = func() {
			if isStopped {
				return
			}
			for _, m := range c.machines {
				events["releases before the end of an import"] += m.countIncompleteReleases()
			}
			if span, found := c.findImportingSpan(); found {
				events["cuts during an import"]++
				c.requestCutInside(span)
			}
			// Stalled sweeps keep imports unfinished while faults arrive.
			c.setSweepsStalled(c.random.IntN(3) > 0)
			c.world.After(c.drawDuration(300*time.Millisecond), cutImportingSpan)
		}
		c.operator.commitChange(newMove(formatKey(0), targetGroup))
		cutImportingSpan()
		c.injectRandomFaults(newRandom(^seed), faults)
		isStopped = true
		c.setSweepsStalled(false)
		c.verify()
		require.Equal(t, randomKeyCount, c.waitForBackup(c.startBackup(nil)).countBulkKeys(), "seed %d", seed)
		return events
	})
}

func (m *machine) countIncompleteReleases() (count int) {
	if state := m.getOwnership(); state != nil {
		for _, spanState := range state.SpanStates() {
			if spanState.Phase == ownership.Released && spanState.HasOrigin() {
				count++
			}
		}
	}
	return count
}

// findImportingSpan returns a random span that some replica imports.
func (c *cluster) findImportingSpan() (span keyspace.Span, found bool) {
	var spans []keyspace.Span
	for _, m := range c.machines {
		if state := m.getOwnership(); state != nil {
			for _, spanState := range state.SpanStates() {
				if spanState.Phase == ownership.Importing {
					spans = append(spans, spanState.Span)
				}
			}
		}
	}
	if len(spans) == 0 {
		return span, false
	}
	return drawElement(c, spans), true
}

// requestCutInside cuts span shortly after its start, and gives the larger part to a random group.
func (c *cluster) requestCutInside(span keyspace.Span) {
	key := fmt.Sprintf("%s\x01", max(string(span.Start), "k"))
	for index := randomKeyCount - 1; index >= 0; index-- {
		if candidate := formatKey(index); candidate > string(span.Start) && span.Contains([]byte(candidate)) &&
			c.random.IntN(2) == 0 {
			key = candidate
		}
	}
	c.operator.requestChange(newSplit(newCut(key, keyspace.GroupID(c.random.IntN(c.groupCount+1)))), time.Second)
}
