package store

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
)

// A follower erases its records once the leader's minimum size fits on its disk.
func TestMinSizeOfARecordSnapshotIncludesItsEvents(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, 1)
	feeds := feed.Definitions{{ID: testFeedID, Prefix: testFeedSpan.Start, Retention: time.Hour}}
	r.commit(EncodeSettings(Settings{Revision: testFeedID, ClusterVersion: version.Cluster4, Feeds: feeds}))
	for range 10 {
		r.write(newPut("k", strings.Repeat("v", 100<<10)))
	}
	r.writeCheckpoint()
	_, data := r.readSnapshot()
	require.Greater(t, len(data), 1000<<10)
	require.InEpsilon(t, len(data), r.GetMinSnapshotSize(), 0.1)
}
