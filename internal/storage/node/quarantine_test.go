package node

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
	"github.com/hollowbrook/hollowbrook/internal/testing/smalldisk"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestDamagedReplicaIsRebuiltOnADiskThatIsOverHalfFull(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const keyCount, valueSize = 64, 256 << 10
	disks := map[string]*smalldisk.Disk{}
	c := &scrubCluster{}
	c.cluster = startCluster(t, func(config *Config) {
		if disks[config.Name] == nil {
			disks[config.Name] = smalldisk.New(1 << 30)
			disks[config.Name].IgnoresAllocation = true // A kill loses the ballast without freeing its space.
		}
		config.FS = disks[config.Name].Mount(config.FS)
		config.LogLimits = replication.Limits{SegmentBytes: 512 << 10, CheckpointBytes: 1 << 20, RetainedBytes: 1 << 10}
		config.ScrubInterval = 100 * time.Millisecond
		config.OnFailure = func(err error) { c.failures = append(c.failures, err) }
	})
	value := bytes.Repeat([]byte("v"), valueSize)
	for index := range keyCount {
		c.execute(&wire.Operation{Opcode: wire.OpPut, Key: fmt.Appendf(nil, "key%03d", index), Value: value})
	}
	c.world.RunFor(15 * time.Second)
	damaged := c.getFollower()
	disk := disks[damaged.name]
	c.kill(damaged)
	disk.Capacity = keyCount * valueSize * 7 / 4
	flipValueByte(t, damaged.disk)
	c.start(damaged)
	require.True(t, c.world.RunUntil(func() bool { return len(c.failures) > 0 }, 10*time.Minute))
	require.ErrorIs(t, c.failures[0], store.ErrCorrupt)
	c.waitUntil(func() bool { return !damaged.node.Ready() })
	require.True(t, c.world.RunUntil(damaged.node.Ready, 90*time.Second), "%d bytes are in use", disk.UsedBytes)
}
