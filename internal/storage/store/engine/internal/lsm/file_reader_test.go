package lsm

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// encodeTable returns an sstable with a filter, a range deletion and values of valueSizes.
func encodeTable(t *testing.T, blockSize int, valueSizes ...int) []byte {
	var output objstorage.MemObj
	writer := sstable.NewWriter(&output, sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev4, Compression: sstable.NoCompression,
		BlockSize: blockSize, IndexBlockSize: blockSize, FilterPolicy: bloom.FilterPolicy(10),
	})
	require.NoError(t, writer.DeleteRange([]byte("a"), []byte("b")))
	for index, size := range valueSizes {
		require.NoError(t, writer.Set(fmt.Appendf(nil, "key%06d", index), bytes.Repeat([]byte{byte(index)}, size)))
	}
	require.NoError(t, writer.Close())
	return output.Data()
}

func readFile(fs vfs.FS, path string, size int) ([]byte, error) {
	reader, err := OpenFileReader(fs, path, int64(size))
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	return io.ReadAll(reader)
}

func TestFileReaderCopiesFilesOfARealDisk(t *testing.T) {
	manySizes := make([]int, 20_000)
	for index := range manySizes {
		manySizes[index] = index % 500
	}
	for _, valueSizes := range [][]int{{1}, {10, 3 * extentSize, 10}, manySizes} {
		expected := encodeTable(t, 1024, valueSizes...)
		path := filepath.Join(t.TempDir(), "table.sst")
		require.NoError(t, os.WriteFile(path, expected, 0o600))
		actual, err := readFile(vfs.Default, path, len(expected))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "table of %d pairs", len(valueSizes))

		require.NoError(t, os.Truncate(path, int64(len(expected)/2)))
		_, err = readFile(vfs.Default, path, len(expected))
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestFileReaderReturnsNoDamagedBlock(t *testing.T) {
	intact := encodeTable(t, 64, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40, 40)
	for offset := range len(intact) - footerSize {
		fs := vfs.NewMem()
		file, err := fs.Create("table.sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 0x10
		_, err = file.Write(damaged)
		require.NoError(t, err)
		actual, err := readFile(fs, "table.sst", len(intact))
		require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
		require.LessOrEqual(t, len(actual), offset)
	}
}
