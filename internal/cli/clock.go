package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
)

func newClockCommand() *cobra.Command {
	show := &cobra.Command{
		Use: "show", Short: "Compare the time that expires keys with the catalog nodes' wall clocks", Args: cobra.NoArgs,
		Example: "  hollowbrook clock show",
	}
	accept := &cobra.Command{
		Use: "accept", Short: "Set the time that expires keys to the catalog nodes' wall clocks", Args: cobra.NoArgs,
		Long: "Set the cluster time, which expires keys, to the median of the catalog nodes' wall clocks. Use it after all " +
			"machines were off for long, paused by a hypervisor, or started with wrong clocks that are now right.\n\n" +
			"A step forward expires the keys that are due by then. After a step back no key expires until the cluster " +
			"time has passed its former value. \"hollowbrook clock show\" prints the step.",
		Example: "  hollowbrook clock accept",
	}
	var options admin.ClockOptions
	accept.Flags().BoolVar(&options.AllowLaggingGroups, "allow-lagging-groups", false,
		"step back although a group is down; it shares no transaction or move with the others until the former time")
	return newParentCommand("clock", "Show the cluster time, or accept a jump of the wall clocks",
		setClockAction(show, &admin.ClockOptions{DryRun: true}), setClockAction(accept, &options))
}

func setClockAction(command *cobra.Command, options *admin.ClockOptions) *cobra.Command {
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		change, err := call.client.AcceptClock(ctx, *options)
		if err != nil {
			return err
		}
		return printResult(command, change, func(output io.Writer) {
			step := change.WallTime.Sub(change.ClusterTime)
			if change.AwaitsAcceptance { // The catalog continues from its last entry at least.
				step = max(step, 0)
			}
			printRow(output, "cluster time", change.ClusterTime.Format(time.RFC3339))
			printRow(output, "wall time", change.WallTime.Format(time.RFC3339))
			if change.AwaitsAcceptance && !change.Applied {
				printRow(output, "state", "the catalog waits until the wall clocks are corrected or accepted")
			}
			if change.Applied {
				printRow(output, "step", fmt.Sprintf("%s, which reaches every group within a second", step))
			} else {
				printRow(output, "step", fmt.Sprintf("%s, if you run \"hollowbrook clock accept\"", step))
			}
		})
	})
}
