package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// A vote that is not stored could be given twice, so a majority of unwritable logs elects nobody.
func TestUnwritableLogsElectNoLeaderForReads(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	for _, follower := range followers {
		follower.isDiskFull = true
	}
	leader.kill()
	g.world.RunFor(10 * time.Second)
	var violation error
	if g.findLeader() == nil {
		violation = errors.New("no replica serves reads")
	}
	knownbug.ExpectFailure(t, "full-disks-elect-no-leader", "no replica serves reads", violation)
	for _, follower := range followers {
		follower.isDiskFull = false
	}
	require.True(t, g.commit().isApplied())
}
