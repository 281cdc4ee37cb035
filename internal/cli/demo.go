package cli

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/workload"
	"github.com/hollowbrook/hollowbrook/scenarios"
)

const (
	// A machine runs the demo at its real capacity if it has a core for each storage node of at least
	// minDemoGroups groups, and demoSpareCores more for the generator and the catalog.
	minDemoGroups  = 4
	maxDemoGroups  = 6
	demoSpareCores = 8
	// maxDemoCapacity bounds the estimate that sizes the sale. One-second trials overstate what a
	// group sustains, and a larger sale saturates the one disk that all groups share.
	maxDemoCapacity = 400_000
	// A smaller machine gives each group this artificial limit for each of its cores.
	demoLimitPerCore      = 2500
	smallDemoMemoryMiB    = 256
	smallDemoCountScale   = 0.1
	defaultDemoReportFile = "hollowbrook-demo.html"
)

// sizeDemo returns a cluster for coreCount cores. cpus lists those that can be pinned.
func sizeDemo(coreCount int, cpus []int) localcluster.Options {
	groupCount := min((min(coreCount, len(cpus))-demoSpareCores)/catalog.GroupSize, maxDemoGroups)
	if groupCount < minDemoGroups {
		return localcluster.Options{
			Groups: minDemoGroups, CapacityLimit: demoLimitPerCore * min(coreCount, 16), MemoryMiB: smallDemoMemoryMiB,
		}
	}
	return localcluster.Options{Groups: groupCount, CPUs: cpus[:groupCount*catalog.GroupSize]}
}

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "demo", Short: "Watch a local cluster absorb a flash sale", Args: cobra.NoArgs,
		Long: `Starts a temporary cluster that is sized to this machine, and plays a sale that reaches twice the
capacity of one group: first with the splitter off, then with it on. It checks the second run's results,
writes its report and removes the cluster.`,
		Example: "  hollowbrook demo\n  hollowbrook demo --no-auto-split",
	}
	files := &scenarioFlags{}
	command.Flags().StringVar(&files.reportFile, "report", defaultDemoReportFile,
		"write the HTML report to this `file`; empty for none")
	noAutoSplit := command.Flags().Bool("no-auto-split", false, "play only the run with the splitter off")
	basePort := command.Flags().Int("base-port", 0, "first port of the cluster (default: free ports)")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := files.checkReportDirectory(); err != nil {
			return err
		}
		options := sizeDemo(runtime.GOMAXPROCS(0), localcluster.ListAllowedCPUs())
		options.NoAutoSplit = true
		options.BasePort = *basePort
		options.Directory, err = os.MkdirTemp("", "hollowbrook-demo-")
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
		printProgress(command, "Starting %d groups of three storage nodes, a catalog and a gateway in %s", options.Groups,
			options.Directory)
		cluster, err := localcluster.Start(command.Context(), options)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, cluster.Stop()) }()
		printProgress(command, "Dashboard: %s\nRedis:     %s", cluster.DashboardURL, cluster.RedisAddress)
		output, err := playDemo(command, cluster, !*noAutoSplit)
		if err != nil {
			return err
		}
		printProgress(command, "")
		return files.printDocument(command, output.Document)
	}
	return command
}

// playDemo plays the sale on cluster, whose scheduler is paused, and again with the scheduler if isCompared.
// It returns the last run, which is checked.
func playDemo(command *cobra.Command, cluster *localcluster.Cluster, isCompared bool) (*workload.Output, error) {
	ctx := command.Context()
	target, err := clusterTarget{endpoints: cluster.Endpoints, local: cluster}.newWorkloadTarget()
	if err != nil {
		return nil, err
	}
	played, err := loadDemoScenario(command, target)
	if err != nil {
		return nil, err
	}
	options := workload.Options{Check: !isCompared, Progress: newLinePrinter(command)}
	printProgress(command, "\nSPLITTER OFF")
	paused, err := workload.Run(ctx, target, played, options)
	if err != nil || !isCompared {
		return paused, err
	}
	client := admin.New(admin.Config{Endpoints: target.Endpoints, Network: target.Network})
	defer client.Close()
	// The scheduler must not act on the first run's overload.
	if err := workload.SetUp(ctx, target, played, options.Progress); err != nil {
		return nil, err
	}
	if err := client.SetSchedulerPaused(ctx, false); err != nil {
		return nil, err
	}
	printProgress(command, "\nSPLITTER ON")
	options.Check = true
	options.SkipSetUp = true
	output, err := workload.Run(ctx, target, played, options)
	if err != nil {
		return nil, err
	}
	output.Notes = append(output.Notes,
		"With the splitter off, "+summarizeDemo(paused.Document), "With the splitter on, "+summarizeDemo(output.Document))
	return output, nil
}

// loadDemoScenario returns the sale, scaled to the capacity of one of target's groups.
func loadDemoScenario(command *cobra.Command, target workload.Target) (*scenario.Scenario, error) {
	capacity := int64(target.Local.CapacityLimit)
	scale := scenario.Scale{}
	if capacity > 0 {
		scale.Count = smallDemoCountScale
		printProgress(command,
			"This machine has no core to spare for each node, so each group has an ARTIFICIAL limit of %d operations/s.",
			capacity)
	} else {
		printProgress(command, "Each storage node has one core. Estimating what one group can carry:")
		estimate, err := workload.EstimateCapacity(command.Context(), target, newLinePrinter(command))
		if err != nil {
			return nil, err
		}
		capacity = min(estimate, maxDemoCapacity)
	}
	scale.Rate = float64(capacity) / scenarios.ReferenceCapacity
	played, err := scenario.Parse("flash-sale.yaml", scenarios.FlashSale, scale)
	if err != nil {
		return nil, fmt.Errorf("read the embedded scenario: %w", err)
	}
	printProgress(command,
		"From second 3, holds, conditional puts and reads of one group's keys ramp to %d operations/s.", 2*capacity)
	return played, nil
}

// summarizeDemo returns the end of a sentence about all streams of a run.
func summarizeDemo(document *result.Document) string {
	var total result.Counts
	var worstP99Ms float64
	for _, stream := range document.Streams {
		total.Add(stream.Counts)
		for _, second := range stream.Seconds {
			worstP99Ms = max(worstP99Ms, second.P99Ms)
		}
	}
	return fmt.Sprintf("%d of %d operations failed, and the worst second had a p99 of %.0f ms.",
		total.Failed, total.Scheduled, worstP99Ms)
}
