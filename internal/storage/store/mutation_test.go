package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestRecordTypeSurvivesCheckpointsAndMovesUntilAPut(t *testing.T) {
	first := newTestReplica(t, 1)
	second := newTestReplica(t, 2)
	handoff := prepareHandoff(first, second, keyspace.Span{}, 2)
	handoff.transferOwnership()
	expected := wire.Record{Key: []byte("dk"), Value: []byte("v"), Type: wire.RecordCollection}
	require.NoError(t, handoff.importChunk(nil, Chunk{Data: expected.Append([]byte{exportVersion})}))
	handoff.finish()

	expected.Key = []byte("k")
	expected.Revision = second.write(wire.Operation{Opcode: wire.OpExpire, Key: expected.Key}).Revision
	require.Equal(t, []wire.Record{expected}, second.scanAll())
	second.writeCheckpoint()
	second.crash(0)
	moveSpan(second, first, keyspace.Span{}, 3)
	require.Equal(t, []wire.Record{expected}, first.scanAll())
	require.Equal(t, expected.Revision, first.read(newGet("k")).Revision)

	first.write(newPut("k", "w"))
	require.Equal(t, wire.RecordString, first.scanAll()[0].Type)
}
