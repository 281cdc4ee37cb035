package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	modelKeyCount, modelRouteCount, modelGroupCount = 240, 8, 3
	modelJob                                        = 7
	importedValue                                   = "imported"
)

var errModelTimeout = errors.New("the call has timed out")

// modelCluster runs the code of an import against groups that follow the rules of the store. Calls are delayed,
// repeated and lost, routes move, and clients change the keys that they have seen imported.
type modelCluster struct {
	t *testing.T
	// delayed has the requests that outlive their calls.
	delayed sync.WaitGroup

	mutex  sync.Mutex
	random *rand.Rand
	routes [modelRouteCount]keyspace.Route
	// groups[0] is unused.
	groups [modelGroupCount + 1]modelGroup
	keys   map[string]*modelKey
	// records has the idempotency records, by key and idempotency key. They last for retention.
	records   map[[2]string]modelRecord
	retention time.Duration
	// onlyIfAbsent and usesIdempotencyKeys configure each run.
	onlyIfAbsent, usesIdempotencyKeys bool
	// progressFile is the last saved progress, and unknownLines has those that the last run has reported.
	progressFile, unknownLines []byte
	// counts has the events that a history should reach.
	counts map[string]int
}

type modelGroup struct {
	revision, epoch uint64
	lastLoad        [2]uint64
}

type modelRecord struct {
	ifAbsent   bool
	ifRevision uint64
	outcome    writeOutcome
	storeTime  time.Time
}

type modelKey struct {
	// revision is 0 while the key is absent.
	revision uint64
	// importCount is the writes of the import.
	importCount int
}

func newModelCluster(t *testing.T, seed uint64, counts map[string]int) *modelCluster {
	m := &modelCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), counts: counts}
	m.keys = map[string]*modelKey{}
	m.records = map[[2]string]modelRecord{}
	m.retention = time.Hour
	m.usesIdempotencyKeys = true
	for index := range m.routes {
		m.routes[index].Group = keyspace.GroupID(1 + m.random.IntN(modelGroupCount))
		if index > 0 {
			m.routes[index].Start = []byte(formatKey(index * modelKeyCount / modelRouteCount))
			m.routes[index-1].End = m.routes[index].Start
		}
	}
	for index := range modelKeyCount {
		m.keys[formatKey(index)] = &modelKey{}
		if m.random.IntN(20) == 0 {
			m.storeKey([]byte(formatKey(index)))
		}
	}
	return m
}

func (m *modelCluster) findRoute(key []byte) *keyspace.Route {
	return &m.routes[slices.IndexFunc(m.routes[:], func(route keyspace.Route) bool { return route.Contains(key) })]
}

func (m *modelCluster) storeKey(key []byte) {
	group := &m.groups[m.findRoute(key).Group]
	group.revision++
	m.keys[string(key)].revision = group.revision
}

// noteImport fails the test unless this is the first write of key by the import.
func (m *modelCluster) noteImport(key string) {
	stored := m.keys[key]
	if stored.importCount > 0 {
		m.t.Errorf("the import writes %s again: %+v", key, *stored)
	}
	stored.importCount++
}

func (m *modelCluster) drawNumber(limit int) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.random.IntN(limit)
}

func (m *modelCluster) waitRandomly(limit time.Duration) {
	time.Sleep(time.Duration(m.drawNumber(int(limit))))
}

func (m *modelCluster) runLocked(task func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	task()
}

// call runs apply once. After an error, that may have happened, happen later, or never.
func (m *modelCluster) call(ctx context.Context, failurePercent int, apply func()) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	m.waitRandomly(10 * time.Millisecond)
	if ctx.Err() == nil && m.drawNumber(100) >= failurePercent {
		m.runLocked(apply)
		m.waitRandomly(10 * time.Millisecond)
		return context.Cause(ctx)
	}
	if delay := []time.Duration{0, 1, 3 * time.Second}[m.drawNumber(3)]; delay > 0 {
		m.delayed.Go(func() {
			m.waitRandomly(delay)
			m.runLocked(apply)
		})
	}
	return errModelTimeout
}

func (m *modelCluster) ListRoutes(context.Context, uint64) (routes []keyspace.Route, _ uint64, _ error) {
	m.runLocked(func() {
		for pair := range slices.Chunk(m.routes[:], 2) { // The second of each pair is split off during the run.
			routes = append(routes, pair[0])
			routes[len(routes)-1].End = pair[1].End
		}
	})
	return routes, 0, nil
}

