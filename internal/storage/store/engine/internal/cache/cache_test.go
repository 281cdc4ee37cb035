package cache

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func isEqual(a, b Record) bool {
	return a.Present == b.Present && a.Revision == b.Revision && a.ExpiresAt == b.ExpiresAt &&
		bytes.Equal(a.Value, b.Value)
}

func deleteSpan(records map[string]Record, span keyspace.Span) {
	maps.DeleteFunc(records, func(key string, _ Record) bool { return span.Contains([]byte(key)) })
}

// writeBack applies a frozen layer to disk, and checks that it yields ascending keys.
func writeBack(t require.TestingT, layer *Layer, disk map[string]Record) {
	for _, span := range layer.DeletedSpans() {
		deleteSpan(disk, span)
	}
	var record Record
	var previous []byte
	iterator := layer.NewIterator(keyspace.Span{})
	for key := iterator.NextDirty(&record); key != nil; previous, key = key, iterator.NextDirty(&record) {
		require.Negative(t, bytes.Compare(previous, key))
		record.Value = bytes.Clone(record.Value)
		disk[string(key)] = record
	}
}

// The cache over a map that stands for the disk must behave like one map.
func TestCacheMatchesMap(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		keyCount := rapid.SampledFrom([]int{5, 300, 20_000}).Draw(t, "key count")
		newKey := func() []byte { return fmt.Appendf(nil, "%d", random.IntN(keyCount)) }
		c := New(rapid.IntRange(0, 2<<20).Draw(t, "budget"))
		expected := map[string]Record{}
		disk := map[string]Record{}
		var frozen *Layer
		for step := range 10_000 {
			key := NewKey(newKey())
			choice := random.IntN(min(keyCount, 5000) + 20)
			switch {
			case choice == 0 && frozen == nil:
				frozen = c.Freeze()
			case choice <= 1 && frozen != nil:
				writeBack(t, frozen, disk)
				c.MarkClean(frozen)
				frozen = nil
			case choice == 2:
				if span := (keyspace.Span{Start: newKey(), End: newKey()}); !span.IsEmpty() {
					c.DeleteSpan(span)
					deleteSpan(expected, span)
				}
			case choice%2 == 0:
				value := bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(15))>>random.IntN(8))
				expected[string(key.Bytes)] = Record{
					Present: choice%10 != 0, Revision: uint64(step), ExpiresAt: int64(choice), Value: value,
				}
				c.Put(key, new(expected[string(key.Bytes)]))
			default:
				c.Prefetch([]Key{key})
				actual := disk[string(key.Bytes)]
				if c.Get(key, &actual) != ActiveLayer {
					c.Fill(key, &actual)
				}
				require.True(t, isEqual(expected[string(key.Bytes)], actual), "key %s at step %d", key.Bytes, step)
			}
			c.Trim()
		}
		for _, layer := range slices.Backward(c.GetDirtyLayers()) {
			writeBack(t, layer, disk)
		}
		require.True(t, maps.EqualFunc(expected, disk, isEqual))
	})
}

func TestHotSetStaysCachedWithinBudget(t *testing.T) {
	const budget = 1 << 20
	c := New(budget)
	hotKey := NewKey([]byte("hot"))
	c.Put(hotKey, &Record{Present: true})
	for index := range 100_000 {
		c.Put(NewKey(fmt.Appendf(nil, "%d", index)), &Record{Present: true, Value: make([]byte, 100)})
		if c.ActiveSize() > budget/3 {
			c.MarkClean(c.Freeze())
			var record Record
			require.Equal(t, OlderLayer, c.Get(hotKey, &record))
			c.Fill(hotKey, &record)
		}
		c.Trim()
		require.LessOrEqual(t, c.Size(), budget)
	}
	require.Equal(t, Miss, c.Get(NewKey([]byte("0")), &Record{}))
}

