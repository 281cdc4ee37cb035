package engine

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

// The free space of a disk has these parts, from the last to be used to the first:
//
//   - A quarter of the base reserve is for the log, and for the checkpoints of entries that are never refused.
//   - The overlap reserve, at least another quarter, is for the compactor. A file stays until all of its keys have
//     been rewritten, so a pass over the keys holds a second copy of the tables that overlap its start
//     or its cursor.
//   - Half of the base reserve is for deletes. Beyond it the disk is critical, and they wait for the compactor.
//   - The remainder is for all writes. Without one, the disk is low.
const (
	// The base reserve is minFreeDiskBytes plus the cache's budget, so that the cache can still be written back.
	// On a small disk, it is a tenth of the disk plus what the cache has yet to write.
	minFreeDiskBytes = 256 << 20
	// maxOverlapDivisor is the inverse of the largest part of a disk that is reserved for overlapping tables.
	maxOverlapDivisor = 5
	// Overlapping tables are merged to lower their reserve, if that rewrites at most maxMergeCostRatio times its size.
	maxMergeCostRatio = 32
	// minDeleteAllowance is the entries that a critical disk accepts between two passes of the compactor. Deleting
	// more is the only way out if those free nothing.
	minDeleteAllowance = 64 << 10
	// deleteAllowanceDivisor is the inverse of the part of the free space that replaces minDeleteAllowance.
	deleteAllowanceDivisor = 16
)

// diskSpace is one measurement of the disk, in bytes. It is immutable.
type diskSpace struct {
	freeBytes int64
	// writableBytes is the free space beyond all reserves. The disk is low below 0, and critical below -deleteReserve.
	writableBytes, deleteReserve int64
	// rewritableBytes is the free space that the compactor may use.
	rewritableBytes int64
	// ballastNeed is the space for the next checkpoint and the next merge, or 0 for an empty store.
	ballastNeed int64
	// lacksCompactionSpace is set if the tables that an unfinished tier cuts might use up writableBytes.
	lacksCompactionSpace bool
	// needsFewerRuns is set if the overlap reserve is about to refuse writes, and merges can lower it cheaply.
	needsFewerRuns bool
}

// unmeasuredDisk stands for a file system that reports no usage. It is found full only by a failed checkpoint.
var unmeasuredDisk = diskSpace{freeBytes: math.MaxInt64, writableBytes: math.MaxInt64, rewritableBytes: math.MaxInt64}

// checkDiskSpace measures the disk.
func (e *Engine) checkDiskSpace() {
	usage, isMeasured := durable.MeasureDisk(e.config.FS, e.config.Directory)
	if !isMeasured {
		return
	}
	freeBytes := int64(usage.AvailBytes) + e.ballast.size.Load()
	totalBytes := int64(usage.TotalBytes)
	tables := e.database.lookupIndex.GetTableSizes()
	tableSize := int64(e.getTableSize())
	maxReserve := minFreeDiskBytes + getMaxCacheSize(e.config.MemoryBudget)
	quarter := min(maxReserve, totalBytes/10) / 4
	overlapReserve := min(2*tables.MaxOverlap+tableSize, tables.Total, totalBytes/maxOverlapDivisor)
	extraOverlapReserve := max(overlapReserve-quarter, 0)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	unwrittenBytes := int64(e.estimateUnwrittenBytes())
	writableBytes := freeBytes - min(maxReserve, totalBytes/10+unwrittenBytes) - extraOverlapReserve
	e.writableBytes.Store(writableBytes)
	ballastNeed := unwrittenBytes + min(tables.Total, tablesPerStep*tableSize)
	if ballastNeed > 0 {
		ballastNeed += minBallastBytes
	}
	e.diskSpace.Store(&diskSpace{
		freeBytes: freeBytes, writableBytes: writableBytes, deleteReserve: 2 * quarter, ballastNeed: ballastNeed,
		rewritableBytes:      freeBytes - unwrittenBytes - quarter,
		lacksCompactionSpace: writableBytes < min(tables.Total, 2*tables.MaxOverlap+tablesPerStep*tableSize),
		needsFewerRuns:       writableBytes < extraOverlapReserve && maxMergeCostRatio*extraOverlapReserve > tables.Total,
	})
	e.publishDiskState()
}

// estimateUnwrittenBytes returns the disk space that the changes since the last durable checkpoint need. A
// layer also holds records that were only read, and the log also those that were overwritten, so the smaller
// size counts. The caller holds the mutex.
func (e *Engine) estimateUnwrittenBytes() int {
	size := min(e.cache.ActiveSize(), e.logBytes) + e.getUnwrittenBlobBytes()
	if c := e.checkpoint; c != nil {
		size += min(c.layer.Size(), c.logBytes)
	}
	return size
}

// chargeDiskSpace counts an entry of size bytes, once for the log and once for its table. Writes can fill a
// small disk between two measurements. The caller holds the mutex.
func (e *Engine) chargeDiskSpace(size int) {
	if e.writableBytes.Add(-2*int64(size)) < 0 {
		e.unreclaimedBytes += int64(size)
		e.publishDiskState()
	}
}

// publishDiskState derives the flags of the disk from writableBytes. The caller holds the mutex.
func (e *Engine) publishDiskState() {
	space := e.diskSpace.Load()
	isCritical := e.writableBytes.Load() < -space.deleteReserve
	if !isCritical {
		e.unreclaimedBytes = 0
	}
	e.isDiskLow.Store(e.writableBytes.Load() < 0)
	e.isDiskCritical.Store(isCritical)
	e.delaysDeletes.Store(e.unreclaimedBytes > max(minDeleteAllowance, space.freeBytes/deleteAllowanceDivisor))
}

// renewDeleteAllowance follows a pass of the compactor after which it can free nothing more.
func (e *Engine) renewDeleteAllowance() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.unreclaimedBytes > 0 && e.checkpoint == nil && !e.compactor.isRequested.Load() {
		e.unreclaimedBytes = min(e.unreclaimedBytes, int64(e.logBytes))
		e.publishDiskState()
	}
}

// Erase removes the records of the closed store in directory, so that the next [Open] starts empty. If it is
// interrupted, the store has all of its records or none, and Open removes the remaining files.
func Erase(fs vfs.FS, directory string) error {
	config := Config{FS: fs, Directory: directory}
	if err := fs.RemoveAll(config.getStagingDirectory()); err != nil {
		return err
	}
	if err := fs.Rename(config.getDatabaseDirectory(), config.getStagingDirectory()); err != nil {
		return err
	}
	if err := durable.SyncDirectory(fs, directory); err != nil {
		return err
	}
	return fs.RemoveAll(config.getStagingDirectory())
}
