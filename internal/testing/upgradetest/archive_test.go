package upgradetest

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// runForEachFormat runs test on a directory with the contents of each archive. The quick suite has two.
func runForEachFormat(t *testing.T, test func(t *testing.T, archive string)) {
	names := []string{"version1", "version2", "version3", "version4"}
	for _, name := range suite.Select([]string{"version2", "version4"}, names) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, extractArchive(t, name))
		})
	}
}

func extractArchive(t *testing.T, name string) (directory string) {
	directory = t.TempDir()
	output, err := exec.Command("tar", "-xzf", "testdata/"+name+".tar.gz", "-C", directory).CombinedOutput()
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
