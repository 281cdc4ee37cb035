package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// buildTables returns the files of records, by storage key.
func (r *testReplica) buildTables(records map[string]Record) [][]byte {
	builder := r.NewTableBuilder(0, func() float64 { return 1 })
	for _, key := range slices.Sorted(maps.Keys(records)) {
		builder.Add([]byte(key), new(records[key]))
	}
	files, err := builder.Finish()
	require.NoError(r.t, err)
	return files
}

// copyFiles is the step of an entry that copies files, and reports whether it has added any as a table.
func (r *testReplica) copyFiles(writer *Writer, files [][]byte, spans keyspace.Intervals) (hasAdded bool, err error) {
	var paths []string
	for index, contents := range files {
		path := fmt.Sprint("attachment", index)
		require.NoError(r.t, errors.Join(r.disk.RemoveAll(path), durable.WriteFile(r.disk, path, contents)))
		paths = append(paths, path)
	}
	tables, err := r.OpenTables(paths)
	if err != nil {
		return false, err
	}
	defer tables.Close()
	err = writer.CopyTables(tables, spans)
	return tables != nil && len(tables.added) > 0, err
}

// copyTables commits an entry that copies the files of a short span, within a few parts of it.
func (m *engineModel) copyTables() {
	m.setWriteError(nil)
	span := m.selectSpan()
	for range 2 {
		if other := span.Intersect(m.selectSpan()); !other.IsEmpty() {
			span = other
		}
	}
	spans := keyspace.Intervals{span}
	if m.random.IntN(3) == 0 {
		spans = keyspace.Intervals{}.Add(m.selectSpan()).Add(m.selectSpan())
	}
	copied := map[string]Record{}
	records := maps.Clone(m.getState().records)
	for range modelKeyCount {
		if key := m.selectKey(); span.Contains(key) {
			copied[string(key)] = m.newRecord()
		}
	}
	for key, record := range copied {
		if spans.Contains([]byte(key)) && !m.isLive([]byte(key), new(records[key]), m.now) {
			records[key] = record
		}
	}
	files := m.buildTables(copied)
	m.commitChanges(records, 1, []func(*Writer) error{func(writer *Writer) error {
		hasAdded, err := m.copyFiles(writer, files, spans)
		m.eventCounts[map[bool]string{true: "added table", false: "copied table"}[hasAdded]]++
		return err
	}})
	require.NoError(m.t, m.compareAllRecords())
}

func newNumberedRecords(count int) map[string]Record {
	records := map[string]Record{}
	for number := range count {
		key := newDataKey(fmt.Sprintf("%06d", number))
		records[string(key)] = Record{Present: true, Revision: 1, Value: bytes.Repeat(key, 20)}
	}
	return records
}

func TestTablesAreAddedWithoutACopyAndDivideEvenly(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	const recordCount = 50_000
	files := r.buildTables(newNumberedRecords(recordCount))
	require.Len(t, files, 1)
	r.commitEntry(testEntry{size: 1, apply: func(writer *Writer) error {
		hasAdded, err := r.copyFiles(writer, files, keyspace.Intervals{layout.RecordKeys})
		require.True(t, hasAdded)
		return err
	}})
	require.Less(t, r.GetStats().CacheBytes, uint64(len(files[0])/8))
	r.writeCheckpoint()
	r.crash()
	require.Zero(t, r.GetStats().CompactedBytes)
	cuts, err := r.DivideSpan(layout.Data.MapSpan(keyspace.Span{}), int64(len(files[0])*3/10))
	require.NoError(t, err)
	require.Len(t, cuts, 3)
	for index, cut := range cuts {
		var number int
		_, err := fmt.Sscanf(string(cut[1:])+"000000", "%6d", &number)
		require.NoError(t, err)
		require.InDelta(t, (index+1)*recordCount/4, number, recordCount/50)
	}
}
