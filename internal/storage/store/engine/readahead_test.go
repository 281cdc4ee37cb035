package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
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

const testHotBytes = 16 << 20

func (d *slowDisk) newReadAhead() *readAhead {
	return newReadAhead(Config{FS: d, Platform: d, MemoryBudget: testHotBytes / hotBudgetRatio})
}

func (d *slowDisk) openWatched(t *testing.T, r *readAhead, name string) vfs.File {
	file, err := d.Open(name)
	require.NoError(t, err)
	return blockio.NewDisk(blockio.Config{GetTime: d.Monotonic, IsPortable: true}).NewFile(file, r.watchFile(name, file))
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
	const tableSize, readCount = 8 << 20, 2000
	for name, test := range map[string]struct {
		readTime, readInterval time.Duration
		expectedCount          int
	}{
		"in the page cache": {5 * time.Microsecond, 0, 0},
		"rarely read":       {200 * time.Microsecond, time.Second, 0},
		"cold and hot":      {200 * time.Microsecond, 0, 1},
		"evicted again":     {200 * time.Microsecond, readAheadInterval / 1600, 2},
	} {
		world := simworld.NewWorld(1)
		process := world.NewProcess("store", transport.RoleNode)
		disk := &slowDisk{FS: vfs.NewMem(), Platform: process, readTime: test.readTime}
		disk.prefetchCounts = map[string]int{}
		file, err := disk.Create("1.sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(make([]byte, tableSize))
		require.NoError(t, err)
		file = disk.openWatched(t, disk.newReadAhead(), "1.sst")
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
	file = disk.openWatched(t, disk.newReadAhead(), "1.sst")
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
	r.readAhead.fs = disk
	for _, expectedCount := range []int{1, 1, 2} {
		r.KeepWarm([]keyspace.Span{newSpan("de", "df")})
		r.world.RunFor(readAheadInterval * 2 / 3)
		require.Equal(t, []int{expectedCount}, slices.Collect(maps.Values(disk.prefetchCounts)))
	}
}

// coldTables is tables of 1 MiB, eight times as many as may be hot, whose reads all wait.
type coldTables struct {
	*slowDisk
	t         *testing.T
	world     *simworld.World
	files     []vfs.File
	readAhead *readAhead
}

func newColdTables(t *testing.T) *coldTables {
	c := &coldTables{t: t, world: simworld.NewWorld(1)}
	c.slowDisk = &slowDisk{
		FS:             vfs.NewMem(),
		Platform:       c.world.NewProcess("store", transport.RoleNode),
		readTime:       2 * blockio.MinDiskReadTime,
		prefetchCounts: map[string]int{},
	}
	file, err := c.Create("table", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, 1<<20))
	require.NoError(t, err)
	c.readAhead = c.newReadAhead()
	for index := range 8 * testHotBytes >> 20 {
		require.NoError(t, c.Link("table", fmt.Sprint(index)))
		c.files = append(c.files, c.openWatched(t, c.readAhead, fmt.Sprint(index)))
	}
	return c
}

func (c *coldTables) readBlock(tableIndex, blockIndex int) {
	var block [4096]byte
	_, err := c.files[tableIndex].ReadAt(block[:], int64(blockIndex*len(block)))
	require.NoError(c.t, err)
	c.world.RunFor(time.Millisecond)
}

func TestOnlyTheHotTablesOfALargeStoreAreReadAhead(t *testing.T) {
	const hotCount = 4
	c := newColdTables(t)
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		c.readBlock(random.IntN(len(c.files)), random.IntN(256))
	}
	require.Empty(t, c.prefetchCounts, "uniform reads")
	for range 200 {
		c.readBlock(random.IntN(len(c.files)), random.IntN(256))
		c.readBlock(random.IntN(hotCount), random.IntN(256))
		c.readBlock(random.IntN(hotCount), random.IntN(256))
	}
	c.now += diskReadPeriod
	for range 200 {
		c.readBlock(random.IntN(len(c.files)), random.IntN(256))
		c.readBlock(random.IntN(hotCount), random.IntN(256))
	}
	require.Equal(t, map[string]int{"0": 1, "1": 1, "2": 1, "3": 1}, c.prefetchCounts)
}

// Among hundreds of tables, a few have several times the mean number of reads at the start of their periods.
func TestUniformReadsOfManyTablesStartNoReadAhead(t *testing.T) {
	const tableCount, tableSize, readsPerSecond = 700, 8 << 20, 5000
	r := &readAhead{maxHotBytes: maxWarmBytes}
	files := make([]readAheadFile, tableCount)
	for index := range files {
		files[index].readAhead = r
		files[index].size = tableSize
	}
	random := rand.New(rand.NewPCG(1, 0))
	queuedCount := 0
	for now := time.Duration(0); now < time.Minute; now += time.Second / readsPerSecond {
		if files[random.IntN(tableCount)].recordDiskRead(0, defaultBlockSize, now) {
			queuedCount++
		}
	}
	require.Zero(t, queuedCount)
}

func TestSortedRoundsMakeOnlyATableWithManyOfTheirKeysHot(t *testing.T) {
	const roundSize, hotIndex = 1500, 70
	c := newColdTables(t)
	random := rand.New(rand.NewPCG(1, 0))
	for _, hotCount := range []int{0, 0, 0, roundSize / 4} {
		require.Empty(t, c.prefetchCounts)
		tableIndexes := slices.Repeat([]int{hotIndex}, hotCount)
		for len(tableIndexes) < roundSize {
			tableIndexes = append(tableIndexes, random.IntN(len(c.files)))
		}
		slices.Sort(tableIndexes)
		c.readAhead.recordRound(roundSize)
		for _, tableIndex := range tableIndexes {
			c.readBlock(tableIndex, random.IntN(256))
		}
		c.now += diskReadPeriod
	}
	require.Equal(t, map[string]int{fmt.Sprint(hotIndex): 1}, c.prefetchCounts)
}

func TestSequentialReadsStartNoReadAhead(t *testing.T) {
	c := newColdTables(t)
	for blockIndex := range 256 {
		c.readBlock(0, blockIndex)
	}
	require.Empty(t, c.prefetchCounts)
}

func TestReadAheadKeepsToItsBudget(t *testing.T) {
	c := newColdTables(t)
	for round := 1; round <= 2; round++ {
		for tableIndex := range c.files {
			for index := range minDiskReadCount {
				c.readBlock(tableIndex, 2*index)
			}
		}
		require.Len(t, c.prefetchCounts, round*testHotBytes>>20)
		c.now += readAheadRefillTime
	}
}
