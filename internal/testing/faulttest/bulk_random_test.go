//go:build !race

package faulttest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// bulkWorkload checks that bulk calls are atomic, in real-time order, and apply once. It fills a block of keys on all
// routes, and deletes it while others read it. Its audits read the accounts of a [bank] among the keys of that block.
type bulkWorkload struct {
	*bank
	clients []*bulkClient
	filler  *client
	// block is the last one that was filled.
	block      *keyBlock
	blockCount int
}

// keyBlock is keys that are written once, and then deleted together.
type keyBlock struct {
	keys           []string
	idempotencyKey string
	// openDeleteCount counts the deletes that have started, and are not known to have changed nothing.
	openDeleteCount int
	// isDeleted is set once a call has shown that.
	isDeleted bool
}

func (c *cluster) startBulkWorkload(b *bank) *bulkWorkload {
	w := &bulkWorkload{bank: b, filler: c.newClient()}
	for range 2 {
		w.clients = append(w.clients, c.newBulkClient(200*time.Millisecond+c.drawDuration(2*time.Second)))
	}
	for _, event := range []string{
		"bulk deletes", "refused bulk deletes", "unknown bulk deletes", "reads of full blocks", "reads of deleted blocks",
		"crashes during bulk calls",
	} {
		b.events[event] = 0
	}
	b.repeat(w.startBlock)
	b.repeat(w.startAudit)
	return w
}

func (w *bulkWorkload) startBlock(next func()) {
	c := w.cluster
	w.blockCount++
	block := &keyBlock{idempotencyKey: drawElement(c, []string{"", "id"})}
	for _, index := range c.random.Perm(drawElement(c, []int{130, 130, 130, 130, 200, 200, 200, 1100})) {
		block.keys = append(block.keys, fmt.Sprintf("%s/%d/%d/bulk", formatKey(index%randomKeyCount), w.blockCount, index))
	}
	awaitedCount := len(block.keys)
	for _, key := range block.keys {
		w.putOnce(key, "full", func() {
			awaitedCount--
			if awaitedCount == 0 {
				w.block = block
				c.world.After(c.drawDuration(400*time.Millisecond), func() { w.deleteBlock(block, next) })
			}
		})
	}
}

// putOnce repeats a put until it has applied. No late attempt applies after that.
func (w *bulkWorkload) putOnce(key, value string, done func()) {
	put := newPut(key, value)
	put.IdempotencyKey = []byte(value)
	handleResult := func(_ uint64, _ *wire.Result, err error) {
		if err != nil {
			w.putOnce(key, value, done)
		} else {
			done()
		}
	}
	require.NoError(w.cluster.t, w.filler.engine.Submit(&put, w.filler.process.Monotonic()+waitTimeout, handleResult, 0))
}

func (w *bulkWorkload) deleteBlock(block *keyBlock, next func()) {
	c := w.cluster
	block.openDeleteCount++
	w.drawClient().startDelete(block.keys, block.idempotencyKey, func(outcome *bulkOutcome) {
		c.trace("delete of %s: %+v", block.keys[0], outcome.BulkDeleteOutcome)
		if outcome.Err != nil {
			event := "unknown bulk deletes"
			if errors.Is(outcome.Err, dispatch.ErrNotApplied) {
				event = "refused bulk deletes"
				block.openDeleteCount--
				require.False(c.t, block.isDeleted && block.openDeleteCount == 0, "seed %d: a refused delete has applied", c.seed)
			}
			w.events[event]++
			c.world.After(c.drawDuration(300*time.Millisecond), func() { w.deleteBlock(block, next) })
			return
		}
		w.events["bulk deletes"]++
		require.Equal(c.t, wire.StatusOK, outcome.Status, "seed %d", c.seed)
		mayFollowAnother := block.idempotencyKey == "" && block.openDeleteCount > 1
		if outcome.DeletedCount != 0 || !mayFollowAnother {
			require.EqualValues(c.t, len(block.keys), outcome.DeletedCount, "seed %d: %s", c.seed, block.keys[0])
		}
		block.isDeleted = true
		w.readBlock(block, func() { w.repeatDelete(block, next) })
	})
}

