// Package security creates and loads a cluster's credentials, and decides where a process may listen.
//
// A credentials file is a PEM bundle of one certificate, its key, and the certificates of the
// authorities that the holder trusts. The certificate names the holder's role. Nodes and gateways also
// need the hashes of the passwords that HTTP and Redis clients use. A named user's file has the authorities, and
// its name and password in place of a certificate. A changed file takes effect for new connections, without a restart.
package security

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// Credentials are a process's certificate and password hashes. A nil value means that security is off.
type Credentials struct {
	role   transport.Role
	bundle *watchedFile[*bundle]
}

// bundle is the certificates and the key of a credentials file, and the password hashes.
type bundle struct {
	role        transport.Role
	passwords   passwordHashes
	certificate tls.Certificate
	authorities authoritySet
	// userName and password replace the fields above, except for authorities, in the file of a named user.
	userName string
	password []byte
	// expiresAt is when the certificate or its authority expires, whichever is first.
	expiresAt time.Time
	// verified has the peers' chains. A reload replaces it together with authorities.
	verified chainCache
}

// authoritySet is the authorities that a holder trusts.
type authoritySet struct {
	pool    *x509.CertPool
	encoded [][]byte
}

func parseAuthorities(encoded [][]byte) (authoritySet, error) {
	set := authoritySet{pool: x509.NewCertPool(), encoded: encoded}
	for _, certificate := range encoded {
		authority, err := x509.ParseCertificate(certificate)
		if err != nil {
			return authoritySet{}, err
		}
		set.pool.AddCert(authority)
	}
	return set, nil
}

// Load reads a credentials file. It returns nil if path is empty.
func Load(path string) (*Credentials, error) {
	return credentialFiles{bundlePath: path, passwordsPath: path}.load(slog.New(slog.DiscardHandler))
}

// LoadServer is like [Load], but requires a server's certificate and the password hashes, at each reload too. It
// reports reloads and refused handshakes to logger. It takes the hashes from passwordsPath unless that is empty.
func LoadServer(path, passwordsPath string, logger *slog.Logger) (*Credentials, error) {
	if path == "" && passwordsPath != "" {
		return nil, errors.New("--passwords needs --credentials: without a certificate, no password is checked")
	}
	return credentialFiles{bundlePath: path, passwordsPath: cmp.Or(passwordsPath, path), isServer: true}.load(logger)
}

// credentialFiles names the files of one holder. Both paths may be equal.
type credentialFiles struct {
	bundlePath, passwordsPath string
	isServer                  bool
}

// load takes the role from the first bundle, and refuses a later one with another role.
func (f credentialFiles) load(logger *slog.Logger) (*Credentials, error) {
	if f.bundlePath == "" {
		return nil, nil
	}
	c := &Credentials{}
	var first *bundle
	c.bundle = &watchedFile[*bundle]{
		paths: slices.Compact([]string{f.bundlePath, f.passwordsPath}), logger: logger,
		parse: func(texts map[string]string) (*bundle, error) { return f.parseTexts(texts, first) },
	}
	if _, err := c.bundle.load(); err != nil {
		return nil, err
	}
	first = c.bundle.contents
	c.role = first.role
	return c, nil
}

// parseTexts makes every check of the files, for a start and for a reload. first is nil for a start.
func (f credentialFiles) parseTexts(texts map[string]string, first *bundle) (*bundle, error) {
	const invalidFormat = "%s is not a valid credentials file (\"hollowbrook cert\" creates them): %w"
	parsed, err := parseBundle([]byte(texts[f.bundlePath]))
	if err != nil {
		return nil, fmt.Errorf(invalidFormat, f.bundlePath, err)
	}
	parsed.passwords, err = parsePasswords([]byte(texts[f.passwordsPath]))
	switch {
	case err != nil:
		return nil, fmt.Errorf(invalidFormat, f.passwordsPath, err)
	case first != nil && (parsed.isUser() != first.isUser() || parsed.usesTLS() != first.usesTLS()):
		return nil, fmt.Errorf("%s is another kind of credentials file than the process started with", f.bundlePath)
	case first != nil && parsed.role != first.role:
		return nil, fmt.Errorf("%s has role %s, but the process started with role %s",
			f.bundlePath, parsed.role, first.role)
	case f.isServer && !parsed.isServer():
		return nil, fmt.Errorf("%s is a client's credentials file: pass node.pem to a node or catalog, and %s to a gateway",
			f.bundlePath, GatewayFile)
	case f.isServer && len(parsed.passwords) == 0:
		return nil, fmt.Errorf("%s holds no password hashes: pass --passwords with the %s from \"hollowbrook cert\"",
			f.passwordsPath, PasswordsFile)
	}
	return parsed, nil
}

