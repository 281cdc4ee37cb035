//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// rollBackCatalog runs change, kills every machine, and gives all catalog nodes their disks from before change.
func (c *cluster) rollBackCatalog(change func()) {
	var restores []func()
	for _, m := range c.groups[keyspace.CatalogGroup] {
		copied := m.copyDisk(true)
		restores = append(restores, func() { m.replaceDisk(copied) })
	}
	change()
	forEach(c.machines, (*machine).kill)
	c.world.Intercept = nil
	for _, restore := range restores {
		restore()
	}
}

// startWithRolledBackMove returns a stopped cluster whose catalog lacks the move of movedKey to targetGroup, where its
// value is "sold". sourceGroup still stores the released value "free".
func startWithRolledBackMove(t *testing.T) *cluster {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	writer := c.newClient()
	writer.execute(newPut(movedKey, "free"))
	c.rollBackCatalog(func() {
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			return simworld.Fate{Drop: matchCall(api.DeleteSpan.Name)(c, frame)}
		}
		c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
		c.waitForPhase(pb.HandoffReport_IMPORTED)
		writer.execute(newPut(movedKey, "sold"))
	})
	return c
}

// The second move has the generation of the first, so only its lineage tells sourceGroup that it is no repeat.
func TestRestoredCatalogGivesNoRangeASecondOwner(t *testing.T) {
	c := startWithRolledBackMove(t)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	forEach(c.groups[thirdGroup], (*machine).start)
	c.operator.commitChange(newSplit(newCut(movedKey, thirdGroup)))
	forEach(c.groups[sourceGroup], (*machine).start)
	c.runFor(5 * time.Second)
	forEach(c.groups[targetGroup], (*machine).start)
	c.runFor(5 * time.Second)
	c.pollRecovery(&pb.RecoverClusterRequest{RequestId: c.random.Uint64()})
	c.newClient().requireValue(movedKey, "sold")
}

// The catalog's version passes that of every group, and a later term has not seen the restore begin.
func TestCatalogDetectsRestoreAfterLaterVersionsAndRestart(t *testing.T) {
	c := startWithRolledBackMove(t)
	catalogMachines := c.groups[keyspace.CatalogGroup]
	forEach(catalogMachines, (*machine).start)
	for _, suffix := range []string{"", "1", "2", "3"} {
		c.operator.commitChange(newSplit(newCut(movedKey+suffix, sourceGroup)))
	}
	forEach(catalogMachines, (*machine).kill)
	forEach(c.machines, (*machine).start)
	c.runFor(5 * time.Second)

	response := c.runRecovery(&pb.RecoverClusterRequest{RequestId: c.random.Uint64()})
	require.Equal(t, []uint32{uint32(keyspace.CatalogGroup)}, response.GetForcedGroups())
	require.Empty(t, response.GetLossySpans())
	c.operator.finishChange(newSplit(newCut(movedKey+"4", thirdGroup)))
	c.newClient().requireValue(movedKey, "sold")
}

func TestCatalogThatIsForcedFromOneCopyLosesNoKey(t *testing.T) {
	c := startWithRolledBackMove(t)
	c.forceLogs(c.groups[keyspace.CatalogGroup][0])
	forEach(c.groups[thirdGroup], (*machine).start)
	c.operator.requestChange(newSplit(newCut(movedKey, thirdGroup)), time.Second)
	forEach(c.groups[sourceGroup], (*machine).start)
	c.runFor(5 * time.Second)
	forEach(c.groups[targetGroup], (*machine).start)
	require.Empty(t, c.runRecovery(&pb.RecoverClusterRequest{RequestId: c.random.Uint64()}).GetLossySpans())
	c.newClient().requireValue(movedKey, "sold")
}

// createThirdGroup starts three machines, and requires that the catalog gives their group the ID thirdGroup.
func (c *cluster) createThirdGroup(namePrefix string) (members []*machine) {
	for index := range 3 {
		members = append(members, c.addMachine(fmt.Sprint(namePrefix, index), thirdGroup))
	}
	forEach(members, (*machine).start)
	c.runFor(5 * time.Second)
	c.operator.addGroups([][]*machine{members})
	c.waitUntil("the new group", func() bool {
		return c.findView() != nil && c.findView().GetGroup(thirdGroup).GetState() == pb.GroupRecord_ACTIVE
	})
	return members
}

func TestRecoveryOfTwoGroupsWithOneIDLosesOnlyWhatItNames(t *testing.T) {
	c, client := startWithValue(t, "free")
	c.groups = append(c.groups, nil)
	var original []*machine
	c.rollBackCatalog(func() {
		original = c.createThirdGroup("original-")
		c.operator.finishChange(newSplit(newCut(movedKey, thirdGroup)))
		client.execute(newPut(movedKey, "sold"))
	})
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	forEach(c.groups[targetGroup], (*machine).start)
	duplicate := c.createThirdGroup("duplicate-")
	forEach(c.groups[sourceGroup], (*machine).start)
	forEach(original, (*machine).start)
	c.runFor(8 * time.Second)
	refusal := c.pollRecovery(&pb.RecoverClusterRequest{RequestId: c.random.Uint64()}).GetRefusal()
	require.Contains(t, refusal, "two sets of nodes run group 3")

	forEach(original, (*machine).kill)
	preview := c.pollRecovery(&pb.RecoverClusterRequest{RequestId: c.random.Uint64()})
	require.Contains(t, preview.GetRefusal(), "--accept-data-loss")
	require.NotEmpty(t, findLossCause(preview, movedKey))

	forEach(duplicate, (*machine).kill)
	forEach(original, (*machine).start)
	require.Empty(t, c.runRecovery(&pb.RecoverClusterRequest{RequestId: c.random.Uint64()}).GetLossySpans())
	c.newClient().requireValue(movedKey, "sold")
}

// Both moves have the same span, generation and target ID.
func TestSourceReleasesNothingToSecondGroupWithItsTargetsID(t *testing.T) {
	c, client := startWithValue(t, "free")
	c.groups = append(c.groups, nil)
	var original []*machine
	c.rollBackCatalog(func() {
		original = c.createThirdGroup("original-")
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			return simworld.Fate{Drop: matchCall(api.DeleteSpan.Name)(c, frame)}
		}
		c.operator.commitChange(newSplit(newCut(movedKey, thirdGroup)))
		c.runFor(2 * time.Second)
		client.execute(newPut(movedKey, "sold"))
	})
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	forEach(c.groups[targetGroup], (*machine).start)
	duplicate := c.createThirdGroup("duplicate-")
	c.operator.commitChange(newSplit(newCut(movedKey, thirdGroup)))
	c.runFor(time.Second)
	forEach(c.groups[sourceGroup], (*machine).start)
	c.runFor(5 * time.Second)
	for _, m := range duplicate {
		require.Equal(t, ownership.Prepared, m.getOwnership().Find([]byte(movedKey)).Phase)
	}

	forEach(duplicate, (*machine).kill)
	forEach(original, (*machine).start)
	require.Empty(t, c.runRecovery(&pb.RecoverClusterRequest{RequestId: c.random.Uint64()}).GetLossySpans())
	c.newClient().requireValue(movedKey, "sold")
}
