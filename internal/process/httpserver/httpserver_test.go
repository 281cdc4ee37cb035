package httpserver

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
)

func getStatusCode(credentials *security.Credentials, url string, prepare func(*http.Request)) int {
	handler := newHandler(Config{
		Address: "127.0.0.1:8000", Credentials: credentials, Gatherer: NewRegistry(), IsReady: func() bool { return false },
		Dashboard: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), Logger: slog.New(slog.DiscardHandler),
	})
	request := httptest.NewRequest(http.MethodGet, url, nil)
	response := httptest.NewRecorder()
	prepare(request)
	handler.ServeHTTP(response, request)
	return response.Code
}

func TestEachPathRequiresItsPassword(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, security.Create(directory, nil))
	credentials, err := security.Load(filepath.Join(directory, "node.pem"))
	require.NoError(t, err)
	for path, expected := range map[string][4]int{
		"/livez": {200, 200, 200, 200}, "/readyz": {503, 503, 503, 503}, "/metrics": {401, 200, 200, 200},
		"/": {401, 401, 200, 200}, "/api/state": {401, 401, 200, 200},
		"/debug/pprof/cmdline": {401, 401, 401, 404}, "/debug/pprof/heap": {401, 401, 401, 200},
	} {
		for index, file := range []string{"ca.crt", "metrics.password", "read.password", "admin.password"} {
			password, err := os.ReadFile(filepath.Join(directory, file))
			require.NoError(t, err)
			require.Equal(t, expected[index], getStatusCode(credentials, "https://localhost"+path, func(request *http.Request) {
				request.SetBasicAuth("", strings.TrimSpace(string(password)))
			}), "%s with %s", path, file)
		}
	}
}

func TestLoopbackListenerRefusesOtherSites(t *testing.T) {
	for _, test := range []struct {
		url, site, destination string
		expected               int
	}{
		{"http://127.0.0.1:8000/api/state", "same-origin", "empty", 200},
		{"http://localhost:8000/", "cross-site", "document", 200},
		{"http://localhost:8000/", "cross-site", "iframe", 403},
		{"http://127.0.0.1:8000/api/state", "cross-site", "script", 403},
		{"http://127.0.0.1:8000/debug/pprof/profile", "same-site", "document", 403},
		{"http://rebound.example.com:8000/api/state", "same-origin", "empty", 403},
	} {
		require.Equal(t, test.expected, getStatusCode(nil, test.url, func(request *http.Request) {
			request.Header.Set("Sec-Fetch-Site", test.site)
			request.Header.Set("Sec-Fetch-Dest", test.destination)
		}), "%+v", test)
	}
}

func TestLoopbackListenerWithTLSRefusesAForeignHost(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, security.Create(directory, []string{"*.db.example.com"}))
	credentials, err := security.Load(filepath.Join(directory, "node.pem"))
	require.NoError(t, err)
	for host, expected := range map[string]int{"localhost": 200, "a.db.example.com": 200, "rebound.example.com": 403} {
		require.Equal(t, expected, getStatusCode(credentials, "https://"+host+":8000/livez", func(*http.Request) {}), host)
	}
}
