package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
)

const locationHelp = "LOCATION is a directory or s3://BUCKET/PREFIX. S3 needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID\n" +
	"and AWS_SECRET_ACCESS_KEY. Nodes whose --backup-location includes LOCATION use it themselves, in parallel."

// standardStream is the FILE argument for standard input or output.
const standardStream = backup.StandardInput

// urlPattern needs only one slash, because a script that cleans a path removes the second.
var urlPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]+:/`)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup LOCATION", Short: "Copy one instant of a running cluster to a directory or to S3",
		Long: "Copy one instant of a running cluster to a directory or to S3.\n\nIf the backup holds a write, " +
			"it holds every write that was acknowledged or read before that one began.\n\n" + locationHelp,
		Example: "  hollowbrook backup /backups/monday\n  hollowbrook backup s3://backups/monday",
	}
	return completeCopyCommand(command, "Backed up", withStore((*backup.Cluster).CreateBackup))
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore LOCATION", Short: "Write a backup, or an archive's state of any time, to a cluster",
		Long: "Write a backup, or an archive's state of any time, to a cluster. That must be new and empty,\n" +
			"except with --prefix.\n\n" + locationHelp,
		Example: "  hollowbrook restore /backups/monday --credentials admin.pem\n" +
			"  hollowbrook restore s3://backups/archive --at 15m --prefix price/\n" +
			"  hollowbrook restore s3://backups/archive --follow",
	}
	resume := command.Flags().Bool("resume", false, "continue this cluster's interrupted restore of the same backup")
	abandon := command.Flags().Bool("abandon", false,
		"end this cluster's unfinished restore without a LOCATION; the keys that it has not written stay absent")
	command.MarkFlagsMutuallyExclusive("resume", "abandon")
	archiveFlags := addArchiveRestoreFlags(command)
	openCluster := addCopyFlags(command)
	restore := func(ctx context.Context, call adminCall, cluster *backup.Cluster) error {
		if isArchive, err := archiveFlags.restoreArchive(ctx, call, cluster, *resume); isArchive {
			return err
		}
		store, err := openLocation(call.arguments[0])
		if err != nil {
			return err
		}
		totals, err := cluster.Restore(ctx, store, *resume)
		if err != nil {
			return err
		}
		return call.printLine(totals, "Restored %s", totals)
	}
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *abandon {
			return cobra.ExactArgs(0)(command, arguments)
		}
		return cobra.ExactArgs(1)(command, arguments)
	}
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		if err := archiveFlags.checkCombination(); err != nil {
			return err
		}
		if !*abandon {
			return openCluster(call, func(cluster *backup.Cluster) error { return restore(ctx, call, cluster) })
		}
		if err := backup.AbandonRestore(ctx, call.client); err != nil {
			return err
		}
		return call.printLine(struct{}{}, "Abandoned the restore")
	})
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import FILE", Short: "Load a JSON Lines file, resuming an interrupted import",
		Long: "Load a JSON Lines file, resuming an interrupted import.\n\n" +
			"Each line has key or key_hex, value or value_hex, and optionally expires_at (RFC 3339).\n" +
			"FILE may be a pipe, or - for standard input.",
		Example: "  echo '{\"key\": \"seat/1\", \"value\": \"free\"}' > seats.jsonl\n  hollowbrook import seats.jsonl",
	}
	ifAbsent := command.Flags().Bool("if-absent", false, "leave existing keys as they are")
	progressPath := command.Flags().String("progress-file", "",
		"where the import records its position, and sorts (default FILE.progress, or import.progress for a pipe)")
	return completeCopyCommand(command, "Imported",
		func(cluster *backup.Cluster, ctx context.Context, path string) (backup.Totals, error) {
			defaultProgressPath := path + ".progress"
			if info, err := os.Stat(path); path == standardStream || err == nil && !info.Mode().IsRegular() {
				defaultProgressPath = "import.progress"
			} else if err := checkLocalPath(path); err != nil {
				return backup.Totals{}, err
			}
			return cluster.Import(ctx, path, backup.ImportOptions{
				ProgressFile: cmp.Or(*progressPath, defaultProgressPath), IfAbsent: *ifAbsent,
			})
		})
}

type copyFunc func(cluster *backup.Cluster, ctx context.Context, path string) (backup.Totals, error)

func checkLocalPath(path string) error {
	if path == "" || urlPattern.MatchString(path) {
		return fmt.Errorf("%q must be a local path: URLs are not supported", path)
	}
	return nil
}

// openLocation returns the store of a LOCATION argument.
func openLocation(location string) (objectstore.Store, error) {
	if location == standardStream {
		return nil, errors.New("the location must be a directory or s3://BUCKET/PREFIX, not a standard stream")
	}
	return objectstore.Open(location, objectstore.ReadS3Environment())
}

func openBackupRoots(locations []string) (roots []objectstore.Store, err error) {
	for _, location := range locations {
		root, err := openLocation(location)
		if err != nil {
			return nil, fmt.Errorf("--backup-location: %w", err)
		}
		roots = append(roots, root)
	}
	return roots, nil
}

// withStore returns copyData for a LOCATION argument.
func withStore(copyData func(*backup.Cluster, context.Context, objectstore.Store) (backup.Totals, error)) copyFunc {
	return func(cluster *backup.Cluster, ctx context.Context, location string) (backup.Totals, error) {
		store, err := openLocation(location)
		if err != nil {
			return backup.Totals{}, err
		}
		return copyData(cluster, ctx, store)
	}
}

// completeCopyCommand makes command run copyData on its one argument.
func completeCopyCommand(command *cobra.Command, verb string, copyData copyFunc) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	openCluster := addCopyFlags(command)
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		return openCluster(call, func(cluster *backup.Cluster) error {
			totals, err := copyData(cluster, ctx, call.arguments[0])
			if err != nil {
				return err
			}
			return call.printLine(totals, "%s %s", verb, totals)
		})
	})
}

// addRateFlag adds --rate-mib to command.
func addRateFlag(command *cobra.Command) (newLimiter func() (*rate.Limiter, error)) {
	mibPerSecond := command.Flags().Float64("rate-mib", 0,
		"limit in MiB of keys, values and idempotency records per second; 0 is none")
	return func() (*rate.Limiter, error) {
		if !(*mibPerSecond >= 0) {
			return nil, fmt.Errorf("--rate-mib %g must not be negative", *mibPerSecond)
		}
		return backup.NewLimiter(*mibPerSecond), nil
	}
}

// addCopyFlags adds --rate-mib to command. openCluster runs action with the cluster of a call.
func addCopyFlags(command *cobra.Command) (openCluster func(call adminCall, action func(*backup.Cluster) error) error) {
	newLimiter := addRateFlag(command)
	return func(call adminCall, action func(*backup.Cluster) error) error {
		limiter, err := newLimiter()
		if err != nil {
			return err
		}
		store, err := call.target.newDataClient(backup.OperationTimeout)
		if err != nil {
			return err
		}
		defer func() { _ = store.Close() }()
		return action(&backup.Cluster{
			Data: store, Admin: call.client, Limiter: limiter, Progress: newLinePrinter(command),
		})
	}
}
