package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestReplicasAreToldToWarmPinnedRoutesUntilThePinEnds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{SchedulerPaused: true})
	pinEnd := c.processes[catalogNames[0]].controller.process.GetOpenedReplica().Now() + 10_000
	cuts := []*pb.RouteCut{{Key: []byte("event/"), PinnedUntilMs: pinEnd}, {Key: []byte("event0")}}
	split := &pb.ManualChangeRequest_Split{Split: &pb.SplitRoutes{Cuts: cuts}}
	mustCall(c, api.ChangeManually, &pb.ManualChangeRequest{Action: split})
	described := c.describe("n1b")
	request := &pb.RegisterNodeRequest{
		Node: described.Node, ReplicaId: described.ReplicaId, MaxClusterVersion: version.MaxCluster,
	}
	spans := mustCall(c, api.RegisterNode, request).GetWarmSpans()
	require.Len(t, spans, 1)
	require.Equal(t, `["event/", "event0")`, spans[0].Decode().String())

	c.RunFor(10 * time.Second)
	require.Empty(t, mustCall(c, api.RegisterNode, request).GetWarmSpans())
}
