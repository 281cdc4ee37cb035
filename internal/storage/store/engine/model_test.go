package engine

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var modelSeedCount = flag.Int("seeds", suite.Select(4, 32), "the number of seeds of TestEngineMatchesMap")

const (
	modelKeyCount  = 400
	modelStepCount = 600
)

// modelState is the records after one entry, by storage key. It is immutable once its entry is complete.
type modelState struct {
	time    int64
	records map[string]Record
}

// faultInjector fails operations of a disk, and copies it between two of them.
type faultInjector struct {
	mutex sync.Mutex
	disk  *vfs.MemFS
	// writeError fails the writes, while it is set. If writesUntilError is positive, it fails only
	// the one at which that reaches 0.
	writeError       error
	writesUntilError int
	// failsReads makes each read of a table fail. failsReadsOnce fails only the next.
	failsReads     bool
	failsReadsOnce bool
	// crashedDisk is set before the write at which writesUntilCrash reaches 0.
	writesUntilCrash int
	crashSeed        uint64
	crashedDisk      *vfs.MemFS
}

// exclusiveLinkFS holds mutex during each Link. [vfs.MemFS.Link] takes a read lock twice, and so deadlocks with a
// concurrent [vfs.MemFS.CrashClone].
type exclusiveLinkFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (f exclusiveLinkFS) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Link(oldName, newName)
}

func (f *faultInjector) wrapDisk() vfs.FS {
	return errorfs.Wrap(exclusiveLinkFS{FS: f.disk, mutex: &f.mutex}, errorfs.InjectorFunc(f.injectFault))
}

func (f *faultInjector) injectFault(operation errorfs.Op) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isTable := strings.HasSuffix(operation.Path, ".sst")
	if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		if isTable && operation.Kind == errorfs.OpFileReadAt && (f.failsReads || f.failsReadsOnce) {
			f.failsReadsOnce = false
			return syscall.EIO
		}
		return nil
	}
	f.writesUntilCrash--
	if f.writesUntilCrash == 0 {
		f.crashedDisk = cloneCrashed(f.disk, f.crashSeed)
	}
	if operation.Kind == errorfs.OpRemove {
		return nil
	}
	err := f.writeError
	if f.writesUntilError > 0 {
		f.writesUntilError--
		if f.writesUntilError > 0 {
			return nil
		}
		f.writeError = nil
	}
	return err
}

func (f *faultInjector) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

// engineModel runs random calls on an engine, and compares each result with a map. It uses only
// the exported interface, so it also fits another design.
type engineModel struct {
	*testReplica
	random *rand.Rand
	faults *faultInjector
	// states is indexed by the index of the entry.
	states []modelState
	// pinIndexes has the entry of each requested pin.
	pinIndexes map[PinID]int
	// eventCounts shows which situations the run has reached.
	eventCounts map[string]int
}

func (m *engineModel) getState() modelState { return m.states[len(m.states)-1] }

func (m *engineModel) selectKey() []byte {
	number := m.random.IntN(modelKeyCount)
	userKey := fmt.Sprintf("%c%03d", number%3, number/3)
	if m.random.IntN(4) > 0 {
		return newDataKey(userKey)
	}
	key := append(layout.RecordNamespaces[1].AppendUserKey(nil, []byte(userKey)), 0, layout.BucketTerminator)
	key = append(key, make([]byte, layout.BucketSize+layout.DigestSize)...)
	key[len(key)-layout.DigestSize-1] = byte(m.random.IntN(2))
	return key
}

func (m *engineModel) selectSpan() keyspace.Span {
	bounds := [][]byte{m.selectKey(), m.selectKey()}
	slices.SortFunc(bounds, bytes.Compare)
	return keyspace.Span{Start: bounds[0], End: keyspace.NextKey(bounds[1])}
}

