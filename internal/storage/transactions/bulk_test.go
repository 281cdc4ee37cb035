package transactions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestLargestBulkTransactionFitsAndExcludesNoSmallOne(t *testing.T) {
	newID := func(number uint64) wire.TransactionID { return wire.TransactionID{StartTime: logTime, Random: number} }
	newKey := func(index int) []byte {
		return fmt.Appendf(nil, "%0*d", wire.MaxTransactionSize/wire.MaxBulkKeyCount, index)
	}
	original := NewTable()
	record := CommitRecord{ID: newID(1), Anchor: newKey(0), Time: logTime}
	for index := range wire.MaxBulkKeyCount {
		intent := Intent{ID: record.ID, Key: newKey(index), Anchor: record.Anchor, IsWrite: true, BulkSize: wire.MaxBulkSize}
		require.True(t, original.AddIntent(intent))
		record.Participants = wire.AppendBytes(record.Participants, intent.Key)
	}
	for original.AddCommit(record) {
		record.ID.Random++
	}
	require.Equal(t, 2, original.GetSize().CommitCount)
	decoded, err := Decode(original.AppendSpan(nil, keyspace.Span{}))
	require.NoError(t, err)
	for _, table := range []*Table{original, decoded} {
		require.False(t, table.AddIntent(Intent{ID: newID(1), Key: []byte("excess"), BulkSize: wire.MaxBulkSize}))
		large := Intent{ID: newID(2), Key: []byte("large"), BulkSize: wire.MaxBulkSize}
		require.False(t, table.AddIntent(large))
		require.False(t, table.AddCommit(record))
		require.True(t, table.AddIntent(Intent{ID: newID(3), Key: []byte("small"), BulkSize: 1 << 20}))
		require.True(t, table.AddIntent(Intent{ID: newID(4), Key: []byte("ordinary")}))
		require.True(t, table.AddCommit(CommitRecord{ID: newID(4), Participants: wire.AppendBytes(nil, nil)}))
		table.DeleteSpan(keyspace.Span{})
		require.True(t, table.AddIntent(large))
		require.True(t, table.AddCommit(record))
	}
}
