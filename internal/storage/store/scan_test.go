package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/scancache"
)

// activateScanCache makes scans frequent, so that the next ones fill the scan cache.
func (r *testReplica) activateScanCache() {
	r.scans.Maintain(int(r.config.MemoryBudget / 4))
	for range scancache.MinScanCount {
		r.scans.Scan(&scancache.Request{}, &scancache.Result{})
	}
}

func TestScanFillIncludesTheWritesDuringItsRead(t *testing.T) {
	for name, interleave := range map[string]func(*testReplica){
		"write":              func(*testReplica) {},
		"started checkpoint": func(r *testReplica) { r.RequestCheckpoint() },
		"whole checkpoint":   (*testReplica).writeCheckpoint,
	} {
		r := newTestReplica(t, 1)
		for _, key := range []string{"deleted", "kept", "overwritten"} {
			r.write(newPut(key, "old"))
		}
		r.writeCheckpoint()
		r.activateScanCache()
		fill, err := r.newReader().readScanFill(keyspace.Span{})
		require.NoError(t, err)
		r.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte("deleted")})
		r.write(newPut("overwritten", "intermediate"))
		interleave(r)
		r.write(newPut("overwritten", "new"))
		r.addScanFill(fill)
		require.Equal(t, name != "whole checkpoint", r.scans.Size() > 0)
		records := r.scanAll()
		require.Len(t, records, 2, name)
		require.Equal(t, "new", string(records[1].Value), name)
	}
}

func TestCachedSpanThatLeavesAndReturnsHasItsNewRecords(t *testing.T) {
	first := newTestReplica(t, 1)
	second := newTestReplica(t, 2)
	first.write(newPut("k", "old"))
	first.activateScanCache()
	first.scanAll()
	require.Positive(t, first.scans.Size())
	moveSpan(first, second, keyspace.Span{}, 2)
	second.write(newPut("k", "new"))
	moveSpan(second, first, keyspace.Span{}, 3)
	require.Equal(t, "new", string(first.scanAll()[0].Value))
}

func TestScanFillOmitsTheFrozenRecordsOfADeletedSpan(t *testing.T) {
	first := newTestReplica(t, 1)
	second := newTestReplica(t, 2)
	first.write(newPut("deleted", "old"))
	first.RequestCheckpoint()
	moveSpan(first, second, keyspace.Span{}, 2)
	second.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte("deleted")})
	moveSpan(second, first, keyspace.Span{}, 3)
	first.activateScanCache()
	fill, err := first.newReader().readScanFill(keyspace.Span{})
	require.NoError(t, err)
	first.write(newPut("kept", "new"))
	first.addScanFill(fill)
	require.Positive(t, first.scans.Size())
	require.Len(t, first.scanAll(), 1)
}

// readingResponder reads the store from within Respond.
type readingResponder struct {
	testTag
	replica *testReplica
	values  []string
}

func (r *readingResponder) Respond(int, *Outcome) {
	r.values = append(r.values, r.replica.getValue("k"))
}

func TestResponderRunsAfterTheStoreIsUnlocked(t *testing.T) {
	r := newTestReplica(t, 1)
	responder := &readingResponder{replica: r}
	entry := r.newEntry(r.encodeNew(newPut("k", "v")))
	entry.Tag = responder
	r.applyEntry(entry)
	require.Equal(t, []string{"v"}, responder.values)
}
