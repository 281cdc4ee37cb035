package engine

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

func (r *testReplica) commitMarker(id PinID) { r.commitEntry(testEntry{size: 1, pinID: id}) }

func (r *testReplica) usePin(id PinID) error {
	return r.ReadPin(id, func(*PinReader) error { return nil })
}

func (r *testReplica) readPinnedValues(id PinID) map[string]string {
	values := map[string]string{}
	require.NoError(r.t, r.ReadPin(id, func(pin *PinReader) error {
		_, err := pin.VisitRecords(layout.RecordKeys, func(key []byte, record *Record) bool {
			values[string(layout.GetUserKey(key))] = string(record.Value)
			return true
		})
		return err
	}))
	return values
}

func (r *testReplica) listPinDirectories() []string {
	names, err := r.disk.List(r.pins.getRoot())
	require.NoError(r.t, err)
	return names
}

func TestPinSurvivesAPowerLossAndACompaction(t *testing.T) {
	r := newTestReplica(t)
	r.commit(newPut("a", "old"))
	r.RequestCheckpoint()
	r.commit(newPut("a", "pinned"))
	require.ErrorIs(t, r.tryApply(testEntry{pinID: 7}), statemachine.ErrBusy)
	r.commitMarker(7)
	r.commit(newPut("a", "later"), newPut("b", "later"))
	r.writeCheckpoint()
	r.crash()
	r.rewriteRecords()
	require.Equal(t, map[string]string{"a": "pinned"}, r.readPinnedValues(7))
}

func TestReleaseMayPrecedeThePin(t *testing.T) {
	r := newTestReplica(t)
	r.ReleasePin(1)
	r.commitMarker(1)
	r.commitMarker(2)
	r.ReleasePin(2)
	r.runBackground()
	require.Empty(t, r.listPinDirectories())
}

func TestPinsAreBoundedInNumberAndTime(t *testing.T) {
	r := newTestReplica(t)
	for id := range PinID(maxPinCount + 1) {
		r.commitMarker(id + 1)
		r.runBackground()
	}
	require.Len(t, r.listPinDirectories(), maxPinCount)
	require.NotContains(t, r.listPinDirectories(), PinID(1).String())

	r.crash()
	r.world.RunFor(PinLease - time.Minute)
	err := r.usePin(3)
	require.NoError(t, err)
	r.world.RunFor(2 * time.Minute)
	require.Equal(t, []string{PinID(3).String()}, r.listPinDirectories())

	r.isDiskLow.Store(true)
	r.pins.expire()
	r.runBackground()
	require.Empty(t, r.listPinDirectories())
}

func TestPinIsDroppedBeforeWritesAreRefused(t *testing.T) {
	r := newTestReplica(t)
	setFreeSpace := func(mebibytes uint64) {
		r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: mebibytes << 20, TotalBytes: 1000 << 20})
		r.runBackground()
		require.False(t, r.GetDiskStatus().IsFull)
	}
	setFreeSpace(600)
	r.commitMarker(1)
	setFreeSpace(600)
	setFreeSpace(250)
	require.Len(t, r.listPinDirectories(), 1)
	setFreeSpace(180)
	require.Empty(t, r.listPinDirectories())

	r.commitMarker(2)
	setFreeSpace(180)
	require.Len(t, r.listPinDirectories(), 1, "a disk that does not fill further can still be backed up")
	setFreeSpace(130)
	require.Empty(t, r.listPinDirectories())
}

func TestPinOnANearlyFullDiskSurvivesARestart(t *testing.T) {
	r := newTestReplica(t)
	r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 180 << 20, TotalBytes: 1000 << 20})
	r.runBackground()
	r.commitMarker(1)
	r.runBackground()
	r.restartOn(r.disk)
	r.runBackground()
	require.NoError(t, r.usePin(1))
}
