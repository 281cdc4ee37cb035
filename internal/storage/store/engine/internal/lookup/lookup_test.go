package lookup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// testDatabase is Pebble, which writes more kinds of tables than the engine does, its index, and a map with the
// expected contents.
type testDatabase struct {
	*pebble.DB
	t        *testing.T
	options  *pebble.Options
	index    *Index
	expected map[string]string
	random   *rand.Rand
	// summary receives the keys of the next table.
	summary *Summary
}

func newTestDatabase(t *testing.T, seed uint64, budget int64) *testDatabase {
	options := &pebble.Options{
		FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatFlushableIngestExcises, Cache: pebble.NewCache(64 << 20),
		DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000,
	}
	options.TargetFileSizes[0] = 4 << 10
	options.Levels[0] = pebble.LevelOptions{
		BlockSize: 128, IndexBlockSize: 256, FilterPolicy: FilterPolicy{},
		Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	options.EnsureDefaults()
	db, err := pebble.Open("db", options)
	require.NoError(t, err)
	index := New(Config{
		FS: options.FS, Budget: budget, MaxFileCount: 1 << 20,
	})
	t.Cleanup(func() {
		index.Close()
		require.Zero(t, index.usedBytes.Load())
		require.NoError(t, db.Close())
		options.Cache.Unref()
	})
	return &testDatabase{db, t, options, index, map[string]string{}, rand.New(rand.NewPCG(seed, 0)), nil}
}

// generateKey returns keys that are prefixes of each other, end in zeros and tie in their abbreviations.
func (d *testDatabase) generateKey() string {
	parts := []string{"\x00", "a", "\xff", "long-common-part"}
	var key strings.Builder
	for range 1 + d.random.IntN(5) {
		key.WriteString(parts[d.random.IntN(len(parts))])
	}
	return key.String()
}

func (d *testDatabase) ingestTable(write func(*sstable.Writer)) {
	file, err := d.options.FS.Create("staged.sst", vfs.WriteCategoryUnspecified)
	require.NoError(d.t, err)
	options := d.options.MakeWriterOptions(0, d.TableFormat())
	options.FilterPolicy = FilterPolicy{Summary: d.summary}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	write(writer)
	require.NoError(d.t, writer.Close())
	require.NoError(d.t, d.Ingest(d.t.Context(), []string{"staged.sst"}))
	d.refreshIndex()
}

func (d *testDatabase) refreshIndex() {
	version, err := lsm.Load(d.options.FS, "db")
	require.NoError(d.t, err)
	d.index.Refresh(version, d.summary)
	d.summary = nil
}

func (d *testDatabase) deleteRange(writer *sstable.Writer, start, end string) {
	require.NoError(d.t, writer.DeleteRange([]byte(start), []byte(end)))
	maps.DeleteFunc(d.expected, func(key, _ string) bool { return start <= key && key < end })
}

// ingestChanges adds one table that sets and deletes the keys of a random interval.
func (d *testDatabase) ingestChanges(deletesRange bool) {
	keys := make([]string, 400)
	for index := range keys {
		keys[index] = d.generateKey()
	}
	slices.Sort(keys)
	keys = slices.Compact(keys[d.random.IntN(300):][:100])
	if !deletesRange && d.random.IntN(4) > 0 {
		d.summary = d.index.ReserveSummary(minSummaryKeyCount << d.random.IntN(6))
	}
	d.ingestTable(func(writer *sstable.Writer) {
		if deletesRange {
			d.deleteRange(writer, keys[0], keys[len(keys)-1])
		}
		for _, key := range keys {
			if d.random.IntN(4) == 0 {
				delete(d.expected, key)
				require.NoError(d.t, writer.Delete([]byte(key)))
			} else {
				d.expected[key] = d.generateKey()
				require.NoError(d.t, writer.Set([]byte(key), []byte(d.expected[key])))
			}
		}
	})
}

// checkLookups requires that every answer is right, and counts the results.
func (d *testDatabase) checkLookups(reader *Reader) (counts [3]int) {
	defer reader.Close()
	keys := make([]string, 500)
	for index := range keys {
		keys[index] = d.generateKey()
	}
	slices.Sort(keys[:len(keys)/2]) // Ascending keys reuse the last block.
	for index, key := range keys {
		if index%100 == 0 { // Some keys are screened, and a screening has keys that are not looked up.
			screened := [][]byte{[]byte(d.generateKey())}
			for _, later := range keys[index : index+50] {
				screened = append(screened, []byte(later))
			}
			reader.Screen(screened, nil)
		}
		value, result := reader.Get([]byte(key))
		expected, isPresent := d.expected[key]
		counts[result]++
		if result != Unknown {
			require.Equal(d.t, isPresent, result == Found, "key %q", key)
			require.Equal(d.t, expected, string(value), "key %q", key)
		}
	}
	return counts
}

// checkRanges requires that each iteration yields the expected keys until it ends or returns Unknown.
// It returns how many returned Unknown.
func (d *testDatabase) checkRanges(reader *Reader) (unknownCount int) {
	defer reader.Close()
	keys := slices.Sorted(maps.Keys(d.expected))
	for range 40 {
		start := d.generateKey()
		end := strings.Repeat(d.generateKey(), d.random.IntN(2))
		extent := Extent{RecordCount: d.random.IntN(40), ByteCount: 1 << d.random.IntN(20)}
		if estimate := reader.EstimateEnd(nil, []byte(start), extent); len(estimate) > 0 {
			require.GreaterOrEqual(d.t, string(estimate), start)
		}
		iterator := reader.NewIterator([]byte(end), extent)
		index, _ := slices.BinarySearch(keys, start)
		result := iterator.SeekGE([]byte(start))
		for count := 0; (result == Found || result == Deleted) && count < 90; count, result = count+1, iterator.Next() {
			if result == Deleted {
				require.NotContains(d.t, d.expected, string(iterator.Key()))
				continue
			}
			require.True(d.t, index < len(keys) && (end == "" || keys[index] < end), "key %q follows the end", iterator.Key())
			require.Equal(d.t, [2]string{keys[index], d.expected[keys[index]]}, [2]string{
				string(iterator.Key()), string(iterator.Value()),
			})
			index++
		}
		switch result {
		case Absent:
			require.True(d.t, index == len(keys) || end != "" && keys[index] >= end, "range %q to %q ended early", start, end)
		case Unknown:
			unknownCount++
			resumeIndex, _ := slices.BinarySearch(keys, string(iterator.Position()))
			require.Equal(d.t, index, resumeIndex, "position %q", iterator.Position())
		}
	}
	return unknownCount
}

func (d *testDatabase) compactBetween(start, end string) {
	require.NoError(d.t, d.Compact(d.t.Context(), []byte(min(start, end)), []byte(max(start, end)+"\x00"), false))
	d.refreshIndex()
}

// exciseBetween cuts the tables at two keys, and removes what lies between them.
func (d *testDatabase) exciseBetween(a, b string) {
	start := min(a, b)
	end := max(a, b) + "\x00"
	require.NoError(d.t, d.Excise(d.t.Context(), pebble.KeyRange{Start: []byte(start), End: []byte(end)}))
	maps.DeleteFunc(d.expected, func(key, _ string) bool { return start <= key && key < end })
	d.refreshIndex()
}

func TestLookupsMatchAMap(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for seed := range uint64(8) {
		d := newTestDatabase(t, seed, 32<<20)
		deletesRanges := seed%2 == 1
		for step := range 40 {
			d.ingestChanges(deletesRanges && step%7 == 3)
			if deletesRanges && step%5 == 4 {
				start := d.generateKey()
				d.ingestTable(func(writer *sstable.Writer) { d.deleteRange(writer, start, start+d.generateKey()) })
			}
			if step == 10 { // From here on, compactions keep several versions of a key.
				snapshot := d.NewSnapshot()
				t.Cleanup(func() { require.NoError(t, snapshot.Close()) })
			}
			if seed >= 4 && step%3 == 0 {
				start := d.generateKey()
				d.exciseBetween(start, start[:len(start)/2]+d.generateKey())
			}
			if step%9 == 8 {
				d.compactBetween(d.generateKey(), d.generateKey())
			}
			counts := d.checkLookups(d.index.NewReader())
			require.True(t, deletesRanges || counts[Unknown] == 0, "seed %d, step %d: results %v", seed, step, counts)
			unknownCount := d.checkRanges(d.index.NewReader())
			require.True(t, deletesRanges || unknownCount == 0, "seed %d, step %d: %d ranges were left to Pebble", seed, step,
				unknownCount)
		}
	}
}

func TestReaderOfClosedTablesKnowsNoKey(t *testing.T) {
	d := newTestDatabase(t, 1, 32<<20)
	for range 20 {
		d.ingestChanges(false)
	}
	reader := d.index.NewReader()
	rangeReader := d.index.NewReader()
	require.Positive(t, d.checkLookups(d.index.NewReader())[Found])
	d.compactBetween("", "\xff\xff\xff\xff\xff\xff")
	d.index.Maintain()
	require.Greater(t, d.checkLookups(reader)[Unknown], 100)
	require.Greater(t, d.checkRanges(rangeReader), 10)
}

func TestIndexKeepsItsBudgetForTheTablesInUse(t *testing.T) {
	const budget, tableCount = 3 * fileOverhead, 20
	d := newTestDatabase(t, 1, budget)
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "key%02d", number) }
	for number := range tableCount {
		d.ingestTable(func(writer *sstable.Writer) { require.NoError(t, writer.Set(formatKey(number), nil)) })
	}
	getResult := func(number int) Result {
		reader := d.index.NewReader()
		defer reader.Close()
		_, result := reader.Get(formatKey(number))
		return result
	}
	require.Equal(t, Found, getResult(0))
	for number := 1; number < tableCount; number++ {
		if number >= 3 {
			require.Equal(t, Unknown, getResult(number))
		}
		require.Equal(t, Found, getResult(0), "the table that is always in use stays")
		d.index.Maintain()
		require.Equal(t, Found, getResult(number))
		require.Less(t, d.index.GetStats().MemoryBytes, int64(budget+fileOverhead))
		d.index.Maintain()
	}
}

