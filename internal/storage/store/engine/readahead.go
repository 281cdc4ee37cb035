package engine

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

const (
	// A table is read ahead after one waiting read for each bytesPerDiskRead of it within diskReadPeriod. At that
	// rate, two seconds of random reads cost as much as the whole table. The period is shorter because a follower
	// reads serially, and exports nothing until it has applied the operations before a Release.
	bytesPerDiskRead = 1 << 20
	diskReadPeriod   = 400 * time.Millisecond
	// A table's reads count from number minDiskReadCount of its period on. Among hundreds of tables, fewer meet by chance.
	minDiskReadCount = 8
	// The hot tables take at most hotBudgetRatio memory budgets and maxWarmBytes, and as much may be read ahead in each
	// readAheadRefillTime.
	hotBudgetRatio      = 4
	readAheadRefillTime = 30 * time.Second
	// readAheadInterval bounds the waste if the tables in use do not fit in the page cache.
	readAheadInterval = time.Minute
	// maxDemandAge is the time without a waiting read after which a queued table is passed over. The source of a
	// handoff has queued the tables of keys that it no longer serves.
	maxDemandAge = 50 * time.Millisecond
	// prefetchSize is what Linux accepts in one call by default.
	prefetchSize = 128 << 10
	// maxPendingPrefetchBytes is small enough that a sync of the log waits about a millisecond behind it.
	maxPendingPrefetchBytes = 1 << 20
	readAheadWorkerCount    = 2
)

// readAhead reads a whole table into the page cache while it is hot: its random reads often wait for the disk, and
// far more often than those of a large store's other tables. The keys of a sale are cold when it opens, and a disk
// delivers records hundreds of times faster in sequence.
//
// It sees only the reads of the lookup index, so compactions, surveys and the loading of indexes make no table hot.
type readAhead struct {
	fs       vfs.FS
	platform platform.Platform
	workers  platform.Executor
	// maxHotBytes bounds the total size of the hot tables.
	maxHotBytes int64
	// diskReadCount is the random reads of all tables that have waited.
	diskReadCount atomic.Int64
	// roundSize is a decaying maximum of the keys of a loader's round. It may lose concurrent changes.
	roundSize atomic.Int64

	mutex sync.Mutex
	// refillTime is the time at which the budget is maxHotBytes again.
	refillTime time.Duration
}

func newReadAhead(config Config) *readAhead {
	return &readAhead{
		fs:          config.FS,
		platform:    config.Platform,
		workers:     config.Platform.NewPool("read-ahead", readAheadWorkerCount),
		maxHotBytes: min(hotBudgetRatio*config.MemoryBudget, maxWarmBytes),
	}
}

// watchFile returns the function that counts each read of file, the table name, that has waited for the disk.
func (r *readAhead) watchFile(name string, file vfs.File) func(offset int64, size int) {
	f := &readAheadFile{file: file, readAhead: r}
	return func(offset int64, size int) {
		if f.recordDiskRead(offset, size, r.platform.Monotonic()) {
			r.workers.Submit(func() {
				if f.startLoad(r.platform.Monotonic()) {
					r.loadTable(name)
				}
			})
		}
	}
}

// recordRound precedes the reads of keyCount sorted keys.
func (r *readAhead) recordRound(keyCount int) {
	r.roundSize.Store(max(int64(keyCount), r.roundSize.Load()*15/16))
}

// reserveBytes takes size from the budget, and reports whether it had as much.
func (r *readAhead) reserveBytes(size int64, now time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	refillTime := max(r.refillTime, now) + time.Duration(float64(readAheadRefillTime)*float64(size)/float64(r.maxHotBytes))
	if refillTime > now+readAheadRefillTime {
		return false
	}
	r.refillTime = refillTime
	return true
}

// loadTable reads a table into the page cache. It runs on a worker, and ignores errors: the table may have been
// deleted, and damage is reported by the read that needs the data.
func (r *readAhead) loadTable(name string) {
	file, err := r.fs.Open(name, vfs.RandomReadsOption) // The kernel's own read-ahead would queue megabytes.
	if err != nil {
		return
	}
	for offset := int64(0); err == nil; offset += prefetchSize {
		_ = file.Prefetch(offset, prefetchSize)
		if end := offset + prefetchSize; end%maxPendingPrefetchBytes == 0 {
			_, err = file.ReadAt(make([]byte, 1), end-1) // Waits for the disk, and fails past the table's end.
		}
	}
	_ = file.Close()
}

// readAheadFile counts the reads of a table that waited for the disk.
type readAheadFile struct {
	file      vfs.File
	readAhead *readAhead

	mutex sync.Mutex
	// diskReadCount is the reads that have waited since periodStart, which is in the future after a read-ahead.
	// earlierReadCount is the count of all tables before those.
	diskReadCount, earlierReadCount int64
	periodStart                     time.Duration
	size                            int64 // 0 until a read has waited.
	// lastWaitTime and lastWaitEnd are the time and the end offset of the last read that has waited.
	lastWaitTime time.Duration
	lastWaitEnd  int64
	isQueued     bool
}

// recordDiskRead reports whether the table should now be queued for a worker.
func (f *readAheadFile) recordDiskRead(offset int64, size int, now time.Duration) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isSequential := offset > 0 && offset == f.lastWaitEnd // A scan, an export or a rewrite reads each block once.
	f.lastWaitTime = now
	f.lastWaitEnd = offset + int64(size)
	if isSequential {
		return false
	}
	totalCount := f.readAhead.diskReadCount.Add(1)
	if f.isQueued || now < f.periodStart {
		return false
	}
	if f.size == 0 {
		info, err := f.file.Stat()
		if err != nil {
			return false
		}
		f.size = info.Size()
	}
	if f.diskReadCount == 0 || now-f.periodStart > diskReadPeriod {
		f.periodStart = now
		f.diskReadCount = 0
		f.earlierReadCount = totalCount - 1
	}
	f.diskReadCount++
	isFrequent := f.diskReadCount >= minDiskReadCount && f.diskReadCount*bytesPerDiskRead >= f.size
	// Each hot table has at least the part of all waiting reads that it takes of maxHotBytes, so together they fit.
	// A round reads one table after another, so its reads of the later ones count in advance.
	const chanceCount = minDiskReadCount - 1
	periodCount := totalCount - f.earlierReadCount + f.readAhead.roundSize.Load()
	readShare := float64(f.diskReadCount-chanceCount) / float64(periodCount-chanceCount)
	f.isQueued = isFrequent && readShare*float64(f.readAhead.maxHotBytes) >= float64(f.size)
	return f.isQueued
}

// startLoad reports whether the queued table is still in demand, and within the budget. If it is not in demand, its
// next waiting read queues it again.
func (f *readAheadFile) startLoad(now time.Duration) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isQueued = false
	if now-f.lastWaitTime > maxDemandAge {
		f.periodStart = now
		f.earlierReadCount = f.readAhead.diskReadCount.Load() - f.diskReadCount
		return false
	}
	f.diskReadCount = 0
	if !f.readAhead.reserveBytes(f.size, now) {
		return false
	}
	f.periodStart = now + readAheadInterval
	return true
}
