package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestFirstUserTableRequiresCurrentCatalogNode(t *testing.T) {
	outdated := &pb.GatewayList{MayHaveOutdatedUsers: true}
	r := &registration{users: users.NewDirectory()}
	require.True(t, r.acceptsUsers(outdated), "without credentials")

	r.credentials = &security.Credentials{}
	require.False(t, r.acceptsUsers(outdated), "before the first table")
	require.True(t, r.acceptsUsers(&pb.GatewayList{}), "from a current node, or one of 0.2.0")

	r.users.ApplyDirective(nil)
	require.True(t, r.acceptsUsers(outdated), "after the first table")
}
