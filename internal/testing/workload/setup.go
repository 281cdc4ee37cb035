package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

const (
	// settleTime lets the load of set-up leave the scheduler's evidence.
	settleTime = time.Second
	// stripeCount is the number of positions in a dataset at which the preload writes at once, so
	// that it uses all groups.
	stripeCount       = 64
	maxBulkThreads    = 8
	progressInterval  = 2 * time.Second
	maxWarmUpKeyCount = 1024
)

// getValuePool returns random bytes from which every value is cut.
var getValuePool = sync.OnceValue(func() []byte {
	pool := make([]byte, 2*wire.MaxValueSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool) // It never fails.
	return pool
})

// selectValue returns an incompressible value of dataset, chosen by the bits of entropy.
func selectValue(pool []byte, dataset *scenario.Dataset, entropy uint64) []byte {
	size := dataset.MinValueSize + int((entropy>>32)*uint64(dataset.MaxValueSize-dataset.MinValueSize+1)>>32)
	return pool[entropy%wire.MaxValueSize:][:size]
}

// SetUp places and preloads the datasets of played. The scheduler is paused meanwhile.
func SetUp(ctx context.Context, target Target, played *scenario.Scenario, progress func(line string)) error {
	return setUpAndPrepare(ctx, target, played, progress, func() error { return nil })
}

// setUpAndPrepare is like SetUp, and calls prepare while the scheduler is still paused.
func setUpAndPrepare(
	ctx context.Context, target Target, played *scenario.Scenario, progress func(string), prepare func() error,
) error {
	client := target.newAdminClient(progress)
	defer client.Close()
	return runWithSchedulerPaused(ctx, client, func() error {
		if err := placeDatasets(ctx, client, played); err != nil {
			return fmt.Errorf("place the datasets: %w", err)
		}
		pool := newBulkPool(target)
		defer pool.close()
		for _, dataset := range played.Datasets {
			if err := preload(ctx, pool, dataset, progress); err != nil {
				return fmt.Errorf("preload dataset %q: %w", dataset.Name, err)
			}
		}
		if err := prepare(); err != nil {
			return err
		}
		return sleep(ctx, settleTime)
	})
}

func newBulkPool(target Target) *clientPool {
	threadCount := min(max(runtime.GOMAXPROCS(0)/3, 1), maxBulkThreads)
	return newClientPool(target, threadCount, threadCount)
}

// runWithSchedulerPaused leaves the scheduler's switch as it found it, also if ctx ends.
func runWithSchedulerPaused(ctx context.Context, client *admin.Client, action func() error) (err error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if !status.SchedulerPaused {
		defer func() {
			if resumeErr := client.SetSchedulerPaused(context.WithoutCancel(ctx), false); resumeErr != nil {
				err = errors.Join(err,
					fmt.Errorf("the scheduler is still paused; run \"hollowbrook scheduler resume\": %w", resumeErr))
			}
		}()
		if err := client.SetSchedulerPaused(ctx, true); err != nil {
			return err
		}
	}
	return action()
}

func listActiveGroups(status documents.Status) (groups []keyspace.GroupID) {
	for _, group := range status.Groups {
		if group.State == documents.GroupActive {
			groups = append(groups, group.ID)
		}
	}
	return groups
}

func placeDatasets(ctx context.Context, client *admin.Client, played *scenario.Scenario) error {
	waitContext, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	if err := errors.Join(client.WaitUntilServing(waitContext), client.WaitForHandoffs(waitContext)); err != nil {
		return err
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	groups := listActiveGroups(status)
	if len(groups) == 0 {
		return errors.New("the cluster has no active group")
	}
	current, _, err := client.ListRoutes(ctx, 0)
	if err != nil {
		return err
	}
	var cuts []admin.Cut
	table := keyspace.NewTable(current...)
	for _, planned := range played.PlanRoutes(groups, current...) {
		for route := range table.Overlapping(planned.Span) {
			if start := route.Intersect(planned.Span).Start; route.Group != planned.Group || !bytes.Equal(start, route.Start) {
				cuts = append(cuts, admin.Cut{Key: start, Group: planned.Group})
			}
		}
	}
	_, err = client.Split(ctx, cuts)
	return err
}

// stripeIndex is a permutation of [0, count) that takes turns among stripeCount ascending runs.
func stripeIndex(index, count int64) int64 {
	if length := count / stripeCount; index < length*stripeCount {
		return index%stripeCount*length + index/stripeCount
	}
	return index
}

func preload(ctx context.Context, pool *clientPool, dataset *scenario.Dataset, progress func(string)) error {
	if !dataset.Preload {
		return nil
	}
	values := getValuePool()
	job := &bulkJob{count: int64(float64(dataset.KeyCount()) * (1 + dataset.Overwrites)), valueSize: dataset.MaxValueSize,
		build: func(index int64, operation *wire.Operation) {
			if index >= dataset.KeyCount() {
				index = rand.Int64N(dataset.KeyCount())
			} else if dataset.Presplit { // On one group, ascending keys need no compaction.
				index = stripeIndex(index, dataset.KeyCount())
			}
			operation.Opcode = wire.OpPut
			operation.Key = dataset.AppendKeyAt(operation.Key, index)
			if dataset.IsCounter {
				operation.Value = strconv.AppendInt(operation.Value, dataset.Counter, 10)
			} else {
				operation.Value = append(operation.Value, selectValue(values, dataset, rand.Uint64())...)
			}
		}}
	done := make(chan error, 1)
	go func() { done <- pool.runBulk(ctx, job) }()
	for start := time.Now(); ; {
		select {
		case <-time.After(progressInterval):
			progress(fmt.Sprintf("Preloading %s: %d of %d keys", dataset.Name, min(job.next.Load(), job.count), job.count))
		case err := <-done:
			if err == nil {
				progress(fmt.Sprintf("Preloaded %s: %d keys in %.1f s", dataset.Name, job.count, time.Since(start).Seconds()))
			}
			return err
		}
	}
}

// listWarmUpKeys returns evenly spaced keys of each stream. It does not list the routes, because
// hundreds of shards that do so at once overload the catalog leader.
func listWarmUpKeys(played *scenario.Scenario) (keys [][]byte) {
	for _, stream := range played.Streams {
		dataset := stream.Dataset
		keyCount := int64(stream.InstanceCount()) * dataset.Count
		count := min(keyCount, int64(maxWarmUpKeyCount/len(played.Streams)))
		for index := range count {
			position := keyCount / count * index
			keys = append(keys, dataset.AppendKey(nil, stream.FirstInstance+int(position/dataset.Count), position%dataset.Count))
		}
		for _, counters := range stream.CounterDatasets {
			keys = append(keys, counters.ListSliceStarts(max(int(count), 1))...)
		}
		if orders := stream.OrderDataset; orders != nil {
			keys = append(keys, orders.ListSliceStarts(max(int(count), 1))...)
		}
	}
	return keys
}
