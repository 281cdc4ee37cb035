package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestDirectoryNamesOnlyItsOwnCluster(t *testing.T) {
	suite.RequireFull(t)
	first := clustertest.Start(t, localcluster.Options{Groups: 1})
	second := clustertest.Start(t, localcluster.Options{Groups: 1})
	first.Endpoints = second.Endpoints
	manifest, err := json.Marshal(first)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(first.Directory(), "cluster.json"), manifest, 0o600))
	runDataCommands(t, first, []commandStep{
		{"put a one", "", "", "belongs to cluster"},
		{"status", "", "", "belongs to cluster"},
	})
	require.NoError(t, first.Stop())
	runDataCommands(t, first, []commandStep{{"put a one", "", "", "is not running"}})
	runDataCommands(t, second, []commandStep{{"get a", "", "", "key not found"}})
}
