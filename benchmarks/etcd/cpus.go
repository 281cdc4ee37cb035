package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

const nodeCount = 3

// cpuLayout is the CPUs of each node and of the clients.
type cpuLayout struct {
	nodes   [][]int
	clients []int
}

func divideCPUs(allowed []int, coresPerNode int) (cpuLayout, error) {
	nodeCPUCount := nodeCount * coresPerNode
	if coresPerNode < 1 || len(allowed) < nodeCPUCount+2 {
		return cpuLayout{}, fmt.Errorf("%d CPUs are too few for %d nodes of %d cores and 2 cores of clients", len(allowed), nodeCount, coresPerNode)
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

// getUtilization returns that of the busiest node's CPUs and that of the clients' CPUs.
func (l cpuLayout) getUtilization(before, after map[int]cpuTime) (node, clients float64) {
	getMean := func(cpus []int) float64 {
		var busy, total float64
		for _, cpu := range cpus {
			busy, total = busy+after[cpu].busy-before[cpu].busy, total+after[cpu].total-before[cpu].total
		}
		return busy / max(total, 1)
	}
	for _, cpus := range l.nodes {
		node = max(node, getMean(cpus))
	}
	return node, getMean(l.clients)
}
