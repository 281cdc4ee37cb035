package users

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The flags of a delegation. Their values are part of the wire format.
const (
	delegationIsServer = 1 << iota
	delegationHasCredential
)

// EncodeDelegation describes a peer that this node has authenticated, for another node's
// [Directory.AcceptDelegation].
func EncodeDelegation(peer transport.Peer) []byte {
	login := GetLogin(peer)
	var flags byte
	if peer.IsServer {
		flags |= delegationIsServer
	}
	if login.directory != nil {
		flags |= delegationHasCredential
	}
	encoded := binary.AppendUvarint([]byte{flags, byte(peer.Role), byte(login.credential.Role)}, uint64(peer.Version))
	for _, field := range []string{peer.Origin, login.credential.Serial, login.credential.User} {
		encoded = wire.AppendBytes(encoded, []byte(field))
	}
	return append(encoded, login.encodePasswordHashes()...)
}

func (l *Login) encodePasswordHashes() []byte {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(l.user.GetPassword()) // It has only bytes fields.
	return encoded
}

// AcceptDelegation returns the peer that a node has described with [EncodeDelegation]. Its grant and its limits are
// those of this directory, which also checks its credential. disconnect is as for [Directory.Authenticate].
func (d *Directory) AcceptDelegation(encoded []byte, disconnect func()) (transport.Peer, error) {
	reader := wire.NewReader(encoded)
	flags := reader.Byte()
	peer := transport.Peer{Hello: transport.Hello{Role: transport.Role(reader.Byte())}}
	credential := transport.Credential{Role: transport.Role(reader.Byte())}
	peer.IsServer = flags&delegationIsServer != 0
	peer.Version = uint16(reader.Uvarint())
	peer.Origin = string(reader.Bytes())
	credential.IsServer = peer.IsServer
	credential.Serial = string(reader.Bytes())
	credential.User = string(reader.Bytes())
	if reader.Err() != nil || peer.Role < transport.RoleRead || max(peer.Role, credential.Role) > transport.RoleNode {
		return transport.Peer{}, fmt.Errorf("the delegation of %d bytes is malformed", len(encoded))
	}
	if flags&delegationHasCredential == 0 {
		return peer, nil
	}
	credential.IsDelegated = true
	login := &Login{credential: credential, disconnect: disconnect}
	if err := d.addLogin(login, nil); err != nil {
		return transport.Peer{}, err
	}
	if !bytes.Equal(login.encodePasswordHashes(), reader.Rest()) {
		login.Release()
		return transport.Peer{}, fmt.Errorf("%w: the delegating node has another password", transport.ErrCredentialRefused)
	}
	peer.Login = login
	peer.Role = login.Role
	return peer, nil
}
