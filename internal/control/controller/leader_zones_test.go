package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// listLeaderZones returns the sorted zones of the storage groups' leaders, and that of the catalog's.
func listLeaderZones(status documents.Status) (zones string) {
	var storageZones []string
	for _, group := range status.Groups {
		storageZones = append(storageZones, group.Leader[max(len(group.Leader)-1, 0):])
	}
	slices.Sort(storageZones)
	return strings.Join(storageZones, "") + " " + status.Catalog.Leader[len(status.Catalog.Leader)-1:]
}

func (c *testCluster) setLeaderZones(zones ...string) error {
	request := &pb.UpdateSettingsRequest{RequestId: c.Rand().Uint64(), LeaderZones: &pb.ZoneList{Names: zones}}
	_, err := callGroup(c, c.catalog, api.UpdateSettings, request)
	return err
}

func (c *testCluster) waitForLeaderZones(prefix string) {
	c.t.Helper()
	c.waitForStatus(func(status documents.Status) bool { return strings.HasPrefix(listLeaderZones(status), prefix) })
}

func TestLeadersStayInTheLeaderZones(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, nil)
	require.ErrorContains(t, c.setLeaderZones("a", "east"), `no node is in zone "east"`)
	require.ErrorContains(t, c.setLeaderZones(""), "no node is in zone")
	require.NoError(t, c.setLeaderZones("c", "c"))
	require.Equal(t, []string{"c"}, c.getStatus().LeaderZones)
	c.waitForLeaderZones("cc c")
	term := c.getStatus().Groups[0].Term
	c.RunFor(2 * minLeaderAge)
	require.Equal(t, term, c.getStatus().Groups[0].Term, "balancing has moved a leader")

	// Another zone leads while the preferred replica is down.
	preferred := c.getLeader(1)
	c.kill(preferred)
	c.waitForStatus(func(status documents.Status) bool {
		return !slices.Contains([]string{"", preferred}, status.Groups[0].Leader)
	})
	c.RunFor(time.Second)
	c.start(preferred)
	c.waitForLeaderZones("cc c")

	require.NoError(t, c.setLeaderZones("a", "b"))
	c.waitForLeaderZones("ab ")
	require.NoError(t, c.setLeaderZones())
	require.Empty(t, c.getStatus().LeaderZones)
}

func TestLeaderZonesApplyWhileTheSchedulerIsPausedAndAZoneIsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{SchedulerPaused: true})
	leader := c.getLeader(1)
	others := slices.DeleteFunc(listMemberNames(c.getStatus(), 1), func(name string) bool { return name == leader })
	c.kill(others[0])
	zone := others[1][len(others[1])-1:]
	require.NoError(t, c.setLeaderZones(zone))
	c.waitForLeaderZones(zone + " " + zone)
}
