package store

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/smalldisk"
)

// writeLargeEvents overwrites one key with count values of 100 KiB, at 2 MiB a second.
func (r *testReplica) writeLargeEvents(count int) {
	for range count {
		r.write(newPut("k", strings.Repeat("v", 100<<10)))
		r.world.RunFor(50 * time.Millisecond)
	}
}

func TestSnapshotIsInstalledOnADiskThatHoldsOnlyItsKeys(t *testing.T) {
	t.Parallel()
	source := newTestReplica(t, 1)
	source.startFeed(time.Hour)
	source.writeLargeEvents(300)
	source.writeCheckpoint()
	target := newTestReplica(t, 1, func(config *Config) { config.FS = smalldisk.New(16 << 20).Mount(config.FS) })
	position, data := source.readSnapshot()
	writer, violation := target.stageSnapshot(position, data, 1<<20)
	if violation == nil {
		require.NoError(t, writer.Install())
		require.Len(t, target.getValue("k"), 100<<10)
	}
	knownbug.ExpectFailure(t, "feed-events-block-rebuild", syscall.ENOSPC.Error(), violation)
}

// The snapshot's receiver is slow, so the sender has not reached the events.
func TestOnlyTheOldestEventsAreDroppedDuringASnapshot(t *testing.T) {
	t.Parallel()
	disk := smalldisk.New(48 << 20)
	r := newTestReplica(t, 1, func(config *Config) { config.FS = disk.Mount(config.FS) })
	start := r.startFeed(time.Hour)
	r.writeLargeEvents(500)
	r.writeCheckpoint()
	require.True(t, r.readChanges(start).isExpired, "the events have not filled the disk")
	require.False(t, r.IsDiskFull())
	snapshot, err := r.OpenSnapshot()
	require.NoError(t, err)
	defer func() { require.NoError(t, snapshot.Close()) }()
	initialBytes := r.GetFeedStats().DiskBytes
	r.writeLargeEvents(200)
	var violation error
	if storedBytes := r.GetFeedStats().DiskBytes; storedBytes < initialBytes/2 {
		violation = fmt.Errorf("%d of %d bytes of events are left, in %d bytes of files",
			storedBytes, initialBytes, r.GetStats().DiskBytes)
	}
	knownbug.ExpectFailure(t, "snapshot-holds-deleted-events", "events are left", violation)
}
