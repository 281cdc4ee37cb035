package security

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

func TestRenewalMakesEverySecretPrivate(t *testing.T) {
	directory := createDirectory(t)
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Chmod(path, 0o644))
	}
	require.NoError(t, Create(directory, nil))
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, filepath.Base(path) == AuthorityCertificateFile, info.Mode()&0o077 != 0, path)
	}
}

func TestMetricsPasswordHasNoRole(t *testing.T) {
	directory := createDirectory(t)
	password, err := readText(filepath.Join(directory, "metrics.password"))
	require.NoError(t, err)
	gateway := loadFile(t, directory, GatewayFile)
	require.True(t, gateway.IsMetricsPassword([]byte(password)))
	_, accepted := gateway.Authenticate([]byte(password))
	require.False(t, accepted)
}

func TestWeakPasswordIsRefused(t *testing.T) {
	directory := createDirectory(t)
	metricsPassword, err := readText(filepath.Join(directory, "metrics.password"))
	require.NoError(t, err)
	for expected, password := range map[string]string{"the minimum is 16": "x", "the same password": metricsPassword} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "admin.password"), []byte(password), 0o600))
		require.ErrorContains(t, Create(directory, nil), expected)
	}
}

// issueChain returns a bundle without password hashes, from a new intermediate authority of root.
func issueChain(t *testing.T, root tls.Certificate, role transport.Role) []byte {
	template := newTemplate("intermediate", 1)
	template.IsCA = true
	template.KeyUsage = x509.KeyUsageCertSign
	certificate, key, err := issueCertificate(template, &root)
	require.NoError(t, err)
	intermediate, err := tls.X509KeyPair(certificate, key)
	require.NoError(t, err)
	template = newTemplate("holder", 5)
	template.Subject.OrganizationalUnit = []string{role.String()}
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	leaf, key, err := issueCertificate(template, &intermediate)
	require.NoError(t, err)
	return slices.Concat(key, leaf, certificate, encodeCertificate(root.Leaf.Raw))
}

func TestCertificatesOfAnotherAuthorityWorkAndReload(t *testing.T) {
	template := newTemplate("root", 10)
	template.IsCA = true
	template.KeyUsage = x509.KeyUsageCertSign
	certificate, key, err := issueCertificate(template, nil)
	require.NoError(t, err)
	root, err := tls.X509KeyPair(certificate, key)
	require.NoError(t, err)

	directory := createDirectory(t)
	nodePath := filepath.Join(directory, "node.pem")
	node, err := LoadServer(nodePath, filepath.Join(directory, PasswordsFile), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	replaceNodeFile := func(contents []byte) {
		require.NoError(t, writePrivateFile(nodePath, contents))
		node.bundle.checkedAt = time.Time{}
		node.GetExpiry()
	}
	require.NoError(t, writePrivateFile(filepath.Join(directory, "other.pem"), issueChain(t, root, transport.RoleWrite)))
	oldClient := loadFile(t, directory, "read.pem")
	newClient := loadFile(t, directory, "other.pem")

	for _, invalid := range [][]byte{[]byte("half written"), issueChain(t, root, transport.RoleAdmin)} {
		replaceNodeFile(invalid)
		require.Equal(t, transport.RoleRead, connect(t, oldClient, node))
	}
	replaceNodeFile(issueChain(t, root, transport.RoleNode))
	require.Equal(t, transport.RoleWrite, connect(t, newClient, node))
	err, _ = connect(t, oldClient, node).(error)
	require.ErrorIs(t, err, transport.ErrRejected)
	require.True(t, acceptsWritePassword(t, node, directory))
	require.WithinDuration(t, time.Now().AddDate(1, 0, 0), node.GetExpiry(), time.Hour, "the intermediate expires first")
}
