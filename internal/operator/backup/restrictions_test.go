package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestRestoredClusterHasTheRevocationsAndBuiltInUsersOfItsBackup(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	source := startCluster(t, executable, 1)
	for _, change := range []*pb.UserChange{
		{Action: pb.UserChange_REVOKE_CERTIFICATE, Serial: "1a"},
		{Action: pb.UserChange_REMOVE, Name: "write"},
		{
			Action: pb.UserChange_UPDATE, Name: "read", Role: pb.User_READ, Rate: new(uint32(7)), SetsPrefixes: true,
			Prefixes: [][]byte{[]byte("seat\\\xff")},
		},
	} {
		require.NoError(t, source.Admin.ChangeUser(t.Context(), change))
	}
	store := openStore(t, t.TempDir())
	_, err := source.CreateBackup(t.Context(), store)
	require.NoError(t, err)
	target := startCluster(t, executable, 1)
	_, err = target.Restore(t.Context(), store, false)
	require.NoError(t, err)

	status, err := target.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"1a"}, status.RevokedSerials)
	require.Equal(t, []RestrictedUser{
		{Name: "read", Role: "read", Prefixes: []string{`seat\\\xff`}, Rate: 7}, {Name: "write", IsRemoved: true},
	}, NewRestrictions(status.UserList).BuiltInUsers)
}

func TestRestrictionsRestoreNoUserAndRaiseNoRole(t *testing.T) {
	restrictions := Restrictions{
		RevokedSerials: []string{"1a"},
		BuiltInUsers:   []RestrictedUser{{Name: "read", Rate: 7}, {Name: "write", Role: "backup"}},
	}
	changes, err := restrictions.listChanges(documents.UserList{
		RevokedSerials: []string{"1a"},
		Users:          []documents.UserStatus{{Name: "admin", Role: "admin"}, {Name: "write", Role: "read"}},
	})
	require.NoError(t, err)
	require.Empty(t, changes)
	require.Zero(t, NewRestrictions(documents.UserList{}), "the status of release 0.2.0 has no users")
}

func TestOnlySupersededRestrictionsAreLifted(t *testing.T) {
	superseded := []Restrictions{
		{BuiltInUsers: []RestrictedUser{{Name: "write", Role: "read", Prefixes: []string{"a"}, Rate: 5, MaxConnections: 3}}},
		{BuiltInUsers: []RestrictedUser{{Name: "read", IsRemoved: true}}},
	}
	latest := Restrictions{BuiltInUsers: []RestrictedUser{{Name: "read", Rate: 7}}}
	list := documents.UserList{Users: []documents.UserStatus{
		{Name: "admin", Role: "admin"}, {Name: "write", Role: "read", Prefixes: []string{"a"}, Rate: 9, MaxConnections: 3},
	}}
	changes, err := latest.listRelaxations(list, FindOwnRestrictions(list, Restrictions{}, superseded))
	require.NoError(t, err)
	require.EqualExportedValues(t, []*pb.UserChange{
		{
			Action: pb.UserChange_ADD, Name: "read", Role: pb.User_BACKUP, SetsPrefixes: true, Rate: new(uint32(7)),
			MaxConnections: new(uint32(0)),
		},
		{
			Action: pb.UserChange_UPDATE, Name: "write", Role: pb.User_WRITE, SetsPrefixes: true, Rate: new(uint32(9)),
			MaxConnections: new(uint32(0)),
		},
	}, changes)

	changes, err = latest.listRelaxations(list, FindOwnRestrictions(list, Restrictions{}, nil))
	require.NoError(t, err)
	require.Empty(t, changes)
}

func TestOwnRestrictionsOutlastStricterAndEqualOnes(t *testing.T) {
	previous := Restrictions{BuiltInUsers: []RestrictedUser{
		{Name: "read", IsRemoved: true}, {Name: "write", Prefixes: []string{"a", "b/"}, Rate: 1000},
	}}
	imposed := []Restrictions{{BuiltInUsers: []RestrictedUser{
		{Name: "read", IsRemoved: true}, {Name: "write", Role: "read", Prefixes: []string{"b"}, Rate: 100},
	}}}
	list := documents.UserList{Users: []documents.UserStatus{
		{Name: "admin", Role: "admin"}, {Name: "write", Role: "read", Prefixes: []string{"b/"}, Rate: 100},
	}}
	require.Equal(t, previous, FindOwnRestrictions(list, previous, imposed))
}

func TestRestrictionsWidenNoLimitOfTheNewCluster(t *testing.T) {
	restrictions := Restrictions{
		RevokedSerials: []string{"1a"},
		BuiltInUsers:   []RestrictedUser{{Name: "write", Prefixes: []string{"a", "b:only"}, Rate: 5000, MaxConnections: 3}},
	}
	listChanges := func(connectionCount uint32, prefixes ...string) ([]*pb.UserChange, error) {
		return restrictions.listChanges(documents.UserList{Users: []documents.UserStatus{
			{Name: "write", Role: "write", Prefixes: prefixes, Rate: 10, MaxConnections: connectionCount},
		}})
	}
	revocation := &pb.UserChange{Action: pb.UserChange_REVOKE_CERTIFICATE, Serial: "1a"}
	changes, err := listChanges(2, "a:only")
	require.NoError(t, err)
	require.EqualExportedValues(t, []*pb.UserChange{revocation}, changes)

	changes, err = listChanges(4, "a:only", "b", "c")
	require.NoError(t, err)
	require.EqualExportedValues(t, []*pb.UserChange{{
		Action: pb.UserChange_UPDATE, Name: "write", SetsPrefixes: true, MaxConnections: new(uint32(3)),
		Prefixes: [][]byte{[]byte("a:only"), []byte("b:only")},
	}, revocation}, changes)

	changes, err = listChanges(2, "c")
	require.ErrorIs(t, err, errDisjointPrefixes)
	require.EqualExportedValues(t, []*pb.UserChange{revocation}, changes)
}
