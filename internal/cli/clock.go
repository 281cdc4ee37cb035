package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
)

func newClockCommand() *cobra.Command {
	show := &cobra.Command{
		Use: "show", Short: "Compare the time that expires keys with the catalog nodes' wall clocks", Args: cobra.NoArgs,
		Example: "  hollowbrook clock show",
	}
	accept := &cobra.Command{
		Use: "accept", Short: "Set the time that expires keys to the catalog nodes' wall clocks", Args: cobra.NoArgs,
		Long: "Set the cluster time, which expires keys, to the median of the catalog nodes' wall clocks. Use it after all " +
			"machines were suspended, or were started with wrong clocks that are now right.\n\n" +
			"A step forward expires the keys that are due by then. After a step back no key expires until the cluster " +
			"time has passed its former value. \"hollowbrook clock show\" prints the step.",
		Example: "  hollowbrook clock accept",
	}
	return newParentCommand("clock", "Show the cluster time, or accept a jump of the wall clocks",
		setClockAction(show, false), setClockAction(accept, true))
}

func setClockAction(command *cobra.Command, apply bool) *cobra.Command {
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		change, err := call.client.AcceptClock(ctx, apply)
		if err != nil {
			return err
		}
		return printResult(command, change, func(output io.Writer) {
			step := change.WallTime.Sub(change.ClusterTime)
			printRow(output, "cluster time", change.ClusterTime.Format(time.RFC3339))
			printRow(output, "wall time", change.WallTime.Format(time.RFC3339))
			if apply {
				printRow(output, "step", fmt.Sprintf("%s, which reaches every group within a second", step))
			} else {
				printRow(output, "step", fmt.Sprintf("%s, if you run \"hollowbrook clock accept\"", step))
			}
		})
	})
}
