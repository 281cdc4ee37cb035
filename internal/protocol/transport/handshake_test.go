package transport

import (
	"bytes"
	"encoding/binary"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// peerRecorder reports the peer of each frame's connection.
type peerRecorder chan Peer

func (r peerRecorder) HandleFrame(conn Conn, _ Kind, _ []byte) error {
	r <- conn.Peer()
	return nil
}

func (peerRecorder) HandleClose(Conn, error) {}

func TestConnectionUsesHighestCommonVersion(t *testing.T) {
	listener := NewTCP(RoleNode, nil)
	dialer := NewTCP(RoleNode, nil)
	peers := make(peerRecorder, 1)
	listener.setVersions(VersionRange{Min: 2, Max: 4})
	listener.SetName("node-1")
	dialer.setVersions(VersionRange{Min: 3, Max: 7})
	dialer.SetName("node-2")
	address := listen(t, listener, peers)
	conn := dialer.DialNode(address, "node-1", newRecorder())
	conn.Send(KindData, nil)
	accepted := receive(t, peers)
	require.Regexp(t, `^127\.0\.0\.1:\d+$`, accepted.Origin)
	require.Equal(t, Peer{Hello: dialer.Hello(), Version: 4, IsServer: true, Origin: accepted.Origin}, accepted)
	require.Equal(t, Peer{Hello: listener.Hello(), Version: 4, IsServer: true}, conn.Peer())

	dialer.setVersions(VersionRange{Min: 5, Max: 7})
	refused := newRecorder()
	dialer.Dial(address, refused)
	cause := receive(t, refused.closed)
	require.ErrorIs(t, cause, ErrRejected)
	require.ErrorContains(t, cause, "protocol versions 2 to 4, but this build 5 to 7")
}

func TestVersion1PeerIsRefusedWithItsVersion(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, socket.Close()) }()
	client := newRecorder()
	NewTCP(RoleWrite, nil).Dial(socket.Addr().String(), client)
	accepted, err := socket.Accept()
	require.NoError(t, err)
	defer func() { require.NoError(t, accepted.Close()) }()
	header := helloHeader{Magic: helloMagic, MaxVersion: 1, Role: RoleNode}
	require.NoError(t, binary.Write(accepted, binary.LittleEndian, header))
	require.ErrorContains(t, receive(t, client.closed), "protocol versions 1 to 1")
}

func TestDialNodeDeliversNothingToAnotherNode(t *testing.T) {
	listener := NewTCP(RoleNode, nil)
	server := newRecorder()
	client := newRecorder()
	listener.SetName("node-2")
	NewTCP(RoleNode, nil).DialNode(listen(t, listener, server), "node-1", client).Send(KindRaft, nil)
	cause := receive(t, client.closed)
	require.ErrorIs(t, cause, ErrWrongNode)
	require.ErrorIs(t, cause, ErrNotConnected)
	require.NotErrorIs(t, cause, ErrRejected, "the address may lead to the node again")
	require.Error(t, receive(t, server.closed))
	require.Empty(t, server.frames)
}

func TestGatewayWithoutClusterAdoptsNoneFromItsClients(t *testing.T) {
	gateway := NewTCP(RoleWrite, nil)
	network := NewTCP(RoleWrite, nil)
	server := newRecorder()
	client := newRecorder()
	network.SetClusterID(1)
	network.NewGatewayNetwork().Dial(listen(t, gateway, server), client).Send(KindRelay, nil)
	require.ErrorIs(t, receive(t, client.closed), errGatewayWithoutCluster)
	require.Error(t, receive(t, server.closed))
	require.Zero(t, gateway.ClusterID())
}

func FuzzReadHello(f *testing.F) {
	var seed bytes.Buffer
	hello := Hello{Role: RoleNode, Name: "node-1", Versions: VersionRange{2, 3}}
	require.NoError(f, writeHello(&seed, hello, 0, Credential{User: "search", Password: []byte("secret")}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		first, err := readHello(bytes.NewReader(input), &Credential{})
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		require.NoError(t, writeHello(&encoded, first, 0, Credential{}))
		second, err := readHello(&encoded, &Credential{})
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}

// setVersions replaces the announced versions, so that a test can stand in for another release.
func (i *Identity) setVersions(versions VersionRange) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.hello.Versions = versions
}
