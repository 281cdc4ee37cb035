package store

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const startTime = 1_900_000_000_000

// testingT is what *testing.T, *testing.B, *testing.F and *rapid.T share.
type testingT interface {
	require.TestingT
	Helper()
	Cleanup(func())
}

// testReplica is a store with a log in memory. Its background work runs only in runBackground.
type testReplica struct {
	*Store
	t      testingT
	config Config
	disk   *vfs.MemFS
	world  *simworld.World
	log    []statemachine.Entry
	// now is the time of the next entry.
	now      int64
	session  wire.SessionID
	sequence uint64
	// termGap is added to the term of the next entry.
	termGap uint64
	// isDiskSlow makes the store preload each entry, with its idempotency records.
	isDiskSlow bool
}

// newTestReplica returns a replica of group. Group 1 owns every key at generation 1.
func newTestReplica(t testingT, group keyspace.GroupID, configure ...func(*Config)) *testReplica {
	r := &testReplica{
		t: t, disk: vfs.NewCrashableMem(), now: startTime,
		session: wire.SessionID{StartTime: startTime, Random: uint64(group)},
	}
	r.config = Config{FS: r.disk, Directory: "store", Group: group, MemoryBudget: 16 << 20}
	for _, change := range configure {
		change(&r.config)
	}
	r.open()
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	if group == 1 {
		r.applyRoute(keyspace.Route{Generation: 1, Group: 1})
	}
	return r
}

func (r *testReplica) open() {
	config := r.config
	if config.Platform == nil {
		r.world = simworld.NewWorld(1)
		config.Platform = multicorePlatform{r.world.NewProcess("store", transport.RoleNode), int(config.Group)}
	}
	opened, err := Open(config)
	require.NoError(r.t, err)
	r.Store = opened
}

func (r *testReplica) runBackground() {
	if r.world == nil {
		time.Sleep(time.Millisecond) // The platform has real threads.
	} else {
		r.world.RunFor(time.Second)
	}
}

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

func (r *testReplica) crash(seed uint64) { r.restartOn(cloneCrashed(r.disk, seed)) }

func (r *testReplica) restartOn(disk *vfs.MemFS) {
	require.NoError(r.t, r.Close())
	r.disk = disk
	r.config.FS = disk
	r.open()
}

func (r *testReplica) replayLog() {
	for _, entry := range r.log[r.DurablePosition().Index:] {
		r.applyEntry(entry)
	}
}

func (r *testReplica) applyEntry(entry statemachine.Entry) {
	r.stageAttachments(entry.AttachmentPaths)
	if r.isDiskSlow {
		r.preloader.diskCredit.Store(maxPreloadCredit)
	}
	err := r.Apply(entry)
	for deadline := time.Now().Add(time.Minute); errors.Is(err, statemachine.ErrBusy) && time.Now().Before(deadline); {
		r.runBackground()
		err = r.Apply(entry)
	}
	require.NoError(r.t, err)
}

// testTag collects what an entry returns.
type testTag struct {
	Outcome
	releaseRecord []byte
	rejection     error
}

func (g *testTag) Fail(err error) { g.rejection = err }

func (g *testTag) Respond(_ int, outcome *Outcome) {
	g.Results = append(g.Results, outcome.Results...)
	g.Unserved = append(g.Unserved, outcome.Unserved...)
	g.Locked = append(g.Locked, outcome.Locked...)
}

func (g *testTag) Complete(releaseRecord []byte, err error) {
	g.releaseRecord = releaseRecord
	g.rejection = err
}

func (r *testReplica) newEntry(data []byte) statemachine.Entry {
	position := statemachine.Position{Index: uint64(len(r.log) + 1), Term: 1, Membership: []byte("members")}
	position.Term += r.termGap
	return statemachine.Entry{Position: position, Time: r.now, Data: data}
}

func (r *testReplica) commit(data []byte, attachmentPaths ...string) *testTag {
	entry := r.newEntry(data)
	entry.AttachmentPaths = attachmentPaths
	tag := &testTag{}
	r.log = append(r.log, entry)
	entry.Tag = tag
	r.applyEntry(entry)
	return tag
}

