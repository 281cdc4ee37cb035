package node

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// measuredFS reports a critical disk while fullDisks has the key name.
type measuredFS struct {
	vfs.FS
	name      string
	fullDisks *sync.Map
}

func (f measuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if _, isFull := f.fullDisks.Load(f.name); isFull {
		return vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 100 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: 50 << 30, TotalBytes: 100 << 30}, nil
}

// startClusterWithFullDisks returns the followers, of which fullCount are short of space.
func startClusterWithFullDisks(t *testing.T, fullCount int) (c *cluster, followers []*machine, fullDisks *sync.Map) {
	fullDisks = &sync.Map{}
	c = startCluster(t, func(config *Config) { config.FS = measuredFS{config.FS, config.Name, fullDisks} })
	followers = slices.DeleteFunc(slices.Clone(c.machines[:3]), func(m *machine) bool { return m == c.getLeader() })
	for _, follower := range followers[:fullCount] {
		fullDisks.Store(follower.name, true)
	}
	c.world.RunFor(time.Second)
	return c, followers, fullDisks
}

func (c *cluster) runOperation(operation *wire.Operation) (err error) {
	isDone := false
	callback := func(_ uint64, _ *wire.Result, callErr error) {
		err = callErr
		isDone = true
	}
	require.NoError(c.t, c.client.Submit(operation, c.clientProcess.Monotonic()+2*time.Second, callback, 0))
	c.waitUntil(func() bool { return isDone })
	return err
}

func TestWritesAreRefusedUnlessAQuorumHasDiskSpace(t *testing.T) {
	c, followers, fullDisks := startClusterWithFullDisks(t, 2)
	require.ErrorContains(t, c.runOperation(&wire.Operation{Opcode: wire.OpPut, Key: []byte("k")}), "disk space")
	require.EqualValues(t, 1, c.getMetric(c.getLeader(), "writes_refused_for_disk"))
	leader := c.getLeader().node.process.GetRunningReplica()
	require.Negative(t, leader.GetWritableBytes(), "sweeps must pause")
	require.True(t, leader.IsDiskExhausted(), "fetches must pause")
	require.NoError(t, c.runOperation(&wire.Operation{Opcode: wire.OpDelete, Key: []byte("k")}))
	require.NoError(t, c.runOperation(&wire.Operation{Opcode: wire.OpDeleteSpan, Key: []byte("k"), Value: []byte("l")}))

	fullDisks.Delete(followers[0].name)
	c.world.RunFor(time.Second)
	require.NoError(t, c.runOperation(&wire.Operation{Opcode: wire.OpPut, Key: []byte("k")}))
}

func TestDeletesWaitForTheReclaimersOfAQuorum(t *testing.T) {
	for _, fullCount := range []int{1, 2} {
		c, followers, _ := startClusterWithFullDisks(t, fullCount)
		deleteKeys := func(isReclaimerStalled bool) (err error) {
			for _, follower := range followers {
				follower.process.SetStalled("store-background", isReclaimerStalled)
			}
			for index := 0; index < 200 && err == nil; index++ {
				err = c.runOperation(&wire.Operation{Opcode: wire.OpDelete, Key: fmt.Appendf(nil, "%01000d", index)})
			}
			return err
		}
		require.Equal(t, fullCount == 2, deleteKeys(true) != nil, "%d full disks", fullCount)
		require.NoError(t, deleteKeys(false))
	}
}
