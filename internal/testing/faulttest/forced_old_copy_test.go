//go:build !race

package faulttest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The survivor of a forced recovery is copied while it is the only voter. Its two learners are cut off and replaced,
// and never stop. The copy later reaches them and the catalog, which lists the two new voters, but not those voters.
func TestCopyOfAForcedSurvivorDoesNotLeadBesideReplacedLearners(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.enableBootIDs()
	survivor := c.waitForLeader(sourceGroup)
	learners := c.listPeers(survivor)
	c.forceLogs(survivor)
	c.recoverCluster()
	c.disconnect(getNames(learners), []string{survivor.name})
	forEach(learners, (*machine).start)
	c.runFor(demotionTime)
	require.True(t, survivor.getLogStatus().Forced)
	require.Len(t, survivor.getLogStatus().Members, 3)
	oldDisk := survivor.copyDisk(true)

	learnerNames := getNames(learners)
	reachableNames := getNames(learners)
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		hasLearner := slices.Contains(learnerNames, frame.From) || slices.Contains(learnerNames, frame.To)
		isReachable := slices.Contains(reachableNames, frame.From) && slices.Contains(reachableNames, frame.To)
		return simworld.Fate{Drop: hasLearner && !isReachable}
	}
	var spares []*machine
	for _, learner := range learners {
		spares = append(spares, c.operator.startReplacement(learner))
		c.waitUntil("the replacement of "+learner.name, func() bool {
			member, _ := c.findView().FindReplica(learner.name)
			return member == nil
		})
	}
	c.runFor(demotionTime)
	require.Equal(t, 3, survivor.getLogStatus().VoterCount)
	client.execute(newPut(movedKey, "new"))

	forEach(spares, (*machine).kill)
	survivor.replaceDisk(oldDisk)
	survivor.start()
	require.Contains(t, c.requireNoLeader([]*machine{survivor}), "which may hold acknowledged writes")
	c.world.Heal()
	reachableNames = append(reachableNames, survivor.name)
	var violation error
	if c.world.RunUntil(survivor.server.IsLeader, 10*time.Second) {
		violation = errors.New("the copy leads without the later write")
	}
	knownbug.ExpectFailure(t, "forced-survivor-copy-leads-alone", "the copy leads", violation)
}
