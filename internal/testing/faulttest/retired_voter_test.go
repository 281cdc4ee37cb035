//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The group loses power around the moment at which the catalog retires a voter. That voter reaches its peers but not
// the catalog, so it keeps running. The rule against retired voters must not block the election.
func TestGroupServesAfterAPowerLossAtTheEndOfAReplacement(t *testing.T) {
	t.Parallel()
	for _, stopsMember := range []bool{false, true} {
		for _, phase := range []string{"four members", "swapped", "retired"} {
			t.Run(fmt.Sprintf("%s, stopsMember=%t", phase, stopsMember), func(t *testing.T) {
				c, client := startWithValue(t, "sold")
				members := slices.Clone(c.groups[sourceGroup])
				replaced := members[0]
				kept := members[1]
				if stopsMember { // It returns with the configuration that has the retired voter.
					members[2].kill()
					c.runFor(demotionTime)
				}
				c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
					return simworld.Fate{Drop: frame.From == replaced.name && matchCall(api.RegisterNode.Name)(c, frame)}
				}
				members = append(members, c.operator.startReplacement(replaced))
				countMembers := func() int { return len(kept.server.(*node.Node).GetLogStatus().Members) }
				require.True(t, c.world.RunUntil(func() bool { return countMembers() == 4 }, waitTimeout))
				if phase != "four members" {
					require.True(t, c.world.RunUntil(func() bool { return countMembers() == 3 }, waitTimeout))
				}
				if phase == "retired" {
					require.True(t, c.world.RunUntil(func() bool {
						member, _ := c.findView().FindReplica(replaced.name)
						return member == nil
					}, waitTimeout))
				}
				forEach(members, (*machine).powerOff)
				c.runFor(time.Second)
				forEach(members, (*machine).start)
				require.True(t, c.world.RunUntil(func() bool { return c.findLeader(sourceGroup) != nil }, 5*time.Second))
				client.requireValue(movedKey, "sold")
			})
		}
	}
}

// The catalog's log lacks a replacement, so its list omits a current voter. That voter does not reach the catalog,
// which therefore cannot tell that it was restored.
func TestGroupServesAfterAPowerLossBesideAnOutdatedCatalog(t *testing.T) {
	t.Parallel()
	for name, isForced := range map[string]bool{"restored": false, "forced": true} {
		t.Run(name, func(t *testing.T) {
			c, _ := startWithValue(t, "sold")
			c.runFor(time.Second)
			catalogNodes := c.groups[keyspace.CatalogGroup]
			var restores []func()
			for _, m := range catalogNodes {
				copied := m.copyDisk(true)
				restores = append(restores, func() { m.replaceDisk(copied) })
			}
			replaced := c.groups[sourceGroup][0]
			spare := c.operator.startReplacement(replaced)
			c.operator.finishReplacement(replaced, spare)

			forEach(c.groups[sourceGroup], (*machine).powerOff)
			for _, restore := range restores {
				restore()
			}
			c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
				return simworld.Fate{Drop: frame.From == spare.name && matchCall(api.RegisterNode.Name)(c, frame)}
			}
			if isForced {
				c.forceLogs(catalogNodes[0])
			} else {
				forEach(catalogNodes, (*machine).start)
			}
			c.waitForLeader(keyspace.CatalogGroup)
			forEach(c.groups[sourceGroup], (*machine).start)
			require.True(t, c.world.RunUntil(func() bool { return c.findLeader(sourceGroup) != nil }, 5*time.Second))
		})
	}
}

