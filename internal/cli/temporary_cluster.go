package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/workload"
)

// usageSampleCount is the number of times that a run measures the nodes' memory and disk.
const usageSampleCount = 10

// setMeasurementAction is like setWorkloadAction, and with --groups runs action on a temporary cluster.
func setMeasurementAction(command *cobra.Command, action func(target workload.Target, arguments []string) error) {
	setWorkloadAction(command, action)
	runOnExisting := command.RunE
	options := localcluster.Options{Secure: true}
	flags := command.Flags()
	flags.IntVar(&options.Groups, "groups", 0, "use a temporary local cluster of `N` groups, with TLS")
	flags.IntVar(&options.Spares, "spares", 0, "with --groups: the number of spare nodes")
	flags.IntVar(&options.Gateways, "gateways", 1, "with --groups: the number of gateways")
	cpuList := flags.String("cpus", "", "with --groups: pin each storage node to one of these CPUs in turn, as in 0-17")
	flags.IntVar(&options.CoresPerNode, "cores-per-node", 1, "with --groups: how many of --cpus each storage node gets")
	flags.IntVar(&options.MemoryMiB, "memory-mib", 0, "with --groups: memory budget of each storage node (default 512)")
	flags.BoolVar(&options.NoAutoSplit, "no-auto-split", false, "with --groups: pause the scheduler")
	command.MarkFlagsMutuallyExclusive("groups", "endpoints", "dir")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if !flags.Changed("groups") {
			for _, name := range []string{"spares", "gateways", "cpus", "cores-per-node", "memory-mib", "no-auto-split"} {
				if flags.Changed(name) {
					return fmt.Errorf("--%s describes a temporary cluster, so it needs --groups", name)
				}
			}
			return runOnExisting(command, arguments)
		}
		if options.Groups < 1 {
			return fmt.Errorf("--groups is %d, but it must be at least 1", options.Groups)
		}
		options.CPUs, err = localcluster.ParseCPUList(*cpuList)
		if err != nil {
			return err
		}
		printProgress(command, "Starting a temporary cluster")
		return localcluster.RunTemporary(command.Context(), options, func(cluster *localcluster.Cluster) error {
			target, err := newLocalTarget(cluster).newWorkloadTarget()
			if err != nil {
				return err
			}
			return action(target, arguments)
		})
	}
}

// setUpCold writes the datasets of played, and leaves them in no cache.
func setUpCold(command *cobra.Command, target workload.Target, played *scenario.Scenario) error {
	ctx := command.Context()
	if target.Local == nil {
		return errors.New("--cold needs a local cluster (--dir or --groups)")
	}
	if err := workload.SetUp(ctx, target, played, newLinePrinter(command)); err != nil {
		return err
	}
	printProgress(command, "Waiting %s for a checkpoint, then restarting with empty caches", localcluster.CheckpointWait)
	select {
	case <-time.After(localcluster.CheckpointWait):
		return target.Local.RestartCold(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sampleUsage measures cluster at every tenth of duration. stop returns the samples and a final one.
func sampleUsage(cluster *localcluster.Cluster, duration time.Duration) (stop func() []localcluster.Usage) {
	var samples []localcluster.Usage
	var sampling sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	sampling.Go(func() {
		for {
			select {
			case <-time.After(max(duration/usageSampleCount, time.Second)):
				samples = append(samples, cluster.MeasureUsage())
			case <-ctx.Done():
				return
			}
		}
	})
	return func() []localcluster.Usage {
		cancel()
		sampling.Wait()
		return append(samples, cluster.MeasureUsage())
	}
}

// describeUsage returns one sentence about samples, which must not be empty.
func describeUsage(samples []localcluster.Usage) string {
	var peak localcluster.Usage
	for _, sample := range samples {
		peak.PeakMemoryMiB = max(peak.PeakMemoryMiB, sample.PeakMemoryMiB)
		peak.StoreMiB = max(peak.StoreMiB, sample.StoreMiB)
	}
	return fmt.Sprintf("Largest storage node: %d MiB of memory at most; a store of %d MiB at most, and %d MiB at the end",
		peak.PeakMemoryMiB, peak.StoreMiB, samples[len(samples)-1].StoreMiB)
}
