package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

// setChangeAction makes command decode its arguments as keys, run change and print its result.
func setChangeAction(
	command *cobra.Command, change func(context.Context, adminCall, [][]byte) (documents.Change, error),
) *cobra.Command {
	notation := addKeyFlags(command)
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		keys, err := notation.parseArguments(call.arguments...)
		if err != nil {
			return err
		}
		if flag := command.Flags().Lookup("to-group"); flag != nil && flag.Changed && flag.Value.String() == "0" {
			return errors.New("--to-group 0 does not exist: storage groups are numbered from 1")
		}
		result, err := change(ctx, call, keys)
		switch {
		case err != nil:
			return err
		case result.Version == 0:
			return call.printLine(result, "The routes are already as requested")
		}
		return call.printLine(result, "Committed at catalog version %d; routes moved: %d", result.Version,
			result.HandoffCount)
	})
}

func newSplitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "split KEY...", Short: "Cut routes at keys, and optionally move the pieces", Args: cobra.MinimumNArgs(1),
		Long: "Cut routes at each KEY. With --to-group, move the pieces that start there and wait for the " +
			"handoffs.\n\nThe scheduler may merge quiet pieces again, unless they are pinned.",
		Example: "  hollowbrook split event/42/ event/43/\n  hollowbrook split user/m --to-group 2 --pin-until 24h",
	}
	group := command.Flags().Uint32("to-group", 0, "the `group` that receives the pieces (default: they stay)")
	pin := command.Flags().String("pin-until", "",
		"keep the pieces from merging until a `time` (RFC 3339) or for a duration")
	return setChangeAction(command, func(ctx context.Context, call adminCall, keys [][]byte) (documents.Change, error) {
		pinnedUntil, err := parseInstant("pin-until", *pin, 1)
		if err != nil {
			return documents.Change{}, err
		}
		cuts := make([]admin.Cut, len(keys))
		for index, key := range keys {
			cuts[index] = admin.Cut{Key: key, Group: keyspace.GroupID(*group), PinnedUntil: pinnedUntil}
		}
		return call.client.Split(ctx, cuts)
	})
}

func newMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "move KEY", Short: "Move the route that holds a key to another group", Args: cobra.ExactArgs(1),
		Example: "  hollowbrook move event/42/seat/1 --to-group 3",
	}
	group := command.Flags().Uint32("to-group", 0, "the `group` that receives the route (required)")
	cobra.CheckErr(command.MarkFlagRequired("to-group"))
	return setChangeAction(command, func(ctx context.Context, call adminCall, keys [][]byte) (documents.Change, error) {
		return call.client.Move(ctx, keys[0], keyspace.GroupID(*group))
	})
}

func newMergeCommand() *cobra.Command {
	return setChangeAction(&cobra.Command{
		Use: "merge KEY", Short: "Remove the cut at a key, first moving the smaller side if necessary",
		Args:    cobra.ExactArgs(1),
		Example: "  hollowbrook merge event/43/",
	}, func(ctx context.Context, call adminCall, keys [][]byte) (documents.Change, error) {
		return call.client.Merge(ctx, keys[0])
	})
}
