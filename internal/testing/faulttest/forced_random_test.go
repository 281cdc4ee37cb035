//go:build !race

package faulttest

import (
	"cmp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// counterBounds is the range of values that each counter may have if no write is lost.
type counterBounds struct{ acknowledged, submitted [randomKeyCount]int }

// startCounters increments random counters until writer stops.
func (c *cluster) startCounters(writer *client, bounds *counterBounds) {
	var submitNext func()
	submitNext = func() {
		if writer.isStopped {
			return
		}
		index := c.random.IntN(randomKeyCount)
		bounds.submitted[index]++
		writer.submit(newIncrement(formatKey(index)), time.Second+c.drawDuration(10*time.Second), func(result *outcome) {
			if result.err == nil {
				bounds.acknowledged[index]++
			}
			c.world.After(c.drawDuration(100*time.Millisecond), submitNext)
		})
	}
	for range 8 {
		submitNext()
	}
}

// checkCounters restarts bounds from the values, which a backup must have too.
func (c *cluster) checkCounters(bounds *counterBounds, response *pb.RecoverClusterResponse) {
	reader := c.newClient()
	backedUp := c.waitForBackup(c.startBackup(nil)).values
	for index := range randomKeyCount {
		key := formatKey(index)
		text := string(reader.execute(newGet(key)).Value)
		require.Equal(c.t, text, backedUp[key], "seed %d: the backup of key %s", c.seed, key)
		value, err := strconv.Atoi(cmp.Or(text, "0"))
		require.NoError(c.t, err)
		require.LessOrEqual(c.t, value, bounds.submitted[index], "seed %d: key %s", c.seed, key)
		if findLossCause(response, key) == "" {
			require.GreaterOrEqual(c.t, value, bounds.acknowledged[index], "seed %d: key %s is in no lossy span", c.seed, key)
		}
		bounds.acknowledged[index] = value
		bounds.submitted[index] = value
	}
}

// Random sets of logs are forced under load and random route changes. No increment applies twice, and none is lost
// outside the spans that the recovery names.
func TestRandomForcedRecoveries(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed, groupCount: 3})
		c.loadBulkData(randomKeyCount, 16<<10)
		injector := &faultInjector{cluster: c}
		changeRoutes := func() {
			for range 1 + c.random.IntN(8) {
				c.setSweepsStalled(c.random.IntN(2) == 0)
				injector.requestRandomChange()
				c.runFor(c.drawDuration(time.Millisecond << c.random.IntN(11)))
			}
		}
		counts := map[string]int{}
		var bounds counterBounds
		for range 3 {
			writer := c.newClient()
			c.startCounters(writer, &bounds)
			changeRoutes()
			var survivors []*machine
			for _, group := range c.random.Perm(len(c.groups))[:1+c.random.IntN(3)] {
				survivors = append(survivors, c.stopFollowers(keyspace.GroupID(group))...)
				changeRoutes()
			}
			c.forceLogs(survivors...)
			c.endFaults()
			response := c.recoverCluster()
			changeRoutes()
			c.setSweepsStalled(false)
			writer.stopWorkers()
			c.runFor(10 * time.Second) // The removed replicas join again, and give pins.
			c.checkCounters(&bounds, response)
			if c.random.IntN(2) == 0 {
				c.discardOldCopies()
			}
			counts["retained copies"] += int(response.GetOldCopyCount())
			for _, lossy := range response.GetLossySpans() {
				counts[lossy.GetCause()]++
			}
		}
		c.discardOldCopies()
		c.checkCounters(&bounds, nil)
		return counts
	})
}

// Each group is forced from its leader, which has every committed entry, and the catalog from an old log. The plans cut
// through handoffs and transactions in every state, and must change no outcome.
func TestRecoveriesFromCompleteLogsKeepEveryGuarantee(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed, groupCount: 3, scrubInterval: shortScrubInterval})
		c.loadBulkData(randomKeyCount, 4<<10)
		clients := []*transactionClient{c.newTransactionClient(""), c.newTransactionClient("")}
		c.newClient().startWorkers(3, 200*time.Millisecond, 20*time.Second, c.newMixedOperations(randomKeyCount))
		b := c.startBank(clients)
		if seed%2 == 0 {
			c.startBulkWorkload(b)
		}
		c.disturbCoordinators(clients, &b.isStopped)
		injector := &faultInjector{cluster: c}
		for range 2 {
			survivors := c.stopFollowers(keyspace.CatalogGroup)
			for range 1 + c.random.IntN(20) {
				c.setSweepsStalled(c.random.IntN(2) == 0)
				injector.requestRandomChange()
				c.runFor(c.drawDuration(time.Millisecond << c.random.IntN(8)))
			}
			for _, index := range c.random.Perm(c.groupCount)[:c.random.IntN(c.groupCount)] {
				leader := c.waitForLeader(sourceGroup + keyspace.GroupID(index))
				c.killGroupsOf([]*machine{leader})
				survivors = append(survivors, leader)
			}
			c.forceLogs(survivors...)
			c.endFaults()
			c.recoverCluster()
			c.setSweepsStalled(false)
			c.runFor(5 * time.Second)
		}
		b.verify()
		c.discardOldCopies()
		c.verifyTransactions()
		return b.events
	})
}
