//go:build !race

package faulttest

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/process/lifecycle"
)

func TestGroupServesWithoutTheCatalogAfterItsForcedRecovery(t *testing.T) {
	runWithEachRestart(t, testMembersAfterRestart)
}

// The catalog loses a replacement, so until the recovery its own list is the older one.
func testMembersAfterRestart(t *testing.T, restart func(*cluster)) {
	c, client := startWithValue(t, "sold")
	c.loseLogEntries(keyspace.CatalogGroup, func() {
		replaced := c.groups[sourceGroup][0]
		c.operator.finishReplacement(replaced, c.operator.startReplacement(replaced))
	})
	c.recoverCluster()
	c.runFor(3 * time.Second)
	client.requireValue(movedKey, "sold")

	restart(c)
	client.requireValue(movedKey, "sold")
}

// One member has stored that the catalog retired another. The force undoes that replacement, and a forced catalog
// replaces no stored list before the recovery, which needs the group's leader.
func TestForceOutdatesStoredListOfMembers(t *testing.T) {
	c, _ := startWithValue(t, "old")
	old := slices.Clone(c.groups[sourceGroup])
	replaced := old[0]
	kept := old[1]
	old[2].kill()
	replacedDisk := replaced.copyDisk(true)
	keptDisk := kept.copyDisk(true)
	c.runFor(demotionTime)
	spare := c.operator.startReplacement(replaced)
	c.waitUntil("the replacement", func() bool {
		member, _ := c.findView().FindReplica(replaced.name)
		return member == nil
	})
	spare.kill()
	replaced.replaceDisk(replacedDisk)
	kept.replaceDisk(keptDisk)
	kept.start()
	c.runFor(3 * time.Second)

	c.forceLogs(c.groups[keyspace.CatalogGroup][0])
	forEach(old, (*machine).start)
	c.runFor(4 * time.Second)
	kept.forceLog()
	c.runFor(5 * time.Second)
	forEach(old, (*machine).powerOff)
	forEach(old, (*machine).start)
	require.True(t, c.runUntil(func() bool { return c.findLeader(sourceGroup) != nil }, 10*time.Second), "no leader")
	c.recoverCluster()
	c.newClient().requireValue(movedKey, "old")

	// No operator has agreed to erase the successor, which may have the only copy of later writes.
	spare.start()
	c.runFor(10 * time.Second)
	require.Positive(t, spare.countFileBytes(path.Join("/data", lifecycle.LogDirectory)), "bytes of its log")
}