// newRecord returns a record whose value starts with its unique revision.
func (m *engineModel) newRecord() Record {
	record := Record{Present: true, Revision: m.random.Uint64() >> 2, Type: wire.RecordType(m.random.IntN(2))}
	record.Value = append(fmt.Append(nil, record.Revision), make([]byte, m.random.IntN(1<<m.random.IntN(15)))...)
	if m.random.IntN(3) == 0 {
		record.ExpiresAt = m.now + m.random.Int64N(120_000)
	}
	return record
}

// isLive is false for the records that the engine may or may not have.
func (m *engineModel) isLive(key []byte, record *Record, logTime int64) bool {
	rule := testOwner{time: logTime, retainedSpan: m.owner.retainedSpan}
	return record.Present && !canRemove(&rule, key, record.ExpiresAt)
}

// requireRecord compares actual with the record of key in state.
func (m *engineModel) requireRecord(state modelState, key []byte, actual *Record) {
	expected := state.records[string(key)]
	if actual.Present || m.isLive(key, &expected, state.time) {
		require.Equal(m.t, expected, *actual, "key %q", key)
	}
}

// commitChanges commits an entry, which runs steps. They must have had their effect on records.
func (m *engineModel) commitChanges(records map[string]Record, size int, steps []func(*Writer) error) {
	entry := testEntry{time: m.now, size: size, apply: func(writer *Writer) (err error) {
		for _, step := range steps {
			err = errors.Join(err, step(writer))
		}
		return err
	}}
	if m.random.IntN(25) == 0 {
		entry.pinID = PinID(len(m.states))
		m.pinIndexes[entry.pinID] = len(m.states)
	}
	m.states = append(m.states, modelState{time: m.now, records: records})
	m.log = append(m.log, entry)
	if err := m.tryApply(entry); errors.Is(err, statemachine.ErrBusy) {
		m.eventCounts["busy"]++
		m.setWriteError(nil)
		m.applyEntry(entry)
	} else {
		require.NoError(m.t, err)
	}
}

func (m *engineModel) writeRecords() {
	state := modelState{time: m.now, records: maps.Clone(m.getState().records)}
	var steps []func(*Writer) error
	size := 1
	for range 1 + m.random.IntN(40) {
		key := NewKey(m.selectKey())
		switch choice := m.random.IntN(200); {
		case choice == 0:
			span := m.selectSpan()
			maps.DeleteFunc(state.records, func(key string, _ Record) bool { return span.Contains([]byte(key)) })
			steps = append(steps, func(writer *Writer) error {
				writer.DeleteSpan(span)
				return nil
			})
		case choice < 50:
			expected := modelState{time: m.now, records: map[string]Record{}}
			expected.records[string(key.Bytes)] = state.records[string(key.Bytes)]
			steps = append(steps, func(writer *Writer) error {
				var record Record
				source, err := readRecord(&writer.Reader, key, &record)
				if err == nil {
					m.requireRecord(expected, key.Bytes, &record)
					writer.Retain(key, &record, source)
				}
				return err
			})
		default:
			var record Record
			delete(state.records, string(key.Bytes))
			if choice >= 80 {
				record = m.newRecord()
				state.records[string(key.Bytes)] = record
			}
			size += len(record.Value)
			steps = append(steps, func(writer *Writer) error {
				writer.Put(key, &record)
				return nil
			})
		}
	}
	m.commitChanges(state.records, size, steps)
}

// probeKeys commits an entry that probes ascending keys, as an import does.
func (m *engineModel) probeKeys() {
	state := modelState{time: m.now, records: m.getState().records}
	keys := make([][]byte, 30)
	for index := range keys {
		keys[index] = m.selectKey()
	}
	slices.SortFunc(keys, bytes.Compare)
	m.commitChanges(state.records, 1, []func(*Writer) error{func(writer *Writer) error {
		for _, isSparse := range []bool{false, true} {
			probe, err := writer.NewProbe(isSparse)
			require.NoError(m.t, err)
			for _, key := range slices.CompactFunc(slices.Clone(keys), bytes.Equal) {
				hasRecord, err := probe.HasRecord(NewKey(key))
				require.NoError(m.t, err)
				if expected := state.records[string(key)]; !expected.Present || m.isLive(key, &expected, state.time) {
					require.Equal(m.t, expected.Present, hasRecord, "key %q, isSparse=%t", key, isSparse)
				}
			}
		}
		return nil
	}})
}

