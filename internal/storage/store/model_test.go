package store

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// modelKeys is ordered. The keys exercise the escaping of idempotency keys and the span bounds.
var modelKeys = []string{
	"", "\x00", "\x00\x01", "\x00\xff", "a", "a\x00", "a\x00\x01x", "a\x01", "b", "\xff", "\xff\xff",
}

type modelRecord struct {
	value     string
	revision  uint64
	expiresAt int64
}

type timedResult struct {
	result    wire.Result
	expiresAt int64
	arguments string
}

type sentWrite struct {
	session   wire.SessionID
	operation wire.Operation
	result    wire.Result
}

// model is a plain map, compared with two groups that move spans between them. Results must not
// depend on where a key lives, nor on checkpoints, crashes and snapshots.
type model struct {
	replicas   [2]*testReplica
	handoff    *testHandoff
	generation keyspace.Generation
	now        int64
	sequence   uint64

	records       map[string]modelRecord
	lastRevisions map[string]uint64
	firstResults  map[[2]string]timedResult
	sent          []sentWrite
	sentDeletions []sentWrite
	// localRecords has the records, by key and idempotency key, that the target of handoff has fetched or written.
	localRecords map[[2]string]bool
}

func newModel(t *rapid.T) *model {
	m := &model{
		generation: 1, now: startTime, records: map[string]modelRecord{}, lastRevisions: map[string]uint64{},
		firstResults: map[[2]string]timedResult{},
	}
	for index := range m.replicas {
		m.replicas[index] = newTestReplica(t, keyspace.GroupID(index+1), func(config *Config) {
			config.MemoryBudget = MinMemoryBudget
		})
		m.replicas[index].commit(nil)
	}
	return m
}

// findOwner returns the replica that has acquired key, and checks that the other refuses it.
func (m *model) findOwner(t *rapid.T, key []byte) (owner *testReplica, canServe bool) {
	for _, replica := range m.replicas {
		spanState := replica.Ownership().Find(key)
		if spanState.Phase == ownership.Owned || spanState.Phase == ownership.Importing {
			require.Nil(t, owner)
			owner = replica
			canServe = spanState.CanServe(key)
		}
		if !spanState.CanServe(key) && (replica != owner || !m.localRecords[[2]string{string(key)}]) {
			require.NotEmpty(t, replica.readAt(0, newGet(string(key))).Unserved)
		}
	}
	return owner, canServe
}

// prepareOperation may fetch the records of operation. It returns the owner, and whether that must run it in a
// batch that is fetched at generation.
func (m *model) prepareOperation(
	t *rapid.T, operation wire.Operation,
) (owner *testReplica, generation keyspace.Generation, canRun bool) {
	owner, canServe := m.findOwner(t, operation.Key)
	if canServe {
		return owner, 0, true
	}
	dataID := [2]string{string(operation.Key)}
	idempotencyID := [2]string{string(operation.Key)}
	if operation.Opcode.IsWrite() {
		idempotencyID[1] = string(operation.IdempotencyKey)
	}
	if rapid.Bool().Draw(t, "fetch") {
		m.handoff.fetch(1<<20, operation)
		m.localRecords[dataID] = true
		m.localRecords[idempotencyID] = true
		return owner, m.generation, true
	}
	if !m.localRecords[dataID] || !m.localRecords[idempotencyID] {
		return owner, 0, operation.IsBlindPut()
	}
	if !operation.Opcode.IsWrite() && len(owner.ListMissingKeys(encodeOperations(operation))) > 0 {
		m.handoff.fetch(1<<20, operation) // The fetch for a write leaves no tombstone.
	}
	return owner, m.generation, true
}

func (m *model) getRecord(key string) (modelRecord, bool) {
	record, found := m.records[key]
	if !found || record.expiresAt != 0 && record.expiresAt <= m.now {
		return modelRecord{}, false
	}
	return record, true
}

func drawKey(t *rapid.T) []byte { return []byte(rapid.SampledFrom(modelKeys).Draw(t, "key")) }

