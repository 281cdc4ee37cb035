//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
)

const (
	// bulkWindow is the operations in flight of the phases that read no disk.
	bulkWindow        = 16384
	cachedRecordCount = 100_000
	// probeTimeout is the resolution of the time to the first write.
	probeTimeout = 100 * time.Millisecond
)

var phasesByName = map[string]func(*benchmark) error{
	"age":              (*benchmark).ageRecords,
	"gets":             newClosedLoopPhase(generator.startGet, 1),
	"zipf-gets":        newClosedLoopPhase(generator.startZipfGet, 1),
	"multi-gets":       newClosedLoopPhase(generator.startMultiGet, multiGetKeyCount),
	"conditional-puts": newClosedLoopPhase(generator.startConditionalPut, 1),
	"idempotent-puts":  newClosedLoopPhase(generator.startIdempotentPut, 1),
	"transactions":     newClosedLoopPhase(generator.startTransaction, transactionKeyCount),
	"updates":          newClosedLoopPhase(generator.startUpdate, 1),
	"scans":            newClosedLoopPhase(generator.startScan, scanKeyCount),
	"scripts":          (*benchmark).measureScripts,
	"delete-prefix":    (*benchmark).measurePrefixDeletion,
	"mix":              newClosedLoopPhase(generator.startNormalOperation, 1),
	"cached-gets":      newCachedPhase(generator.startGet),
	"cached-puts":      newCachedPhase(generator.startPut),
	"overwrites":       (*benchmark).measureOverwrites,
	"normal":           (*benchmark).measureNormalLoad,
	"overload":         newSaleRatePhase(generator.startNormalOperation),
	"holds":            newSaleRatePhase(generator.startHold),
	"counter":          (*benchmark).measureCounter,
	"restart":          (*benchmark).measureRestart,
	"rebuild":          (*benchmark).measureRebuild,
	"idle-rebuild":     (*benchmark).measureIdleRebuild,
	"busy-rebuild":     (*benchmark).measureBusyRebuild,
	"move":             newMovePhase(false),
	"loaded-move":      newMovePhase(true),
	"double":           (*benchmark).measureDoubling,
	"halve":            (*benchmark).measureHalving,
	"verify":           (*benchmark).verifyRecords,
	"backup":           (*benchmark).measureBackup,
	"idle-backup":      (*benchmark).measureIdleBackup,
	"busy-backup":      (*benchmark).measureBusyBackup,
	"restore":          (*benchmark).measureRestore,
	"import":           (*benchmark).measureImport,
	"export":           (*benchmark).measureExport,
	"sale":             (*benchmark).playSale,
}

// benchmark runs phases, one at a time.
type benchmark struct {
	ctx       context.Context
	settings  settings
	cluster   *cluster
	generator generator
	phaseName string
	summaries []string
	// idleBackup is the location of the last backup without load, and backupCount the backups so far.
	idleBackup  string
	backupCount int
	// reportedLoad describes the group's last report to the catalog.
	reportedLoad atomic.Pointer[string]
}

func newBenchmark(ctx context.Context, s settings, c *cluster, records *dataset) *benchmark {
	b := &benchmark{ctx: ctx, settings: s, cluster: c}
	b.generator = generator{
		client:      c.client,
		redis:       c.redis,
		dataset:     records,
		random:      rand.New(rand.NewPCG(s.seed, 0)),
		recordCount: len(records.states),
	}
	b.reportedLoad.Store(new("no report"))
	fmt.Printf("%d records, memory limit %d MiB, seed %d\n", len(records.states), s.limitMiB, s.seed)
	fmt.Println("For each node: its use of the core, and the CPU time and the bytes read and written for an operation.")
	return b
}

func (b *benchmark) addSummary(format string, values ...any) {
	b.summaries = append(b.summaries, b.phaseName+": "+fmt.Sprintf(format, values...))
}

func (b *benchmark) printSummaries() {
	fmt.Println()
	for _, summary := range b.summaries {
		fmt.Println(summary)
	}
}

