package node

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/smalldisk"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// tableRejectingFS has space for the log, but for no table, while its disk is critical.
type tableRejectingFS struct{ measuredFS }

func (f tableRejectingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if _, isFull := f.fullDisks.Load(f.name); isFull && strings.HasSuffix(path, ".sst") {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(path, category)
}

// The space that the nodes release never reaches them.
func TestDeletesContinueIfTwoCheckpointsDoNotFit(t *testing.T) {
	fullDisks := &sync.Map{}
	c := startCluster(t, func(config *Config) {
		config.FS = tableRejectingFS{measuredFS{config.FS, config.Name, fullDisks}}
	})
	deleteKeys := func() (err error) {
		for index := 0; index < 200 && err == nil; index++ {
			err = c.runOperation(&wire.Operation{Opcode: wire.OpDelete, Key: fmt.Appendf(nil, "%01000d", index)})
		}
		return err
	}
	for _, m := range c.machines[:2] {
		fullDisks.Store(m.name, true)
	}
	c.world.RunFor(3 * time.Second)
	_ = deleteKeys() // Uses up the allowance for deletes.
	c.world.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "failed-checkpoints-block-deletes", "overloaded", deleteKeys())

	fullDisks.Delete(c.machines[0].name)
	c.world.RunFor(5 * time.Second)
	require.NoError(t, deleteKeys())
}

func TestDeletesFreeDisksThatAnotherProgramHasFilled(t *testing.T) {
	suite.RequireFull(t)
	const keyCount = 3000
	disks := map[string]*smalldisk.Disk{}
	c := startCluster(t, func(config *Config) {
		disks[config.Name] = smalldisk.New(1 << 30)
		config.FS = disks[config.Name].Mount(config.FS)
	})
	getKey := func(index int) []byte { return fmt.Appendf(nil, "%d%01000d", index, 0) }
	value := bytes.Repeat([]byte("v"), 4<<10)
	for index := range keyCount {
		require.NoError(t, c.runOperation(&wire.Operation{Opcode: wire.OpPut, Key: getKey(index), Value: value}))
	}
	c.world.RunFor(time.Second)
	for _, m := range c.machines[:3] {
		require.Greater(t, m.node.process.GetRunningReplica().store.GetStats().CacheBytes, uint64(keyCount*len(value)))
		disks[m.name].SetFreeBytes(0)
	}
	c.world.RunFor(time.Minute)
	for index := range keyCount {
		require.NoError(t, c.runOperation(&wire.Operation{Opcode: wire.OpDelete, Key: getKey(index)}), "key %d", index)
	}
	c.world.RunFor(time.Minute)
	require.Less(t, c.getLeader().node.process.GetRunningReplica().store.GetStats().DiskBytes, uint64(1<<20))
}
