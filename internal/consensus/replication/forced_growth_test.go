package replication

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// A catalog of five has three members with a vote while it grows after a forced recovery. One stops and is demoted,
// and then a fourth joins.
func TestVoterRestartsAfterAGroupHasGrownBesideADeadMember(t *testing.T) {
	g, leader, voter, demoted := startDemotedGroup(t, 1)
	added := g.addNode()
	added.start()
	g.addNode()
	leader.replica.SetDesiredMembers(listMembers(g.nodes...))
	g.world.RunFor(settleTimeout)
	voter.restart()
	g.world.RunFor(settleTimeout)
	var violation error
	if g.findLeader() == nil {
		violation = errors.New(voter.replica.Status().Wait.Reason)
	}
	g.declareLostUntilSettled(demoted, leader, voter, added)
	g.waitUntilConverged()
	require.Empty(t, g.checker.violations)
	knownbug.ExpectFailure(t, "growing-catalog-promotes-dead-member", "waiting for "+demoted.getName(), violation)
}
