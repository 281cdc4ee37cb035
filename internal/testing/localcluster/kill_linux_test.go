package localcluster_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestStartRestartsAProcessThatIsStillExiting(t *testing.T) {
	suite.RequireFull(t)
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

func TestPauseReturnsOnceItsSignalIsReceived(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	process, err := cluster.FindProcess("gateway")
	require.NoError(t, err)
	for range 100 {
		require.NoError(t, cluster.Resume(process.Name))
		require.NoError(t, cluster.Pause(process.Name))
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.PID))
		require.NoError(t, err)
		require.Regexp(t, `ShdPnd:\t[0-9a-f]{11}[0-38-b][0-9a-f]{4}\n`, string(status), "bit 18 is SIGSTOP")
	}
	require.NoError(t, cluster.Pause(process.Name), "a paused process receives no signal")
	require.NoError(t, cluster.Kill(process.Name))
	require.NoError(t, cluster.Pause(process.Name))
}
