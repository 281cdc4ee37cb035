package cli

import (
	"cmp"
	"context"
	"fmt"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
)

const defaultBackupMiBPerSecond = 64

// urlPattern needs only one slash, because a script that cleans a path removes the second.
var urlPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]+:/`)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup DIRECTORY", Short: "Copy one instant of a running cluster to a directory",
		Long: "Copy one instant of a running cluster to a directory.\n\nIf the backup holds a write, " +
			"it holds every write that was acknowledged or read before that one began.",
		Example: "  hollowbrook backup /backups/monday --rate-mib 200",
	}
	return completeCopyCommand(command, "Backed up", defaultBackupMiBPerSecond, (*backup.Cluster).CreateBackup)
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore DIRECTORY", Short: "Verify a backup and write it to a new, empty cluster",
		Example: "  hollowbrook restore /backups/monday --credentials admin.pem",
	}
	resume := command.Flags().Bool("resume", false, "continue this cluster's interrupted restore of the same backup")
	abandon := command.Flags().Bool("abandon", false,
		"end this cluster's unfinished restore without a DIRECTORY; the keys that it has not written stay absent")
	command.MarkFlagsMutuallyExclusive("resume", "abandon")
	restore := newCopyAction(command, "Restored", 0,
		func(cluster *backup.Cluster, ctx context.Context, directory string) (backup.Totals, error) {
			return cluster.Restore(ctx, directory, *resume)
		})
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *abandon {
			return cobra.ExactArgs(0)(command, arguments)
		}
		return cobra.ExactArgs(1)(command, arguments)
	}
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		if !*abandon {
			return restore(ctx, call)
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
			"Each line has key or key_hex, value or value_hex, and optionally expires_at (RFC 3339).",
		Example: "  echo '{\"key\": \"seat/1\", \"value\": \"free\"}' > seats.jsonl\n  hollowbrook import seats.jsonl",
	}
	ifAbsent := command.Flags().Bool("if-absent", false, "leave existing keys as they are")
	progressPath := command.Flags().String("progress-file", "",
		"where the import records its position (default FILE.progress)")
	return completeCopyCommand(command, "Imported", 0,
		func(cluster *backup.Cluster, ctx context.Context, path string) (backup.Totals, error) {
			return cluster.Import(ctx, path, backup.ImportOptions{
				ProgressFile: cmp.Or(*progressPath, path+".progress"), IfAbsent: *ifAbsent,
			})
		})
}

type copyFunc func(cluster *backup.Cluster, ctx context.Context, path string) (backup.Totals, error)

// completeCopyCommand makes command run copyData on its one argument.
func completeCopyCommand(command *cobra.Command, verb string, defaultRate float64, copyData copyFunc) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return setAdminAction(command, newCopyAction(command, verb, defaultRate, copyData))
}

// newCopyAction also adds --rate-mib to command.
func newCopyAction(
	command *cobra.Command, verb string, defaultRate float64, copyData copyFunc,
) func(context.Context, adminCall) error {
	mibPerSecond := command.Flags().Float64("rate-mib", defaultRate,
		"limit in MiB of keys, values and idempotency records per second; 0 is none")
	return func(ctx context.Context, call adminCall) error {
		if !(*mibPerSecond >= 0) {
			return fmt.Errorf("--rate-mib %g must not be negative", *mibPerSecond)
		}
		if path := call.arguments[0]; path == "" || path == "-" || urlPattern.MatchString(path) {
			return fmt.Errorf("%q must be a local path: URLs and standard streams are not supported", path)
		}
		store, err := call.target.newDataClient(backup.OperationTimeout)
		if err != nil {
			return err
		}
		defer func() { _ = store.Close() }()
		cluster := &backup.Cluster{
			Data: store, Admin: call.client, Limiter: backup.NewLimiter(*mibPerSecond), Progress: newLinePrinter(command),
		}
		totals, err := copyData(cluster, ctx, call.arguments[0])
		if err != nil {
			return err
		}
		return call.printLine(totals, "%s %s", verb, totals)
	}
}
