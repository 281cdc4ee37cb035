package store

import (
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

const (
	// minExpiryGranularity is the least rounding of a time in the expiry index, in milliseconds.
	minExpiryGranularity = 1 << 12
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

// writeTo returns the number of entries.
func (b expiryIndexBuilder) writeTo(writer *tableWriter) (count int) {
	var indexKey []byte
	for _, dueTime := range slices.Sorted(maps.Keys(b)) {
		for keys := wire.NewReader(b[dueTime]); len(keys.Rest()) > 0; count++ {
			indexKey = appendExpiryKey(indexKey[:0], dueTime, keys.Bytes())
			writer.set(indexKey, nil)
		}
	}
	return count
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
