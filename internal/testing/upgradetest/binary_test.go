package upgradetest

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// These are the documents of the commands, reduced to the fields that version 1 has.
type (
	scanDocument struct {
		Records []struct {
			KeyHex    string `json:"key_hex"`
			ValueHex  string `json:"value_hex"`
			Revision  uint64 `json:"revision"`
			ExpiresAt string `json:"expires_at"`
		}
	}
	routesDocument struct {
		Version uint64
		Routes  []struct {
			ID, Group, Generation uint64
			StartHex              string `json:"start_hex"`
			EndHex                string `json:"end_hex"`
		}
	}
)

func runCommand(t *testing.T, cluster *localcluster.Cluster, arguments ...string) []byte {
	t.Helper()
	var diagnostics bytes.Buffer
	command := exec.Command(cluster.Executable, append(arguments, "--dir", cluster.Directory())...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	require.NoError(t, err, "%v: %s", arguments, &diagnostics)
	return output
}

func scanAll(t *testing.T, cluster *localcluster.Cluster) scanDocument {
	return decodeJSON[scanDocument](t, runCommand(t, cluster, "scan", "--json", "--timeout", "1m"))
}

func (d scanDocument) withoutRevisions() scanDocument {
	for index := range d.Records {
		d.Records[index].Revision = 0
	}
	return d
}

func TestEachFormatOpens(t *testing.T) {
	t.Parallel()
	runForEachFormat(t, checkArchiveOpens)
}

func checkArchiveOpens(t *testing.T, archive string) {
	executable := clustertest.BuildExecutable(t)

	t.Run("data directories", func(t *testing.T) {
		options := localcluster.Options{Executable: executable, Directory: filepath.Join(archive, "cluster")}
		options.NoAutoSplit = true
		options.AcceptClock = true
		require.NoError(t, localcluster.ReassignPorts(options.Directory))
		cluster := clustertest.Start(t, options)
		for _, key := range []string{"a/last", "z/last"} { // These follow the listing, and are only in the logs.
			require.Equal(t, "last-entry", strings.TrimSpace(string(runCommand(t, cluster, "get", key))))
			runCommand(t, cluster, "delete", key)
		}
		waitUntil(t, "the end of the move", func() bool { return getStatus(t, cluster).PendingHandoffs == 0 })
		waitUntil(t, "the cluster version", func() bool { return getClusterVersion(t, cluster) == version.MaxCluster })
		expected := readJSON[scanDocument](t, archive, "scan.json")
		require.Greater(t, len(expected.Records), 3000)
		require.Equal(t, expected, scanAll(t, cluster))
		routes := decodeJSON[routesDocument](t, runCommand(t, cluster, "routes", "--json"))
		expectedRoutes := readJSON[routesDocument](t, archive, "routes.json")
		expectedRoutes.Version++ // The move has ended.
		require.Equal(t, expectedRoutes, routes)

		// The old records move, and the new formats take their place on the disks.
		runCommand(t, cluster, "move", "z/stock", "--to-group", "2")
		runCommand(t, cluster, "move", "a/stock", "--to-group", "1")
		runCommand(t, cluster, "backup", t.TempDir())
		require.NoError(t, cluster.Stop())
		cluster = clustertest.Start(t, options)
		require.Equal(t, expected, scanAll(t, cluster))
		require.Equal(t, "-4\n", string(runCommand(t, cluster, "increment", "z/stock", "-1")))
	})

	t.Run("backup", func(t *testing.T) {
		cluster := clustertest.Start(t, localcluster.Options{Executable: executable})
		runCommand(t, cluster, "restore", filepath.Join(archive, "backup"))
		expected := readJSON[scanDocument](t, archive, "backup.json").withoutRevisions()
		require.Equal(t, expected, scanAll(t, cluster).withoutRevisions())
	})
}
