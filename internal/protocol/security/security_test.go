package security

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func createDirectory(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, Create(directory, []string{"db.example.com"}))
	return directory
}

func loadFile(t *testing.T, directory, name string) *Credentials {
	credentials, err := Load(filepath.Join(directory, name))
	require.NoError(t, err)
	return credentials
}

// loadNamesakeNode returns the node credentials of an authority that has the name of the one in
// directory, but another key. TLS offers only a certificate whose issuer the server has named.
func loadNamesakeNode(t *testing.T, directory string) *Credentials {
	authority, err := loadOrCreateAuthority(directory)
	require.NoError(t, err)
	template := newTemplate(authority.Leaf.Subject.CommonName, 1)
	template.IsCA = true
	template.KeyUsage = authority.Leaf.KeyUsage
	certificate, key, err := issueCertificate(template, nil)
	require.NoError(t, err)
	namesakeDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(namesakeDirectory, AuthorityCertificateFile), certificate, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(namesakeDirectory, authorityKeyFile), key, 0o600))
	require.NoError(t, Create(namesakeDirectory, nil))
	return loadFile(t, namesakeDirectory, "node.pem")
}

// outcome receives the peer's role at the first frame, or the cause of a failed dial.
type outcome chan any

func (o outcome) HandleFrame(conn transport.Conn, _ transport.Kind, _ []byte) error {
	o <- conn.PeerRole()
	return nil
}

func (o outcome) HandleClose(_ transport.Conn, cause error) { o <- cause }

// serverOutcome ignores the end of an accepted connection, which races the dialer's error.
type serverOutcome struct{ outcome }

func (serverOutcome) HandleClose(transport.Conn, error) {}

// connect returns the role that server sees for client, or client's error. Both declare the node role.
func connect(t *testing.T, client, server *Credentials) any {
	address := suite.ReserveAddress(t)
	result := make(outcome, 3)
	listener, err := server.NewNetwork(transport.RoleNode).Listen(address, serverOutcome{result})
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	client.NewNetwork(transport.RoleNode).Dial(address, result).Send(transport.KindData, nil)
	return <-result
}

func TestRoleComesFromTheCertificate(t *testing.T) {
	directory := createDirectory(t)
	for role := transport.RoleRead; role <= transport.RoleNode; role++ {
		client := loadFile(t, directory, GetCredentialsFile(role))
		client.role = transport.RoleNode
		require.Equal(t, role, connect(t, client, loadFile(t, directory, "node.pem")))
	}
}

func TestMismatchedCredentialsAreRejected(t *testing.T) {
	directory := createDirectory(t)
	node := loadFile(t, directory, "node.pem")
	foreignNode := loadFile(t, createDirectory(t), "node.pem")
	// These two trust node, so only node's verification can reject the connection.
	trustingForeignNode := loadFile(t, createDirectory(t), "node.pem")
	trustingNamesakeNode := loadNamesakeNode(t, directory)
	trustingForeignNode.bundle.contents.authorities = node.bundle.contents.authorities
	trustingNamesakeNode.bundle.contents.authorities = node.bundle.contents.authorities
	for name, test := range map[string]struct{ client, server *Credentials }{
		"client without credentials":                       {nil, node},
		"server without credentials":                       {node, nil},
		"server of another cluster":                        {node, foreignNode},
		"client of another cluster":                        {trustingForeignNode, node},
		"server of another cluster that trusts the client": {node, trustingForeignNode},
		"client of an authority with the same name":        {trustingNamesakeNode, node},
		"gateway in place of the node": {
			loadFile(t, directory, "read.pem"), loadFile(t, directory, GatewayFile),
		},
	} {
		err, _ := connect(t, test.client, test.server).(error)
		require.ErrorIs(t, err, transport.ErrNotConnected, name)
		require.ErrorIs(t, err, transport.ErrRejected, name)
	}
}

func TestRenewalKeepsAuthorityAndPasswords(t *testing.T) {
	directory := createDirectory(t)
	oldClient := loadFile(t, directory, "write.pem")
	password, err := readText(filepath.Join(directory, "admin.password"))
	require.NoError(t, err)
	require.NoError(t, Create(directory, nil))
	node := loadFile(t, directory, "node.pem")
	require.Equal(t, transport.RoleWrite, connect(t, oldClient, node))
	role, _ := node.Authenticate([]byte(password))
	require.Equal(t, transport.RoleAdmin, role)
	_, accepted := node.Authenticate(nil)
	require.False(t, accepted)
}

func TestRenewalKeepsTheHostsUnlessOthersAreGiven(t *testing.T) {
	directory := t.TempDir()
	for _, step := range []struct{ requested, expected []string }{
		{[]string{"*.db.example.com", "192.0.2.10"}, []string{"*.db.example.com", "192.0.2.10"}},
		{nil, []string{"*.db.example.com", "192.0.2.10"}},
		{[]string{"cache.example.com"}, []string{"cache.example.com"}},
	} {
		require.NoError(t, Create(directory, step.requested))
		for _, name := range []string{"node.pem", GatewayFile} {
			hosts, err := readHosts(filepath.Join(directory, name))
			require.NoError(t, err)
			require.ElementsMatch(t, append(step.expected, "localhost", "127.0.0.1", "::1"), hosts)
		}
	}
}

func TestInvalidHostCreatesNothing(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "secrets")
	for _, host := range []string{"https://db.example.com", "db.example.com:6379", " db.example.com", "db.*.com", ""} {
		require.ErrorContains(t, Create(directory, []string{host}), "neither an IP address nor a DNS name")
		require.NoDirExists(t, directory)
	}
}

func TestLoadAcceptsCRLFAndByteOrderMark(t *testing.T) {
	directory := createDirectory(t)
	contents, err := os.ReadFile(filepath.Join(directory, "node.pem"))
	require.NoError(t, err)
	contents = append([]byte("\ufeff"), bytes.ReplaceAll(contents, []byte("\n"), []byte("\r\n"))...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "copy.pem"), contents, 0o600))
	require.Equal(t, loadFile(t, directory, "node.pem").bundle.contents.passwords,
		loadFile(t, directory, "copy.pem").bundle.contents.passwords)
}

func TestOnlyLoopbackIsAllowedWithoutCredentials(t *testing.T) {
	var none *Credentials
	for _, address := range []string{"127.0.0.1:1", "[::1]:1", "localhost:1"} {
		require.NoError(t, none.CheckListenAddress(address, false))
	}
	for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "db.example.com:1"} {
		require.ErrorIs(t, none.CheckListenAddress(address, false), errUnprotectedListener)
		require.NoError(t, none.CheckListenAddress(address, true))
		require.NoError(t, new(Credentials).CheckListenAddress(address, false))
	}
}
