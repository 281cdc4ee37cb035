package main

import (
	"encoding/json"
	"net"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func TestDashboardFindsTheCatalogWithoutItsConfiguredEndpoints(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	process, err := cluster.FindProcess("catalog-1")
	require.NoError(t, err)
	require.NoError(t, cluster.Terminate(process.Name))
	silentEndpoint, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = silentEndpoint.Close() }()
	command := exec.CommandContext(t.Context(), cluster.Executable, "catalog", "--name", process.Name, "--host",
		process.Name, "--data-dir", process.DataDirectory, "--listen", process.Address, "--http", process.HTTPAddress,
		"--endpoints", silentEndpoint.Addr().String())
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.Get("http://" + process.HTTPAddress + "/api/state")
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		var state struct {
			Status struct{ Groups []any }
		}
		require.NoError(t, json.NewDecoder(response.Body).Decode(&state))
		require.Len(t, state.Status.Groups, 1)
	}, 45*time.Second, 100*time.Millisecond)
}
