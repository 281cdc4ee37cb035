package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func (c *testCluster) registerStartingGateway(name string) *pb.GatewayList {
	request := &pb.RegisterGatewayRequest{Name: "gateway", NeedsCurrentUsers: true}
	list, err := callGroup(c, c.dial(name), api.RegisterGateway, request)
	require.NoError(c.t, err)
	return list
}

func TestStartingGatewayGetsNoUsersWithoutAnyMajority(t *testing.T) {
	t.Parallel()
	for index, survivor := range catalogNames {
		c := newCluster(t, 1, &pb.ClusterSettings{})
		require.False(t, c.registerStartingGateway(survivor).MayHaveOutdatedUsers, survivor)

		others := []string{catalogNames[(index+1)%3], catalogNames[(index+2)%3]}
		others = append(others, "n1a", "n1b")
		c.kill(others...)
		require.True(t, c.registerStartingGateway(survivor).MayHaveOutdatedUsers, "%s, before it detects the loss", survivor)
		c.RunFor(5 * time.Second)
		require.True(t, c.registerStartingGateway(survivor).MayHaveOutdatedUsers, survivor)

		c.start(others...)
		c.waitUntilHealthy()
		require.False(t, c.registerStartingGateway(survivor).MayHaveOutdatedUsers, survivor)
	}
}

// The paused node, the leader or a follower, gets the gateway's call before it notices that it is cut off.
// It reaches no majority of a storage group either.
func TestStartingGatewayGetsNoRemovedUserFromLaggingNode(t *testing.T) {
	t.Parallel()
	for _, lagging := range catalogNames {
		c := newCluster(t, 1, &pb.ClusterSettings{})
		c.registerStartingGateway(lagging)
		others := slices.DeleteFunc(slices.Clone(catalogNames), func(name string) bool { return name == lagging })
		c.processes[lagging].Pause()
		for _, name := range others {
			c.SetBlocked(lagging, name, true)
			c.SetBlocked(name, lagging, true)
		}
		for _, name := range []string{"n1a", "n1b"} {
			c.SetBlocked(lagging, name, true)
		}
		c.RunFor(5 * time.Second)
		mustCall(c, api.ChangeUser, &pb.UserChange{RequestId: 1, Action: pb.UserChange_REMOVE, Name: "write"})
		c.processes[lagging].Resume()

		list := c.registerStartingGateway(lagging)
		require.True(t, list.MayHaveOutdatedUsers, lagging)
		for _, name := range others {
			list = c.registerStartingGateway(name)
			require.False(t, list.MayHaveOutdatedUsers, name)
			require.False(t, list.HasUnconfirmedUsers, name)
			require.NotNil(t, list.Users.GetTable(), name)
			require.Nil(t, usertable.FindUser(list.Users.Table, "write"), name)
		}
	}
}

// The only running catalog node has missed a removal, and so has one storage node.
func TestStartingGatewayGetsUsersFromStorageNodesWithoutCatalogQuorum(t *testing.T) {
	t.Parallel()
	for index, survivor := range catalogNames {
		c := newCluster(t, 1, &pb.ClusterSettings{})
		c.kill("n1a")
		c.processes[survivor].Pause()
		others := []string{catalogNames[(index+1)%3], catalogNames[(index+2)%3]}
		for _, name := range others {
			c.SetBlocked(name, survivor, true)
		}
		c.RunFor(5 * time.Second)
		mustCall(c, api.ChangeUser, &pb.UserChange{RequestId: 1, Action: pb.UserChange_REMOVE, Name: "write"})
		c.RunFor(5 * time.Second)
		c.kill(others...)
		c.kill("n1b")
		c.start("n1a")
		c.processes[survivor].Resume()

		list := c.registerStartingGateway(survivor)
		require.False(t, list.MayHaveOutdatedUsers, survivor)
		require.True(t, list.HasUnconfirmedUsers, survivor)
		require.NotNil(t, list.Users.GetTable(), survivor)
		require.Nil(t, usertable.FindUser(list.Users.Table, "write"), survivor)
	}
}
