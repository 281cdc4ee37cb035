package cli

import (
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

func newFeedCommand() *cobra.Command {
	return newParentCommand("feed", "Record the writes of a prefix, for watches and snapshots",
		newFeedCreateCommand(), newFeedListCommand(), newFeedRemoveCommand())
}

func newFeedCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME --prefix PREFIX", Short: "Create a feed, unless an equal one exists", Args: cobra.ExactArgs(1),
		Example: "  hollowbrook feed create seats --prefix seat/",
	}
	keys := addKeyFlags(command)
	prefix := command.Flags().String("prefix", "", `record the keys that begin with `+"`PREFIX`"+`; "" is all keys`)
	_ = command.MarkFlagRequired("prefix") // It fails only for an unknown flag.
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		decoded, err := keys.parseArguments(*prefix)
		if err != nil {
			return err
		}
		name := call.arguments[0]
		if err := call.client.CreateFeed(ctx, name, decoded[0], 0); err != nil {
			return err
		}
		return call.printLine(documents.NewFeed(name, decoded[0], 0), "feed %s is recording", name)
	})
}

func newFeedListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the feeds", Args: cobra.NoArgs}
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		status, err := call.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		document := map[string][]documents.Feed{"feeds": append([]documents.Feed{}, status.Feeds...)}
		return printResult(command, document, func(output io.Writer) {
			printRow(output, "NAME", "PREFIX", "RETENTION")
			for _, feed := range status.Feeds {
				retention := "in memory"
				if feed.RetentionSeconds > 0 {
					retention = convertSeconds(feed.RetentionSeconds).Round(time.Millisecond).String()
				}
				printRow(output, feed.Name, feed.Prefix, retention)
			}
		})
	})
}

func newFeedRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME", Short: "Remove a feed and its events; its cursors expire", Args: cobra.ExactArgs(1),
	}
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		name := call.arguments[0]
		if err := call.client.RemoveFeed(ctx, name); err != nil {
			return err
		}
		return call.printLine(map[string]string{"removed": name}, "removed feed %s", name)
	})
}