func TestIndexKeepsItsLimitOfOpenFiles(t *testing.T) {
	d := newTestDatabase(t, 1, 32<<20)
	d.index.config.MaxFileCount = 5
	for range 20 {
		d.ingestChanges(false)
		d.checkLookups(d.index.NewReader())
		require.LessOrEqual(t, d.index.loadedCount.Load(), int64(5))
		d.index.Maintain()
	}
	require.Positive(t, d.index.GetStats().UnloadedCount)
}

func TestSurveyEstimatesWhatTheTablesHold(t *testing.T) {
	const keyCount, valueSize = 4000, 50
	d := newTestDatabase(t, 1, 32<<20)
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "key%05d", number) }
	d.ingestTable(func(writer *sstable.Writer) {
		for number := range keyCount {
			require.NoError(t, writer.Set(formatKey(number), bytes.Repeat([]byte{byte(number / 1000)}, valueSize)))
		}
	})
	d.ingestTable(func(writer *sstable.Writer) { d.deleteRange(writer, "key03000", "z") })
	d.ingestTable(func(writer *sstable.Writer) {
		for number := range 10 {
			require.NoError(t, writer.Delete(formatKey(number)))
		}
	})
	countPairs := func(matches func(Sample) bool) (count float32) {
		getExpiry := func(_, value []byte) int64 { return int64(value[0]) }
		for _, sample := range d.index.Survey(getExpiry, func() bool { return true }) {
			if matches(sample) {
				count += sample.PairCount
			}
		}
		return count
	}
	require.InEpsilon(t, 10, countPairs(func(s Sample) bool { return s.IsDeletion }), 0.01)
	require.InEpsilon(t, 1000, countPairs(func(s Sample) bool { return s.ExpiresAt == 1 }), 0.1)
	require.InEpsilon(t, 1000, countPairs(func(s Sample) bool { return s.IsHidden }), 0.1)
	require.Zero(t, d.index.GetStats().MemoryBytes, "a survey must not load a table")
	d.exciseBetween("key00100", "key00200")
	require.Zero(t, countPairs(func(s Sample) bool { return s.ExcisedSize > 0 && !s.IsDeletion }))
	d.exciseBetween("key01000", "z")
	require.InEpsilon(t, 900, countPairs(func(s Sample) bool { return s.ExcisedSize > 0 && !s.IsDeletion }), 0.1)
}

