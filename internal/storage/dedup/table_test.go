package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const startTime = 1_900_000_000_000

var testKey = []byte("key")

func encodeResult(sequence uint64, valueSize int) []byte {
	return (&wire.Result{Sequence: sequence, Status: wire.StatusOK, Value: make([]byte, valueSize)}).Append(nil)
}

// One key moves between two groups while its operations arrive late, repeated and out of order.
func TestOperationAppliesAtMostOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		isBounded := rapid.Bool().Draw(t, "small limits")
		tables := [2]*Table{NewTable(), NewTable()}
		if isBounded {
			tables[0].limits = limits{resultBytes: 200, pageCount: 6, sessionCount: 3}
			tables[1].limits = tables[0].limits
		}
		type operationID struct {
			session  wire.SessionID
			sequence uint64
		}
		results := map[operationID][]byte{}
		watermarks := map[wire.SessionID]uint64{}
		for range 300 {
			if rapid.IntRange(0, 9).Draw(t, "move") == 9 {
				decoded, err := Decode(tables[0].Append(nil))
				require.NoError(t, err)
				require.Equal(t, tables[0].Append(nil), decoded.Append(nil))
				moveSpan(t, tables[0], tables[1], keyspace.PrefixSpan(testKey), rapid.IntRange(1, 200).Draw(t, "chunk"))
				tables[0], tables[1] = tables[1], tables[0]
			}
			table := tables[0]
			table.Trim(startTime)
			require.LessOrEqual(t, table.resultBytes, table.limits.resultBytes+table.importedBytes)
			require.LessOrEqual(t, table.importedBytes, table.limits.resultBytes)
			require.LessOrEqual(t, table.pageCount, table.limits.pageCount)
			require.LessOrEqual(t, table.Len(), table.limits.sessionCount)
			id := operationID{
				wire.SessionID{StartTime: startTime + rapid.Int64Range(0, 4).Draw(t, "start time")},
				13 * rapid.Uint64Range(1, 20).Draw(t, "sequence"),
			}
			watermark := rapid.Uint64Range(0, id.sequence/2).Draw(t, "watermark")
			session := table.Open(id.session, watermark, startTime)
			if session == nil || session.IsForgotten(testKey) {
				require.True(t, isBounded)
				if session != nil {
					watermarks[id.session] = max(watermarks[id.session], watermark)
				}
				continue
			}
			watermarks[id.session] = max(watermarks[id.session], watermark)
			stored, isDuplicate := session.Lookup(id.sequence)
			isAnswered := id.sequence < watermarks[id.session]
			require.Equal(t, isAnswered || results[id] != nil, isDuplicate)
			if !isDuplicate {
				results[id] = encodeResult(id.sequence, rapid.IntRange(0, 50).Draw(t, "size"))
				session.Record(id.sequence, testKey, results[id])
			} else if stored != nil || !isBounded && !isAnswered {
				require.Equal(t, results[id], stored)
			}
		}
	})
}

func TestAcceptedStartTimes(t *testing.T) {
	table := NewTable()
	table.Trim(startTime)
	oldest := startTime - timing.SessionRetention.Milliseconds() + 1
	newest := startTime + timing.MaxStartTimeLead.Milliseconds()
	for idStartTime, expected := range map[int64]bool{oldest - 1: false, oldest: true, newest: true, newest + 1: false} {
		isOpened := table.Open(wire.SessionID{StartTime: idStartTime}, 0, startTime) != nil
		require.Equal(t, expected, isOpened, "start time %d", idStartTime)
	}
	table.Trim(startTime + 1)
	table.Trim(0)
	require.Equal(t, 1, table.Len())
	other := NewTable()
	other.Merge(table)
	require.Nil(t, other.Open(wire.SessionID{StartTime: oldest}, 0, startTime))
}

func TestLargeResultsAreDroppedFirst(t *testing.T) {
	table := NewTable()
	small := table.Open(wire.SessionID{StartTime: startTime}, 0, startTime)
	small.Record(1, testKey, encodeResult(1, 1))
	large := table.Open(wire.SessionID{StartTime: startTime + 1}, 0, startTime)
	for sequence := range uint64(20) {
		large.Record(sequence, testKey, encodeResult(sequence, wire.MaxValueSize))
	}
	table.Trim(startTime)
	stored, _ := small.Lookup(1)
	require.NotNil(t, stored)
	stored, isDuplicate := large.Lookup(19)
	require.Nil(t, stored)
	require.True(t, isDuplicate)
}

func FuzzDecode(f *testing.F) {
	table := NewTable()
	table.Open(wire.SessionID{StartTime: startTime}, 3, startTime).Record(70, testKey, encodeResult(70, 2))
	f.Add(table.Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_ = NewTable().MergeResults(encoded, keyspace.Span{})
		_ = NewTable().DecodeMoveState(encoded)
		decoded, err := Decode(encoded)
		if err != nil {
			require.ErrorIs(t, err, wire.ErrMalformed)
			return
		}
		merged := NewTable()
		merged.Merge(decoded)
		_, err = merged.MergeSpan(append([]byte{1}, encoded...), keyspace.Span{})
		require.NoError(t, err)
		require.NoError(t, merged.MergeResults(encoded, keyspace.Span{}))
		merged.Trim(startTime)
		_, err = Decode(merged.Append(nil))
		require.NoError(t, err)
	})
}

// BenchmarkRecord keeps 100,000 operations unanswered. With a stride, they arrive out of order.
func BenchmarkRecord(b *testing.B) {
	const blockSize = 100_000
	for name, stride := range map[string]uint64{"ordered": 1, "shuffled": 7919} {
		b.Run(name, func(b *testing.B) {
			table := NewTable()
			result := encodeResult(1, 0)
			b.ReportAllocs()
			var session *Session
			for index := range uint64(b.N) {
				if index%blockSize == 0 {
					session = table.Open(wire.SessionID{StartTime: startTime}, index, startTime)
				}
				sequence := index - index%blockSize + index*stride%blockSize
				if _, isDuplicate := session.Lookup(sequence); isDuplicate {
					b.Fatalf("sequence %d is a duplicate", sequence)
				}
				session.Record(sequence, testKey, result)
			}
		})
	}
}
