package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/access/gateway"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
)

// otherUsersPermissions is the umask of a process that stores data.
const otherUsersPermissions = 0o077

// replicaFlags are the settings that storage and catalog nodes share.
type replicaFlags struct {
	*processFlags
	name, directory, advertiseAddress, host, zone string
	faultSignals                                  bool
}

func addReplicaFlags(command *cobra.Command, defaultListenAddress string) *replicaFlags {
	replica := &replicaFlags{processFlags: addProcessFlags(command, defaultListenAddress)}
	flags := command.Flags()
	flags.StringVar(&replica.directory, "data-dir", "", "`directory` of this process's data (required)")
	flags.StringVar(&replica.name, "name", "", "unique name in the cluster (default the advertised address)")
	flags.StringVar(&replica.advertiseAddress, "advertise", "", "`address` that other processes use (default --listen)")
	flags.StringVar(&replica.host, "host", "", "the machine; a group's replicas never share one (default the host name)")
	flags.StringVar(&replica.zone, "zone", "", "the availability zone; a group's replicas are spread over zones")
	flags.BoolVar(&replica.faultSignals, "fault-signals", false,
		"for fault tests: SIGUSR1 cuts the process off from other nodes, SIGUSR2 reconnects it")
	return replica
}

// prepareReplica completes the settings and creates the process's network. It calls getMaxClientCount
// once the flags have their values from the configuration file.
func (f *replicaFlags) prepareReplica(
	command *cobra.Command, getMaxClientCount func() int,
) (*process, serverconfig.Config, error) {
	prepared, err := f.prepareProcess(command)
	if err != nil {
		return nil, serverconfig.Config{}, err
	}
	f.advertiseAddress = cmp.Or(f.advertiseAddress, f.listenAddress)
	f.name = cmp.Or(f.name, f.advertiseAddress)
	host, _, err := net.SplitHostPort(f.advertiseAddress)
	switch {
	case f.directory == "":
		return nil, serverconfig.Config{}, errors.New("--data-dir is required")
	case err != nil || host == "" || net.ParseIP(host).IsUnspecified():
		return nil, serverconfig.Config{},
			fmt.Errorf("other processes cannot reach the address %q: pass --advertise HOST:PORT", f.advertiseAddress)
	}
	if err := prepared.checkRole(transport.RoleNode, "node.pem"); err != nil {
		return nil, serverconfig.Config{}, err
	}
	if f.host == "" {
		f.host, err = os.Hostname()
		if err != nil {
			return nil, serverconfig.Config{}, err
		}
	}
	network := prepared.credentials.NewNetwork(transport.RoleNode)
	limitClients(network, getMaxClientCount(), prepared.registry)
	network.SetLogger(prepared.logger)
	network.SetAuthenticator(prepared.users)
	network.SetLinkFaults(watchLinkFaults(f.faultSignals, prepared.logger))
	syscall.Umask(otherUsersPermissions)
	config := serverconfig.Config{
		Platform: platform.New(), Network: network, FS: vfs.Default, Directory: f.directory, Name: f.name,
		ListenAddress: f.listenAddress, AdvertiseAddress: f.advertiseAddress, Host: f.host, Zone: f.zone,
		Endpoints: prepared.endpointList, Version: version.Number, Logger: prepared.logger, Registerer: prepared.registry,
		Users: prepared.users, GetCertificateSerial: prepared.credentials.GetSerial,
	}
	if prepared.credentials != nil {
		config.GetCertificateExpiry = prepared.credentials.GetExpiry
	}
	return prepared, config, nil
}

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "node", Short: "Run a storage node, or manage one", Args: cobra.NoArgs,
		Example: "  hollowbrook node --data-dir /var/lib/hollowbrook --listen 0.0.0.0:7200 --advertise store-1:7200 \\\n" +
			"    --zone a --endpoints catalog-1:7000,catalog-2:7000,catalog-3:7000 --credentials node.pem",
	}
	flags := addReplicaFlags(command, "127.0.0.1:7200")
	memoryMiB := command.Flags().Int64("memory-mib", node.DefaultMemoryBudget>>20, "memory budget in MiB")
	capacityLimit := command.Flags().Int("capacity-limit", 0,
		"artificial limit in operations per second, for tests and demonstrations")
	backupLocations := command.Flags().StringSlice("backup-location", nil,
		"shared directory or s3://BUCKET/PREFIX below which the node writes and reads backups itself")
	command.RunE = func(command *cobra.Command, _ []string) error {
		backupRoots, err := openBackupRoots(*backupLocations)
		if err != nil {
			return err
		}
		prepared, config, err := flags.prepareReplica(command, func() int {
			return node.GetMaxClientCount(*memoryMiB << 20)
		})
		if err != nil {
			return err
		}
		if *memoryMiB < node.MinMemoryBudget>>20 || *memoryMiB > math.MaxInt32 {
			return fmt.Errorf("--memory-mib %d is outside [%d, %d]", *memoryMiB, node.MinMemoryBudget>>20, math.MaxInt32)
		}
		tuneNodeRuntime(*memoryMiB << 20)
		running, err := node.Start(node.Config{
			Config:         config,
			MemoryBudget:   *memoryMiB << 20,
			CapacityLimit:  *capacityLimit,
			BackupRoots:    backupRoots,
			NewInterpreter: gateway.NewInterpreter,
		})
		if err != nil {
			return explainStartError(err)
		}
		return prepared.serveUntilDone(command.Context(), running, nil)
	}
	return command
}

// tuneNodeRuntime configures the Go runtime of a storage node.
func tuneNodeRuntime(memoryBudget int64) {
	if os.Getenv("GOMAXPROCS") == "" {
		// Even one busy core needs a GOMAXPROCS of 2, or a compaction would delay Raft for a whole time slice.
		platform.ScaleProcessors(max(runtime.GOMAXPROCS(0), 2))
	}
	// The kernel may refill huge pages that the runtime has released, so only the densely used half has them.
	platform.UseHugePages(memoryBudget / 2)
	debug.SetMemoryLimit(node.GetRuntimeMemoryLimit(memoryBudget))
}
