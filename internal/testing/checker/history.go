package checker

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	defaultSearchTimeout = 30 * time.Second
	maxDescribedCount    = 12
)

// History records operations on keys that start absent, and checks them with Porcupine. It keeps
// everything in memory, and suits up to thousands of operations a key with tens in flight. It is not
// safe for concurrent use. The zero History is empty.
type History struct {
	Options Options
	// SearchTimeout bounds the search of one key. The default is 30 s.
	SearchTimeout time.Duration
	events        map[string][]Event
	scans         []recordedScan
}

type recordedScan struct {
	operation      wire.Operation
	result         wire.Result
	call, returned time.Duration
}

// Add records the outcome of operation as a [dispatch.Callback] receives it. A write whose err is
// not [dispatch.ErrNotApplied] has an unknown outcome; so has one with neither result nor err.
func (h *History) Add(operation *wire.Operation, call, returned time.Duration, result *wire.Result, err error) {
	if result == nil && (!operation.Opcode.IsWrite() || errors.Is(err, dispatch.ErrNotApplied)) {
		return
	}
	if operation.Opcode == wire.OpScan {
		scan := recordedScan{*operation, wire.Result{Value: bytes.Clone(result.Value)}, call, returned}
		scan.operation.Key = bytes.Clone(operation.Key)
		scan.operation.Value = bytes.Clone(operation.Value)
		h.scans = append(h.scans, scan)
		return
	}
	event := NewEvent(operation, call)
	if result != nil {
		event.Complete(result, returned)
	}
	if h.events == nil {
		h.events = map[string][]Event{}
	}
	h.events[string(operation.Key)] = append(h.events[string(operation.Key)], event)
}

// Check verifies that each key's operations are linearizable. A scan counts as a read of every key
// in its page's span that another operation names.
func (h *History) Check() *Report {
	report := NewReport()
	searchTimeout := cmp.Or(h.SearchTimeout, defaultSearchTimeout)
	keys := slices.Sorted(maps.Keys(h.events))
	reads := make([][]Event, len(keys))
	for _, scan := range h.scans {
		err := SplitScan(&scan.operation, &scan.result, scan.call, scan.returned, keys, func(index int, read Event) {
			reads[index] = append(reads[index], read)
		})
		if err != nil {
			report.AddViolation(CheckLinearizable, "%v", err)
		}
	}
	for index, key := range keys {
		events := slices.Concat(h.events[key], reads[index])
		report.KeysChecked++
		report.OperationsChecked += int64(len(events))
		if h.Options.searchKey(key, events, searchTimeout, report) == porcupine.Unknown {
			report.AddViolation(CheckIncomplete, "key %q: the search of %d operations did not finish in %s", key, len(events),
				searchTimeout)
		}
	}
	return report
}

// searchKey adds a violation to report if events have no linearization.
func (o Options) searchKey(key string, events []Event, timeout time.Duration, report *Report) porcupine.CheckResult {
	verdict := o.search(events, timeout)
	switch verdict {
	case porcupine.Ok:
		report.OperationsSearched += int64(len(events))
	case porcupine.Illegal:
		report.AddViolation(CheckLinearizable, "key %q: no linearization; the shortest failing prefix ends with %v", key,
			o.findFailure(events, timeout))
	}
	return verdict
}

func (o Options) search(events []Event, timeout time.Duration) porcupine.CheckResult {
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{state{}} },
		Step: func(before, input, _ any) (after []any) {
			for _, next := range o.step(before.(state), input.(*Event)) {
				after = append(after, next)
			}
			return after
		},
		Equal: func(a, b any) bool { return a == b },
	}
	operations := make([]porcupine.Operation, len(events))
	for index := range events {
		operations[index] = porcupine.Operation{
			Input: &events[index], Call: int64(events[index].Call), Return: int64(events[index].Return),
		}
	}
	return porcupine.CheckOperationsTimeout(model.ToModel(), operations, timeout)
}

// cutHistory returns events as they were known at the time end.
func cutHistory(events []Event, end time.Duration) (prefix []Event) {
	for _, event := range events {
		if event.Call > end || event.Return > end && !event.Opcode.IsWrite() {
			continue
		}
		if event.Return > end {
			if event.Status != wire.StatusOK && !event.isUnknown() {
				continue
			}
			event.Return = forever
			event.Status = wire.StatusUnknown
		}
		prefix = append(prefix, event)
	}
	return prefix
}

// findFailure returns the last events of the shortest prefix that has no linearization.
func (o Options) findFailure(events []Event, timeout time.Duration) []Event {
	events = slices.SortedFunc(slices.Values(events), func(a, b Event) int { return cmp.Compare(a.Return, b.Return) })
	last, _ := slices.BinarySearchFunc(events, porcupine.Illegal, func(event Event, illegal porcupine.CheckResult) int {
		if o.search(cutHistory(events, event.Return), timeout/10) == illegal {
			return 0
		}
		return -1
	})
	last = min(last+1, len(events))
	return events[max(last-maxDescribedCount, 0):last]
}
