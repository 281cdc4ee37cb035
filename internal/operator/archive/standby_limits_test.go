package archive

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// openCurrentStandby makes target a standby that has applied all of a.
func openCurrentStandby(t *testing.T, a *Archive, target testCluster) *standby {
	status, err := target.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	s, err := a.openStandby(t.Context(), target.Cluster, status, false)
	require.NoError(t, err)
	require.NoError(t, s.catchUp(t.Context()))
	return s
}

func TestStandbyKeepsItsOwnLimitAfterAStricterOneOfThePrimary(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1)
	target := startCluster(t, 1)
	store := openDirectory(t)
	source.startArchiver(t, store)
	a, _ := waitForTime(t, store, time.Now())
	s := openCurrentStandby(t, a, target)
	setPrefixes := func(c testCluster, prefixes ...[]byte) {
		change := &pb.UserChange{Action: pb.UserChange_UPDATE, Name: "write", SetsPrefixes: true, Prefixes: prefixes}
		require.NoError(t, c.Admin.ChangeUser(t.Context(), change))
	}
	applySourceRestrictions := func(userCount int) {
		waitForRestrictedUsers(t, a, userCount)
		require.NoError(t, s.applyNewRestrictions(t.Context()))
	}

	setPrefixes(target, []byte("shop/"))
	setPrefixes(source, []byte("shop/seat/"))
	applySourceRestrictions(1)
	setPrefixes(source)
	applySourceRestrictions(0)

	status, err := target.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	expected := []backup.RestrictedUser{{Name: "write", Prefixes: []string{"shop/"}}}
	require.Equal(t, expected, backup.NewRestrictions(status.UserList).BuiltInUsers)
}

// waitForRestrictedUsers waits until the last restrictions of a have userCount built-in users.
func waitForRestrictedUsers(t *testing.T, a *Archive, userCount int) {
	require.Eventually(t, func() bool {
		recorded, _, err := a.readRestrictions(t.Context(), "")
		return err == nil && len(recorded.BuiltInUsers) == userCount
	}, waitTimeout, 50*time.Millisecond)
}

// The first run fails for disjoint prefixes, after it has removed the user read. The second ends after its base. The
// third finds a new limit.
func TestStandbyLiftsThePrimarysLimitsAfterRepeatedStarts(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	source := startCluster(t, 1)
	target := startCluster(t, 1)
	store := openDirectory(t)
	source.startArchiver(t, store)
	a, _ := waitForTime(t, store, time.Now())
	updateWrite := func(c testCluster, rate uint32, prefixes ...[]byte) {
		require.NoError(t, c.Admin.ChangeUser(ctx, &pb.UserChange{
			Action: pb.UserChange_UPDATE, Name: "write", SetsPrefixes: true, Prefixes: prefixes, Rate: &rate,
		}))
	}
	openStandby := func() error {
		status, err := target.Admin.GetStatus(ctx)
		require.NoError(t, err)
		_, err = a.openStandby(ctx, target.Cluster, status, false)
		return err
	}
	listTargetUsers := func() []backup.RestrictedUser {
		status, err := target.Admin.GetStatus(ctx)
		require.NoError(t, err)
		return backup.NewRestrictions(status.UserList).BuiltInUsers
	}

	updateWrite(target, 0, []byte("own/"))
	updateWrite(source, 0, []byte("shop/"))
	require.NoError(t, source.Admin.ChangeUser(ctx, &pb.UserChange{Action: pb.UserChange_REMOVE, Name: "read"}))
	waitForRestrictedUsers(t, a, 2)
	require.ErrorContains(t, openStandby(), "no key is in both")
	updateWrite(source, 0)
	waitForRestrictedUsers(t, a, 1)
	require.NoError(t, openStandby())
	updateWrite(source, 100)
	waitForRestrictedUsers(t, a, 2)
	s := openCurrentStandby(t, a, target)
	require.Equal(t, []backup.RestrictedUser{
		{Name: "read", IsRemoved: true}, {Name: "write", Prefixes: []string{"own/"}, Rate: 100},
	}, listTargetUsers())

	updateWrite(source, 0)
	require.NoError(t, source.Admin.ChangeUser(ctx,
		&pb.UserChange{Action: pb.UserChange_ADD, Name: "read", Role: pb.User_BACKUP, SetsPrefixes: true}))
	waitForRestrictedUsers(t, a, 0)
	require.NoError(t, s.applyNewRestrictions(ctx))
	require.Equal(t, []backup.RestrictedUser{{Name: "write", Prefixes: []string{"own/"}}}, listTargetUsers())
}

func TestStandbyCanEndBeforeADamagedSegment(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1)
	target := startCluster(t, 1)
	store := openDirectory(t)
	stopArchiver := source.startArchiver(t, store)
	putValues(t, source.Data, "key", "before")
	a, _ := waitForTime(t, store, time.Now())
	s := openCurrentStandby(t, a, target)
	putValues(t, source.Data, "key", "after")
	waitForTime(t, store, takeTime())
	stopArchiver()
	segments, err := a.listSegments(t.Context(), 0, s.progress.FeedId, s.starts[0]+1)
	require.NoError(t, err)
	for _, unapplied := range segments {
		require.NoError(t, os.Truncate(store.Locate(unapplied.getName()), unapplied.size-1))
	}

	_, err = a.Promote(t.Context(), target.Cluster)
	require.ErrorContains(t, err, "is damaged")
	require.NoError(t, backup.AbandonRestore(t.Context(), target.Admin))
	require.Equal(t, map[string]string{"key": "before"}, scanValues(t, target.Data))
}
