package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"
)

func newDeclareLostCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "declare-lost [NODE...]", Short: "Continue without nodes whose disks are gone for good",
		Long: "State that the disks of these nodes are gone for good, so that their groups and the catalog stop waiting " +
			"for them. It returns once they serve again, and needs no catalog leader.\n\n" +
			"No acknowledged write is lost, unless another disk of the same group is empty or was restored from a copy. " +
			"Spares then replace the nodes, as for any node that stays down.",
		Example: "  hollowbrook node declare-lost store-b3 catalog-2\n  hollowbrook node declare-lost --host rack-2-07",
	}
	host := command.Flags().String("host", "", "declare every node on the host `NAME` lost")
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		if len(call.arguments) == 0 && *host == "" {
			return addUsage(command, errors.New("name the lost nodes, or their host with --host"))
		}
		declaration, err := call.client.DeclareLost(ctx, call.arguments, *host)
		if err != nil {
			return err
		}
		if len(declaration.Nodes) == 0 {
			return call.printLine(declaration, "No group has a replica on those nodes")
		}
		return call.printLine(declaration, "Every group serves without %s. Until they are replaced, "+
			"their groups tolerate one restart at a time, but no further loss", strings.Join(declaration.Nodes, ", "))
	})
}
