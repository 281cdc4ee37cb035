package security

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

func writeUser(t *testing.T) (directory, path string) {
	directory = t.TempDir()
	require.NoError(t, Create(directory, nil))
	admin, err := Load(filepath.Join(directory, "admin.pem"))
	require.NoError(t, err)
	require.NoError(t, admin.WriteUserFiles(directory, "shop", "a password of the test"))
	path, _ = GetUserFiles(directory, "shop")
	return directory, path
}

func TestDamagedUserFileNeverTurnsTLSOff(t *testing.T) {
	_, path := writeUser(t)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	for index := range contents {
		damaged := append([]byte(nil), contents...)
		damaged[index] = '!'
		for _, text := range [][]byte{damaged, contents[:index], contents[min(index, 100):]} {
			if parsed, err := parseBundle(text); err == nil {
				require.True(t, parsed.usesTLS(), "%s", text)
			}
		}
	}
}

func TestSelectPasswordAcceptsOnlyOneLineOfUTF8(t *testing.T) {
	const password = "pässword of the test"
	path := filepath.Join(t.TempDir(), "password")
	selectPassword := func(contents string) (string, error) {
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		return SelectPassword(path)
	}
	for _, contents := range []string{password, password + "\n", password + "\r\n", "\ufeff" + password + "\r\n\r\n"} {
		selected, err := selectPassword(contents)
		require.NoError(t, err)
		require.Equal(t, password, selected)
	}
	utf16Text := strings.Repeat("a\x00", minPasswordSize)
	for _, contents := range []string{"\xff\xfe" + utf16Text, utf16Text, password + "\n" + password, password + "\xe4"} {
		_, err := selectPassword(contents)
		require.ErrorContains(t, err, "one line of UTF-8", "%q", contents)
	}
}

// passwordRecorder refuses every credential, and keeps the passwords.
type passwordRecorder chan []byte

func (r passwordRecorder) Authenticate(credential transport.Credential, _ func()) (transport.Login, error) {
	r <- credential.Password
	return nil, transport.ErrCredentialRefused
}

type closeRecorder chan error

func (closeRecorder) HandleFrame(transport.Conn, transport.Kind, []byte) error { return nil }
func (r closeRecorder) HandleClose(_ transport.Conn, cause error)              { r <- cause }

func TestOnlyAServerReceivesAPassword(t *testing.T) {
	directory, path := writeUser(t)
	user, err := Load(path)
	require.NoError(t, err)
	for file, expectedCount := range map[string]int{"node.pem": 1, GatewayFile: 1, "admin.pem": 0, "write.pem": 0} {
		holder, err := Load(filepath.Join(directory, file))
		require.NoError(t, err)
		passwords := make(passwordRecorder, 1)
		network := holder.NewNetwork(0)
		network.SetAuthenticator(passwords)
		listener, err := network.Listen("127.0.0.1:0", make(closeRecorder, 1))
		require.NoError(t, err)
		closed := make(closeRecorder, 1)
		user.NewNetwork(transport.RoleWrite).Dial(listener.(interface{ Addr() net.Addr }).Addr().String(), closed)
		require.ErrorIs(t, <-closed, transport.ErrRejected)
		require.NoError(t, listener.Close())
		require.Len(t, passwords, expectedCount, file)
	}
}