// advanceTime lets duration pass under an idle leader. From cluster version 3 on, the intervals of its entries matter.
func (r *testReplica) advanceTime(duration time.Duration) {
	for ; duration > maxObservedStep && r.Settings().ClusterVersion >= version.Cluster3; duration -= maxObservedStep {
		r.stepTime(maxObservedStep)
	}
	r.stepTime(duration)
}

// stepTime advances the log time by duration in one entry.
func (r *testReplica) stepTime(duration time.Duration) {
	r.now += duration.Milliseconds()
	r.session.StartTime = r.now
	r.commit(nil)
}

func encodeOperations(operations ...wire.Operation) (encoded []byte) {
	for _, operation := range operations {
		encoded = operation.Append(encoded)
	}
	return encoded
}

func encodeEntry(session wire.SessionID, watermark uint64, operations ...wire.Operation) []byte {
	var builder EntryBuilder
	builder.BeginBatch(session, watermark)
	builder.AppendOperations(encodeOperations(operations...))
	return builder.Bytes()
}

func decodeResults(t testingT, encoded []byte) (results []wire.Result) {
	for len(encoded) > 0 {
		var result wire.Result
		size, err := result.Decode(encoded)
		require.NoError(t, err)
		results = append(results, result)
		encoded = encoded[size:]
	}
	return results
}

// encodeNew gives operations the next sequences of the replica's session.
func (r *testReplica) encodeNew(operations ...wire.Operation) []byte {
	watermark := r.sequence + 1
	for index := range operations {
		r.sequence++
		operations[index].Sequence = r.sequence
	}
	return encodeEntry(r.session, watermark, operations...)
}

// write commits one operation, and returns its result without the sequence.
func (r *testReplica) write(operation wire.Operation) wire.Result {
	results := decodeResults(r.t, r.commit(r.encodeNew(operation)).Results)
	require.Len(r.t, results, 1)
	results[0].Sequence = 0
	return results[0]
}

func newPut(key, value string) wire.Operation {
	return wire.Operation{Opcode: wire.OpPut, Key: []byte(key), Value: []byte(value)}
}

func newGet(key string) wire.Operation { return wire.Operation{Opcode: wire.OpGet, Key: []byte(key)} }

func newScan(span keyspace.Span, limit uint32) wire.Operation {
	return wire.Operation{Opcode: wire.OpScan, Key: span.Start, Value: span.End, Options: wire.Options{Limit: limit}}
}

func newIncrement(key string, delta int64) wire.Operation {
	return wire.Operation{Opcode: wire.OpIncrement, Key: []byte(key), Options: wire.Options{Delta: delta}}
}

func newSpan(start, end string) keyspace.Span {
	return keyspace.Span{Start: []byte(start), End: []byte(end)}
}

func (r *testReplica) readAt(now int64, operations ...wire.Operation) (total Outcome) {
	var outcome Outcome
	for remaining := encodeOperations(operations...); len(remaining) > 0; {
		var err error
		remaining, err = r.Read(remaining, now, &outcome)
		require.NoError(r.t, err)
		total.Results = append(total.Results, outcome.Results...)
		total.Unserved = append(total.Unserved, outcome.Unserved...)
		total.Deferred = append(total.Deferred, outcome.Deferred...)
		total.Locked = append(total.Locked, outcome.Locked...)
	}
	return total
}

func (r *testReplica) read(operation wire.Operation) wire.Result {
	results := decodeResults(r.t, r.readAt(0, operation).Results)
	require.Len(r.t, results, 1)
	return results[0]
}

func (r *testReplica) getValue(key string) string { return string(r.read(newGet(key)).Value) }

func decodePage(t testingT, result wire.Result) (records []wire.Record, resumeKey []byte) {
	var page wire.ScanPage
	require.NoError(t, page.Decode(result.Value))
	for rest := page.Records; len(rest) > 0; {
		var record wire.Record
		size, err := record.Decode(rest)
		require.NoError(t, err)
		records = append(records, record)
		rest = rest[size:]
	}
	return records, page.ResumeKey
}

func (r *testReplica) scanAll() (all []wire.Record) {
	var span keyspace.Span
	for {
		records, resumeKey := decodePage(r.t, r.read(newScan(span, wire.MaxScanLimit)))
		all = append(all, records...)
		if len(resumeKey) == 0 {
			return all
		}
		span.Start = resumeKey
	}
}

