//go:build !race

package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/smalldisk"
)

// Merges put the chunks of several feeds into one file. The snapshot's receiver is slow, so the sender has not reached
// those files.
func TestSnapshotHoldsNoDeletedEventsOfSeveralFeeds(t *testing.T) {
	t.Parallel()
	const feedCount = 16
	r := newTestReplica(t, 1, mountDisk(smalldisk.New(64<<20)))
	var feeds feed.Definitions
	for index := range feedCount {
		prefix := []byte{byte('k' + index)}
		feeds = append(feeds, feed.Definition{ID: uint64(10 + index), Prefix: prefix, Retention: time.Hour})
	}
	r.commit(EncodeSettings(Settings{Revision: 40, ClusterVersion: version.MaxCluster, Feeds: feeds}))
	writeEvents := func(count int) {
		for index := range count {
			r.write(newPut(string(feeds[index%feedCount].Prefix), strings.Repeat("v", 50<<10)))
			r.world.RunFor(50 * time.Millisecond)
		}
		r.writeCheckpoint()
	}
	writeEvents(500)
	snapshot, err := r.OpenSnapshot()
	require.NoError(t, err)
	defer func() { require.NoError(t, snapshot.Close()) }()
	initialBytes := r.GetFeedStats().DiskBytes
	writeEvents(1200)
	var violation error
	if storedBytes := r.GetFeedStats().DiskBytes; storedBytes < int64(r.GetStats().DiskBytes/2) {
		violation = fmt.Errorf("%d of %d bytes of events are left, in %d bytes of files",
			storedBytes, initialBytes, r.GetStats().DiskBytes)
	}
	knownbug.ExpectFailure(t, "snapshot-holds-merged-events", "events are left", violation)
}
