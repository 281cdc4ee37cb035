package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const overflowValueSize = 1 << 20

// recordLargeResults records the sequences from 1 to count, and trims the table after each batchSize of them.
func recordLargeResults(table *Table, count, batchSize uint64) *Session {
	session := table.Open(wire.SessionID{StartTime: startTime}, 1, startTime)
	table.Trim(startTime)
	for sequence := uint64(1); sequence <= count; sequence++ {
		session.Record(sequence, testKey, encodeResult(sequence, overflowValueSize))
		if sequence%batchSize == 0 {
			table.Trim(startTime)
		}
	}
	return session
}

func TestOverflowKeepsResultsAndChangesNoEncoding(t *testing.T) {
	for _, batchSize := range []uint64{1, 12} {
		table := NewTable()
		control := NewTable()
		table.SetOverflowLimit(13 * overflowValueSize)
		session := recordLargeResults(table, 12, batchSize)
		stored, _ := recordLargeResults(control, 12, batchSize).Lookup(1)
		require.Nil(t, stored)
		for sequence := uint64(1); sequence <= 12; sequence++ {
			stored, _ := session.Lookup(sequence)
			require.Equal(t, encodeResult(sequence, overflowValueSize), stored)
		}
		require.Equal(t, control.Append(nil), table.Append(nil))
		require.Equal(t, control.AppendCounters(nil), table.AppendCounters(nil))
	}
}

func TestFullOverflowDropsItsOldestResults(t *testing.T) {
	table := NewTable()
	table.SetOverflowLimit(10 * overflowValueSize)
	session := recordLargeResults(table, 100, 1)
	require.LessOrEqual(t, table.overflow.byteCount, table.overflow.maxBytes)
	stored, isDuplicate := session.Lookup(1)
	require.True(t, isDuplicate)
	require.Nil(t, stored)
	stored, _ = session.Lookup(93)
	require.NotNil(t, stored)
}

func TestOverflowReleasesAcknowledgedAndOldResults(t *testing.T) {
	table := NewTable()
	table.SetOverflowLimit(maxOverflowBytes)
	session := recordLargeResults(table, 12, 1)
	require.Equal(t, 3, table.overflow.chunks.Len())
	table.Open(session.id, 8, startTime)
	require.Equal(t, 2, table.overflow.chunks.Len())
	stored, _ := session.Lookup(8)
	require.NotNil(t, stored)
	table.Open(session.id, 13, startTime)
	require.Zero(t, table.overflow.byteCount)
	require.Empty(t, table.overflow.chunksByPage)

	table = NewTable()
	table.SetOverflowLimit(maxOverflowBytes)
	recordLargeResults(table, 12, 1)
	table.Trim(startTime + maxOverflowAge.Milliseconds() + 1)
	require.Zero(t, table.overflow.byteCount)
}
