package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestGatewayDirectoryOmitsSilentAndDrainingGateways(t *testing.T) {
	t.Parallel()
	var directory gatewayDirectory
	require.Empty(t, directory.listAddresses(0))
	for _, address := range []string{"c:1", "a:1", "b:1"} {
		directory.recordHeartbeat(&pb.RegisterGatewayRequest{Address: address}, 0)
	}
	require.Equal(t, []string{"a:1", "b:1", "c:1"}, directory.listAddresses(0))
	directory.recordHeartbeat(&pb.RegisterGatewayRequest{Address: "b:1", IsDraining: true}, 0)
	require.Equal(t, []string{"a:1", "c:1"}, directory.listAddresses(0))
	directory.recordHeartbeat(&pb.RegisterGatewayRequest{Address: "c:1"}, time.Second)
	require.Equal(t, []string{"c:1"}, directory.listAddresses(timing.MaxHeartbeatAge))
}

func TestGatewayDirectoryCountsRecentClients(t *testing.T) {
	t.Parallel()
	var directory gatewayDirectory
	for _, clientID := range []uint64{1, 2, 2, 0, 3} {
		directory.countClients(clientID, 0)
	}
	require.Equal(t, 3, directory.countClients(1, clientCountPeriod))
	require.Equal(t, 1, directory.countClients(0, 2*clientCountPeriod))
	require.Zero(t, directory.countClients(0, 4*clientCountPeriod))
}
