package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func newFeedCommand() *cobra.Command {
	return newParentCommand("feed", "Record the writes of a prefix, for watches and snapshots",
		newFeedCreateCommand(), newFeedListCommand(), newFeedRemoveCommand())
}

func newFeedCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME --prefix PREFIX", Short: "Create a feed, unless an equal one exists", Args: cobra.ExactArgs(1),
		Example: "  hollowbrook feed create seats --prefix seat/\n" +
			"  hollowbrook feed create orders --prefix order/ --retention 24h",
	}
	keys := addKeyFlags(command)
	prefix := command.Flags().String("prefix", "", `record the keys that begin with `+"`PREFIX`"+`; "" is all keys`)
	retention := command.Flags().Duration("retention", 0,
		"keep the events on disk for this `duration` (default: the last 32 MiB of each group, in memory)")
	_ = command.MarkFlagRequired("prefix") // It fails only for an unknown flag.
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		decoded, err := keys.parseArguments(*prefix)
		if err != nil {
			return err
		}
		if *retention != 0 && (*retention < wire.MinFeedRetention || *retention > wire.MaxFeedRetention) {
			return fmt.Errorf("--retention %s is outside [%s, %s]", *retention, wire.MinFeedRetention, wire.MaxFeedRetention)
		}
		name := call.arguments[0]
		if err := call.client.CreateFeed(ctx, name, decoded[0], *retention); err != nil {
			return err
		}
		warnOfLiteralAsterisk(command, string(decoded[0]))
		return call.printLine(documents.NewFeed(name, decoded[0], *retention), "feed %s is recording", name)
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
