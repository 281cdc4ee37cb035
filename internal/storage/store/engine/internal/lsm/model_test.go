package lsm

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var modelSeedCount = flag.Int("seeds", suite.Select(4, 40), "the number of seeds of TestTablesMatchMapAndPebble")

const testDirectory = "db"

var allKeys = keyspace.Span{Start: []byte{0}, End: bytes.Repeat([]byte{0xff}, 10)}

// contents is the value of each key. In a list of changes, an empty value deletes its key.
type contents map[string]string

// model runs random changes, with errors and power losses, and compares the tables with a map. At times it leaves the
// directory to Pebble, as a rollback does. Pebble compacts in the background, so a seed does not fix the run.
type model struct {
	t        *testing.T
	random   *rand.Rand
	disk     *vfs.MemFS
	db       *DB
	expected contents
	tiers    []*Tier
	// The write at which writesUntilFault reaches 0 fails, or is preceded by a copy of the disk to crashedDisk.
	writesUntilFault int
	isFaultCrash     bool
	crashedDisk      *vfs.MemFS
	// hasFailedRemoval is set if a file may remain until the next start.
	hasFailedRemoval bool
	// mayTransfer is set once Pebble no longer opens the directory.
	mayTransfer bool
	eventCounts map[string]int
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{
		t:           t,
		random:      rand.New(rand.NewPCG(seed, 0)),
		disk:        vfs.NewCrashableMem(),
		expected:    contents{},
		eventCounts: map[string]int{},
	}
	m.open()
	return m
}

func (m *model) open() {
	var err error
	m.writesUntilFault = 0
	m.hasFailedRemoval = false
	m.tiers = nil
	m.db, err = Open(errorfs.Wrap(m.disk, errorfs.InjectorFunc(m.injectFault)), testDirectory)
	require.NoError(m.t, err)
}

func (m *model) injectFault(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	m.writesUntilFault--
	switch {
	case m.writesUntilFault != 0:
	case m.isFaultCrash:
		m.crashedDisk = m.cloneCrashed()
	default:
		m.hasFailedRemoval = m.hasFailedRemoval || operation.Kind == errorfs.OpRemove
		return syscall.ENOSPC
	}
	return nil
}

func (m *model) cloneCrashed() *vfs.MemFS {
	random := rand.New(rand.NewPCG(m.random.Uint64(), 0))
	return m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * m.random.IntN(3), RNG: random})
}

// generateKey returns keys that are prefixes of each other, and that end in zeros.
func (m *model) generateKey() string {
	parts := []string{"\x00", "a", "b", "\xff", "long-common-part"}
	var key strings.Builder
	for range 1 + m.random.IntN(4) {
		key.WriteString(parts[m.random.IntN(len(parts))])
	}
	return key.String()
}

func (m *model) generateSpan() keyspace.Span {
	a := m.generateKey()
	b := m.generateKey()
	if m.random.IntN(2) == 0 {
		b = a[:len(a)/2] + b
	}
	return keyspace.Span{Start: []byte(min(a, b)), End: []byte(max(a, b) + "\x00")}
}

func (m *model) generateChanges() contents {
	span := m.generateSpan()
	changes := contents{string(span.Start): "first"}
	for range m.random.IntN(400) {
		if key := m.generateKey(); span.Contains([]byte(key)) {
			changes[key] = strings.Repeat(fmt.Sprint(m.random.Uint32()), m.random.IntN(4))
		}
	}
	return changes
}

func (c contents) apply(deletedSpans []keyspace.Span, changes contents) contents {
	next := maps.Clone(c)
	for _, span := range deletedSpans {
		maps.DeleteFunc(next, func(key, _ string) bool { return span.Contains([]byte(key)) })
	}
	maps.Copy(next, changes)
	maps.DeleteFunc(next, func(_, value string) bool { return value == "" })
	return next
}

// writeFile writes the changes of keys, and deletedSpans as range deletions.
func (m *model) writeFile(path string, keys []string, changes contents, deletedSpans []keyspace.Span) (size int64) {
	file, err := m.disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(m.t, err)
	if len(deletedSpans) == 0 && len(keys) > 0 && len(keys)%4 != 0 { // Pebble has written the others.
		return m.writeOwnFile(file, keys, changes)
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev4, Compression: sstable.NoCompression, BlockSize: 128, IndexBlockSize: 128,
	})
	for _, span := range deletedSpans {
		require.NoError(m.t, writer.DeleteRange(span.Start, span.End))
	}
	for _, key := range keys {
		if changes[key] == "" {
			require.NoError(m.t, writer.Delete([]byte(key)))
		} else {
			require.NoError(m.t, writer.Set([]byte(key), []byte(changes[key])))
		}
	}
	require.NoError(m.t, writer.Close())
	info, err := m.disk.Stat(path)
	require.NoError(m.t, err)
	return info.Size()
}