func TestSummariesSpareTheFiltersOfLevel0(t *testing.T) {
	const tableCount, keyCount = 30, minSummaryKeyCount
	d := newTestDatabase(t, 1, 32<<20)
	for table := range tableCount {
		d.summary = d.index.ReserveSummary(keyCount)
		d.ingestTable(func(writer *sstable.Writer) {
			for number := range keyCount {
				require.NoError(t, writer.Set(fmt.Appendf(nil, "%05d/%02d", number, table), nil))
			}
		})
	}
	reader := d.index.NewReader()
	defer reader.Close()
	candidateCount := 0
	for number := 1; number < keyCount; number++ {
		_, result := reader.Get(fmt.Appendf(nil, "%05d/%02d", number, number%tableCount))
		require.Equal(t, Found, result)
		reader.Get(fmt.Appendf(nil, "%05d", number))
		candidateCount += len(reader.candidates)
	}
	require.Less(t, candidateCount, 8*keyCount, "only the six tables below level 0 have no summary")
}

func TestDamagedBlockIsLeftToPebble(t *testing.T) {
	d := newTestDatabase(t, 1, 32<<20)
	d.ingestChanges(false)
	reader := d.index.NewReader()
	file, err := d.options.FS.OpenReadWrite(reader.version.runs[0][0].file.source.Path(), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 20)
	require.NoError(t, errors.Join(err, file.Close()))
	_, result := reader.Get(reader.version.runs[0][0].start)
	require.Equal(t, Unknown, result)
	require.Equal(t, Unknown, reader.NewIterator(nil, Extent{}).SeekGE(nil))
}

