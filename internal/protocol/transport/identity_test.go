package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

func TestClientOfAClusterSendsNothingToANodeWithoutOne(t *testing.T) {
	network := newSecureTCP(RoleWrite)
	network.SetClusterID(1)
	client := newRecorder()
	network.Dial(listen(t, newSecureTCP(RoleNode), newRecorder()), client).Send(KindData, nil)
	cause := receive(t, client.closed)
	require.ErrorIs(t, cause, ErrNotConnected)
	require.NotErrorIs(t, cause, ErrRejected)
}

func TestNodeThatJoinsAClusterDropsThePeersOfAnother(t *testing.T) {
	node := newSecureTCP(RoleNode)
	operator := newSecureTCP(RoleAdmin)
	operator.SetClusterID(1)
	server := newRecorder()
	conn := operator.Dial(listen(t, node, server), newRecorder())
	conn.Send(KindCall, nil)
	receive(t, server.frames)
	node.SetClusterID(2)
	conn.Send(KindCall, nil)
	require.ErrorIs(t, receive(t, server.closed), ErrRejected)
	require.Empty(t, server.frames)
}

func TestProtocolVersionIsTheHighestClusterVersion(t *testing.T) {
	require.EqualValues(t, version.MaxCluster, ProtocolVersion)
}

func TestClusterVersionExcludesOnlyTheNodesThatLackIt(t *testing.T) {
	local := NewIdentity(RoleNode)
	previous := VersionRange{MinProtocolVersion, ProtocolVersion - 1}
	outdated := Hello{Role: RoleNode, Name: "outdated", Versions: previous}
	established, err := local.CheckAccepted(outdated)
	require.NoError(t, err)

	local.SetClusterVersion(version.MaxCluster)
	require.ErrorIs(t, local.CheckCluster(&established), ErrRejected)
	_, err = local.CheckAccepted(outdated)
	require.ErrorIs(t, err, ErrRejected)
	_, err = local.CheckDialed(outdated, "")
	require.ErrorContains(t, err, "upgrade it")
	for _, hello := range []Hello{
		{Role: RoleWrite, Versions: previous}, {Role: RoleNode, Versions: previous},
		{Role: RoleNode, Name: "current", Versions: local.Hello().Versions},
	} {
		peer, err := local.CheckAccepted(hello)
		require.NoError(t, err)
		require.NoError(t, local.CheckCluster(&peer))
	}
}
