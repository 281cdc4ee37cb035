package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
)

func newExportCommand() *cobra.Command {
	data := newDataCommand(&cobra.Command{
		Use: "export FILE [START [END]]", Short: "Write keys to a JSON Lines file that import reads",
		Args: cobra.RangeArgs(1, 3),
		Long: "Write the keys from START up to, but not including, END to a new JSON Lines file that import reads.\n\n" +
			"FILE may be - for standard output. Like a scan, an export is not a snapshot.",
		Example: "  hollowbrook export all.jsonl\n  hollowbrook export - event/42/ --prefix | gzip > event.jsonl.gz",
	})
	isPrefix := data.Flags().Bool("prefix", false, "write the keys that begin with START")
	newLimiter := addRateFlag(data.Command)
	return data.setAction(0, func(ctx context.Context, store *client.Client, _ [][]byte) error {
		path := data.Flags().Arg(0)
		bounds, err := data.parseArguments(data.Flags().Args()[1:]...)
		if err != nil {
			return err
		}
		span, err := parseSpan(bounds, *isPrefix)
		if err != nil {
			return err
		}
		cluster := &backup.Cluster{Data: store, Progress: newLinePrinter(data.Command)}
		cluster.Limiter, err = newLimiter()
		if err != nil {
			return err
		}
		if path == standardStream {
			_, err := cluster.Export(ctx, span, data.OutOrStdout())
			return err
		}
		totals, err := exportToFile(ctx, cluster, span, path)
		if err != nil {
			return err
		}
		return printResult(data.Command, totals, func(output io.Writer) { fmt.Fprintln(output, "Exported", totals) })
	})
}

// exportToFile gives the file its path only once it is complete.
func exportToFile(
	ctx context.Context, cluster *backup.Cluster, span keyspace.Span, path string,
) (totals backup.Totals, err error) {
	if err := checkLocalPath(path); err != nil {
		return totals, err
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return totals, cmp.Or(err, fmt.Errorf("%s exists; name a new file, or - for standard output", path))
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return totals, fmt.Errorf("create %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }() // It has no effect after the replacement.
	totals, err = cluster.Export(ctx, span, file)
	if err != nil {
		return totals, err
	}
	return totals, file.CloseAtomicallyReplace()
}
