package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// maxCountersPerDataset bounds the number of CounterTotals. In a larger dataset, several keys are checked as a sum.
const maxCountersPerDataset = 1 << 16

type counterID struct{ dataset, bucket int32 }

func newCounterID(dataset *scenario.Dataset, instance int, index int64) counterID {
	return counterID{dataset: int32(dataset.Index), bucket: selectBucket(int64(instance)*dataset.Count + index)}
}

// selectBucket returns the index of the [Counter] that covers the key at position in its dataset.
func selectBucket(position int64) int32 { return int32(position % maxCountersPerDataset) }

// Counter is what one generator process knows about a counter, or about the sum of several.
type Counter struct {
	Name    string `json:"name"`
	Initial int64  `json:"initial"`
	Final   int64  `json:"final"`
	// Revision orders the final reads of different processes without a common clock.
	Revision uint64 `json:"revision"`
	// InitialRevision does the same for the initial reads.
	InitialRevision uint64 `json:"initial_revision"`
	checker.CounterTotals
}

// findExactCounters returns for each dataset whether its values follow from the totals of its increments and takes,
// and those of the datasets that share keys with it.
func findExactCounters(played *scenario.Scenario) (isExact []bool) {
	for _, dataset := range played.Datasets {
		isExact = append(isExact, dataset.IsCounter)
	}
	for _, stream := range played.Streams {
		weights := stream.Weights
		if weights[scenario.Put]+weights[scenario.Delete]+weights[scenario.CAS]+getHoldShare(stream) > 0 {
			isExact[stream.Dataset.Index] = false
		}
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, dataset := range played.Datasets {
			if isExact[dataset.Index] && slices.ContainsFunc(played.Datasets, func(other *scenario.Dataset) bool {
				canAddTotals := isExact[other.Index] && other.Counter == dataset.Counter &&
					max(other.KeyCount(), dataset.KeyCount()) <= maxCountersPerDataset
				return other != dataset && !canAddTotals && dataset.SharesKeys(other)
			}) {
				isExact[dataset.Index] = false
				hasChanged = true
			}
		}
	}
	return isExact
}

// countCall counts an increment or take; result is nil if its outcome is unknown.
func (b *historyBuffer) countCall(t *task, result *wire.Result) {
	if result == nil || result.Status == wire.StatusOK {
		b.countChange(newCounterID(t.stream.Dataset, t.Instance, t.Index), t.Operation == scenario.Take, result != nil)
	}
}

// countCheckout counts the changes of the counters of t, which has none unless it is a checkout.
func (b *historyBuffer) countCheckout(t *task, outcome *coordinator.Outcome, err error) {
	isAcknowledged := err == nil && outcome.Status == wire.StatusOK
	if !isAcknowledged && !errors.Is(err, dispatch.ErrUnknownOutcome) {
		return
	}
	for position, id := range t.checked.counters {
		b.countChange(id, position == 0, isAcknowledged)
	}
}

// countChange counts an increment or a take that has applied or, unless isAcknowledged, may have.
func (b *historyBuffer) countChange(id counterID, isTake, isAcknowledged bool) {
	totals := b.totals[id]
	switch {
	case !isAcknowledged && isTake:
		totals.UnknownDecrements++
	case !isAcknowledged:
		totals.UnknownIncrements++
	case isTake:
		totals.Acknowledged--
	default:
		totals.Acknowledged++
	}
	b.totals[id] = totals
}

// finishCounters is readCounters with the initial values. After its own set-up a run expects the
// values that the set-up wrote, so that the check notices a lost preload.
func (v *verifier) finishCounters(ctx context.Context) ([]Counter, error) {
	counters, err := v.readCounters(ctx)
	for index := range counters {
		counters[index].InitialRevision = v.initialCounters[index].Revision
		if v.run.options.SkipSetUp {
			counters[index].Initial = v.initialCounters[index].Final
		}
	}
	return counters, err
}

// readCounters returns every exact counter with its preloaded value as Initial, its current value as
// Final, and the totals so far.
func (v *verifier) readCounters(ctx context.Context) (all []Counter, err error) {
	indexesByName := map[string]int{}
	for _, dataset := range v.run.scenario.Datasets {
		if !v.isExact[dataset.Index] {
			continue
		}
		appendKey := func(buffer []byte, position int64) []byte {
			return dataset.AppendKey(buffer, int(position/dataset.Count), position%dataset.Count)
		}
		var mutex sync.Mutex
		counters := make([]Counter, min(dataset.KeyCount(), maxCountersPerDataset))
		err := v.run.pool.runBulk(ctx, &bulkJob{
			count: dataset.KeyCount(),
			build: func(position int64, operation *wire.Operation) {
				operation.Opcode = wire.OpGet
				operation.Key = appendKey(operation.Key, position)
			},
			handle: func(position int64, result *wire.Result) {
				mutex.Lock()
				defer mutex.Unlock()
				counter := &counters[selectBucket(position)]
				counter.Initial += dataset.Counter
				if result.Found { // An increment treats an absent key as 0.
					counter.Final += checker.NewValue(result.Value).Number
				}
				counter.Revision += result.Revision
			},
		})
		if err != nil {
			return nil, fmt.Errorf("read the counters of dataset %q: %w", dataset.Name, err)
		}
		for bucket, counter := range counters {
			counter.Name = keyspace.FormatKey(appendKey(nil, int64(bucket)))
			index, isShared := indexesByName[counter.Name]
			if !isShared {
				index = len(all)
				indexesByName[counter.Name] = index
				all = append(all, counter)
			}
			for _, buffer := range v.buffers {
				all[index].Add(buffer.totals[counterID{int32(dataset.Index), int32(bucket)}])
			}
		}
	}
	return all, nil
}

func checkCounters(counters []Counter, report *checker.Report) {
	for _, counter := range counters {
		counter.Check(counter.Name, counter.Initial, counter.Final, report)
		// Every decrement of a scenario has the lower bound 0.
		if counter.Final < min(0, counter.Initial) {
			report.AddViolation(checker.CheckCounter, "counter %q is oversold: it is %d, and was %d", counter.Name,
				counter.Final, counter.Initial)
		}
	}
}
