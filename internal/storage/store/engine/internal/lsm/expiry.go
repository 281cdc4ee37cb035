package lsm

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	lastExpiryProperty = "hollowbrook.last-expiry"
	// collectorIDSize is the bytes that precede the value of a collector's property.
	collectorIDSize = 1
)

// ExpiryCollector stores in a table the time at which all its pairs have expired, if there is one. Pebble's writer
// passes no values to a collector, so its caller calls AddExpiry.
type ExpiryCollector struct {
	blocklessCollector
	lastExpiry int64
}

var _ sstable.BlockPropertyCollector = (*ExpiryCollector)(nil)

// AddExpiry must be called for each pair, with 0 for a deletion and for a record that does not expire.
func (c *ExpiryCollector) AddExpiry(expiresAt int64) {
	if expiresAt == 0 {
		expiresAt = math.MaxInt64
	}
	c.lastExpiry = max(c.lastExpiry, expiresAt)
}

// Name implements [sstable.BlockPropertyCollector].
func (*ExpiryCollector) Name() string { return lastExpiryProperty }

// FinishTable implements [sstable.BlockPropertyCollector].
func (c *ExpiryCollector) FinishTable(buffer []byte) ([]byte, error) {
	return binary.BigEndian.AppendUint64(buffer, uint64(c.lastExpiry)), nil
}

// blocklessCollector is the methods of a [sstable.BlockPropertyCollector] that a table's property has no use for.
type blocklessCollector struct{}

func (blocklessCollector) AddPointKey(sstable.InternalKey, []byte) error  { return nil }
func (blocklessCollector) AddRangeKeys(sstable.Span) error                { return nil }
func (blocklessCollector) FinishDataBlock(buffer []byte) ([]byte, error)  { return buffer, nil }
func (blocklessCollector) AddPrevDataBlockToIndexBlock()                  {}
func (blocklessCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }
func (blocklessCollector) SupportsSuffixReplacement() bool                { return false }
func (blocklessCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// ExpiresBy reports whether all pairs of the table have expired at logTime. It reads nothing, and is false until the
// table's file has been read.
func (t *Table) ExpiresBy(logTime int64) bool {
	x := t.File.index.Load()
	return x != nil && x.lastExpiry <= logTime && len(x.rangeDeletions) == 0
}

// EstimatePairCount returns the pairs of a table whose file has been read, or 0.
func (t *Table) EstimatePairCount() int {
	x := t.File.index.Load()
	if x == nil {
		return 0
	}
	return int(math.Round(float64(x.pairCount) * float64(t.Size) / float64(t.File.Size)))
}

// DropTables removes the tables for which isExpired holds, if it also holds for all older ones that they overlap. Those
// hide no live version. It must not be called while a [Merge] is open.
func (d *DB) DropTables(isExpired func(*Table) bool) (dropped []*Table, err error) {
	var remaining []Run
	for _, run := range slices.Backward(d.current.runs) {
		kept := make(Run, 0, len(run))
		for _, t := range run {
			if isExpired(t) && !slices.ContainsFunc(remaining, func(older Run) bool { return older.overlaps(t.Span) }) {
				dropped = append(dropped, t)
			} else {
				kept = append(kept, t)
			}
		}
		remaining = append(remaining, kept)
	}
	if len(dropped) == 0 {
		return nil, nil
	}
	if err := d.commit(slices.Concat(remaining...), nil); err != nil {
		return nil, err
	}
	return dropped, nil
}

// SkipExpiredRuns makes the iterator of m, a merge to the bottom, omit the oldest runs as long as all their pairs have
// expired at logTime. Those hide no live version, because nothing older remains. It returns an estimate of the omitted
// pairs.
func (m *Merge) SkipExpiredRuns(logTime int64) (skippedCount int, err error) {
	for ; m.readRunCount > 0; m.readRunCount-- {
		pairCount, isExpired, err := m.runs[m.readRunCount-1].countExpiredPairs(m.Span, logTime)
		if !isExpired {
			return skippedCount, err
		}
		skippedCount += pairCount
	}
	return skippedCount, nil
}

// countExpiredPairs estimates the pairs of r in span, if all have expired at logTime.
func (r Run) countExpiredPairs(span keyspace.Span, logTime int64) (pairCount int, isExpired bool, err error) {
	for _, t := range r {
		x, err := t.File.loadIndex()
		if err != nil || x.lastExpiry > logTime || len(x.rangeDeletions) > 0 {
			return 0, false, err
		}
		size, err := t.estimateSize(span)
		if err != nil {
			return 0, false, err
		}
		pairCount += int(math.Round(float64(x.pairCount) * float64(size) / float64(t.File.Size)))
	}
	return pairCount, true, nil
}

func (f *File) loadIndex() (x *fileIndex, err error) {
	x = f.index.Load()
	if x == nil {
		err = f.use(func(_ *openFile, loaded *fileIndex) error {
			x = loaded
			return nil
		})
	}
	return x, err
}
