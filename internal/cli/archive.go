package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/operator/archive"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// minArchiveInterval keeps a mistyped duration from taking base backups without a pause.
const minArchiveInterval = time.Minute

func newArchiveCommand() *cobra.Command {
	return newParentCommand("archive", "Record all writes in a directory or in S3, for a restore to any time",
		newArchiveRunCommand(), newArchiveStatusCommand())
}

func newArchiveRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "run LOCATION", Short: "Record the cluster's writes and base backups until stopped", Args: cobra.ExactArgs(1),
		Long:    "Record the cluster's writes and base backups until stopped.\n\n" + locationHelp,
		Example: "  hollowbrook archive run /backups/archive\n  hollowbrook archive run s3://backups/archive --shard 3/16",
	}
	var options archive.Options
	flags := command.Flags()
	shard := flags.String("shard", "1/1", "record part `N/COUNT` of the keys; each part needs one process")
	flags.DurationVar(&options.Retention, "retention", archive.DefaultRetention,
		"keep a restorable point for each hour of this `duration`")
	flags.DurationVar(&options.LogRetention, "log-retention", archive.DefaultLogRetention,
		"keep every time of this `duration` restorable")
	flags.DurationVar(&options.BaseInterval, "base-interval", archive.DefaultBaseInterval,
		"take a base backup after each `duration`")
	flags.DurationVar(&options.FeedRetention, "feed-retention", archive.DefaultFeedRetention,
		"make a new feed keep its events on the nodes for this `duration`, which bridges an outage of this command")
	openCluster := addCopyFlags(command)
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		_, err := fmt.Sscanf(*shard, "%d/%d", &options.Shard, &options.ShardCount)
		if err != nil || *shard != fmt.Sprintf("%d/%d", options.Shard, options.ShardCount) || options.Shard < 1 ||
			options.Shard > options.ShardCount || options.ShardCount > archive.MaxShardCount {
			return fmt.Errorf("--shard %q is not N/COUNT with 1 <= N <= COUNT <= %d", *shard, archive.MaxShardCount)
		}
		options.Shard--
		if !flags.Changed("log-retention") {
			options.LogRetention = min(options.LogRetention, options.Retention)
		}
		if err := checkArchiveDurations(options); err != nil {
			return err
		}
		store, err := openLocation(call.arguments[0])
		if err != nil {
			return err
		}
		return openCluster(call, func(cluster *backup.Cluster) error { return archive.Run(ctx, cluster, store, options) })
	})
}

func checkArchiveDurations(options archive.Options) error {
	switch {
	case min(options.Retention, options.LogRetention, options.BaseInterval) < minArchiveInterval:
		return fmt.Errorf("--retention, --log-retention and --base-interval must be at least %s", minArchiveInterval)
	case options.LogRetention > options.Retention:
		return fmt.Errorf("--log-retention %s exceeds --retention %s", options.LogRetention, options.Retention)
	case options.FeedRetention < wire.MinFeedRetention || options.FeedRetention > wire.MaxFeedRetention:
		return fmt.Errorf("--feed-retention %s is outside [%s, %s]", options.FeedRetention, wire.MinFeedRetention,
			wire.MaxFeedRetention)
	}
	return nil
}

func openArchive(ctx context.Context, location string) (*archive.Archive, error) {
	store, err := openLocation(location)
	if err != nil {
		return nil, err
	}
	return archive.Open(ctx, store)
}

func newArchiveStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use: "status LOCATION", Short: "List the times that an archive restores; it needs no cluster",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			opened, err := openArchive(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			description, err := opened.Describe(command.Context())
			if err != nil {
				return err
			}
			return printResult(command, description, func(output io.Writer) {
				fmt.Fprintf(output, "cluster\t%s\nshards\t%d\nbase backups\t%d\nchanges\t%s\n\n", description.ClusterID,
					description.ShardCount, description.BaseCount, humanize.IBytes(uint64(description.SegmentBytes)))
				printRow(output, "FROM", "TO")
				for _, restorable := range description.Ranges {
					printRow(output, restorable.From.Format(time.RFC3339Nano), restorable.To.Format(time.RFC3339Nano))
				}
			})
		},
	}
}

// archiveRestoreFlags are the flags of the restore command that need an archive.
type archiveRestoreFlags struct {
	command                               *cobra.Command
	keys                                  *keyFlags
	at, prefix                            string
	isExact, isConfirmed, follow, promote bool
}

