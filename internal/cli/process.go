package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/access/gateway"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/process/httpserver"
	"github.com/hollowbrook/hollowbrook/internal/process/logoutput"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
)

const shutdownTimeout = 10 * time.Second

// processFlags are the settings of every long-running process.
type processFlags struct {
	listenAddress, httpAddress, endpoints, logLevel string
	credentialsFile, passwordsFile                  string
	insecure                                        bool
}

// process is what a long-running process gets from processFlags.
type process struct {
	*processFlags
	endpointList []string
	credentials  *security.Credentials // Nil if security is off.
	users        *users.Directory
	logger       *slog.Logger
	registry     *prometheus.Registry
}

// service is a running catalog node, storage node or gateway.
type service interface {
	Ready() bool
	Shutdown(done func())
}

func addProcessFlags(command *cobra.Command, defaultListenAddress string) *processFlags {
	process := &processFlags{}
	flags := command.Flags()
	flags.String("config", "",
		"YAML `file` of settings, named as these flags; HOLLOWBROOK_* variables and flags override it")
	flags.StringVar(&process.listenAddress, "listen", defaultListenAddress, "`address` to serve on")
	flags.StringVar(&process.httpAddress, "http", "", "`address` of metrics, health checks and profiles (default none)")
	flags.StringVar(&process.endpoints, "endpoints", "127.0.0.1:7000", "catalog nodes as `HOST:PORT,...`")
	flags.StringVar(&process.credentialsFile, "credentials", "", "credentials `file` from \"hollowbrook cert\"")
	flags.StringVar(&process.passwordsFile, "passwords", "", "`file` of password hashes (default --credentials)")
	flags.BoolVar(&process.insecure, "insecure", false, "listen on other addresses than loopback without credentials")
	flags.StringVar(&process.logLevel, "log-level", "info", "debug, info, warn or error")
	return process
}

// prepareProcess applies the environment and the settings file to all of command's flags, loads
// the credentials and checks the listen addresses.
func (f *processFlags) prepareProcess(command *cobra.Command) (*process, error) {
	overridden, err := applySettings(command.Flags())
	if err != nil {
		return nil, err
	}
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.logLevel)); err != nil {
		return nil, fmt.Errorf("--log-level: %w", err)
	}
	if output, endsCommand := command.ErrOrStderr().(commandOutput); endsCommand {
		command.SetErr(logoutput.New(output.stream)) // A process outlives the reader of its log.
	}
	prepared := &process{
		processFlags: f, registry: httpserver.NewRegistry(), users: users.NewDirectory(),
		logger: slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level})),
	}
	for _, variable := range overridden {
		prepared.logger.Warn("an environment variable overrides the settings file", "variable", variable)
	}
	prepared.endpointList, err = parseEndpoints(f.endpoints)
	if err != nil {
		return nil, err
	}
	prepared.credentials, err = security.LoadServer(f.credentialsFile, f.passwordsFile, prepared.logger)
	if err != nil {
		return nil, err
	}
	prepared.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hollowbrook_certificate_expiry_timestamp_seconds",
		Help: "When the process's certificate expires; infinite without credentials.",
	}, prepared.getCertificateExpirySeconds))
	if f.httpAddress != "" {
		if err := prepared.credentials.CheckListenAddress(f.httpAddress, f.insecure); err != nil {
			return nil, err
		}
	}
	return prepared, prepared.credentials.CheckListenAddress(f.listenAddress, f.insecure)
}

func (p *process) getCertificateExpirySeconds() float64 {
	if p.credentials == nil {
		return math.Inf(1)
	}
	return float64(p.credentials.GetExpiry().Unix())
}

// checkRole refuses credentials with another role than that of expectedFile.
func (p *process) checkRole(expected transport.Role, expectedFile string) error {
	if p.credentials != nil && p.credentials.Role() != expected {
		return fmt.Errorf("%s has role %s: pass %s", p.credentialsFile, p.credentials.Role(), expectedFile)
	}
	return nil
}

// serveUntilDone serves HTTP until ctx ends, then shuts running down. dashboard may be nil.
func (p *process) serveUntilDone(ctx context.Context, running service, dashboard http.Handler) error {
	if p.httpAddress != "" {
		config := httpserver.Config{
			Address: p.httpAddress, Credentials: p.credentials, Users: p.users, Gatherer: p.registry,
			IsReady: running.Ready, Dashboard: dashboard, Logger: p.logger,
		}
		if replica, hasWaits := running.(interface{ DescribeWait() string }); hasWaits {
			config.DescribeWait = replica.DescribeWait
		}
		server, err := httpserver.Start(config)
		if err != nil {
			return errors.Join(explainStartError(err), shutDown(running))
		}
		defer func() { _ = server.Close() }()
	}
	p.logger.Info("started", "version", version.Number, "listen", p.listenAddress, "http", p.httpAddress, "tls",
		p.credentials != nil)
	<-ctx.Done()
	p.logger.Info("shutting down")
	return shutDown(running)
}

func shutDown(running service) error {
	done := make(chan struct{})
	running.Shutdown(func() { close(done) })
	if _, isGateway := running.(*gateway.Server); isGateway {
		<-done // An exit would drop the WATCH of a client.
		return nil
	}
	select {
	case <-done:
		return nil
	case <-time.After(shutdownTimeout):
		return fmt.Errorf("shutdown did not finish within %s; acknowledged data is safe", shutdownTimeout)
	}
}

// explainStartError adds the next step to a process's failure to start.
func explainStartError(err error) error {
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w; stop the program that uses the port, or choose another with --listen or --http", err)
	}
	return err
}
