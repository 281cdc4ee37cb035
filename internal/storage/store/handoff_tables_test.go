package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// attachmentContents has the contents of each attachment by its path, so that any replica can apply any log.
var attachmentContents sync.Map

func (r *testReplica) stageAttachments(paths []string) {
	for _, path := range paths {
		contents, _ := attachmentContents.Load(path)
		fs := r.config.FS
		require.NoError(r.t, errors.Join(fs.RemoveAll(path), durable.WriteFile(fs, path, contents.([]byte))))
	}
}

// tryTableImport makes about half of the imports of each test at cluster version 4 use files. It returns the covered
// interval, or nil if the import must go through the log.
func (h *testHandoff) tryTableImport(start []byte, maxBytes int) *keyspace.Span {
	settings := h.target.Settings()
	isSelected := (len(h.source.log)+len(h.target.log)/4)%2 == 0
	if !isSelected || !settings.Enables(version.TableImports) || h.source.Ownership().Find(start).HasOrigin() {
		return nil
	}
	return h.importTables(keyspace.Span{Start: start, End: h.route.End}, maxBytes)
}

func (h *testHandoff) importTables(interval keyspace.Span, maxBytes int) *keyspace.Span {
	usedBuffer := bytes.Repeat([]byte{0xff}, 64<<10)
	chunk, err := h.source.ExportTables(h.route.Generation, interval, maxBytes, usedBuffer, func() float64 { return 1 })
	require.NoError(h.target.t, err)
	if chunk.Covered == nil {
		return nil
	}
	var paths []string
	for index, contents := range chunk.Files {
		paths = append(paths, fmt.Sprintf("%x", sha256.Sum256(contents)))
		attachmentContents.Store(paths[index], contents)
	}
	generation := h.target.Ownership().Find(interval.Start).Generation // A later route may have superseded h.
	data, err := EncodeOwnershipCommand(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: &pb.ImportCommand{
		Generation: uint64(generation), Interval: pb.NewSpan(*chunk.Covered), Data: chunk.Data,
	}}})
	require.NoError(h.target.t, err)
	require.NoError(h.target.t, h.target.commit(data, paths...).rejection)
	return chunk.Covered
}

func TestTableImportYieldsToTheTargetsRecords(t *testing.T) {
	t.Parallel()
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	for _, key := range []string{"deleted", "expiring", "kept", "overwritten", "pulled"} {
		put := newPut(key, "source")
		put.IdempotencyKey = []byte("request")
		if key == "expiring" {
			put.Expiry = time.Second.Milliseconds()
		}
		source.write(put)
	}
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()
	handoff.importResults(1 << 20)
	target.write(newPut("overwritten", "target"))
	handoff.importFrom([]byte("pulled"), 1<<20)
	for _, key := range []string{"deleted", "pulled"} {
		deletion := wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)}
		handoff.fetch(1<<20, deletion)
		target.write(deletion)
	}
	target.writeCheckpoint()
	require.Equal(t, &keyspace.Span{}, handoff.importTables(keyspace.Span{}, 1<<20))
	handoff.finish()
	requireValues := func(expiringValue string) {
		for key, expected := range map[string]string{
			"deleted": "", "expiring": expiringValue, "kept": "source", "overwritten": "target", "pulled": "",
		} {
			require.Equal(t, expected, target.getValue(key), key)
		}
	}
	requireValues("source")
	target.crash(0)
	target.replayLog()
	requireValues("source")
	target.advanceTime(2 * time.Second)
	repeat := newPut("overwritten", "source")
	repeat.IdempotencyKey = []byte("request")
	require.Equal(t, wire.StatusOK, target.write(repeat).Status)
	target.writeCheckpoint()
	target.crash(0)
	requireValues("")
}

func TestTableExportEndsBeforeAKeyWithTooManyRecords(t *testing.T) {
	t.Parallel()
	source := newTestReplica(t, 1)
	source.write(newPut("a", "1"))
	for index := range 2 * maxPieceBytes >> 16 {
		put := newPut("b", string(make([]byte, 1<<16)))
		put.Flags = wire.FlagReturnPrevious
		put.IdempotencyKey = fmt.Append(nil, index)
		source.write(put)
	}
	handoff := prepareHandoff(source, newTestReplica(t, 2), keyspace.Span{}, 2)
	handoff.transferOwnership()
	require.Equal(t, &keyspace.Span{End: []byte("b")}, handoff.importTables(keyspace.Span{}, 64<<20))
	require.Nil(t, handoff.importTables(keyspace.Span{Start: []byte("b")}, 64<<20))
}

func TestPartsOfADividedSpanEachFitInOneChunk(t *testing.T) {
	t.Parallel()
	source := newTestReplica(t, 1)
	for index := range 6 * maxPieceBytes >> 12 {
		source.write(newPut(fmt.Sprintf("%05d", index), string(make([]byte, 1<<12))))
	}
	source.writeCheckpoint()
	expected := source.scanAll()
	target := newTestReplica(t, 2)
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()
	handoff.importResults(1 << 20)
	cuts, err := source.DivideSpan(keyspace.Span{}, 5*maxPieceBytes/2)
	require.NoError(t, err)
	require.Len(t, cuts, 2)
	for _, part := range []keyspace.Span{{Start: cuts[1]}, {End: cuts[0]}, {Start: cuts[0], End: cuts[1]}} {
		require.Equal(t, &part, handoff.importTables(part, 3*maxPieceBytes))
	}
	require.Equal(t, expected, target.scanAll())
}
