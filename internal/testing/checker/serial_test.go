package checker

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// recordedTransaction is a transaction as its client saw it.
type recordedTransaction struct {
	operations     []wire.Operation
	call, returned time.Duration
	outcome        TransactionOutcome
	// commitTime is 0 unless a generated transaction with an unknown outcome has committed. confirmationTime is 0, or the
	// time of its [SerialMonitor.ConfirmCommit].
	commitTime, confirmationTime time.Duration
}

// parseTransaction reads "CALL-RETURN: OPERATION, ..." with times in seconds. RETURN is "?" for an unknown outcome and
// "!" for one that was not applied. An operation is "KIND KEY [VALUE@REVISION]"; revision 0 is an absent key.
// The prefix "try-" makes KIND optional. A "cas" ends with the revision that it requires.
func parseTransaction(t *testing.T, text string) (parsed recordedTransaction) {
	times, operations, _ := strings.Cut(text, ": ")
	call, returned, _ := strings.Cut(times, "-")
	parsed.call, _ = time.ParseDuration(call + "s")
	parsed.returned, _ = time.ParseDuration(returned + "s")
	for part := range strings.SplitSeq(operations, ", ") {
		fields := append(strings.Fields(part), "")
		value, revisionText, _ := strings.Cut(fields[2], "@")
		revision, _ := strconv.ParseUint(revisionText, 10, 64)
		operation := wire.Operation{Opcode: wire.OpGet, Key: []byte(fields[1])}
		result := wire.Result{Status: wire.StatusOK, Found: revision != 0, Revision: revision, Value: []byte(value)}
		if kind, isOptional := strings.CutPrefix(fields[0], "try-"); isOptional {
			fields[0] = kind
			operation.Flags = wire.FlagOptional
		}
		switch fields[0] {
		case "put", "hold":
			operation.Opcode = wire.OpPut
			operation.Value = []byte(value)
			result.Found = false
			if fields[0] == "hold" {
				operation.Condition = wire.ConditionAbsent
				operation.Expiry = 100_000
			}
		case "cas":
			operation.Opcode = wire.OpPut
			operation.Value = []byte(value)
			operation.Condition = wire.ConditionRevision
			operation.ExpectedRevision, _ = strconv.ParseUint(fields[3], 10, 64)
		case "take":
			operation.Opcode = wire.OpIncrement
			operation.Delta = -1
			operation.HasLowerBound = true
		case "delete":
			operation.Opcode = wire.OpDelete
		case "increment":
			operation.Opcode = wire.OpIncrement
			operation.Delta = 1
		default:
			require.Equal(t, "get", fields[0])
		}
		parsed.operations = append(parsed.operations, operation)
		parsed.outcome.Results = append(parsed.outcome.Results, result)
	}
	switch returned {
	case "?":
		parsed.outcome = TransactionOutcome{Err: dispatch.ErrUnknownOutcome}
	case "!":
		parsed.outcome = TransactionOutcome{Err: dispatch.ErrNotApplied}
	}
	return parsed
}

func checkWithHistory(recorded []recordedTransaction) *Report {
	history := History{Options: Options{ExpiryTolerance: 1}}
	for _, t := range recorded {
		history.AddTransaction(t.operations, t.call, t.returned, t.outcome)
	}
	return history.Check()
}

// checkWithMonitors checks recorded as a workload does, with monitors that advance after every transaction. Its keys
// are single letters.
func checkWithMonitors(recorded []recordedTransaction, options Options, overlap time.Duration) *Report {
	keys := strings.Split("abcdefghijklmnopqrstuvwxyz", "")
	keyMonitor := NewMonitor(keys, options)
	serialMonitor := NewSerialMonitor(keys, options, overlap)
	for index := range keys {
		if options.HasOtherWriters {
			keyMonitor.AllowRemovals(index)
		}
	}
	byCall := func(a, b recordedTransaction) int { return cmp.Compare(a.call, b.call) }
	confirmationTimes := map[*Transaction]time.Duration{}
	confirmCommits := func(now time.Duration) {
		for added, confirmationTime := range confirmationTimes {
			if confirmationTime <= now {
				serialMonitor.ConfirmCommit(added, confirmationTime)
				delete(confirmationTimes, added)
			}
		}
	}
	for _, t := range slices.SortedFunc(slices.Values(recorded), byCall) {
		confirmCommits(t.call)
		added := &Transaction{}
		if t.confirmationTime != 0 {
			confirmationTimes[added] = t.confirmationTime
		}
		for _, operation := range t.operations {
			event := NewEvent(&operation, t.call)
			event.IsUnique = true
			added.Accesses = append(added.Accesses, Access{int(operation.Key[0] - 'a'), event})
		}
		added.Complete(t.outcome, nil, t.returned)
		keyMonitor.Advance(t.call)
		serialMonitor.Advance(t.call)
		for _, access := range added.Accesses {
			keyMonitor.Add(access.KeyIndex, &access.Event)
		}
		serialMonitor.Add(added)
	}
	confirmCommits(forever)
	report := keyMonitor.Finish(0)
	report.Merge(serialMonitor.Finish())
	return report
}

