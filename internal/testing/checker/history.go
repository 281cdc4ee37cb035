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

// History records operations and transactions on keys that start absent. It checks each key with Porcupine, and the
// order across keys with a [SerialMonitor]. It keeps everything in memory, and suits up to thousands of operations a
// key with tens in flight. It is not safe for concurrent use. The zero History is empty.
type History struct {
	Options Options
	// SearchTimeout bounds the search of one key. The default is 30 s.
	SearchTimeout time.Duration
	// keys lists the keys in the order of their first use, and keyIndexes is its inverse.
	keys         []string
	keyIndexes   map[string]int
	transactions []Transaction
	scans        []recordedScan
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
	h.transactions = append(h.transactions, Transaction{Accesses: []Access{{h.getKeyIndex(operation.Key), event}}})
}

// AddTransaction records the outcome of a transaction of operations.
func (h *History) AddTransaction(
	operations []wire.Operation, call, returned time.Duration, outcome TransactionOutcome,
) {
	var added Transaction
	for index := range operations {
		operation := &operations[index]
		added.Accesses = append(added.Accesses, Access{h.getKeyIndex(operation.Key), NewEvent(operation, call)})
	}
	added.Complete(outcome, nil, returned)
	h.transactions = append(h.transactions, added)
}

func (h *History) getKeyIndex(key []byte) int {
	index, found := h.keyIndexes[string(key)]
	if !found {
		if h.keyIndexes == nil {
			h.keyIndexes = map[string]int{}
		}
		index = len(h.keys)
		h.keys = append(h.keys, string(key))
		h.keyIndexes[string(key)] = index
	}
	return index
}

// Check verifies that the history is strictly serializable. A scan counts as a separate read of every key in its
// page's span that another operation names.
func (h *History) Check() *Report {
	monitor := NewSerialMonitor(h.keys, h.Options, 0)
	transactions := h.listTransactions(monitor.report)
	analyzePuts(transactions)
	for _, t := range transactions {
		monitor.Add(t)
	}
	report := monitor.Finish()
	events := make([][]Event, len(h.keys))
	for _, t := range transactions {
		for _, access := range t.Accesses {
			// The search of a single write gains nothing from what its own key has shown.
			if t.IsObserved && len(t.Accesses) > 1 && report.Passed {
				access.isApplied = true
				access.Return = t.CommitDeadline
			} else if access.isUnknown() && !access.Opcode.IsWrite() {
				continue
			}
			events[access.KeyIndex] = append(events[access.KeyIndex], access.Event)
		}
	}
	searchTimeout := cmp.Or(h.SearchTimeout, defaultSearchTimeout)
	for index, key := range h.keys {
		report.KeysChecked++
		report.OperationsChecked += int64(len(events[index]))
		if h.Options.searchKey(key, events[index], searchTimeout, report) == porcupine.Unknown {
			report.AddViolation(CheckIncomplete, "key %q: the search of %d operations did not finish in %s", key,
				len(events[index]), searchTimeout)
		}
	}
	return report
}

// listTransactions returns copies of the transactions, and the reads of the scans.
func (h *History) listTransactions(report *Report) (transactions []*Transaction) {
	for _, t := range h.transactions {
		transactions = append(transactions, &Transaction{Accesses: slices.Clone(t.Accesses)})
	}
	keys := slices.Sorted(maps.Keys(h.keyIndexes))
	for _, scan := range h.scans {
		err := SplitScan(&scan.operation, &scan.result, scan.call, scan.returned, keys, func(index int, read Event) {
			transactions = append(transactions, &Transaction{Accesses: []Access{{h.keyIndexes[keys[index]], read}}})
		})
		if err != nil {
			report.AddViolation(CheckLinearizable, "%v", err)
		}
	}
	return transactions
}

// analyzePuts marks the puts whose values are unique. If one with an unknown outcome is the only write of its key,
// its transaction had not committed when that key was last read as absent, so it delays the transaction's Call.
func analyzePuts(transactions []*Transaction) {
	type keyValue struct {
		keyIndex int
		value    Value
	}
	putCounts := map[keyValue]int{}
	writeCounts := map[int]int{}
	lastAbsences := map[int]time.Duration{}
	for _, t := range transactions {
		for _, access := range t.Accesses {
			putCounts[keyValue{access.KeyIndex, access.Input}]++
			if access.Opcode.IsWrite() {
				writeCounts[access.KeyIndex]++
			} else if !access.isUnknown() && !access.Found {
				lastAbsences[access.KeyIndex] = max(lastAbsences[access.KeyIndex], access.Call)
			}
		}
	}
	for _, t := range transactions {
		call := beginning
		for index := range t.Accesses {
			access := &t.Accesses[index]
			if access.Opcode != wire.OpPut {
				continue
			}
			access.IsUnique = !access.Input.IsNumber && putCounts[keyValue{access.KeyIndex, access.Input}] == 1
			if access.isUnknown() && !access.canFailAlone() && access.TTL == 0 && writeCounts[access.KeyIndex] == 1 {
				call = max(call, lastAbsences[access.KeyIndex])
			}
		}
		for index := range t.Accesses {
			t.Accesses[index].Call = max(t.Accesses[index].Call, call)
		}
	}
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
	return o.searchAll(removeImpliedReads(events), timeout)
}

func (o Options) searchAll(events []Event, timeout time.Duration) porcupine.CheckResult {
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

// removeImpliedReads returns events without each read whose interval contains that of an equal one. It can take effect
// at the same instant, so the verdict is the same. The search is exponential in the number of concurrent reads.
func removeImpliedReads(events []Event) (remaining []Event) {
	indexes := make([]int, len(events))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int {
		return cmp.Or(cmp.Compare(events[a].Return, events[b].Return), cmp.Compare(events[b].Call, events[a].Call))
	})
	isImplied := make([]bool, len(events))
	latestCalls := map[Event]time.Duration{}
	for _, index := range indexes {
		read := events[index]
		if read.Opcode != wire.OpGet || read.IsInitial {
			continue
		}
		read.Call = 0
		read.Return = 0
		latestCall, found := latestCalls[read]
		isImplied[index] = found && latestCall >= events[index].Call
		if !isImplied[index] {
			latestCalls[read] = events[index].Call
		}
	}
	for index, event := range events {
		if !isImplied[index] {
			remaining = append(remaining, event)
		}
	}
	return remaining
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
			event.isApplied = false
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
