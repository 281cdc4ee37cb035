package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

func newStatusCommand() *cobra.Command {
	return setAdminAction(&cobra.Command{
		Use: "status", Short: "Show the groups, their leaders and load, and every node", Args: cobra.NoArgs,
		Example: "  hollowbrook status --dir /tmp/cluster\n  hollowbrook status --json | jq '.groups[] | select(.leader " +
			"== \"\")'",
	}, func(ctx context.Context, call adminCall) error {
		status, err := call.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return printResult(call.command, status, func(output io.Writer) {
			printStatusSummary(output, status)
			printGroups(output, status.Groups)
			printActiveUsers(output, status.Users)
			printNodes(output, status)
			printWarnings(output, status)
		})
	})
}

func printStatusSummary(output io.Writer, status documents.Status) {
	scheduler := "running"
	replacement := formatReplacementDelay(convertSeconds(status.ReplacementDelaySeconds))
	if status.SchedulerPaused {
		scheduler = "paused"
	}
	fmt.Fprintf(output, "cluster\t%s\ncatalog\tleader %s, term %d, version %d\n", status.ClusterID, status.Catalog.Leader,
		status.Catalog.Term, status.Catalog.Version)
	fmt.Fprintf(output, "routes\t%d (%d moving, %s moved so far)\n", status.RouteCount, status.PendingHandoffs,
		humanize.IBytes(status.BytesMoved))
	fmt.Fprintf(output, "scheduler\t%s\nbalance\t%s\n", scheduler, formatBalance(status.Balance))
	for _, transfer := range status.Transfers {
		fmt.Fprintf(output, "%s\t%s\n", transfer.Kind, formatTransfer(transfer))
	}
	if archive := status.FindArchive(); archive != nil && !archive.ArchivedTime.IsZero() {
		fmt.Fprintf(output, "archive\tup to %s, lag %.1f s\n", archive.ArchivedTime.Format(time.RFC3339), archive.LagSeconds)
	}
	if standby := status.Standby; standby != nil {
		fmt.Fprintf(output, "standby\tup to %s, lag %.1f s\n", standby.AppliedTime.Format(time.RFC3339), standby.LagSeconds)
	}
	fmt.Fprintf(output, "replacement\t%s\n", replacement)
	if node, found := status.FindFirstExpiry(); found {
		fmt.Fprintf(output, "certificates\tvalid until %s (%s)\n", node.CertificateExpiresAt.Format(time.DateOnly), node.Name)
	}
	fmt.Fprintln(output)
}

func formatBalance(balance *documents.Balance) string {
	if balance == nil {
		return "unknown: not every group has reported its size"
	}
	sizes := fmt.Sprintf("groups store %s to %s", humanize.IBytes(balance.MinBytes), humanize.IBytes(balance.MaxBytes))
	if balance.IsEven {
		return "even: " + sizes
	}
	return fmt.Sprintf("uneven: %s; quiet routes move until the difference is below %s", sizes,
		humanize.IBytes(balance.ToleranceBytes))
}

func formatTransfer(transfer documents.Transfer) string {
	text := humanize.IBytes(transfer.RemainingBytes) + " left"
	switch transfer.Kind {
	case documents.TransferRebuild:
		text = transfer.Node + ": " + text
	case documents.TransferDrain:
		text = fmt.Sprintf("group %d: %s", transfer.Group, text)
	}
	if transfer.RemainingSeconds == nil {
		return text + ", no recent progress"
	}
	const maxSeconds = 1e9 // More would overflow a duration.
	return fmt.Sprintf("%s, about %v at %s/s", text,
		convertSeconds(math.Ceil(min(*transfer.RemainingSeconds, maxSeconds))),
		humanize.IBytes(uint64(transfer.BytesPerSecond)))
}

func printGroups(output io.Writer, groups []documents.GroupStatus) {
	printRow(output, "GROUP", "STATE", "LEADER", "TERM", "VOTERS", "ROUTES", "SIZE", "LOAD", "UTILIZATION")
	for _, group := range groups {
		voters := slices.DeleteFunc(slices.Clone(group.Replicas), func(replica documents.ReplicaStatus) bool {
			return replica.State != documents.ReplicaVoter
		})
		size := ""
		load := ""
		utilization := ""
		if group.Capacity > 0 {
			load = formatLoad(group.Load)
			utilization = formatPercent(group.Utilization)
			size = humanize.IBytes(group.SizeBytes)
		}
		printRow(output, group.ID, group.State, group.Leader, group.Term,
			fmt.Sprintf("%d/%d", len(voters), len(group.Replicas)),
			group.RouteCount, size, load, utilization)
	}
	fmt.Fprintln(output)
}

func formatLoad(load float64) string { return humanize.Comma(int64(load)) + "/s" }

func printNodes(output io.Writer, status documents.Status) {
	printNode := func(node documents.Node, group, state, lag any) {
		disk := ""
		if node.DiskTotalBytes > 0 {
			disk = fmt.Sprintf("%s (%s)", humanize.IBytes(node.DiskFreeBytes),
				formatPercent(float64(node.DiskFreeBytes)/float64(node.DiskTotalBytes)))
		}
		printRow(output, node.Name, group, state, node.Address, node.Host, node.Zone, lag, disk, node.BuildVersion)
	}
	printRow(output, "NODE", "GROUP", "STATE", "ADDRESS", "HOST", "ZONE", "LAG", "DISK FREE", "VERSION")
	for _, group := range status.ListAllGroups() {
		for _, replica := range group.Replicas {
			state := string(replica.State)
			if replica.Departing {
				state += ", departing"
			}
			printNode(replica.Node, formatGroup(group.ID), state, replica.LagEntries)
		}
	}
	for _, spare := range status.Spares {
		state := "spare"
		if spare.Catalog {
			state = "catalog spare"
		}
		if !spare.Up {
			state += ", down"
		}
		printNode(spare.Node, "", state, "")
	}
}

func printWarnings(output io.Writer, status documents.Status) {
	for index, warning := range status.ListWarnings(time.Now()) {
		if index == 0 {
			fmt.Fprintln(output)
		}
		fmt.Fprintln(output, "warning:", warning)
	}
}

func formatGroup(id keyspace.GroupID) string {
	if id == keyspace.CatalogGroup {
		return "catalog"
	}
	return fmt.Sprint(id)
}
