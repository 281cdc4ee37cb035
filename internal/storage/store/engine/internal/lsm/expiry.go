package lsm

import (
	"encoding/binary"
	"errors"
	"math"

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
