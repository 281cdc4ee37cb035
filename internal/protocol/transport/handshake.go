package transport

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"
)

var helloMagic = [4]byte{'H', 'L', 'B', 'K'}

// A hello is the first message in each direction, after the TLS handshake if there is one; the dialer's
// comes first. It is a helloHeader and, from version 2 on, a 16-bit size and that many bytes: the lowest
// version, the size of the name, the flags, the name, with helloHasUser a user and a password, each behind its 16-bit
// size, and whatever later versions add. All integers are little-endian.
type helloHeader struct {
	Magic      [4]byte
	MaxVersion uint16
	// Role is 0 in the plaintext answer of a listener that requires TLS.
	Role      Role
	ClusterID uint64
}

const (
	helloBodyPrefixSize = 5
	maxHelloBodySize    = 1 << 10
	// helloIsFull is the flag of a listener that closes the connection for lack of a slot.
	helloIsFull = 1
	// helloIsRefused is the flag of a listener that closes the connection because of the dialer's credential.
	helloIsRefused = 2
	helloHasUser   = 4
)

func writeHello(stream io.Writer, hello Hello, flags byte, user Credential) error {
	header := helloHeader{Magic: helloMagic, MaxVersion: hello.Versions.Max, Role: hello.Role, ClusterID: hello.ClusterID}
	encoded, err := binary.Append(nil, binary.LittleEndian, header)
	if err != nil {
		return err
	}
	trailer := []byte(hello.Name)
	if user.User != "" {
		flags |= helloHasUser
		trailer = append(binary.LittleEndian.AppendUint16(trailer, uint16(len(user.User))), user.User...)
		trailer = append(binary.LittleEndian.AppendUint16(trailer, uint16(len(user.Password))), user.Password...)
	}
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(helloBodyPrefixSize+len(trailer)))
	encoded = binary.LittleEndian.AppendUint16(encoded, hello.Versions.Min)
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(len(hello.Name)))
	_, err = stream.Write(append(append(encoded, flags), trailer...))
	return err
}

var errForeignPeer = fmt.Errorf("%w: the peer is not a Hollowbrook node", ErrRejected)

// readHello stores a user and a password in user, if the hello has them.
func readHello(stream io.Reader, user *Credential) (Hello, error) {
	var header helloHeader
	if err := binary.Read(stream, binary.LittleEndian, &header); err != nil {
		return Hello{}, err
	}
	if header.Magic != helloMagic {
		return Hello{}, errForeignPeer
	}
	hello := Hello{Role: header.Role, ClusterID: header.ClusterID}
	hello.Versions = VersionRange{Min: header.MaxVersion, Max: header.MaxVersion}
	if header.MaxVersion < 2 {
		return hello, nil // It has no body, and negotiation reports its version.
	}
	var bodySize uint16
	if err := binary.Read(stream, binary.LittleEndian, &bodySize); err != nil {
		return Hello{}, err
	}
	if bodySize < helloBodyPrefixSize || bodySize > maxHelloBodySize {
		return Hello{}, errForeignPeer
	}
	body := make([]byte, bodySize)
	if _, err := io.ReadFull(stream, body); err != nil {
		return Hello{}, err
	}
	nameEnd := helloBodyPrefixSize + int(binary.LittleEndian.Uint16(body[2:]))
	if nameEnd > len(body) {
		return Hello{}, errForeignPeer
	}
	switch flags := body[helloBodyPrefixSize-1]; {
	case flags&helloIsFull != 0:
		return Hello{}, ErrTooManyConnections
	case flags&helloIsRefused != 0:
		return Hello{}, fmt.Errorf("%w: its user is removed, its password is wrong, or its certificate is revoked",
			ErrCredentialRefused)
	case flags&helloHasUser != 0:
		name, rest, hasName := cutField(body[nameEnd:])
		password, _, hasPassword := cutField(rest)
		if !hasName || !hasPassword {
			return Hello{}, errForeignPeer
		}
		*user = Credential{User: string(name), Password: password}
	}
	hello.Versions.Min = binary.LittleEndian.Uint16(body)
	hello.Name = string(body[helloBodyPrefixSize:nameEnd])
	return hello, nil
}

// cutField returns the bytes that follow a 16-bit size at the start of encoded.
func cutField(encoded []byte) (field, rest []byte, found bool) {
	if len(encoded) < 2 {
		return nil, nil, false
	}
	end := 2 + int(binary.LittleEndian.Uint16(encoded))
	if end > len(encoded) {
		return nil, nil, false
	}
	return encoded[2:end], encoded[end:], true
}

// GetCertificateRole returns the role that certificate names as its organizational unit.
func GetCertificateRole(certificate *x509.Certificate) (Role, error) {
	for role := RoleRead; role <= RoleNode; role++ {
		if slices.Equal(certificate.Subject.OrganizationalUnit, []string{role.String()}) {
			return role, nil
		}
	}
	return 0, fmt.Errorf("certificate %q names no role", certificate.Subject)
}

