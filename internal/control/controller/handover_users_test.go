package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The gateway's only heartbeat reaches the first leader, which so confirms its users.
func TestRemovalAfterAHandoverOutlastsTheConfirmationOfAGateway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{})
	leader := c.getLeader(keyspace.CatalogGroup)
	successor := catalogNames[(slices.Index(catalogNames, leader)+1)%len(catalogNames)]
	confirmedAt := c.Now()
	list, err := callGroup(c, c.dial(leader), api.RegisterGateway, &pb.RegisterGatewayRequest{Name: "gateway"})
	require.NoError(t, err)
	require.True(t, list.IsFromLeader)

	mustCall(c, api.ChangeUser, &pb.UserChange{RequestId: 1, Action: pb.UserChange_REMOVE, Name: "write"})
	mustCall(c, api.TransferLeadership, &pb.TransferLeadershipRequest{Name: successor})
	var status documents.Status
	for status.Catalog.Leader != successor || len(status.OutdatedServers) > 0 {
		require.Less(t, c.Now()-confirmedAt, time.Minute)
		c.RunFor(20 * time.Millisecond)
		status = c.getStatus()
	}

	require.GreaterOrEqual(t, c.Now()-confirmedAt, users.ConfirmationDuration)
}

// A paused leader counts no ticks, so it resumes as the leader while its successor no longer waits for its gateways.
func TestDeposedLeaderConfirmsNoGateway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{})
	leader := c.getLeader(keyspace.CatalogGroup)
	others := slices.DeleteFunc(slices.Clone(catalogNames), func(name string) bool { return name == leader })
	c.Intercept = func(frame simworld.Frame) simworld.Fate {
		return simworld.Fate{Drop: frame.From == leader && slices.Contains(others, frame.To) ||
			frame.To == leader && slices.Contains(others, frame.From)}
	}
	c.processes[leader].Pause()
	c.RunFor(users.ConfirmationDuration / 2)
	c.processes[leader].Resume()

	list, err := callGroup(c, c.dial(leader), api.RegisterGateway, &pb.RegisterGatewayRequest{Name: "gateway"})
	require.NoError(t, err)
	require.False(t, list.IsFromLeader)
}
