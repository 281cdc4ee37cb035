package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

func TestLeaderFollowsTheWriteRatesOfItsFollowers(t *testing.T) {
	const fastRate, slowRate = 10 * minRedundantWriteRate, minRedundantWriteRate / 10
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	getRate := func(firstRate, secondRate int64) int64 {
		followers[0].maxWriteRate = firstRate
		followers[1].maxWriteRate = secondRate
		g.world.RunFor(2 * reachableTicks * timing.RaftTick)
		return leader.replica.Status().FollowerWriteRate
	}
	require.Zero(t, getRate(0, 0))
	require.EqualValues(t, fastRate, getRate(fastRate, 0))
	require.EqualValues(t, minRedundantWriteRate, getRate(slowRate, 0), "a quorum does not need the slow follower")
	require.EqualValues(t, 2*slowRate, getRate(slowRate, 2*slowRate), "a quorum needs the faster follower")
	require.Zero(t, getRate(0, 0))
	followers[1].kill()
	require.EqualValues(t, slowRate, getRate(slowRate, 0))
}
