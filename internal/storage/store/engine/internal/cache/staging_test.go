package cache

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStagedRecordEndsWithTheLayerThatMayHaveReplacedIt(t *testing.T) {
	c := New(1 << 30)
	key := NewKey([]byte("dkey"))
	c.Stage(key, &Record{Present: true, Revision: 1}, c.GetStamp())
	var record Record
	require.Equal(t, OlderLayer, c.Get(key, &record))
	require.EqualValues(t, 1, record.Revision)
	c.Put(key, &Record{Present: true, Revision: 2})
	for c.EvictionCount() == 0 {
		require.NotEqual(t, Miss, c.Get(key, &record))
		require.EqualValues(t, 2, record.Revision)
		c.MarkClean(c.Freeze())
		c.Stage(NewKey([]byte("dlater")), &Record{}, c.GetStamp())
		c.Put(NewKey([]byte("dother")), &Record{})
	}
	require.Equal(t, Miss, c.Get(key, &record))
	require.Equal(t, OlderLayer, c.Get(NewKey([]byte("dlater")), &record))
}

func TestRecordThatIsStagedLateEndsWithItsOwnLayer(t *testing.T) {
	c := New(1 << 30)
	key := NewKey([]byte("dkey"))
	earlyStamp := c.GetStamp()
	advanceLayer := func() {
		c.Put(NewKey([]byte("dother")), &Record{})
		c.MarkClean(c.Freeze())
	}
	advanceLayer()
	c.Stage(NewKey([]byte("dlater")), &Record{}, c.GetStamp())
	c.Stage(key, &Record{}, earlyStamp)
	for c.HasLayer(earlyStamp) {
		require.Equal(t, OlderLayer, c.Get(key, &Record{}))
		advanceLayer()
	}
	require.Equal(t, Miss, c.Get(key, &Record{}))
}

func TestStagingKeepsTheLatestRecordsWithinItsBudget(t *testing.T) {
	const budget, keyCount = 8 << 20, 50_000
	c := New(budget)
	emptySize := c.Size()
	for number := range keyCount {
		value := []byte(strconv.Itoa(number))
		c.Stage(NewKey(append([]byte("d"), value...)), &Record{Present: true, Value: value}, c.GetStamp())
	}
	require.Less(t, c.Size()-emptySize, 5*budget/stagingDivisor)
	require.Positive(t, c.CountDiscards())
	var record Record
	require.Equal(t, Miss, c.Get(NewKey([]byte("d0")), &record))
	require.Equal(t, OlderLayer, c.Get(NewKey([]byte("d49900")), &record))
	require.Equal(t, "49900", string(record.Value))
}