func TestPlantedDefectsOfTransactionsAreReported(t *testing.T) {
	const initial = "0-1: put a old@1, put b old@1"
	for name, test := range map[string]struct {
		history  []string
		expected Check // Empty for a correct history.
	}{
		"concurrent read of the old state": {
			[]string{initial, "2-9: put a x@2, put b x@2", "3-8: get a old@1, get b old@1"}, "",
		},
		"unknown outcome, never seen": {[]string{initial, "2-?: put a x, put b x", "3-4: get a old@1, get b old@1"}, ""},
		"unknown outcome, overwritten": {
			[]string{initial, "2-?: put a x, put b x", "3-4: get a x@2", "3-6: put b y@3", "7-8: get b y@3"}, "",
		},
		"reads in turn during a commit": {
			[]string{initial, "2-9: put a x@2, put b x@2", "3-4: get a old@1", "5-6: get b x@2"}, "",
		},
		"optional hold that has failed": {
			[]string{"0-1: put b old@1", "2-?: hold a x, try-hold b x", "3-4: get a x@1", "5-6: get b old@1"}, "",
		},

		"partial commit": {[]string{initial, "2-3: put a x@2, put b x@2", "4-5: get b old@1"}, CheckLinearizable},
		"partial commit with an unknown outcome": {
			[]string{initial, "2-?: put a x, put b x", "3-4: get a x@2", "5-6: get b old@1"}, CheckSerializable,
		},
		"partial hold with an unknown outcome": {
			[]string{"2-?: hold a x, hold b x", "3-4: get a x@1", "5-6: get b"}, CheckSerializable,
		},
		"seat held twice after an unknown outcome": {
			[]string{"2-?: hold a x, hold b x", "3-4: get a x@1", "5-6: hold b y@1, hold c y@1"}, CheckSerializable,
		},
		"partial commit of an optional put": {
			[]string{initial, "2-?: put a x, try-put b x", "3-4: get a x@2", "5-6: get b old@1"}, CheckSerializable,
		},
		"optional hold without the rest of its transaction": {
			[]string{"2-?: hold a x, try-hold b x", "3-4: get b x@1", "5-6: get a"}, CheckSerializable,
		},
		"fractured read": {
			[]string{initial, "2-9: put a x@2, put b x@2", "3-8: get a x@2, get b old@1"}, CheckSerializable,
		},
		"fractured read of an absent key": {
			[]string{"2-9: hold a x@1, hold b x@1", "3-8: get a x@1, get b"}, CheckSerializable,
		},
		"fractured read of a delete": {
			[]string{initial, "2-9: delete a @1, delete b @1", "3-8: get a, get b old@1"}, CheckSerializable,
		},
		"fractured reads in turn": {
			[]string{initial, "2-9: put a x@2, put b x@2", "3-4: get a x@2", "5-6: get b old@1"}, CheckSerializable,
		},
		"writes in opposite orders": {
			[]string{"2-9: put a x@1, put b x@2", "2-9: put a y@2, put b y@1"}, CheckSerializable,
		},
		"write skew": {
			[]string{initial, "2-9: get a old@1, put b x@2", "2-9: put a y@2, get b old@1"}, CheckSerializable,
		},
		"write skew on absent keys": {
			[]string{"2-9: get a, put b x@1", "2-9: put a y@1, get b"}, CheckSerializable,
		},
		"long fork": {
			[]string{initial, "2-9: put a x@2", "2-9: put b y@2", "2-9: get a x@2, get b old@1", "2-9: get a old@1, get b y@2"},
			CheckSerializable,
		},
		"stale read after an acknowledged commit": {
			[]string{initial, "2-3: put a x@2, put b x@2", "4-5: get a old@1, get b old@1"}, CheckLinearizable,
		},
		"double application": {
			[]string{"0-1: put a 5@1", "2-?: increment a, put b x", "3-4: get a 7@3, get b x@1"}, CheckLinearizable,
		},
		"not applied, but applied": {
			[]string{initial, "2-!: put a x, put b x", "4-5: get a x@2, get b x@2"}, CheckLinearizable,
		},
	} {
		t.Run(name, func(t *testing.T) {
			var recorded []recordedTransaction
			for _, text := range test.history {
				recorded = append(recorded, parseTransaction(t, text))
			}
			for _, report := range []*Report{
				checkWithHistory(recorded), checkWithMonitors(recorded, Options{ExpiryTolerance: 1}, 10*time.Second),
			} {
				isReported := slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Check == test.expected })
				require.True(t, isReported || test.expected == "" && report.Passed, "%v", report.Err())
			}
		})
	}
}