// addArchiveRestoreFlags needs the flags --resume and --abandon of command.
func addArchiveRestoreFlags(command *cobra.Command) *archiveRestoreFlags {
	f := &archiveRestoreFlags{command: command, keys: addKeyFlags(command)}
	flags := command.Flags()
	flags.StringVar(&f.at, "at", "",
		"restore an archive's state of `TIME`: such as 2030-06-01T18:00:00Z, 15m for that long ago, or latest")
	flags.BoolVar(&f.isExact, "exact", false, "restore the last exact cut up to --at, which is one instant like a backup")
	flags.StringVar(&f.prefix, "prefix", "", "count how the live keys that begin with `PREFIX` differ from those of --at")
	flags.BoolVar(&f.isConfirmed, "yes", false, "return the keys of --prefix to that state, instead of only counting")
	flags.BoolVar(&f.follow, "follow", false, "apply the writes of an archive to a standby cluster, until stopped")
	flags.BoolVar(&f.promote, "promote", false, "apply the rest of an archive, and make its standby a normal cluster")
	command.MarkFlagsMutuallyExclusive("at", "follow", "promote", "resume", "abandon")
	return f
}

// checkCombination returns an error for a flag that lacks the one which it modifies.
func (f *archiveRestoreFlags) checkCombination() error {
	flags := f.command.Flags()
	for _, pair := range [][2]string{{"exact", "at"}, {"prefix", "at"}, {"yes", "prefix"}} {
		if flags.Changed(pair[0]) && !flags.Changed(pair[1]) {
			return fmt.Errorf("--%s needs --%s", pair[0], pair[1])
		}
	}
	if flags.Changed("prefix") && f.prefix == "" {
		return errors.New("--prefix is empty; restore all keys into a new cluster instead")
	}
	return nil
}

// restoreArchive runs the restore command, unless its location is no archive and no flag needs one.
func (f *archiveRestoreFlags) restoreArchive(
	ctx context.Context, call adminCall, cluster *backup.Cluster, resume bool,
) (isArchive bool, _ error) {
	opened, err := openArchive(ctx, call.arguments[0])
	hasTime := f.command.Flags().Changed("at")
	if err != nil && !hasTime && !f.follow && !f.promote {
		return false, nil // Credentials that may read only a backup's objects get another error than ErrNoArchive.
	}
	var result archive.Result
	verb := "Restored the state"
	switch {
	case err != nil:
	case f.follow:
		return true, opened.Follow(ctx, cluster)
	case f.promote:
		verb = "Promoted the standby with the state"
		result, err = opened.Promote(ctx, cluster)
	case resume:
		result, err = opened.Resume(ctx, cluster)
	case hasTime:
		return true, f.restoreTime(ctx, call, cluster, opened)
	default:
		err = errors.New(`the location is an archive; pass --at TIME or --at latest, and see "hollowbrook archive status"`)
	}
	if err != nil {
		return true, err
	}
	return true, call.printLine(result, "%s of %s", verb, result.Time.Format(time.RFC3339Nano))
}

func (f *archiveRestoreFlags) restoreTime(
	ctx context.Context, call adminCall, cluster *backup.Cluster, opened *archive.Archive,
) (err error) {
	target := archive.Target{IsExact: f.isExact}
	if f.at != "latest" {
		target.Time, err = parseInstant("at", f.at, -1)
		if err != nil {
			return err
		}
		if target.Time.UnixMilli() <= 0 {
			return fmt.Errorf(`--at %q is neither a time after 1970 nor "latest"`, f.at)
		}
	}
	if f.prefix == "" {
		result, err := opened.Restore(ctx, cluster, target)
		if err != nil {
			return err
		}
		return call.printLine(result, "Restored the state of %s", result.Time.Format(time.RFC3339Nano))
	}
	prefixes, err := f.keys.parseArguments(f.prefix)
	if err != nil {
		return err
	}
	result, err := opened.RestorePrefix(ctx, cluster, target, prefixes[0], !f.isConfirmed)
	if err != nil {
		return err
	}
	if result.CreatedCount+result.ReplacedCount+result.DeletedCount+result.UnchangedCount == 0 {
		warnOfLiteralAsterisk(call.command, string(prefixes[0]))
	}
	counts := fmt.Sprintf("%d to create, %d to replace, %d to delete, %d unchanged", result.CreatedCount,
		result.ReplacedCount, result.DeletedCount, result.UnchangedCount)
	restoredTime := result.Time.Format(time.RFC3339Nano)
	if result.IsDryRun {
		requestedTime := restoredTime
		if !target.Time.IsZero() { // The restored time can be earlier, and would then select an earlier cut.
			requestedTime = target.Time.UTC().Format(time.RFC3339Nano)
		}
		return call.printLine(result, "Keys for the state of %s: %s\nNothing has changed. To write them, pass --at %s --yes",
			restoredTime, counts, requestedTime)
	}
	return call.printLine(result, "Returned the prefix to %s: %d created, %d replaced, %d deleted, %d unchanged; "+
		"%d of those writes were skipped, because their keys changed meanwhile", restoredTime, result.CreatedCount,
		result.ReplacedCount, result.DeletedCount, result.UnchangedCount, result.SkippedCount)
}
