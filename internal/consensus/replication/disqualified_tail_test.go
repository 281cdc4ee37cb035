package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The former leader's log is long enough, but conflicts with entries that the disqualified replica has truncated.
func TestDisqualifiedReplicaDoesNotCampaignForADivergedLog(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	diverged, followers := g.getRoles()
	disqualified := followers[0]
	disqualified.replica.Disqualify()
	g.partition(diverged)
	for range 400 {
		diverged.propose(1)
	}
	g.waitUntil("the other follower leads", settleTimeout, func() bool { return g.findLeader() == followers[1] })
	g.commitMany(300)
	g.world.RunFor(time.Second)
	followers[1].kill()
	diverged.setDisconnected(disqualified, false)
	electionCount := disqualified.replica.Status().ElectionCount
	g.requireNoService(disqualified, 30*time.Second)
	require.Equal(t, electionCount, disqualified.replica.Status().ElectionCount)
}
