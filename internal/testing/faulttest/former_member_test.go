//go:build !race

package faulttest

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The two voters of an old configuration start from copies of that time. One has since been replaced, which only the
// catalog can tell them. It answers their registrations later than their requests for the time.
func TestRolledBackFormerMemberAsksTheCatalogBeforeItVotes(t *testing.T) {
	t.Parallel()
	for name, restartsCatalog := range map[string]bool{"the catalog runs": false, "the catalog starts too": true} {
		t.Run(name, func(t *testing.T) {
			c, client := startWithValue(t, "old")
			members := c.groups[sourceGroup]
			replaced := members[0]
			kept := members[1]
			demoted := members[2]
			demoted.kill()
			c.runFor(demotionTime)
			replacedDisk := replaced.copyDisk(true)
			keptDisk := kept.copyDisk(true)
			demoted.start()
			spare := c.operator.startReplacement(replaced)
			c.operator.finishReplacement(replaced, spare)
			client.execute(newPut(movedKey, "new"))

			forEach([]*machine{demoted, spare}, (*machine).kill)
			replaced.replaceDisk(replacedDisk)
			kept.replaceDisk(keptDisk)
			c.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
				if matchCall(api.RegisterNode.Name)(c, frame) {
					fate = simworld.Fate{Drop: true, Copies: []time.Duration{200 * time.Millisecond}}
				}
				return fate
			}
			if restartsCatalog {
				forEach(c.groups[keyspace.CatalogGroup], func(m *machine) { m.kill(); m.start() })
			}
			forEach([]*machine{replaced, kept}, (*machine).start)
			hasLeader := func() bool { return replaced.server.IsLeader() || kept.server.IsLeader() }
			require.False(t, c.world.RunUntil(hasLeader, 5*time.Second), "two old disks elected a leader")

			c.world.Intercept = nil
			replaced.kill()
			forEach([]*machine{demoted, spare}, (*machine).start)
			client.requireValue(movedKey, "new")
		})
	}
}

func TestRolledBackFormerMemberElectsNobodyWithoutTheCatalog(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.enableBootIDs()
	members := c.groups[sourceGroup]
	replaced := members[0]
	kept := members[1]
	demoted := members[2]
	demoted.kill()
	c.runFor(demotionTime)
	replacedDisk := replaced.copyDisk(true)
	keptDisk := kept.copyDisk(true)
	demoted.start()
	spare := c.operator.startReplacement(replaced)
	c.operator.finishReplacement(replaced, spare)
	client.execute(newPut(movedKey, "new"))

	forEach([]*machine{demoted, spare}, (*machine).kill)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	replaced.replaceDisk(replacedDisk)
	kept.replaceDisk(keptDisk)
	forEach([]*machine{replaced, kept}, (*machine).start)
	hasLeader := func() bool { return replaced.server.IsLeader() || kept.server.IsLeader() }
	require.False(t, c.world.RunUntil(hasLeader, 10*time.Second), "two old disks elected a leader")

	// The catalog answers only the current member.
	c.disconnect([]string{replaced.name}, c.endpoints)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	require.False(t, c.world.RunUntil(hasLeader, 10*time.Second), "two old disks elected a leader")

	forEach([]*machine{demoted, spare}, (*machine).start)
	client.requireValue(movedKey, "new")
}

func TestCatalogConfirmsTwoVotersAfterTheirPowerLoss(t *testing.T) {
	c, client := startWithValue(t, "value")
	members := c.groups[sourceGroup]
	members[2].kill()
	c.runFor(demotionTime)
	forEach(members[:2], (*machine).powerOff)
	forEach(members[:2], (*machine).start)
	require.True(t, c.world.RunUntil(func() bool { return c.findLeader(sourceGroup) != nil }, time.Second))
	client.requireValue(movedKey, "value")
}

// Only one current member has an old disk. The catalog answers it and the third, but not the replaced member.
func TestFormerMemberThatIsCutOffFromTheCatalogCompletesNoOldConfiguration(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.enableBootIDs()
	members := c.groups[sourceGroup]
	replaced := members[0]
	kept := members[1]
	stopped := members[2]
	stopped.kill()
	replacedDisk := replaced.copyDisk(true)
	keptDisk := kept.copyDisk(true)
	c.runFor(demotionTime)
	spare := c.operator.startReplacement(replaced)
	c.waitUntil("the replacement", func() bool {
		member, _ := c.findView().FindReplica(replaced.name)
		return member == nil
	})
	client.execute(newPut(movedKey, "new"))

	spare.kill()
	c.disconnect([]string{replaced.name}, c.endpoints)
	replaced.replaceDisk(replacedDisk)
	kept.replaceDisk(keptDisk)
	old := []*machine{replaced, kept, stopped}
	forEach(old, (*machine).start)
	hasLeader := func() bool { return slices.ContainsFunc(old, func(m *machine) bool { return m.server.IsLeader() }) }
	require.False(t, c.world.RunUntil(hasLeader, 10*time.Second), "an old configuration elected a leader")

	spare.start()
	client.requireValue(movedKey, "new")
}