// countStoredKeys returns the number of keys of a namespace on the disk, all of which a snapshot has.
func (r *testReplica) countStoredKeys(namespace byte) (count int) {
	if r.DurablePosition().Index == 0 {
		return 0
	}
	records, err := r.engine.OpenSnapshot(engine.RecordSnapshot)
	require.NoError(r.t, err)
	snapshot, err := io.ReadAll(records)
	require.NoError(r.t, errors.Join(err, records.Close()))
	for reader := wire.NewReader(snapshot[1:]); len(reader.Rest()) > 0; reader.Bytes() {
		if bytes.HasPrefix(reader.Bytes(), []byte{namespace}) {
			count++
		}
	}
	return count
}

func (r *testReplica) commitOwnership(command *pb.OwnershipCommand) *testTag {
	data, err := EncodeOwnershipCommand(command)
	require.NoError(r.t, err)
	return r.commit(data)
}

func (r *testReplica) applyRoute(route keyspace.Route) {
	update := &pb.RouteUpdate{Version: uint64(route.Generation), Routes: []*pb.Route{pb.NewRoute(route)}}
	r.commitOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: update}})
}

// testHandoff moves a span step by step.
type testHandoff struct {
	source, target *testReplica
	route          keyspace.Route
	// origin is the handoff that this one has superseded, or nil.
	origin *testHandoff
}

func prepareHandoff(source, target *testReplica, span keyspace.Span, generation keyspace.Generation) *testHandoff {
	route := keyspace.Route{
		Span: span, Generation: generation, Group: target.config.Group, SourceGroup: source.config.Group,
	}
	target.applyRoute(route)
	return &testHandoff{source: source, target: target, route: route}
}

func (h *testHandoff) release() (releaseRecord []byte) {
	request := &pb.ReleaseRequest{Route: pb.NewRoute(h.route)}
	return h.source.commitOwnership(&pb.OwnershipCommand{
		Step: &pb.OwnershipCommand_Release{Release: request},
	}).releaseRecord
}

func (h *testHandoff) acquire(releaseRecord []byte) error {
	command := &pb.AcquireCommand{Route: pb.NewRoute(h.route), ReleaseRecord: releaseRecord}
	return h.target.commitOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Acquire{Acquire: command}}).rejection
}

func (h *testHandoff) transferOwnership() { require.NoError(h.target.t, h.acquire(h.release())) }

func (h *testHandoff) importChunk(start []byte, chunk Chunk) error {
	if chunk.Cursor != nil {
		chunk.Covered = keyspace.Span{Start: start, End: keyspace.NextKey(start)}
	}
	command := &pb.ImportCommand{
		Generation: uint64(h.route.Generation), Interval: pb.NewSpan(chunk.Covered), Data: chunk.Data, Cursor: chunk.Cursor,
	}
	return h.target.commitOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: command}}).rejection
}

// importFrom imports one interval that begins at start, and returns the number of its chunks.
func (h *testHandoff) importFrom(start []byte, maxBytes int) (covered keyspace.Span, chunkCount int) {
	if covered := h.tryTableImport(start, maxBytes); covered != nil {
		return *covered, 1
	}
	for cursor := []byte(nil); ; {
		chunk, err := h.exportChunk(keyspace.Span{Start: start, End: h.route.End}, cursor, maxBytes)
		require.NoError(h.target.t, err)
		require.NoError(h.target.t, h.importChunk(start, chunk))
		chunkCount++
		if chunk.Cursor == nil {
			return chunk.Covered, chunkCount
		}
		cursor = chunk.Cursor
	}
}

// fetch imports the records that operations depend on, up to maxBytes, and returns the number of those.
func (h *testHandoff) fetch(maxBytes int, operations ...wire.Operation) (recordCount int, isTruncated bool) {
	keys := h.target.ListMissingKeys(encodeOperations(operations...))
	fetched := h.fetchKeys(h.route.Span, keys, maxBytes)
	data := fetched.Data
	if data == nil {
		return 0, fetched.IsTruncated
	}
	command := &pb.ImportCommand{
		Generation: uint64(h.route.Generation), Interval: pb.NewSpan(h.route.Span), Data: data, IsSparse: true,
	}
	tag := h.target.commitOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: command}})
	require.NoError(h.target.t, tag.rejection)
	require.NoError(h.target.t, visitExport(data, func(*wire.Record) error {
		recordCount++
		return nil
	}))
	return recordCount, fetched.IsTruncated
}

