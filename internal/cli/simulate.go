package cli

import (
	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/simulator"
)

func newSimulateCommand() *cobra.Command {
	config := simulator.Config{Settings: scheduler.DefaultSettings()}
	command := &cobra.Command{
		Use:   "simulate FILE",
		Short: "Play a scenario against the scheduler on virtual time",
		Long: `Play a scenario against the production sampler, scheduler and catalog on virtual time.
The data path is a queueing model, so no cluster is needed and equal arguments give equal results.`,
		Example: `  hollowbrook simulate scenarios/scheduler/step.yaml --groups 6 --rate-scale 100000
  hollowbrook simulate scenarios/scheduler/storm.yaml --groups 200 --routes 50000 --rate-scale 100000`,
		Args: cobra.ExactArgs(1),
	}
	flags := addScenarioFlags(command)
	command.Flags().IntVar(&config.GroupCount, "groups", 6, "number of storage groups")
	command.Flags().IntVar(&config.RouteCount, "routes", 0,
		"start with this many routes of 160 MiB (default: the scenario's own routes and bytes)")
	command.Flags().Float64Var(&config.GroupCapacity, "group-capacity", 100_000,
		"one group's capacity in `puts` of 128 bytes per second")
	command.Flags().Float64Var(&config.EstimateFactor, "estimate-factor", 1,
		"the groups assume this `multiple` of their capacity until they measure it")
	command.Flags().IntVar(&config.ClientCount, "clients", 0,
		"charge for the request frames of this many client processes (default: frames are free)")
	command.Flags().Float64Var(&config.DiskReadRate, "disk-reads", 0,
		"every key is cold, and a group's disk serves this many `reads` per second (default: all keys are cached)")
	command.Flags().BoolVar(&config.NoAutoSplit, "no-auto-split", false, "keep the scheduler paused")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		config.Scenario, err = flags.loadScenario(arguments[0])
		if err != nil {
			return err
		}
		document, err := simulator.Run(command.Context(), config)
		if err != nil {
			return err
		}
		return flags.printDocument(command, document)
	}
	return command
}