func (m *model) writeOwnFile(file vfs.File, keys []string, changes contents) (size int64) {
	var writer FileWriter
	writer.Reset(file, 128, 128)
	for _, key := range keys {
		if changes[key] == "" {
			writer.Delete([]byte(key))
		} else {
			writer.Set([]byte(key), []byte(changes[key]), 0)
		}
	}
	writer.EndData()
	size, err := writer.Finish(NamedBlock{Name: "unknown", Contents: []byte("contents")})
	require.NoError(m.t, errors.Join(err, file.Sync(), file.Close()))
	return size
}

func (m *model) writeTables(changes contents) (tables []*Table) {
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(changes)), 10+m.random.IntN(100)) {
		file := m.db.NewFile()
		span := keyspace.Span{Start: []byte(keys[0]), End: []byte(keys[len(keys)-1] + "\x00")}
		tables = append(tables, NewTable(file, m.writeFile(file.Path(), keys, changes, nil), span))
	}
	return tables
}

func readContents(t *testing.T, iterator *Iterator) contents {
	actual := contents{}
	var previous string
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		require.Less(t, previous, string(iterator.Key()))
		previous = string(iterator.Key())
		actual[previous] = string(iterator.Value())
	}
	require.NoError(t, iterator.Close())
	return actual
}

func (m *model) readAll() contents {
	version := m.db.Acquire()
	defer version.Release()
	return readContents(m.t, version.NewIterator(allKeys))
}

// runChange runs change, which leads to next, and sometimes makes one of its writes fail or lose the power.
func (m *model) runChange(next contents, change func() error) (hasSucceeded bool) {
	m.crashedDisk = nil
	if m.random.IntN(5) == 0 {
		m.writesUntilFault = 1 + m.random.IntN(12)
		m.isFaultCrash = m.random.IntN(2) == 0
		if m.random.IntN(2) == 0 {
			m.db.Close() // The change starts a manifest.
		}
	}
	err := change()
	for m.db.RemoveObsoleteFile() {
	}
	m.writesUntilFault = 0
	if err != nil {
		require.ErrorIs(m.t, err, syscall.ENOSPC)
		m.eventCounts["error"]++
		if m.random.IntN(2) == 0 {
			m.crashedDisk = m.cloneCrashed()
		}
	}
	if m.crashedDisk != nil {
		m.eventCounts["crash"]++
		m.disk = m.crashedDisk
		m.open()
		if maps.Equal(m.readAll(), next) {
			m.expected = next
		}
		return false
	}
	if err == nil {
		m.expected = next
	}
	return err == nil
}

// ingestChanges also deletes a span in one of deletionInterval calls.
func (m *model) ingestChanges(deletionInterval int) {
	changes := m.generateChanges()
	var deletedSpans []keyspace.Span
	if m.random.IntN(deletionInterval) == 0 {
		deletedSpans = append(deletedSpans, m.generateSpan())
	}
	tables := m.writeTables(changes)
	m.runChange(m.expected.apply(deletedSpans, changes), func() error { return m.db.Ingest(tables, deletedSpans) })
}

// runMerge replaces a prefix of merge, and returns its end, or nil if it has not.
func (m *model) runMerge(merge *Merge) (end []byte) {
	end = merge.Span.End
	output := contents{}
	pairs := merge.NewIterator()
	for isValid := pairs.First(); isValid; isValid = pairs.Next() {
		if len(output) > 0 && m.random.IntN(100) == 0 {
			end = bytes.Clone(pairs.Key())
			break
		}
		if !pairs.IsDeletion() || !merge.IsBottom {
			output[string(pairs.Key())] = string(pairs.Value())
		}
	}
	needsOlderTables := pairs.HasRangeDeletions() && !merge.IsBottom
	require.NoError(m.t, pairs.Close())
	if needsOlderTables {
		m.eventCounts["range deletion"]++
		return m.runMerge(merge.version.NewMerge(merge.Span))
	}
	if db := m.db; m.random.IntN(3) == 0 {
		m.ingestChanges(3)
		if m.db != db {
			return nil
		}
	}
	tables := m.writeTables(output)
	isSuperseded := false
	hasSucceeded := m.runChange(m.expected, func() error {
		err := m.db.Replace(merge, end, tables)
		isSuperseded = errors.Is(err, ErrSuperseded)
		if isSuperseded {
			m.eventCounts["superseded"]++
			return nil
		}
		return err
	})
	if !hasSucceeded || isSuperseded {
		return nil
	}
	return end
}

