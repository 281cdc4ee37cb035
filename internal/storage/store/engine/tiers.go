package engine

import (
	"errors"
	"math"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	// A tier is worth maxFanIn equal generations, so the bytes of level 0 are rewritten once for each such factor by
	// which it exceeds a checkpoint. From fanInDepth on, each two further overlapping tables lower that by one.
	maxFanIn   = 8
	minFanIn   = 2
	fanInDepth = 14
	// fanInTolerance lets generations of about the same size count as equal.
	fanInTolerance = 0.5
	// Rewrites sweep over the keys while the inverse of sweptSizeDivisor of the data is overwritten, and soon reach all
	// of a tier of that size.
	sweptSizeDivisor = 6
	// Such a tier needs no merge, and neither does a table that expires soon, unless maxExemptDepth tables overlap.
	maxExemptDepth = 24
)

// findTier starts the newest tier that is due, and reports whether one is unfinished.
func (c *compactor) findTier() (isFound bool, err error) {
	e := c.engine
	lacksSpace := e.diskSpace.Load().lacksCompactionSpace
	if lacksSpace {
		c.tiers = nil // The plan then merges the deep regions, and leaves no file cut.
	}
	if c.selectTier() == nil {
		return len(c.tiers) > 0, nil
	}
	err = e.changeDisk(func() error {
		hasMoved, err := e.database.SinkTables()
		if hasMoved {
			e.database.refreshIndex(nil)
			c.request() // The next plan counts the small ones among them.
		}
		return err
	})
	if tier := c.selectTier(); tier != nil && !lacksSpace {
		c.tiers = append(c.tiers, tier)
	}
	return len(c.tiers) > 0, err
}

// selectTier settles for less than maxFanIn only if no tier is unfinished. Smaller merges would otherwise add to the
// work just when the compactor is behind.
func (c *compactor) selectTier() *lsm.Tier {
	d := c.engine.database
	version := d.Acquire()
	defer version.Release()
	depth := d.lookupIndex.GetTableSizes().Level0Depth
	rule := *c.engine.durableRule.Load()
	isShallow := depth < maxExemptDepth
	options := lsm.TierOptions{
		MaxSize:  math.Inf(1),
		IsExempt: func(table *lsm.Table) bool { return isShallow && isExpiringSoon(table, rule) },
	}
	if isShallow && c.plan.overwrittenSize > c.plan.liveSize/sweptSizeDivisor {
		maxCheckpointTierSize := float64(maxFanIn * getMaxCacheSize(c.engine.config.MemoryBudget) / 2)
		options.MaxSize = max(c.plan.liveSize/sweptSizeDivisor, maxCheckpointTierSize)
	}
	lowestFanIn := maxFanIn
	if len(c.tiers) == 0 {
		lowestFanIn = max(maxFanIn-max(depth-fanInDepth, 0)/2, minFanIn)
	}
	for fanIn := maxFanIn; fanIn >= lowestFanIn; fanIn-- {
		options.MinFanIn = float64(fanIn) - fanInTolerance
		for _, namespace := range layout.RecordNamespaces {
			options.Span = keyspace.PrefixSpan([]byte{namespace.Prefix})
			if tier := version.SelectTier(options, c.tiers); tier != nil {
				return tier
			}
		}
	}
	return nil
}

// mergeTier runs one step of the newest unfinished tier.
func (c *compactor) mergeTier() error {
	tier := c.tiers[len(c.tiers)-1]
	maxBytes := int64(tablesPerStep * c.engine.getTableSize())
	var span keyspace.Span
	end, err := c.runMerge(math.MaxInt64, func(version *lsm.Version) *lsm.Merge {
		merge := version.NewTierMerge(tier, maxBytes)
		if merge != nil {
			span = merge.Span
		}
		return merge
	})
	if errors.Is(err, errHasRangeDeletions) {
		end, err = c.rewriteSpan(span, maxBytes)
	}
	switch {
	case err != nil:
	case end == nil:
		c.tiers = c.tiers[:len(c.tiers)-1]
	default:
		tier.Remaining.Start = end
	}
	return err
}