// The group has finished the swap, but the catalog has not received its report, and answers every registration. The
// three have the disks and messages of a power loss at the start of the replacement.
func TestOldConfigurationElectsNoLeaderWhileItsVoterIsDeparting(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.enableBootIDs()
	old := slices.Clone(c.groups[sourceGroup])
	replaced := old[0]
	kept := old[1]
	old[2].kill()
	replacedDisk := replaced.copyDisk(true)
	keptDisk := kept.copyDisk(true)
	c.runFor(demotionTime)
	spare := c.operator.startReplacement(replaced)
	countMembers := func() int { return len(kept.server.(*node.Node).GetLogStatus().Members) }
	require.True(t, c.world.RunUntil(func() bool { return countMembers() == 4 }, waitTimeout))
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		return simworld.Fate{Drop: matchCall(api.ReportGroup.Name)(c, frame) || matchCall(api.DirectGroup.Name)(c, frame)}
	}
	require.True(t, c.world.RunUntil(func() bool { return countMembers() == 3 }, waitTimeout))
	client.execute(newPut(movedKey, "new"))
	require.Len(t, c.findView().GetGroup(sourceGroup).GetDeparting(), 1)

	spare.kill()
	replaced.replaceDisk(replacedDisk)
	kept.replaceDisk(keptDisk)
	forEach(old, (*machine).start)
	hasLeader := func() bool { return slices.ContainsFunc(old, func(m *machine) bool { return m.server.IsLeader() }) }
	require.False(t, c.world.RunUntil(hasLeader, 10*time.Second), "an old configuration elected a leader")

	c.world.Intercept = nil
	spare.start()
	client.requireValue(movedKey, "new")
}

// The history of TestFormerMemberThatIsCutOffFromTheCatalogCompletesNoOldConfiguration, except that the third member
// is isolated and never stops. It is enough that the catalog answers one of the three, whichever returns last.
func TestIsolatedMemberCompletesNoOldConfiguration(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct {
		answered []string
		last     string
	}{
		{[]string{"kept", "isolated"}, "replaced"},
		{[]string{"kept", "isolated"}, "isolated"},
		{[]string{"kept"}, "replaced"},
		{[]string{"kept"}, "kept"},
		{[]string{"isolated"}, "kept"},
		{[]string{"replaced"}, "replaced"},
	} {
		name := fmt.Sprintf("the catalog answers %v, and %s returns last", scenario.answered, scenario.last)
		t.Run(name, func(t *testing.T) { checkReturnOfOldConfiguration(t, scenario.answered, scenario.last) })
	}
}

// checkReturnOfOldConfiguration lets the catalog answer the members with answeredRoles, after 200 ms. The member with
// lastRole returns 10 s after the others.
func checkReturnOfOldConfiguration(t *testing.T, answeredRoles []string, lastRole string) {
	c, client := startWithValue(t, "old")
	c.enableBootIDs()
	old := slices.Clone(c.groups[sourceGroup])
	roles := []string{"replaced", "kept", "isolated"}
	replaced := old[0]
	kept := old[1]
	isolated := old[2]
	isIsolated := true
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if isIsolated && (frame.From == isolated.name || frame.To == isolated.name) {
			return simworld.Fate{Drop: true}
		}
		if matchCall(api.RegisterNode.Name)(c, frame) {
			return simworld.Fate{Drop: true, Copies: []time.Duration{200 * time.Millisecond}}
		}
		return simworld.Fate{}
	}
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
	replaced.replaceDisk(replacedDisk)
	kept.replaceDisk(keptDisk)
	returns := map[string]func(){
		"replaced": replaced.start,
		"kept":     kept.start,
		"isolated": func() { isIsolated = false },
	}
	for index, role := range roles {
		if !slices.Contains(answeredRoles, role) {
			c.disconnect([]string{old[index].name}, c.endpoints)
		}
		if role != lastRole {
			returns[role]()
		}
	}
	c.runFor(10 * time.Second)
	returns[lastRole]()
	hasLeader := func() bool { return slices.ContainsFunc(old, func(m *machine) bool { return m.server.IsLeader() }) }
	require.False(t, c.world.RunUntil(hasLeader, 10*time.Second), "an old configuration elected a leader")

	spare.start()
	client.requireValue(movedKey, "new")
}

// Only the disk of the kept member records the retirement, because it restarts after the catalog has answered it.
func TestRestartedMemberStillKnowsOfARetirement(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.enableBootIDs()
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
	client.execute(newPut(movedKey, "new"))

	spare.kill()
	replaced.replaceDisk(replacedDisk)
	kept.replaceDisk(keptDisk)
	kept.start()
	c.runFor(3 * time.Second)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	kept.kill()
	forEach(old, (*machine).start)
	hasLeader := func() bool { return slices.ContainsFunc(old, func(m *machine) bool { return m.server.IsLeader() }) }
	require.False(t, c.world.RunUntil(hasLeader, 10*time.Second), "an old configuration elected a leader")

	spare.start()
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	client.requireValue(movedKey, "new")
}