// overtakeRead lets entries and checkpoints happen between the two steps of a read.
func (m *engineModel) overtakeRead() {
	for range m.random.IntN(4) {
		m.writeRecords()
		if m.random.IntN(2) == 0 {
			m.runCheckpoint()
		}
	}
}

func (m *engineModel) loadRecords() {
	state := m.getState()
	loader := m.NewLoader(ForRead)
	remainingCount := 1 + m.random.IntN(80)
	handleRecord := func(key []byte, record *Record) {
		m.requireRecord(state, key, record)
		remainingCount--
	}
	m.mutex.RLock()
	loader.Begin()
	for range remainingCount {
		var record Record
		if key := m.selectKey(); loader.LookUp(NewKey(key), key, &record) {
			handleRecord(key, &record)
		}
	}
	err := loader.EndLookUps()
	m.mutex.RUnlock()
	m.eventCounts["miss"] += remainingCount
	m.overtakeRead()
	require.NoError(m.t, errors.Join(err, loader.LoadAll(handleRecord)))
	require.Zero(m.t, remainingCount)
}

// recordSource is [View.VisitRecords].
type recordSource func(visit func(key []byte, record *Record) bool) (resumeKey []byte, err error)

// requireSpan compares the records of source, up to its end or maxCount, with those of span in state.
func (m *engineModel) requireSpan(state modelState, span keyspace.Span, maxCount int, source recordSource) (
	resumeKey []byte, err error,
) {
	var actualKeys, expectedKeys []string
	resumeKey, err = source(func(key []byte, record *Record) bool {
		m.requireRecord(state, key, record)
		if m.isLive(key, record, state.time) {
			actualKeys = append(actualKeys, string(key))
		}
		return len(actualKeys) < maxCount
	})
	if err != nil {
		return nil, err
	}
	if resumeKey != nil {
		require.True(m.t, span.Contains(resumeKey), "resume key %q", resumeKey)
		span.End = resumeKey
	}
	for key, record := range state.records {
		if span.Contains([]byte(key)) && m.isLive([]byte(key), &record, state.time) {
			expectedKeys = append(expectedKeys, key)
		}
	}
	slices.Sort(expectedKeys)
	require.Equal(m.t, expectedKeys, actualKeys)
	return bytes.Clone(resumeKey), nil
}

func (m *engineModel) readView() {
	state := m.getState()
	options := ViewOptions{
		Span:         m.selectSpan(),
		MaxCount:     1 + m.random.IntN(100),
		MaxBytes:     m.random.IntN(1 << m.random.IntN(20)),
		UsesEstimate: m.random.IntN(2) == 0,
		IsScan:       m.random.IntN(2) == 0,
		IsBulk:       len(m.states)%4 == 0,
	}
	view, err := m.openView(options)
	require.NoError(m.t, err)
	defer view.Close()
	m.overtakeRead()
	_, err = m.requireSpan(state, options.Span, options.MaxCount, view.VisitRecords)
	require.NoError(m.t, err)
}

// compareAllRecords compares the engine with the state of its last entry.
func (m *engineModel) compareAllRecords() error {
	for span := layout.RecordKeys; span.Start != nil; {
		view, err := m.openView(ViewOptions{Span: span, MaxCount: modelKeyCount, MaxBytes: 256 << 10})
		if err != nil {
			return err
		}
		resumeKey, err := m.requireSpan(m.states[m.owner.index], span, modelKeyCount, view.VisitRecords)
		view.Close()
		if err != nil {
			return err
		}
		require.NotEqual(m.t, span.Start, resumeKey)
		span.Start = resumeKey
	}
	return nil
}

