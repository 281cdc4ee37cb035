package store

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// supersede moves the span of h on to next, before its import has ended.
func (h *testHandoff) supersede(next *testReplica) *testHandoff {
	h.importResults(1 << 20)
	later := prepareHandoff(h.target, next, h.route.Span, h.route.Generation+1)
	later.origin = h
	h.target.applyRoute(later.route)
	later.transferOwnership()
	return later
}

// writeFetched applies operation as the data path does while the span imports.
func (h *testHandoff) writeFetched(operation wire.Operation) wire.Result {
	h.fetch(1<<20, operation)
	h.target.sequence++
	operation.Sequence = h.target.sequence
	entry := encodeFetchedEntry(h.target.session, h.route.Generation, operation)
	return decodeResults(h.target.t, h.target.commit(entry).Results)[0]
}

// Each group writes, deletes and imports a part of a span before it passes the span on. The last one must end
// with the latest state of every key, and with every idempotency record.
func TestSpanMovesOnBeforeItsImportEnds(t *testing.T) {
	t.Parallel()
	keys := []string{"a", "b", "c", "d", "e", "f"}
	rapid.Check(t, func(draw *rapid.T) {
		expected := map[string]string{}
		incrementCount := 0
		write := func(apply func(wire.Operation) wire.Result) {
			for range rapid.IntRange(0, 12).Draw(draw, "write count") {
				key := rapid.SampledFrom(keys).Draw(draw, "key")
				switch rapid.IntRange(0, 3).Draw(draw, "kind") {
				case 0:
					expected[key] = fmt.Sprint("value ", rapid.Int().Draw(draw, "value"))
					apply(newPut(key, expected[key]))
				case 1:
					require.Equal(draw, expected[key] != "", apply(wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)}).Found)
					delete(expected, key)
				default:
					number := rapid.IntRange(1, incrementCount+1).Draw(draw, "increment")
					incrementCount = max(incrementCount, number)
					require.Equal(draw, strconv.Itoa(number), string(apply(newNumberedIncrement(number)).Value))
				}
			}
		}
		source := newTestReplica(draw, 1)
		write(source.write)
		handoff := prepareHandoff(source, newTestReplica(draw, 2), keyspace.Span{}, 2)
		handoff.transferOwnership()
		maxBytes := rapid.SampledFrom([]int{1, 100, 1 << 20}).Draw(draw, "chunk size")
		for group := keyspace.GroupID(3); group <= 4; group++ {
			write(handoff.writeFetched)
			if rapid.Bool().Draw(draw, "imports a part") {
				handoff.importFrom([]byte(rapid.SampledFrom(keys).Draw(draw, "start")), maxBytes)
			}
			if rapid.Bool().Draw(draw, "writes a checkpoint") {
				handoff.target.writeCheckpoint()
			}
			handoff = handoff.supersede(newTestReplica(draw, group))
		}
		write(handoff.writeFetched)
		handoff.importAll(maxBytes)
		for _, key := range keys {
			require.Equal(draw, expected[key], handoff.target.getValue(key), key)
		}
		for number := 1; number <= incrementCount+1; number++ {
			require.Equal(draw, strconv.Itoa(number), string(handoff.target.write(newNumberedIncrement(number)).Value))
		}
	})
}

func newNumberedIncrement(number int) wire.Operation {
	increment := newIncrement("c/counter", 1)
	increment.IdempotencyKey = []byte(strconv.Itoa(number))
	return increment
}

func TestSpanIsReleasedOnlyWithItsResults(t *testing.T) {
	source := newTestReplica(t, 1)
	entry := source.encodeNew(newIncrement("k", 1))
	expected := source.commit(entry).Results
	first := prepareHandoff(source, newTestReplica(t, 2), keyspace.Span{}, 2)
	first.transferOwnership()
	second := prepareHandoff(first.target, newTestReplica(t, 3), keyspace.Span{}, 3)
	second.origin = first
	first.target.applyRoute(second.route)
	require.Empty(t, second.release())
	require.False(t, first.target.Ownership().HasRefused(second.route))
	first.importResults(1)
	second.transferOwnership()
	second.importAll(1)
	require.Equal(t, expected, second.target.commit(entry).Results)
}

// The second group's disk still has an expired copy of the record, whose deletion is only in its cache.
func TestFetchIgnoresAnExpiredRecordOfADeletedCopy(t *testing.T) {
	first := newTestReplica(t, 1)
	second := newTestReplica(t, 2)
	third := newTestReplica(t, 3)
	order := newIdempotentIncrement(1, "order", 0)
	first.write(order)
	handoff := prepareHandoff(first, second, keyspace.Span{}, 2)
	handoff.transferOwnership()
	require.Equal(t, "1", string(handoff.writeFetched(order).Value))
	handoff.importAll(1 << 20)
	handoff.finish()
	second.writeCheckpoint()
	for _, r := range []*testReplica{first, second, third} {
		r.advanceTime(2 * wire.DefaultIdempotencyRetention)
	}
	moveSpan(second, first, keyspace.Span{}, 3)
	require.Equal(t, "2", string(first.write(order).Value))
	handoff = prepareHandoff(first, second, keyspace.Span{}, 4)
	handoff.transferOwnership()
	require.Equal(t, "2", string(handoff.supersede(third).writeFetched(order).Value))
}

// The restart leaves the target's records on its disk only.
func TestLateFetchOverwritesNoStoredRecord(t *testing.T) {
	source := newTestReplica(t, 1)
	source.write(newPut("a", "old"))
	source.write(newPut("b", "old"))
	handoff := prepareHandoff(source, newTestReplica(t, 2), keyspace.Span{}, 2)
	handoff.transferOwnership()
	target := handoff.target
	keys := target.ListMissingKeys(encodeOperations(newPut("a", ""), newPut("b", "")))
	late := &pb.ImportCommand{
		Generation: uint64(handoff.route.Generation), Interval: pb.NewSpan(handoff.route.Span), IsSparse: true,
		Data: handoff.fetchKeys(handoff.route.Span, keys, 1<<20).Data,
	}
	handoff.writeFetched(newPut("a", "new"))
	handoff.writeFetched(wire.Operation{Opcode: wire.OpDelete, Key: []byte("b")})
	target.writeCheckpoint()
	target.crash(1)
	tag := target.commitOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: late}})
	require.NoError(t, tag.rejection)
	handoff.importAll(1 << 20)
	require.Equal(t, "new", target.getValue("a"))
	require.False(t, target.read(newGet("b")).Found)
}
