package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

const (
	// maxSweepBytes bounds the keys of one sweep, which delays the ingestion of a checkpoint.
	maxSweepBytes = 2 << 20
	// minSweepShare is the part of the time that a sweep gets on a busy core.
	minSweepShare = 0.1
	// targetUtilization is the processor utilization up to which sweeps use spare time.
	targetUtilization = 0.85
	// The limit of the debt is one entry per segmentBytesPerDebt of a segment: the entries of about
	// six full checkpoints of 128-byte values.
	segmentBytesPerDebt = 32
	// sweepRetryDelay is the log time until a record in a moving span is examined again.
	sweepRetryDelay = time.Minute
)

// sweeper removes the records that had expired at the last checkpoint. That changes no logical
// state, so each replica does it alone. See journal/expiry.md.
//
// Sweeps follow each other while entries of the expiry index are due. They use the spare processor
// time, and more only if the index grows during a backlog.
type sweeper struct {
	store *Store
	// debt is the entries that checkpoints have added to the index since it last had no due entry,
	// less those that were swept. diskMutex guards it.
	debt int

	// The remaining fields belong to the background executor.
	isRunning bool
	// spareShare is the part of the time at which sweeps keep the process at targetUtilization.
	spareShare               float64
	measurementTime, cpuTime time.Duration
}

// hasDueEntries reports whether a sweep has work. The caller holds diskMutex.
func (s *Store) hasDueEntries() bool { return s.earliestDueTime.Load() <= s.durableRule.logTime }

func (w *sweeper) getDebtLimit() int { return w.store.segmentLimit / segmentBytesPerDebt }

// addDebt makes the store shed writes while the debt exceeds its limit, which bounds the disk use
// at any write rate. The caller holds diskMutex.
func (w *sweeper) addDebt(entryCount int) {
	w.debt = max(w.debt+entryCount, 0)
	w.store.isSweepBehind.Store(w.debt > w.getDebtLimit())
}

// getShare returns the part of the time that a sweep needs. The caller holds diskMutex.
func (w *sweeper) getShare() float64 {
	if w.store.isIngestionWaiting.Load() {
		return 1
	}
	return max(minSweepShare, w.spareShare, 2*float64(w.debt)/float64(w.getDebtLimit()))
}

// measureSpareShare adjusts spareShare by the utilization since the previous call.
func (w *sweeper) measureSpareShare() {
	process := w.store.config.Platform
	now, cpuTime := process.Monotonic(), process.CPUTime()
	usedCores := float64(cpuTime-w.cpuTime) / float64(max(now-w.measurementTime, 1))
	if !w.isRunning {
		w.spareShare = 0
	}
	w.spareShare = min(max(w.spareShare+targetUtilization*float64(process.CoreCount())-usedCores, 0), 1)
	w.measurementTime, w.cpuTime = now, cpuTime
}

func (w *sweeper) start() {
	if !w.isRunning {
		w.run()
	}
}

// run sweeps once and submits the next sweep, so that the executor's other tasks run in between.
func (w *sweeper) run() {
	s := w.store
	w.isRunning = false
	err := s.changeDisk(func() error {
		if !s.hasDueEntries() {
			w.addDebt(-w.debt)
			return nil
		}
		if s.isWriteBackFailing.Load() || s.isCacheFull.Load() || s.isCompactionBehind.Load() {
			return nil
		}
		entryCount, err := w.sweep()
		w.addDebt(-entryCount)
		w.isRunning = err == nil
		return err
	})
	if w.isRunning {
		s.background.Submit(w.run)
	} else if err != nil && !errors.Is(err, ErrClosed) && s.failure.Load() == nil {
		s.config.Logger.Warn("removal of expired records failed", "error", err)
	}
}

// sweep handles the first due entries of the index, and returns their number. The caller holds
// diskMutex, so a record cannot be rewritten on the disk between its check and its removal.
func (w *sweeper) sweep() (entryCount int, err error) {
	s := w.store
	disk, err := s.database.newPointReader()
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, disk.close()) }()
	rule, pacer := s.durableRule, s.newPacer(w.getShare)
	keys, swept := collectDueKeys(disk, rule.logTime, pacer)
	if err := disk.Error(); err != nil {
		return 0, classifyError(err)
	}
	writer, postponed := s.newTableWriter([]keyspace.Span{swept}, maxTableSize), expiryIndexBuilder{}
	defer writer.removeTables()
	writer.pacer, entryCount = pacer, len(keys)
	slices.SortFunc(keys, bytes.Compare)
	var record cache.Record
	var removedCount uint64
	for index, key := range slices.CompactFunc(keys, bytes.Equal) {
		pacer.pauseAt(index) // A renewed record is read, but nothing is written for it.
		if err := disk.getRecord(key, &record); err != nil {
			return 0, err
		}
		if rule.canRemove(key, &record) {
			writer.delete(key)
			removedCount++
		} else if isExpired(&record, rule.logTime) {
			postponed.add(key, rule.logTime+sweepRetryDelay.Milliseconds(), rule.logTime)
		}
	}
	writer.delete(swept.Start) // This starts a table, so that the range deletion does not widen the records'.
	postponed.writeTo(writer)
	if err := s.ingestTables(writer); err != nil {
		return 0, err
	}
	s.removedExpiredCount.Add(removedCount)
	return entryCount, nil
}

// collectDueKeys returns the storage keys of the first due entries, and those entries' span of the index.
func collectDueKeys(disk diskReader, logTime int64, pacer *pacer) (keys [][]byte, swept keyspace.Span) {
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
		pacer.pauseAt(len(keys))
		keys = append(keys, bytes.Clone(disk.Key()[expiryPrefixSize:]))
	}
	return keys, swept
}