// No value identifies a delete or an increment, so only the search of each key finds these.
func TestHistoryReportsAPartialCommitOfWritesWithoutValues(t *testing.T) {
	for _, history := range [][]string{
		{"0-1: put a 5@1", "2-?: increment a, put b x", "3-4: get b x@1", "5-6: get a 5@1"},
		{"0-1: put a 5@1", "2-?: increment a, put b x", "3-4: get a 6@2", "5-6: get b"},
		{"0-1: put a old@1", "2-?: delete a, put b x", "3-4: get a", "5-6: get b"},
		{"0-1: get a", "2-?: try-hold a x, put b x", "3-4: get b x@1", "5-6: get a"},
	} {
		var recorded []recordedTransaction
		for _, text := range history {
			recorded = append(recorded, parseTransaction(t, text))
		}
		require.True(t, checkWithHistory(recorded[:3]).Passed, history)
		require.False(t, checkWithHistory(recorded).Passed, history)
	}
}

// transactionStore is a correct store of several keys.
type transactionStore map[string]referenceStore

func (s transactionStore) apply(operations []wire.Operation, now time.Duration) (outcome TransactionOutcome) {
	changed := transactionStore{}
	for index := range operations {
		key := string(operations[index].Key)
		record := s[key]
		result := record.apply(&operations[index], now)
		if result.Status != wire.StatusOK && operations[index].Flags&wire.FlagOptional == 0 {
			return TransactionOutcome{Failure: &result, FailedIndex: index}
		}
		changed[key] = record
		outcome.Results = append(outcome.Results, result)
	}
	maps.Copy(s, changed)
	return outcome
}

// generateTransactions returns a strictly serializable history of keyCount keys, in its serial order.
func generateTransactions(random *rand.Rand, shape historyShape, keyCount int) (recorded []recordedTransaction) {
	store := transactionStore{}
	drawLatency := func() time.Duration { return time.Duration(random.Int64N(int64(shape.maxLatency))) }
	for index, now := 0, shape.maxLatency*10; index < shape.length; index++ {
		now += time.Duration(random.Int64N(int64(2*time.Millisecond))) + 1
		t := recordedTransaction{call: now - drawLatency(), returned: now + drawLatency()}
		for _, keyIndex := range random.Perm(keyCount)[:1+random.IntN(min(keyCount, 4))] {
			key := string(rune('a' + keyIndex))
			operation := buildOperation(shape.kinds[random.IntN(len(shape.kinds))], index, store[key].revision)
			operation.Key = []byte(key)
			if shape.hasOptionalSteps && random.IntN(2) == 0 {
				operation.Flags |= wire.FlagOptional
			}
			if operation.Opcode == wire.OpPut && !slices.Contains(shape.kinds, "increment") &&
				!slices.Contains(shape.kinds, "take") {
				operation.Value = fmt.Appendf(nil, "v%d", index)
			}
			t.operations = append(t.operations, operation)
		}
		isUnknown := random.Float64() < shape.unknownShare
		if !isUnknown || random.IntN(2) == 0 {
			t.outcome = store.apply(t.operations, now)
		}
		if isUnknown && t.outcome.Results != nil {
			t.commitTime = now
		}
		if isUnknown {
			t.call = now - 5*drawLatency()
			t.outcome = TransactionOutcome{Err: dispatch.ErrUnknownOutcome}
		}
		recorded = append(recorded, t)
	}
	return recorded
}

