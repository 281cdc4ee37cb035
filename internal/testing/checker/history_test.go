package checker

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// step is one operation of a sequential history, in which each takes one second.
type step struct {
	operation wire.Operation
	result    *wire.Result // Nil for an unknown outcome.
}

func newPut(value string, revision uint64, options wire.Options) step {
	s := step{operation: wire.Operation{Opcode: wire.OpPut, Value: []byte(value), Options: options}}
	if revision != 0 {
		s.result = &wire.Result{Status: wire.StatusOK, Revision: revision, Found: options.ExpectedRevision != 0}
	}
	return s
}

func newGet(value string, revision uint64) step {
	return step{
		wire.Operation{Opcode: wire.OpGet},
		&wire.Result{Status: wire.StatusOK, Found: revision != 0, Revision: revision, Value: []byte(value)},
	}
}

func newIncrement(value string, revision uint64) step {
	s := step{operation: wire.Operation{Opcode: wire.OpIncrement, Options: wire.Options{Delta: 1}}}
	if revision != 0 {
		s.result = &wire.Result{Status: wire.StatusOK, Found: true, Revision: revision, Value: []byte(value)}
	}
	return s
}

// listEvents returns the events of a history of one key.
func listEvents(history *History) (events []Event) {
	for _, t := range history.transactions {
		events = append(events, t.Accesses[0].Event)
	}
	return events
}

func TestBothCheckersClassifyHistories(t *testing.T) {
	none := wire.Options{}
	absent := newGet("", 0)
	hold := wire.Options{Condition: wire.ConditionAbsent, Expiry: 3000}
	first := newPut("a", 1, none)
	second := newPut("b", 2, none)
	held := newPut("a", 1, hold)
	counter := newPut("5", 1, none)
	remove := step{wire.Operation{Opcode: wire.OpDelete}, &wire.Result{Status: wire.StatusOK, Found: true, Revision: 1}}
	soldOut := step{
		wire.Operation{Opcode: wire.OpIncrement, Options: wire.Options{Delta: -1, HasLowerBound: true}},
		&wire.Result{Status: wire.StatusOutOfBounds, Found: true, Revision: 1, Value: []byte("5")},
	}
	renewal := step{operation: wire.Operation{Opcode: wire.OpExpire, Options: wire.Options{Expiry: 60_000}}}
	ifFirst := wire.Options{Condition: wire.ConditionRevision, ExpectedRevision: 1}
	for name, test := range map[string]struct {
		steps   []step
		isLegal bool
	}{
		"read of the last write":               {[]step{first, second, newGet("b", 2)}, true},
		"stale read":                           {[]step{first, second, newGet("a", 1)}, false},
		"lost write":                           {[]step{first, absent}, false},
		"corrupt value":                        {[]step{first, newGet("x", 1)}, false},
		"value that nobody wrote":              {[]step{first, newGet("x", 2)}, false},
		"write applied again":                  {[]step{first, second, newGet("a", 3)}, false},
		"repeated revision":                    {[]step{first, remove, newPut("b", 1, none)}, false},
		"read of a deleted record":             {[]step{first, remove, newGet("a", 1)}, false},
		"late unknown write":                   {[]step{newPut("x", 0, none), first, newGet("x", 2)}, true},
		"unknown write applied twice":          {[]step{newPut("x", 0, none), newGet("x", 1), second, newGet("x", 3)}, false},
		"read before the unknown write":        {[]step{newGet("x", 1), newPut("x", 0, none)}, false},
		"two swaps of one revision":            {[]step{first, newPut("b", 2, ifFirst), newPut("c", 3, ifFirst)}, false},
		"two holds of one seat":                {[]step{held, newPut("b", 2, hold)}, false},
		"hold after expiry":                    {[]step{held, newGet("a", 1), newGet("a", 1), newPut("b", 2, hold)}, true},
		"early expiry":                         {[]step{held, absent}, false},
		"early expiry by an unknown hold":      {[]step{held, newPut("b", 0, hold), newGet("b", 2)}, false},
		"early expiry by an unknown increment": {[]step{held, newIncrement("", 0), newGet("1", 2)}, false},
		"early expiry by an unknown renewal":   {[]step{held, renewal, absent}, false},
		"unknown hold after expiry":            {[]step{held, newPut("b", 0, hold), newGet("a", 1), newGet("b", 2)}, true},
		"late expiry": {
			[]step{held, newGet("a", 1), newGet("a", 1), newGet("a", 1), newGet("a", 1)}, false,
		},
		"return of an expired record": {
			[]step{newPut("a", 1, wire.Options{Expiry: 1500}), absent, newGet("a", 1)}, false,
		},
		"duplicate increment":             {[]step{counter, newIncrement("6", 2), newIncrement("8", 4)}, false},
		"lost increment":                  {[]step{counter, newIncrement("6", 2), newIncrement("6", 3)}, false},
		"unknown increment":               {[]step{counter, newIncrement("", 0), newIncrement("7", 3)}, true},
		"unknown increment applied twice": {[]step{counter, newIncrement("", 0), newIncrement("8", 4)}, false},
		"sold out with stock":             {[]step{counter, soldOut}, false},
	} {
		t.Run(name, func(t *testing.T) {
			history := History{Options: Options{ExpiryTolerance: 10 * time.Millisecond}}
			for index, s := range test.steps {
				call := time.Duration(index) * time.Second
				history.Add(&s.operation, call, call+900*time.Millisecond, s.result, nil)
			}
			require.Equal(t, test.isLegal, history.Check().Passed, "search")
			for _, batchLength := range []int{1, 100} {
				require.Equal(t, test.isLegal, monitorHistory(listEvents(&history), history.Options, batchLength).Finish(0).Passed,
					"monitor")
			}
		})
	}
}