func (m *modelCluster) FindRoute(_ context.Context, key []byte) (route keyspace.Route, _ []string, _ error) {
	m.runLocked(func() { route = *m.findRoute(key) })
	return route, []string{"replica"}, nil
}

func (m *modelCluster) NewGroupCaller(addresses []string) *rpc.Group {
	return rpc.NewGroup(nil, addresses, time.Second)
}

func (m *modelCluster) BuildTables(
	ctx context.Context, _ string, _ *pb.BuildTablesRequest, records []byte,
) ([]byte, error) {
	return records, m.call(ctx, 5, func() {})
}

func (m *modelCluster) StageTables(ctx context.Context, _ *rpc.Group, _ keyspace.GroupID, _ string, _ []byte) error {
	return m.call(ctx, 5, func() {})
}

func (m *modelCluster) RaiseRevision(ctx context.Context, _ *rpc.Group, id keyspace.GroupID, revision uint64) error {
	return m.call(ctx, 10, func() { m.groups[id].revision = max(m.groups[id].revision, revision) })
}

func (m *modelCluster) CommitTables(
	ctx context.Context, _ *rpc.Group, id keyspace.GroupID, load *pb.TableLoad, records []byte,
) (*pb.TableLoadResult, error) {
	request := &pb.TableLoad{Span: load.GetSpan(), Revision: load.GetRevision(), Epoch: load.GetEpoch()}
	var result pb.TableLoadResult
	apply := func() {
		result.Outcome = m.applyLoad(id, request, records)
		result.Revision = m.groups[id].revision
	}
	if m.drawNumber(10) == 0 { // The reply to a first attempt is lost.
		_ = m.call(ctx, 100, func() { m.applyLoad(id, request, records) })
	}
	if err := m.call(ctx, 15, apply); err != nil {
		return nil, err
	}
	return &result, nil
}

func (m *modelCluster) applyLoad(id keyspace.GroupID, load *pb.TableLoad, records []byte) pb.TableLoadResult_Outcome {
	group := &m.groups[id]
	span := load.GetSpan().Decode()
	switch route := m.findRoute(span.Start); {
	case group.lastLoad == [2]uint64{load.Epoch, load.Revision}:
		return pb.TableLoadResult_LOADED
	case route.Group != id || !route.Covers(span):
		return pb.TableLoadResult_NOT_OWNED
	case load.Epoch < group.epoch:
		return pb.TableLoadResult_FENCED
	}
	group.epoch = load.Epoch
	for key, stored := range m.keys {
		if stored.revision != 0 && span.Contains([]byte(key)) {
			return pb.TableLoadResult_NEEDS_PUTS
		}
	}
	if load.Revision <= group.revision {
		return pb.TableLoadResult_STALE_REVISION
	}
	group.revision = load.Revision
	group.lastLoad = [2]uint64{load.Epoch, load.Revision}
	for record, err := range wire.DecodeRecords(records) {
		assert.NoError(m.t, err)
		if span.Contains(record.Key) {
			m.noteImport(string(record.Key))
			m.keys[string(record.Key)].revision = load.Revision
		}
	}
	return pb.TableLoadResult_LOADED
}

func (m *modelCluster) readRevisions(ctx context.Context, keys [][]byte) ([]uint64, error) {
	revisions := make([]uint64, len(keys))
	err := m.call(ctx, 2, func() {
		for index, key := range keys {
			revisions[index] = m.keys[string(key)].revision
		}
	})
	if err != nil {
		return nil, err
	}
	return revisions, nil
}

// writeChanges applies each attempt at most once, as the session of a client does.
func (m *modelCluster) writeChanges(
	ctx context.Context, token wire.FencingToken, changes iter.Seq2[Change, error],
) (_ int64, _ uint64, failure error) {
	for change, decodeErr := range changes {
		assert.NoError(m.t, decodeErr)
		for next := &change; next != nil; {
			attempt := *next
			outcome := new(writeOutcome)
			err := m.call(ctx, 1, func() { *outcome = m.applyChange(token, attempt) })
			next = nil
			if err == nil {
				next, _, err = attempt.resolveOutcome(*outcome)
			}
			failure = errors.Join(failure, err)
		}
	}
	return 0, 0, failure
}