func TestMonitorsAcceptSerializableHistories(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(seed, 7))
		shape := drawShape(random, 10+random.IntN(100), 20*time.Millisecond)
		shape.hasOptionalSteps = seed >= 3000
		recorded := generateTransactions(random, shape, 2+random.IntN(8))
		options := Options{ExpiryTolerance: time.Duration(random.IntN(2)), HasOtherWriters: seed%4 == 0}
		if options.HasOtherWriters {
			recorded = slices.DeleteFunc(recorded, func(recordedTransaction) bool { return random.IntN(2) == 0 })
		}
		overlap := time.Duration(1+random.IntN(50)) * time.Millisecond
		require.NoError(t, checkWithMonitors(recorded, options, overlap).Err(), "seed %d, %+v", seed, shape)
	}
}

func TestMonitorsAcceptSerializableHistoriesWithConfirmedCommits(t *testing.T) {
	t.Parallel()
	confirmedCount := 0
	for seed := range uint64(suite.Select(500, 4000)) {
		random := rand.New(rand.NewPCG(seed, 12))
		shape := drawShape(random, 10+random.IntN(100), 20*time.Millisecond)
		shape.unknownShare = 0.2
		recorded := generateTransactions(random, shape, 2+random.IntN(8))
		for index := range recorded {
			if commitTime := recorded[index].commitTime; commitTime != 0 {
				maxDelay := []time.Duration{1, 5 * time.Millisecond, 200 * time.Millisecond}[random.IntN(3)]
				recorded[index].confirmationTime = commitTime + time.Duration(random.Int64N(int64(maxDelay)))
				confirmedCount++
			}
		}
		options := Options{ExpiryTolerance: time.Duration(random.IntN(2)), HasOtherWriters: seed%4 == 0}
		if options.HasOtherWriters {
			recorded = slices.DeleteFunc(recorded, func(recordedTransaction) bool { return random.IntN(2) == 0 })
		}
		overlap := time.Duration(1+random.IntN(50)) * time.Millisecond
		require.NoError(t, checkWithMonitors(recorded, options, overlap).Err(), "seed %d, %+v", seed, shape)
	}
	require.Positive(t, confirmedCount)
}

// The hold has a TTL of 100 s, and its commit is confirmed at 20 s.
func TestConfirmedCommitRequiresItsWrites(t *testing.T) {
	const unknown, unrelated = "1-?: hold a mine", "5-6: get z;10-11: get z;15-16: get z;200-201: get z"
	for history, isLegal := range map[string]bool{
		"21-22: get a mine@5":          true,
		"18-19: get a":                 true,
		"150-151: get a":               true,
		"5-?: delete a;21-22: get a":   true,
		"21-22: get a":                 false,
		"21-22: hold a other@5":        false,
		"21-22: get a;23-24: delete a": false,
	} {
		var recorded []recordedTransaction
		for text := range strings.SplitSeq(unknown+";"+unrelated+";"+history, ";") {
			recorded = append(recorded, parseTransaction(t, text))
		}
		options := Options{ExpiryTolerance: 1}
		require.NoError(t, checkWithMonitors(recorded, options, 3*time.Second).Err(), history)
		recorded[0].confirmationTime = 20 * time.Second
		report := checkWithMonitors(recorded, options, 3*time.Second)
		assert.Equal(t, isLegal, report.Passed, "%s: %v", history, report.Err())
	}
}

func TestHistoryAcceptsSerializableHistories(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 8))
		shape := drawShape(random, 20, 4*time.Millisecond)
		shape.hasOptionalSteps = seed >= 1500
		recorded := generateTransactions(random, shape, 2+random.IntN(4))
		require.NoError(t, checkWithHistory(recorded).Err(), "seed %d", seed)
	}
}

