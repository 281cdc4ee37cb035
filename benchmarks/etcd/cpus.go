package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	nodeCount = 3
	// saturatedUtilization is below 1, because a closed loop leaves even its bottleneck idle between bursts.
	saturatedUtilization = 0.75
)

// cpuLayout is the CPUs of each node and of the clients.
type cpuLayout struct {
	nodes   [][]int
	clients []int
}

func divideCPUs(allowed []int, coresPerNode int) (cpuLayout, error) {
	nodeCPUCount := nodeCount * coresPerNode
	if coresPerNode < 1 || len(allowed) < nodeCPUCount+2 {
		return cpuLayout{}, fmt.Errorf("%d CPUs are too few for %d nodes of %d cores and 2 cores of clients", len(allowed),
			nodeCount, coresPerNode)
	}
	return cpuLayout{slices.Collect(slices.Chunk(allowed[:nodeCPUCount], coresPerNode)), allowed[nodeCPUCount:]}, nil
}

// formatNodeCPUs returns the CPUs of the node at index, as a list for taskset.
func (l cpuLayout) formatNodeCPUs(index int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(l.nodes[index]), "[]"), " ", ",")
}

// cpuTime is the cumulative time of one CPU, in ticks.
type cpuTime struct{ busy, total float64 }

// readCPUTimes returns the times by CPU number. It is empty on a system without /proc/stat.
func readCPUTimes() map[int]cpuTime {
	times := map[int]cpuTime{}
	contents, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(contents)) {
		var name string
		var user, nice, kernel, idle, ioWait, interrupt, softInterrupt, steal float64
		_, scanErr := fmt.Sscan(line, &name, &user, &nice, &kernel, &idle, &ioWait, &interrupt, &softInterrupt, &steal)
		if cpu, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && scanErr == nil {
			busy := user + nice + kernel + interrupt + softInterrupt + steal
			times[cpu] = cpuTime{busy, busy + idle + ioWait}
		}
	}
	return times
}

// readWrittenBytes returns the bytes written to all disks. It is 0 on a system without /proc/vmstat.
func readWrittenBytes() float64 {
	contents, _ := os.ReadFile("/proc/vmstat")
	_, rest, _ := strings.Cut(string(contents), "\npgpgout ")
	var kibibytes float64
	_, _ = fmt.Sscan(rest, &kibibytes)
	return kibibytes * 1024
}

// usage is the machine's use during one measurement.
type usage struct {
	// node and clients are the utilization of the busiest node's CPUs and of the clients' CPUs, from 0 to 1.
	node, clients      float64
	diskBytesPerSecond float64
}

func (u usage) String() string {
	text := fmt.Sprintf("%6.0f %8.0f %9.0f", u.node*100, u.clients*100, u.diskBytesPerSecond/1e6)
	if u.clients >= saturatedUtilization {
		text += "  the clients are the limit: give the benchmark more CPUs"
	}
	return text
}

// startUsageMeter returns a function that returns the usage since this call.
func (l cpuLayout) startUsageMeter() func() usage {
	start := time.Now()
	before := readCPUTimes()
	writtenBytes := readWrittenBytes()
	return func() usage {
		after := readCPUTimes()
		getMean := func(cpus []int) float64 {
			var busy, total float64
			for _, cpu := range cpus {
				busy = busy + after[cpu].busy - before[cpu].busy
				total = total + after[cpu].total - before[cpu].total
			}
			return busy / max(total, 1)
		}
		result := usage{
			clients: getMean(l.clients), diskBytesPerSecond: (readWrittenBytes() - writtenBytes) / time.Since(start).Seconds(),
		}
		for _, cpus := range l.nodes {
			result.node = max(result.node, getMean(cpus))
		}
		return result
	}
}
