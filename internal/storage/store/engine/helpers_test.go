package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	startTime = 1_900_000_000_000
	// These are those of the store.
	minMemoryBudget     = 1 << 20
	defaultMemoryBudget = 300 << 20
	metadataPrefix      = "test metadata"
)

// testingT is what *testing.T and *testing.B share.
type testingT interface {
	require.TestingT
	Cleanup(func())
}

// testOwner is a state machine whose only metadata is its index and time.
type testOwner struct {
	index uint64
	time  int64
	// retainedSpan has storage keys whose expired records must stay, unless its end is empty.
	retainedSpan keyspace.Span
}

func (o *testOwner) GetPosition() statemachine.Position {
	return statemachine.Position{Index: o.index, Term: min(o.index, 1)}
}

func (o *testOwner) GetRemovalRule() RemovalRule { return new(*o) }

func (o *testOwner) CanRemove(key []byte, expiresAt int64) bool {
	isRetained := len(o.retainedSpan.End) > 0 && o.retainedSpan.Contains(key)
	return expiresAt <= o.time && !isRetained
}

func (o *testOwner) GetRemovalTime(span keyspace.Span) int64 {
	if len(o.retainedSpan.End) > 0 && !span.Intersect(o.retainedSpan).IsEmpty() {
		return 0
	}
	return o.time
}

func (o *testOwner) EncodeMetadata() []byte {
	return binary.AppendVarint(binary.AppendUvarint([]byte(metadataPrefix), o.index), o.time)
}

var errForeignMetadata = errors.New("the metadata is that of another owner")

func (o *testOwner) LoadMetadata(encoded []byte) error {
	body, found := bytes.CutPrefix(encoded, []byte(metadataPrefix))
	if !found && encoded != nil {
		return errForeignMetadata
	}
	reader := wire.NewReader(body) // It reads zeros from an empty database.
	o.index = reader.Uvarint()
	o.time = reader.Varint()
	return nil
}

func (*testOwner) DecodePosition(encoded []byte) (statemachine.Position, error) {
	var decoded testOwner
	err := decoded.LoadMetadata(encoded)
	return decoded.GetPosition(), err
}

func (*testOwner) GetCacheSize() int   { return 0 }
func (*testOwner) MaintainCache(int)   {}
func (*testOwner) ReleaseResources()   {}
func (*testOwner) NotifyInstallation() {}

// testEntry is a log entry of a testReplica.
type testEntry struct {
	time  int64
	size  int
	pinID PinID
	// apply may be nil.
	apply func(*Writer) error
}

// testReplica is an engine with a log in memory. Its background work runs only in runBackground.
type testReplica struct {
	*Engine
	t      testingT
	owner  testOwner
	writer Writer
	config Config
	disk   *vfs.MemFS
	world  *simworld.World
	log    []testEntry
	// now is the time of the next entry.
	now       int64
	coreCount int
}

// newTestReplica returns a replica that has applied one empty entry.
func newTestReplica(t testingT, configure ...func(*Config)) *testReplica {
	return newMulticoreReplica(t, 1, configure...)
}

// newMulticoreReplica returns a replica that divides its checkpoints into coreCount parts.
func newMulticoreReplica(t testingT, coreCount int, configure ...func(*Config)) *testReplica {
	r := &testReplica{t: t, disk: vfs.NewCrashableMem(), now: startTime, coreCount: coreCount}
	r.config = Config{FS: r.disk, Directory: "store", MemoryBudget: 16 << 20, Logger: slog.New(slog.DiscardHandler)}
	for _, change := range configure {
		change(&r.config)
	}
	r.open()
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	r.commit()
	return r
}

type multicorePlatform struct {
	platform.Platform
	coreCount int
}

func (p multicorePlatform) CoreCount() int { return p.coreCount }

func (r *testReplica) tryOpen() error {
	r.world = simworld.NewWorld(1)
	config := r.config
	config.Mutex = &sync.RWMutex{}
	config.Platform = multicorePlatform{r.world.NewProcess("store", transport.RoleNode), r.coreCount}
	opened, err := Open(config, &r.owner)
	if err == nil {
		r.Engine = opened
		r.writer = opened.NewWriter()
		opened.Start()
	}
	return err
}

func (r *testReplica) open() { require.NoError(r.t, r.tryOpen()) }

func (r *testReplica) runBackground() { r.world.RunFor(time.Second) }

