//go:build linux

// Command largedata measures one store whose data is much larger than its memory, without a log or a network.
//
// It loads incompressible records of 170 bytes with UUID keys in key order, and ages the store by uniform overwrites.
// It then reads uniformly, reopens the store, and reads one cold span, as a sale does. Every answer is checked.
// The writer is a closed loop that waits while the store is overloaded, as the admission of a leader does.
//
// Pin it to one core for figures per core:
//
//	go build -o bin/largedata ./benchmarks/largedata && taskset -c 0 bin/largedata -data-mib 2048 -memory-mib 80
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime/pprof"
	"time"
)

type settings struct {
	directory, profilePath           string
	dataMiB, memoryMiB, pageCacheMiB int64
	writeDuration, readDuration      time.Duration
	interval                         time.Duration
	seed                             uint64
}

func main() {
	var s settings
	flag.StringVar(&s.directory, "dir", os.TempDir(), "`directory` on the disk to measure, which needs 3 times the data")
	flag.StringVar(&s.profilePath, "cpu-profile", "", "`file` for a CPU profile")
	flag.Int64Var(&s.dataMiB, "data-mib", 2048, "size of the live keys and values")
	flag.Int64Var(&s.memoryMiB, "memory-mib", 80, "memory budget of the store")
	flag.Int64Var(&s.pageCacheMiB, "page-cache-mib", 160,
		"disk traffic after which the store's files are evicted from the page cache; 0 never evicts them")
	flag.DurationVar(&s.writeDuration, "write-duration", 5*time.Minute, "duration of the overwrites")
	flag.DurationVar(&s.readDuration, "read-duration", 10*time.Second, "duration of each phase of gets")
	flag.DurationVar(&s.interval, "interval", 5*time.Second, "time between two lines of output")
	flag.Uint64Var(&s.seed, "seed", 1, "seed of the order of the operations")
	flag.Parse()
	if err := runBenchmark(s); err != nil {
		fmt.Fprintln(os.Stderr, "largedata:", err)
		os.Exit(1)
	}
}

func runBenchmark(s settings) (err error) {
	if min(s.dataMiB, s.memoryMiB) < 1 || s.pageCacheMiB < 0 || min(s.writeDuration, s.readDuration, s.interval) <= 0 {
		return errors.New("-data-mib, -memory-mib and all durations must be positive, and -page-cache-mib at least 0")
	}
	directory, err := os.MkdirTemp(s.directory, "largedata")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if s.profilePath != "" {
		file, err := os.Create(s.profilePath)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }() // The profile is complete once it has stopped.
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	r, err := newReplica(s, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.store.Close()) }()
	return runPhases(s, r)
}

func runPhases(s settings, r *replica) error {
	stopEvictions := limitPageCache(r.config.Directory, s.pageCacheMiB<<20)
	defer stopEvictions()
	if err := r.loadRecords(); err != nil {
		return err
	}
	recordCount := len(r.versions)
	overwrites, err := measurePhase(s, r, "overwrites", s.writeDuration, func() error {
		return r.putBatch(func(int) int { return r.random.IntN(recordCount) }, batchSize)
	})
	if err != nil {
		return err
	}
	uniformGets, err := measurePhase(s, r, "uniform gets", s.readDuration, func() error {
		return r.getBatch(0, recordCount)
	})
	if err != nil {
		return err
	}
	stopEvictions() // The span fits in the page cache, which would keep it.
	openDuration, err := r.reopenStore()
	if err != nil {
		return err
	}
	saleGets, err := measurePhase(s, r, "gets of a cold span", s.readDuration, func() error {
		return r.getBatch(recordCount/2, recordCount/saleDivisor)
	})
	if err != nil {
		return err
	}
	fmt.Println()
	overwrites.printWrites()
	uniformGets.printReads()
	fmt.Printf("open: %.2f s\n", openDuration.Seconds())
	saleGets.printReads()
	return nil
}
