package store

import (
	"encoding/binary"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// encodeVersion1 is encodeNew in the format of version 1.
func (r *testReplica) encodeVersion1(operations ...wire.Operation) []byte {
	entry := binary.AppendUvarint(r.session.Append([]byte{1, byte(kindOperations)}), r.sequence+1)
	for index := range operations {
		r.sequence++
		operations[index].Sequence = r.sequence
	}
	encoded := encodeOperations(operations...)
	return append(binary.LittleEndian.AppendUint32(entry, uint32(len(encoded))), encoded...)
}

func TestChainResultsAreBoundedFromVersion2(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(newPut("k", strings.Repeat("v", wire.MaxValueSize)))
	var operations []wire.Operation
	for range 20 {
		operations = append(operations, newGet("k"))
	}
	countValues := func(results []wire.Result) (count int) {
		for _, result := range results {
			count += len(result.Value) / wire.MaxValueSize
		}
		return count
	}
	require.Equal(t, 20, countValues(decodeResults(t, r.commit(r.encodeVersion1(newChain(operations...)...)).Results)))

	operations = append(operations, newPut("k", "1"), newIncrement("k", 1))
	results := decodeResults(t, r.commit(r.encodeNew(newChain(operations...)...)).Results)
	require.Len(t, results, 22)
	require.Equal(t, maxChainValueBytes/wire.MaxValueSize, countValues(results))
	require.Equal(t, wire.StatusUnknown, results[19].Status)
	require.Equal(t, "2", string(results[21].Value))
}

func TestSettingsAreReplicatedState(t *testing.T) {
	r := newTestReplica(t, 1)
	require.Equal(t, defaultSettings, r.Settings())
	r.commit(EncodeSettings(Settings{Revision: 2, ClusterVersion: 3, IdempotencyRetention: time.Minute}))
	r.commit(EncodeSettings(Settings{Revision: 3, ClusterVersion: 2, IdempotencyRetention: time.Hour}))
	r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: 9, IdempotencyRetention: time.Second}))
	r.writeCheckpoint()
	r.crash(0)
	require.Equal(t, Settings{Revision: 3, ClusterVersion: 3, IdempotencyRetention: time.Hour}, r.Settings())
}

func TestUnknownSectionIsRefusedButIsNoCorruption(t *testing.T) {
	r := newTestReplica(t, 1)
	_, err := decodeState(appendSection(r.state.encode(), 1000, nil))
	require.ErrorIs(t, err, errUnknownSection)
	require.NotErrorIs(t, err, ErrCorrupt)
	_, _, err = decodeReleaseRecord(appendSection(r.state.encodeReleaseRecord(keyspace.Span{}), 1000, nil))
	require.ErrorIs(t, err, errUnknownSection)
}

func TestFetchedBatchTakesMissingRecordsAsAbsent(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()
	increment := newIncrement("new", 1)
	increment.IdempotencyKey = []byte("order")
	commitFetched := func(generation keyspace.Generation) *testTag {
		var builder EntryBuilder
		increment.Sequence++
		builder.BeginFetchedBatch(target.session, 0, generation)
		builder.AppendOperations(increment.Append(nil))
		return target.commit(builder.Bytes())
	}
	require.Empty(t, commitFetched(1).Results, "the fetch was for another handoff")
	for range 2 {
		require.Equal(t, "1", string(decodeResults(t, commitFetched(2).Results)[0].Value))
	}
	handoff.importAll(1 << 20)
	require.Equal(t, "1", target.getValue("new"))
}

// applyRecordedEntries commits the length-prefixed entries of a file.
func (r *testReplica) applyRecordedEntries(path string) {
	entries, err := os.ReadFile(path)
	require.NoError(r.t, err)
	for reader := wire.NewReader(entries); len(reader.Rest()) > 0; {
		require.NoError(r.t, r.commit(reader.Bytes()).rejection)
	}
}

// openVersion1Replica returns a replica in format version 1. It holds "plain", "hold", which expires
// after a minute, and "stock", which was incremented with the idempotency key "checkpointed".
func openVersion1Replica(t *testing.T) *testReplica {
	r := newTestReplica(t, 1)
	disk := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, disk, "testdata/version1/store", r.config.Directory, vfs.CloneSync)
	require.NoError(t, err)
	r.restartOn(cloneCrashed(disk, 2)) // Everything is synced in the copy.
	r.log = make([]statemachine.Entry, r.DurablePosition().Index)
	r.session.Random++
	return r
}

// The entries increment "stock" with the idempotency key "logged", and move the keys from "plain" on.
func TestVersion1CheckpointAndLogOpenWhole(t *testing.T) {
	source := openVersion1Replica(t)
	target := newTestReplica(t, 2)
	source.applyRecordedEntries("testdata/version1/source_entries")
	target.applyRecordedEntries("testdata/version1/target_entries")
	target.session.Random += 100
	for range 2 {
		require.EqualValues(t, startTime+60_000, source.read(newGet("hold")).ExpiresAt)
		require.Equal(t, "v", target.getValue("plain"))
		require.Equal(t, "1", string(target.write(newIdempotentIncrement(1, "checkpointed", 0)).Value))
		require.Equal(t, "2", string(target.write(newIdempotentIncrement(1, "logged", 0)).Value))
		require.Equal(t, "2", target.getValue("stock"))
		for _, r := range []*testReplica{source, target} {
			r.writeCheckpoint()
			r.crash(0)
		}
	}
}

// Format 1 adds the source's results to the target's page, even if they all lie below the target's watermark.
func TestVersion1AcquireReplaysAsItFirstApplied(t *testing.T) {
	for entryVersion, expectedCount := range map[byte]int{1: 2, 2: 1} {
		source := newTestReplica(t, 1)
		target := newTestReplica(t, 2)
		resultSize := len(source.commit(source.encodeVersion1(newPut("z", "1"))).Results)
		moveSpan(newTestReplica(t, 1), target, newSpan("", "m"), 2)
		target.session = source.session
		target.sequence = source.sequence
		target.commit(target.encodeVersion1(newPut("a", "1")))

		route := prepareHandoff(source, target, newSpan("m", ""), 3).route
		record := source.state.sessions.Append(binary.AppendUvarint(binary.AppendVarint([]byte{1}, source.now), 1))
		acquire := &pb.AcquireCommand{Route: pb.NewRoute(route), ReleaseRecord: record}
		entry, err := EncodeOwnershipCommand(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Acquire{Acquire: acquire}})
		require.NoError(t, err)
		entry[0] = entryVersion
		require.NoError(t, target.commit(entry).rejection)
		counters := wire.NewReader(target.state.sessions.AppendCounters(nil))
		for range 3 { // The floor, and the counts of sessions and pages.
			counters.Varint()
		}
		require.EqualValues(t, expectedCount*resultSize, counters.Varint(), "result bytes after version %d", entryVersion)
	}
}
