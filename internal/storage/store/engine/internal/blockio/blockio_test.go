package blockio

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// testFileSize is no multiple of an alignment.
const testFileSize = 1<<20 + 77

// testDisk has one file of random contents.
type testDisk struct {
	*Disk
	t               *testing.T
	path            string
	contents        []byte
	descriptorLimit int
	diskReadCount   atomic.Int64
}

func newTestDisk(t *testing.T) *testDisk {
	d := &testDisk{t: t, path: filepath.Join(t.TempDir(), "table"), descriptorLimit: 100}
	d.Disk = NewDisk(Config{
		GetTime:            func() time.Duration { return 0 },
		GetDescriptorLimit: func() int { return d.descriptorLimit },
	})
	d.contents = make([]byte, testFileSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(d.contents) // It never fails.
	require.NoError(t, os.WriteFile(d.path, d.contents, 0o600))
	t.Cleanup(func() { require.Zero(t, d.descriptorCount.Load()) })
	return d
}

func (d *testDisk) openFile() *File {
	file, err := vfs.Default.Open(d.path, vfs.RandomReadsOption)
	require.NoError(d.t, err)
	return d.NewFile(file, func(int64, int) { d.diskReadCount.Add(1) })
}

// checkBatch reads random extents of files, some of which pass the end. It calls beforeWait once they are queued.
func (d *testDisk) checkBatch(batch *Batch, random *rand.Rand, files []*File, beforeWait func()) {
	var expected [][]byte
	for range 1 + random.IntN(MaxBatchCount) {
		buffer := make([]byte, 1+random.IntN(1<<random.IntN(15)))
		offset := random.IntN(testFileSize)
		if random.IntN(10) == 0 {
			offset = testFileSize - len(buffer) + random.IntN(2)
		}
		var data []byte
		if offset+len(buffer) <= testFileSize {
			data = d.contents[offset : offset+len(buffer)]
		}
		if batch.Read(files[random.IntN(len(files))], buffer, int64(offset)) {
			assert.Equal(d.t, data, buffer)
		} else {
			expected = append(expected, data)
		}
	}
	beforeWait()
	batch.Wait()
	for index := range expected {
		actual, _ := batch.GetResult(index)
		assert.Equal(d.t, expected[index], actual)
	}
	batch.Reset()
}

func TestAllPathsReturnTheContentsOfFilesThatAreClosedMeanwhile(t *testing.T) {
	d := newTestDisk(t)
	d.descriptorLimit = 3
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			var batch Batch
			for range 30 {
				files := []*File{d.openFile(), d.openFile(), d.openFile(), d.NewFile(vfs.NewMemFile(d.contents), nil)}
				files[0].missScore.Store(maxMissScore)
				files[1].isPortable.Store(true)
				d.checkBatch(&batch, random, files, func() {
					for _, file := range files {
						assert.NoError(t, file.Close())
					}
				})
			}
		})
	}
	readers.Wait()
}

func TestMaxReadRateFollowsDeepQueuesOnly(t *testing.T) {
	var now time.Duration
	disk := NewDisk(Config{GetTime: func() time.Duration { return now }})
	runBatches := func(batchCount, depth int, duration time.Duration) {
		for range batchCount {
			disk.changeDepth(depth)
			now += duration
			disk.changeDepth(-depth)
			now += time.Second
		}
	}
	runBatches(10_000, 2, time.Millisecond)
	require.EqualValues(t, initialReadRate, disk.GetMaxReadRate())
	runBatches(400, 60, 20*time.Millisecond)
	require.InEpsilon(t, 3000, disk.GetMaxReadRate(), 0.1)
	runBatches(1, 60, time.Minute)
	runBatches(8, 60, 20*time.Millisecond)
	require.Greater(t, disk.GetMaxReadRate(), 2500.0, "after one stall")
	runBatches(400, 100, time.Millisecond/2)
	require.InEpsilon(t, 200_000, disk.GetMaxReadRate(), 0.1)
}
