//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

func (c *cluster) runBackup() *backup {
	b := c.startBackup(nil)
	c.waitUntil("the backup", func() bool { return b.isDone })
	return b
}

// requireBackupAfterRecovery requires that backups fail until the recovery, and then have expected for movedKey.
func (c *cluster) requireBackupAfterRecovery(expected string) {
	c.t.Helper()
	b := c.runBackup()
	require.ErrorContains(c.t, b.err, "was forced", "the backup has %v", b.values)
	c.endFaults()
	c.finishRecovery()
	require.Equal(c.t, expected, c.waitForBackup(c.startBackup(nil)).values[movedKey])
	c.newClient().requireValue(movedKey, expected)
}

func TestBackupAfterTheCatalogAndTheSourceHaveLostAMove(t *testing.T) {
	t.Parallel()
	for name, isTargetDown := range map[string]bool{"target up": false, "target down": true} {
		t.Run(name, func(t *testing.T) {
			c, writer := startWithValue(t, "free")
			c.loseCatalogAndGroupEntries(sourceGroup, func() {
				c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
				writer.execute(newPut(movedKey, "sold"))
			})
			if isTargetDown {
				forEach(c.groups[targetGroup], (*machine).kill)
			}
			c.requireNoRead(c.newClient(), movedKey)
			c.requireBackupAfterRecovery("sold")
		})
	}
}

func TestBackupAfterTheCatalogAndAGroupHaveLostNoMove(t *testing.T) {
	c, _ := startWithValue(t, "free")
	c.loseCatalogAndGroupEntries(sourceGroup, func() {})
	c.requireBackupAfterRecovery("free")
}

// The target had the only copy.
func TestBackupAfterTheCatalogAndTheTargetHaveLostAMove(t *testing.T) {
	c, writer := startWithValue(t, "free")
	writer.execute(newPut("a", "unmoved"))
	c.loseCatalogAndGroupEntries(targetGroup, func() {
		c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	})
	require.ErrorContains(t, c.runBackup().err, "no route contains the keys")
	require.Equal(t, "no_copy", findLossCause(c.finishRecovery(), movedKey))
	require.Equal(t, map[string]string{"a": "unmoved"}, c.waitForBackup(c.startBackup(nil)).values)
	writer.execute(newPut(movedKey, "new"))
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

func TestBackupAfterTheCatalogAndTheSourceHaveLostAMoveToANewGroup(t *testing.T) {
	c, writer := startWithValue(t, "free")
	c.loseCatalogAndGroupEntries(sourceGroup, func() { c.moveToNewGroup(writer) })
	c.requireBackupAfterRecovery("sold")
}

// Every running process has the state that it has if the two logs have lost no move, or one that has not continued.
// Only the operator knows that a third group exists.
func TestRecoveryNeedsTheGroupCountIfAnUnlistedGroupIsDown(t *testing.T) {
	t.Parallel()
	for name, forced := range map[string]keyspace.GroupID{"source": sourceGroup, "first target": targetGroup} {
		t.Run(name, func(t *testing.T) {
			c, writer := startWithValue(t, "free")
			c.loseCatalogAndGroupEntries(forced, func() {
				if forced == targetGroup {
					c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
				}
				c.moveToNewGroup(writer)
				forEach(c.groups[unlistedGroup], (*machine).kill)
			})
			for _, groupCount := range []*uint32{nil, new(uint32(unlistedGroup))} {
				request := c.newRecoveryRequest()
				request.GroupCount = groupCount
				require.Contains(t, c.pollRecovery(request).GetRefusal(), "--group-count")
			}
			expectedError := "group 1 was forced"
			if forced == targetGroup { // It has no route, so it is not asked for a pin.
				expectedError = "no route contains the keys"
			}
			b := c.runBackup()
			require.ErrorContains(t, b.err, expectedError, "the backup has %v", b.values)
			c.requireNoRead(c.newClient(), movedKey)

			c.endFaults()
			c.runFor(5 * time.Second)
			require.Empty(t, findLossCause(c.finishRecovery(), movedKey))
			require.Equal(t, "sold", c.waitForBackup(c.startBackup(nil)).values[movedKey])
		})
	}
}

func TestRecoveryNeedsAnUnlistedGroupAfterTheCatalogRestarts(t *testing.T) {
	c, writer := startWithValue(t, "free")
	c.loseCatalogAndGroupEntries(sourceGroup, func() { c.moveToNewGroup(writer) })
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	c.runFor(15 * time.Second)
	forEach(c.groups[unlistedGroup], (*machine).kill)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	c.runFor(15 * time.Second)
	request := c.newRecoveryRequest()
	c.pollUntil(func() string {
		if response := c.requestRecovery(request); len(response.GetAwaitedGroups()) == 0 {
			return "the recovery waits for no group: " + response.String()
		}
		return ""
	})
	c.requireBackupAfterRecovery("sold")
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
	require.ErrorContains(t, b.err, "group 1 was forced", "the backup has %v", b.values)
	c.endFaults()
	c.finishRecovery()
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
	})
	c.requireBackupAfterRecovery("sold")
}