func (b *benchmark) runPhase(name string, run func(*benchmark) error) error {
	b.phaseName = name
	ctx, cancel := context.WithCancel(b.ctx)
	var observers errgroup.Group
	observers.Go(func() error { b.pollStatus(ctx); return nil })
	if directory := b.settings.profileDirectory; directory != "" {
		for _, node := range b.cluster.allNodes {
			observers.Go(func() error {
				path := filepath.Join(directory, name+"-"+node.Name)
				err := b.cluster.SaveProfile(node, max(b.settings.duration-time.Second, time.Second), path+".pprof")
				return errors.Join(err, b.cluster.SaveHeapProfile(node, path+".heap"))
			})
		}
	}
	err := run(b)
	cancel()
	if profileErr := observers.Wait(); profileErr != nil {
		fmt.Printf("%s: no profile: %v\n", name, profileErr)
	}
	if err != nil {
		return fmt.Errorf("phase %s: %w", name, err)
	}
	return nil
}

func (b *benchmark) pollStatus(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(5 * pollInterval) {
		if group, err := b.cluster.getGroupStatus(ctx); err == nil {
			b.reportedLoad.Store(new(fmt.Sprintf("%s reports %.0f of %.0f", group.Leader, group.Load, group.Capacity)))
		}
	}
}

// bind returns start as a method of g.
func (g generator) bind(start func(generator) func() error) startOperation {
	return func() func() error { return start(g) }
}

// newClosedLoopPhase returns a phase that keeps the window's number of keys in flight.
func newClosedLoopPhase(start func(generator) func() error, keyCount int) func(*benchmark) error {
	return func(b *benchmark) error {
		_, err := b.measureLoad(load{start: b.generator.bind(start), window: max(b.settings.window/keyCount, 1)})
		return err
	}
}

func newSaleRatePhase(start func(generator) func() error) func(*benchmark) error {
	return func(b *benchmark) error {
		_, err := b.measureLoad(load{start: b.generator.bind(start), rate: b.settings.saleRate})
		return err
	}
}

func newCachedPhase(start func(generator) func() error) func(*benchmark) error {
	return func(b *benchmark) error {
		g := b.generator
		g.recordCount = min(g.recordCount, cachedRecordCount)
		_, err := b.measureLoad(load{start: g.bind(start), window: min(bulkWindow, g.recordCount/4)})
		return err
	}
}

func (b *benchmark) newBulkGenerator() generator {
	g := b.generator
	g.client = b.cluster.bulkClient
	return g
}

// loadRecords writes each record once, in key order.
func (b *benchmark) loadRecords() error {
	g := b.newBulkGenerator()
	number := -1
	m, err := b.measureLoad(load{count: g.recordCount, window: bulkWindow, start: func() func() error {
		number++
		return g.startPutOf(g.dataset.acquireRecord(number, true))
	}})
	return cmp.Or(err, m.firstError)
}

func (b *benchmark) ageRecords() error {
	g := b.newBulkGenerator()
	count := max(int(b.settings.ageRatio*float64(g.recordCount)), 1)
	_, err := b.measureLoad(load{start: g.startPut, count: count, window: min(bulkWindow, g.recordCount/4)})
	return err
}

func (b *benchmark) measureOverwrites() error {
	m, err := b.measureLoad(load{start: b.generator.startPut, window: b.settings.window})
	usage := b.cluster.MeasureUsage()
	b.addSummary("a store took up to %.2f times the live data, and a node %d MiB of resident memory",
		float64(max(m.maxStoreMiB, usage.StoreMiB))/float64(b.settings.dataMiB), usage.PeakMemoryMiB)
	return err
}

func (b *benchmark) measureScripts() error {
	_, err := b.measureLoad(load{start: b.generator.startScript, window: maxScriptCount - 2}) // Two are not in the window.
	return err
}

// measurePrefixDeletion deletes all records, so no phase can follow it. It waits until their space has returned.
func (b *benchmark) measurePrefixDeletion() error {
	startTime := time.Now()
	startMiB := b.cluster.MeasureUsage().StoreMiB
	if err := b.cluster.runCommand(b.ctx, "delete", "acct/", "--prefix"); err != nil {
		return err
	}
	duration := time.Since(startTime)
	for entry, err := range b.cluster.client.ScanPrefix(b.ctx, "acct/") {
		return cmp.Or(err, fmt.Errorf("%w: the deleted key %s exists", errWrongAnswer, entry.Key))
	}
	for b.cluster.MeasureUsage().StoreMiB > startMiB/10 && time.Since(startTime) < bulkTimeout {
		time.Sleep(pollInterval)
	}
	b.addSummary("took %.1f s; the largest store went from %d to %d MiB in %.0f s", duration.Seconds(), startMiB,
		b.cluster.MeasureUsage().StoreMiB, time.Since(startTime).Seconds())
	return nil
}