func (m *modelCluster) applyChange(token wire.FencingToken, change Change) (outcome writeOutcome) {
	group := &m.groups[m.findRoute(change.Key).Group]
	group.epoch = max(group.epoch, token.Epoch)
	stored := m.keys[string(change.Key)]
	recordKey := [2]string{string(change.Key), change.idempotencyKey}
	record, hasRecord := m.records[recordKey]
	hasRecord = hasRecord && time.Since(record.storeTime) < m.retention
	outcome.isFound = stored.revision != 0
	switch {
	case token.Epoch < group.epoch:
		m.counts["fenced puts"]++
		return writeOutcome{err: wire.ErrFenced}
	case hasRecord && (record.ifAbsent != change.IfAbsent || record.ifRevision != change.IfRevision):
		m.counts["kept keys"]++
		return writeOutcome{err: client.ErrIdempotencyMismatch}
	case hasRecord:
		return record.outcome
	case change.idempotencyKey != "" && change.reportUnknown != nil && time.Since(change.firstAttemptTime) >= m.retention:
		return writeOutcome{err: client.ErrRetentionExceeded}
	case change.IfAbsent && outcome.isFound, change.IfRevision != 0 && change.IfRevision != stored.revision:
		m.counts["kept keys"]++
		outcome.err = client.ErrConditionFailed
	default:
		m.noteImport(string(change.Key))
		m.storeKey(change.Key)
	}
	if change.idempotencyKey != "" {
		m.records[recordKey] = modelRecord{change.IfAbsent, change.IfRevision, outcome, time.Now()}
	}
	return outcome
}

// changeCluster moves a route, lets a key from before the import expire, or lets a client change some imported keys.
func (m *modelCluster) changeCluster() {
	if m.random.IntN(10) == 0 {
		route := &m.routes[m.random.IntN(len(m.routes))]
		source := m.groups[route.Group]
		route.Group = keyspace.GroupID(1 + m.random.IntN(modelGroupCount))
		target := &m.groups[route.Group]
		target.revision = max(target.revision, source.revision)
		target.epoch = max(target.epoch, source.epoch)
	}
	firstIndex := m.random.IntN(modelKeyCount)
	isDelete := m.random.IntN(2) == 0
	for index := firstIndex; index < min(firstIndex+m.random.IntN(20), modelKeyCount); index++ {
		switch stored := m.keys[formatKey(index)]; {
		case stored.importCount == 0 && m.random.IntN(20) == 0, stored.importCount > 0 && isDelete:
			stored.revision = 0
		case stored.importCount > 0:
			m.storeKey([]byte(formatKey(index)))
		}
	}
}

// runImport continues the saved progress until it has finished, has failed, or is killed after lifetime.
func (m *modelCluster) runImport(input *inputSorter, epoch uint64, lifetime time.Duration) error {
	ctx, kill := context.WithTimeout(m.t.Context(), lifetime)
	defer kill()
	var progress importProgress
	require.NoError(m.t, json.Unmarshal(m.progressFile, &progress))
	if m.keepsAllRecords() {
		require.LessOrEqual(m.t, len(progress.Puts), maxWriterCount)
	}
	m.runLocked(func() { m.counts["resumed loads"] += len(progress.Loads) })
	cluster := &Cluster{Limiter: NewLimiter(0), Progress: func(string) {}, partBytes: 200}
	var status documents.Status
	status.ClusterVersion = version.Cluster5
	for id := range keyspace.GroupID(modelGroupCount) {
		replica := documents.ReplicaStatus{Node: documents.Node{Address: "replica"}}
		status.Groups = append(status.Groups, documents.GroupStatus{ID: id + 1, Replicas: []documents.ReplicaStatus{replica}})
	}
	w := &importWriter{loader: cluster.newLoader(wire.FencingToken{Job: modelJob, Epoch: epoch}, false, status)}
	defer func() { m.unknownLines = w.unknownLines }()
	w.onlyIfAbsent = m.onlyIfAbsent
	w.usesIdempotencyKeys = m.usesIdempotencyKeys
	w.input = input
	w.tables = m
	w.keys = m
	w.tracker = &progressTracker{progress: progress, writeProgress: func(progress importProgress) (err error) {
		if ctx.Err() == nil {
			m.progressFile, err = json.Marshal(progress)
		}
		return errors.Join(err, ctx.Err())
	}}
	if err := w.settleLoads(ctx, status.Groups); err != nil {
		return err
	}
	return w.writeRemainder(ctx)
}