func TestIncrementSetsItsTTLUnlessItsConditionKeepsAnEarlierOne(t *testing.T) {
	for condition, expiresEarly := range map[wire.ExpiryCondition]bool{0: false, wire.ExpiryIfNone: true} {
		history := History{Options: Options{ExpiryTolerance: time.Millisecond}}
		first := newIncrement("1", 1)
		first.operation.Expiry = 1500
		first.result.Found = false
		second := newIncrement("2", 2)
		second.operation.Expiry = 60_000
		second.operation.ExpiryCondition = condition
		for index, s := range []step{first, second, newGet("", 0)} {
			call := time.Duration(index) * time.Second
			history.Add(&s.operation, call, call+time.Millisecond, s.result, nil)
		}
		require.Equal(t, expiresEarly, history.Check().Passed, "condition %d", condition)
	}
}

func TestWriteThatWasNotAppliedMustStayInvisible(t *testing.T) {
	var history History
	put := newPut("a", 0, wire.Options{})
	get := newGet("a", 1)
	history.Add(&put.operation, 0, 1, nil, &dispatch.Error{Cause: dispatch.ErrOverloaded})
	history.Add(&get.operation, 2, 3, get.result, nil)
	require.ErrorContains(t, history.Check().Err(), "no linearization")
}

func TestInitialReadDefinesPreExistingData(t *testing.T) {
	initial := Event{Opcode: wire.OpGet, IsInitial: true}
	initial.Complete(newGet("old", 7).result, 1)
	for value, isLegal := range map[string]bool{"old": true, "other": false} {
		read := Event{Opcode: wire.OpGet, Call: 2}
		read.Complete(newGet(value, 7).result, 3)
		require.Equal(t, isLegal, monitorHistory([]Event{initial, read}, Options{}, 1).Finish(time.Minute).Passed)
	}
}

