package backup

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// Pre-splitting aims at half of the size at which the scheduler splits a route.
	targetPieceSize = 128 << 20
	// A record weighs its bytes plus recordWeight, so that pieces of small values have even key counts.
	recordWeight   = 128
	minPieceWeight = 1000 * recordWeight
	maxSampledKeys = 1 << 17
	// leaderTimeout covers an election and the new leader's first report.
	leaderTimeout = 5 * time.Second
)

// keyDistribution describes the keys to be written.
type keyDistribution interface {
	getTotals() Totals
	// listSpans returns spans around the keys, the preferred one first.
	listSpans() []keyspace.Span
	// listCuts returns the short starts of up to count pieces of equal weight. The first is start.
	listCuts(start []byte, count int) []admin.Cut
}

func (t Totals) getTotals() Totals { return t }

func (t Totals) getWeight() int64 { return t.ByteCount + recordWeight*t.KeyCount }

// partDistribution cuts only between the data parts of a backup, so that each goes to one group.
type partDistribution struct{ manifest }

// listSpans needs no bounds, because a restore that pre-splits has the whole cluster.
func (partDistribution) listSpans() []keyspace.Span { return []keyspace.Span{{}} }

func (d partDistribution) listCuts(start []byte, count int) []admin.Cut {
	cuts := []admin.Cut{{Key: start}}
	pieceWeight := d.getWeight()/int64(count) + 1
	var weight int64
	for _, part := range d.Parts {
		partWeight := Totals{KeyCount: part.RecordCount, ByteCount: part.ByteCount}.getWeight()
		if len(part.Start) > 0 && len(cuts) < count && weight+partWeight/2 >= int64(len(cuts))*pieceWeight {
			cuts = append(cuts, admin.Cut{Key: part.Start})
		}
		weight += partWeight
	}
	return cuts
}

// keySample is a sample of the keys to be written, with their bounds and totals. Each sampled key stands for
// stride of weight, so a heavy record may appear several times.
type keySample struct {
	Totals
	keys            [][]byte
	lowest, highest []byte
	// gap is the weight until the next sample.
	stride, gap int64
}

func (s *keySample) addRecord(record *wire.Record) {
	s.Totals.addRecord(record)
	if s.KeyCount == 1 || bytes.Compare(record.Key, s.lowest) < 0 {
		s.lowest = append(s.lowest[:0], record.Key...)
	}
	if bytes.Compare(record.Key, s.highest) > 0 {
		s.highest = append(s.highest[:0], record.Key...)
	}
	s.stride = max(s.stride, recordWeight)
	s.gap -= int64(recordWeight + len(record.Key) + len(record.Value))
	var key []byte
	// Random gaps keep a periodic input from aliasing.
	for ; s.gap < 0; s.gap += s.stride/2 + rand.Int64N(s.stride+1) {
		if key == nil {
			key = bytes.Clone(record.Key)
		}
		s.keys = append(s.keys, key)
	}
	if len(s.keys) >= maxSampledKeys {
		s.keys = slices.DeleteFunc(s.keys, func([]byte) bool { return rand.IntN(2) == 0 })
		s.stride *= 2
	}
}

func (s *keySample) getSpan() keyspace.Span {
	return keyspace.Span{Start: s.lowest, End: keyspace.NextKey(s.highest)}
}

func (s *keySample) listCuts(start []byte, count int) []admin.Cut {
	slices.SortFunc(s.keys, bytes.Compare)
	cuts := []admin.Cut{{Key: start}}
	for piece := 1; piece < count; piece++ {
		key := s.keys[piece*len(s.keys)/count]
		first, _ := slices.BinarySearchFunc(s.keys, key, bytes.Compare)
		if first > 0 && bytes.Compare(s.keys[first-1], cuts[len(cuts)-1].Key) >= 0 {
			cuts = append(cuts, admin.Cut{Key: keyspace.Separate(s.keys[first-1], key)})
		}
	}
	return cuts
}

