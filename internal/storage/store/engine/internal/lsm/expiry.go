package lsm

import (
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// lastExpiryProperty is the time at which all pairs of a file have expired, or the highest int64.
	lastExpiryProperty = "hollowbrook.last-expiry"
	// collectorIDSize is the bytes that precede that value, because release 0.2.0 wrote it with a property collector.
	collectorIDSize = 1
)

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