func (m *model) drawOperation(t *rapid.T) wire.Operation {
	values := rapid.SampledFrom([]string{
		"", "0", "5", "-3", "007", "text", "9223372036854775806", strings.Repeat("v", 300), strings.Repeat("w", 30_000),
	})
	if len(m.sent) > 0 && rapid.IntRange(0, 4).Draw(t, "repeat") == 0 {
		return rapid.SampledFrom(m.sent).Draw(t, "repeated write").operation
	}
	operation := wire.Operation{
		Key: drawKey(t), Opcode: rapid.SampledFrom([]wire.Opcode{
			wire.OpPut, wire.OpPut, wire.OpDelete, wire.OpIncrement, wire.OpExpire, wire.OpGet,
		}).Draw(t, "opcode"),
	}
	if operation.Opcode == wire.OpPut {
		operation.Value = []byte(values.Draw(t, "value"))
	}
	operation.Expiry = rapid.SampledFrom([]int64{0, 0, 1, 5000, 90_000}).Draw(t, "expiry")
	operation.Delta = rapid.Int64Range(-4, 4).Draw(t, "delta")
	if rapid.Bool().Draw(t, "plain") {
		return operation
	}
	operation.Flags = wire.Flags(rapid.IntRange(0, 15).Draw(t, "flags")) * wire.FlagKeepExpiry
	if operation.Flags&wire.FlagAbsoluteExpiry != 0 && operation.Expiry != 0 {
		operation.Expiry += m.now - 2000
	}
	operation.Condition = wire.Condition(max(rapid.IntRange(-3, 4).Draw(t, "condition"), 0))
	operation.ExpectedValue = []byte(values.Draw(t, "expected value"))
	operation.ExpectedRevision = rapid.SampledFrom([]uint64{0, 1, m.lastRevisions[string(operation.Key)]}).Draw(t,
		"expected revision")
	operation.ExpiryCondition = wire.ExpiryCondition(rapid.IntRange(0, 15).Draw(t, "expiry condition"))
	operation.HasLowerBound = rapid.Bool().Draw(t, "lower")
	operation.HasUpperBound = rapid.Bool().Draw(t, "upper")
	operation.UpperBound = 6
	operation.IdempotencyKey = []byte(rapid.SampledFrom([]string{"", "x", "\x00\x01y"}).Draw(t, "idempotency key"))
	return operation
}

// computeNext returns the status of a write whose condition holds, and the record that it stores.
func (m *model) computeNext(operation wire.Operation, current modelRecord, found bool) (wire.Status, modelRecord) {
	expiresAt := operation.Expiry
	if expiresAt != 0 && operation.Flags&wire.FlagAbsoluteExpiry == 0 {
		expiresAt += m.now
	}
	order := cmp.Compare(cmp.Or(expiresAt, math.MaxInt64), cmp.Or(current.expiresAt, math.MaxInt64))
	maySetExpiry := true
	for bit, holds := range []bool{current.expiresAt == 0, current.expiresAt != 0, order > 0, order < 0} {
		maySetExpiry = maySetExpiry && (operation.ExpiryCondition&(1<<bit) == 0 || holds)
	}
	switch operation.Opcode {
	case wire.OpPut:
		if operation.Flags&wire.FlagKeepExpiry != 0 {
			expiresAt = cmp.Or(expiresAt, current.expiresAt)
		}
		return wire.StatusOK, modelRecord{value: string(operation.Value), expiresAt: expiresAt}
	case wire.OpExpire:
		if !maySetExpiry {
			return wire.StatusConditionFailed, current
		}
		return wire.StatusOK, modelRecord{value: current.value, expiresAt: expiresAt}
	case wire.OpIncrement:
		counter, err := strconv.ParseInt(current.value, 10, 64)
		sum := new(big.Int).Add(big.NewInt(counter), big.NewInt(operation.Delta))
		switch {
		case found && (err != nil || strconv.FormatInt(counter, 10) != current.value):
			return wire.StatusNotInteger, current
		case !sum.IsInt64():
			return wire.StatusOverflow, current
		case operation.HasLowerBound && sum.Int64() < operation.LowerBound ||
			operation.HasUpperBound && sum.Int64() > operation.UpperBound:
			return wire.StatusOutOfBounds, current
		}
		if expiresAt == 0 || !maySetExpiry {
			expiresAt = current.expiresAt
		}
		return wire.StatusOK, modelRecord{value: sum.String(), expiresAt: expiresAt}
	default:
		return wire.StatusOK, modelRecord{expiresAt: 1}
	}
}

