package controller

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// startMoved starts the disk of the stopped node name at another address, and returns that address.
func (c *testCluster) startMoved(name string, stopped *testProcess) string {
	address := name + "-moved-" + name[len(name)-1:]
	c.processes[address] = stopped
	c.configure = func(config *serverconfig.Config) {
		if config.Name == address {
			config.Name = name
		}
	}
	c.start(address)
	return address
}

func TestEmptyNodeAtAFormerAddressIsNoSecondReplica(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"n1a", "n1b", "n1c"}, catalogNames} {
		t.Run(names[1], func(t *testing.T) {
			c := newCluster(t, 1, nil)
			former := names[1]
			stopped := c.processes[former]
			c.wipe(former)
			moved := c.startMoved(former, stopped)
			for _, name := range catalogNames {
				c.SetBlocked(moved, name, former == "n1b") // Only its group knows of the move.
			}
			c.RunFor(time.Second)
			c.kill(names[0], names[2])
			c.start(names...)
			c.RunFor(8 * time.Second)
			require.False(t, c.describe(moved).Suspect)
			require.Zero(t, c.describe(former).Term, "the empty node has joined the group")

			c.Heal()
			c.RunFor(5 * time.Second)
			replica, _, _ := c.waitUntilHealthy().FindReplica(former)
			require.Equal(t, moved, replica.Address)
		})
	}
}

func TestReplicaMovesBesideAVoterThatCannotStoreItsAddress(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"n1a", "n1b", "n1c"}, catalogNames} {
		c := newCluster(t, 1, nil)
		isFull := false
		c.configure = func(config *serverconfig.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "identity") {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
		c.restart(names[0])
		c.waitUntilHealthy()
		isFull = true
		former := names[1]
		stopped := c.processes[former]
		c.wipe(former)
		moved := c.startMoved(former, stopped)
		c.RunFor(3 * time.Second)
		require.False(t, c.describe(moved).Suspect, moved)

		c.restart(names[0]) // It forgets the move, so only the third voter refuses an empty node.
		c.SetBlocked(moved, names[0], true)
		c.start(former)
		c.RunFor(8 * time.Second)
		require.Zero(t, c.describe(former).Term, "the empty node has joined the group")
	}
}

// Both other voters return to their disks from before the move, so only the catalog can know of it.
func TestMoveBesideAnUnwritableVoterSurvivesARollbackOfTheOther(t *testing.T) {
	t.Parallel()
	for _, reachesCatalog := range []bool{false, true} {
		c := newCluster(t, 1, nil)
		isFull := false
		c.configure = func(config *serverconfig.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "identity") {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
		c.restart("n1a")
		c.waitUntilHealthy()
		oldDisk := c.processes["n1c"].disk.CrashClone(vfs.CrashCloneCfg{})
		isFull = true
		stopped := c.processes["n1b"]
		c.wipe("n1b")
		moved := c.startMoved("n1b", stopped)
		for _, name := range catalogNames {
			c.SetBlocked(moved, name, !reachesCatalog)
		}
		c.RunFor(5 * time.Second)
		hasMovedJoined := !c.describe(moved).Suspect

		for _, name := range append([]string{"n1a", "n1c"}, catalogNames...) {
			c.SetBlocked(moved, name, true)
		}
		c.kill("n1a", "n1c")
		c.processes["n1c"].disk = oldDisk
		c.start("n1a", "n1b", "n1c")
		c.RunFor(8 * time.Second)
		require.NotEqual(t, hasMovedJoined, c.describe("n1b").Term != 0, "exactly one directory must run the replica")
		require.Equal(t, reachesCatalog, hasMovedJoined)
	}
}

func TestReplicaThatWasAwayLearnsThatAPeerWasRebuiltAndMoved(t *testing.T) {
	t.Parallel()
	for name, isPaused := range map[string]bool{"killed": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, &pb.ClusterSettings{SchedulerPaused: true})
			if isPaused {
				c.processes["n1c"].Pause()
			} else {
				c.kill("n1c")
			}
			c.RunFor(7 * time.Second)
			c.wipe("n1a")
			c.start("n1a")
			c.RunFor(3 * time.Second)
			c.addresses = map[string]string{"n1a": "moved"}
			c.restart("n1a")
			c.RunFor(6 * time.Second)
			mustCall(c, api.TransferLeadership, &pb.TransferLeadershipRequest{Group: 1, Name: "n1b"})
			c.RunFor(time.Second)
			if isPaused {
				c.processes["n1c"].Resume()
			} else {
				c.start("n1c")
			}
			c.waitUntilHealthy()

			c.restart("n1a", "n1b", "n1c")
			c.waitUntilHealthy()
		})
	}
}

