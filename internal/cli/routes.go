package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

func newRouteCommands() []*cobra.Command {
	return []*cobra.Command{
		newStatusCommand(), newRoutesCommand(), newDecisionsCommand(), newExplainCommand(), newHandoffsCommand(),
		newSplitCommand(), newMoveCommand(), newMergeCommand(), newPrepareCommand(),
		newParentCommand("scheduler", "Pause or resume automatic changes",
			newSchedulerSwitchCommand("pause", "Stop automatic splits, moves and merges; handoffs in progress finish", true),
			newSchedulerSwitchCommand("resume", "Resume automatic splits, moves and merges", false)),
	}
}

func newRoutesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "routes", Short: "List the key ranges and the groups that own them", Args: cobra.NoArgs,
		Example: "  hollowbrook routes\n  hollowbrook routes --version 12 --json",
	}
	keys := addKeyFlags(command)
	version := command.Flags().Uint64("version", 0,
		fmt.Sprintf("one of the last %d catalog versions (default the current one)", catalog.RetainedVersionCount))
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		if *version == 0 && command.Flags().Changed("version") {
			return errors.New("--version 0 does not exist: versions count from 1")
		}
		routes, listedVersion, err := call.client.ListRoutes(ctx, *version)
		if err != nil {
			return err
		}
		document := documents.NewRoutes(listedVersion, routes)
		return printResult(command, document, func(output io.Writer) {
			fmt.Fprintf(output, "Catalog version %d\n", document.Version)
			printRow(output, "ROUTE", "START", "END", "GROUP", "GENERATION")
			for _, route := range document.Routes {
				printRow(output, route.ID, keys.formatBounds(route.Span), formatOwner(route), route.Generation)
			}
		})
	})
}

func formatOwner(route documents.Route) string {
	if route.SourceGroup != 0 {
		return fmt.Sprintf("%d -> %d", route.SourceGroup, route.Group)
	}
	return fmt.Sprint(route.Group)
}

var decisionActions = []string{
	catalog.ActionSplit, catalog.ActionMove, catalog.ActionMerge, catalog.ActionCancel, catalog.ActionSkip,
}

func newDecisionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "decisions", Short: "List splits, moves, merges, cancellations and skips, with their reasons",
		Args: cobra.NoArgs,
		Long: fmt.Sprintf("List splits, moves, merges, cancellations and skips, oldest first.\n\n"+
			"The catalog keeps the last %d changes and %d skips. Repeats of a skip fold into its count. --json adds the "+
			"evidence.",
			catalog.RetainedChangeCount, catalog.RetainedSkipCount),
		Example: "  hollowbrook decisions --since 10m --action split,move\n  hollowbrook decisions --key event/42/seat/1",
	}
	keys := addKeyFlags(command)
	key := command.Flags().String("key", "", "only the decisions about a route that contained this key")
	since := command.Flags().String("since", "",
		"only the decisions since a `time` (RFC 3339), or of the last duration, such as 10m")
	untilText := command.Flags().String("until", "", "only the decisions that began before a `time`, given as for --since")
	actions := command.Flags().StringSlice("action", nil, "only these actions: "+strings.Join(decisionActions, ", "))
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		for _, action := range *actions {
			if !slices.Contains(decisionActions, action) {
				return fmt.Errorf("--action %q is none of %s", action, strings.Join(decisionActions, ", "))
			}
		}
		until, err := parseInstant("until", *untilText, -1)
		if err != nil {
			return err
		}
		filter := admin.DecisionFilter{Until: until, Actions: *actions}
		filter.Since, err = parseInstant("since", *since, -1)
		if err != nil {
			return err
		}
		if command.Flags().Changed("key") {
			parsed, err := keys.parseArguments(*key)
			if err != nil {
				return err
			}
			filter.Key = append([]byte{}, parsed[0]...)
		}
		document, err := call.client.ListDecisions(ctx, filter)
		if err != nil {
			return err
		}
		return printResult(command, document, func(output io.Writer) { printDecisions(output, keys, document.Decisions) })
	})
}

