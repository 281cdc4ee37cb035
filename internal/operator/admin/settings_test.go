package admin_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestChangeOfTheRetentionWaitsForTheGroups(t *testing.T) {
	suite.RequireFull(t)
	local := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true})
	client := clustertest.NewAdmin(t, local)
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	for _, replica := range status.Groups[0].Replicas {
		require.NoError(t, local.Pause(replica.Name))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, client.SetRetentions(ctx, new(time.Hour), nil), "the group cannot have applied it")
	loweringCtx, cancelLowering := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancelLowering()
	require.NoError(t, client.SetRetentions(loweringCtx, new(time.Minute), nil), "the group's retention is longer")
	for _, replica := range status.Groups[0].Replicas {
		require.NoError(t, local.Resume(replica.Name))
	}
	require.NoError(t, client.SetRetentions(t.Context(), new(time.Hour), nil))
	status, err = client.GetStatus(t.Context())
	require.NoError(t, err)
	require.False(t, status.Groups[0].LacksSettings)
}
