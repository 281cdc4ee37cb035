package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "init", Short: "Create a cluster from running, empty catalog nodes", Args: cobra.NoArgs,
		Long: "Create a cluster, unless it exists. The nodes in --endpoints, 3 or 5, become the catalog. " +
			"Then create storage groups with \"hollowbrook group add\".",
		Example: "  hollowbrook init --endpoints catalog-1:7000,catalog-2:7000,catalog-3:7000 --credentials admin.pem",
	}
	var options admin.InitOptions
	command.Flags().BoolVar(&options.SchedulerPaused, "no-auto-split", false, "start with the scheduler paused")
	command.Flags().BoolVar(&options.AllowSharedHosts, "allow-shared-hosts", false,
		"let a group's replicas share a host or zone; for development only")
	command.Flags().DurationVar(&options.ReplacementDelay, "replace-after", documents.DefaultReplacementDelay,
		"how long a replica stays down before a spare replaces it; 0 is never")
	command.Flags().StringSliceVar(&options.LeaderZones, "leader-zones", nil, leaderZonesUsage)
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		if options.ReplacementDelay == 0 {
			options.ReplacementDelay = -1
		}
		err := call.client.Init(ctx, options)
		isCreated := err == nil
		if !isCreated && !errors.Is(err, admin.ErrAlreadyInitialized) {
			return err
		}
		status, err := call.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		document := map[string]any{"cluster_id": status.ClusterID, "created": isCreated}
		if !isCreated {
			return call.printLine(document, "Cluster %s exists already; its settings are unchanged", status.ClusterID)
		}
		return call.printLine(document,
			"Created cluster %s. Start the storage nodes, then run \"hollowbrook group add --total N\"", status.ClusterID)
	})
}

func newGroupCommand() *cobra.Command {
	return newParentCommand("group", "Add or drain storage groups, or move a leader", newGroupAddCommand(),
		newDiscardOldCopiesCommand(),
		newGroupDrainCommand(), newGroupLeaderCommand())
}

func newGroupAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add [NODE NODE NODE]", Short: "Create storage groups from spare nodes",
		Long: "Create a storage group from three named spares, or from spares on different hosts and zones that the " +
			"catalog selects.",
		Example: "  hollowbrook group add --count 4\n  hollowbrook group add store-a7 store-b7 store-c7",
	}
	count := command.Flags().Int("count", 1, "the number of groups to add")
	total := command.Flags().Int("total", 0, "add groups until the cluster has `N`; a repeat adds none")
	command.MarkFlagsMutuallyExclusive("count", "total")
	return setAdminAction(command, func(ctx context.Context, call adminCall) (err error) {
		var ids []keyspace.GroupID
		switch {
		case len(call.arguments) > 0 && (*count != 1 || command.Flags().Changed("total")):
			err = errors.New("pass either node names or --count or --total")
		case command.Flags().Changed("total"):
			ids, err = call.client.EnsureGroups(ctx, *total)
		case len(call.arguments) == 0:
			ids, err = call.client.AddGroups(ctx, *count)
		default:
			ids, err = call.client.AddGroupsOf(ctx, [][]string{call.arguments})
		}
		if err != nil {
			return err
		}
		if len(ids) == 0 {
			return call.printLine(map[string]any{"groups": ids}, "The cluster has enough groups")
		}
		return call.printLine(map[string]any{"groups": ids}, "Created groups: %s", strings.Trim(fmt.Sprint(ids), "[]"))
	})
}

func newGroupDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "drain GROUP", Short: "Move a group's routes away, and turn its nodes into spares", Args: cobra.ExactArgs(1),
		Long: "Move a group's routes to the other groups, remove it, and erase its nodes, which become spares.\n\nThe " +
			"drain continues if this command is interrupted.",
		Example: "  hollowbrook group drain 7\n  hollowbrook group drain 7 --cancel",
	}
	cancel := command.Flags().Bool("cancel", false, "return a draining group to service")
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		id, err := parseGroup(call.arguments[0])
		if err != nil {
			return err
		}
		change := call.client.DrainGroup
		state := "removed"
		if *cancel {
			change = call.client.CancelDrain
			state = documents.GroupActive
		}
		if err := change(ctx, id); err != nil {
			return err
		}
		return call.printLine(map[string]any{"group": id, "state": state}, "Group %d is %s", id, state)
	})
}