func (b *benchmark) newNormalLoad() load {
	return load{start: b.generator.startNormalOperation, rate: b.settings.normalRate}
}

func (b *benchmark) measureNormalLoad() error {
	_, err := b.measureLoad(b.newNormalLoad())
	return err
}

// measureCounter increments one key with a new idempotency key each time.
func (b *benchmark) measureCounter() error {
	g := b.generator
	key := formatUUID("counter/", g.random.Uint64(), 0)
	var successCount, unknownCount int64
	_, err := b.measureLoad(load{rate: b.settings.saleRate, start: func() func() error {
		future := g.client.IncrementAsync(context.Background(), key, 1, g.newIdempotencyKey())
		return func() error {
			_, err := future.Wait()
			if err == nil {
				successCount++
			} else if errors.Is(err, client.ErrUnknownOutcome) {
				unknownCount++
			}
			return err
		}
	}})
	if err != nil {
		return err
	}
	result, err := b.cluster.bulkClient.Increment(b.ctx, key, 0)
	if err == nil && (result.Counter < successCount || result.Counter > successCount+unknownCount) {
		return fmt.Errorf("%w: key %s is %d after %d successful increments and %d with an unknown outcome",
			errWrongAnswer, key, result.Counter, successCount, unknownCount)
	}
	return err
}

// measureRestart kills all replicas during saturating conditional puts, whose replay reads the disk. It evicts their
// files, starts them, and plays the normal load from the first successful write on.
func (b *benchmark) measureRestart() error {
	c := b.cluster
	var isKilled atomic.Bool
	var killer errgroup.Group
	killer.Go(func() (err error) {
		defer isKilled.Store(true)
		select {
		case <-time.After(b.settings.duration):
		case <-b.ctx.Done():
		}
		for _, node := range c.nodes {
			err = errors.Join(err, c.Kill(node.Name))
		}
		return err
	})
	_, err := b.measureLoad(load{start: b.generator.startConditionalPut, window: b.settings.window, isDone: &isKilled})
	err = errors.Join(err, killer.Wait(), c.EvictStores())
	startTime := time.Now()
	for _, node := range c.nodes {
		err = cmp.Or(err, c.Restart(node.Name))
	}
	if err := cmp.Or(err, b.waitForWrite()); err != nil {
		return err
	}
	writeTime := time.Now()
	m, err := b.measureLoad(b.newNormalLoad())
	b.addSummary("first write after %.1f s; the last unclean second ended %.0f s later",
		writeTime.Sub(startTime).Seconds(), max(m.lastUncleanEnd.Sub(writeTime), 0).Seconds())
	return err
}

func (b *benchmark) waitForWrite() error {
	var err error
	for deadline := time.Now().Add(bulkTimeout); time.Now().Before(deadline) && b.ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(b.ctx, probeTimeout)
		_, err = b.cluster.client.Put(ctx, "probe", nil)
		cancel()
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("no write succeeded within %s: %w", bulkTimeout, cmp.Or(err, b.ctx.Err()))
}

// measureBeside plays the normal load for as long as task runs.
func (b *benchmark) measureBeside(task func() error) error {
	var isDone atomic.Bool
	var duration time.Duration
	var runner errgroup.Group
	runner.Go(func() error {
		defer isDone.Store(true)
		startTime := time.Now()
		err := task()
		duration = time.Since(startTime)
		return err
	})
	l := b.newNormalLoad()
	l.isDone = &isDone
	_, err := b.measureLoad(l)
	err = errors.Join(err, runner.Wait())
	b.addSummary("took %.0f s, %.0f MiB/s of all data", duration.Seconds(), float64(b.settings.dataMiB)/duration.Seconds())
	return err
}

// playSale plays a scenario on a cold cluster, with the scheduler running. Its steps are to twice the rate scale.
func (b *benchmark) playSale() error {
	if err := b.cluster.admin.SetSchedulerPaused(b.ctx, false); err != nil {
		return err
	}
	rateScale := strconv.Itoa(int(b.settings.saleRate / 2))
	return b.cluster.runCommand(b.ctx, "workload", "run", b.settings.scenarioPath, "--cold", "--check",
		"--rate-scale", rateScale)
}
