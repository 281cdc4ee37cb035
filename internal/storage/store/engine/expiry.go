package engine

import (
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

// maxShortLifetime is how long the compactor waits for a table to expire as a whole, instead of merging it.
const maxShortLifetime = 2 * time.Minute

// isExpiringSoon reports whether the table has records that must stay, but none beyond maxShortLifetime.
func isExpiringSoon(table *lsm.Table, rule RemovalRule) bool {
	return expiresWithin(table, rule, maxShortLifetime) && !expiresWithin(table, rule, 0)
}

// expiresWithin reports whether rule will permit the removal of all records of table within lifetime.
func expiresWithin(table *lsm.Table, rule RemovalRule, lifetime time.Duration) bool {
	if !table.ExpiresBy(math.MaxInt64 - 1) { // Most tables have permanent records.
		return false
	}
	removalTime := rule.GetRemovalTime(table.Span)
	return removalTime != 0 && table.ExpiresBy(removalTime+lifetime.Milliseconds())
}

// dropExpiredTables removes the oldest tables that have only expired records, without reading or writing any.
func (c *compactor) dropExpiredTables() error {
	e := c.engine
	defer c.releaseSpace()
	return e.changeDisk(func() error {
		rule := *e.durableRule.Load()
		dropped, err := e.database.DropTables(func(table *lsm.Table) bool { return expiresWithin(table, rule, 0) })
		for _, table := range dropped {
			e.removedExpiredCount.Add(uint64(table.EstimatePairCount()))
		}
		if len(dropped) > 0 {
			e.database.refreshIndex(nil)
			c.plan.regions = nil
		}
		return err
	})
}
