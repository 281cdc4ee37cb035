package blockio

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// BenchmarkColdReads reads random blocks of a file that is not in the page cache. It gives the roofline of lookups, if
// it is pinned to one core and TMPDIR is on the disk to measure.
func BenchmarkColdReads(b *testing.B) {
	const fileSize, blockSize = 512 << 20, 4096
	// readsPerRound keeps the hits in the page cache near 3%.
	const readsPerRound = 4096
	path := filepath.Join(b.TempDir(), "table")
	contents := make([]byte, fileSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents) // It never fails.
	require.NoError(b, os.WriteFile(path, contents, 0o600))
	host := platform.New()
	for _, variant := range []struct {
		name                   string
		workerCount, batchSize int
		descriptorLimit        int
		isPortable             bool
	}{
		{name: "serial", workerCount: 1, batchSize: 1},
		{name: "serial-direct", workerCount: 1, batchSize: 1, descriptorLimit: 1},
		{name: "threads", workerCount: 64, batchSize: 1},
		{name: "portable", workerCount: 2, batchSize: MaxBatchCount, isPortable: true},
		{name: "buffered", workerCount: 2, batchSize: MaxBatchCount},
		{name: "direct", workerCount: 2, batchSize: MaxBatchCount, descriptorLimit: 1},
	} {
		b.Run(variant.name, func(b *testing.B) {
			opened, err := vfs.Default.Open(path, vfs.RandomReadsOption)
			require.NoError(b, err)
			require.NoError(b, unix.Fdatasync(int(opened.Fd())))
			file := NewDisk(Config{
				GetTime:            host.Monotonic,
				GetDescriptorLimit: func() int { return variant.descriptorLimit },
				IsPortable:         variant.isPortable,
			}).NewFile(opened, func(int64, int) {})
			defer func() { require.NoError(b, file.Close()) }()
			batches := make([]Batch, variant.workerCount)
			startCPUTime := host.CPUTime()
			for b.Loop() {
				require.NoError(b, unix.Fadvise(int(opened.Fd()), 0, 0, unix.FADV_DONTNEED))
				var workers sync.WaitGroup
				for index := range batches {
					workers.Go(func() {
						batch := &batches[index]
						buffer := make([]byte, blockSize)
						for count := 1; count <= readsPerRound/len(batches); count++ {
							batch.Read(file, buffer, rand.Int64N(fileSize-blockSize))
							if count%variant.batchSize == 0 {
								batch.Wait()
								batch.Reset()
							}
						}
					})
				}
				workers.Wait()
			}
			readCount := float64(b.N * readsPerRound)
			b.ReportMetric(readCount/b.Elapsed().Seconds(), "reads/s")
			b.ReportMetric(float64(host.CPUTime()-startCPUTime)/float64(time.Microsecond)/readCount, "CPU-µs/read")
		})
	}
}
