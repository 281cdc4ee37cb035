package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
)

// recoveryFlags are the flags of the force-recover command.
type recoveryFlags struct {
	acceptsDataLoss             bool
	clusterID                   string
	lostGroups, preferredGroups []string
	groupCount                  uint32
}

func newForceRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "force-recover GROUP|catalog", Short: "Restart a group without the replicas that it waits for; may lose writes",
		Args: cobra.ExactArgs(1),
		Long: "Restart a group that has no leader from its newest reachable log, and remove the replicas that do not " +
			"answer. Then recompute all routes from the groups' own logs, for which every group must have a leader or be " +
			"declared lost.\n\n" +
			"Writes that only the missing replicas hold are lost, even acknowledged ones. First try to start those replicas, " +
			"and make sure that they are stopped, not just unreachable. Without --accept-data-loss nothing is changed, and " +
			"the command names the ranges at risk. It may be interrupted and repeated at any step.",
		Example: "  hollowbrook node force-recover 3\n  hollowbrook node force-recover 3 --accept-data-loss\n" +
			"  hollowbrook node force-recover catalog --cluster-id 507d8ab78dba3fbb --accept-data-loss",
	}
	var flags recoveryFlags
	command.Flags().BoolVar(&flags.acceptsDataLoss, "accept-data-loss", false,
		"recover the group, instead of only reporting what would be lost")
	command.Flags().StringVar(&flags.clusterID, "cluster-id", "",
		"talk only to the cluster with this `ID`; forcing the catalog needs it if an endpoint is silent")
	command.Flags().StringSliceVar(&flags.lostGroups, "lost-group", nil,
		"`groups` whose disks are all gone; their ranges continue from older copies, or empty")
	command.Flags().Uint32Var(&flags.groupCount, "group-count", 0,
		"`number` of storage groups, with the lost ones; a forced catalog needs it if writes may be lost")
	command.Flags().StringSliceVar(&flags.preferredGroups, "prefer-group", nil,
		"`groups` that keep a range which another group serves too")
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		id, err := parseGroup(call.arguments[0])
		if err != nil {
			return err
		}
		options, err := flags.parseOptions(call)
		if err != nil {
			return err
		}
		recovery, err := call.client.ForceRecover(ctx, id, options)
		if recovery.Source != "" || len(recovery.LossySpans) > 0 || err == nil {
			err = errors.Join(err, printResult(command, recovery, func(output io.Writer) { printRecovery(output, recovery) }))
		}
		if err == nil && !recovery.Applied {
			err = newPreviewError(recovery, options.LostGroups)
		}
		return err
	})
}

// newPreviewError names the next step after a preview.
func newPreviewError(preview admin.Recovery, lostGroups []keyspace.GroupID) error {
	hasLeader := preview.Source == "" && !slices.Contains(lostGroups, preview.Group)
	if hasLeader && len(preview.AwaitedGroups) > 0 {
		return fmt.Errorf("nothing was changed; group %d has a leader, but the groups %v have none; for each, start its "+
			"nodes, or run \"hollowbrook node force-recover\" on it", preview.Group, preview.AwaitedGroups)
	}
	return errors.New("nothing was changed; repeat the command with --accept-data-loss to recover the group")
}

// parseOptions also binds the client of call to --cluster-id.
func (f *recoveryFlags) parseOptions(call adminCall) (options admin.RecoveryOptions, err error) {
	options.AcceptsDataLoss = f.acceptsDataLoss
	if call.command.Flags().Changed("group-count") {
		options.GroupCount = &f.groupCount
	}
	options.LostGroups, err = parseStorageGroups(f.lostGroups)
	if err != nil {
		return options, err
	}
	options.PreferredGroups, err = parseStorageGroups(f.preferredGroups)
	if err != nil {
		return options, err
	}
	if !call.command.Flags().Changed("cluster-id") {
		return options, nil
	}
	clusterID, err := strconv.ParseUint(f.clusterID, 16, 64)
	if err != nil || clusterID == 0 {
		return options, fmt.Errorf("--cluster-id %q is not the hexadecimal ID that \"hollowbrook status\" shows", f.clusterID)
	}
	network, _ := call.client.GetConnection()
	if network.PinCluster(clusterID) != nil {
		return options, fmt.Errorf("--dir holds cluster %016x, not %016x", network.ClusterID(), clusterID)
	}
	return options, nil
}

