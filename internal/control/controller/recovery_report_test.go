package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A survey waits a second for a silent replica, while the others answer at once. So the survey of a second command
// can see the forced log of a recovery that has ended by its evaluation.
func TestConcurrentCommandsRunOneRecovery(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{time.Millisecond, 4 * time.Millisecond, 16 * time.Millisecond, time.Second / 2} {
		c := newCluster(t, 2, pausedSettings)
		c.moveRange(2, "m")
		c.loseEntries("n2c", []string{"n2a", "n2b"}, func() {})
		leaderName := c.getStatus().Catalog.Leader
		for requestID := range uint64(2) {
			request := &pb.RecoverClusterRequest{RequestId: 1 + requestID, AcceptsDataLoss: true}
			rpc.Call(c.calls, leaderName, api.RecoverCluster, request, waitTimeout, func(*pb.RecoverClusterResponse, error) {})
			c.RunFor(delay)
		}
		c.RunFor(10 * time.Second)
		response := c.requestRecovery(&pb.RecoverClusterRequest{RequestId: 2, AcceptsDataLoss: true})
		require.Equal(t, []string{"m-:forced"}, listLosses(response), "delay %s", delay)
		require.Equal(t, []uint32{2}, response.ForcedGroups, "delay %s", delay)
	}
}

func TestLaterRecoveryKeepsTheLossesOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, pausedSettings)
	c.moveRange(2, "m")
	c.loseEntries("n2c", []string{"n2a", "n2b"}, func() {})
	require.Empty(t, c.recoverCluster(&pb.RecoverClusterRequest{AcceptsDataLoss: true}).EarlierLossySpans)
	c.loseEntries("n1c", []string{"n1a", "n1b"}, func() {})
	response := c.recoverCluster(&pb.RecoverClusterRequest{AcceptsDataLoss: true})
	require.Equal(t, []string{"-m:forced"}, listLosses(response))
	require.Equal(t, []string{"m-:forced"}, listLosses(&pb.RecoverClusterResponse{LossySpans: response.EarlierLossySpans}))
}
