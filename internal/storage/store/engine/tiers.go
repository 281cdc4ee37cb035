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
	fanInDepth = 12
	// fanInTolerance lets generations of about the same size count as equal.
	fanInTolerance = 0.5
)

// findTier starts the newest tier that is due, and reports whether one is unfinished.
func (c *compactor) findTier() (isFound bool, err error) {
	e := c.engine
	if e.diskSpace.Load().lacksCompactionSpace {
		c.tiers = nil // The plan then merges the deep regions, and leaves no file cut.
		return false, nil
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
	if tier := c.selectTier(); tier != nil {
		c.tiers = append(c.tiers, tier)
	}
	return len(c.tiers) > 0, err
}

func (c *compactor) selectTier() *lsm.Tier {
	d := c.engine.database
	version := d.Acquire()
	defer version.Release()
	excessDepth := max(d.lookupIndex.GetTableSizes().Level0Depth-fanInDepth, 0)
	fanIn := max(maxFanIn-float64(excessDepth)/2, minFanIn) - fanInTolerance
	for _, namespace := range layout.RecordNamespaces {
		if tier := version.SelectTier(keyspace.PrefixSpan([]byte{namespace.Prefix}), fanIn, c.tiers); tier != nil {
			return tier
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
