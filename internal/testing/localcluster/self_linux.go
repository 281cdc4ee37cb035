package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// ListAllowedCPUs returns the CPUs that this process may run on, or nil if that is not known.
func ListAllowedCPUs() (cpus []int) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return nil
	}
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// AvoidPinnedCPUs moves this process off the CPUs of the nodes and gateways, if at least two others
// remain. It is best effort: a thread that starts or ends meanwhile is ignored.
func (c *Cluster) AvoidPinnedCPUs() {
	var remaining unix.CPUSet
	for _, cpu := range ListAllowedCPUs() {
		if !slices.Contains(c.CPUs, cpu) && !slices.Contains(c.GatewayCPUs, cpu) {
			remaining.Set(cpu)
		}
	}
	if len(c.CPUs) == 0 || remaining.Count() < 2 {
		return
	}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.SchedSetaffinity(id, &remaining)
		}
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), remaining.Count()))
}

// dropCachedPages evicts the synced pages of the file at path, if it still exists.
func dropCachedPages(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}
