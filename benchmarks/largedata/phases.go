//go:build linux

package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"time"
)

// saleDivisor is the inverse of the part of the records that the gets of a cold span read.
const saleDivisor = 64

var phasesByName = map[string]func(*benchmark) error{
	"age":        (*benchmark).ageRecords,
	"overwrites": func(b *benchmark) error { return b.measureWrites(b.replica.putRandomBatch) },
	"holds":      func(b *benchmark) error { return b.measureWrites(b.limitRate(b.replica.holdBatch)) },
	"counter":    func(b *benchmark) error { return b.measureWrites(b.limitRate(b.replica.incrementBatch)) },
	"gets": func(b *benchmark) error {
		return b.measureReads(func() error { return b.replica.getBatch(0, len(b.replica.versions)) })
	},
	"conditional-puts": func(b *benchmark) error { return b.measureReads(b.replica.putConditionalBatch) },
	"scans":            func(b *benchmark) error { return b.measureReads(b.replica.scanBatch) },
	"restart":          (*benchmark).measureRestart,
	"cold-span":        (*benchmark).measureColdSpan,
}

// benchmark runs phases, one at a time.
type benchmark struct {
	settings  settings
	replica   *replica
	phaseName string
	summaries strings.Builder
	// stopEvictions lifts the limit of the page cache.
	stopEvictions func()
}

func (b *benchmark) runPhases() error {
	b.stopEvictions = limitPageCache(b.replica.config.Directory, b.settings.pageCacheMiB<<20)
	defer b.stopEvictions()
	defer func() { fmt.Print("\n", b.summaries.String(), b.replica.describeMemory(), "\n") }()
	if err := b.runPhase("load", (*benchmark).measureLoad); err != nil {
		return fmt.Errorf("phase load: %w", err)
	}
	for _, name := range b.settings.phases {
		if err := b.runPhase(name, phasesByName[name]); err != nil {
			return fmt.Errorf("phase %s: %w", name, err)
		}
	}
	return nil
}

func (b *benchmark) runPhase(name string, run func(*benchmark) error) error {
	b.phaseName = name
	if b.settings.profileDirectory == "" {
		return run(b)
	}
	file, err := os.Create(filepath.Join(b.settings.profileDirectory, name+".pprof"))
	if err != nil {
		return err
	}
	err = pprof.StartCPUProfile(file)
	if err == nil {
		err = run(b)
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}

func (b *benchmark) addSummary(format string, values ...any) {
	summary := fmt.Sprintf("%s: %s\n", b.phaseName, fmt.Sprintf(format, values...))
	b.summaries.WriteString(summary)
	fmt.Print("= ", summary) // A process that is killed prints no final summary.
}

// measureBatches calls runBatch with the multiples of batchSize below operationCount.
func (b *benchmark) measureBatches(operationCount int, runBatch func(first int) error) error {
	first := -batchSize
	p, err := measurePhase(b.settings, b.replica, b.phaseName, math.MaxInt64, func() error {
		first += batchSize
		if first >= operationCount {
			return errPhaseComplete
		}
		return runBatch(first)
	})
	if err == nil {
		used := p.getUsageFrom(0)
		b.addSummary("%d in %.0f s, %v; space amplification %.2f", used.operationCount, used.wallTime.Seconds(), used,
			p.spaceAmplifications[len(p.spaceAmplifications)-1])
	}
	return err
}

func (b *benchmark) measureLoad() error {
	r := b.replica
	if err := r.assignKeys(); err != nil {
		return err
	}
	if err := b.measureBatches(len(r.versions), r.loadBatch); err != nil {
		return err
	}
	r.waitForCheckpoint()
	return nil
}

// ageRecords ends early on a disk that is nearly full, on which the later phases would measure urgent merges.
func (b *benchmark) ageRecords() error {
	r := b.replica
	return b.measureBatches(int(b.settings.ageRatio*float64(len(r.versions))), func(int) error {
		if r.store.GetWritableBytes() < 2*r.config.MemoryBudget {
			return errPhaseComplete
		}
		return r.putRandomBatch()
	})
}

// limitRate returns runBatch for at most the sale's rate. It makes up for a delay of up to a second.
func (b *benchmark) limitRate(runBatch func() error) func() error {
	interval := time.Duration(batchSize / b.settings.saleRate * float64(time.Second))
	nextTime := time.Now()
	return func() error {
		delay := time.Until(nextTime)
		time.Sleep(delay)
		nextTime = nextTime.Add(interval + max(-delay-time.Second, 0))
		return runBatch()
	}
}

func (b *benchmark) measureWrites(runBatch func() error) error {
	p, err := measurePhase(b.settings, b.replica, b.phaseName, b.settings.writeDuration, runBatch)
	if err == nil {
		b.addSummary("%s", p.describeWrites())
	}
	return err
}

func (b *benchmark) measureReads(runBatch func() error) error {
	p, err := measurePhase(b.settings, b.replica, b.phaseName, b.settings.readDuration, runBatch)
	if err == nil {
		b.addSummary("%v", p.getUsageFrom(0))
	}
	return err
}

// measureRestart stops the store during conditional puts, whose replay reads the disk. Close leaves the files as a kill
// does.
func (b *benchmark) measureRestart() error {
	r := b.replica
	r.waitForCheckpoint()
	r.keepsLog = true
	defer func() { r.keepsLog = false }()
	if err := b.measureReads(r.putConditionalBatch); err != nil {
		return err
	}
	opening, err := r.reopenStore()
	if err != nil {
		return err
	}
	replay, err := r.replayLog()
	if err != nil {
		return err
	}
	stats := r.store.GetStats()
	b.addSummary("open %.2f s, %.2f CPU s, %d MiB read; replay of %d puts %.2f s; %d tables of %d MiB, index %d MiB",
		opening.wallTime.Seconds(), opening.cpuTime.Seconds(), opening.readBytes>>20, replay.operationCount,
		replay.wallTime.Seconds(), stats.Tables.TableCount, stats.LiveTableBytes>>20, stats.Tables.MemoryBytes>>20)
	return nil
}

// measureColdSpan reads as a sale does.
func (b *benchmark) measureColdSpan() error {
	b.stopEvictions() // The span fits in the page cache, which would keep it.
	evictFiles(b.replica.config.Directory)
	recordCount := len(b.replica.versions)
	return b.measureReads(func() error { return b.replica.getBatch(recordCount/2, recordCount/saleDivisor) })
}
