package lint

import (
	"errors"
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	modulePrefix = "github.com/hollowbrook/hollowbrook/"
	moduleRoot   = "../../.."
)

// listPackages returns the packages under directory, by their path from the module's root.
func listPackages(t *testing.T, directory string) map[string]*build.Package {
	packages := map[string]*build.Package{}
	err := fs.WalkDir(os.DirFS(moduleRoot), directory, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		described, err := build.ImportDir(filepath.Join(moduleRoot, name), 0)
		if _, isEmpty := errors.AsType[*build.NoGoError](err); isEmpty {
			return nil
		}
		packages[name] = described
		return err
	})
	require.NoError(t, err)
	require.NotEmpty(t, packages, directory)
	return packages
}
