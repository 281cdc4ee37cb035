package identity

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSavedIdentitySurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	directory, err := Open(disk, "/var/data", KindStorage, "node-1")
	require.NoError(t, err)
	expected := Identity{
		Kind: KindStorage, Name: "node-1", ClusterID: 1<<64 - 1, ReplicaID: 7, Group: 2, CatalogAddresses: []string{"<a>:1"},
	}
	require.NoError(t, directory.Save(expected))

	directory, err = Open(disk.CrashClone(vfs.CrashCloneCfg{}), "/var/data", KindStorage, "node-1")
	require.NoError(t, err)
	require.Equal(t, expected, directory.Identity())
}

func TestLockedDirectoryIsRefused(t *testing.T) {
	path := t.TempDir()
	directory, err := Open(vfs.Default, path, KindStorage, "node-1")
	require.NoError(t, err)
	_, err = Open(vfs.Default, path, KindStorage, "node-1")
	require.ErrorContains(t, err, "in use by another process")
	require.NoError(t, directory.Close())
}

func TestUnrelatedDirectoryIsLeftUntouched(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(path, "notes.txt"), nil, 0o600))
	_, err := Open(vfs.Default, path, KindStorage, "node-1")
	require.ErrorContains(t, err, `holds "notes.txt"`)
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestForeignOrDamagedIdentityIsRefused(t *testing.T) {
	for _, test := range []struct {
		kind                           Kind
		name, before, after, errorText string
	}{
		{KindStorage, "node-2", "", "", `belongs to storage node "node-1"`},
		{KindCatalog, "node-1", "", "", "not to catalog node"},
		{KindStorage, "node-1", `"format_version":2`, `"format_version":3`, "format version 3"},
		{KindStorage, "node-1", `"replica_id":0`, `"replica_id":1`, "damaged"},
		{KindStorage, "node-1", "}}", "", "damaged"},
	} {
		path := t.TempDir()
		directory, err := Open(vfs.Default, path, KindStorage, "node-1")
		require.NoError(t, err)
		require.NoError(t, directory.Close())
		contents, err := os.ReadFile(directory.Join(identityFile))
		require.NoError(t, err)
		contents = bytes.Replace(contents, []byte(test.before), []byte(test.after), 1)
		require.NoError(t, os.WriteFile(directory.Join(identityFile), contents, 0o600))

		_, err = Open(vfs.Default, path, test.kind, test.name)
		require.ErrorContains(t, err, test.errorText)
	}
}

func TestOpenClosesAnExistingDirectoryToOtherUsers(t *testing.T) {
	path := t.TempDir()
	store := filepath.Join(path, "store")
	directory, err := Open(vfs.Default, path, KindStorage, "node")
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.Close(), os.Mkdir(store, 0o755), os.Chmod(path, 0o755)))

	directory, err = Open(vfs.Default, path, KindStorage, "node")
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	for _, restricted := range []string{path, store, filepath.Join(path, identityFile)} {
		info, err := os.Stat(restricted)
		require.NoError(t, err)
		require.Zero(t, info.Mode()&0o077, restricted)
	}
}

// The resolver of transactions reads the catalog's addresses on its own executor. This test needs -race to fail.
func TestIdentityIsReadableDuringASave(t *testing.T) {
	directory, err := Open(vfs.NewMem(), "/data", KindStorage, "node")
	require.NoError(t, err)
	read := make(chan Identity)
	go func() { read <- directory.Identity() }()
	require.NoError(t, directory.Save(Identity{Kind: KindStorage, Name: "node", ClusterID: 1}))
	require.Equal(t, "node", (<-read).Name)
}
