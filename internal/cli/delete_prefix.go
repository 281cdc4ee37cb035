package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/hollowbrook/hollowbrook/client"
)

// maxDeletionCount is the keys that a deletion counts. A scan of more would take far longer than their deletion.
const maxDeletionCount = 1_000_000

// deletePrefix counts the keys of prefix, and then removes them unless isDryRun.
func (d *dataCommand) deletePrefix(ctx context.Context, store *client.Client, prefix string, isDryRun bool) error {
	if prefix == "" {
		return errors.New("the prefix is empty, which would remove every key")
	}
	options := []client.ScanOption{client.KeysOnly()}
	if !isDryRun {
		options = append(options, client.WithLimit(maxDeletionCount+1))
	}
	count, err := countEntries(store.ScanPrefix(ctx, prefix, options...))
	if err != nil {
		return err
	}
	if count == 0 {
		warnOfLiteralAsterisk(d.Command, prefix)
	}
	if isDryRun {
		return printResult(d.Command, map[string]int{"would_delete": count}, func(output io.Writer) {
			fmt.Fprintf(output, "would delete %d keys\n", count)
		})
	}
	if err := store.DeletePrefix(ctx, prefix); err != nil {
		return fmt.Errorf("delete the prefix: %w", err)
	}
	document := struct {
		Deleted      int  `json:"deleted"`
		IsLowerBound bool `json:"is_lower_bound,omitempty"`
	}{min(count, maxDeletionCount), count > maxDeletionCount}
	return printResult(d.Command, document, func(output io.Writer) {
		if document.IsLowerBound {
			fmt.Fprintf(output, "deleted over %d keys\n", document.Deleted)
		} else {
			fmt.Fprintf(output, "deleted %d keys\n", document.Deleted)
		}
	})
}
