package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestCatalogNodeWithoutLeaderMarksUsersOutdated(t *testing.T) {
	for index, survivor := range catalogNames {
		c := newCluster(t, 1, &pb.ClusterSettings{})
		registerGateway := func() *pb.GatewayList {
			list, err := callGroup(c, c.dial(survivor), api.RegisterGateway, &pb.RegisterGatewayRequest{Name: "gateway"})
			require.NoError(t, err)
			return list
		}
		require.False(t, registerGateway().MayHaveOutdatedUsers, survivor)

		others := []string{catalogNames[(index+1)%3], catalogNames[(index+2)%3]}
		c.kill(others...)
		c.RunFor(5 * time.Second)
		require.True(t, registerGateway().MayHaveOutdatedUsers, survivor)

		c.start(others...)
		c.waitUntilHealthy()
		require.False(t, registerGateway().MayHaveOutdatedUsers, survivor)
	}
}