// One of two voters is cut off, declared lost and replaced, but never stops. The other then starts from a copy of that
// time, which is the only faulty disk among the current members.
func TestDeclaredVoterThatStillRunsElectsNobodyWithACopyOfTheOther(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.enableBootIDs()
	members := slices.Clone(c.groups[sourceGroup])
	declared := members[0]
	kept := members[1]
	demoted := members[2]
	demoted.kill()
	c.runFor(demotionTime)
	keptDisk := kept.copyDisk(true)
	isIsolated := true
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		return simworld.Fate{Drop: isIsolated && (frame.From == declared.name || frame.To == declared.name)}
	}
	demoted.start()
	c.runFor(demotionTime)
	c.operator.declareLost(members[1:], &pb.DeclareLostRequest{Names: []string{declared.name}})
	spare := c.operator.startReplacement(declared)
	c.waitUntil("the replacement", func() bool {
		member, _ := c.findView().FindReplica(declared.name)
		return member == nil
	})
	client.execute(newPut(movedKey, "new"))

	forEach([]*machine{demoted, spare}, (*machine).kill)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	kept.replaceDisk(keptDisk)
	kept.start()
	isIsolated = false
	require.Contains(t, c.requireNoLeader([]*machine{kept, declared}), "wait for the catalog's leader")

	forEach([]*machine{demoted, spare}, (*machine).start)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	client.requireValue(movedKey, "new")
}

// The declared voter has stored the joint configuration of its replacement, but never learns that it is committed. The
// other voter and the new member finish without the demoted member, which is cut off and never stops either.
func TestDeclarationDuringASwapLeavesNoQuorumForACopy(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.enableBootIDs()
	kept := c.waitForLeader(sourceGroup)
	followers := c.getFollowers(sourceGroup)
	declared := followers[0]
	demoted := followers[1]
	getID := func(m *machine) uint64 {
		member, _ := c.findView().FindReplica(m.name)
		return member.GetReplicaId()
	}
	outgoingIDs := slices.Sorted(slices.Values([]uint64{getID(kept), getID(declared)}))
	outgoingField, err := proto.Marshal(&pb.Membership{OutgoingVoters: outgoingIDs})
	require.NoError(t, err)
	isolatedNames := []string{demoted.name}
	hasSentSwap := false
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		isLost := slices.Contains(isolatedNames, frame.From) || slices.Contains(isolatedNames, frame.To)
		if frame.From == kept.name && frame.To == declared.name {
			isLost = isLost || hasSentSwap
			hasSentSwap = hasSentSwap || bytes.Contains(frame.Payload, outgoingField)
		}
		return simworld.Fate{Drop: isLost}
	}
	c.runFor(demotionTime)
	keptDisk := kept.copyDisk(true)
	spare := c.operator.startReplacement(declared)
	c.waitUntil("the swap", func() bool { return kept.getLogStatus().ChangingMembers })
	isolatedNames = append(isolatedNames, declared.name)
	c.runFor(demotionTime)
	require.True(t, kept.getLogStatus().ChangingMembers)
	require.False(t, declared.getLogStatus().ChangingMembers)
	c.operator.declareLost([]*machine{kept, spare}, &pb.DeclareLostRequest{Names: []string{declared.name}})
	client.execute(newPut(movedKey, "new"))

	spare.kill()
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	kept.replaceDisk(keptDisk)
	kept.start()
	c.world.Intercept = nil
	require.Contains(t, c.requireNoLeader([]*machine{kept, declared, demoted}), "wait for the catalog's leader")

	spare.start()
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	client.requireValue(movedKey, "new")
}

// The restarted voter needs a witness: the catalog, or the demoted member.
func TestOneOfTwoVotersRestartsOnceTheCatalogAnswers(t *testing.T) {
	c, client := startWithValue(t, "value")
	c.enableBootIDs()
	members := c.groups[sourceGroup]
	members[2].kill()
	c.runFor(demotionTime)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	members[0].kill()
	members[0].start()
	c.runFor(3 * time.Second)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	client.requireValue(movedKey, "value")
}
