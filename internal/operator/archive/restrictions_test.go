package archive

import (
	"context"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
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

func TestStandbyLiftsOnlyTheRestrictionsThatItHasTakenFromThePrimary(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1)
	store := openDirectory(t)
	source.startArchiver(t, store)
	a, _ := waitForTime(t, store, time.Now())
	follower := startCluster(t, 1)
	// changeSource returns the version of the archived restrictions that have change.
	changeSource := func(change *pb.UserChange, expected ...backup.RestrictedUser) (version uint64) {
		require.NoError(t, source.Admin.ChangeUser(t.Context(), change))
		require.Eventually(t, func() bool {
			recorded, _, err := a.readRestrictions(t.Context(), "")
			version = recorded.UsersVersion
			return err == nil && reflect.DeepEqual(expected, recorded.BuiltInUsers)
		}, waitTimeout, 50*time.Millisecond)
		return version
	}
	waitForVersion := func(version uint64) {
		require.Eventually(t, func() bool {
			status, err := follower.Admin.GetStatus(t.Context())
			return err == nil && status.Standby != nil && status.Standby.AppliedStamp != 0 &&
				status.Standby.UsersVersion == version
		}, waitTimeout, 50*time.Millisecond)
	}
	requireUsers := func(expected ...backup.RestrictedUser) {
		status, err := follower.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, backup.NewRestrictions(status.UserList).BuiltInUsers)
	}
	newRemoval := func() *pb.UserChange { return &pb.UserChange{Action: pb.UserChange_REMOVE, Name: "write"} }
	newRateChange := func(rate uint32) *pb.UserChange {
		return &pb.UserChange{Action: pb.UserChange_UPDATE, Name: "read", Rate: &rate}
	}
	removed := backup.RestrictedUser{Name: "write", IsRemoved: true}
	limited := backup.RestrictedUser{Name: "read", Rate: 5}

	version := changeSource(newRemoval(), removed)
	stop := startTask(t, func(ctx context.Context) { assert.NoError(t, a.Follow(ctx, follower.Cluster)) })
	waitForVersion(version)
	requireUsers(removed)
	waitForVersion(changeSource(&pb.UserChange{Action: pb.UserChange_ADD, Name: "write", Role: pb.User_WRITE}))
	requireUsers()
	waitForVersion(changeSource(newRateChange(5), limited))
	requireUsers(limited)
	stop()

	require.NoError(t, follower.Admin.ChangeUser(t.Context(), newRemoval()))
	changeSource(newRateChange(0))
	_, err := a.Promote(t.Context(), follower.Cluster)
	require.NoError(t, err)
	requireUsers(removed) // That removal is the standby's own.
}
