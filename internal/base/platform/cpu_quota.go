package platform

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
)

var getCPUQuota = sync.OnceValue(func() float64 { return readCPUQuota(os.DirFS("/")) })

// CPUQuota differs from the default of GOMAXPROCS, which is rounded up and at least 2.
func (system) CPUQuota() float64 { return getCPUQuota() }

// readCPUQuota returns the lowest quota of the process's cgroups of version 1 and 2 and of their ancestors, in cores.
// In a container only some of those are visible. The result is infinite if root shows no quota.
func readCPUQuota(root fs.FS) float64 {
	readFile := func(directory, name string) string {
		content, _ := fs.ReadFile(root, path.Join(directory, name)) // A missing file is no limit.
		return strings.TrimSpace(string(content))
	}
	quota := math.Inf(1)
	for line := range strings.SplitSeq(readFile("proc/self", "cgroup"), "\n") {
		fields := strings.SplitN(line, ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "cpu") {
			continue
		}
		for cgroup := path.Join("/", fields[2]); ; cgroup = path.Dir(cgroup) {
			limit := readFile(path.Join("sys/fs/cgroup", cgroup), "cpu.max")
			if isVersion1 := fields[1] != ""; isVersion1 {
				directory := path.Join("sys/fs/cgroup/cpu", cgroup)
				limit = readFile(directory, "cpu.cfs_quota_us") + " " + readFile(directory, "cpu.cfs_period_us")
			}
			var runTime, period int64
			if _, err := fmt.Sscan(limit, &runTime, &period); err == nil && runTime > 0 && period > 0 {
				quota = min(quota, float64(runTime)/float64(period))
			}
			if cgroup == "/" {
				break
			}
		}
	}
	return quota
}