// applyToMap returns the expected result. The store chooses revision, which must increase.
func (m *model) applyToMap(t *rapid.T, operation wire.Operation, revision uint64) wire.Result {
	key := string(operation.Key)
	current, found := m.getRecord(key)
	expected := wire.Result{Status: wire.StatusOK, Found: found, Revision: current.revision, ExpiresAt: current.expiresAt}
	if operation.Flags&wire.FlagOmitValues == 0 {
		expected.Value = []byte(current.value)
	}
	conditions := []bool{
		true, !found, found, current.revision == operation.ExpectedRevision,
		found && current.value == string(operation.ExpectedValue),
	}
	if operation.Opcode != wire.OpGet && !conditions[operation.Condition] {
		expected.Status = wire.StatusConditionFailed
	}
	if expected.Status != wire.StatusOK || operation.Opcode == wire.OpGet ||
		!found && (operation.Opcode == wire.OpDelete || operation.Opcode == wire.OpExpire) {
		return expected
	}
	var next modelRecord
	expected.Status, next = m.computeNext(operation, current, found)
	switch expected.Status {
	case wire.StatusNotInteger:
		expected.Value = nil
	case wire.StatusOverflow, wire.StatusOutOfBounds:
		expected.Value = []byte(cmp.Or(current.value, "0"))
	case wire.StatusOK:
		next.revision = revision
		m.records[key] = next
		after, exists := m.getRecord(key)
		expected = wire.Result{
			Status: wire.StatusOK, Found: found && !operation.IsBlindPut(), Revision: after.revision, ExpiresAt: after.expiresAt,
		}
		if exists {
			require.Greater(t, revision, m.lastRevisions[key])
			m.lastRevisions[key] = revision
		}
		if operation.Opcode == wire.OpDelete {
			expected.Revision = current.revision
		}
		if operation.Flags&wire.FlagReturnPrevious != 0 {
			expected.Value = []byte(current.value)
		} else if operation.Opcode == wire.OpIncrement {
			expected.Value = []byte(next.value)
		}
	}
	return expected
}

func requireEqualResults(t require.TestingT, expected, actual wire.Result) {
	expected.Sequence = actual.Sequence
	require.Equal(t, expected.Append(nil), actual.Append(nil), "expected %+v, actual %+v", expected, actual)
}

func (m *model) write(t *rapid.T) {
	operation := m.drawOperation(t)
	clientSession := wire.SessionID{StartTime: m.now}
	m.sequence += rapid.SampledFrom([]uint64{1, 50}).Draw(t, "gap")
	operation.Sequence = m.sequence
	owner, generation, canRun := m.prepareOperation(t, operation)
	outcome := owner.commit(encodeFetchedEntry(clientSession, generation, operation))
	if !canRun {
		require.Equal(t, Outcome{Unserved: encodeOperations(operation)}, outcome.Outcome)
		return
	}
	if m.handoff != nil && m.handoff.route.Contains(operation.Key) {
		m.localRecords[[2]string{string(operation.Key)}] = true
	}
	actual := decodeResults(t, outcome.Results)[0]
	require.Equal(t, operation.Sequence, actual.Sequence)
	id := [2]string{string(operation.Key), string(operation.IdempotencyKey)}
	first := m.firstResults[id]
	if isIdempotent := id[1] != "" && operation.Opcode.IsWrite(); !isIdempotent || first.expiresAt <= m.now {
		expiresAt := getBucketExpiry(m.now, wire.DefaultIdempotencyRetention)
		first = timedResult{m.applyToMap(t, operation, actual.Revision), expiresAt, describeArguments(operation)}
		if isIdempotent {
			m.firstResults[id] = first
		}
	} else if first.arguments != describeArguments(operation) {
		first.result = wire.Result{Status: wire.StatusIdempotencyMismatch}
	}
	requireEqualResults(t, first.result, actual)
	m.sent = append(m.sent, sentWrite{clientSession, operation, actual})
}

