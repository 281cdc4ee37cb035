package engine

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// slowDisk is a file system whose reads advance its clock by readTime.
type slowDisk struct {
	vfs.FS
	platform.Platform
	now, readTime time.Duration
	// prefetchCounts holds the number of times that each file was read ahead.
	prefetchCounts map[string]int
}

func (d *slowDisk) Monotonic() time.Duration { return d.now }

func (d *slowDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return slowFile{file, d, name}, err
}

type slowFile struct {
	vfs.File
	disk *slowDisk
	name string
}

func (slowFile) Fd() uintptr { return 3 }

func (f slowFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.disk.now += f.disk.readTime
	return count, err
}

func (f slowFile) Prefetch(offset, _ int64) error {
	if offset == 0 {
		f.disk.prefetchCounts[f.name]++
	}
	return nil
}

func TestTableIsReadAheadOnlyWhileManyOfItsReadsWait(t *testing.T) {
	const tableSize, readCount = 4 << 20, 1000
	for name, test := range map[string]struct {
		readTime, readInterval time.Duration
		expectedCount          int
	}{
		"in the page cache": {5 * time.Microsecond, 0, 0},
		"rarely read":       {200 * time.Microsecond, time.Second, 0},
		"cold and hot":      {200 * time.Microsecond, 0, 1},
		"evicted again":     {200 * time.Microsecond, readAheadInterval / 800, 2},
	} {
		world := simworld.NewWorld(1)
		process := world.NewProcess("store", transport.RoleNode)
		disk := &slowDisk{FS: vfs.NewMem(), Platform: process, readTime: test.readTime}
		disk.prefetchCounts = map[string]int{}
		file, err := disk.Create("1.sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(make([]byte, tableSize))
		require.NoError(t, err)
		file, err = newReadAheadFS(disk, disk).Open("1.sst")
		require.NoError(t, err)
		for index := range int64(readCount) {
			_, err = file.ReadAt(make([]byte, 1), index*4096)
			require.NoError(t, err)
			world.RunFor(time.Millisecond)
			disk.now += test.readInterval
		}
		require.Equal(t, test.expectedCount, disk.prefetchCounts["1.sst"], name)
	}
}

func TestQueuedTableIsReadAheadOnlyWhileItIsInDemand(t *testing.T) {
	world := simworld.NewWorld(1)
	disk := &slowDisk{FS: vfs.NewMem(), Platform: world.NewProcess("store", transport.RoleNode)}
	disk.readTime = time.Millisecond
	disk.prefetchCounts = map[string]int{}
	file, err := disk.Create("1.sst", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, 8*bytesPerDiskRead))
	require.NoError(t, err)
	file, err = newReadAheadFS(disk, disk).Open("1.sst")
	require.NoError(t, err)
	for _, test := range []struct {
		readCount     int
		queueTime     time.Duration
		expectedCount int
	}{{8, time.Second, 0}, {1, 0, 1}} {
		for range test.readCount {
			_, err = file.ReadAt(make([]byte, 1), 0)
			require.NoError(t, err)
		}
		disk.now += test.queueTime
		world.RunFor(time.Second)
		require.Equal(t, test.expectedCount, disk.prefetchCounts["1.sst"])
	}
}

func TestKeepWarmReadsTheTablesOfItsSpansEachMinute(t *testing.T) {
	r := newTestReplica(t)
	for _, key := range []string{"event", "user"} {
		r.commit(newPut(key, "value"))
		r.writeCheckpoint()
	}
	disk := &slowDisk{FS: r.disk, prefetchCounts: map[string]int{}}
	r.readAhead.FS = disk
	for _, expectedCount := range []int{1, 1, 2} {
		r.KeepWarm([]keyspace.Span{newSpan("de", "df")})
		r.world.RunFor(readAheadInterval * 2 / 3)
		require.Equal(t, []int{expectedCount}, slices.Collect(maps.Values(disk.prefetchCounts)))
	}
}
