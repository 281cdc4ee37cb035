//go:build !race

package node

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/smalldisk"
)

func TestRebuildCopiesTheEventsThatAFollowerHasDeleted(t *testing.T) {
	t.Parallel()
	const eventCount, valueSize = 160, 256 << 10
	disks := map[string]*smalldisk.Disk{}
	c := launchCluster(t, func(config *Config) {
		disks[config.Name] = smalldisk.New(1 << 30)
		config.FS = disks[config.Name].Mount(config.FS)
		config.LogLimits = replication.Limits{SegmentBytes: 512 << 10, CheckpointBytes: 1 << 20, RetainedBytes: 1 << 10}
	})
	c.feeds = []*pb.Feed{{Id: wire.MessageFeedID + 1, Prefix: []byte("k"), RetentionMs: time.Hour.Milliseconds()}}
	c.waitUntilReady(c.machines...)
	leader := c.getLeader()
	followers := slices.DeleteFunc(slices.Clone(c.machines[:3]), func(m *machine) bool { return m == leader })
	disks[followers[0].name].Capacity = eventCount * valueSize
	value := bytes.Repeat([]byte("v"), valueSize)
	for range eventCount {
		require.NoError(t, c.runOperation(&wire.Operation{Opcode: wire.OpPut, Key: []byte("k"), Value: value}))
		c.world.RunFor(100 * time.Millisecond)
	}
	c.world.RunFor(15 * time.Second)
	require.Greater(t, c.getMetric(leader, "feed_bytes"), float64(eventCount*valueSize))

	rebuilt := followers[1]
	c.kill(rebuilt)
	rebuilt.disk = vfs.NewCrashableMem()
	c.start(rebuilt)
	c.waitUntilReady(rebuilt)
	c.world.RunFor(time.Second)
	var violation error
	if actual := c.getMetric(rebuilt, "feed_bytes"); actual < eventCount*valueSize {
		violation = fmt.Errorf("the rebuilt replica has %.0f bytes of events, and the leader %.0f",
			actual, c.getMetric(leader, "feed_bytes"))
	}
	knownbug.ExpectFailure(t, "rebuild-copies-fewest-events", "bytes of events", violation)
}