// hasSerialOrder tries every order of remaining, whose outcomes are known. It shares no code with the checker.
func hasSerialOrder(store transactionStore, remaining []recordedTransaction) bool {
	for index, t := range remaining {
		if slices.ContainsFunc(remaining, func(other recordedTransaction) bool { return other.returned < t.call }) {
			continue
		}
		next := maps.Clone(store)
		isEqual := slices.EqualFunc(next.apply(t.operations, 0).Results, t.outcome.Results, func(a, b wire.Result) bool {
			return a.Revision == b.Revision
		})
		if isEqual && hasSerialOrder(next, slices.Delete(slices.Clone(remaining), index, index+1)) {
			return true
		}
	}
	return len(remaining) == 0
}

// The store applies the keys of a transaction at separate instants, so each key by itself is linearizable.
func TestMonitorsAgreeWithAnExhaustiveSearchOnAStoreWithoutIsolation(t *testing.T) {
	t.Parallel()
	type pendingAccess struct {
		time             time.Duration
		index, operation int
	}
	illegalCount := 0
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(seed, 9))
		shape := historyShape{length: 7, maxLatency: 3 * time.Millisecond, kinds: []string{"get", "get", "put", "put"}}
		if seed%2 == 0 {
			shape.kinds = append(shape.kinds, "delete")
		}
		recorded := generateTransactions(random, shape, 3)
		var accesses []pendingAccess
		for index, t := range recorded {
			for operation := range t.operations {
				delay := time.Duration(random.Int64N(int64(t.returned - t.call + 1)))
				accesses = append(accesses, pendingAccess{t.call + delay, index, operation})
			}
		}
		slices.SortFunc(accesses, func(a, b pendingAccess) int { return cmp.Compare(a.time, b.time) })
		store := transactionStore{}
		for _, access := range accesses {
			t := recorded[access.index]
			t.outcome.Results[access.operation] = store.apply(t.operations[access.operation:][:1], 0).Results[0]
		}
		isLegal := hasSerialOrder(transactionStore{}, recorded)
		report := checkWithMonitors(recorded, Options{}, time.Second)
		require.Equal(t, isLegal, report.Passed, "seed %d: %v", seed, report.Err())
		if !isLegal {
			illegalCount++
		}
	}
	require.Greater(t, illegalCount, 1000)
}

// newAmbiguousReads returns count reads of an absent key, each of which may precede or follow a put and its delete.
func newAmbiguousReads(count int) (history []string) {
	for index := range count {
		times := fmt.Sprintf("%d-%d: ", 10*index, 10*index+9)
		history = append(history, times+fmt.Sprintf("put z v%d@%[1]d", index+1),
			times+fmt.Sprintf("delete z @%d", index+1), times+"get z")
	}
	return history
}

// The read of a and b follows the put of a, and precedes its delete.
func TestReadThatFitsNeitherAbsenceOfItsKeyIsReported(t *testing.T) {
	checkAfterReads := func(count int) error {
		var recorded []recordedTransaction
		for _, text := range newAmbiguousReads(count) {
			recorded = append(recorded, parseTransaction(t, text))
		}
		for _, text := range []string{"put a x@1, put b x@1", "get a, get b x@1", "delete a @1, put b y@2"} {
			recorded = append(recorded, parseTransaction(t, "100000-100009: "+text))
		}
		report := checkWithMonitors(recorded, Options{}, 100*time.Hour)
		if report.Passed {
			return errors.New("the illegal history was accepted")
		}
		require.Equal(t, CheckSerializable, report.Violations[0].Check)
		return nil
	}
	require.NoError(t, checkAfterReads(0))
	require.NoError(t, checkAfterReads(100))
	require.NoError(t, checkAfterReads(2000))
}

func TestUnfinishedSearchOfIntervalsIsNotAPass(t *testing.T) {
	history := History{}
	for _, text := range newAmbiguousReads(1) {
		parsed := parseTransaction(t, text)
		history.AddTransaction(parsed.operations, parsed.call, parsed.returned, parsed.outcome)
	}
	require.NoError(t, history.Check().Err())
	monitor := NewSerialMonitor(history.keys, Options{}, 0)
	monitor.minSearchWork = -searchWorkPerAccess
	for _, transaction := range history.listTransactions(monitor.report) {
		monitor.Add(transaction)
	}
	require.ErrorContains(t, monitor.Finish().Err(), "incomplete: the search")
}

