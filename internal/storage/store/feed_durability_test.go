package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// diskFaults fails writes of tables, and copies the disk as after a power loss between two operations.
type diskFaults struct {
	mutex sync.Mutex
	disk  *vfs.MemFS
	// failureCount is the writes of tables that have yet to fail, and failedCount those that have.
	failureCount, failedCount int
	// crashCountdown is the operations before the copy, which is then crashed.
	crashCountdown int
	crashed        *vfs.MemFS
	// hadEarlyChunk is set if disk had events after its checkpoint at the restart.
	hadEarlyChunk bool
}

func (f *diskFaults) injectFault(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.crashCountdown--
	if f.crashCountdown == 0 {
		f.crashed = cloneCrashed(f.disk, uint64(f.failedCount))
	}
	if f.failureCount > 0 && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
		f.failureCount--
		f.failedCount++
		return syscall.EIO
	}
	return nil
}

// restartWithFaults opens r on disk, whose faults the result controls.
func (r *testReplica) restartWithFaults(disk *vfs.MemFS, crashCountdown int) *diskFaults {
	faults := &diskFaults{disk: disk, crashCountdown: crashCountdown}
	require.NoError(r.t, r.Close())
	r.config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(faults.injectFault))
	r.open()
	require.NoError(r.t, r.visitStoredChunks(testFeedID, r.Stamp(), func(feed.Chunk) bool {
		faults.hadEarlyChunk = true
		return false
	}))
	r.replayLog()
	return faults
}

func TestDurableFeedHasEachEventOnceAfterFailedWritesAndPowerLosses(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []uint32{version.Cluster4, version.MaxCluster} {
		t.Run(fmt.Sprint("version ", clusterVersion), func(t *testing.T) { checkDurableFeed(t, clusterVersion) })
	}
}

func checkDurableFeed(t *testing.T, clusterVersion uint32) {
	t.Parallel()
	hasEarlyChunk := false
	var crashCount, failedCount int
	for seed := range uint64(suite.Select(1, 3)) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newTestReplica(t, 1)
		r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: clusterVersion}))
		r.commit(EncodeSettings(Settings{Revision: testFeedID + 1, ClusterVersion: clusterVersion, Feeds: feed.Definitions{
			{ID: testFeedID, Prefix: testFeedSpan.Start, Retention: time.Hour},
			{ID: testFeedID + 1, Retention: time.Minute, IsArchive: true},
		}}))
		start := r.Stamp()
		r.writeCheckpoint()
		faults := r.restartWithFaults(r.disk, 100)
		var expected []string
		for step := range 250 {
			expected = append(expected, fmt.Sprint("k", step))
			r.write(newPut(expected[step], strings.Repeat("v", random.IntN(120<<10))))
			faults.mutex.Lock()
			if random.IntN(25) == 0 {
				faults.failureCount = 1 + random.IntN(3)
			}
			crashed := faults.crashed
			faults.mutex.Unlock()
			switch action := random.IntN(30); {
			case crashed != nil:
				previous := faults
				faults = r.restartWithFaults(crashed, 60+random.IntN(200))
				hasEarlyChunk = hasEarlyChunk || faults.hadEarlyChunk
				crashCount++
				failedCount += previous.failedCount
			case action == 0:
				r.stepTime(30 * time.Second) // The other feed is trimmed.
				r.RequestCheckpoint()
			case action < 15:
				r.world.RunFor(time.Duration(random.IntN(300)) * time.Millisecond)
			}
			if crashed != nil || step%25 == 24 {
				keys, _ := r.readAllChanges(start)
				require.Equal(t, expected, keys, "seed %d, step %d", seed, step)
			}
		}
	}
	require.Greater(t, crashCount, 3)
	require.Positive(t, failedCount)
	// A replica of release 0.3.0 would deliver the events of such a chunk twice.
	require.Equal(t, version.EarlyChunks.IsEnabled(clusterVersion), hasEarlyChunk)
}
