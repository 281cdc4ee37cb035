package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

func newClusterCommand() *cobra.Command {
	return newParentCommand("cluster", "Start or stop a cluster on this machine", newClusterStartCommand(),
		newClusterStopCommand())
}

func addDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", "", "`directory` of the cluster's data and logs (required)")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
}

func newClusterStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "start", Short: "Start a cluster, or restart its processes that have exited", Args: cobra.NoArgs,
		Long: "Start a cluster in the background on loopback, and return when it serves.\n\n" +
			"In a directory that holds a cluster, start only the processes that have exited. DIR/cluster.json lists every " +
			"process.",
		Example: "  hollowbrook cluster start --dir /tmp/cluster\n  hollowbrook cluster start --dir /tmp/sale " +
			"--base-port 0 --groups 6 --cpus 0-17",
	}
	var options localcluster.Options
	flags := command.Flags()
	addDirectoryFlag(command, &options.Directory)
	flags.IntVar(&options.Groups, "groups", 3, "number of three-node storage groups of a new cluster")
	flags.IntVar(&options.Spares, "spares", 0, "number of spare nodes of a new cluster")
	flags.IntVar(&options.Gateways, "gateways", 1, "number of gateways of a new cluster")
	flags.IntVar(&options.BasePort, "base-port", 7000, "first port of a new cluster; 0 selects free ports")
	flags.BoolVar(&options.NoAutoSplit, "no-auto-split", false, "pause the scheduler")
	flags.BoolVar(&options.AcceptClock, "accept-clock", false,
		"after a reboot, expire keys by this machine's clock however long the cluster was stopped")
	flags.BoolVar(&options.Secure, "secure", false, "give a new cluster credentials and TLS")
	flags.StringVar(&options.BackupLocation, "backup-location", "",
		"absolute directory or s3://BUCKET/PREFIX below which the nodes write and read backups themselves")
	flags.IntVar(&options.CapacityLimit, "capacity-limit", 0,
		"artificial limit of each group of a new cluster, in operations per second")
	flags.IntVar(&options.MemoryMiB, "memory-mib", 0, "memory budget of each storage node of a new cluster (default 512)")
	flags.IntVar(&options.CoresPerNode, "cores-per-node", 1, "how many of --cpus each storage node gets")
	cpuList := flags.String("cpus", "", "pin each storage node to one of these CPUs in turn, as in 0-17 or 0,2,4")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if minimum := node.MinMemoryBudget >> 20; options.MemoryMiB != 0 && options.MemoryMiB < minimum {
			return fmt.Errorf("--memory-mib %d is below the minimum of %d", options.MemoryMiB, minimum)
		}
		options.CPUs, err = localcluster.ParseCPUList(*cpuList)
		if err != nil {
			return err
		}
		if existing, err := localcluster.Open(options.Directory); err == nil {
			switch {
			case flags.Changed("groups") && existing.Groups != options.Groups:
				return fmt.Errorf(
					"the cluster in %s was created with --groups %d, not %d; use \"hollowbrook group add\" or another directory",
					options.Directory, existing.Groups, options.Groups)
			case options.Secure && existing.CredentialsFile == "":
				return fmt.Errorf("the cluster in %s was created without --secure; use another directory", options.Directory)
			}
		}
		printProgress(command, "Starting the cluster in %s", options.Directory)
		cluster, err := localcluster.Start(command.Context(), options)
		if err != nil {
			return err
		}
		return printResult(command, cluster, func(output io.Writer) {
			fmt.Fprintf(output, "endpoints\t%s\nredis\t%s\ndashboard\t%s\n", strings.Join(cluster.Endpoints, ","),
				cluster.RedisAddress, cluster.DashboardURL)
		})
	}
	return command
}

func newClusterStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "stop", Short: "Stop a cluster's processes and keep its data", Args: cobra.NoArgs,
		Example: "  hollowbrook cluster stop --dir /tmp/cluster",
	}
	var directory string
	addDirectoryFlag(command, &directory)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := localcluster.Open(directory)
		if err != nil {
			return err
		}
		if err := cluster.Stop(); err != nil {
			return err
		}
		return printResult(command, map[string]bool{"stopped": true}, func(output io.Writer) {
			fmt.Fprintf(output, "Stopped. The data stays in %s\n", directory)
		})
	}
	return command
}
