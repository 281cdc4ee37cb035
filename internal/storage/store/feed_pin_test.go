//go:build !race

package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/testing/smalldisk"
)

func TestEventsAreDeletedBeforeAPinIsDropped(t *testing.T) {
	t.Parallel()
	const capacity = 48 << 20
	disk := smalldisk.New(capacity)
	r := newTestReplica(t, 1, mountDisk(disk))
	start := r.startFeed(time.Hour)
	r.writeLargeEvents(100)
	r.commitMarker(1)
	readPin := func() error { return r.engine.ReadPin(1, func(*engine.PinReader) error { return nil }) }
	r.writeLargeEvents(400)
	require.True(t, r.readChanges(start).isExpired, "the events have not filled the disk")
	r.writeCheckpoint()

	// Each step stands for a merge of pinned tables, which takes space at once and frees none.
	initialBytes := r.GetFeedStats().DiskBytes
	for readPin() == nil {
		require.False(t, r.IsDiskFull(), "writes are refused before the pin is dropped")
		disk.UsedBytes += capacity / 24
		r.world.RunFor(2 * time.Second)
	}
	require.False(t, r.IsDiskFull())
	require.Less(t, r.GetFeedStats().DiskBytes, initialBytes/4)
}
