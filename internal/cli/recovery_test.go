package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestPreviewAdvisesAcceptingDataLossOnlyForAGroupWithoutALeader(t *testing.T) {
	preview := admin.Recovery{Group: 1, AwaitedGroups: []keyspace.GroupID{2}}
	require.ErrorContains(t, newPreviewError(preview, nil), "group 1 has a leader, but the groups [2] have none")
	require.NotContains(t, newPreviewError(preview, nil).Error(), "--accept-data-loss")
	require.ErrorContains(t, newPreviewError(preview, []keyspace.GroupID{1}), "--accept-data-loss")
	preview.Source = "node-1-1:7000"
	require.ErrorContains(t, newPreviewError(preview, nil), "--accept-data-loss")
	require.ErrorContains(t, newPreviewError(admin.Recovery{Group: 1}, nil), "--accept-data-loss")
}

func TestRecoveryCommands(t *testing.T) {
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1})
	runCommand := func(commandLine string, expectedExitCode int) string {
		t.Helper()
		var output strings.Builder
		exitCode := Run(append(strings.Fields(commandLine), "--dir", cluster.Directory()), &output, &output)
		require.Equal(t, expectedExitCode, exitCode, "%s: %s", commandLine, output.String())
		return output.String()
	}

	require.Contains(t, runCommand("clock show", 0), `if you run "hollowbrook clock accept"`)
	var change admin.ClockChange
	require.NoError(t, json.Unmarshal([]byte(runCommand("clock accept --json", 0)), &change))
	require.True(t, change.Applied)
	require.WithinDuration(t, time.Now(), change.ClusterTime, time.Minute)

	runCommand("put key value", 0)
	require.Contains(t, runCommand("node declare-lost", 1), "name the lost nodes")
	require.Contains(t, runCommand("node declare-lost node-9-9", 1), `no node is named "node-9-9"`)
	require.Contains(t, runCommand("node declare-lost --host node-1-1", 1), "node-1-1 is running")
	for _, name := range []string{"node-1-1", "node-1-2", "node-1-3"} {
		require.NoError(t, cluster.Kill(name))
	}
	require.NoError(t, cluster.Restart("node-1-2"))
	require.NoError(t, cluster.Restart("node-1-3"))
	require.Contains(t, runCommand("node declare-lost node-1-1", 0), "Every group serves without node-1-1")
	require.Equal(t, "value\n", runCommand("get key", 0))
}
