//go:build linux

// Command largedata measures one store whose data is much larger than its memory, without a log or a network.
//
// It loads incompressible records of 170 bytes with UUID keys in key order, and runs the phases. By default they age
// the store by uniform overwrites, read uniformly, restart the store, and read one cold span. Every answer is checked.
// The writer is a closed loop that waits while the store is overloaded, as the admission of a leader does.
//
// Pin it to one core for figures per core:
//
//	go build -o bin/largedata ./benchmarks/largedata && taskset -c 0 bin/largedata -data-mib 2048 -memory-mib 80
//
// limit_memory.sh runs it in a memory cgroup, which replaces -page-cache-mib.
package main

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
)

type settings struct {
	directory, profileDirectory      string
	phases                           []string
	saleRate, ageRatio               float64
	dataMiB, memoryMiB, pageCacheMiB int64
	writeDuration, readDuration      time.Duration
	interval                         time.Duration
	seed                             uint64
}

func main() {
	var s settings
	flag.StringVar(&s.directory, "dir", os.TempDir(), "`directory` on the disk to measure, which needs 3 times the data")
	flag.StringVar(&s.profileDirectory, "profiles", "", "`directory` for a CPU profile of each phase")
	phaseList := flag.String("phases", "overwrites,gets,conditional-puts,scans,restart,cold-span",
		"`list` of "+strings.Join(slices.Sorted(maps.Keys(phasesByName)), ", "))
	flag.Float64Var(&s.saleRate, "sale-rate", 250_000, "highest writes per second of the phases holds and counter")
	flag.Float64Var(&s.ageRatio, "age-ratio", 0.5, "overwrites of the phase age for each record; a full disk ends it")
	flag.Int64Var(&s.dataMiB, "data-mib", 2048, "size of the live keys and values")
	flag.Int64Var(&s.memoryMiB, "memory-mib", 80, "memory budget of the store")
	flag.Int64Var(&s.pageCacheMiB, "page-cache-mib", 160,
		"disk traffic after which the store's files are evicted from the page cache; 0 never evicts them")
	flag.DurationVar(&s.writeDuration, "write-duration", 5*time.Minute,
		"duration of the phases overwrites, holds and counter")
	flag.DurationVar(&s.readDuration, "read-duration", 10*time.Second, "duration of each other phase")
	flag.DurationVar(&s.interval, "interval", 5*time.Second, "time between two lines of output")
	flag.Uint64Var(&s.seed, "seed", 1, "seed of the order of the operations")
	flag.Parse()
	s.phases = strings.Split(*phaseList, ",")
	if err := runBenchmark(s); err != nil {
		fmt.Fprintln(os.Stderr, "largedata:", err)
		os.Exit(1)
	}
}

func runBenchmark(s settings) (err error) {
	if min(s.dataMiB, s.memoryMiB) < 1 || s.pageCacheMiB < 0 || min(s.writeDuration, s.readDuration, s.interval) <= 0 {
		return errors.New("-data-mib, -memory-mib and all durations must be positive, and -page-cache-mib at least 0")
	}
	if min(s.saleRate, s.ageRatio) <= 0 {
		return fmt.Errorf("-sale-rate %g and -age-ratio %g must be positive", s.saleRate, s.ageRatio)
	}
	for _, name := range s.phases {
		if phasesByName[name] == nil {
			return fmt.Errorf("-phases has the unknown phase %q", name)
		}
	}
	directory, err := os.MkdirTemp(s.directory, "largedata")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	// The runtime has the settings of a node, whose store gets half of its budget.
	const minNodeBudget = 256 << 20
	debug.SetMemoryLimit(node.GetRuntimeMemoryLimit(max(2*s.memoryMiB<<20, minNodeBudget)))
	platform.UseHugePages(s.memoryMiB << 20)
	r, err := newReplica(s, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.store.Close()) }()
	b := &benchmark{settings: s, replica: r}
	return b.runPhases()
}