func printDecisions(output io.Writer, keys *keyFlags, decisions []documents.Decision) {
	if len(decisions) == 0 {
		fmt.Fprintln(output, "No decisions")
		return
	}
	printRow(output, "TIME", "TERM", "VERSION", "ACTION", "REASON", "COUNT", "ROUTE", "START", "END", "GROUP", "LOAD",
		"DETAIL")
	for _, decision := range decisions {
		group := fmt.Sprint(decision.Group)
		load := ""
		if len(decision.TargetGroups) > 0 {
			group += " -> " + strings.ReplaceAll(strings.Trim(fmt.Sprint(decision.TargetGroups), "[]"), " ", ",")
		}
		if decision.Load > 0 {
			load = formatLoad(decision.Load)
		}
		printRow(output, formatTime(decision.Time), decision.Term, decision.CatalogVersion, decision.Action, decision.Reason,
			decision.Count, decision.RouteID, keys.formatBounds(decision.Span), group, load, decision.Detail)
		if len(decision.Pieces) > 1 {
			for _, piece := range decision.Pieces {
				printRow(output, "", "", "", "  piece", "", "", piece.ID, keys.formatBounds(piece.Span), piece.Group, "", "")
			}
		}
	}
}

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "explain KEY", Short: "Show a route's load, and why the scheduler does or does not change it",
		Args:    cobra.ExactArgs(1),
		Example: "  hollowbrook explain event/42/seat/1",
	}
	keys := addKeyFlags(command)
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		parsed, err := keys.parseArguments(call.arguments...)
		if err != nil {
			return err
		}
		explanation, err := call.client.Explain(ctx, parsed[0])
		if err != nil {
			return err
		}
		return printResult(command, explanation, func(output io.Writer) { printExplanation(output, keys, explanation) })
	})
}

func printExplanation(output io.Writer, keys *keyFlags, explanation documents.Explanation) {
	route := explanation.Route
	group := explanation.Group
	fmt.Fprintf(output, "verdict\t%s\nroute\t%d [%s, %s), generation %d, group %s\n", explanation.Verdict, route.ID,
		keys.formatHexKey(route.StartHex, "-inf"), keys.formatHexKey(route.EndHex, "+inf"), route.Generation,
		formatOwner(route.Route))
	fmt.Fprintf(output, "route load\t%s\nroute size\t%s\n", formatLoad(route.Load), humanize.IBytes(route.SizeBytes))
	fmt.Fprintf(output, "group load\t%s of %s (%s)\n", formatLoad(group.Load), formatLoad(group.Capacity),
		formatPercent(group.Utilization))
	for _, hot := range route.HotKeys {
		fmt.Fprintf(output, "hot key\t%s, at least %s of the route's load\n", keys.formatHexKey(hot.KeyHex, `""`),
			formatPercent(hot.Share))
	}
	for _, name := range slices.Sorted(maps.Keys(explanation.Thresholds)) {
		printRow(output, strings.ReplaceAll(name, "_", " "), strconv.FormatFloat(explanation.Thresholds[name], 'f', -1, 64))
	}
	printRow(output, "cooldown until", formatTime(explanation.CooldownUntil))
	printRow(output, "pinned until", formatTime(explanation.PinnedUntil))
	fmt.Fprintln(output)
	printDecisions(output, keys, explanation.Decisions)
}

func newHandoffsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "handoffs", Short: "List the routes that are moving", Args: cobra.NoArgs, Example: "  hollowbrook handoffs",
	}
	keys := addKeyFlags(command)
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		document, err := call.client.ListHandoffs(ctx)
		if err != nil {
			return err
		}
		if len(document.Handoffs) == 0 {
			return call.printLine(document, "No handoffs in progress")
		}
		return printResult(command, document, func(output io.Writer) {
			printRow(output, "ROUTE", "START", "END", "GROUP", "PHASE", "AGE", "COPIED")
			for _, handoff := range document.Handoffs {
				if handoff.Cancelling {
					handoff.Phase += ", cancelling"
				}
				printRow(output, handoff.ID, keys.formatBounds(handoff.Span), formatOwner(handoff.Route), handoff.Phase,
					fmt.Sprintf("%.1fs", handoff.AgeSeconds), humanize.IBytes(handoff.ImportedBytes))
			}
		})
	})
}

func newSchedulerSwitchCommand(name, description string, paused bool) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs, Example: "  hollowbrook scheduler " + name,
	}
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		if err := call.client.SetSchedulerPaused(ctx, paused); err != nil {
			return err
		}
		return call.printLine(map[string]bool{"scheduler_paused": paused}, "The scheduler has %sd", name)
	})
}