// listSpans returns two spans around the keys: one with short bounds, and the narrowest. The last key stays
// outside the latter, because its successor may exceed the key size limit.
func (s *keySample) listSpans() []keyspace.Span {
	if bytes.Equal(s.lowest, s.highest) {
		return nil
	}
	size := keyspace.MeasureCommonPrefix(s.lowest, s.highest) + 1
	short := keyspace.Span{
		Start: s.lowest[:min(size, len(s.lowest))], End: keyspace.PrefixSpan(s.highest[:min(size, len(s.highest))]).End,
	}
	return []keyspace.Span{short, {Start: s.lowest, End: s.highest}}
}

// presplit spreads the span of keys over the groups. It leaves a span that holds data as it is.
func (c *Cluster) presplit(ctx context.Context, keys keyDistribution) error {
	totals := keys.getTotals()
	maxCount := totals.getWeight() / minPieceWeight
	if maxCount < 2 {
		return nil
	}
	groupCount, err := c.countServingGroups(ctx)
	if err != nil {
		return err
	}
	// A multiple of the groups gives each the same bytes.
	count := max(groupCount, (totals.ByteCount/targetPieceSize+groupCount-1)/groupCount*groupCount)
	count = min(count, maxCount)
	if count < 2 {
		return nil
	}
	for _, span := range keys.listSpans() {
		isEmpty, err := c.isEmpty(ctx, span)
		if err != nil {
			return err
		}
		if isEmpty {
			return c.split(ctx, span, keys.listCuts(span.Start, int(count)), totals.ByteCount)
		}
	}
	return nil
}

// countServingGroups returns at least 1. It waits up to leaderTimeout for the groups that have no leader.
func (c *Cluster) countServingGroups(ctx context.Context) (int64, error) {
	waitContext, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	_ = c.Admin.WaitUntilServing(waitContext) // The pieces then go to the other groups.
	status, err := c.Admin.GetStatus(ctx)
	return max(int64(status.CountServingGroups()), 1), err
}

// split makes the pieces of span that start at cuts, on the groups that the catalog selects for their bytes.
func (c *Cluster) split(ctx context.Context, span keyspace.Span, cuts []admin.Cut, byteCount int64) error {
	groups, err := c.Admin.PlaceData(ctx, span, len(cuts), byteCount/int64(len(cuts)))
	if err != nil {
		return fmt.Errorf("select the groups for %d pieces: %w", len(cuts), err)
	}
	for index := range cuts {
		cuts[index].Group = groups[index]
	}
	c.Progress(fmt.Sprintf("Splitting into %d pieces", len(cuts)))
	cuts, err = c.fitCutsToRoutes(ctx, span, cuts)
	if err != nil {
		return err
	}
	if len(span.End) > 0 {
		cuts = append(cuts, admin.Cut{Key: span.End})
	}
	_, err = c.Admin.Split(ctx, cuts)
	return err
}

// fitCutsToRoutes returns cuts, which ascend from the start of span, without those in prepared routes. It adds one for
// each other existing boundary, because a cut moves keys only up to the next boundary.
func (c *Cluster) fitCutsToRoutes(ctx context.Context, span keyspace.Span, cuts []admin.Cut) ([]admin.Cut, error) {
	routes, _, err := c.Admin.ListRoutes(ctx, 0)
	if err != nil {
		return nil, fmt.Errorf("list the routes before the split: %w", err)
	}
	var fitted []admin.Cut
	next := 0
	for route := range keyspace.NewTable(routes...).Overlapping(span) {
		explanation, err := c.Admin.Explain(ctx, route.Start)
		if err != nil {
			return nil, fmt.Errorf("ask whether route %d is prepared: %w", route.ID, err)
		}
		first := next
		for next < len(cuts) && route.Contains(cuts[next].Key) {
			next++
		}
		if !explanation.PinnedUntil.IsZero() {
			continue
		}
		if first > 0 && (first == next || !bytes.Equal(cuts[first].Key, route.Start)) {
			fitted = append(fitted, admin.Cut{Key: route.Start, Group: cuts[first-1].Group})
		}
		fitted = append(fitted, cuts[first:next]...)
	}
	return fitted, nil
}