// About 200 transactions are in flight, and thousands of their reads fit several absences of a key.
func TestSearchFindsAnOrderOfManyConcurrentAmbiguousReads(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][]string{{"get", "hold"}, {"get", "put", "delete"}, {"get", "get", "hold", "delete"}} {
		shape := historyShape{length: 6000, maxLatency: 200 * time.Millisecond, unknownShare: 0.02, kinds: kinds}
		recorded := generateTransactions(rand.New(rand.NewPCG(1, 11)), shape, 4)
		require.NoError(t, checkWithMonitors(recorded, Options{ExpiryTolerance: 1}, time.Hour).Err(), kinds)
	}
}

// checkIllegalHistory returns an error if the monitors accept history, which Porcupine must refuse.
func checkIllegalHistory(t *testing.T, history []string) error {
	var recorded []recordedTransaction
	for _, text := range history {
		recorded = append(recorded, parseTransaction(t, text))
	}
	require.False(t, checkWithHistory(recorded).Passed, history)
	require.NoError(t, checkWithMonitors(recorded[:len(recorded)-1], Options{}, time.Hour).Err(), history)
	if checkWithMonitors(recorded, Options{}, time.Hour).Passed {
		return errors.New("the illegal history was accepted")
	}
	return nil
}

// Porcupine reports these, but a workload gives it only the start of each key's history.
func TestMonitorReportsAnUnknownWriteThatAppliedTwice(t *testing.T) {
	for _, history := range [][]string{
		{"0-1: put a 5@1", "2-?: put a 100", "2-?: increment a", "3-4: get a 7@3"},
		{"0-1: put a x@1", "2-?: delete a", "3-9: get a", "4-8: put a y@2", "5-7: get a", "10-11: get a y@2", "12-13: get a"},
		{"0-1: put a 5@1", "2-?: put a 100", "2-?: increment a", "3-4: get a 101@3", "5-6: get a 102@4"},
		{"2-?: put a 100", "2-?: increment a", "3-4: get a 100@1", "5-6: put a 5@2", "7-8: get a 100@3"},
		{"0-1: put a 5@1", "2-?: delete a", "2-?: increment a", "3-4: get a 1@3", "5-6: get a"},
		{"2-?: put a x", "3-4: delete a @1", "5-6: delete a @2"},
		{"2-?: put a x", "3-4: delete a @1", "5-6: get a x@2"},
	} {
		require.NoError(t, checkIllegalHistory(t, history), history)
	}
}

// parseEvents reads operations on one key; see [parseTransaction]. Each record counts as having a TTL if hasExpiry.
func parseEvents(t *testing.T, history []string, hasExpiry bool) []Event {
	var events []Event
	for _, text := range history {
		parsed := parseTransaction(t, text)
		event := NewEvent(&parsed.operations[0], parsed.call)
		if parsed.outcome.Err == nil {
			event.Complete(&parsed.outcome.Results[0], parsed.returned)
			event.HasExpiry = hasExpiry && event.Revision != 0
		}
		events = append(events, event)
	}
	return events
}

func TestMonitorEvaluatesTheConditionsAndBoundsOfUnknownWrites(t *testing.T) {
	for _, history := range [][]string{
		{"0-1: put a x@1", "2-?: hold a y", "3-4: get a y@2"},
		{"0-1: put a 5@1", "2-?: hold a 100", "2-?: increment a", "3-4: get a 101@3"},
		{"0-1: put a x@1", "2-?: hold a y", "3-4: delete a @2"},
		{"0-1: put a x@1", "2-?: cas a y 1", "3-4: put a z@2", "5-6: get a y@3"},
		{"0-1: put a x@1", "2-?: cas a y 1", "3-4: delete a @1", "5-6: get a y@2"},
		{"0-1: put a x@1", "2-?: cas a y 1", "3-4: delete a @1", "5-6: delete a @2"},
		{"0-1: put a 0@1", "2-?: take a", "3-4: get a -1@2"},
	} {
		assert.NoError(t, checkIllegalHistory(t, history), history)
		assert.False(t, monitorHistory(parseEvents(t, history, false), Options{}, 1).Finish(0).Passed, history)
	}
}