// readPins compares each pin that exists with its entry, and releases some.
func (m *engineModel) readPins() {
	for _, id := range slices.Sorted(maps.Keys(m.pinIndexes)) {
		state := m.states[m.pinIndexes[id]]
		span := m.selectSpan()
		maxCount := 1 + m.random.IntN(modelKeyCount)
		isReleased := m.random.IntN(3) == 0
		err := m.ReadPin(id, func(pin *PinReader) error {
			m.eventCounts["pin"]++
			_, err := m.requireSpan(state, span, maxCount, func(visit func([]byte, *Record) bool) ([]byte, error) {
				return pin.VisitRecords(span, visit)
			})
			metadata, metadataErr := pin.ReadMetadata()
			require.Equal(m.t, (&testOwner{index: uint64(id), time: state.time}).EncodeMetadata(), metadata)
			return errors.Join(err, metadataErr)
		})
		if !errors.Is(err, ErrNoPin) {
			require.NoError(m.t, err)
		}
		if isReleased {
			m.ReleasePin(id)
			require.ErrorIs(m.t, m.usePin(id), ErrNoPin)
			delete(m.pinIndexes, id)
		}
	}
}

func (m *engineModel) runCheckpoint() {
	m.RequestCheckpoint()
	m.world.RunFor(time.Duration(m.random.IntN(3)) * 300 * time.Millisecond)
}

func (m *engineModel) setWriteError(err error) { m.faults.update(func() { m.faults.writeError = err }) }

// failWrites runs a checkpoint on a disk that cannot write it. The error may last for some more steps.
func (m *engineModel) failWrites() {
	writeCount := m.random.IntN(2) * m.random.IntN(12)
	m.faults.update(func() { m.faults.writesUntilError = writeCount })
	m.setWriteError([]error{syscall.ENOSPC, syscall.EIO}[m.random.IntN(2)])
	m.writeRecords()
	m.runCheckpoint()
	if m.GetDiskStatus().IsFull {
		m.eventCounts["failed checkpoint"]++
	}
	require.NoError(m.t, m.compareAllRecords())
	if m.random.IntN(4) > 0 {
		m.setWriteError(nil)
	}
}

// restartOnCopy replaces the disk with crashedDisk, whose state must be that of an entry from minIndex on.
func (m *engineModel) restartOnCopy(crashedDisk *vfs.MemFS, minIndex uint64) {
	m.setWriteError(nil)
	require.NoError(m.t, m.Close())
	m.disk = crashedDisk
	m.faults = &faultInjector{disk: crashedDisk}
	m.config.FS = m.faults.wrapDisk()
	m.open()
	require.GreaterOrEqual(m.t, m.owner.index, minIndex)
	require.Equal(m.t, m.owner.index, m.DurablePosition().Index)
	require.Equal(m.t, m.states[m.owner.index].time, m.owner.time)
	require.NoError(m.t, m.compareAllRecords())
	m.replayLog()
}

// crashDuring cuts the power before a random write of change, or else after it.
func (m *engineModel) crashDuring(change func()) {
	minIndex := m.DurablePosition().Index
	writeCount := 1 + m.random.IntN(1<<m.random.IntN(8))
	seed := m.random.Uint64()
	m.faults.update(func() {
		m.faults.writesUntilCrash = writeCount
		m.faults.crashSeed = seed
	})
	change()
	finalIndex := m.DurablePosition().Index
	var crashedDisk *vfs.MemFS
	m.faults.update(func() { crashedDisk = m.faults.crashedDisk })
	if crashedDisk == nil {
		m.restartOnCopy(cloneCrashed(m.disk, seed), finalIndex)
		return
	}
	m.eventCounts["crash within a change"]++
	m.restartOnCopy(crashedDisk, minIndex)
}

