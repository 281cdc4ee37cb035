package main

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestBrowserSeesAHoldAndItsExpiry(t *testing.T) {
	suite.RequireFull(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true})
	require.NoError(t, clustertest.NewAdmin(t, cluster).CreateFeed(ctx, "seats", []byte(seatPrefix), 0))
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints, Timeout: time.Minute})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	seats := newSeatMap(store, time.Hour)
	mirrorError := make(chan error, 1)
	go func() { mirrorError <- seats.followMirror(ctx) }()
	server := httptest.NewServer(seats.newHandler())
	t.Cleanup(server.Close)
	sendRequest := func(method, path string) (statusCode int, body io.Reader) {
		request, err := http.NewRequestWithContext(ctx, method, server.URL+path, nil)
		require.NoError(t, err)
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		return response.StatusCode, response.Body
	}
	_, frames := sendRequest(http.MethodGet, "/frames")
	lines := bufio.NewScanner(frames)
	waitForFrame := func(document string) {
		for lines.Text() != "data: "+document {
			require.True(t, lines.Scan(), "no frame %s: %v", document, lines.Err())
		}
	}

	for _, expected := range []int{http.StatusOK, http.StatusConflict} {
		statusCode, _ := sendRequest(http.MethodPost, "/holds/A1")
		require.Equal(t, expected, statusCode)
	}
	waitForFrame(`{"A1":true}`)
	_, err = store.Expire(ctx, seatPrefix+"A1", 300*time.Millisecond)
	require.NoError(t, err)
	waitForFrame("{}")
	cancel()
	require.Error(t, <-mirrorError)
}
