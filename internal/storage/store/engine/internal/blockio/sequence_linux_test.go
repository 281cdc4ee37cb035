package blockio

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Every other extent is announced, some wrongly. With failsDirectly, each direct write fails.
func TestSequenceReadsWhatAnAppenderHasWritten(t *testing.T) {
	for _, failsDirectly := range []bool{false, true} {
		random := rand.New(rand.NewPCG(1, 2))
		contents := make([]byte, 3*appendSize+1234)
		_, _ = rand.NewChaCha8([32]byte{}).Read(contents) // It never fails.
		path := filepath.Join(t.TempDir(), "table")
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		appender := NewAppender(file)
		if appender == nil {
			t.Skip("the file system has no direct writes")
		}
		if failsDirectly {
			appender.direct.close()
			appender.direct = openDirectFile(file.Fd())
		}
		for piece := range slices.Chunk(contents, 5001) {
			_, err := appender.Write(piece)
			require.NoError(t, err)
		}
		require.NoError(t, appender.Close())
		require.NoError(t, file.Sync())

		var sequence Sequence
		sequence.Open(file)
		for offset := 0; offset < len(contents); {
			size := min(1+random.IntN(MaxExtentSize), len(contents)-offset)
			if random.IntN(2) == 0 {
				sequence.StartRead(int64(offset), size+random.IntN(2))
			}
			data := sequence.Read(int64(offset), size)
			sequence.StartRead(0, MaxExtentSize)
			require.True(t, slices.Equal(contents[offset:][:size], data), "%d bytes at %d", size, offset)
			offset += size
		}
		require.Nil(t, sequence.Read(int64(len(contents)-1), 2))
		require.Nil(t, sequence.Read(0, MaxExtentSize+1))
		sequence.Close()
		require.NoError(t, file.Close())
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, slices.Equal(contents, stored))
	}
}