// The replica that was away catches up from the leader, but does not reach the moved one until all restart.
func TestGroupRestartsAfterAReplicaHasMissedARebuildAndAMove(t *testing.T) {
	t.Parallel()
	hasRecovered := func(isLinkBlocked bool) bool {
		c := newCluster(t, 1, &pb.ClusterSettings{SchedulerPaused: true})
		c.kill("n1c")
		c.RunFor(7 * time.Second)
		c.wipe("n1a")
		c.start("n1a")
		c.RunFor(3 * time.Second)
		c.addresses = map[string]string{"n1a": "moved"}
		c.restart("n1a")
		c.RunFor(6 * time.Second)
		mustCall(c, api.TransferLeadership, &pb.TransferLeadershipRequest{Group: 1, Name: "n1b"})
		c.RunFor(time.Second)
		c.SetBlocked("n1a", "n1c", isLinkBlocked)
		c.SetBlocked("n1c", "n1a", isLinkBlocked)
		c.start("n1c")
		c.waitUntilHealthy()

		c.kill("n1a", "n1b", "n1c")
		c.Heal()
		c.start("n1a", "n1b", "n1c")
		c.RunFor(20 * time.Second)
		isServing := !c.describe("n1b").Suspect
		c.wipe("n1c") // That removes its outdated record.
		c.start("n1c")
		c.waitUntilHealthy()
		return isServing
	}
	require.True(t, hasRecovered(false))
	var violation error
	if !hasRecovered(true) {
		violation = errors.New("the group has no leader")
	}
	knownbug.ExpectFailure(t, "returned-replica-refuses-moved-peer", "no leader", violation)
}

func TestDirectoryIsRefusedAtANewAddressAfterItsReplicaWasRebuilt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	stopped := c.processes["n1b"]
	c.wipe("n1b")
	c.start("n1b")
	c.waitUntilHealthy()
	term := c.describe("n1b").Term
	moved := c.startMoved("n1b", stopped)
	c.RunFor(8 * time.Second)
	require.Less(t, c.describe(moved).Term, term)
	require.Equal(t, term, c.describe("n1b").Term)
	c.waitUntilHealthy()
}

func TestOldDiskGivesAReplacedCatalogNodeNoID(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		c := newCluster(t, 1, nil)
		c.kill("catalog-c")
		c.RunFor(8 * time.Second)
		oldDisk := c.processes["catalog-a"].disk.CrashClone(vfs.CrashCloneCfg{})
		c.start("catalog-c", "catalog-new-b")
		c.waitUntilHealthy()
		mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: "catalog-b"})
		c.waitUntilHealthy()
		c.RunFor(3 * time.Second)
		version := c.split(0, "m")

		c.kill("catalog-a", "catalog-b", "catalog-c", "catalog-new-b")
		c.processes["catalog-a"].disk = oldDisk
		if isWiped {
			c.wipe("catalog-b")
		}
		c.start("catalog-a", "catalog-b")
		c.RunFor(5 * time.Second)
		require.Zero(t, c.describe("catalog-b").ReplicaId)
		c.start("catalog-c", "catalog-new-b")
		require.Equal(t, version, c.waitUntilHealthy().Catalog.Version)
	}
}

func TestEmptyCatalogVoterRejoinsBesideADeadMember(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.kill("catalog-c")
	c.RunFor(8 * time.Second)
	c.wipe("catalog-b")
	c.start("catalog-b")
	require.Positive(t, c.split(0, "m"))
}

func TestEmptyCatalogNodeRejoinsAtAnAddressThatNoCheckpointHas(t *testing.T) {
	t.Parallel()
	c, version := newCheckpointedCluster(t)
	c.kill("catalog-b")
	c.addresses = map[string]string{"catalog-b": "moved"}
	c.start("catalog-b")
	c.RunFor(8 * time.Second)
	c.kill(catalogNames...)
	c.wipe("catalog-b")
	c.start(catalogNames...)
	require.Equal(t, version, c.waitUntilHealthy().Catalog.Version)
}

func TestCatalogNodeRecoversFromAnUnreadableCheckpoint(t *testing.T) {
	t.Parallel()
	c, version := newCheckpointedCluster(t)
	c.kill("catalog-a")
	c.configure = func(config *serverconfig.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := slices.Contains([]errorfs.OpKind{errorfs.OpFileRead, errorfs.OpFileReadAt}, operation.Kind)
			if isRead && strings.HasSuffix(operation.Path, checkpointFile) {
				return syscall.EIO
			}
			return nil
		}))
	}
	c.start("catalog-a")
	c.waitUntilHealthy()
	require.Equal(t, version, c.processes["catalog-a"].controller.View().Version())
}

func TestReplacedNodeErasesItsReplicaOnAFullDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.kill("catalog-b")
	c.start("catalog-new-b")
	c.RunFor(5 * time.Second)
	mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: "catalog-b"})
	c.waitUntilHealthy()
	c.configure = func(config *serverconfig.Config) {
		disk := config.FS
		config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if _, err := disk.Stat(dataDirectory + "/log"); err == nil && operation.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	c.start("catalog-b")
	c.RunFor(5 * time.Second)
	require.Zero(t, c.describe("catalog-b").ReplicaId)
}

// No catalog puts the new address into the log, and the peer that has moved queries a member only until it is admitted.
func TestRestartedReplicaFindsAMovedPeerWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{SchedulerPaused: true})
	mustCall(c, api.TransferLeadership, &pb.TransferLeadershipRequest{Group: 1, Name: "n1b"})
	c.RunFor(time.Second)
	c.kill(catalogNames...)
	c.addresses = map[string]string{"n1a": "moved"}
	for _, name := range []string{"n1a", "n1c"} {
		c.restart(name)
		c.RunFor(8 * time.Second)
	}
	require.False(t, c.describe("n1c").Suspect)
}
