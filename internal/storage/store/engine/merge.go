package engine

import (
	"bytes"
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// bucketSkipInterval is the records between two attempts to seek past an expired bucket. Most buckets
// have one record, and a seek reads a block of each table.
const bucketSkipInterval = 1024

// errHasRangeDeletions ends a merge whose inputs hide records of older tables. Only release 0.2.0 writes such tables.
var errHasRangeDeletions = errors.New("the merge must include the older tables")

// mergeJob copies the newest version of each key of a merge, without those that have expired or hide nothing.
type mergeJob struct {
	*lsm.Merge
	rule           RemovalRule
	pairs          *lsm.Iterator
	output         *tableWriter
	maxOutputBytes int64
	expiredCount   uint64
}

// rewriteSpan replaces the start of span by its live records, and returns the end of that part, which is
// empty if the first record exceeds maxOutputBytes.
func (c *compactor) rewriteSpan(span keyspace.Span, maxOutputBytes int64) (end []byte, err error) {
	return c.runMerge(maxOutputBytes, func(version *lsm.Version) *lsm.Merge { return version.NewMerge(span) })
}

// runMerge replaces the start of the merge that selectMerge returns, and returns the end of that part, or nil for no
// merge. Checkpoints continue meanwhile, because they only add newer tables.
func (c *compactor) runMerge(maxOutputBytes int64, selectMerge func(*lsm.Version) *lsm.Merge) (end []byte, err error) {
	e := c.engine
	defer c.releaseSpace()
	if err := e.BeginUse(); err != nil {
		return nil, err
	}
	defer e.EndUse()
	e.diskMutex.Lock()
	version := e.database.Acquire()
	rule := *e.durableRule.Load()
	e.diskMutex.Unlock()
	defer version.Release()
	job := mergeJob{Merge: selectMerge(version), rule: rule, maxOutputBytes: maxOutputBytes}
	if job.Merge == nil {
		return nil, nil
	}
	job.output = e.newTableWriter(e.getTableSize())
	job.output.pacer = e.newPacer(func() float64 { return c.getShare(minShare) })
	defer job.output.removeTables()
	end, err = job.writeOutput()
	if err != nil || bytes.Equal(end, job.Span.Start) {
		return end, e.checkCorruption(classifyError(err))
	}
	e.diskMutex.Lock()
	defer e.diskMutex.Unlock()
	if err := e.database.replace(job.Merge, end, job.output.takeTables()); err != nil {
		return nil, err
	}
	e.removedExpiredCount.Add(job.expiredCount)
	return end, nil
}

func (j *mergeJob) writeOutput() (end []byte, err error) {
	if layout.FindNamespace(j.Span.Start).Contents == layout.Garbage {
		return j.Span.End, nil
	}
	if removalTime := j.rule.GetRemovalTime(j.Span); removalTime != 0 && j.IsBottom {
		skippedCount, err := j.SkipExpiredRuns(removalTime)
		if err != nil {
			return nil, err
		}
		j.expiredCount = uint64(skippedCount)
	}
	j.pairs = j.NewIterator()
	end = j.copyPairs()
	if !j.IsBottom && j.pairs.HasRangeDeletions() {
		err = errHasRangeDeletions
	}
	return end, errors.Join(err, j.pairs.Close(), j.output.finish())
}

// copyPairs returns the key at which the output has reached its limit, or else the end of the span.
func (j *mergeJob) copyPairs() (end []byte) {
	pairs := j.pairs
	var outputBytes int64
	pairs.First()
	j.output.isCold = pairs.IsCold() // A store that fits in the page cache stays there.
	for index := 0; pairs.Valid() && j.output.err == nil; index++ {
		j.output.pacer.pauseAt(index)
		key := pairs.Key()
		var expiresAt int64
		if !pairs.IsDeletion() {
			expiresAt = getStoredExpiry(key, pairs.Value())
		}
		isExpired := canRemove(j.rule, key, expiresAt)
		if isExpired && key[0] == layout.DataPrefix {
			j.expiredCount++
		}
		switch {
		case !isExpired && !pairs.IsDeletion():
			outputBytes += int64(len(key) + len(pairs.Value()) + 2*recordOverhead) // With its index and filter.
			if outputBytes > j.maxOutputBytes && index == 0 {
				return j.Span.Start
			}
			if outputBytes > j.maxOutputBytes {
				return bytes.Clone(key)
			}
			j.output.setExpiring(key, pairs.Value(), expiresAt)
		case !j.IsBottom:
			j.output.delete(key)
		case index%bucketSkipInterval == 0 && isExpired && layout.IsBucketKey(key, expiresAt):
			pairs.SeekGE(keyspace.PrefixSpan(key[:len(key)-layout.DigestSize]).End) // The whole bucket has expired.
			continue
		}
		pairs.Next()
	}
	return j.Span.End
}