func (b *bundle) isUser() bool  { return b.userName != "" }
func (b *bundle) usesTLS() bool { return b.authorities.pool != nil }

func (b *bundle) isServer() bool {
	return !b.isUser() && slices.Contains(b.certificate.Leaf.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
}

func parseBundle(text []byte) (*bundle, error) {
	if parsed, err := parseUserBundle(text); parsed != nil || err != nil {
		return parsed, err
	}
	certificate, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, err
	}
	if len(certificate.Certificate) < 2 {
		return nil, errors.New("it has 1 certificate, expected the holder's and the authority's")
	}
	parsed := &bundle{certificate: certificate}
	parsed.authorities, err = parseAuthorities(certificate.Certificate[1:])
	if err != nil {
		return nil, err
	}
	chain, err := parsed.verifyChain([]*x509.Certificate{certificate.Leaf})
	if err != nil {
		return nil, err
	}
	parsed.expiresAt = getValidity(chain).notAfter
	parsed.role, err = transport.GetCertificateRole(certificate.Leaf)
	return parsed, err
}

// verifyChain returns a chain from presented[0], through any others of presented, to a trusted authority.
func (b *bundle) verifyChain(presented []*x509.Certificate) ([]*x509.Certificate, error) {
	options := x509.VerifyOptions{
		Roots:         b.authorities.pool,
		Intermediates: x509.NewCertPool(),
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, intermediate := range presented[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := presented[0].Verify(options)
	if err != nil {
		return nil, &tls.CertificateVerificationError{Err: err}
	}
	return chains[0], nil
}

// Role returns the role of the holder's certificate, or 0 for a named user.
func (c *Credentials) Role() transport.Role { return c.role }

// GetExpiry returns when the current certificate stops being valid.
func (c *Credentials) GetExpiry() time.Time { return c.bundle.getContents().expiresAt }

// UsesTLS is false if c is nil, or is a named user of a cluster without credentials.
func (c *Credentials) UsesTLS() bool { return c != nil && c.bundle.getContents().usesTLS() }

// GetSerial returns the serial number of the current certificate. It is empty for a named user, and if c is nil.
func (c *Credentials) GetSerial() string {
	if c == nil || c.role == 0 {
		return ""
	}
	return transport.FormatSerial(c.bundle.getContents().certificate.Leaf)
}

// IsCertifiedHost reports whether the holder's certificate is valid for host. It is false if c is nil.
func (c *Credentials) IsCertifiedHost(host string) bool {
	return c != nil && c.bundle.getContents().certificate.Leaf.VerifyHostname(host) == nil
}

// getCertificate has the signature of both certificate callbacks of [tls.Config].
func getCertificate[Request any](c *Credentials) func(Request) (*tls.Certificate, error) {
	return func(Request) (*tls.Certificate, error) { return &c.bundle.getContents().certificate, nil }
}

// NewNetwork returns the network of the holder of c. If c is nil, the network uses no TLS and
// declares insecureRole.
func (c *Credentials) NewNetwork(insecureRole transport.Role) *transport.TCP {
	if c == nil {
		return transport.NewTCP(insecureRole, nil)
	}
	network := transport.NewTCP(cmp.Or(c.role, insecureRole), c.newPeerTLS())
	network.SetLogger(c.bundle.logger)
	if c.role == 0 {
		network.SetUser(func() (string, []byte) {
			current := c.bundle.getContents()
			return current.userName, current.password
		})
	}
	return network
}

func (c *Credentials) newPeerTLS() *tls.Config {
	if !c.UsesTLS() {
		return nil
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		GetCertificate:              getCertificate[*tls.ClientHelloInfo](c),
		GetClientCertificate:        getCertificate[*tls.CertificateRequestInfo](c),
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// A peer is identified by its authority and by its role, which the transport checks, and not by a
		// host name. VerifyConnection therefore replaces the standard verification in both directions.
		ClientAuth:         tls.RequestClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return nil // Only a client can omit its certificate. The transport then requires a password.
			}
			return c.bundle.getContents().verifyPeer(state.PeerCertificates)
		},
	}
}

// NewServerTLS returns the TLS configuration of an HTTP or Redis listener, or nil if c is nil.
func (c *Credentials) NewServerTLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: getCertificate[*tls.ClientHelloInfo](c)}
}
