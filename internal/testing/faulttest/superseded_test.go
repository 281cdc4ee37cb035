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
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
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
	c.setSweepsStalled(true)
	for group := keyspace.GroupID(2); group <= 4; group++ {
		client.execute(newIncrement(lastKey))
		c.operator.commitChange(newSplit(newCut(formatKey(int(group)), group)))
		c.waitUntil("the acquisition", func() bool { return c.countOrigins(group, lastKey) == int(group)-1 })
		c.setSweepsStalled(false)
		c.waitUntil("a part of the import", func() bool { return c.countOrigins(group, formatKey(int(group)+1)) == 0 })
		c.setSweepsStalled(true)
	}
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

// The seeds take the workloads of the other random tests in turn.
func TestCutsOfMovingSpansUnderRandomFaults(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	adjust := func(options *clusterOptions) {
		options.groupCount = 4
		options.cutsImportingSpans = true
	}
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		var c *cluster
		// Each workload derives its own variants from the low bits of its seed.
		workload := []string{"operations", "transactions", "backups", "orders"}[(seed+seed/4)%4]
		switch workload {
		case "operations":
			c = runRandomFaults(t, seed, adjust)
		case "transactions":
			c, _ = runRandomTransactions(t, seed, adjust)
		case "backups":
			c, _ = runRandomBackups(t, seed, adjust)
		default:
			c, _ = runRandomOrders(t, seed, adjust)
		}
		return map[string]int{
			workload + ": pieces cut during an import": c.observer.countSupersedingPieces(ownership.Importing),
			"pieces released during an import":         c.observer.countSupersedingPieces(ownership.Released),
		}
	})
}

func (o clusterOptions) adjust(adjustments []func(*clusterOptions)) clusterOptions {
	for _, adjust := range adjustments {
		adjust(&o)
	}
	return o
}

func (o *observer) countSupersedingPieces(phase ownership.Phase) (count int) {
	for _, phases := range o.supersedingPhases {
		if phases[phase] {
			count++
		}
	}
	return count
}

// startCutsOfImportingSpans keeps cutting spans that are being imported. It also stalls the sweeps for most of the
// time, so that those imports are unfinished when faults arrive.
func (c *cluster) startCutsOfImportingSpans() (stop func()) {
	isStopped := false
	var cutNext func()
	cutNext = func() {
		if isStopped {
			return
		}
		if spans := c.listImportingSpans(); len(spans) > 0 && !c.stallsTarget() {
			c.requestCutInside(drawElement(c, spans))
		}
		c.setSweepsStalled(c.random.IntN(3) > 0 && !c.stallsTarget())
		c.world.After(c.drawDuration(300*time.Millisecond), cutNext)
	}
	cutNext()
	return func() {
		isStopped = true
		c.setSweepsStalled(false)
	}
}

// listImportingSpans returns the spans that some replica imports.
func (c *cluster) listImportingSpans() (spans []keyspace.Span) {
	for _, m := range c.machines {
		if state := m.getOwnership(); state != nil {
			for _, spanState := range state.SpanStates() {
				if spanState.Phase == ownership.Importing {
					spans = append(spans, spanState.Span)
				}
			}
		}
	}
	return spans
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
