package localcluster

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// CheckpointWait exceeds the store's checkpoint interval. A restart replays the log after the last checkpoint, which
// would bring those keys back into the cache.
const CheckpointWait = 33 * time.Second

// Usage is the resources of the storage node that uses most of each.
type Usage struct {
	// PeakMemoryMiB is the highest resident size since the process started. It is 0 without /proc.
	PeakMemoryMiB int64 `json:"peak_memory_mib"`
	// StoreMiB is the size of the store's files, without the Raft log.
	StoreMiB int64 `json:"store_mib"`
}

// MeasureUsage skips the processes and files that disappear meanwhile.
func (c *Cluster) MeasureUsage() Usage {
	var usage Usage
	for _, process := range c.Processes {
		pid, err := c.getRunningPID(process)
		if err != nil || pid == 0 || !process.isNode() {
			continue
		}
		var peakKiB, storeBytes int64
		_, _ = fmt.Sscan(readStatusField(pid, "VmHWM"), &peakKiB) // The field is empty without /proc.
		visitFiles(filepath.Join(process.DataDirectory, "store"), func(_ string, size int64) { storeBytes += size })
		usage.PeakMemoryMiB = max(usage.PeakMemoryMiB, peakKiB>>10)
		usage.StoreMiB = max(usage.StoreMiB, storeBytes>>20)
	}
	return usage
}

// MeasureCPUTime returns [MeasureCPUTime] of p.
func (p *Process) MeasureCPUTime() time.Duration { return MeasureCPUTime(p.PID) }

// MeasureCPUTime returns the time that the threads of process pid have run. It is 0 without /proc.
func MeasureCPUTime(pid int) (total time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, path := range paths {
		var runTime time.Duration
		contents, _ := os.ReadFile(path)
		_, _ = fmt.Sscan(string(contents), &runTime) // The thread may have ended.
		total += runTime
	}
	return total
}

// readStatusField returns the text of /proc/PID/status from the value of the named field on, or "".
func readStatusField(pid int, name string) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, value, _ := strings.Cut(string(status), "\n"+name+":")
	return value
}

func visitFiles(directory string, visit func(path string, size int64)) {
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			visit(path, info.Size())
		}
		return nil
	})
}

// RestartCold restarts the storage nodes, and drops their stores from the page cache.
func (c *Cluster) RestartCold(ctx context.Context) (err error) {
	if err := c.stopProcesses((*Process).isNode); err != nil {
		return err
	}
	if _, err := Start(ctx, Options{Directory: c.directory, Executable: c.Executable}); err != nil {
		return err
	}
	return c.EvictStores()
}

// EvictStores drops the storage nodes' stores from the page cache.
func (c *Cluster) EvictStores() (err error) {
	for _, process := range c.Processes {
		visitFiles(filepath.Join(process.DataDirectory, "store"), func(path string, _ int64) {
			if err == nil {
				err = dropCachedPages(path)
			}
		})
	}
	return err
}
