package archive

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestRestoresAndStandbysHaveTheLastRevocations(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1)
	store := openDirectory(t)
	source.startArchiver(t, store)
	a, ranges := waitForTime(t, store, time.Now())
	revoke := func(serial string) {
		change := &pb.UserChange{Action: pb.UserChange_REVOKE_CERTIFICATE, Serial: serial}
		require.NoError(t, source.Admin.ChangeUser(t.Context(), change))
		require.Eventually(t, func() bool {
			recorded, _, err := a.readRestrictions(t.Context(), "")
			return err == nil && slices.Contains(recorded.RevokedSerials, serial)
		}, waitTimeout, 50*time.Millisecond)
	}
	hasSerials := func(cluster testCluster, expected ...string) bool {
		status, err := cluster.Admin.GetStatus(t.Context())
		return err == nil && slices.Equal(expected, status.RevokedSerials)
	}

	revoke("1")
	restored := startCluster(t, 1)
	_, err := a.Restore(t.Context(), restored.Cluster, Target{Time: ranges[len(ranges)-1].To})
	require.NoError(t, err)
	require.True(t, hasSerials(restored, "1"), "the restored time precedes the revocation")

	follower := startCluster(t, 1)
	stop := startTask(t, func(ctx context.Context) { assert.NoError(t, a.Follow(ctx, follower.Cluster)) })
	require.Eventually(t, func() bool {
		status, err := follower.Admin.GetStatus(t.Context())
		return err == nil && status.Standby != nil && status.Standby.AppliedStamp != 0
	}, waitTimeout, 50*time.Millisecond)
	revoke("2")
	require.Eventually(t, func() bool { return hasSerials(follower, "1", "2") }, waitTimeout, 50*time.Millisecond)
	stop()
	revoke("3")
	_, err = a.Promote(t.Context(), follower.Cluster)
	require.NoError(t, err)
	require.True(t, hasSerials(follower, "1", "2", "3"))
}
