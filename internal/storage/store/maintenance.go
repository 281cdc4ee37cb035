package store

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	// Writes are refused below minFreeDiskBytes plus the cache's budget, or below a tenth of a small
	// disk, so that the cache can still be written back.
	minFreeDiskBytes = 256 << 20
	// Compaction starts at compactionSublevels, and stops pausing at urgentSublevels.
	compactionSublevels = 20
	urgentSublevels     = 32
	// Compaction is behind when level 0 exceeds both of these.
	maxLevel0Sublevels = 48
	maxLevel0Bytes     = 512 << 20
)

func (s *Store) startMaintenance() {
	s.background = s.config.Platform.NewExecutor("store-background")
	s.writeBackPool = s.config.Platform.NewPool("store-background", s.config.Platform.CoreCount())
	s.sorter = s.config.Platform.NewExecutor("store-background")
	s.pins.remover = s.config.Platform.NewExecutor("store-background")
	s.reclaimer.executor = s.config.Platform.NewExecutor("store-background")
	s.reclaimer.request()
	s.checkDiskSpace()
	platform.Repeat(s.background, checkpointInterval, s.RequestCheckpoint)
	platform.Repeat(s.background, maintenanceInterval, func() {
		s.checkDiskSpace()
		s.pins.expire()
		s.maintainTables()
		if s.reclaimer.scanWaste.hasNewKeys.Load() {
			s.reclaimer.request()
		}
	})
}

func (s *Store) checkDiskSpace() {
	// A file system that reports no usage is found full only by a failed checkpoint.
	if usage, err := s.config.FS.GetDiskUsage(s.config.Directory); err == nil {
		reservedBytes := minFreeDiskBytes + uint64(getMaxCacheSize(s.config.MemoryBudget))
		s.isDiskLow.Store(usage.AvailBytes < min(reservedBytes, usage.TotalBytes/10))
	}
}

func (s *Store) maintainTables() {
	if s.beginUse() != nil {
		return
	}
	defer s.endUse()
	s.database.compactions.startWaitingCompactions()
	s.database.lookupIndex.Maintain(s.database.DB)
	s.mutex.Lock()
	s.scans.Maintain(s.getScanCacheBudget())
	s.resizeCache()
	s.mutex.Unlock()
	metrics := s.database.Metrics()
	lastLevelSize := metrics.Levels[len(metrics.Levels)-1].TablesSize
	s.database.skipsLastFilters.Store(lastLevelSize > maxFilteredSizeRatio*GetBlockCacheSize(s.config.MemoryBudget))
	level := metrics.Levels[0]
	s.level0Sublevels.Store(level.Sublevels)
	s.isCompactionBehind.Store(level.Sublevels > maxLevel0Sublevels && level.TablesSize > maxLevel0Bytes)
}

// getCompactionShare returns the part of the time that a compaction needs.
func (s *Store) getCompactionShare() float64 {
	urgency := float64(s.level0Sublevels.Load()-compactionSublevels) / (urgentSublevels - compactionSublevels)
	return max(2*minShare, urgency) * float64(s.config.Platform.CoreCount())
}
