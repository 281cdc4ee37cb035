package wal

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyALogThatIsUsedButQuietFillsSpares(t *testing.T) {
	options := newOptions(vfs.Default)
	options.Directory = t.TempDir()
	options.SegmentBytes = 8 << 20
	log, err := Open(options)
	require.NoError(t, err)
	var expected contents
	writeAndFill := func(size, count int) (freeCount int) {
		for range count {
			batch := Batch{Entries: []Entry{{Index: expected.getLastIndex() + 1, Term: 1, Data: make([]byte, size)}}}
			require.NoError(t, log.Write(batch))
			expected = expected.applyBatch(batch)
			if log.NeedsSpare() {
				require.NoError(t, log.FillSpare())
			}
		}
		names, err := filepath.Glob(filepath.Join(options.Directory, "*"+freeSuffix))
		require.NoError(t, err)
		return len(names)
	}
	require.Zero(t, writeAndFill(100, 5), "the log is hardly used")
	require.Zero(t, writeAndFill(maxQuietBytes, 1), "the log is busy")
	require.Equal(t, spareSegmentCount, writeAndFill(100, 20))
	require.Equal(t, options.SegmentBytes, log.segments[len(log.segments)-1].fileSize, "the log overwrites a spare")
	require.Equal(t, spareSegmentCount-1, writeAndFill(maxQuietBytes, 9))

	writeAndFill(100, 1) // This leaves a part of a spare.
	require.NoError(t, log.Close())
	require.NoError(t, log.FillSpare())
	log, err = Open(options)
	require.NoError(t, err)
	writeAndFill(maxQuietBytes, 20)
	require.True(t, expected.equals(readContents(t, log)))
	require.NoError(t, log.Close())
}
