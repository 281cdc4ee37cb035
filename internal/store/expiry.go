package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/ownership"
	"github.com/hollowbrook/hollowbrook/internal/store/cache"
	"github.com/hollowbrook/hollowbrook/internal/wire"
)

const (
	// minExpiryGranularity is the least rounding of a time in the expiry index, in milliseconds.
	minExpiryGranularity = 1 << 12
	// maxSweepBytes bounds the keys of one sweep.
	maxSweepBytes = 2 << 20
	// A sweep's share of the time grows from minSweepShare to all of it as its delay nears urgentSweepDelay.
	minSweepShare    = 0.2
	urgentSweepDelay = 5 * time.Minute
	// sweepRetryDelay is the log time until a record in a moving span is examined again.
	sweepRetryDelay = time.Minute
	// maxIdleLogTimeLag is how far log time may lag while expired records await removal.
	maxIdleLogTimeLag = 10 * time.Second
)

// removalRule decides, from the state at a checkpoint, which records that checkpoint can omit.
type removalRule struct {
	logTime   int64
	ownership *ownership.State
}

// canRemove is false in a span that moves: an expired record there may have to hide an import.
func (r removalRule) canRemove(key []byte, record *cache.Record) bool {
	return isExpired(record, r.logTime) && r.ownership.Find(getUserKey(key)).Phase == ownership.Owned
}

// expiryIndexBuilder collects entries of the expiry index: ascending storage keys by due time.
type expiryIndexBuilder map[int64][]byte

// add rounds the expiry up by at most a quarter of the remaining lifetime. A key whose expiry is
// renewed again and again therefore has only a few entries.
func (b expiryIndexBuilder) add(key []byte, expiresAt, logTime int64) {
	granularity := max(minExpiryGranularity, int64(1)<<bits.Len64(uint64(max(expiresAt-logTime, 0)/8)))
	dueTime := expiresAt | (granularity - 1)
	b[dueTime] = wire.AppendBytes(b[dueTime], key)
}

func (b expiryIndexBuilder) writeTo(writer *tableWriter) {
	var indexKey []byte
	for _, dueTime := range slices.Sorted(maps.Keys(b)) {
		for keys := wire.NewReader(b[dueTime]); len(keys.Rest()) > 0; {
			indexKey = appendExpiryKey(indexKey[:0], dueTime, keys.Bytes())
			writer.set(indexKey, nil)
		}
	}
}

// NeedsEntry reports whether expired records await removal and log time is too old to allow it.
// An idle leader polls it every few seconds and commits an empty entry.
func (s *Store) NeedsEntry(now int64) bool {
	logTime, dueTime := s.logTime.Load(), s.earliestDueTime.Load()
	return logTime < dueTime && dueTime <= now && now-logTime >= maxIdleLogTimeLag.Milliseconds()
}

// loadEarliestDueTime reads the first time of the expiry index.
func (s *Store) loadEarliestDueTime() error {
	disk, err := s.database.newReader(keyspace.PrefixSpan([]byte{namespaceExpiry}))
	if err != nil {
		return err
	}
	dueTime := int64(math.MaxInt64)
	if disk.First() {
		dueTime = int64(binary.BigEndian.Uint64(disk.Key()[1:]))
	}
	s.earliestDueTime.Store(dueTime)
	return disk.close()
}

// sweepExpired removes some records that had expired at the last checkpoint. That changes no
// logical state, so each replica does it alone. The caller holds diskMutex, so a record cannot be
// rewritten on the disk between its check and its removal.
func (s *Store) sweepExpired() (err error) {
	disk, err := s.database.newPointReader()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.close()) }()
	rule := s.durableRule
	keys, swept := collectDueKeys(disk, rule.logTime)
	if err := disk.Error(); err != nil {
		return classifyError(err)
	}
	writer, postponed := s.newTableWriter([]keyspace.Span{swept}, maxTableSize), expiryIndexBuilder{}
	defer writer.removeTables()
	writer.pacer = s.newPacer(s.getSweepShare)
	var record cache.Record
	for _, key := range keys {
		if err := disk.getRecord(key, &record); err != nil {
			return err
		}
		if rule.canRemove(key, &record) {
			writer.delete(key)
			s.removedExpiredCount.Add(1)
		} else if isExpired(&record, rule.logTime) {
			postponed.add(key, rule.logTime+sweepRetryDelay.Milliseconds(), rule.logTime)
		}
	}
	writer.delete(swept.Start) // This starts a table, so that the range deletion does not widen the records'.
	postponed.writeTo(writer)
	return s.ingestTables(writer)
}

// getSweepShare returns the part of the time that a sweep needs. The caller holds diskMutex.
func (s *Store) getSweepShare() float64 {
	if s.isIngestionWaiting.Load() {
		return 1
	}
	delay := s.durableRule.logTime - s.earliestDueTime.Load()
	return minSweepShare + float64(delay)/float64(urgentSweepDelay.Milliseconds())
}

// collectDueKeys returns sorted, distinct storage keys, and the span of the index that named them.
func collectDueKeys(disk diskReader, logTime int64) (keys [][]byte, swept keyspace.Span) {
	swept = keyspace.Span{Start: []byte{namespaceExpiry}, End: appendExpiryKey(nil, logTime+1, nil)}
	size := 0
	for isValid := disk.SeekGE(swept.Start); isValid && swept.Contains(disk.Key()); isValid = disk.Next() {
		if size += len(disk.Key()); size > maxSweepBytes {
			swept.End = bytes.Clone(disk.Key())
			break
		}
		if len(keys) == 0 {
			swept.Start = bytes.Clone(disk.Key()) // The deletions of successive sweeps do not overlap.
		}
		keys = append(keys, bytes.Clone(disk.Key()[expiryPrefixSize:]))
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), swept
}

// ingestTables adds writer's tables to the database, atomically and durably.
func (s *Store) ingestTables(writer *tableWriter) error {
	paths, err := writer.finish()
	if err != nil {
		return err
	}
	if err := s.database.ingest(paths, false); err != nil {
		return err
	}
	return s.loadEarliestDueTime()
}
