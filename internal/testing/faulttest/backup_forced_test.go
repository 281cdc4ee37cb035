//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// loseCatalogAndGroupEntries runs change while one replica each of the catalog and of group is down, and then forces
// a recovery from both replicas.
func (c *cluster) loseCatalogAndGroupEntries(group keyspace.GroupID, change func()) {
	survivors := []*machine{c.getFollowers(keyspace.CatalogGroup)[0], c.getFollowers(group)[0]}
	c.runFor(time.Second)
	forEach(survivors, (*machine).kill)
	change()
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	forEach(c.groups[group], (*machine).kill)
	forEach(survivors, (*machine).start)
	c.runFor(4 * time.Second)
	for _, survivor := range survivors {
		caller := rpc.NewGroup(c.operator.calls, []string{survivor.name}, waitTimeout/4)
		invoke(c, caller, api.ForceReplica, &pb.ForceReplicaRequest{})
	}
	c.runFor(time.Second)
	forEach(c.groups[group], (*machine).start)
	c.runFor(15 * time.Second) // Only followers have pins, so they must rejoin.
}

func (c *cluster) runBackup() *backup {
	b := c.startBackup(nil)
	c.waitUntil("the backup", func() bool { return b.isDone })
	return b
}

func TestBackupFailsIfTheCatalogAndTheSourceHaveLostAMove(t *testing.T) {
	for name, isTargetDown := range map[string]bool{"target up": false, "target down": true} {
		t.Run(name, func(t *testing.T) {
			c, writer := startWithValue(t, "free")
			c.loseCatalogAndGroupEntries(sourceGroup, func() {
				c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
				writer.execute(newPut(movedKey, "sold"))
			})
			expectedError := "overlap"
			if isTargetDown {
				forEach(c.groups[targetGroup], (*machine).kill)
				expectedError = "group 2 has no pin"
			}
			b := c.runBackup()
			require.ErrorContains(t, b.err, expectedError, "the backup has %v", b.values)
		})
	}
}

func TestBackupSucceedsIfTheCatalogAndAGroupHaveLostNoMove(t *testing.T) {
	c, _ := startWithValue(t, "free")
	c.loseCatalogAndGroupEntries(sourceGroup, func() {})
	require.Equal(t, map[string]string{movedKey: "free"}, c.waitForBackup(c.startBackup(nil)).values)
}

func TestBackupAfterTheCatalogAndTheTargetHaveLostAMove(t *testing.T) {
	c, _ := startWithValue(t, "free")
	c.loseCatalogAndGroupEntries(targetGroup, func() {
		c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	})
	b := c.runBackup()
	knownbug.ExpectFailure(t, "recovery-forced-catalog-and-group-no-backup", "no route contains the keys", b.err)
}

const unlistedGroup = targetGroup + 1

// moveToNewGroup creates unlistedGroup, moves movedKey there and writes "sold".
func (c *cluster) moveToNewGroup(writer *client) {
	c.groups = append(c.groups, nil)
	for _, name := range []string{"g3-0", "g3-1", "g3-2"} {
		c.addMachine(name, unlistedGroup).start()
	}
	c.runFor(2 * time.Second)
	c.operator.addGroups(c.groups[unlistedGroup:])
	c.runFor(2 * time.Second)
	if c.hasCutAtMovedKey() {
		c.operator.finishChange(newMove(movedKey, unlistedGroup))
	} else {
		c.operator.finishChange(newSplit(newCut(movedKey, unlistedGroup)))
	}
	writer.execute(newPut(movedKey, "sold"))
}

func TestBackupFailsIfTheCatalogAndTheSourceHaveLostAMoveToANewGroup(t *testing.T) {
	c, writer := startWithValue(t, "free")
	c.loseCatalogAndGroupEntries(sourceGroup, func() { c.moveToNewGroup(writer) })
	b := c.runBackup()
	require.ErrorContains(t, b.err, "overlap", "the backup has %v", b.values)
}

// Every running process has the state that it has in TestBackupSucceedsIfTheCatalogAndAGroupHaveLostNoMove.
func TestBackupAfterTheCatalogAndTheSourceHaveLostAMoveToANewGroupThatIsDown(t *testing.T) {
	c, writer := startWithValue(t, "free")
	c.loseCatalogAndGroupEntries(sourceGroup, func() {
		c.moveToNewGroup(writer)
		forEach(c.groups[unlistedGroup], (*machine).kill)
	})
	var violation error
	if b := c.runBackup(); b.err == nil && b.values[movedKey] != "sold" {
		violation = fmt.Errorf("the backup has the value %q", b.values[movedKey])
	}
	knownbug.ExpectFailure(t, "backup-omits-unlisted-group", `the backup has the value "free"`, violation)
}

// Every running process has the state that it has in TestBackupAfterTheCatalogAndTheTargetHaveLostAMove. So a backup
// must not take a range without an owner as empty.
func TestBackupFailsIfALostMoveHasContinuedToANewGroupThatIsDown(t *testing.T) {
	c, writer := startWithValue(t, "free")
	c.loseCatalogAndGroupEntries(targetGroup, func() {
		c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
		c.moveToNewGroup(writer)
		forEach(c.groups[unlistedGroup], (*machine).kill)
	})
	require.ErrorContains(t, c.runBackup().err, "no route contains the keys")
}

func TestBackupNeedsAnUnlistedGroupAfterTheCatalogRestarts(t *testing.T) {
	c, writer := startWithValue(t, "free")
	c.loseCatalogAndGroupEntries(sourceGroup, func() { c.moveToNewGroup(writer) })
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	c.runFor(15 * time.Second)
	forEach(c.groups[unlistedGroup], (*machine).kill)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	c.runFor(5 * time.Second)
	b := c.runBackup()
	require.ErrorContains(t, b.err, "group 3 has no pin", "the backup has %v", b.values)
}

func TestBackupNeedsTheTargetOfAForcedSource(t *testing.T) {
	c, _ := startWithValue(t, "free")
	c.loseRelease(func() {
		forEach(c.groups[targetGroup], (*machine).kill)
		forEach(c.groups[keyspace.CatalogGroup], (*machine).kill) // The next leader has no report of the target.
		forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	})
	c.runFor(15 * time.Second)
	b := c.runBackup()
	require.ErrorContains(t, b.err, "group 2", "the backup has %v", b.values)
	c.endFaults()
	require.Equal(t, "sold", c.waitForBackup(c.startBackup(nil)).values[movedKey])
}

func TestBackupTakesNoOldCopyOfARangeThatReturnsToAForcedGroup(t *testing.T) {
	c, writer := startWithValue(t, "free")
	c.loseLogEntries(sourceGroup, func() {
		c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
		writer.execute(newPut(movedKey, "sold"))
		c.dropExports()
		c.operator.commitChange(newMove(movedKey, sourceGroup))
		c.waitForAcquire(sourceGroup)
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			return simworld.Fate{Drop: c.isMember(frame.From, keyspace.CatalogGroup) && c.isMember(frame.To, sourceGroup)}
		}
	})
	b := c.runBackup()
	require.ErrorContains(t, b.err, "has released a later copy", "the backup has %v", b.values)
	c.endFaults()
	c.waitUntilSettled()
	require.Equal(t, "sold", c.waitForBackup(c.startBackup(nil)).values[movedKey])
}
