package backup

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func drawRecord(t *rapid.T) wire.Record {
	text := rapid.Map(rapid.OneOf(
		rapid.String(), rapid.StringOf(rapid.SampledFrom([]rune("\ufeff\r\n \\\"\x00\u2028\ufffdx"))),
	), func(text string) []byte { return []byte(text) })
	contents := rapid.OneOf(text, rapid.SliceOf(rapid.Byte()))
	return wire.Record{
		Key:   append([]byte{}, contents.Draw(t, "key")...),
		Value: append([]byte{}, contents.Draw(t, "value")...),
		ExpiresAt: rapid.OneOf(
			rapid.Just[int64](0), rapid.Int64Range(1, maxTextExpiryMs+1), rapid.Int64Range(maxTextExpiryMs, 1<<53),
		).Draw(t, "expiry"),
	}
}

func TestImportReadsWhatExportWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfDistinct(rapid.Custom(drawRecord), func(record wire.Record) string {
			return string(record.Key)
		}).Draw(t, "records")
		var lines []byte
		for _, record := range expected {
			lines = appendLine(lines, record)
		}
		text := rapid.SampledFrom([]string{"", byteOrderMark}).Draw(t, "start") + string(lines)
		text = strings.ReplaceAll(text, "\n", rapid.SampledFrom([]string{"\n", "\r\n", " \n\n"}).Draw(t, "newline"))
		if rapid.Bool().Draw(t, "lacks the final newline") {
			text = strings.TrimRight(text, "\r\n")
		}
		records, err := parseFile(text)
		require.NoError(t, err)
		slices.SortFunc(expected, func(a, b wire.Record) int { return bytes.Compare(a.Key, b.Key) })
		require.Equal(t, append([]wire.Record(nil), expected...), records)
	})
}

func TestLargestRecordFitsInALine(t *testing.T) {
	expected := wire.Record{Key: make([]byte, wire.MaxKeySize), Value: make([]byte, wire.MaxValueSize), ExpiresAt: 1}
	records, err := parseFile("\n" + string(appendLine(nil, expected)))
	require.NoError(t, err)
	require.True(t, slices.EqualFunc([]wire.Record{expected}, records, func(a, b wire.Record) bool {
		return bytes.Equal(a.Append(nil), b.Append(nil))
	}))
}

func TestSortedRunsMatchAMap(t *testing.T) {
	const lineCount, skippedLineCount = 60_000, 1000
	random := rand.New(rand.NewPCG(1, 1))
	var lines []byte
	valuesByKey := map[string][]string{}
	for lineNumber := 1; lineNumber <= lineCount; lineNumber++ {
		key := fmt.Sprint("shared/", strings.Repeat("\x00", random.IntN(2)*9), random.IntN(1<<random.IntN(20)))
		value := fmt.Sprintf("%*d", random.IntN(100), lineNumber)
		lines = appendLine(lines, wire.Record{Key: []byte(key), Value: []byte(value)})
		if lineNumber > skippedLineCount {
			valuesByKey[key] = append(valuesByKey[key], value)
		}
	}
	for _, runBytes := range []int{1, math.MaxInt} {
		directory := t.TempDir()
		sorter, err := sortText(directory, string(lines), runBytes)
		require.NoError(t, err)
		t.Cleanup(sorter.close)
		require.Equal(t, runBytes == 1, sorter.file != nil)
		require.Equal(t, computeHash(lines), sorter.hash)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
		for _, keepsFirst := range []bool{false, true} {
			var keys []string
			selection := batchSelection{skippedLineCount: skippedLineCount, keepsFirst: keepsFirst, maxBytes: 10_000}
			for _, span := range []keyspace.Span{{End: []byte("shared/0")}, {Start: []byte("shared/0")}} {
				records, err := listRecords(sorter, span, selection)
				require.NoError(t, err)
				for _, record := range records {
					keys = append(keys, string(record.Key))
					values := valuesByKey[string(record.Key)]
					require.Equal(t, values[map[bool]int{false: len(values) - 1}[keepsFirst]], string(record.Value))
				}
			}
			require.Equal(t, slices.Sorted(maps.Keys(valuesByKey)), keys)
		}
	}

	_, err := parseFile(string(lines) + "invalid\n" + strings.Repeat("invalid\n", 1<<20))
	require.ErrorContains(t, err, fmt.Sprintf("data.jsonl:%d: ", lineCount+1))
	_, err = sortText(filepath.Join(t.TempDir(), "absent"), string(lines), 1)
	require.ErrorContains(t, err, "the directory of the progress file")
}

func TestExportOfAnImportedExportIsEqual(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	path, expected := writeImportFile(t)
	var exports []string
	for groupCount := range 2 {
		cluster := startCluster(t, executable, groupCount+1)
		_, err := cluster.Import(t.Context(), path, ImportOptions{ProgressFile: path + ".progress"})
		require.NoError(t, err)
		require.Equal(t, expected, readAll(t, cluster))
		var output bytes.Buffer
		totals, err := cluster.Export(t.Context(), keyspace.Span{}, &output)
		require.NoError(t, err)
		require.EqualValues(t, len(expected), totals.KeyCount)
		require.NoError(t, os.WriteFile(path, output.Bytes(), 0o600))
		exports = append(exports, output.String())
	}
	require.Equal(t, exports[0], exports[1])
	require.Contains(t, exports[0], `{"key_hex": "ff", "value": "binary", "expires_at": "2100-01-01T00:00:00Z"}`)
}
