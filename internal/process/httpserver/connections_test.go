package httpserver

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestIdleConnectionsDoNotDelayProbes(t *testing.T) {
	address := suite.ReserveAddress(t)
	server, err := Start(Config{Address: address, Gatherer: NewRegistry(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, server.Close()) }()

	// Each probe leaves an idle connection, which the server would keep for writeTimeout.
	for range maxConnections + 1 {
		prober := &http.Client{Transport: &http.Transport{}, Timeout: writeTimeout - 30*time.Second}
		t.Cleanup(prober.CloseIdleConnections)
		response, err := prober.Head("http://" + address + "/livez")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
}
