package security

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func TestCreateRefusesAUTF16Password(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Create(directory, nil))
	contents := []byte{0xff, 0xfe} // The byte-order mark.
	for _, character := range []byte("a-password-of-28-characters!") {
		contents = append(contents, character, 0)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "write.password"), contents, 0o600))
	violation := errors.New("the UTF-16 password is accepted")
	if err := Create(directory, nil); err != nil {
		require.ErrorContains(t, err, "UTF-16")
		violation = nil
	}
	knownbug.ExpectFailure(t, "cert-accepts-utf16-password", "accepted", violation)
}
