package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// loseLeaderOfDisqualifiedReplica leaves the newest log to the disqualified replica.
func loseLeaderOfDisqualifiedReplica(t *testing.T) (disqualified, intact *testNode) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	followers[0].replica.Disqualify()
	leader.setDisconnected(followers[1], true)
	g.commit()
	leader.kill()
	g.world.RunFor(30 * time.Second)
	return followers[0], followers[1]
}

func TestGroupElectsALeaderIfADisqualifiedReplicaHasTheNewestLog(t *testing.T) {
	_, intact := loseLeaderOfDisqualifiedReplica(t)
	var violation error
	if !intact.leadership.IsLeader {
		violation = errors.New("the intact replica does not lead")
	}
	knownbug.ExpectFailure(t, "outvoted-log-blocks-election", "does not lead", violation)
}

func TestForcedRecoveryNamesTheWayAroundADisqualifiedReplica(t *testing.T) {
	disqualified, intact := loseLeaderOfDisqualifiedReplica(t)
	_, err := disqualified.forceRecovery(true)
	require.ErrorContains(t, err, "outvoted")
	disqualified.kill()
	_, err = intact.forceRecovery(true)
	require.NoError(t, err)
}
