package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func TestGatewayIsNeitherListedNorReadyBeforeItsFirstUsers(t *testing.T) {
	world := simworld.NewWorld(1)
	catalog := world.NewProcess("catalog", transport.RoleNode)
	mux := &transport.Mux{}
	isOutdated := true
	registeredAddress := ""
	rpc.Handle(rpc.NewServer(mux), api.RegisterGateway, catalog.NewExecutor("lookups"),
		func(request *pb.RegisterGatewayRequest, reply func(*pb.GatewayList, error)) {
			registeredAddress += request.Address
			mayBeOutdated := isOutdated && request.NeedsCurrentUsers
			reply(&pb.GatewayList{ClusterId: catalog.ClusterID(), MayHaveOutdatedUsers: mayBeOutdated}, nil)
		})
	_, err := catalog.Listen("catalog", mux)
	require.NoError(t, err)
	process := world.NewProcess("gateway", transport.RoleWrite)
	executor := process.NewExecutor("registration")
	r := &registration{
		platform: process, network: process, calls: rpc.NewClient(process, process, executor),
		endpoints: []string{"catalog"}, users: users.NewDirectory(), replies: map[string]gatewayView{},
		request: &pb.RegisterGatewayRequest{Address: "relay", Name: "relay"},
	}
	sendHeartbeats := func() {
		executor.Submit(func() { r.sendHeartbeats(func() {}) })
		world.RunFor(time.Second)
	}
	require.False(t, r.needsCurrentUsers(), "without credentials")

	r.credentials = &security.Credentials{}
	sendHeartbeats()
	require.True(t, r.needsCurrentUsers(), "after a failed read")
	require.Empty(t, registeredAddress)
	require.False(t, (&Server{registration: r}).Ready())

	isOutdated = false
	sendHeartbeats()
	require.False(t, r.needsCurrentUsers(), "after a read, or a reply of release 0.2.0")
	require.Equal(t, "relay", registeredAddress)
	require.True(t, (&Server{registration: r}).Ready())
}
