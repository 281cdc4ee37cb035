package usertable

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func newAddition(name string, role pb.User_Role, prefixes ...string) *pb.UserChange {
	change := &pb.UserChange{Action: pb.UserChange_ADD, Name: name, Role: role, SetsPrefixes: true}
	change.Password = HashPassword(make([]byte, SaltSize), []byte(name))
	for _, prefix := range prefixes {
		change.Prefixes = append(change.Prefixes, []byte(prefix))
	}
	return change
}

func TestInvalidChangesAreRefused(t *testing.T) {
	const update = pb.UserChange_UPDATE
	for expected, change := range map[string]*pb.UserChange{
		"must have 1 to 64":      newAddition("../shop", pb.User_READ),
		"is reserved":            newAddition("default", pb.User_READ),
		"exists already":         newAddition("read", pb.User_READ),
		"needs a role":           newAddition("shop", 0),
		"each of 1 to 256 bytes": newAddition("shop", pb.User_READ, "a", ""),
		"covers all keys":        newAddition("shop", pb.User_ADMIN, "a"),
		"needs a password":       {Action: pb.UserChange_ADD, Name: "shop", Role: pb.User_READ},
		"does not exist":         {Action: pb.UserChange_REMOVE, Name: "shop"},
		"cannot be changed":      {Action: pb.UserChange_REMOVE, Name: "admin"},
		"at most the role":       {Action: update, Name: "read", Role: pb.User_WRITE},
		"write.password":         {Action: update, Name: "write", Password: &pb.PasswordHash{}},
		"hexadecimal":            {Action: pb.UserChange_REVOKE_CERTIFICATE},
		"is unknown":             {Name: "write"},
	} {
		_, err := ApplyChange(nil, change, 0)
		require.ErrorContains(t, err, expected)
	}
}

func TestBuiltInUserCanBeRemovedAndAdded(t *testing.T) {
	removed, err := ApplyChange(nil, &pb.UserChange{Action: pb.UserChange_REMOVE, Name: "read"}, 0)
	require.NoError(t, err)
	added, err := ApplyChange(removed, &pb.UserChange{Action: pb.UserChange_ADD, Name: "read", Role: pb.User_READ}, 0)
	require.NoError(t, err)
	require.Nil(t, FindUser(removed, "read"))
	require.Len(t, ListUsers(removed), 2)
	require.Equal(t, pb.User_READ, FindUser(added, "read").Role)
	require.Greater(t, added.Version, removed.Version)
}

func TestFullTableAcceptsARevocation(t *testing.T) {
	var table *pb.UserTable
	for index := 0; ; index++ {
		next, err := ApplyChange(table, newAddition(fmt.Sprint(index), pb.User_READ, strings.Repeat("a", MaxPrefixSize)), 0)
		if err != nil {
			require.ErrorContains(t, err, "the limit is")
			break
		}
		table = next
	}
	for index := range 100 {
		var err error
		revocation := &pb.UserChange{Action: pb.UserChange_REVOKE_CERTIFICATE, Serial: fmt.Sprintf("f%039d", index)}
		table, err = ApplyChange(table, revocation, 0)
		require.NoError(t, err)
	}
}