func (h *testHandoff) fetchKeys(span keyspace.Span, keys []byte, maxBytes int) FetchResult {
	fetched, err := h.source.Fetch(h.route.Generation, span, keys, maxBytes)
	require.NoError(h.target.t, err)
	if len(fetched.OriginKeys) > 0 {
		older := h.origin.fetchKeys(span, fetched.OriginKeys, maxBytes)
		fetched.IsTruncated = fetched.IsTruncated || older.IsTruncated
		fetched.Data, err = MergeFetches(fetched.Data, older.Data, older.IsTruncated)
		require.NoError(h.target.t, err)
	}
	return fetched
}

// exportChunk reads through to the origin, unless the source has imported the first key of interval.
func (h *testHandoff) exportChunk(interval keyspace.Span, cursor []byte, maxBytes int) (Chunk, error) {
	spanState := h.source.Ownership().Find(interval.Start)
	if imported, found := spanState.Imported.Find(interval.Start); found {
		return h.source.Export(h.route.Generation, interval.Intersect(imported), cursor, maxBytes)
	}
	if !spanState.HasOrigin() {
		return h.source.Export(h.route.Generation, interval, cursor, maxBytes)
	}
	gap, _ := spanState.Imported.FindFirstGap(interval)
	origin, err := h.origin.exportChunk(gap, cursor, maxBytes)
	require.NoError(h.target.t, err)
	return h.source.ExportOverOrigin(h.route.Generation, gap, cursor, maxBytes, origin)
}

// encodeFetchedEntry is encodeEntry for operations whose records were fetched at generation.
func encodeFetchedEntry(session wire.SessionID, generation keyspace.Generation, operations ...wire.Operation) []byte {
	var builder EntryBuilder
	builder.BeginFetchedBatch(session, 0, generation)
	builder.AppendOperations(encodeOperations(operations...))
	return builder.Bytes()
}

func (h *testHandoff) importResults(maxBytes int) {
	for cursor := []byte(nil); h.target.Ownership().Find(h.route.Start).LacksResults; {
		chunk, err := h.source.ExportResults(h.route.Generation, h.route.Span, cursor, maxBytes)
		require.NoError(h.target.t, err)
		cursor = chunk.Cursor
		generation := h.target.Ownership().Find(h.route.Start).Generation // A later route may have superseded h.
		command := &pb.ImportCommand{
			Generation: uint64(generation), Interval: pb.NewSpan(h.route.Span), Data: chunk.Data, Cursor: cursor,
			IsResults: true,
		}
		tag := h.target.commitOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: command}})
		require.NoError(h.target.t, tag.rejection)
	}
}

func (h *testHandoff) importAll(maxBytes int) {
	h.importResults(maxBytes)
	for covered, _ := h.importFrom(h.route.Start, maxBytes); !bytes.Equal(covered.End, h.route.End); {
		covered, _ = h.importFrom(covered.End, maxBytes)
	}
}

func (h *testHandoff) finish() {
	h.source.commitOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Delete{Delete: pb.NewRoute(h.route)}})
	h.target.commitOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Finish{Finish: pb.NewRoute(h.route)}})
}

func moveSpan(source, target *testReplica, span keyspace.Span, generation keyspace.Generation) {
	handoff := prepareHandoff(source, target, span, generation)
	handoff.transferOwnership()
	handoff.importAll(64 << 10)
	handoff.finish()
}

func (r *testReplica) readSnapshot() (statemachine.Position, []byte) {
	snapshot, err := r.OpenSnapshot()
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

// multicorePlatform makes a store divide its checkpoints. Each group has as many cores as its ID.
type multicorePlatform struct {
	platform.Platform
	coreCount int
}

func (p multicorePlatform) CoreCount() int { return p.coreCount }
