//go:build !race

package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/testing/smalldisk"
)

func TestTablesOfAFeedWhoseKeysAreDeletedAreMerged(t *testing.T) {
	t.Parallel()
	const checkpointCount, maxTableCount = 200, 100
	r := newTestReplica(t, 1)
	r.startFeed(24 * time.Hour)
	for index := range checkpointCount {
		key := fmt.Sprintf("k%04d", index)
		r.write(newPut(key, strings.Repeat("v", 200)))
		r.write(newStepDelete(key))
		r.writeCheckpoint()
	}
	names, err := r.disk.List("store/pebble")
	require.NoError(t, err)
	require.LessOrEqual(t, strings.Count(strings.Join(names, " "), ".sst"), maxTableCount)
}

// writeLargeEvents overwrites one key with count values of 100 KiB, at 2 MiB a second.
func (r *testReplica) writeLargeEvents(count int) {
	for range count {
		r.write(newPut("k", strings.Repeat("v", 100<<10)))
		r.world.RunFor(50 * time.Millisecond)
	}
}

// requireEventsFromFloor requires that r refuses only the positions before its oldest event, and has one event for each
// stamp from there to its own. It returns their number.
func (r *testReplica) requireEventsFromFloor(start wire.Stamp) (count int) {
	position := start
	for r.readChanges(position).isExpired {
		position++
	}
	for floor := position; position < r.Stamp(); {
		read := r.readChanges(position)
		require.False(r.t, read.isExpired)
		count += len(read.events)
		require.Greater(r.t, wire.Stamp(read.Position), position)
		position = wire.Stamp(read.Position)
		require.EqualValues(r.t, position-floor, count)
	}
	return count
}

func mountDisk(disk *smalldisk.Disk) func(*Config) {
	return func(config *Config) { config.FS = disk.Mount(config.FS) }
}

func TestSnapshotIsInstalledOnADiskThatHoldsOnlyItsKeys(t *testing.T) {
	t.Parallel()
	const eventCount = 300
	source := newTestReplica(t, 1)
	start := source.startFeed(time.Hour)
	source.writeLargeEvents(eventCount)
	source.writeCheckpoint()
	require.Less(t, source.GetMinSnapshotSize(), source.GetSnapshotSize()/20)
	position, data := source.readSnapshot()
	// The reserves take a fifth of a disk, and files of up to 8 MiB are omitted as a whole.
	for capacity, minCount := range map[int64]int{4 << 20: 0, 16 << 20: 40, 64 << 20: eventCount} {
		disk := smalldisk.New(capacity)
		target := newTestReplica(t, 1, mountDisk(disk))
		writer, err := target.stageSnapshot(position, data, 1<<20)
		require.NoError(t, err)
		require.NoError(t, writer.Install())
		require.Len(t, target.getValue("k"), 100<<10)
		count := target.requireEventsFromFloor(start)
		require.GreaterOrEqual(t, count, minCount)
		require.Zero(t, disk.FailureCount.Load(), "the snapshot has filled the disk")
		require.NoError(t, target.Close())
		target.open()
		require.Equal(t, count, target.requireEventsFromFloor(start))
	}
}

// fillDiskWithEvents returns a replica whose disk has dropped its oldest events, and the start of its feed.
func fillDiskWithEvents(t *testing.T) (*testReplica, wire.Stamp) {
	r := newTestReplica(t, 1, mountDisk(smalldisk.New(48<<20)))
	start := r.startFeed(time.Hour)
	r.writeLargeEvents(500)
	r.writeCheckpoint()
	require.True(t, r.readChanges(start).isExpired, "the events have not filled the disk")
	require.False(t, r.IsDiskFull())
	return r, start
}

// The snapshot's receiver is slow, so the sender has not reached the events.
func TestOnlyTheOldestEventsAreDroppedDuringASnapshot(t *testing.T) {
	t.Parallel()
	require.Positive(t, checkEventsDuringSnapshot(t, 100))
	require.Zero(t, checkEventsDuringSnapshot(t, 300), "the disk holds about 200 events")
}

