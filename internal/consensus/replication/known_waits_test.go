package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The second voter's machine keeps running, so its memory could show that the disk has not been rolled back.
func TestVoterProcessRestartsBeforeASilentOneIsDemoted(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	_, followers := g.getRoles()
	followers[0].cutPower()
	g.world.RunFor(time.Second)
	followers[1].restart()
	g.world.RunFor(2 * time.Second)
	var violation error
	if !g.world.RunUntil(func() bool { return g.findLeader() != nil }, 4*demotionDelay) {
		violation = errors.New("two intact replicas elect no leader")
	}
	knownbug.ExpectFailure(t, "early-restart-stops-group", "no leader", violation)
}

// The demotion has not ended, so the absent replica is still a voter, and each quorum needs the empty one.
func TestEmptyReplicaRevokesADeclarationWhenTheMemberReturns(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	g.commit()
	leader, followers := g.getRoles()
	empty := followers[0]
	absent := followers[1]
	absent.cutPower()
	g.waitForVoterCount(2)
	leader.restart()
	empty.restartWith(newDisk())
	g.world.RunFor(3 * time.Second)
	require.False(t, g.declareLostOnce(absent, leader, empty))
	g.world.RunFor(3 * time.Second)
	absent.start()
	hasLeader := func() bool { return g.findLeader() != nil }
	var violation error
	if !g.world.RunUntil(hasLeader, 4*demotionDelay) {
		violation = errors.New("the three replicas elect no leader")
	}
	knownbug.ExpectFailure(t, "empty-replica-keeps-declaration", "no leader", violation)
	empty.restart()
	require.True(t, g.world.RunUntil(hasLeader, 2*time.Second))
}