// Each hold has a TTL of 100 s. The monitor checks all events at once, as it does those of one flush.
func TestMonitorReportsAnAbsenceBeforeTheExpiry(t *testing.T) {
	for _, history := range [][]string{
		{"0-?: hold a x", "2-3: get a x@1", "4-5: get a"},
		{"0-1: hold a x@1", "4-5: get a", "110-111: hold a y@2"},
	} {
		events := parseEvents(t, history, true)
		assert.False(t, monitorHistory(events, Options{ExpiryTolerance: 1}, len(events)).Finish(0).Passed, history)
		assert.NoError(t, monitorHistory(events, Options{}, len(events)).Finish(0).Err(), history)
	}
}

// The value 2 follows from one increment, or from the delete and two. The absence selects the latter.
func TestMonitorCombinesTheExplanationsOfUnknownWrites(t *testing.T) {
	require.NoError(t, checkIllegalHistory(t, []string{
		"0-1: put a 1@1", "2-?: delete a", "2-?: increment a", "2-?: increment a", "5-8: get a", "6-7: get a 2@5",
		"9-10: get a 2@5", "11-12: get a 3@6",
	}))
}

// Each fall from 2 to 1 needs the take, or the delete and the increment. So they explain only two.
func TestMonitorConsumesOneOfTwoDisjointExplanations(t *testing.T) {
	require.NoError(t, checkIllegalHistory(t, []string{
		"0-?: take a", "0-?: delete a", "0-?: increment a", "0-?: put a 100", "1-2: put a 2@10", "3-4: get a 1@15",
		"5-6: put a 2@20", "7-8: get a 1@25", "9-10: put a 2@30", "11-12: get a 1@35",
	}))
}

func TestMonitorReportsATakeOfAnAbsentKeyAndARemovalBeforeItsCall(t *testing.T) {
	for _, history := range [][]string{
		{"0-?: take a", "1-2: delete a @1"},
		{"0-1: put a 5@1", "2-?: take a", "2-?: delete a", "3-4: get a", "5-6: delete a @2"},
		{"0-1: put a x@1", "2-3: get a", "5-?: delete a", "6-7: hold a y@2"},
	} {
		events := parseEvents(t, history, false)
		require.Equal(t, porcupine.Illegal, Options{}.search(events, time.Minute), history)
		assert.False(t, monitorHistory(events, Options{}, len(events)).Finish(0).Passed, history)
	}
}

func TestMonitorPassesNoValueThatNeedsAForgottenWrite(t *testing.T) {
	increment := NewEvent(&wire.Operation{Opcode: wire.OpIncrement, Options: wire.Options{Delta: 2}}, 0)
	events := append(parseEvents(t, []string{"1-2: put a 5@1", "3-4: get a 8@2"}, false), increment)
	require.NoError(t, monitorHistory([]Event{events[0], increment}, Options{}, 1).Finish(0).Err())
	report := monitorHistory(events, Options{}, 1).Finish(0)
	require.Equal(t, CheckIncomplete, report.Violations[0].Check)
}

// The put with a TTL explains the absence, or revision 3, but not both.
func TestMonitorConsumesAnExpiringPutOnce(t *testing.T) {
	events := parseEvents(t, []string{"0-1: put a x@1", "3-4: get a", "5-6: put a y@2", "7-8: delete a @3"}, false)
	events = append(events, NewEvent(new(buildOperation("put_ttl", 0, 0)), events[0].Return))
	require.Equal(t, porcupine.Illegal, Options{}.search(events, time.Minute))
	require.False(t, monitorHistory(events, Options{}, len(events)).Finish(0).Passed)
}

