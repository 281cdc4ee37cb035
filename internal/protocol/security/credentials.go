// Package security creates and loads a cluster's credentials, and decides where a process may listen.
//
// Each cluster has a private certificate authority. A credentials file is a PEM bundle of one
// certificate, its key and the authority's certificate; the certificate names the holder's role.
// The files of nodes and gateways also hold the hashes of the passwords that HTTP and Redis clients use.
package security

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const passwordHashBlockType = "HOLLOWBROOK PASSWORD HASH"

// passwordRoles are the roles that have a password.
var passwordRoles = []transport.Role{transport.RoleRead, transport.RoleWrite, transport.RoleAdmin}

// Credentials are the contents of a credentials file. A nil value means that security is off.
type Credentials struct {
	role           transport.Role
	certificate    tls.Certificate
	authority      *x509.CertPool
	passwordHashes map[string][]byte // By role name.
}

// Load reads a credentials file. It returns nil if path is empty.
func Load(path string) (*Credentials, error) {
	if path == "" {
		return nil, nil
	}
	contents, err := readText(path)
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	credentials, err := parseCredentials([]byte(contents))
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid credentials file (\"hollowbrook cert\" creates them): %w", path, err)
	}
	return credentials, nil
}

// readText returns the contents of path without a byte-order mark and surrounding white space.
func readText(path string) (string, error) {
	contents, err := os.ReadFile(path)
	return strings.TrimSpace(strings.TrimPrefix(string(contents), "\ufeff")), err
}

func parseCredentials(contents []byte) (*Credentials, error) {
	certificate, err := tls.X509KeyPair(contents, contents)
	if err != nil {
		return nil, err
	}
	if len(certificate.Certificate) != 2 {
		return nil, fmt.Errorf("it has %d certificates, expected the holder's and the authority's", len(certificate.Certificate))
	}
	authority, err := x509.ParseCertificate(certificate.Certificate[1])
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{certificate: certificate, authority: x509.NewCertPool(), passwordHashes: map[string][]byte{}}
	credentials.authority.AddCert(authority)
	for block, rest := pem.Decode(contents); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == passwordHashBlockType {
			credentials.passwordHashes[block.Headers["Role"]] = block.Bytes
		}
	}
	if err := credentials.verifyCertificate(certificate.Leaf, x509.ExtKeyUsageClientAuth); err != nil {
		return nil, err
	}
	credentials.role, err = transport.GetCertificateRole(certificate.Leaf)
	return credentials, err
}

func (c *Credentials) verifyCertificate(certificate *x509.Certificate, usage x509.ExtKeyUsage) error {
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: c.authority, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
		return &tls.CertificateVerificationError{Err: err}
	}
	return nil
}

// Role returns the holder's role.
func (c *Credentials) Role() transport.Role { return c.role }

// NewNetwork returns the network of the holder of c. If c is nil, the network uses no TLS and
// declares insecureRole.
func (c *Credentials) NewNetwork(insecureRole transport.Role) *transport.TCP {
	if c == nil {
		return transport.NewTCP(insecureRole, nil)
	}
	return transport.NewTCP(c.role, &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.certificate},
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ClientCAs:                   c.authority,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// A node is identified by the authority and by its role, which the transport checks, and not
		// by a host name. VerifyConnection therefore replaces the standard verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			return c.verifyCertificate(state.PeerCertificates[0], x509.ExtKeyUsageClientAuth)
		},
	})
}

// NewServerTLS returns the TLS configuration of an HTTP or Redis listener, or nil if c is nil.
func (c *Credentials) NewServerTLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{c.certificate}}
}

// HasPasswords reports whether the holder can authenticate HTTP and Redis clients.
func (c *Credentials) HasPasswords() bool { return len(c.passwordHashes) > 0 }

// Authenticate returns the role whose password is password.
func (c *Credentials) Authenticate(password []byte) (transport.Role, bool) {
	// Passwords are 128 random bits, so a fast hash suffices.
	hash := sha256.Sum256(password)
	for _, role := range passwordRoles {
		if subtle.ConstantTimeCompare(hash[:], c.passwordHashes[role.String()]) == 1 {
			return role, true
		}
	}
	return 0, false
}

// errUnprotectedListener reports a listener that other machines could use without credentials.
var errUnprotectedListener = errors.New("pass --credentials with a file from \"hollowbrook cert\", or --insecure to let anyone who reaches it read and change all data")

// CheckListenAddress refuses an address other than loopback, unless c is non-nil or insecure is set.
func (c *Credentials) CheckListenAddress(address string, insecure bool) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("listen address %q is not HOST:PORT: %w", address, err)
	}
	if c == nil && !insecure && !IsLoopbackHost(host) {
		return fmt.Errorf("listen address %s is not a loopback address: %w", address, errUnprotectedListener)
	}
	return nil
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address.
func IsLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// IsLoopbackAddress reports whether address has the form HOST:PORT with a loopback host.
func IsLoopbackAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && IsLoopbackHost(host)
}
