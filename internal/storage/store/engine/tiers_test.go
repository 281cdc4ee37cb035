package engine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// changeWithPebble restarts r, and in between lets Pebble change the tables, as release 0.2.0 does.
func (r *testReplica) changeWithPebble(change func(*pebble.DB) error) {
	require.NoError(r.t, r.Close())
	options := &pebble.Options{
		FS: r.disk, FormatMajorVersion: pebble.FormatFlushableIngestExcises, DisableWAL: true,
		DisableAutomaticCompactions: true, Logger: quietLogger{pebble.DefaultLogger},
	}
	options.Levels[0] = pebble.LevelOptions{
		FilterPolicy: lookup.FilterPolicy{},
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	db, err := pebble.Open(r.config.getDatabaseDirectory(), options)
	require.NoError(r.t, err)
	require.NoError(r.t, errors.Join(change(db), db.Close()))
	r.open()
}

// ingestRangeDeletions adds one table that deletes spans, as a checkpoint of release 0.2.0 does.
func (r *testReplica) ingestRangeDeletions(spans ...keyspace.Span) {
	r.changeWithPebble(func(db *pebble.DB) error {
		file, err := r.disk.Create("deletion.sst", vfs.WriteCategoryUnspecified)
		require.NoError(r.t, err)
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{
			TableFormat: lsm.TableFormat, Compression: sstable.NoCompression, FilterPolicy: lookup.FilterPolicy{},
		})
		for _, span := range spans {
			err = errors.Join(err, writer.DeleteRange(span.Start, span.End))
		}
		return errors.Join(err, writer.Close(), db.Ingest(context.Background(), []string{"deletion.sst"}))
	})
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// writeSparseCheckpoint writes keyCount new keys, which lie between those of the other checkpoints.
func (r *testReplica) writeSparseCheckpoint(number, keyCount int, template wire.Operation) {
	operations := make([]wire.Operation, keyCount)
	for index := range operations {
		operations[index] = template
		operations[index].Key = fmt.Appendf(nil, "%s/%04d", formatOrderedKey(index), number)
	}
	r.commit(operations...)
	clear(r.log[len(r.log)-1:])
	r.writeCheckpoint()
}

func TestTiersBoundTheDepthAndTheWrites(t *testing.T) {
	t.Parallel()
	const checkpointCount, keyCount, valueSize = maxFanIn*maxFanIn + maxFanIn + 2, 110, 10_000
	r := newTestReplica(t, withLargeBudget)
	for number := range checkpointCount {
		r.writeSparseCheckpoint(number, keyCount, newPut("", strings.Repeat("v", valueSize)))
		require.LessOrEqual(t, r.GetStats().Level0Sublevels, 2*maxFanIn)
	}
	stats := r.GetStats()
	require.Less(t, stats.CompactedBytes, 2*stats.IngestedBytes)
	require.Equal(t, checkpointCount*keyCount, r.countStoredKeys())
}

func TestAscendingKeysAreWrittenOnce(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize = 50, 100_000
	r := newTestReplica(t, func(config *Config) { config.MemoryBudget = defaultMemoryBudget })
	for number := range maxFanIn + 2 {
		r.putInOrder(number*keyCount, keyCount, newPut("", strings.Repeat("v", valueSize)))
		r.writeCheckpoint()
	}
	require.Zero(t, r.GetStats().CompactedBytes)
}

func TestTierRevealsNoOlderVersion(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	r.putInOrder(0, 5000, newPut("", strings.Repeat("v", 1000)))
	r.writeCheckpoint()
	r.putInOrder(0, 1, wire.Operation{Opcode: wire.OpDelete})
	r.putInOrder(1, 1, withExpiry(newPut("", "expiring"), time.Second))
	r.writeCheckpoint()
	r.advanceTime(time.Minute)
	for range maxFanIn {
		r.putInOrder(2, 1, newPut("", "new"))
		r.writeCheckpoint()
	}
	require.Less(t, r.GetStats().Level0Sublevels, maxFanIn/2)
	require.Less(t, int(r.GetStats().CompactedBytes), 100_000, "the tier has left the large table alone")
	require.Equal(t, 5000-2, r.countStoredKeys())
}

func TestTierKeepsTheRangeDeletionsOfThePreviousRelease(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	r.putInOrder(0, 5000, newPut("", strings.Repeat("v", 1000)))
	r.writeCheckpoint()
	r.ingestRangeDeletions(keyspace.Span{Start: newDataKey(formatOrderedKey(0)), End: newDataKey(formatOrderedKey(10))})
	for range maxFanIn {
		r.putInOrder(2, 1, newPut("", "new"))
		r.writeCheckpoint()
	}
	require.Less(t, r.GetStats().Level0Sublevels, maxFanIn/2)
	require.Equal(t, 5000-9, r.countStoredKeys())
}

// After a move, release 0.2.0 writes one table with the range deletions of both namespaces.
func TestTierOfOneNamespaceRevealsNoDeletedRecordOfAnother(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	r.compactor.executor.Close()
	idempotency := layout.FindNamespace([]byte{layout.IdempotencyPrefix})
	deletedKey := append(idempotency.AppendUserKey(nil, []byte("b")), 0, 1, 'k')
	for range 2 {
		r.commitEntry(testEntry{size: 1, apply: func(writer *Writer) error {
			writer.Put(NewKey(newDataKey("b")), &Record{Present: true})
			writer.Put(NewKey(deletedKey), &Record{Present: true})
			return nil
		}})
		r.writeCheckpoint()
	}
	r.ingestRangeDeletions(layout.Data.MapSpan(newSpan("a", "c")), idempotency.MapSpan(newSpan("a", "c")))
	r.compactor.executor.Close()
	version := r.database.Acquire()
	tier := version.SelectTier(lsm.TierOptions{
		Span:     layout.Data.MapSpan(keyspace.Span{}),
		MinFanIn: 2.5,
		MaxSize:  math.Inf(1),
		IsExempt: func(*lsm.Table) bool { return false },
	}, nil)
	version.Release()
	require.NotNil(t, tier)
	for r.compactor.tiers = []*lsm.Tier{tier}; len(r.compactor.tiers) > 0; {
		require.NoError(t, r.compactor.mergeTier())
	}
	disk := r.database.newReader(layout.RecordKeys)
	require.False(t, disk.First(), "a deleted record has returned")
	require.NoError(t, disk.close())
}

func TestTierWhoseOldestTableHasExpiredRevealsNoOlderVersion(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	r.putInOrder(0, 5000, newPut("", strings.Repeat("v", 1000)))
	r.writeCheckpoint()
	r.putInOrder(1, 2, withExpiry(newPut("", "expiring"), time.Hour))
	r.writeCheckpoint()
	r.advanceTime(2 * time.Hour)
	for range maxFanIn {
		r.putInOrder(2, 1, newPut("", "new"))
		r.writeCheckpoint()
	}
	require.Less(t, r.GetStats().Level0Sublevels, maxFanIn/2)
	require.Len(t, r.scanAll(), 5000-1)
}
