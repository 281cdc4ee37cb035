// Package httpserver is a process's HTTP listener: metrics, health checks, profiles and the dashboard.
//
// With credentials it serves HTTPS, and everything but the health checks needs a password through
// basic authentication. On loopback it answers only requests that name a loopback host or one of its
// certificate, which defeats DNS rebinding. It refuses requests that another site's page makes.
package httpserver

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/connlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
)

const (
	maxConnections = 256
	maxHeaderBytes = 16 << 10
	readTimeout    = 10 * time.Second
	// writeTimeout also bounds idle connections. A longer CPU profile extends it by itself.
	writeTimeout = time.Minute
	// refusalLogInterval is the shortest time between two log lines about one page's refused passwords.
	refusalLogInterval = time.Second
)

// Config describes the listener.
type Config struct {
	Address     string
	Credentials *security.Credentials
	// Users decides on passwords. The default has only the built-in users.
	Users    *users.Directory
	Gatherer prometheus.Gatherer
	IsReady  func() bool
	// DescribeWait, if set, says why the process is not ready.
	DescribeWait func() string
	// Dashboard, if set, serves all other paths.
	Dashboard http.Handler
	Logger    *slog.Logger
}

// NewRegistry returns a registry with the metrics of the Go runtime and of the process.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// Start serves until the result is closed.
func Start(config Config) (io.Closer, error) {
	listener, err := net.Listen("tcp", config.Address)
	if err != nil {
		return nil, err
	}
	listener = connlimit.New(platform.HTTPDescriptors.Limit(maxConnections), 0).WrapListener(listener)
	if config.Credentials != nil {
		listener = tls.NewListener(listener, config.Credentials.NewServerTLS())
	}
	server := &http.Server{
		Handler: newHandler(config), MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: writeTimeout,
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	go func() { _ = server.Serve(listener) }() // Serve retries temporary errors, and returns at Close.
	return server, nil
}

func newHandler(config Config) http.Handler {
	if config.Users == nil {
		config.Users = users.NewDirectory()
		config.Users.ApplyDirective(nil)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "ok\n")
	})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if !config.IsReady() {
			text := "not ready"
			if config.DescribeWait != nil {
				text += ": " + config.DescribeWait()
			}
			http.Error(writer, text, http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(writer, "ok\n")
	})
	handle := func(pattern string, access accessRule, handler http.Handler) {
		mux.Handle(pattern, requirePassword(config, access, handler))
	}
	handle("GET /metrics", metricsAccess, promhttp.HandlerFor(config.Gatherer, promhttp.HandlerOpts{}))
	handle("GET /debug/pprof/", adminAccess, http.HandlerFunc(pprof.Index))
	handle("GET /debug/pprof/profile", adminAccess, http.HandlerFunc(pprof.Profile))
	handle("GET /debug/pprof/trace", adminAccess, http.HandlerFunc(pprof.Trace))
	if config.Dashboard != nil {
		handle("GET /", readAccess, config.Dashboard)
	}
	host, _, _ := net.SplitHostPort(config.Address)
	return refuseOtherSites(security.IsLoopbackHost(host), config.Credentials, mux)
}

// accessRule says which passwords open a page.
type accessRule struct {
	minRole                transport.Role
	acceptsMetricsPassword bool
}

var (
	metricsAccess = accessRule{minRole: transport.RoleRead, acceptsMetricsPassword: true}
	readAccess    = accessRule{minRole: transport.RoleRead}
	adminAccess   = accessRule{minRole: transport.RoleAdmin}
)

func requirePassword(config Config, access accessRule, next http.Handler) http.Handler {
	if config.Credentials == nil {
		return next
	}
	refusalLog := rate.Sometimes{Interval: refusalLogInterval}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name, password, hasPassword := request.BasicAuth()
		if _, isShared := config.Credentials.Authenticate([]byte(password)); isShared {
			name = "default"
		}
		grant, err := config.Users.FindGrant(name, []byte(password), config.Credentials) // It has no role after an error.
		isScraper := access.acceptsMetricsPassword && config.Credentials.IsMetricsPassword([]byte(password))
		if grant.Role >= access.minRole && !grant.Prefixes.IsLimited() || isScraper {
			next.ServeHTTP(writer, request)
			return
		}
		if hasPassword {
			refusalLog.Do(func() {
				config.Logger.Warn("refused an HTTP password", "peer", request.RemoteAddr, "pattern", request.Pattern)
			})
		}
		writer.Header().Set("WWW-Authenticate", `Basic realm="Hollowbrook"`)
		text := "this page requires the password of role " + access.minRole.String()
		if errors.Is(err, users.ErrNotLoaded) {
			text = "this process has no current users from the catalog, so it accepts only the password of the user admin"
		}
		http.Error(writer, text, http.StatusUnauthorized)
	})
}

func refuseOtherSites(loopbackOnly bool, credentials *security.Credentials, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		site := request.Header.Get("Sec-Fetch-Site")
		isLinkToDashboard := request.URL.Path == "/" && request.Header.Get("Sec-Fetch-Dest") == "document"
		host := (&url.URL{Host: request.Host}).Hostname()
		switch {
		case loopbackOnly && !security.IsLoopbackHost(host) && !credentials.IsCertifiedHost(host):
			http.Error(writer, "the Host header must name a loopback address or a host of the certificate", http.StatusForbidden)
		case (site == "cross-site" || site == "same-site") && !isLinkToDashboard:
			http.Error(writer, "requests from other sites are refused", http.StatusForbidden)
		default:
			writer.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
			writer.Header().Set("X-Content-Type-Options", "nosniff")
			next.ServeHTTP(writer, request)
		}
	})
}
