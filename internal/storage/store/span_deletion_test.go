package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func newSpanDeletion(span keyspace.Span) wire.Operation {
	return wire.Operation{Opcode: wire.OpDeleteSpan, Key: span.Start, Value: span.End}
}

func (r *testReplica) listKeys() (keys []string) {
	for _, record := range r.scanAll() {
		keys = append(keys, string(record.Key))
	}
	return keys
}

func TestSpanDeletionWaitsForEachKindOfIntent(t *testing.T) {
	loan := newPrepare(newID(1), newIncrement("k", 1))
	loan.MayLend = true
	for name, prepare := range map[string]wire.Operation{
		"write": newPrepare(newID(1), newPut("k", "2")), "shared lock": newPrepare(newID(1), newGet("k")),
		"exclusive lock": newExclusiveLock(newID(1)), "loan": loan,
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestReplica(t, 1)
			for _, key := range []string{"a", "k", "m", "z"} {
				r.write(newPut(key, "1"))
			}
			r.requireStatus(wire.StatusOK, prepare)
			require.Equal(t, "k", string(r.write(newSpanDeletion(newSpan("a", "z"))).Value))
			require.Equal(t, []string{"", "1"}, []string{r.getValue("a"), r.getValue("m")})
			r.requireLocked("k", newSpanDeletion(newSpan("k", "z")))
			r.write(newFinish(newID(1), "k", r.now))
			require.Empty(t, r.write(newSpanDeletion(newSpan("k", "z"))).Value)
			require.Equal(t, []string{"z"}, r.listKeys())
		})
	}
}

func TestSpanDeletionLeavesTheKeysOfAFeedToItsCaller(t *testing.T) {
	r := newTestReplica(t, 1)
	r.startFeed(0)
	for _, key := range []string{"a", "k1", "m"} {
		r.write(newPut(key, "1"))
	}
	requireEqualResults(t, wire.Result{Status: wire.StatusOK, Value: []byte("k")},
		r.write(newSpanDeletion(newSpan("a", "z"))))
	requireEqualResults(t, wire.Result{Status: wire.StatusOK, Found: true, Value: []byte("l")},
		r.write(newSpanDeletion(newSpan("k", "z"))))
	requireEqualResults(t, wire.Result{Status: wire.StatusOK, Found: true}, r.write(newSpanDeletion(newSpan("k1", "k2"))))
	requireEqualResults(t, wire.Result{Status: wire.StatusOK}, r.write(newSpanDeletion(newSpan("l", "z"))))
	require.Equal(t, []string{"k1"}, r.listKeys())
}

func TestSpanDeletionInvalidatesEarlierReads(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(newPut("k", "1"))
	r.writeCheckpoint()
	r.activateScanCache()
	fill, err := r.newReader().readScanFill(keyspace.Span{})
	require.NoError(t, err)
	lastRemoval := r.removals.findLastRemoval([]byte("k"))
	r.write(newSpanDeletion(newSpan("a", "z")))
	r.addScanFill(fill)
	require.Empty(t, r.listKeys())
	require.Greater(t, r.removals.findLastRemoval([]byte("k")), lastRemoval)
}

// One deletion frees most of the files. Thousands of short ones leave few tables.
func TestSpaceOfDeletedSpansReturns(t *testing.T) {
	t.Parallel()
	const keyCount, batchSize = 20_000, 100
	formatKey := func(index int) string { return fmt.Sprintf("k%05d", index) }
	for name, test := range map[string]struct{ stride, length int }{"one": {keyCount, 18_000}, "many": {10, 9}} {
		t.Run(name, func(t *testing.T) {
			r := newTestReplica(t, 1)
			var batch []wire.Operation
			addToBatch := func(operation wire.Operation) {
				batch = append(batch, operation)
				if len(batch) == batchSize {
					r.commit(r.encodeNew(batch...))
					batch = nil
				}
			}
			for index := range keyCount {
				addToBatch(newPut(formatKey(index), strings.Repeat("v", 1000)))
			}
			r.writeCheckpoint()
			initialBytes := r.GetStats().DiskBytes
			for index := 0; index < keyCount; index += test.stride {
				addToBatch(newSpanDeletion(newSpan(formatKey(index+1), formatKey(index+1+test.length))))
			}
			r.commit(r.encodeNew(batch...))
			r.writeCheckpoint()
			r.advanceTime(time.Second)
			r.runBackground()
			require.Len(t, r.listKeys(), keyCount/10)
			require.Less(t, r.GetStats().DiskBytes, initialBytes/5)
			require.Less(t, r.GetStats().Tables.TableCount, 20)
		})
	}
}