func (m *modelCluster) keepsAllRecords() bool {
	return m.usesIdempotencyKeys && m.retention == time.Hour
}

func newModelInput(t *testing.T) *inputSorter {
	var lines []byte
	for index := range modelKeyCount {
		lines = appendLine(lines, wire.Record{Key: []byte(formatKey(index)), Value: []byte(importedValue)})
	}
	input := &inputSorter{runBytes: defaultRunBytes}
	require.NoError(t, input.sortInput(t.Context(), bytes.NewReader(lines)))
	return input
}

// After each interrupted run, a client deletes every key that has been imported. noteImport detects a second write.
func TestResumedImportRecreatesNoDeletedKey(t *testing.T) {
	t.Parallel()
	input := newModelInput(t)
	for name, configure := range map[string]func(*modelCluster){
		"within the retention": func(*modelCluster) {},
		"if absent":            func(m *modelCluster) { m.onlyIfAbsent = true },
		"short retention":      func(m *modelCluster) { m.retention = 2 * time.Second },
		"cluster version 4":    func(m *modelCluster) { m.usesIdempotencyKeys = false },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(suite.Select(30, 300)) {
				synctest.Test(t, func(t *testing.T) {
					m := newModelCluster(t, seed, map[string]int{})
					configure(m)
					runImportWithDeletes(m, input)
					if m.keepsAllRecords() {
						assert.Empty(t, m.unknownLines, "seed %d", seed)
					}
					for key, stored := range m.keys {
						isKept := m.onlyIfAbsent && stored.revision != 0
						isReported := bytes.Contains(m.unknownLines, []byte(strconv.Quote(key)))
						assert.True(t, stored.importCount > 0 || isKept || isReported, "seed %d has omitted %s", seed, key)
					}
				})
			}
		})
	}
}

func runImportWithDeletes(m *modelCluster, input *inputSorter) {
	m.progressFile = []byte("{}")
	drawLifetime := func() time.Duration {
		if len(m.unknownLines) > 0 { // Each run examines the batches with unknown lines again, which can take seconds.
			return time.Duration(m.drawNumber(int(10 * time.Second)))
		}
		return time.Duration(m.drawNumber(int(time.Second)))
	}
	for epoch := uint64(1); m.runImport(input, epoch, drawLifetime()) != nil; epoch++ {
		require.Less(m.t, epoch, uint64(1000), "the import makes no progress")
		m.delayed.Wait()
		for _, stored := range m.keys {
			if stored.importCount > 0 {
				stored.revision = 0
			}
		}
	}
	m.delayed.Wait()
}

func TestResumedImportUndoesNoWriteOfAClient(t *testing.T) {
	t.Parallel()
	input := newModelInput(t)
	counts := map[string]int{}
	for seed := range uint64(suite.Select(30, 300)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newModelCluster(t, seed, counts)
				m.progressFile = []byte("{}")
				ctx, stopClients := context.WithCancel(t.Context())
				m.delayed.Go(func() {
					for ; ctx.Err() == nil; m.waitRandomly(20 * time.Millisecond) {
						m.runLocked(m.changeCluster)
					}
				})
				defer m.delayed.Wait()
				defer stopClients()
				for epoch := uint64(1); m.runImport(input, epoch, time.Duration(m.drawNumber(int(time.Second)))) != nil; epoch++ {
					require.Less(t, epoch, uint64(1000), "the import makes no progress")
					m.waitRandomly(500 * time.Millisecond)
				}
				m.runLocked(func() {
					assert.Empty(t, m.unknownLines)
					for key, stored := range m.keys {
						assert.Positive(t, stored.importCount, "the import has omitted %s", key)
					}
				})
			})
		})
	}
	require.ElementsMatch(t, []string{"fenced puts", "kept keys", "resumed loads"}, slices.Collect(maps.Keys(counts)))
	require.Positive(t, counts["resumed loads"])
}

func TestRevisionsSurviveTheirEncoding(t *testing.T) {
	for _, expected := range [][]uint64{{0, 0}, {5, 0, 1<<64 - 1, 3}} {
		actual, err := decodeRevisions(encodeRevisions(expected), int64(len(expected)))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, keyCount := range []int64{1, 3} {
		_, err := decodeRevisions(encodeRevisions([]uint64{1, 2}), keyCount)
		require.ErrorContains(t, err, "the progress file has")
	}
}