// repeatDelete requires that a repeat spares a key that was written after the first call.
func (w *bulkWorkload) repeatDelete(block *keyBlock, next func()) {
	c := w.cluster
	if block.idempotencyKey == "" {
		next()
		return
	}
	key := drawElement(c, block.keys)
	w.putOnce(key, "later", func() {
		drawElement(c, w.clients).startDelete(block.keys, block.idempotencyKey, func(outcome *bulkOutcome) {
			require.True(c.t, outcome.Err != nil || outcome.DeletedCount == int64(len(block.keys)), "seed %d", c.seed)
			drawElement(c, w.clients).startRead([]string{key}, false, func(read *bulkOutcome) {
				require.True(c.t, read.Err != nil || read.values[0] == "later", "seed %d: %s is deleted twice", c.seed, key)
				next()
			})
		})
	})
}

func (w *bulkWorkload) startAudit(next func()) {
	if w.block == nil {
		next()
	} else {
		w.readBlock(w.block, func() { w.cluster.world.After(w.cluster.drawDuration(200*time.Millisecond), next) })
	}
}

// readBlock requires that all keys of block exist or none, and that the accounts are those of one instant.
func (w *bulkWorkload) readBlock(block *keyBlock, next func()) {
	c := w.cluster
	keys := slices.Clone(block.keys)
	for account := range accountCount {
		keys = append(keys, formatAccountKey(account))
	}
	wasDeleted := block.isDeleted
	w.drawClient().startRead(keys, c.random.IntN(4) == 0, func(outcome *bulkOutcome) {
		defer next()
		if outcome.Err != nil {
			return
		}
		sum := int64(0)
		for _, value := range outcome.values[len(block.keys):] {
			sum += parseBalance(value)
		}
		require.Zero(c.t, sum, "seed %d: the sum of the accounts at %s", c.seed, c.world.Now())
		fullCount := len(slices.DeleteFunc(outcome.values, func(value string) bool { return value != "full" }))
		if fullCount == 0 {
			w.events["reads of deleted blocks"]++
			require.Positive(c.t, block.openDeleteCount, "seed %d: no delete of %s may have applied", c.seed, keys[0])
			block.isDeleted = true
			return
		}
		w.events["reads of full blocks"]++
		require.Len(c.t, block.keys, fullCount, "seed %d: %s is deleted in part", c.seed, keys[0])
		require.False(c.t, wasDeleted, "seed %d: %s has returned", c.seed, keys[0])
	})
}

// drawClient returns the client for a call that starts now. Every third call is disturbed at one of its steps.
func (w *bulkWorkload) drawClient() *bulkClient {
	c := w.cluster
	k := drawElement(c, w.clients)
	if c.random.IntN(3) == 0 && !w.isStopped {
		c.world.After(c.drawDuration(8*time.Millisecond), func() { w.disturbClient(k) })
	}
	return k
}

// disturbClient crashes or pauses k, or changes the routes.
func (w *bulkWorkload) disturbClient(k *bulkClient) {
	c := w.cluster
	switch choice := c.random.IntN(4); {
	case len(k.pending) == 0 || w.isStopped:
	case choice == 0:
		k.process.Pause()
		c.world.After(c.drawDuration(3*timing.ResolveDelay), k.process.Resume)
	case choice == 1 && !c.stallsTarget(): // The catalog cancels no handoff while its target finishes others.
		(&faultInjector{cluster: c}).requestRandomChange()
	default:
		w.events["crashes during bulk calls"]++
		k.crash(drawElement(c, []func(*simworld.Process){(*simworld.Process).Kill, (*simworld.Process).PowerOff}))
	}
}

func TestBulkCallsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	testBulkCallsUnderRandomFaults(t, false)
}

func TestReadsWithoutLocksUnderRandomFaults(t *testing.T) {
	t.Parallel()
	testBulkCallsUnderRandomFaults(t, true)
}

func testBulkCallsUnderRandomFaults(t *testing.T, tracksChanges bool) {
	suite.RequireFull(t)
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed, groupCount: 2 + int(seed%2), scrubInterval: shortScrubInterval})
		c.operator.commitChange(newSplit(newCut(formatKey(randomKeyCount/2), targetGroup)))
		b := c.startBank([]*transactionClient{c.newTransactionClient("")})
		w := c.startBulkWorkload(b)
		for _, k := range w.clients {
			k.tracksChanges = tracksChanges
		}
		c.injectRandomFaults(newRandom(^seed), faults)
		b.verify()
		c.verifyTransactions()
		for _, k := range w.clients {
			require.Zero(t, k.budget.Used(), "seed %d", seed)
		}
		return b.events
	})
}