func (r *testReplica) writeCheckpoint() {
	r.runBackground()
	r.RequestCheckpoint()
	r.runBackground()
	require.EqualValues(r.t, len(r.log), r.DurablePosition().Index)
}

// cloneCrashed returns disk after a power loss that keeps none, half or all of the unsynced writes.
func cloneCrashed(disk *vfs.MemFS, seed uint64) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed%3) * 50, RNG: rand.New(rand.NewPCG(seed, 0))})
}

func (r *testReplica) crash() { r.restartOn(cloneCrashed(r.disk, 0)) }

func (r *testReplica) restartOn(disk *vfs.MemFS) {
	require.NoError(r.t, r.Close())
	r.disk = disk
	r.config.FS = disk
	r.open()
}

func (r *testReplica) replayLog() {
	for _, entry := range r.log[r.owner.index:] {
		r.applyEntry(entry)
	}
}

// tryApply applies entry as the store does.
func (r *testReplica) tryApply(entry testEntry) error {
	if err := r.BeginUse(); err != nil {
		return err
	}
	defer r.EndUse()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if entry.size > 0 && !r.writer.HasCapacity() {
		return statemachine.ErrBusy
	}
	if entry.pinID != 0 {
		canPin, err := r.writer.PreparePin(entry.pinID)
		if err != nil {
			return err
		} else if !canPin {
			entry.pinID = 0
		}
	}
	r.owner.index++
	r.owner.time = entry.time
	if entry.apply != nil {
		if err := errors.Join(entry.apply(&r.writer), r.writer.Close()); err != nil {
			return r.writer.Fail(err)
		}
	}
	r.writer.Commit(entry.size, entry.pinID)
	return nil
}

func (r *testReplica) applyEntry(entry testEntry) {
	err := r.tryApply(entry)
	for deadline := time.Now().Add(time.Minute); errors.Is(err, statemachine.ErrBusy) && time.Now().Before(deadline); {
		r.runBackground()
		err = r.tryApply(entry)
	}
	require.NoError(r.t, err)
}

func (r *testReplica) commitEntry(entry testEntry) {
	entry.time = r.now
	r.log = append(r.log, entry)
	r.applyEntry(entry)
}

// readRecord is both steps of a read by records, whose caller holds the mutex throughout.
func readRecord(records *Reader, key Key, record *Record) (Source, error) {
	source := records.GetCached(key, record)
	if source != Miss {
		return source, nil
	}
	if err := records.OpenDisk(); err != nil {
		return source, err
	}
	return source, records.GetStored(key.Bytes, record)
}

func newDataKey(userKey string) []byte { return layout.Data.AppendUserKey(nil, []byte(userKey)) }

// newEntry returns an entry that evaluates operations on the records of their keys.
func (r *testReplica) newEntry(operations ...wire.Operation) testEntry {
	entry := testEntry{time: r.now}
	for index := range operations {
		entry.size += recordOverhead + len(operations[index].Key) + len(operations[index].Value)
	}
	entry.apply = func(writer *Writer) error {
		var evaluation semantics.Evaluation
		for _, operation := range operations {
			key := NewKey(newDataKey(string(operation.Key)))
			var current Record
			if operation.NeedsRecord() {
				if _, err := readRecord(&writer.Reader, key, &current); err != nil {
					return err
				}
			}
			if evaluation.Evaluate(&operation, &current, entry.time, r.owner.index) {
				writer.Put(key, &evaluation.Next)
			}
		}
		return nil
	}
	return entry
}

func (r *testReplica) commit(operations ...wire.Operation) { r.commitEntry(r.newEntry(operations...)) }

// deleteSpan deletes the records of a span of user keys.
func (r *testReplica) deleteSpan(span keyspace.Span) {
	r.commitEntry(testEntry{size: 1, apply: func(writer *Writer) error {
		writer.DeleteSpan(layout.Data.MapSpan(span))
		return nil
	}})
}

func (r *testReplica) advanceTime(duration time.Duration) {
	r.now += duration.Milliseconds()
	r.commit()
}

func newPut(key, value string) wire.Operation {
	return wire.Operation{Opcode: wire.OpPut, Key: []byte(key), Value: []byte(value)}
}

// newIncrement returns an increment of the key "k".
func newIncrement() wire.Operation {
	return wire.Operation{Opcode: wire.OpIncrement, Key: []byte("k"), Options: wire.Options{Delta: 1}}
}

func withExpiry(operation wire.Operation, lifetime time.Duration) wire.Operation {
	operation.Expiry = lifetime.Milliseconds()
	return operation
}