func TestMonitorReportsAnAbsenceBeforeTheExpiryOfAnUnknownPutOrAnIncrementedRecord(t *testing.T) {
	newEvent := func(kind string, call time.Duration, result *wire.Result) Event {
		operation := buildOperation(kind, 0, 0)
		if kind == "put_ttl" {
			operation.Value = []byte("5")
			operation.Expiry = time.Hour.Milliseconds()
		}
		event := NewEvent(&operation, call)
		if result != nil {
			result.Status = wire.StatusOK
			event.Complete(result, call+1)
		}
		return event
	}
	absence := newEvent("get", 4, &wire.Result{})
	for _, events := range [][]Event{
		{newEvent("put", 0, &wire.Result{Revision: 1}), newEvent("put_ttl", 2, nil), absence},
		{
			newEvent("put_ttl", 0, &wire.Result{Revision: 1, ExpiresAt: 1}),
			newEvent("increment", 2, &wire.Result{Found: true, Revision: 2, ExpiresAt: 1, Value: []byte("6")}), absence,
		},
	} {
		options := Options{ExpiryTolerance: 1}
		require.Equal(t, porcupine.Illegal, options.search(events, time.Minute))
		require.NoError(t, monitorHistory(events[:2], options, 2).Finish(0).Err())
		assert.False(t, monitorHistory(events, options, len(events)).Finish(0).Passed, events)
	}
}

// Only the take can have created revision 2, but it would have passed its bound.
func TestMonitorChecksTheBoundOfATakeWhoseResultNobodyHasRead(t *testing.T) {
	history := []string{"0-1: put a 0@1", "2-?: take a", "3-4: delete a @2"}
	events := parseEvents(t, history, false)
	require.Equal(t, porcupine.Illegal, Options{}.search(events, time.Minute))
	var violation error
	if monitorHistory(events, Options{}, len(events)).Finish(0).Passed {
		violation = errors.New("the illegal history was accepted")
	}
	knownbug.ExpectFailure(t, "check-approximates-unknown-writes", "accepted", violation)
}

func TestSerialMonitorChecksALongHistoryInBoundedMemory(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	const overlap = time.Second
	shape := historyShape{
		length: 50_000, maxLatency: 200 * time.Millisecond, unknownShare: 0.01, kinds: []string{"get", "put", "hold"},
	}
	recorded := generateTransactions(rand.New(rand.NewPCG(1, 10)), shape, 26)
	report := checkWithMonitors(recorded, Options{ExpiryTolerance: 1}, overlap)
	require.NoError(t, report.Err())
	require.Greater(t, report.TransactionsChecked, int64(shape.length/5))

	monitor := NewSerialMonitor([]string{"a"}, Options{}, overlap)
	for call := time.Duration(0); call < 100*overlap; call += time.Millisecond {
		monitor.Advance(call)
		read := Event{Call: call, Return: call, Opcode: wire.OpGet, Status: wire.StatusOK}
		monitor.Add(&Transaction{Accesses: []Access{{Event: read}}})
		require.LessOrEqual(t, len(monitor.transactions), 2001)
	}
}

func BenchmarkMonitorsOfTransactions(b *testing.B) {
	shape := historyShape{
		length: 400_000, maxLatency: time.Second, unknownShare: 0.01, kinds: []string{"get", "put", "hold"},
	}
	recorded := generateTransactions(rand.New(rand.NewPCG(1, 10)), shape, 26)
	for b.Loop() {
		require.NoError(b, checkWithMonitors(recorded, Options{}, 20*time.Second).Err())
	}
	b.ReportMetric(float64(b.N*len(recorded))/b.Elapsed().Seconds(), "transactions/s")
}

func TestUnknownTransactionIsCheckedHoweverLateItIsRead(t *testing.T) {
	const unknown, unrelated = "1-?: hold a mine, hold b mine", "10-11: get z;20-21: get z;30-31: get z"
	for history, isLegal := range map[string]bool{
		"40-41: get a mine@5;42-43: get b mine@6":                            true,
		"40-41: get a;42-43: get b":                                          true,
		"40-41: get a mine@5;42-43: get b":                                   false,
		"5-6: put b other@7;40-41: get a mine@5;42-43: get b other@7":        true,
		"15-16: get a mine@5;40-41: get a mine@5;42-43: get b":               false,
		"5-?: delete b;15-16: get a mine@5;40-41: get a mine@5;42-43: get b": true,
	} {
		var recorded []recordedTransaction
		for text := range strings.SplitSeq(unknown+";"+unrelated+";"+history, ";") {
			recorded = append(recorded, parseTransaction(t, text))
		}
		report := checkWithMonitors(recorded, Options{ExpiryTolerance: 1}, 3*time.Second)
		require.Equal(t, isLegal, len(report.Violations) == 0, "%s: %v", history, report.Violations)
	}
}