// checkEventsDuringSnapshot writes eventCount events before it reads a snapshot, and returns the events of that.
func checkEventsDuringSnapshot(t *testing.T, eventCount int) int {
	r, start := fillDiskWithEvents(t)
	snapshot, err := r.OpenSnapshot()
	require.NoError(t, err)
	defer func() { require.NoError(t, snapshot.Close()) }()
	initialBytes := r.GetFeedStats().DiskBytes
	initialCount := r.requireEventsFromFloor(start)
	r.writeLargeEvents(eventCount)
	require.Greater(t, r.GetFeedStats().DiskBytes, initialBytes/2)
	require.False(t, r.IsDiskFull())

	data, err := io.ReadAll(snapshot)
	require.NoError(t, err)
	target := newTestReplica(t, 1)
	writer, err := target.stageSnapshot(snapshot.Position(), data, 1000)
	require.NoError(t, err)
	require.NoError(t, writer.Install())
	count := target.requireEventsFromFloor(start)
	require.Less(t, count, initialCount)
	return count
}

func TestOldEventsOfALaggingReplicaGiveWayToASnapshot(t *testing.T) {
	t.Parallel()
	target, start := fillDiskWithEvents(t)
	source := newTestReplica(t, 1)
	source.startFeed(time.Hour)
	source.writeLargeEvents(600)
	source.writeCheckpoint()
	position, data := source.readSnapshot()
	writer, err := target.BeginRestore(position)
	require.NoError(t, err)
	for piece := range slices.Chunk(data, 1<<20) {
		_, err = writer.Write(piece)
		require.NoError(t, err)
		target.world.RunFor(100 * time.Millisecond)
	}
	require.NoError(t, errors.Join(writer.Finish(), writer.Install()))
	require.Greater(t, target.requireEventsFromFloor(start), 200)
}

func TestPinHoldsNoEvents(t *testing.T) {
	t.Parallel()
	r, _ := fillDiskWithEvents(t)
	r.commitMarker(1)
	initialBytes := r.GetFeedStats().DiskBytes
	r.writeLargeEvents(400)
	require.Greater(t, r.GetFeedStats().DiskBytes, initialBytes/2)
	require.NoError(t, r.engine.ReadPin(1, func(*engine.PinReader) error { return nil }))
}

// listChunkStamps returns the stamps of the stored chunks of a feed.
func (r *testReplica) listChunkStamps(feedID uint64) []wire.Stamp {
	stamps := []wire.Stamp{}
	require.NoError(r.t, r.visitStoredChunks(feedID, 0, func(chunk feed.Chunk) bool {
		stamps = append(stamps, chunk.Stamp)
		return true
	}))
	return stamps
}

// Merges put the chunks of several feeds into one file.
func TestSnapshotLeavesNoGapInAnyOfSeveralFeeds(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	source := newTestReplica(t, 1)
	var feeds feed.Definitions
	for index := range 4 {
		prefix := []byte{byte('k' + index)}
		feeds = append(feeds, feed.Definition{ID: uint64(10 + index), Prefix: prefix, Retention: time.Hour})
	}
	source.commit(EncodeSettings(Settings{Revision: 20, ClusterVersion: version.MaxCluster, Feeds: feeds}))
	for range 60 {
		for index, maxSize := range []int{1 << 10, 800 << 10, 30 << 10, 400 << 10} {
			source.write(newPut(string(feeds[index].Prefix), strings.Repeat("v", random.IntN(maxSize))))
		}
		source.writeCheckpoint()
	}
	position, data := source.readSnapshot()
	previousCount := -1
	for _, mebibytes := range []int64{6, 32, 80} {
		target := newTestReplica(t, 1, mountDisk(smalldisk.New(mebibytes<<20)))
		writer, err := target.stageSnapshot(position, data, 1<<20)
		require.NoError(t, err)
		require.NoError(t, writer.Install())
		count := 0
		for _, definition := range feeds {
			all := source.listChunkStamps(definition.ID)
			kept := target.listChunkStamps(definition.ID)
			require.Equal(t, all[len(all)-len(kept):], kept, "feed %d on %d MiB", definition.ID, mebibytes)
			count += len(kept)
		}
		require.Greater(t, count, previousCount)
		previousCount = count
		target.runBackground()
		names, err := target.disk.List("store/pebble")
		require.NoError(t, err)
		var size int64
		for _, name := range names {
			if info, err := target.disk.Stat("store/pebble/" + name); err == nil && strings.HasSuffix(name, ".sst") {
				size += info.Size()
			}
		}
		require.EqualValues(t, target.GetStats().DiskBytes, size, "a file of no table has stayed")
	}
}