// deleteSpan expects the deletion of the part of a span that its first key's owner serves, and no other change.
func (m *model) deleteSpan(t *rapid.T) {
	span := keyspace.Span{Start: drawKey(t), End: drawKey(t)}
	if span.IsEmpty() {
		return
	}
	m.sequence++
	sent := sentWrite{session: wire.SessionID{StartTime: m.now}, operation: newSpanDeletion(span)}
	sent.operation.Sequence = m.sequence
	owner, canServe := m.findOwner(t, span.Start)
	outcome := owner.commit(encodeFetchedEntry(sent.session, m.generation, sent.operation))
	if !canServe {
		require.Equal(t, Outcome{Unserved: encodeOperations(sent.operation)}, outcome.Outcome)
		return
	}
	deleted, _ := owner.Ownership().Find(span.Start).LimitScan(span)
	sent.result = wire.Result{Status: wire.StatusOK}
	if !deleted.Equal(span) {
		sent.result.Value = deleted.End
	}
	requireEqualResults(t, sent.result, decodeResults(t, outcome.Results)[0])
	maps.DeleteFunc(m.records, func(key string, _ modelRecord) bool { return deleted.Contains([]byte(key)) })
	m.sentDeletions = append(m.sentDeletions, sent)
}

// resendDeletion expects no effect, wherever the span is by now.
func (m *model) resendDeletion(t *rapid.T) {
	if len(m.sentDeletions) > 0 {
		sent := rapid.SampledFrom(m.sentDeletions).Draw(t, "deletion")
		if owner, canServe := m.findOwner(t, sent.operation.Key); canServe {
			m.checkResend(t, owner, 0, sent)
		}
	}
}

func describeArguments(operation wire.Operation) string {
	operation.Sequence = 0
	return string(operation.Append(nil))
}

func (m *model) resend(t *rapid.T) {
	if len(m.sent) == 0 {
		return
	}
	sent := m.sent[len(m.sent)-1-rapid.IntRange(0, len(m.sent)-1).Draw(t, "age")]
	owner, generation, canRun := m.prepareOperation(t, sent.operation)
	if canRun {
		m.checkResend(t, owner, generation, sent)
	}
}

func (m *model) checkResend(t *rapid.T, owner *testReplica, generation keyspace.Generation, sent sentWrite) {
	actual := decodeResults(t, owner.commit(encodeFetchedEntry(sent.session, generation, sent.operation)).Results)[0]
	if actual.Status == wire.StatusRetry && owner.Ownership().Find(sent.operation.Key).LacksResults {
		return
	}
	if sent.session.StartTime <= m.now-timing.SessionRetention.Milliseconds() {
		sent.result = wire.Result{Status: wire.StatusSessionExpired}
	}
	requireEqualResults(t, sent.result, actual)
}

func (m *model) get(t *rapid.T) {
	get := newGet(string(drawKey(t)))
	if owner, _, canRun := m.prepareOperation(t, get); canRun {
		requireEqualResults(t, m.applyToMap(t, get, 0), owner.read(get))
	}
}

// checkScan compares the pages of span up to the first interval that is not imported.
func (m *model) checkScan(t *rapid.T, span keyspace.Span, limit uint32) {
	for owner, canServe := m.findOwner(t, span.Start); canServe; owner, canServe = m.findOwner(t, span.Start) {
		actual, resumeKey := decodePage(t, owner.read(newScan(span, limit)))
		var expected []wire.Record
		for _, key := range slices.Sorted(maps.Keys(m.records)) {
			if record, found := m.getRecord(key); found && span.Contains([]byte(key)) &&
				keyspace.IsBeforeEnd([]byte(key), resumeKey) {
				expected = append(expected, wire.Record{
					Key: []byte(key), Value: []byte(record.value), Revision: record.revision, ExpiresAt: record.expiresAt,
				})
			}
		}
		require.Equal(t, expected, actual)
		require.LessOrEqual(t, len(actual), int(limit))
		if len(resumeKey) == 0 {
			return
		}
		require.Greater(t, string(resumeKey), string(span.Start))
		span.Start = resumeKey
	}
}

func (m *model) scan(t *rapid.T) {
	if rapid.Bool().Draw(t, "cache") {
		for _, replica := range m.replicas {
			replica.activateScanCache()
		}
	}
	m.checkScan(t, keyspace.Span{Start: drawKey(t), End: drawKey(t)}, rapid.Uint32Range(1, 12).Draw(t, "limit"))
}

