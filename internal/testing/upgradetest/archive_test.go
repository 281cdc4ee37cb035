package upgradetest

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// extractArchive returns a directory with the contents of the archive of version 1.
func extractArchive(t *testing.T) string {
	directory := t.TempDir()
	output, err := exec.Command("tar", "-xzf", "testdata/version1.tar.gz", "-C", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

func readJSON[Document any](t *testing.T, path ...string) Document {
	contents, err := os.ReadFile(filepath.Join(path...))
	require.NoError(t, err)
	return decodeJSON[Document](t, contents)
}

func decodeJSON[Document any](t *testing.T, contents []byte) (document Document) {
	require.NoError(t, json.Unmarshal(contents, &document))
	return document
}