// performDialerHandshake authenticates the listener. It returns the stream that carries the frames.
func (t *TCP) performDialerHandshake(conn *tcpConn, socket net.Conn, expectedName string) (net.Conn, Peer, error) {
	timeout := cmp.Or(t.dialerHandshakeTimeout, handshakeTimeout)
	_ = socket.SetDeadline(time.Now().Add(timeout)) // The next call reports a closed socket.
	stream := socket
	if t.tls != nil {
		stream = tls.Client(socket, t.tls)
	}
	var user Credential
	if t.getUser != nil {
		user.User, user.Password = t.getUser()
		if err := checkListener(stream); err != nil {
			return nil, Peer{}, err
		}
	}
	if err := writeHello(stream, t.Hello(), 0, user); err != nil {
		return nil, Peer{}, explainHandshakeError(err)
	}
	hello, err := receiveHello(stream, &Credential{})
	if err != nil {
		return nil, Peer{}, err
	}
	mayBeGateway := t.dialsGateways && isServer(stream)
	if err := checkRole(hello.Role, !mayBeGateway); err != nil {
		return nil, Peer{}, fmt.Errorf("%w: %w", ErrRejected, err)
	}
	peer, err := t.CheckDialed(hello, expectedName)
	if err != nil {
		return nil, Peer{}, err
	}
	peer.IsServer = isServer(stream)
	if err := t.logIn(conn, stream, Credential{}, &peer); err != nil {
		// The fault is the listener's, and another process may take over its address.
		return nil, Peer{}, fmt.Errorf("%w: %s", ErrWrongNode, err.Error())
	}
	return stream, peer, socket.SetDeadline(time.Time{})
}

// performListenerHandshake authenticates the dialer, and asks admit for a slot. It answers with a
// hello, from which the dialer derives the reason of a refusal before it has sent any frame.
func (t *TCP) performListenerHandshake(conn *tcpConn, admit func(Peer) bool) (net.Conn, Peer, error) {
	socket := net.Conn(conn.socket)
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // The next call reports a closed socket.
	stream := socket
	if t.tls != nil {
		stream = tls.Server(socket, t.tls)
	}
	var user Credential
	peer, err := t.checkDialer(stream, &user)
	if err == nil {
		err = t.logIn(conn, stream, user, &peer)
		if err != nil && !errors.Is(err, ErrCredentialRefused) && !errors.Is(err, ErrTooManyConnections) {
			return nil, Peer{}, err // Without an answer, the dialer tries again.
		}
	}
	answerStream := stream
	answer := t.Hello()
	flags := byte(0)
	switch {
	case errors.Is(err, errPlaintextPeer):
		answerStream = socket
		answer = Hello{Versions: answer.Versions}
	case errors.Is(err, errOutdatedNode):
		answer.Versions.Min = answer.Versions.Max
	case errors.Is(err, ErrCredentialRefused):
		answer = Hello{Versions: answer.Versions}
		flags = helloIsRefused
	case errors.Is(err, ErrTooManyConnections), err == nil && !admit(peer):
		err = ErrTooManyConnections
		flags = helloIsFull
	}
	if err := errors.Join(err, writeHello(answerStream, answer, flags, Credential{})); err != nil {
		return nil, Peer{}, err
	}
	return stream, peer, socket.SetDeadline(time.Time{})
}

func (t *TCP) checkDialer(stream net.Conn, user *Credential) (Peer, error) {
	hello, err := receiveHello(stream, user)
	if err != nil {
		return Peer{}, err
	}
	if err := checkRole(hello.Role, false); err != nil {
		return Peer{}, fmt.Errorf("%w: %w", ErrRejected, err)
	}
	peer, err := t.CheckAccepted(hello)
	peer.IsServer = isServer(stream)
	peer.Origin = describeOrigin(stream)
	return peer, err
}

func describeOrigin(stream net.Conn) string {
	leaf := getPeerCertificate(stream)
	if leaf == nil {
		return stream.RemoteAddr().String()
	}
	return fmt.Sprintf("%s (%s, serial %s)", stream.RemoteAddr(), leaf.Subject.CommonName, FormatSerial(leaf))
}

// receiveHello reads the peer's hello. The role of its certificate replaces the declared one.
func receiveHello(stream net.Conn, user *Credential) (Hello, error) {
	hello, err := readHello(stream, user)
	if err != nil {
		return Hello{}, explainHandshakeError(err)
	}
	if certificate := getPeerCertificate(stream); certificate != nil {
		hello.Role, err = GetCertificateRole(certificate)
		if err != nil {
			return Hello{}, fmt.Errorf("%w: %w", ErrRejected, err)
		}
	}
	return hello, nil
}

// isServer implements [Peer.IsServer]. A client's certificate may have a gateway's role.
func isServer(stream net.Conn) bool {
	if _, isSecured := stream.(*tls.Conn); !isSecured {
		return true
	}
	certificate := getPeerCertificate(stream)
	return certificate != nil && slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
}

func checkRole(role Role, requiresNode bool) error {
	switch {
	case role == 0:
		return errors.New("the peer requires credentials: pass a file that \"hollowbrook cert\" created")
	case role > RoleNode || requiresNode && role != RoleNode:
		return fmt.Errorf("the peer has the unexpected role %s", role)
	}
	return nil
}

var errPlaintextPeer = fmt.Errorf("%w: the peer does not use TLS, but this process has credentials", ErrRejected)

// explainHandshakeError wraps the errors that credentials cause in ErrRejected.
func explainHandshakeError(err error) error {
	if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext {
		return errPlaintextPeer
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	alert, isOperationError := errors.AsType[*net.OpError](err)
	if untrusted || isOperationError && alert.Op == "remote error" {
		return fmt.Errorf("%w: the credentials are expired or belong to another cluster: %w", ErrRejected, err)
	}
	return err
}
