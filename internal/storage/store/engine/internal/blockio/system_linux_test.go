//go:build amd64 || arm64

package blockio

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openDirect returns a file that is read directly.
func (d *testDisk) openDirect() *File {
	file := d.openFile()
	d.t.Cleanup(func() { require.NoError(d.t, file.Close()) })
	result := file.readCached(make([]byte, 1), 0)
	file.missScore.Store(maxMissScore)
	q := acquireQueue()
	if q == nil || result == cacheUnsupported || !file.selectDirect(0) {
		d.t.Skip("the file system or the kernel has no direct reads")
	}
	q.release()
	return file
}

func TestDirectReadsNeedNoOrdinaryOne(t *testing.T) {
	d := newTestDisk(t)
	file := d.openDirect()
	var batch Batch
	for _, offset := range []int64{0, 511, 4096, testFileSize - 3000} {
		require.False(t, batch.Read(file, make([]byte, 3000), offset))
	}
	batch.growBuffer()
	readDirectly(batch.reads, batch.buffer)
	for index, queued := range batch.reads {
		data, isFromDisk := batch.GetResult(index)
		require.Equal(t, d.contents[queued.offset:][:3000], data)
		require.True(t, isFromDisk)
	}
	batch.Wait()
	require.EqualValues(t, batch.Len(), d.diskReadCount.Load())
}

func TestFileReturnsToThePageCacheOnceThatHasIt(t *testing.T) {
	d := newTestDisk(t)
	file := d.openDirect()
	var batch Batch
	buffer := make([]byte, 100)
	for !batch.Read(file, buffer, 0) {
		require.Less(t, d.diskReadCount.Load(), int64(4*probeInterval))
		batch.Wait()
		batch.Reset()
	}
	require.False(t, file.selectDirect(0))
}

func TestRefusedDirectReadsAreRepeatedThroughThePageCache(t *testing.T) {
	d := newTestDisk(t)
	file := d.openDirect()
	require.NoError(t, unix.Close(file.direct.descriptor))
	var err error
	file.direct.descriptor, err = unix.Open(d.path, unix.O_WRONLY, 0)
	require.NoError(t, err)
	d.checkBatch(&Batch{}, rand.New(rand.NewPCG(1, 0)), []*File{file}, func() {})
}
