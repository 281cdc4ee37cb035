package datapath

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
)

// runningReads tracks the read tasks that are confirmed and not finished. It is safe for concurrent use.
type runningReads struct {
	// failureCount is the number of tasks in which the store has failed a read.
	failureCount atomic.Uint64

	mutex sync.Mutex
	// confirmTimes has one element for each task, oldest first.
	confirmTimes []time.Duration
}

// addTasks adds count tasks, which must not be 0, and returns the time of the oldest unfinished one.
func (r *runningReads) addTasks(confirmTime time.Duration, count int) (oldestTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for range count {
		r.confirmTimes = append(r.confirmTimes, confirmTime)
	}
	return r.confirmTimes[0]
}

func (r *runningReads) removeTask(confirmTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.Index(r.confirmTimes, confirmTime)
	r.confirmTimes = slices.Delete(r.confirmTimes, index, index+1)
}

// GetReadProgress is [replication.Config.GetReadProgress].
func (s *Server) GetReadProgress() replication.ReadProgress {
	r := &s.running
	progress := replication.ReadProgress{
		FailureCount: r.failureCount.Load(), DiskReadCount: s.config.Store.CountDiskReads(),
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.confirmTimes) > 0 {
		progress.OldestStartTime = r.confirmTimes[0]
	}
	return progress
}
