package users

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestDelegationIsCheckedAgainstTheLeadersTable(t *testing.T) {
	const update = pb.UserChange_UPDATE
	for _, test := range []struct {
		// change is one that the follower has not received.
		change *pb.UserChange
		// expectedRole is 0 for a refusal.
		expectedRole transport.Role
	}{
		{&pb.UserChange{Action: update, Name: "shop", Rate: new(uint32(5))}, transport.RoleWrite},
		{&pb.UserChange{Action: update, Name: "shop", Role: pb.User_READ}, transport.RoleRead},
		{&pb.UserChange{Action: update, Name: "shop", Password: hashPassword([]byte("other"))}, 0},
		{&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "shop"}, 0},
	} {
		login := addUser(t, NewDirectory(), &pb.UserChange{})
		encoded := EncodeDelegation(transport.Peer{Hello: transport.Hello{Role: login.Role}, Login: login})
		leader := NewDirectory()
		addUser(t, leader, &pb.UserChange{}).Release()
		applyChange(t, leader, test.change)

		peer, err := leader.AcceptDelegation(encoded, func() {})
		if test.expectedRole == 0 {
			require.ErrorIs(t, err, transport.ErrCredentialRefused, "%v", test.change)
			require.Empty(t, leader.logins, "%v", test.change)
			continue
		}
		require.NoError(t, err, "%v", test.change)
		require.Equal(t, test.expectedRole, peer.Role, "%v", test.change)
		require.Equal(t, test.expectedRole, GetLogin(peer).Role, "%v", test.change)
	}
}