func parseStorageGroups(texts []string) (ids []keyspace.GroupID, _ error) {
	for _, text := range texts {
		id, err := parseGroup(text)
		if err != nil || id == keyspace.CatalogGroup {
			return nil, fmt.Errorf("%q is not a storage group; they are numbered from 1", text)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// lossDescriptions has a text for each [admin.LossySpan.Cause], with placeholders for its groups.
var lossDescriptions = map[string]string{
	"no_leader":    "no group with a leader can prove that it has the last writes",
	"forced":       "the log of group GROUP may lack its last writes",
	"missing_copy": "group GROUP lacks its copy, so group OWNER continues an older or partial one",
	"no_copy":      "no group stores it, so it continues empty on group OWNER",
	"conflict":     "group OWNER keeps it, but group GROUP has served it too",
	"omitted":      "an interrupted recovery has omitted group GROUP",
}

func printLossySpans(output io.Writer, label string, spans []admin.LossySpan) {
	for _, lossy := range spans {
		groups := strings.NewReplacer("GROUP", fmt.Sprint(lossy.CausingGroup), "OWNER", fmt.Sprint(lossy.Owner))
		fmt.Fprintf(output, "%s\t%s: %s\n", label, lossy.Decode(), groups.Replace(lossDescriptions[lossy.Cause]))
	}
}

func printRecovery(output io.Writer, recovery admin.Recovery) {
	printRow(output, "cluster", recovery.ClusterID)
	if recovery.Source != "" {
		fmt.Fprintf(output, "log\tof %s, up to index %d of term %d\n", recovery.Source, recovery.LastIndex,
			recovery.LastTerm)
		printRow(output, "kept", strings.Join(recovery.Kept, ", "))
		printRow(output, "removed", strings.Join(recovery.Removed, ", "))
		printRow(output, "warning", recovery.Warning)
	}
	for _, id := range recovery.AwaitedGroups {
		fmt.Fprintf(output, "waits for\tgroup %d, which has no leader\n", id)
	}
	printLossySpans(output, "earlier recovery", recovery.EarlierLossySpans)
	printLossySpans(output, "at risk", recovery.LossySpans)
	switch {
	case len(recovery.LossySpans) > 0:
		printRow(output, "warning", "a transaction with keys inside and outside these ranges may be kept only in part")
	case recovery.LossySpans != nil:
		printRow(output, "at risk", "no range")
	case recovery.Group == keyspace.CatalogGroup:
		printRow(output, "at risk", "unknown until the catalog is forced; if a range is, the command then names it, and "+
			"continues only with --group-count")
	}
	if recovery.OldCopyCount > 0 {
		fmt.Fprintf(output, "old copies\t%d, which stay until \"hollowbrook group discard-old-copies\"\n",
			recovery.OldCopyCount)
	}
}

func newDiscardOldCopiesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "discard-old-copies", Short: "Delete the old copies of ranges that a forced recovery has kept",
		Args: cobra.NoArgs,
		Long: "Delete the old copies of ranges that a forced recovery has kept.\n\n" +
			"Nothing serves them, but they may hold writes that the recovered ranges lack. Until then those ranges do not " +
			"return to the groups with the copies, and those groups cannot be removed.",
		Example: "  hollowbrook group discard-old-copies",
	}
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		if err := call.client.DiscardOldCopies(ctx); err != nil {
			return err
		}
		return call.printLine(struct{}{}, "The groups are deleting their old copies")
	})
}
