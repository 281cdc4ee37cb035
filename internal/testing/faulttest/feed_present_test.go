//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// lowSpan is the keys of startFeedCluster on sourceGroup.
var lowSpan = keyspace.Span{Start: feedSpan.Start, End: []byte("k5")}

func TestPresentFollowsATransactionWithAnAnchorOutsideItsSpan(t *testing.T) {
	t.Parallel()
	for _, isPrepareLast := range []bool{true, false} {
		t.Run(fmt.Sprint("the prepare is the last entry: ", isPrepareLast), func(t *testing.T) {
			c, k, reader := startFeedCluster(t, 0)
			reader.stream.Close() // It would raise the stamp of the span's group.
			writer := c.newTransactionClient("")
			writer.execute(newGet(lowKey))
			c.raiseStampOf(highKey)
			writer.runToStep(afterCommit, newPut(highKey, "committed"), newPut(lowKey, "committed"))
			writer.crash((*simworld.Process).Kill)
			if !isPrepareLast {
				c.newClient().execute(newPut("j", "outside"))
			}
			fromPresent := k.startReader(lowSpan, watch.Cursor{})
			catchingUp := k.startReader(lowSpan, reader.cursor)
			catchingUp.stream.CatchUp()
			c.waitUntil("both cursors", func() bool { return fromPresent.cursor.Stamp != 0 && len(catchingUp.batches) > 0 })
			require.Len(t, catchingUp.batches[0].Events, 1)
			c.newClient().execute(newPut(lowKey, "later"))
			fromPresent.requireValues("later")
		})
	}
}

func TestLockDelaysOnlyTheExpiryOfItsOwnKeyInAMirror(t *testing.T) {
	c, k, _ := startFeedCluster(t, 0)
	writer := c.newTransactionClient("")
	writer.execute(newGet(highKey))
	mirror := k.startMirror(lowSpan)
	c.waitUntil("the snapshot", func() bool { return mirror.snapshotCount == 1 })
	writer.putWithTTL(lowKey, 100*time.Millisecond)
	renewal := wire.Operation{Opcode: wire.OpExpire, Key: []byte(lowKey), Options: wire.Options{Expiry: 600_000}}
	writer.runToStep(afterCommit, newPut(highKey, "paid"), renewal)
	forEach(c.groups[targetGroup], (*machine).kill)
	for index, key := range []string{"k0", "k2", "k3"} {
		c.newClient().putWithTTL(key, time.Second)
		c.runFor(time.Second)
		require.True(t, c.runUntil(func() bool { return len(mirror.expiredKeys) > index }, 3*watch.UpdateInterval), key)
	}
	require.Equal(t, []string{"k0", "k2", "k3"}, mirror.expiredKeys)
	require.Contains(t, mirror.records, lowKey)
}

// saleMirror requests cuts of a mirror of a sale, one after the other, and checks each.
type saleMirror struct {
	sale   *checkoutSale
	mirror *watch.Mirror
	values map[string]string
	// minTotals has the acknowledged total at each request without a cut.
	minTotals map[int]int64
	cutCount  int
}

func (m *saleMirror) repeatRequests(k *feedClient) {
	s := m.sale
	s.world.After(s.drawDuration(200*time.Millisecond), func() {
		if !s.isStopped {
			k.config.Executor.Submit(func() { m.minTotals[m.mirror.RequestCut()] = s.acknowledgedTotal })
			m.repeatRequests(k)
		}
	})
}

func (m *saleMirror) checkUpdate(update watch.Update) {
	s := m.sale
	previousTotal := parseBalance(m.values[s.totalKey])
	for _, change := range update.Changes {
		m.values[string(change.Key)] = string(change.Value)
	}
	total := parseBalance(m.values[s.totalKey])
	require.GreaterOrEqual(s.t, total, previousTotal, "seed %d", s.seed)
	if update.CutNumber == 0 {
		return
	}
	m.cutCount++
	require.Equal(s.t, s.initialStock, total+parseBalance(m.values[s.stockKey]), "seed %d", s.seed)
	require.Len(s.t, m.values, 2+int(total), "seed %d: the counters and the seats", s.seed)
	for number, minTotal := range m.minTotals {
		if number <= update.CutNumber {
			require.GreaterOrEqual(s.t, total, minTotal, "seed %d", s.seed)
			delete(m.minTotals, number)
		}
	}
}

func TestCutsOfAMirrorUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		s := startContendedSale(t, seed)
		s.operator.createFeed(time.Duration(seed%2) * wire.MaxFeedRetention)
		k := s.newFeedClient(transport.RoleRead, "")
		m := &saleMirror{sale: s, values: map[string]string{}, minTotals: map[int]int64{}}
		m.mirror = watch.StartMirror(&k.config, feedSpan)
		var handleUpdate func(watch.Update, error)
		handleUpdate = func(update watch.Update, err error) {
			require.NoError(t, err, "seed %d", seed)
			m.checkUpdate(update)
			k.config.Executor.Submit(func() { m.mirror.Next(handleUpdate) })
		}
		m.mirror.Next(handleUpdate)
		s.waitUntil("the snapshot", func() bool { return len(m.values) > 0 })
		m.repeatRequests(k)
		s.repeatBursts()
		s.runFor(time.Second)
		if seed%2 == 0 {
			s.disturbCoordinators(s.clients, &s.isStopped)
		}
		s.injectRandomFaults(newRandom(^seed), faults)
		s.endFaults()
		s.finish()
		s.verifyTransactions()
		m.minTotals[m.mirror.RequestCut()] = s.acknowledgedTotal
		s.waitUntil("the last cut", func() bool { return len(m.minTotals) == 0 })
		return map[string]int{"cuts": m.cutCount}
	})
}
