package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// commitMarker applies a marker as a follower does.
func (r *testReplica) commitMarker(id PinID) {
	entry := r.newEntry(Marker{PinID: id}.Encode())
	r.log = append(r.log, entry)
	r.applyEntry(entry)
}

// readPinned returns a section of a pin, which it reads one record a page.
func (r *testReplica) readPinned(id PinID, section pb.Section) (records []byte) {
	var cursor []byte
	for {
		page, err := r.ReadPin(id, section, keyspace.Span{}, cursor, 1, nil, nil)
		require.NoError(r.t, err)
		records = append(records, page.GetRecords()...)
		cursor = page.GetCursor()
		if len(cursor) == 0 {
			return records
		}
	}
}

func (r *testReplica) readPinnedValues(id PinID) map[string]string {
	values := map[string]string{}
	for record, err := range wire.DecodeRecords(r.readPinned(id, pb.Section_SECTION_DATA)) {
		require.NoError(r.t, err)
		values[string(record.Key)] = string(record.Value)
	}
	return values
}

func (r *testReplica) listPinDirectories() []string {
	names, err := r.disk.List("store/pins")
	require.NoError(r.t, err)
	return names
}

func TestPinHoldsTheStateAtItsMarker(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(newPut("", "empty key"))
	r.write(newPut("a", "old"))
	r.RequestCheckpoint()
	r.write(newPut("a", "pinned"))
	require.ErrorIs(t, r.Apply(r.newEntry(Marker{PinID: 7}.Encode())), statemachine.ErrBusy)
	r.commitMarker(7)
	r.write(newPut("a", "later"))
	r.write(newPut("b", "later"))
	_, err := r.DescribePin(7)
	require.ErrorIs(t, err, ErrNoPin, "the checkpoint has not been written")
	r.writeCheckpoint()

	expected := map[string]string{"": "empty key", "a": "pinned"}
	require.Equal(t, expected, r.readPinnedValues(7))
	r.crash(0)
	require.Equal(t, expected, r.readPinnedValues(7), "after a power loss")
	require.Equal(t, "later", r.getValue("a"))

	r.ReleasePin(7)
	r.runBackground()
	require.Empty(t, r.listPinDirectories())
	require.Equal(t, "later", r.getValue("b"))
}

func TestProposerPinsOnlyIfAsked(t *testing.T) {
	r := newTestReplica(t, 1)
	r.commit(Marker{PinID: 1}.Encode())
	r.commit(Marker{PinID: 2, PinsOnProposer: true}.Encode())
	r.runBackground()
	require.Equal(t, []string{PinID(2).String()}, r.listPinDirectories())
}

func TestRestoredIdempotencyRecordsAnswerRepeats(t *testing.T) {
	newOrder := func(index int) wire.Operation {
		order := newIncrement(fmt.Sprintf("stock\x00%d", index%2), 1)
		order.IdempotencyKey = fmt.Append(nil, index)
		return order
	}
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 1)
	var results []wire.Result
	for index := range 4 {
		results = append(results, source.write(newOrder(index)))
	}
	source.commitMarker(1)
	source.runBackground()
	records := source.readPinned(1, pb.Section_SECTION_IDEMPOTENCY)

	require.ErrorIs(t, newTestReplica(t, 2).commit(EncodeRestoreIdempotency(records)).rejection, ErrNotServed)
	require.ErrorIs(t, target.commit(EncodeRestoreIdempotency(records[:len(records)-1])).rejection, wire.ErrMalformed)
	for range 2 {
		require.NoError(t, target.commit(EncodeRestoreIdempotency(records)).rejection)
	}
	target.writeCheckpoint()
	target.crash(0)
	for index, expected := range results {
		require.Equal(t, expected, target.write(newOrder(index)))
	}
	require.Empty(t, target.scanAll(), "no repeat has an effect")
}

func FuzzRestoreIdempotency(f *testing.F) {
	value := append(wire.AppendBytes(nil, []byte{0, requestKeyTerminator, 'i'}), "result"...)
	f.Add((&wire.Record{Key: []byte("key"), Value: value, ExpiresAt: startTime + 1000}).Append(nil))
	f.Fuzz(func(t *testing.T, records []byte) {
		r := newTestReplica(t, 1)
		r.commit(EncodeRestoreIdempotency(records))
		r.writeCheckpoint()
		require.Empty(t, r.scanAll())
	})
}

func TestExpiryOfARestoredRecordRefusesNoLaterWrite(t *testing.T) {
	source := newReplicaWithRetention(t, 1, wire.DefaultIdempotencyRetention)
	target := newReplicaWithRetention(t, 1, wire.DefaultIdempotencyRetention)
	source.write(newIdempotentIncrement(1, "order", 0))
	source.commitMarker(1)
	source.runBackground()
	target.advanceTime(wire.DefaultIdempotencyRetention + maxAttemptDelay - time.Second)
	target.commit(EncodeRestoreBounds(1, wire.DefaultIdempotencyRetention, 1))
	records := source.readPinned(1, pb.Section_SECTION_IDEMPOTENCY)
	require.NoError(t, target.commit(EncodeRestoreIdempotency(records)).rejection)
	for index := range 100 {
		target.advanceTime(time.Second)
		require.Equal(t, wire.StatusOK, target.write(newIdempotentIncrement(1, fmt.Sprint(index), 5*time.Minute)).Status)
	}
	require.Equal(t, wire.StatusRetentionExceeded, target.write(newIdempotentIncrement(1, "order", 12*time.Minute)).Status)
}

func TestReplayedMarkerDoesNotRecreateAReleasedPin(t *testing.T) {
	r := newTestReplica(t, 1)
	r.commit(Marker{PinID: 1}.Encode())
	r.ReleasePin(1)
	r.runBackground()
	r.crash(0)
	require.Less(t, int(r.DurablePosition().Index), len(r.log))
	r.replayLog()
	r.runBackground()
	require.Empty(t, r.listPinDirectories())
}