func (m *model) advanceTime(t *rapid.T) {
	duration := rapid.SampledFrom([]time.Duration{
		time.Millisecond, 5 * time.Second, 100 * time.Second, 4 * time.Minute,
	}).Draw(t, "duration")
	m.now += duration.Milliseconds()
	for _, replica := range m.replicas {
		replica.advanceTime(duration)
	}
}

func (m *model) advanceHandoff(t *rapid.T) {
	start := drawKey(t)
	if m.handoff == nil {
		source, _ := m.findOwner(t, start)
		span := keyspace.Span{Start: start, End: drawKey(t)}.Intersect(source.Ownership().Find(start).Span)
		if !span.IsEmpty() {
			m.generation++
			m.localRecords = map[[2]string]bool{}
			m.handoff = prepareHandoff(source, m.replicas[2-source.config.Group], span, m.generation)
			m.handoff.transferOwnership()
		}
		return
	}
	spanState := m.handoff.target.Ownership().Find(m.handoff.route.Start)
	if spanState.Phase == ownership.Owned {
		m.handoff.finish()
		m.handoff = nil
		return
	}
	gap, hasGap := spanState.Imported.FindFirstGap(spanState.Span)
	if spanState.LacksResults && (!hasGap || rapid.Bool().Draw(t, "results")) {
		m.handoff.importResults(rapid.SampledFrom([]int{1 << 20, 1}).Draw(t, "result chunk size"))
		return
	}
	if !spanState.Contains(start) || rapid.Bool().Draw(t, "sweep") {
		start = gap.Start
	}
	m.handoff.importFrom(start, rapid.SampledFrom([]int{1 << 20, 1, 100}).Draw(t, "chunk size"))
}

// preload announces an entry that never commits, and whose records are read at once, by the background work, or with a
// later entry. It also covers the keys that the replica does not own, or has yet to import.
func (m *model) preload(t *rapid.T) {
	replica := m.replicas[rapid.IntRange(0, 1).Draw(t, "replica")]
	operations := []wire.Operation{m.drawOperation(t), m.drawOperation(t), newGet(string(drawKey(t)))}
	replica.announceEntry(encodeEntry(replica.session, 0, operations...), rapid.IntRange(1, 3).Draw(t, "distance"))
	replica.PreloadReads(encodeOperations(newGet(string(drawKey(t)))))
}

func (m *model) disturbReplica(t *rapid.T) {
	replica := m.replicas[rapid.IntRange(0, 1).Draw(t, "replica")]
	switch rapid.SampledFrom([]string{"freeze", "freeze", "background", "background", "crash", "snapshot"}).Draw(t,
		"event") {
	case "freeze":
		replica.RequestCheckpoint()
	case "background":
		replica.runBackground()
	case "crash":
		durable := replica.DurablePosition()
		replica.crash(rapid.Uint64().Draw(t, "seed"))
		require.Equal(t, durable.Index, replica.DurablePosition().Index)
		replica.replayLog()
	case "snapshot":
		// The snapshot is older than the state that it replaces, so leftovers of that state show.
		if replica.DurablePosition().Index > 0 {
			position, data := replica.readSnapshot()
			replica.runBackground()
			replica.RequestCheckpoint()
			writer, err := replica.stageSnapshot(position, data, rapid.IntRange(100, 100_000).Draw(t, "piece size"))
			require.NoError(t, err)
			require.NoError(t, writer.Install())
			require.Equal(t, position, replica.DurablePosition())
			replica.replayLog()
		}
	}
}

func TestStoreMatchesMap(t *testing.T) { checkModel(t, false) }

func TestSpanDeletionsMatchMap(t *testing.T) { checkModel(t, true) }

func checkModel(t *testing.T, deletesSpans bool) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		actions := []func(*rapid.T){
			m.write, m.disturbReplica, m.advanceHandoff, m.write, m.get, m.scan, m.resend, m.advanceTime, m.write,
			m.preload,
		}
		if deletesSpans {
			actions = append(actions, m.deleteSpan, m.resendDeletion)
		}
		for range 150 {
			actions[rapid.IntRange(0, len(actions)-1).Draw(t, "action")](t)
		}
		if m.handoff != nil {
			m.handoff.importAll(100)
		}
		m.checkScan(t, keyspace.Span{}, 3)
	})
}
