package lookup

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const lastExpiryProperty = "hollowbrook.last-expiry"

// ExpiryCollector stores in a table the time at which all its pairs have expired, if there is one. Pebble passes
// no values to a collector, so the table's writer calls AddExpiry. The tables of compactions have no such time.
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

// decodeLastExpiry returns the time of a table's [ExpiryCollector], or math.MaxInt64.
func decodeLastExpiry(userProperties map[string]string) int64 {
	const collectorIDSize = 1
	encoded := []byte(userProperties[lastExpiryProperty])
	if len(encoded) != collectorIDSize+8 {
		return math.MaxInt64
	}
	return int64(binary.BigEndian.Uint64(encoded[collectorIDSize:]))
}

// SkipExpiredRuns makes the iterator omit the oldest runs, as long as all their pairs from start on have expired
// at logTime. Those hide no live version, because nothing older remains. It must precede the first seek, and
// no seek may go below start. It returns an estimate of the omitted pairs.
func (i *Iterator) SkipExpiredRuns(start []byte, logTime int64) (skippedCount int) {
	span := keyspace.Span{Start: start, End: i.end}
	for ; len(i.runs) > 0; i.runs = i.runs[:len(i.runs)-1] {
		pairCount, isExpired := i.runs[len(i.runs)-1].countExpiredPairs(span, logTime)
		if !isExpired {
			break
		}
		skippedCount += pairCount
	}
	return skippedCount
}

// countExpiredPairs estimates the pairs of r in span, if all have expired at logTime.
func (r run) countExpiredPairs(span keyspace.Span, logTime int64) (pairCount int, isExpired bool) {
	for _, t := range r[r.search(span.Start):] {
		part := span.Intersect(keyspace.Span{Start: t.start, End: t.end})
		if part.IsEmpty() {
			break
		}
		loaded := t.file.getMetadata()
		if loaded == nil || loaded.lastExpiry > logTime || len(loaded.deletedSpans) > 0 {
			return 0, false
		}
		pairCount += loaded.blocks.estimatePairCount(part)
	}
	return pairCount, true
}
