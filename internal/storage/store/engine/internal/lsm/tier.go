package lsm

import (
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// minGenerationSize makes all smaller generations count as equal, because merging them again costs next to nothing.
	minGenerationSize = 1 << 20
	// maxTierGenerations bounds the search. Pebble has made each table of an ingestion a generation of its own.
	maxTierGenerations = 256
)

// Tier is consecutive generations of level 0 that are merged into one, in steps of ascending keys. A generation is the
// tables with one sequence number: those of one ingestion, or of one earlier tier. Each step leaves a valid version, so
// a tier may be dropped at any time.
type Tier struct {
	// Remaining is the keys that no step has passed. The caller moves its start.
	Remaining keyspace.Span

	firstSequence, lastSequence uint64
	isExempt                    func(*Table) bool
}

func (tier *Tier) contains(t *Table) bool {
	return t.level == 0 && tier.firstSequence <= t.lastSequence && t.lastSequence <= tier.lastSequence
}

func (tier *Tier) isNewerThan(t *Table) bool {
	return t.level > 0 || t.lastSequence < tier.firstSequence
}

type generation struct {
	sequence uint64
	size     float64
}

// listGenerations returns those of options that are newer than all of unfinished, newest first.
func (v *Version) listGenerations(options TierOptions, unfinished []*Tier) (generations []generation) {
	span := options.Span
	var maxExcluded uint64
	for _, tier := range unfinished {
		if tier.Remaining.Overlaps(span) {
			maxExcluded = max(maxExcluded, tier.lastSequence)
		}
	}
	for _, t := range v.tables {
		if t.level > 0 || t.lastSequence <= maxExcluded || t.BlocksTiers() {
			break
		}
		if !t.Span.Overlaps(span) || options.IsExempt(t) {
			continue
		}
		if len(generations) == 0 || generations[len(generations)-1].sequence != t.lastSequence {
			generations = append(generations, generation{sequence: t.lastSequence})
		}
		generations[len(generations)-1].size += float64(t.Size)
	}
	return generations
}

// TierOptions selects a [Tier].
type TierOptions struct {
	Span     keyspace.Span
	MinFanIn float64
	MaxSize  float64
	// IsExempt reports a table that needs no merge. It is merged only where it overlaps others.
	IsExempt func(*Table) bool
}

// SelectTier returns the newest generations whose merge is worth as much as that of MinFanIn equal ones, or
// nil. unfinished is the tiers that are being merged.
//
// The worth is the exponential of the entropy of the generations' sizes. A merge raises the mean logarithm of the size
// of a byte's generation by exactly that entropy, so no byte is rewritten more often than with equal generations.
func (v *Version) SelectTier(options TierOptions, unfinished []*Tier) *Tier {
	generations := v.listGenerations(options, unfinished)
	for index, newest := range generations {
		var total, weightedLogs float64
		var fanIns []float64
		for _, g := range generations[index:min(index+maxTierGenerations, len(generations))] {
			size := max(g.size, minGenerationSize)
			total += size
			if total > options.MaxSize {
				break
			}
			weightedLogs += size * math.Log(size)
			fanIns = append(fanIns, total/math.Exp(weightedLogs/total))
		}
		if len(fanIns) < 2 {
			continue
		}
		if best := slices.Max(fanIns); best >= options.MinFanIn {
			oldest := generations[index+slices.Index(fanIns, best)]
			return &Tier{
				Remaining:     options.Span,
				firstSequence: oldest.sequence,
				lastSequence:  newest.sequence,
				isExempt:      options.IsExempt,
			}
		}
	}
	return nil
}