func newGroupLeaderCommand() *cobra.Command {
	return setAdminAction(&cobra.Command{
		Use: "transfer-leader GROUP|catalog [NODE]", Short: "Hand a group's leadership to another replica",
		Args:    cobra.RangeArgs(1, 2),
		Example: "  hollowbrook group transfer-leader 3 store-b3\n  hollowbrook group transfer-leader catalog",
	}, func(ctx context.Context, call adminCall) error {
		id, err := parseGroup(call.arguments[0])
		if err != nil {
			return err
		}
		name, err := call.client.TransferLeadership(ctx, id, strings.Join(call.arguments[1:], ""))
		if err != nil {
			return err
		}
		return call.printLine(map[string]any{"group": id, "leader": name}, "%s leads group %s", name, formatGroup(id))
	})
}

// addNodeSubcommands adds the commands that manage nodes to the command that runs one.
func addNodeSubcommands(node *cobra.Command) *cobra.Command {
	node.AddCommand(newNodeReplaceCommand(), newAutoReplaceCommand(), newSafeToStopCommand(), newForceRecoverCommand())
	node.AddCommand(newDeclareLostCommand(), newNodeRemoveCommand(), newNodeAddCommand())
	return node
}

func newNodeReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "replace NODE", Short: "Replace a storage or catalog node with a spare", Args: cobra.ExactArgs(1),
		Long: "Replace a node, running or not, with a spare. The spare copies the group's data as a learner, then takes " +
			"the node's vote. " +
			"The old node erases its data and becomes a spare.\n\nThe replacement continues if this command is interrupted.",
		Example: "  hollowbrook node replace store-b3\n  hollowbrook node replace catalog-2 --with catalog-4",
	}
	spare := command.Flags().String("with", "",
		"the `name` of the spare (default: the catalog selects one by host and zone)")
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		if err := call.client.ReplaceNode(ctx, call.arguments[0], *spare); err != nil {
			return err
		}
		return call.printLine(map[string]string{"replaced": call.arguments[0]}, "%s has left its group and can be stopped",
			call.arguments[0])
	})
}

func newAutoReplaceCommand() *cobra.Command {
	return setAdminAction(&cobra.Command{
		Use: "replace-after DURATION", Short: "Set how long a replica stays down before a spare replaces it; 0 is never",
		Args:    cobra.ExactArgs(1),
		Example: "  hollowbrook node replace-after 30m",
	}, func(ctx context.Context, call adminCall) error {
		delay, err := time.ParseDuration(call.arguments[0])
		if err == nil {
			err = call.client.SetReplacementDelay(ctx, delay)
		}
		if err != nil {
			return err
		}
		return call.printLine(map[string]float64{"replacement_delay_seconds": delay.Seconds()}, "Automatic replacement: %s",
			formatReplacementDelay(delay))
	})
}

func formatReplacementDelay(delay time.Duration) string {
	if delay == 0 {
		return "off"
	}
	return "after " + delay.String()
}

func newSafeToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "safe-to-stop NODE...", Short: "Succeed only if every group keeps serving without these nodes",
		Args:    cobra.MinimumNArgs(1),
		Example: "  hollowbrook node safe-to-stop store-a1 store-a2 --wait && systemctl restart 'hollowbrook@*'",
	}
	wait := command.Flags().Bool("wait", false, "wait until it is safe")
	return setAdminAction(command, func(ctx context.Context, call adminCall) (err error) {
		check := documents.StopCheck{Safe: true, Reasons: []string{}}
		if *wait {
			err = call.client.WaitUntilSafeToStop(ctx, call.arguments...)
		} else {
			check, err = call.client.CheckSafeToStop(ctx, call.arguments...)
		}
		if err == nil && (check.Safe || isJSON(command)) {
			err = call.printLine(check, "Safe to stop")
		}
		if err == nil && !check.Safe {
			err = fmt.Errorf("not safe to stop: %s", strings.Join(check.Reasons, "; "))
		}
		return err
	})
}
