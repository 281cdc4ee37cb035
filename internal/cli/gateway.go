package cli

import (
	"fmt"
	"math"
	"net"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/access/gateway"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "gateway", Short: "Serve the Redis protocol", Args: cobra.NoArgs,
		Long: "Serve the Redis protocol in the foreground. A gateway stores no data, so run as many as the load needs.\n" +
			"With --credentials, clients need TLS and the read, write or admin password.",
		Example: `  hollowbrook gateway --endpoints 127.0.0.1:7000
  hollowbrook gateway --listen :6379 --endpoints catalog-1:7000,catalog-2:7000 --credentials gateway.pem`,
	}
	flags := addProcessFlags(command, "127.0.0.1:6379")
	var config gateway.Config
	command.Flags().IntVar(&config.MaxConnections, "max-connections", gateway.DefaultMaxConnections,
		"refuse connections beyond this number")
	command.Flags().DurationVar(&config.IdleTimeout, "idle-timeout", gateway.DefaultIdleTimeout,
		"close a connection that sends nothing for this long")
	command.Flags().DurationVar(&config.Timeout, "timeout", gateway.DefaultTimeout,
		"time from a Redis command's arrival to its reply; keep it below the clients' timeouts")
	memoryMiB := command.Flags().Int("memory-mib", gateway.DefaultMemoryBytes>>20, "memory budget in MiB")
	command.Flags().StringVar(&config.RelayAddress, "relay", "",
		"`address` for Go clients and other gateways, or \"none\" (default a free port on the host of --listen)")
	command.Flags().StringVar(&config.Advertise, "advertise", "",
		"`host`[:port] at which others reach --relay (default its address, or the one that reaches the catalog)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		prepared, err := flags.prepareProcess(command)
		if err != nil {
			return err
		}
		if err := prepared.checkRole(transport.RoleWrite, security.GatewayFile); err != nil {
			return err
		}
		switch config.RelayAddress {
		case "none":
			config.RelayAddress = ""
		case "":
			host, _, _ := net.SplitHostPort(prepared.listenAddress) // Start reports a malformed address.
			config.RelayAddress = net.JoinHostPort(host, "0")
		default:
			if err := prepared.credentials.CheckListenAddress(config.RelayAddress, prepared.insecure); err != nil {
				return err
			}
		}
		if minimum := gateway.MinMemoryBytes >> 20; *memoryMiB < minimum || *memoryMiB > math.MaxInt32 {
			return fmt.Errorf("--memory-mib %d is outside [%d, %d]", *memoryMiB, minimum, math.MaxInt32)
		}
		config.MemoryBytes = *memoryMiB << 20
		platform.UseHugePages(int64(config.MemoryBytes / 2))
		debug.SetMemoryLimit(gateway.GetRuntimeMemoryLimit(config.MemoryBytes))
		config.ListenAddress = prepared.listenAddress
		config.Endpoints = prepared.endpointList
		config.Credentials = prepared.credentials
		config.Users = prepared.users
		config.LinkFaults = watchLinkFaults(false, prepared.logger)
		config.Logger = prepared.logger
		config.Registerer = prepared.registry
		server, err := gateway.Start(config)
		if err != nil {
			return explainStartError(err)
		}
		return prepared.serveUntilDone(command.Context(), server, nil)
	}
	return command
}
