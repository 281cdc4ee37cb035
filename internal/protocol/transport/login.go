package transport

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
)

// MaxPasswordSize bounds a password, which is part of a hello.
const MaxPasswordSize = 512

// ErrCredentialRefused is the [ErrRejected] of a wrong password, a removed user or a revoked certificate.
var ErrCredentialRefused = fmt.Errorf("%w: the credential is refused", ErrRejected)

// Credential is what a peer has presented: a certificate, or else a user's name and password.
type Credential struct {
	// Role is that of the certificate, or 0.
	Role Role
	// Serial is the result of [FormatSerial].
	Serial string
	// IsServer is set for the certificate of a node or a gateway.
	IsServer bool
	User     string
	Password []byte
	// IsDelegated is set if another node has verified the password.
	IsDelegated bool
}

// Login is the authentication of one connection.
type Login interface {
	GetRole() Role
	// Release is called once the connection has ended.
	Release()
}

// Authenticator decides on the credentials of a server's peers.
type Authenticator interface {
	// Authenticate fails with [ErrCredentialRefused], [ErrTooManyConnections] or a temporary error. Until the result is
	// released, it calls disconnect if credential becomes invalid.
	Authenticate(credential Credential, disconnect func()) (Login, error)
}

// SetAuthenticator makes authenticator decide on every peer that has a credential. Without one, each certificate has
// its role, and passwords are refused. It must precede all connections.
func (t *TCP) SetAuthenticator(authenticator Authenticator) { t.authenticator = authenticator }

// SetUser makes dials present the name and password that getUser returns. It must precede all connections.
func (t *TCP) SetUser(getUser func() (name string, password []byte)) { t.getUser = getUser }

// FormatSerial returns the serial number of certificate in hexadecimal. One that is too short to be random may also
// occur at another authority, so "@" and a hash of its issuer follow it.
func FormatSerial(certificate *x509.Certificate) string {
	const minRandomBitCount, issuerHashSize = 56, 8
	serial := certificate.SerialNumber.Text(16)
	if certificate.SerialNumber.BitLen() >= minRandomBitCount {
		return serial
	}
	hash := sha256.Sum256(slices.Concat(certificate.RawIssuer, certificate.AuthorityKeyId))
	return fmt.Sprintf("%s@%x", serial, hash[:issuerHashSize])
}

// getPeerCertificate returns nil without TLS, and for a client that has sent none.
func getPeerCertificate(stream net.Conn) *x509.Certificate {
	if secured, isSecured := stream.(*tls.Conn); isSecured {
		if certificates := secured.ConnectionState().PeerCertificates; len(certificates) > 0 {
			return certificates[0]
		}
	}
	return nil
}

// logIn sets the login and the role of peer, by its certificate or else by user.
func (t *TCP) logIn(conn *tcpConn, stream net.Conn, user Credential, peer *Peer) error {
	credential := user
	certificate := getPeerCertificate(stream)
	switch {
	case certificate != nil:
		credential = Credential{Role: peer.Role, Serial: FormatSerial(certificate)}
		credential.IsServer = peer.Role == RoleNode || peer.Role == RoleWrite && peer.IsServer
		if t.authenticator == nil {
			return nil
		}
	case user.User == "" && t.tls == nil:
		return nil
	case user.User == "" || t.authenticator == nil:
		return fmt.Errorf("%w: the peer has no certificate", ErrCredentialRefused)
	}
	login, err := t.authenticator.Authenticate(credential, conn.Close)
	if err != nil {
		return err
	}
	context.AfterFunc(conn.lifetime, login.Release)
	peer.Login = login
	peer.Role = login.GetRole()
	peer.IsServer = credential.IsServer
	if certificate == nil {
		peer.Origin += " (user " + user.User + ")"
	}
	return nil
}

// checkListener completes the TLS handshake of a dialer that is about to send its password. Clients have certificates
// of the same authority, and must not receive it.
func checkListener(stream net.Conn) error {
	secured, isSecured := stream.(*tls.Conn)
	if !isSecured {
		return nil
	}
	if err := secured.Handshake(); err != nil {
		return explainHandshakeError(err)
	}
	if role, err := GetCertificateRole(getPeerCertificate(stream)); err != nil || role < RoleWrite || !isServer(stream) {
		return fmt.Errorf("%w: the peer's certificate is neither a node's nor a gateway's", ErrRejected)
	}
	return nil
}
