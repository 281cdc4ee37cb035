package engine

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minBallastBytes is for the metadata, the manifest, and the first portions of deletes.
	minBallastBytes = 1 << 20
	// The ballast is allocated with ballastGrowthFactor times its need, and again once it has over maxBallastExcess times
	// the need of the last ballastShrinkCount measurements.
	ballastGrowthFactor = 2
	maxBallastExcess    = 4
	ballastShrinkCount  = 120
)

// ballast is an allocated file without contents. It keeps from other programs the part of the reserves that the next
// checkpoint and the next merge need, and is removed once the disk lacks that. No delete frees space without them.
type ballast struct {
	// size counts as free space.
	size atomic.Int64
	// excessCount is the measurements in a row at which size was excessive. It belongs to the background executor.
	excessCount int
}

// maintainBallast runs on the background executor.
func (e *Engine) maintainBallast() {
	b := &e.ballast
	space := e.diskSpace.Load()
	if space == &unmeasuredDisk || e.BeginUse() != nil {
		return
	}
	defer e.EndUse()
	size := b.size.Load()
	expectedSize := min(ballastGrowthFactor*space.ballastNeed, 2*space.deleteReserve)
	b.excessCount++
	if size <= maxBallastExcess*space.ballastNeed {
		b.excessCount = 0
	}
	switch {
	case space.freeBytes < 2*size || e.isWriteBackFailing.Load():
		e.resizeBallast(0)
	case e.isDiskLow.Load() || space.freeBytes < 4*expectedSize:
	case size < min(space.ballastNeed, expectedSize) || b.excessCount >= ballastShrinkCount:
		e.resizeBallast(expectedSize)
	}
}

// resizeBallast leaves any error to the next call. Each start removes the file with its directory.
func (e *Engine) resizeBallast(size int64) {
	b := &e.ballast
	fs := e.config.FS
	directory := e.config.getStagingDirectory()
	if b.size.Load() > 0 && fs.RemoveAll(directory) != nil {
		return
	}
	b.size.Store(0)
	if size == 0 || fs.MkdirAll(directory, 0o700) != nil {
		return
	}
	file, err := fs.Create(fs.PathJoin(directory, "ballast"), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, size), file.Close())
	}
	if err == nil {
		b.size.Store(size)
	} else {
		_ = fs.RemoveAll(directory) // It may hold a part of size.
	}
}
