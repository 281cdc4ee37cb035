package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

func TestLeaderServesOnlyFromTheLowestClusterVersion(t *testing.T) {
	c := launchCluster(t, nil)
	c.clusterVersion = version.MinCluster - 1
	c.waitUntil(func() bool { return len(c.reports) > 3 })
	require.Nil(t, c.getLeader())

	term := c.reports[len(c.reports)-1].GroupTerm
	c.clusterVersion = version.MinCluster
	c.waitUntil(func() bool { return c.getLeader() != nil && c.getLeader().node.Ownership().RouteVersion() == 1 })
	require.Equal(t, term, c.reports[len(c.reports)-1].GroupTerm, "the step needs no election")
}
