package store

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// renewalGroups have a retention of two minutes. The first owns all keys.
type renewalGroups struct{ first, second, third *testReplica }

func newRenewalGroups(t *testing.T) renewalGroups {
	settings := Settings{Revision: 1, ClusterVersion: version.Cluster4, IdempotencyRetention: 2 * time.Minute}
	newGroup := func(id keyspace.GroupID) *testReplica {
		r := newTestReplica(t, id)
		r.commit(EncodeSettings(settings))
		return r
	}
	return renewalGroups{first: newGroup(1), second: newGroup(2), third: newGroup(3)}
}

func (g renewalGroups) advanceTime(duration time.Duration) {
	for _, r := range []*testReplica{g.first, g.second, g.third} {
		r.advanceTime(duration)
	}
}

// importRecords imports the first count records of key, each in its own chunk.
func (h *testHandoff) importRecords(key []byte, count int) {
	var cursor []byte
	for index := 0; index < count && (index == 0 || cursor != nil); index++ {
		chunk, err := h.exportChunk(keyspace.KeySpan(key), cursor, 1)
		require.NoError(h.target.t, err)
		require.NoError(h.target.t, h.importChunk(key, chunk))
		cursor = chunk.Cursor
	}
}

// requireFirstResultDuringMove repeats order for 100 s, in which handoff imports only other keys.
func (g renewalGroups) requireFirstResultDuringMove(handoff *testHandoff, order wire.Operation, maxFetchBytes int) {
	target := handoff.target
	for step := range 10 {
		g.advanceTime(10 * time.Second)
		handoff.importKey("b"+strconv.Itoa(step), false)
		for isTruncated, fetchCount := true, 0; isTruncated; fetchCount++ {
			require.Less(target.t, fetchCount, 4, "the fetches make no progress")
			_, isTruncated = handoff.fetch(maxFetchBytes, newGet("large"), order)
		}
		target.sequence++
		order.Sequence = target.sequence
		outcome := target.commit(encodeFetchedEntry(target.session, handoff.route.Generation, order))
		require.Equal(target.t, "1", string(decodeResults(target.t, outcome.Results)[0].Value), "step %d", step)
	}
}

// The second group has imported recordCount records of the key when it passes the span on. That may be only the older
// copy of a renewed record.
func TestRenewalSurvivesASupersededMove(t *testing.T) {
	for recordCount := range 4 {
		for _, maxFetchBytes := range []int{16, 1 << 20} {
			t.Run(fmt.Sprint(recordCount, " records, fetches of ", maxFetchBytes), func(t *testing.T) {
				g := newRenewalGroups(t)
				order := newIdempotentIncrement(1, "order", 0)
				g.first.write(order)
				g.first.write(newPut("large", strings.Repeat("v", 100))) // It truncates a small fetch at the origin.
				g.advanceTime(110 * time.Second)
				g.first.write(wire.NewRecordRenewal(order.Key, order.IdempotencyKey))

				superseded := prepareHandoff(g.first, g.second, newSpan("a", "z"), 2)
				superseded.transferOwnership()
				superseded.importResults(1 << 20)
				superseded.importRecords(order.Key, recordCount)
				handoff := prepareHandoff(g.second, g.third, superseded.route.Span, 3)
				handoff.origin = superseded
				g.second.applyRoute(handoff.route)
				handoff.transferOwnership()
				handoff.importResults(1 << 20)
				g.requireFirstResultDuringMove(handoff, order, maxFetchBytes)
			})
		}
	}
}

// The source has fetched the record in an earlier move, and renewed it. The target imports only that fetched copy.
func TestRenewalSurvivesAPartialImport(t *testing.T) {
	g := newRenewalGroups(t)
	order := newIdempotentIncrement(1, "order", 0)
	g.first.write(order)
	earlier := prepareHandoff(g.first, g.second, newSpan("a", "z"), 2)
	earlier.transferOwnership()
	earlier.fetch(1<<20, order)
	earlier.importAll(1 << 20)
	earlier.finish()
	g.advanceTime(110 * time.Second)
	g.second.write(wire.NewRecordRenewal(order.Key, order.IdempotencyKey))

	handoff := prepareHandoff(g.second, g.third, earlier.route.Span, 3)
	g.second.applyRoute(handoff.route)
	handoff.transferOwnership()
	handoff.importResults(1 << 20)
	handoff.importRecords(order.Key, 1)
	g.requireFirstResultDuringMove(handoff, order, 1<<20)
}

