package security

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreateRefusesAUTF16Password(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Create(directory, nil))
	contents := []byte{0xff, 0xfe} // The byte-order mark.
	for _, character := range []byte("a-password-of-28-characters!") {
		contents = append(contents, character, 0)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "write.password"), contents, 0o600))
	require.ErrorContains(t, Create(directory, nil), "UTF-16")
}
