package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func newNodeRemoveCommand() *cobra.Command {
	return setAdminAction(&cobra.Command{
		Use: "remove NODE", Short: "Remove a spare from the cluster, until \"node add\"", Args: cobra.ExactArgs(1),
		Example: "  hollowbrook node remove store-b3",
	}, func(ctx context.Context, call adminCall) error {
		name := call.arguments[0]
		if err := call.client.RemoveNode(ctx, name); err != nil {
			return err
		}
		return call.printLine(map[string]string{"removed": name}, "Removed %s", name)
	})
}

func newNodeAddCommand() *cobra.Command {
	return setAdminAction(&cobra.Command{
		Use: "add NODE", Short: "Let a removed node register again; a new node needs no command", Args: cobra.ExactArgs(1),
		Example: "  hollowbrook node add store-b3",
	}, func(ctx context.Context, call adminCall) error {
		name := call.arguments[0]
		if err := call.client.AddNode(ctx, name); err != nil {
			return err
		}
		return call.printLine(map[string]string{"added": name}, "%s may register", name)
	})
}

func newHostCommand() *cobra.Command {
	return newParentCommand("host", "Empty a machine for maintenance", newHostDrainCommand())
}

func newHostDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "drain HOST", Short: "Replace every replica on a host, and place none there", Args: cobra.ExactArgs(1),
		Long: "Replace every replica on a host with a spare on another host. The host's nodes become spares " +
			"that no group uses until --cancel.\n\nThe drain continues if this command is interrupted.",
		Example: "  hollowbrook host drain rack-7-machine-2\n  hollowbrook host drain rack-7-machine-2 --cancel",
	}
	cancel := command.Flags().Bool("cancel", false, "return the host to service")
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		host := call.arguments[0]
		change := call.client.DrainHost
		state := "empty"
		if *cancel {
			change = call.client.CancelHostDrain
			state = "in service"
		}
		if err := change(ctx, host); err != nil {
			return err
		}
		return call.printLine(map[string]any{"host": host, "drained": !*cancel}, "Host %s is %s", host, state)
	})
}