// A backup during a move has two fetched copies: the source's from an earlier move, and the owner's, which is renewed.
// A restore stores them in any order, and the target of a later move imports only the fetched copy.
func TestRenewalSurvivesARestore(t *testing.T) {
	g := newRenewalGroups(t)
	order := newIdempotentIncrement(1, "order", 0)
	g.first.write(order)
	earlier := prepareHandoff(g.first, g.second, newSpan("a", "z"), 2)
	earlier.transferOwnership()
	earlier.fetch(1<<20, order)
	earlier.importAll(1 << 20)
	earlier.finish()
	const age = 110 * time.Second
	g.advanceTime(age)
	current := prepareHandoff(g.second, g.third, earlier.route.Span, 3)
	g.second.applyRoute(current.route)
	current.transferOwnership()
	current.importResults(1 << 20)
	current.fetch(1<<20, order, newGet(string(order.Key)))
	g.third.write(wire.NewRecordRenewal(order.Key, order.IdempotencyKey))
	var records, placeholders [2][]byte
	for index, holder := range []*testReplica{g.second, g.third} {
		holder.commitMarker(1)
		holder.writeCheckpoint()
		records[index] = holder.readPinned(1, pb.Section_SECTION_IDEMPOTENCY)
		for record, err := range wire.DecodeRecords(records[index]) {
			require.NoError(t, err)
			record, err = wire.NewPlaceholder(record)
			require.NoError(t, err)
			placeholders[index] = record.Append(placeholders[index])
		}
	}

	for permutation := range 4 {
		t.Run(strconv.Itoa(permutation), func(t *testing.T) {
			restored := newRenewalGroups(t)
			restored.advanceTime(age)
			for pass, pages := range [][2][]byte{placeholders, records} {
				firstIndex := permutation >> pass & 1
				require.NoError(t, restored.first.commit(EncodeRestoreIdempotency(pages[firstIndex])).rejection)
				require.NoError(t, restored.first.commit(EncodeRestoreIdempotency(pages[1-firstIndex])).rejection)
			}
			restored.first.write(newPut(string(order.Key), "1"))
			handoff := prepareHandoff(restored.first, restored.second, newSpan("a", "z"), 2)
			handoff.transferOwnership()
			handoff.importResults(1 << 20)
			handoff.importRecords(order.Key, 1)
			restored.requireFirstResultDuringMove(handoff, order, 1<<20)
		})
	}
}

// The second group has imported both copies of a renewed record when its source is forced back before the renewal. It
// then fetches the old copy, which is the only one that the target of a later move imports.
func TestRenewalSurvivesAFetchFromAForcedSource(t *testing.T) {
	g := newRenewalGroups(t)
	order := newIdempotentIncrement(1, "order", 0)
	g.first.write(order)
	g.advanceTime(100 * time.Second)
	forced := newTestReplica(t, 1)
	for _, entry := range g.first.log[len(forced.log):] {
		forced.log = append(forced.log, entry)
		forced.applyEntry(entry)
	}
	forced.now = g.first.now
	forced.termGap = wire.ForcedTermGap
	g.first.write(wire.NewRecordRenewal(order.Key, order.IdempotencyKey))
	g.advanceTime(15 * time.Second)
	g.first.write(newIdempotentIncrement(1, "later", 0)) // It keeps the import of the key incomplete.
	earlier := prepareHandoff(g.first, g.second, newSpan("a", "z"), 2)
	earlier.transferOwnership()
	earlier.importResults(1 << 20)
	earlier.importRecords(order.Key, 2)

	plan := recoverReplicas(t, forced, g.second)
	require.NotEmpty(t, plan.LossySpans)
	generation := g.second.Ownership().Find(order.Key).Generation
	released := forced.Ownership().Find(order.Key)
	keys := g.second.ListMissingKeys(encodeOperations(order))
	fetched, err := forced.Fetch(released.Generation, released.Span, keys, 1<<20)
	require.NoError(t, err)
	swept, err := forced.Export(released.Generation, released.Span, nil, 1<<20)
	require.NoError(t, err)
	for _, command := range []*pb.ImportCommand{{Data: fetched.Data, IsSparse: true}, {Data: swept.Data}} {
		command.Generation = uint64(generation)
		command.Interval = pb.NewSpan(released.Span)
		step := &pb.OwnershipCommand_Import{Import: command}
		require.NoError(t, g.second.commitOwnership(&pb.OwnershipCommand{Step: step}).rejection)
	}

	handoff := prepareHandoff(g.second, g.third, earlier.route.Span, generation+1)
	g.second.applyRoute(handoff.route)
	handoff.transferOwnership()
	handoff.importResults(1 << 20)
	handoff.importRecords(order.Key, 1)
	g.requireFirstResultDuringMove(handoff, order, 1<<20)
}
