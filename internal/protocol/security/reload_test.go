package security

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func readFile(t *testing.T, directory, name string) []byte {
	text, err := readText(filepath.Join(directory, name))
	require.NoError(t, err)
	return []byte(text)
}

func loadGateway(t *testing.T, directory string) *Credentials {
	gateway, err := LoadServer(filepath.Join(directory, GatewayFile), "", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return gateway
}

func acceptsWritePassword(t *testing.T, server *Credentials, directory string) bool {
	_, isAccepted := server.Authenticate(readFile(t, directory, "write.password"))
	return isAccepted
}

func TestRefusedFileChangesNoPasswordAndNoCertificate(t *testing.T) {
	suite.RequireFull(t)
	foreignDirectory := createDirectory(t)
	foreign := readFile(t, foreignDirectory, GatewayFile)
	for name, contents := range map[string][]byte{
		"another role":            readFile(t, foreignDirectory, "node.pem"),
		"client":                  readFile(t, foreignDirectory, "write.pem"),
		"truncated in the key":    foreign[:bytes.Index(foreign, []byte("PRIVATE KEY"))+40],
		"truncated in a hash":     foreign[:len(foreign)-50],
		"truncated before a hash": foreign[:bytes.LastIndex(foreign, []byte("-----BEGIN"))],
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := createDirectory(t)
			gateway := loadGateway(t, directory)
			expected, _ := gateway.NewServerTLS().GetCertificate(nil)
			require.NoError(t, writePrivateFile(filepath.Join(directory, GatewayFile), contents))
			time.Sleep(reloadInterval)
			require.True(t, acceptsWritePassword(t, gateway, directory))
			require.False(t, acceptsWritePassword(t, gateway, foreignDirectory))
			certificate, _ := gateway.NewServerTLS().GetCertificate(nil)
			require.Same(t, expected, certificate)
		})
	}
}

// Like chown, the repair changes neither the file's inode, size nor modification time.
func TestFailedReloadIsRetried(t *testing.T) {
	directory := createDirectory(t)
	gateway := loadGateway(t, directory)
	renewedDirectory := createDirectory(t)
	renewed := readFile(t, renewedDirectory, GatewayFile)
	path := filepath.Join(directory, GatewayFile)
	for index, contents := range [][]byte{make([]byte, len(renewed)), renewed} {
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		time.Sleep(reloadInterval)
		require.Equal(t, index == 0, acceptsWritePassword(t, gateway, directory))
		require.Equal(t, index == 1, acceptsWritePassword(t, gateway, renewedDirectory))
	}
}

func TestPasswordsWithoutCredentialsAreRefused(t *testing.T) {
	_, err := LoadServer("", filepath.Join(createDirectory(t), PasswordsFile), slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "--passwords needs --credentials")
}
