package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/workload"
)

func newWorkloadCommand() *cobra.Command {
	return newParentCommand("workload", "Play scenarios against a cluster, and measure it",
		newWorkloadRunCommand(), newWorkloadCalibrateCommand(), newWorkloadFailoverCommand(),
		newWorkloadSetupCommand(), newWorkloadMergeCommand(), newWorkloadDigestCommand())
}

// setWorkloadAction adds the target flags to command, and makes it run action on that cluster.
func setWorkloadAction(command *cobra.Command, action func(target workload.Target, arguments []string) error) {
	flags := addTargetFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		target, err := flags.resolveTarget()
		if err != nil {
			return err
		}
		workloadTarget, err := target.newWorkloadTarget()
		if err != nil {
			return err
		}
		return action(workloadTarget, arguments)
	}
}

func (t clusterTarget) newWorkloadTarget() (workload.Target, error) {
	network, err := t.newAdminNetwork()
	if err != nil {
		return workload.Target{}, err
	}
	if t.local != nil {
		t.local.AvoidPinnedCPUs()
	}
	return workload.Target{
		Endpoints: t.endpoints, Network: network, CredentialsFile: t.credentialsFile, Local: t.local,
	}, nil
}

func newWorkloadRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "run FILE", Short: "Play a scenario", Args: cobra.ExactArgs(1),
		Example: `  hollowbrook workload run scenarios/flash-sale.yaml --dir /tmp/cluster --rate-scale 3 --report sale.html
  hollowbrook workload run scenarios/chaos.yaml --dir /tmp/cluster --duration 1h --check
  hollowbrook workload run scenarios/sales/step.yaml --groups 6 --cpus 0-17 --rate-scale 300000 --check`,
	}
	options := workload.Options{Progress: newLinePrinter(command)}
	flags := command.Flags()
	files := addScenarioFlags(command)
	flags.IntVar(&options.Clients, "clients", 0, "number of independent clients (default: one for each thread)")
	flags.IntVar(&options.Threads, "threads", 0, "number of generator threads (default: by the peak rate)")
	flags.BoolVar(&options.Check, "check", false, "verify histories, counters and the catalog, and fail on a violation")
	flags.BoolVar(&options.SkipSetUp, "skip-setup", false,
		`do not place or preload the datasets, because "workload setup" has`)
	gateway := flags.String("gateway", "",
		"give each client one of these relay `addresses`, or \"none\" (default as the Go client chooses)")
	redisAddresses := flags.StringSlice("redis", nil,
		"`addresses` of the gateways for Redis clients (default: all gateways of a local cluster)")
	isCold := flags.Bool("cold", false, "after the set-up, restart the local cluster and drop its page cache")
	flags.Func("shard", "play part `I/N` of every stream, with I from 0; implies --skip-setup", func(text string) error {
		if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &options.Shard.Index, &options.Shard.Count); err != nil ||
			options.Shard.Count < 1 {
			return fmt.Errorf("expected a shard such as 0/4")
		}
		return nil
	})
	flags.Func("start-at", "start the clock at this `time`, in Unix seconds or RFC 3339", func(text string) (err error) {
		seconds, err := strconv.ParseInt(text, 10, 64)
		options.StartAt = time.Unix(seconds, 0)
		if err != nil {
			options.StartAt, err = time.Parse(time.RFC3339, text)
		}
		return err
	})
	setMeasurementAction(command, func(target workload.Target, arguments []string) error {
		played, err := files.loadScenario(arguments[0])
		if err != nil {
			return err
		}
		target.Gateway = *gateway
		target.RedisAddresses = *redisAddresses
		if *isCold {
			options.SkipSetUp = true
			if err := setUpCold(command, target, played); err != nil {
				return err
			}
		}
		output, err := runAndMeasureUsage(command, target, played, options)
		if output.Output == nil {
			return err
		}
		return errors.Join(err, files.printDocumentAs(command, output.Document, output))
	})
	command.MarkFlagsMutuallyExclusive("cold", "skip-setup")
	return command
}

// measuredOutput is the result of a run. Usage, which includes the set-up, is empty unless the cluster is local.
type measuredOutput struct {
	*workload.Output
	Usage []localcluster.Usage `json:"usage,omitempty"`
}

func runAndMeasureUsage(
	command *cobra.Command, target workload.Target, played *scenario.Scenario, options workload.Options,
) (measured measuredOutput, err error) {
	if target.Local != nil {
		stopSampling := sampleUsage(target.Local, played.Duration)
		defer func() {
			measured.Usage = stopSampling()
			if measured.Output != nil {
				measured.Notes = append(measured.Notes, describeUsage(measured.Usage))
			}
		}()
	}
	measured.Output, err = workload.Run(command.Context(), target, played, options)
	return measured, err
}

func newWorkloadSetupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "setup FILE", Short: "Place and preload a scenario's datasets without playing it", Args: cobra.ExactArgs(1),
		Example: "  hollowbrook workload setup scenarios/flash-sale.yaml --endpoints 10.0.0.1:7000",
	}
	files := &scenarioFlags{scale: scenario.Scale{Rate: 1}}
	files.addCountFlag(command)
	setWorkloadAction(command, func(target workload.Target, arguments []string) error {
		played, err := files.loadScenario(arguments[0])
		if err == nil {
			err = workload.SetUp(command.Context(), target, played, newLinePrinter(command))
		}
		if err != nil {
			return err
		}
		return printResult(command, map[string]int{"datasets": len(played.Datasets)}, func(output io.Writer) {
			fmt.Fprintf(output, "Set up %d datasets\n", len(played.Datasets))
		})
	})
	return command
}

func newWorkloadMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "merge FILE...", Short: `Combine the JSON outputs of "workload run --shard"`, Args: cobra.MinimumNArgs(1),
		Example: "  hollowbrook workload merge shard-0.json shard-1.json --report sale.html",
	}
	files := &scenarioFlags{}
	files.addReportFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		outputs := make([]*workload.Output, len(arguments))
		for index, path := range arguments {
			outputs[index], err = workload.ReadPart(path)
			if err != nil {
				return err
			}
		}
		merged, err := workload.Merge(outputs)
		if err != nil {
			return err
		}
		return files.printDocument(command, merged.Document)
	}
	return command
}

func newWorkloadCalibrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "calibrate", Short: "Measure the highest rate that one group carries cleanly", Args: cobra.NoArgs,
		Example: `  hollowbrook workload calibrate --dir /tmp/cluster
  hollowbrook workload calibrate --dir /tmp/cluster --operations get=9,put=1 --keys 1000000
  hollowbrook workload calibrate --dir /tmp/cluster --operations increment=1 --keys 1`,
	}
	mix := workload.DefaultMix
	flags := command.Flags()
	operations := flags.String("operations", "put=1", "relative weights of the operations, as `NAME=WEIGHT,...`")
	hold := flags.Duration("hold", 30*time.Second, "how long a rate must stay clean")
	flags.Int64Var(&mix.KeyCount, "keys", mix.KeyCount, "number of keys")
	flags.IntVar(&mix.ValueSize, "value-size", mix.ValueSize, "size of a value in bytes")
	flags.Float64Var(&mix.Theta, "zipf", 0, "draw the keys from a Zipf distribution with this `theta` (default: uniform)")
	flags.BoolVar(&mix.IsIdempotent, "idempotent", false, "give each write a new idempotency key")
	flags.IntVar(&mix.Clients, "clients", 0, "number of independent clients (default: by the rate)")
	setMeasurementAction(command, func(target workload.Target, _ []string) error {
		mix.Operations = strings.ReplaceAll(*operations, "=", ": ")
		mix.IsCounter = strings.Contains(*operations, scenario.Increment.String()) ||
			strings.Contains(*operations, scenario.Take.String())
		calibration, err := workload.Calibrate(command.Context(), target, mix, *hold, newLinePrinter(command))
		if err != nil {
			return err
		}
		return printResult(command, calibration, func(output io.Writer) {
			fmt.Fprintf(output, "group capacity\t%d operations/s\nheld for\t%s\nworst p99\t%.1f ms\n",
				calibration.GroupCapacity, *hold, calibration.P99Ms)
			if calibration.CapacityLimit > 0 {
				fmt.Fprintf(output, "artificial limit\t%d operations/s, so this is not a benchmark\n", calibration.CapacityLimit)
			}
		})
	})
	return command
}

func newWorkloadFailoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "failover", Short: "Measure how long writes pause when a loaded leader fails", Args: cobra.NoArgs,
		Example: "  hollowbrook workload failover --dir /tmp/cluster --rate 250000 --actions kill --trials 10",
	}
	rate := command.Flags().Float64("rate", 0, "puts per second on the group, usually 0.7 times its capacity (required)")
	trialCount := command.Flags().Int("trials", 50, "number of trials of each action")
	names := command.Flags().StringSlice("actions", []string{"kill", "pause", "terminate"},
		"faults to measure: kill, pause, terminate or isolate")
	cobra.CheckErr(command.MarkFlagRequired("rate"))
	setMeasurementAction(command, func(target workload.Target, _ []string) error {
		var actions []scenario.FaultAction
		for _, name := range *names {
			actions = append(actions, scenario.FaultAction(name))
		}
		failovers, err := workload.MeasureFailover(command.Context(), target, actions, *rate, *trialCount,
			newLinePrinter(command))
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"failovers": failovers}, func(output io.Writer) {
			fmt.Fprintln(output, "ACTION\tTRIALS\tGAP P50 MS\tGAP P99 MS\tREJOIN GAP MAX MS\tSCHEDULED\tFAILED")
			for _, f := range failovers {
				fmt.Fprintf(output, "%s\t%d\t%.0f\t%.0f\t%.0f\t%d\t%d\n", f.Action, len(f.GapsMs), f.GapP50Ms, f.GapP99Ms,
					f.RejoinGapMaxMs, f.Scheduled, f.Failed)
			}
		})
	})
	return command
}

func newWorkloadDigestCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "digest", Short: "Hash every record without a TTL, to compare the data before and after a crash",
		Args:    cobra.NoArgs,
		Example: "  hollowbrook workload digest --dir /tmp/cluster",
	}
	setWorkloadAction(command, func(target workload.Target, _ []string) error {
		digest, err := workload.ComputeDigest(command.Context(), target)
		if err != nil {
			return err
		}
		return printResult(command, digest, func(output io.Writer) {
			fmt.Fprintf(output, "records\t%d\nbytes\t%d\ndigest\t%s\n", digest.Records, digest.Bytes, digest.Hash)
		})
	})
	return command
}