func TestScanIsAReadOfEveryKeyThatItCovers(t *testing.T) {
	for name, test := range map[string]struct {
		keys      []string
		resumeKey string
		isLegal   bool
	}{
		"complete":           {[]string{"a", "b", "c"}, "", true},
		"short page":         {[]string{"a"}, "b", true},
		"omitted middle key": {[]string{"a", "c"}, "", false},
		"omitted last key":   {[]string{"a", "b"}, "", false},
		"unordered":          {[]string{"a", "b", "c", "bb"}, "", false},
		"over the limit":     {[]string{"a", "b", "c", "d", "e"}, "", false},
	} {
		var history History
		for _, key := range []string{"a", "b", "c"} {
			put := newPut("value", 1, wire.Options{})
			put.operation.Key = []byte(key)
			history.Add(&put.operation, 0, 1, put.result, nil)
		}
		page := wire.ScanPage{ResumeKey: []byte(test.resumeKey)}
		for _, key := range test.keys {
			page.Records = (&wire.Record{Key: []byte(key), Value: []byte("value"), Revision: 1}).Append(page.Records)
		}
		history.Add(&wire.Operation{Opcode: wire.OpScan, Options: wire.Options{Limit: 4}}, 2, 3,
			&wire.Result{Status: wire.StatusOK, Value: page.Append(nil)}, nil)
		require.Equal(t, test.isLegal, history.Check().Passed, name)
	}
}

func TestUnfinishedSearchIsNotAPass(t *testing.T) {
	history := History{SearchTimeout: time.Millisecond}
	for index := range 40 {
		put := newPut(string(rune('a'+index)), uint64(index+1), wire.Options{})
		history.Add(&put.operation, 0, 1, put.result, nil)
	}
	get := newGet("unwritten", 41)
	history.Add(&get.operation, 2, 3, get.result, nil)
	require.Equal(t, porcupine.Unknown, history.Options.search(listEvents(&history), time.Millisecond))
	require.Equal(t, CheckIncomplete, history.Check().Violations[0].Check)
}

func TestCounterTotalsBoundTheFinalValue(t *testing.T) {
	totals := CounterTotals{Acknowledged: -3, UnknownIncrements: 1, UnknownDecrements: 2}
	for final, isLegal := range map[int64]bool{4: false, 5: true, 8: true, 9: false} {
		report := NewReport()
		totals.Check("stock", 10, final, report)
		require.Equal(t, isLegal, report.Passed, "final value %d", final)
	}
}

// The reads of each value end together, as merged ones do. Only the last of the old value can be stale.
func TestSearchOfManyConcurrentEqualReads(t *testing.T) {
	const readCount, putReturn = 200, time.Second
	for lastCall, expected := range map[time.Duration]porcupine.CheckResult{
		putReturn - 1: porcupine.Ok, putReturn + 1: porcupine.Illegal,
	} {
		var history History
		add := func(s step, call, returned time.Duration) { history.Add(&s.operation, call, returned, s.result, nil) }
		add(newPut("a", 1, wire.Options{}), 0, 1)
		add(newPut("b", 2, wire.Options{}), 2, putReturn)
		for index := range time.Duration(readCount) {
			add(newGet("a", 1), lastCall-2*index, 2*putReturn)
			add(newGet("b", 2), 2+index, 2*putReturn)
		}
		require.Equal(t, expected, Options{}.search(listEvents(&history), 10*time.Second))
	}
}

// Each copy of a read gets a random interval near its own, so many are implied and many are stale.
func TestRemovalOfImpliedReadsChangesNoVerdict(t *testing.T) {
	t.Parallel()
	verdictCounts := map[porcupine.CheckResult]int{}
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 5))
		shape := drawShape(random, 8, 3*time.Millisecond)
		shape.kinds = append(shape.kinds, "get", "get")
		events := generateHistory(random, shape)
		for range 8 {
			if read := events[random.IntN(len(events))]; read.Opcode == wire.OpGet && !read.isUnknown() {
				read.Call += time.Duration(random.IntN(9)-4) * time.Millisecond / 2
				read.Return = read.Call + time.Duration(random.IntN(8))*time.Millisecond/2
				events = append(events, read)
			}
		}
		options := Options{ExpiryTolerance: time.Duration(random.IntN(2))}
		expected := options.searchAll(events, time.Minute)
		require.Equal(t, expected, options.search(events, time.Minute), "seed %d", seed)
		if len(removeImpliedReads(events)) < len(events) {
			verdictCounts[expected]++
		}
	}
	require.Greater(t, min(verdictCounts[porcupine.Ok], verdictCounts[porcupine.Illegal]), 300, "%v", verdictCounts)
}
