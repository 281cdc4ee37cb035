//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func (o *operator) setRetention(retention time.Duration) {
	request := &pb.UpdateSettingsRequest{
		RequestId: o.cluster.random.Uint64(), IdempotencyRetentionMs: new(retention.Milliseconds()),
	}
	invoke(o.cluster, o.catalog, api.UpdateSettings, request)
}

// Only cluster version 3 gives a watched absent key a revision.
func TestNewClusterServesItsFirstWriteAtTheNewestVersion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	k := c.newTransactionClient("")
	require.Positive(t, k.execute(wire.NewWatch([]byte(movedKey))).Revision)
}

func TestBackupRecordsARetentionThatIsLoweredBeforeItsInstant(t *testing.T) {
	c, _ := startWithValue(t, "")
	forEach(c.groups[sourceGroup], func(m *machine) { m.setPaused(true) })
	b := c.startBackup(nil)
	c.runFor(100 * time.Millisecond)
	c.operator.setRetention(5 * time.Second)
	c.endFaults()
	require.EqualValues(t, 5, c.waitForBackup(b).result.ShortestRetentionSeconds)
}