func newSpan(start, end string) keyspace.Span {
	return keyspace.Span{Start: []byte(start), End: []byte(end)}
}

// putKeys writes the keys key00000 and up, in an order that is not theirs.
func (r *testReplica) putKeys(count int, template wire.Operation) {
	var puts []wire.Operation
	for index := range count {
		template.Key = fmt.Appendf(nil, "key%05d", index*7919%count)
		puts = append(puts, template)
		if len(puts) == 100 || index == count-1 {
			r.commit(puts...)
			puts = nil
		}
	}
}

// tryGet returns the value of a user key, or "".
func (r *testReplica) tryGet(userKey string) (value string, err error) {
	if err := r.BeginUse(); err != nil {
		return "", err
	}
	defer r.EndUse()
	loader := r.NewLoader(ForRead)
	var record Record
	r.mutex.RLock()
	loader.Begin()
	loader.LookUp(NewKey(newDataKey(userKey)), nil, &record)
	value = string(record.Value)
	err = loader.EndLookUps()
	r.mutex.RUnlock()
	return value, errors.Join(err, loader.LoadAll(func(_ []byte, loaded *Record) { value = string(loaded.Value) }))
}

func (r *testReplica) getValue(userKey string) string {
	value, err := r.tryGet(userKey)
	require.NoError(r.t, err)
	return value
}

func (r *testReplica) openView(options ViewOptions) (*View, error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	options.LogTime = r.owner.time
	return r.OpenView(options)
}

// scanPage returns the live user keys of the first page of span, a span of storage keys.
func (r *testReplica) scanPage(span keyspace.Span, limit int) (keys []string, resumeKey []byte, visitedCount int) {
	view, err := r.openView(ViewOptions{Span: span, MaxCount: limit, MaxBytes: scanPageBytes, IsScan: true})
	require.NoError(r.t, err)
	defer view.Close()
	resumeKey, err = view.VisitRecords(func(key []byte, record *Record) bool {
		if !record.IsExpired(r.owner.time) {
			keys = append(keys, string(layout.GetUserKey(key)))
		}
		return len(keys) < limit
	})
	require.NoError(r.t, err)
	return keys, bytes.Clone(resumeKey), view.CountVisited()
}

const scanPageBytes = 512 << 10

// scanAll returns the user keys that have a live record.
func (r *testReplica) scanAll() (all []string) {
	for span := layout.Data.MapSpan(keyspace.Span{}); span.Start != nil; {
		var keys []string
		keys, span.Start, _ = r.scanPage(span, wire.MaxScanLimit)
		all = append(all, keys...)
	}
	return all
}

// countStoredKeys returns the number of user keys with a record on the disk.
func (r *testReplica) countStoredKeys() (count int) {
	disk := r.database.newReader(layout.Data.MapSpan(keyspace.Span{}))
	for isValid := disk.First(); isValid; isValid = disk.Next() {
		count++
	}
	require.NoError(r.t, disk.close())
	return count
}

// ingestPair adds a table with one pair, without a checkpoint.
func (r *testReplica) ingestPair(key, value []byte) {
	writer := r.newTableWriter(maxTableSize)
	writer.set(key, value)
	require.NoError(r.t, writer.finish())
	require.NoError(r.t, r.database.ingest(writer.takeTables(), nil, nil))
}

// readSnapshot returns the format whose bytes depend only on the records.
func (r *testReplica) readSnapshot() (statemachine.Position, []byte) {
	return r.readSnapshotAs(RecordSnapshot)
}

func (r *testReplica) readSnapshotAs(format SnapshotFormat) (statemachine.Position, []byte) {
	snapshot, err := r.OpenSnapshot(format)
	require.NoError(r.t, err)
	data, err := io.ReadAll(snapshot)
	require.NoError(r.t, errors.Join(err, snapshot.Close()))
	return snapshot.Position(), data
}

// stageSnapshot writes data in pieces of pieceSize bytes.
func (r *testReplica) stageSnapshot(
	position statemachine.Position, data []byte, pieceSize int,
) (statemachine.SnapshotWriter, error) {
	writer, err := r.BeginRestore(position)
	require.NoError(r.t, err)
	_, err = io.CopyBuffer(writer, io.LimitReader(bytes.NewReader(data), int64(len(data))), make([]byte, pieceSize))
	if err == nil {
		err = writer.Finish()
	}
	if err != nil {
		writer.Abort()
	}
	return writer, err
}
