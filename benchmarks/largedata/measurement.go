//go:build linux

package main

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// usage is what the process has used, since its start or during an interval.
type usage struct {
	wallTime, cpuTime       time.Duration
	readBytes, writtenBytes int64
	operationCount          int64
}

var processStart = time.Now()

func getUsage() usage {
	const blockSize = 512
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for invalid arguments.
	return usage{
		wallTime:     time.Since(processStart),
		cpuTime:      time.Duration(used.Utime.Nano() + used.Stime.Nano()),
		readBytes:    used.Inblock * blockSize,
		writtenBytes: used.Oublock * blockSize,
	}
}

// describeMemory returns the peak resident size, without the benchmark's own versions.
func (r *replica) describeMemory() string {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for invalid arguments.
	return fmt.Sprintf("peak memory %d MiB", max(used.Maxrss<<10-int64(len(r.versions)), 0)>>20)
}

func (u usage) subtract(earlier usage) usage {
	return usage{
		wallTime:       u.wallTime - earlier.wallTime,
		cpuTime:        u.cpuTime - earlier.cpuTime,
		readBytes:      u.readBytes - earlier.readBytes,
		writtenBytes:   u.writtenBytes - earlier.writtenBytes,
		operationCount: u.operationCount - earlier.operationCount,
	}
}

func (u usage) getRate() float64 { return float64(u.operationCount) / u.wallTime.Seconds() }

func (u usage) getWriteAmplification() float64 {
	return float64(u.writtenBytes) / float64(u.operationCount) / float64(recordSize)
}

func (u usage) String() string {
	count := u.operationCount
	if count == 0 {
		return fmt.Sprintf("0/s, %.1f CPU s and %d MiB read", u.cpuTime.Seconds(), u.readBytes>>20)
	}
	return fmt.Sprintf("%.0f/s, %.2f CPU µs and %d bytes read each",
		u.getRate(), float64(u.cpuTime.Microseconds())/float64(count), u.readBytes/count)
}

// phase is the measurements of one workload.
type phase struct {
	name string
	// samples has the usage at the start and after each interval, and spaceAmplifications the latter's disk use.
	samples             []usage
	spaceAmplifications []float64
	// longestStall is the longest duration of one batch.
	longestStall time.Duration
}

// errPhaseComplete ends a phase before its duration.
var errPhaseComplete = errors.New("phase is complete")

// measurePhase calls runBatch for about duration or until errPhaseComplete, and prints a line for each interval.
func measurePhase(s settings, r *replica, name string, duration time.Duration, runBatch func() error) (*phase, error) {
	p := &phase{name: name, samples: []usage{getUsage()}}
	var operationCount atomic.Int64
	var isDone atomic.Bool
	result := make(chan error)
	go func() {
		var err error
		for err == nil && !isDone.Load() {
			start := time.Now()
			err = runBatch()
			p.longestStall = max(p.longestStall, time.Since(start))
			operationCount.Add(batchSize)
		}
		result <- err
	}()
	for elapsed := time.Duration(0); elapsed < duration && !isDone.Load(); {
		select {
		case err := <-result:
			if !errors.Is(err, errPhaseComplete) {
				return nil, err
			}
			isDone.Store(true)
		case <-time.After(min(s.interval, duration)):
		}
		sample := getUsage()
		sample.operationCount = operationCount.Load()
		last := sample.subtract(p.samples[len(p.samples)-1])
		elapsed = sample.wallTime - p.samples[0].wallTime
		stats := r.store.GetStats()
		spaceAmplification := float64(stats.DiskBytes) / float64(s.dataMiB<<20)
		p.samples = append(p.samples, sample)
		p.spaceAmplifications = append(p.spaceAmplifications, spaceAmplification)
		fmt.Printf("%s %4.0f s: %v; %.0f MiB written, space %.2f, %d sublevels, %d tables, index %d MiB; %s\n",
			name, elapsed.Seconds(), last, float64(last.writtenBytes)/(1<<20), spaceAmplification, stats.Level0Sublevels,
			stats.Tables.TableCount, stats.Tables.MemoryBytes>>20, r.describeMemory())
	}
	if isDone.Swap(true) {
		return p, nil
	}
	return p, <-result
}

// getUsageFrom returns the usage from the sample with index first to the end.
func (p *phase) getUsageFrom(first int) usage {
	return p.samples[len(p.samples)-1].subtract(p.samples[first])
}

// describeWrites reports the second half, because the first postpones compactions.
func (p *phase) describeWrites() string {
	var rates []float64
	for index, sample := range p.samples[1:] {
		rates = append(rates, sample.subtract(p.samples[index]).getRate())
	}
	secondHalf := p.getUsageFrom(len(rates) / 2)
	return fmt.Sprintf("%.0f/s; second half %v, write amplification %.1f; slowest interval %.0f/s; "+
		"longest stall %.2f s; space amplification up to %.2f",
		p.getUsageFrom(0).getRate(), secondHalf, secondHalf.getWriteAmplification(), slices.Min(rates),
		p.longestStall.Seconds(), slices.Max(p.spaceAmplifications))
}