func TestIteratorOrdersKeysWithCommonPrefixes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		parts := []string{
			"\x00", "\x00\x00\x00\x00\x00\x00\x00", "a", "shared/prefix/", "\xff",
		}[:rapid.IntRange(1, 5).Draw(t, "part count")]
		c := New(0)
		expected := map[string]Record{}
		actual := map[string]Record{}
		for range rapid.IntRange(1, 2000).Draw(t, "key count") {
			var key []byte
			for range 1 + random.IntN(20) {
				key = append(key, parts[random.IntN(len(parts))]...)
			}
			c.Put(NewKey(key), &Record{})
			expected[string(key)] = Record{}
			if random.IntN(200) == 0 {
				c.active.getRuns()
			}
		}
		writeBack(t, c.Freeze(), actual)
		require.True(t, maps.EqualFunc(expected, actual, isEqual))
	})
}

// One iterator seeks in many runs, whose keys tie in their abbreviations and lack each other's prefixes.
func TestSeekMatchesSortedKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		parts := []string{"\x00", "a", "shared/prefix/", "\xff\xff\xff\xff\xff\xff\xff\xff"}
		generateKey := func(prefix string) string {
			for range 1 + random.IntN(6) {
				prefix += parts[random.IntN(len(parts))]
			}
			return prefix
		}
		c := New(0)
		isCached := map[string]bool{}
		for size := rapid.IntRange(1, 1000).Draw(t, "run size"); size > 0; size /= 3 {
			prefix := generateKey("")[:random.IntN(2)]
			for range size {
				key := generateKey(prefix)
				isCached[key] = true
				c.active.setRecord(NewKey([]byte(key)), &Record{}, byte(random.IntN(2))*stateDirty)
			}
			c.active.getRuns()
		}
		keys := slices.Sorted(maps.Keys(isCached))
		var iterator Iterator
		for range 30 {
			span := keyspace.Span{Start: []byte(generateKey("")), End: []byte(strings.Repeat(generateKey(""), random.IntN(2)))}
			var expected, actual []string
			for _, key := range keys {
				if span.Contains([]byte(key)) {
					expected = append(expected, key)
				}
			}
			iterator.Seek(c.active, span, random.IntN(50))
			for key := iterator.Next(&Record{}); key != nil; key = iterator.Next(&Record{}) {
				actual = append(actual, string(key))
			}
			require.Equal(t, expected, actual, "span %s", span)
		}
	})
}

func TestConcurrentSortsLoseNoKey(t *testing.T) {
	t.Parallel()
	var sorts sync.WaitGroup
	defer sorts.Wait()
	for name, submit := range map[string]func(func()){"concurrent": sorts.Go, "never": func(func()) {}} {
		const keyCount = 3*maxRunSize + 100
		c := New(0)
		submitCount := 0
		c.SortConcurrently(func(task func()) { submitCount++; submit(task) })
		for range 2 {
			for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(keyCount) {
				c.Put(NewKey(fmt.Appendf(nil, "%d", index)), &Record{Present: true, Value: []byte("new")})
				c.Put(NewKey(fmt.Appendf(nil, "%d", index/2)), &Record{Present: true, Value: []byte("overwritten")})
			}
			frozen := c.Freeze()
			disk := map[string]Record{}
			writeBack(t, frozen, disk)
			require.Equal(t, keyCount, len(disk), name)
			c.MarkClean(frozen)
			c.Trim()
		}
		require.Equal(t, 6, submitCount, name)
	}
}

func TestCheckpointOfCleanRecordsIgnoresReusedMemory(t *testing.T) {
	const keyCount = 3 * chunkSize / 100
	c := New(8 * chunkSize)
	record := Record{Present: true, Value: make([]byte, 100)}
	for index := range keyCount {
		c.Fill(NewKey(fmt.Appendf(nil, "old%06d", index)), &record)
	}
	frozen := c.Freeze()
	for index := range 3 * keyCount {
		c.Put(NewKey(fmt.Appendf(nil, "new%06d", index)), &record)
		c.Trim()
	}
	require.Positive(t, c.EvictionCount())
	require.Nil(t, frozen.NewIterator(keyspace.Span{}).NextDirty(&record), "the checkpoint has a later write")
}
