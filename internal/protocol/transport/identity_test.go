package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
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
