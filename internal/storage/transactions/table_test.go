package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const logTime = 1_900_000_000_000

func newFullTable() *Table {
	table := NewTable()
	id := wire.TransactionID{StartTime: logTime, Random: 1}
	anchor := []byte("anchor")
	record := semantics.Record{Present: true, Value: []byte("v"), Revision: 3, ExpiresAt: -4}
	table.AddIntent(Intent{ID: id, Key: []byte("put"), Anchor: anchor, IsWrite: true, Record: record})
	table.AddIntent(Intent{ID: id, Key: []byte("delete"), Anchor: anchor, IsWrite: true, ResolveTime: logTime})
	table.AddIntent(Intent{ID: id, Key: []byte("read"), Anchor: anchor, Record: semantics.Record{ExpiresAt: logTime}})
	table.AddCommit(CommitRecord{ID: id, Anchor: anchor, Participants: wire.AppendBytes(nil, []byte("put")), Time: 5})
	table.Resolve(wire.TransactionID{StartTime: logTime, Random: 2}, logTime)
	return table
}

func TestEncodingKeepsEveryField(t *testing.T) {
	table := newFullTable()
	decoded, err := Decode(table.AppendSpan(nil, keyspace.Span{}))
	require.NoError(t, err)
	require.Equal(t, table.GetSize(), decoded.GetSize())
	require.Equal(t, table.floor, decoded.floor)
	for index, intent := range decoded.ListIntents(keyspace.Span{}) {
		expected := table.ListIntents(keyspace.Span{})[index]
		intent.serial = expected.serial
		require.Equal(t, expected, intent)
	}
	expected := table.ListCommits(keyspace.Span{})[0]
	decoded.FindCommit(expected.ID).serial = expected.serial
	require.Equal(t, expected, decoded.FindCommit(expected.ID))
}

func TestEvictedAbortStillCannotCommitAfterAMove(t *testing.T) {
	source := NewTable()
	oldest := wire.TransactionID{StartTime: logTime - 1000}
	source.Resolve(oldest, logTime)
	for index := range uint64(maxAbortCount) {
		source.Resolve(wire.TransactionID{StartTime: logTime - 500, Random: index}, logTime)
	}
	require.Equal(t, maxAbortCount, source.GetSize().AbortCount)
	target := NewTable()
	target.Merge(source, keyspace.Span{}, logTime)
	for _, table := range []*Table{source, target} {
		require.False(t, table.MayCommit(oldest, logTime))
		require.True(t, table.MayCommit(wire.TransactionID{StartTime: logTime}, logTime))
	}
}

func TestAbortsOfTheFutureNeverRaiseTheFloor(t *testing.T) {
	merged := NewTable()
	for group := range uint64(3) {
		table := NewTable()
		id := wire.TransactionID{StartTime: logTime + time.Hour.Milliseconds(), Random: group << 32}
		for isDecided := true; isDecided; id.Random++ {
			_, isDecided = table.Resolve(id, logTime)
			require.Equal(t, isDecided, !table.MayCommit(id, id.StartTime))
			require.Less(t, table.GetSize().AbortCount, maxAbortCount)
		}
		merged.Merge(table, keyspace.Span{}, logTime)
	}
	require.True(t, merged.MayCommit(wire.TransactionID{StartTime: logTime}, logTime))
}

func TestBacklogHasOnlyWhatIsOldAndOwned(t *testing.T) {
	table := newFullTable()
	last := table.LastSerial()
	id := wire.TransactionID{StartTime: logTime, Random: 7}
	table.AddIntent(Intent{ID: id, Key: []byte("read")})
	table.AddCommit(CommitRecord{ID: id})
	backlog := table.ListBacklog(last, func(key []byte) bool { return string(key) != "put" })
	require.Len(t, backlog.Intents, 2)
	require.Len(t, backlog.Commits, 1)
	require.Zero(t, table.ListBacklog(last, func([]byte) bool { return false }).Commits)
}

func FuzzDecode(f *testing.F) {
	f.Add(newFullTable().AppendSpan(nil, keyspace.Span{}))
	f.Fuzz(func(t *testing.T, input []byte) {
		table, err := Decode(input)
		if err != nil {
			require.ErrorIs(t, err, wire.ErrMalformed)
			return
		}
		encoded := table.AppendSpan(nil, keyspace.Span{})
		decoded, err := Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, decoded.AppendSpan(nil, keyspace.Span{}))
		table.DeleteSpan(keyspace.Span{})
		require.Equal(t, Size{AbortCount: table.aborts.Len()}, table.GetSize())
	})
}
