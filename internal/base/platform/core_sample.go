package platform

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// The probe sorts probeValueCount values, which takes some microseconds. Its fastest run was not interrupted.
	probeValueCount = 512
	probeRunCount   = 3
	// clockTick is the unit of /proc/stat.
	clockTick = 10 * time.Millisecond
)

// CoreSample describes the cores that a process may run on. The zero value is unknown.
type CoreSample struct {
	// ProbeTime is the duration of a fixed computation.
	ProbeTime time.Duration
	// These are sums over the cores since the machine booted. StolenTime is the time for which a hypervisor has kept a
	// core with work from running.
	BusyTime, IdleTime, StolenTime time.Duration
}

func (system) SampleCores() CoreSample {
	statistics, _ := os.ReadFile("/proc/stat") // After an error it lists no core.
	sample := sumCoreTimes(string(statistics), readAffinity())
	sample.ProbeTime = runProbe()
	for range probeRunCount - 1 {
		sample.ProbeTime = min(sample.ProbeTime, runProbe())
	}
	return sample
}

// sumCoreTimes returns the times that statistics, the content of /proc/stat, lists for the allowed cores.
func sumCoreTimes(statistics string, isAllowed func(core int) bool) (sum CoreSample) {
	// The columns are user, nice, system, idle, iowait, irq, softirq and steal.
	columns := [...]*time.Duration{
		&sum.BusyTime, &sum.BusyTime, &sum.BusyTime, &sum.IdleTime, &sum.IdleTime, &sum.BusyTime, &sum.BusyTime,
		&sum.StolenTime,
	}
	for line := range strings.Lines(statistics) {
		name, values, _ := strings.Cut(line, " ")
		core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu"))
		if err != nil || !isAllowed(core) {
			continue
		}
		fields := strings.Fields(values)
		for index := range min(len(fields), len(columns)) {
			tickCount, _ := strconv.ParseInt(fields[index], 10, 64) // A malformed field counts as 0.
			*columns[index] += time.Duration(tickCount) * clockTick
		}
	}
	return sum
}

func runProbe() time.Duration {
	var values [probeValueCount]uint32
	state := uint32(1)
	for index := range values {
		state = state*1664525 + 1013904223
		values[index] = state
	}
	startTime := time.Now()
	slices.Sort(values[:])
	return time.Since(startTime)
}