func TestTableWithOnlyRangeDeletions(t *testing.T) {
	d := newTestDatabase(t, 1, 32<<20)
	for range 10 {
		d.ingestChanges(false)
	}
	d.ingestTable(func(writer *sstable.Writer) {
		d.deleteRange(writer, "a\x00", "aa")
		d.deleteRange(writer, "al", "a\xff")
	})
	require.Positive(t, d.checkLookups(d.index.NewReader())[Found])
}

func TestEstimatedEndFollowsTheExtent(t *testing.T) {
	d := newTestDatabase(t, 1, 32<<20)
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "key%05d", number) }
	d.ingestTable(func(writer *sstable.Writer) {
		for number := range 1000 {
			require.NoError(t, writer.Set(formatKey(number), make([]byte, 20)))
		}
	})
	reader := d.index.NewReader()
	extent := Extent{RecordCount: 50, ByteCount: 1 << 20}
	defer reader.Close()
	require.Empty(t, reader.EstimateEnd(nil, formatKey(0), extent), "an estimate must not load a table")
	reader.Get(formatKey(0))
	for number := range 900 {
		estimate := string(reader.EstimateEnd(nil, formatKey(number), extent))
		require.True(t, string(formatKey(number+50)) <= estimate && estimate < string(formatKey(number+65)),
			"key %d: estimate %q", number, estimate)
	}
	require.Empty(t, reader.EstimateEnd(nil, formatKey(960), extent))
}

func TestSelectedBucketsIncludeTheStoredOne(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, 1, 32<<20)
	buckets := []int64{10, 20, 30, 40}
	formatKey := func(userKey string, bucket int64, digest []byte) []byte {
		key := append([]byte("i"+userKey+"\x00"), layout.BucketTerminator)
		return append(binary.BigEndian.AppendUint64(key, uint64(bucket)), digest...)
	}
	type record struct {
		userKey string
		bucket  int64
		digest  []byte
	}
	var records []record
	for range 12 {
		var keys [][]byte
		for range 100 {
			digest := binary.BigEndian.AppendUint64(nil, d.random.Uint64()>>d.random.IntN(64))
			digest = binary.BigEndian.AppendUint32(digest, d.random.Uint32())
			userKey := []string{"busy", "busy", "other", fmt.Sprint("rare", d.random.IntN(1000))}[d.random.IntN(4)]
			added := record{userKey, buckets[d.random.IntN(len(buckets))], digest}
			records = append(records, added)
			keys = append(keys, formatKey(added.userKey, added.bucket, digest))
		}
		slices.SortFunc(keys, bytes.Compare)
		for tableKeys := range slices.Chunk(keys, 7) {
			d.ingestTable(func(writer *sstable.Writer) {
				for _, key := range tableKeys {
					require.NoError(t, writer.Set(key, nil))
				}
			})
		}
		reader := d.index.NewReader()
		selectedCount := 0
		for index, r := range records {
			if index%2 == 0 { // Every other screening is for buckets that have since changed.
				reader.Screen([][]byte{formatKey(r.userKey, 0, r.digest)}, buckets[:len(buckets)-index%4])
			}
			require.Contains(t, reader.SelectBuckets(nil, formatKey(r.userKey, 0, r.digest), buckets), r.bucket)
			// A false positive of one of the 12 tables selects every bucket of a key with few records.
			selectedCount += min(len(reader.SelectBuckets(nil, formatKey(r.userKey+"s", 0, r.digest), buckets)), 1)
		}
		require.Less(t, selectedCount, len(records)/10)
		reader.Close()
	}
}