func (m *model) mergeSpan() {
	version := m.db.Acquire()
	defer version.Release()
	m.runMerge(version.NewMerge(m.generateSpan()))
}

func (m *model) mergeTier() {
	version := m.db.Acquire()
	defer version.Release()
	// Tables cross the bound between these spans, as those of earlier releases cross that of a namespace.
	spans := []keyspace.Span{{Start: allKeys.Start, End: []byte("b")}, {Start: []byte("b"), End: allKeys.End}}
	options := TierOptions{Span: spans[m.random.IntN(len(spans))], MinFanIn: 2 + 2*m.random.Float64(), MaxSize: 1 << 30}
	options.IsExempt = func(t *Table) bool { return t.Number%5 == 0 }
	if tier := version.SelectTier(options, m.tiers); tier != nil {
		m.tiers = append(m.tiers, tier)
	}
	if len(m.tiers) == 0 {
		return
	}
	tier := m.tiers[len(m.tiers)-1]
	merge := version.NewTierMerge(tier, m.random.Int64N(8<<10))
	if merge == nil {
		m.tiers = m.tiers[:len(m.tiers)-1]
	} else if end := m.runMerge(merge); end != nil {
		m.eventCounts[fmt.Sprint("tier to the bottom: ", merge.IsBottom)]++
		tier.Remaining.Start = end
	}
}

func (m *model) sinkTables() {
	m.runChange(m.expected, func() error {
		_, err := m.db.SinkTables()
		return err
	})
}

func (m *model) checkReads() {
	version := m.db.Acquire()
	defer version.Release()
	span := m.generateSpan()
	expected := m.expected.apply([]keyspace.Span{{End: span.Start}, {Start: span.End}}, nil)
	require.Equal(m.t, expected, readContents(m.t, version.NewIterator(span)))
	iterator := version.NewIterator(allKeys)
	for range 20 {
		key := m.generateKey()
		require.Equal(m.t, m.expected[key] != "", iterator.Find([]byte(key)), "key %q", key)
		require.True(m.t, !iterator.Valid() || string(iterator.Value()) == m.expected[key], "key %q", key)
	}
	require.NoError(m.t, iterator.Close())
}

