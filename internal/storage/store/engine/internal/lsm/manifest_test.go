package lsm

import (
	"bytes"
	"io"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func overwriteFile(t *testing.T, disk vfs.FS, path string, data []byte) {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(data))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestDamageBeforeTheLastEditOfTheManifestRemovesNoTable(t *testing.T) {
	m := newModel(t, 0)
	var lastEditOffset int
	for index := range 4 {
		lastEditOffset = int(m.db.manifest.records.Size())
		require.NoError(t, m.db.Ingest(m.writeTables(contents{strconv.Itoa(index): "value"}), nil))
	}
	path := m.disk.PathJoin(testDirectory, m.db.manifest.name)
	m.db.Close()
	file, err := m.disk.Open(path)
	require.NoError(t, err)
	intact, err := io.ReadAll(file)
	require.NoError(t, err)
	names, err := m.disk.List(testDirectory)
	require.NoError(t, err)

	for offset := range lastEditOffset {
		for _, value := range []byte{intact[offset] ^ 1, intact[offset] ^ 0x80, ^intact[offset]} {
			damaged := bytes.Clone(intact)
			damaged[offset] = value
			overwriteFile(t, m.disk, path, damaged)
			_, err := Open(m.disk, testDirectory)
			require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
		}
	}
	remaining, err := m.disk.List(testDirectory)
	require.NoError(t, err)
	require.ElementsMatch(t, names, remaining)
}

// A power loss may keep any blocks of the last record, whose first chunk may follow the padding of a block.
func TestChunksOfTheLastRecordAreNoLaterRecord(t *testing.T) {
	for paddingSize := range 2 * chunkHeaderSize {
		var buffer bytes.Buffer
		records := record.NewWriter(&buffer)
		end, err := records.WriteRecord(make([]byte, recordBlockSize-chunkHeaderSize-paddingSize))
		require.NoError(t, err)
		_, err = records.WriteRecord(bytes.Repeat([]byte("edit"), recordBlockSize))
		require.NoError(t, err)
		require.False(t, hasLaterRecord(buffer.Bytes(), int(end)), "padding of %d bytes", paddingSize)
		require.True(t, hasLaterRecord(buffer.Bytes(), 0), "padding of %d bytes", paddingSize)
	}
}
