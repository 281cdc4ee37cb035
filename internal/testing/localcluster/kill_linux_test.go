package localcluster_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func TestStartRestartsAProcessThatIsStillExiting(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	killed, err := cluster.FindProcess("catalog-1")
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(killed.PID, syscall.SIGKILL))

	restarted, err := localcluster.Start(t.Context(), localcluster.Options{
		Directory: cluster.Directory(), Executable: cluster.Executable,
	})
	require.NoError(t, err)
	process, err := restarted.FindProcess(killed.Name)
	require.NoError(t, err)
	require.NotEqual(t, killed.PID, process.PID)
}