func (m *model) openPebble(directory string) *pebble.DB {
	options := &pebble.Options{
		FS: m.disk, FormatMajorVersion: pebble.FormatFlushableIngestExcises, DisableWAL: true, CacheSize: 1 << 20,
		DisableAutomaticCompactions: m.random.IntN(2) == 0, L0StopWritesThreshold: 1000, MemTableSize: 64 << 10,
		DebugCheck: pebble.DebugCheckLevels, Logger: quietLogger{pebble.DefaultLogger},
	}
	options.TargetFileSizes[0] = 2 << 10
	options.Levels[0] = pebble.LevelOptions{
		BlockSize: 128, IndexBlockSize: 128,
		Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	db, err := pebble.Open(directory, options)
	require.NoError(m.t, err)
	return db
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (m *model) checkPebble(db *pebble.DB) {
	iterator, err := db.NewIter(nil)
	require.NoError(m.t, err)
	actual := contents{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		actual[string(iterator.Key())] = string(iterator.Value())
	}
	require.NoError(m.t, iterator.Close())
	require.Equal(m.t, m.expected, actual)
}

// flushChanges adds tables with many sequence numbers to level 0, as a compaction within that level does.
func (m *model) flushChanges(db *pebble.DB) {
	changes := m.generateChanges()
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if changes[key] == "" {
			require.NoError(m.t, db.Delete([]byte(key), pebble.NoSync))
		} else {
			require.NoError(m.t, db.Set([]byte(key), []byte(changes[key]), pebble.NoSync))
		}
	}
	require.NoError(m.t, db.Flush())
	m.expected = m.expected.apply(nil, changes)
}

// rollBack lets Pebble read and change the directory in all the ways of release 0.2.0.
func (m *model) rollBack() {
	m.db.Close()
	db := m.openPebble(testDirectory)
	m.checkPebble(db)
	snapshot := db.NewSnapshot() // Compactions then keep several versions of a key.
	for range m.random.IntN(8) {
		span := m.generateSpan()
		switch m.random.IntN(7) {
		case 0:
			require.NoError(m.t, db.Compact(m.t.Context(), span.Start, span.End, false))
		case 1:
			require.NoError(m.t, db.Excise(m.t.Context(), pebble.KeyRange{Start: span.Start, End: span.End}))
			m.expected = m.expected.apply([]keyspace.Span{span}, nil)
		case 2:
			m.flushChanges(db)
		default:
			changes := m.generateChanges()
			deletedSpans := []keyspace.Span{span}[:m.random.IntN(2)]
			m.writeFile("staged.sst", slices.Sorted(maps.Keys(changes)), changes, deletedSpans)
			require.NoError(m.t, db.Ingest(m.t.Context(), []string{"staged.sst"}))
			m.expected = m.expected.apply(deletedSpans, changes)
		}
	}
	m.checkPebble(db)
	require.NoError(m.t, errors.Join(snapshot.Close(), db.Close()))
	m.open()
}

func (m *model) checkLink() {
	directory := fmt.Sprint("copy", m.random.Uint64())
	version := m.db.Acquire()
	require.NoError(m.t, version.Link(m.disk, directory))
	version.Release()
	loaded, err := Load(m.disk, directory)
	require.NoError(m.t, err)
	require.Equal(m.t, m.expected, readContents(m.t, loaded.NewIterator(allKeys)))
	db := m.openPebble(directory)
	m.checkPebble(db)
	require.NoError(m.t, errors.Join(db.Close(), m.disk.RemoveAll(directory)))
}

// transferTables installs a copy of the tables in their place, while tiers are unfinished.
func (m *model) transferTables() {
	version := m.db.Acquire()
	export := version.NewExport()
	version.Release()
	imported, err := m.db.NewImport(export.Layout, allKeys)
	require.NoError(m.t, err)
	for _, file := range imported.Files {
		var marker [1]byte
		_, err := io.ReadFull(export, marker[:])
		require.NoError(m.t, err)
		require.EqualValues(m.t, FileIncluded, marker[0])
		output, err := m.disk.Create(file.Path(), vfs.WriteCategoryUnspecified)
		require.NoError(m.t, err)
		_, err = io.CopyN(output, export, file.Size)
		require.NoError(m.t, errors.Join(err, output.Sync(), output.Close()))
	}
	require.NoError(m.t, export.Close())
	require.Equal(m.t, m.expected, readContents(m.t, imported.NewIterator(allKeys)))
	m.runChange(m.expected, func() error { return m.db.Install(imported) })
}

func (m *model) runStep() {
	switch choice := m.random.IntN(100); {
	case choice < 35:
		m.ingestChanges(8)
	case choice < 80:
		m.mergeTier()
	case choice < 86:
		m.mergeSpan()
	case choice < 91:
		m.sinkTables()
	case m.mayTransfer && (choice < 93 || choice >= 96):
		m.transferTables()
	case choice < 93:
		m.checkLink()
	case choice < 96:
		m.disk = m.cloneCrashed()
		m.open()
	default:
		m.rollBack()
	}
	require.Equal(m.t, m.expected, m.readAll())
	m.checkReads()
}

// requireNoLeak requires that the directory has exactly the tables of the current version.
func (m *model) requireNoLeak() {
	m.db.Close()
	if m.hasFailedRemoval {
		m.open()
	}
	require.NoError(m.t, m.db.Ingest(nil, nil))
	for m.db.RemoveObsoleteFile() {
	}
	names, err := m.disk.List(testDirectory)
	require.NoError(m.t, err)
	count, size := m.db.current.MeasureFiles()
	require.Len(m.t, slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }), count)
	require.Equal(m.t, size, m.db.GetDiskBytes())
}

func TestTablesMatchMapAndPebble(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	totalCounts := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for seed := range uint64(*modelSeedCount) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				m := newModel(t, seed)
				for range 300 {
					m.runStep()
				}
				m.rollBack()
				m.mayTransfer = true
				for range 150 {
					m.runStep()
				}
				m.requireNoLeak()
				mutex.Lock()
				defer mutex.Unlock()
				for event, count := range m.eventCounts {
					totalCounts[event] += count
				}
			})
		}
	})
	t.Log(totalCounts)
	require.Len(t, totalCounts, 6, "some event has never occurred: %v", totalCounts)
}