// installSnapshot replaces the state with the engine's own last checkpoint, and applies the log again.
func (m *engineModel) installSnapshot() {
	m.setWriteError(nil)
	pieceSize := 1 << (8 + m.random.IntN(10))
	if m.DurablePosition().Index == 0 {
		return
	}
	position, data := m.readSnapshotAs(snapshotFormats[m.random.IntN(len(snapshotFormats))])
	writer, err := m.stageSnapshot(position, data, pieceSize)
	require.NoError(m.t, err)
	require.NoError(m.t, writer.Install())
	require.Equal(m.t, position.Index, m.owner.index)
	require.NoError(m.t, m.compareAllRecords())
	m.eventCounts["snapshot"]++
	m.replayLog()
}

// failReads restarts, and makes the tables unreadable. The engine must then stop, and start empty the next time.
func (m *engineModel) failReads() {
	m.crashDuring(func() {})
	m.faults.update(func() { m.faults.failsReads = true })
	err := m.compareAllRecords()
	if err == nil {
		err = m.VerifyTables(layout.AllKeys)
	}
	if err != nil {
		require.ErrorIs(m.t, err, ErrCorrupt)
		require.ErrorIs(m.t, m.BeginUse(), ErrCorrupt)
		m.eventCounts["corruption"]++
	}
	m.restartOnCopy(cloneCrashed(m.disk, 0), 0)
}

func (m *engineModel) runStep() {
	switch choice := m.random.IntN(200); {
	case choice < 60:
		m.writeRecords()
	case choice < 70:
		m.copyTables()
	case choice < 80:
		m.probeKeys()
	case choice < 105:
		m.loadRecords()
	case choice < 130:
		m.readView()
	case choice < 150:
		m.runCheckpoint()
	case choice < 165:
		m.now += m.random.Int64N(60_000)
	case choice < 173:
		m.readPins()
	case choice < 180:
		m.failWrites()
	case choice < 186:
		m.faults.update(func() { m.faults.failsReadsOnce = true })
	case choice < 194:
		m.crashDuring(m.runCheckpoint)
	case choice < 196:
		m.installSnapshot()
	case choice < 198:
		m.crashDuring(m.installSnapshot)
	default:
		m.failReads()
	}
}

func runEngineModel(t *testing.T, seed uint64) (eventCounts map[string]int) {
	faults := &faultInjector{}
	m := &engineModel{
		random:      rand.New(rand.NewPCG(seed, 0)),
		faults:      faults,
		states:      []modelState{{}, {time: startTime, records: map[string]Record{}}},
		pinIndexes:  map[PinID]int{},
		eventCounts: map[string]int{},
	}
	m.testReplica = newMulticoreReplica(t, 1+int(seed%3), func(config *Config) {
		faults.disk = config.FS.(*vfs.MemFS)
		config.FS = faults.wrapDisk()
		config.MemoryBudget = minMemoryBudget << (seed % 2 * 3)
	})
	m.owner.retainedSpan = m.selectSpan()
	for range modelStepCount {
		m.runStep()
	}
	m.setWriteError(nil)
	m.writeCheckpoint()
	m.restartOnCopy(cloneCrashed(m.disk, 0), uint64(len(m.log)))
	return m.eventCounts
}

func TestEngineMatchesMap(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	totalCounts := map[string]int{}
	var finishedCount int
	t.Cleanup(func() {
		t.Log(totalCounts)
		for _, event := range []string{
			"busy", "miss", "pin", "failed checkpoint", "crash within a change", "snapshot", "corruption",
			"added table", "copied table",
		} {
			require.True(t, totalCounts[event] > 0 || finishedCount < *modelSeedCount, "no run has had event %q", event)
		}
	})
	for seed := range uint64(*modelSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			eventCounts := runEngineModel(t, seed)
			mutex.Lock()
			defer mutex.Unlock()
			finishedCount++
			for event, count := range eventCounts {
				totalCounts[event] += count
			}
		})
	}
}
