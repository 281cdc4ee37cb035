package node

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
)

// markerFaultFS cannot create the file OUTVOTED or its spare while isFull is true.
type markerFaultFS struct {
	vfs.FS
	isFull *atomic.Bool
	// failsRenames makes a rename need space too, as on a copy-on-write file system.
	failsRenames bool
}

func (f markerFaultFS) Rename(oldName, newName string) error {
	if f.isFull.Load() && f.failsRenames && strings.HasSuffix(newName, "OUTVOTED") {
		return syscall.ENOSPC
	}
	return f.FS.Rename(oldName, newName)
}

func (f markerFaultFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.isFull.Load() && strings.Contains(name, "OUTVOTED") {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

// checkVoteSurvivesRestart outvotes a replica that cannot store that, and cannot be rebuilt because a voter is down.
func checkVoteSurvivesRestart(t *testing.T, freesSpace bool) error {
	c := startScrubCluster(t, replication.Limits{})
	var isFull atomic.Bool
	isFull.Store(true)
	configure := c.configure
	c.configure = func(config *Config) {
		configure(config)
		config.FS = markerFaultFS{FS: config.FS, isFull: &isFull, failsRenames: freesSpace}
	}
	outvoted := c.getFollower()
	restart := func() *replica {
		c.kill(outvoted)
		c.start(outvoted)
		c.waitUntil(func() bool { return outvoted.node.process.GetRunningReplica() != nil })
		return outvoted.node.process.GetRunningReplica()
	}
	r := restart()
	c.waitUntilReady(outvoted)
	c.kill(c.getLeader())
	c.world.RunFor(2 * time.Second)
	r.requestRebuild(errAwaitsRebuild)
	isFull.Store(!freesSpace)
	c.world.RunFor(time.Second)
	require.Empty(t, c.failures, "the replica was rebuilt")
	if !restart().awaitsRebuild.Load() {
		return errors.New("the replica has forgotten the vote")
	}
	return nil
}

func TestVoteIsStoredOnceTheDiskHasSpace(t *testing.T) {
	require.NoError(t, checkVoteSurvivesRestart(t, true))
}

func TestVoteSurvivesARestartOnAFullDisk(t *testing.T) {
	require.NoError(t, checkVoteSurvivesRestart(t, false))
}
