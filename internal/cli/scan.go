package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const scanBufferSize = 256 << 10

func newScanCommand() *cobra.Command {
	data := newDataCommand(&cobra.Command{
		Use: "scan [START [END]]", Short: "List the keys from START up to, but not including, END",
		Args: cobra.MaximumNArgs(2),
		Long: "List keys and values in key order, separated by a tab. An empty or omitted END is unbounded.",
		Example: `  hollowbrook scan seat/A seat/C --dir /tmp/cluster
  hollowbrook scan seat/ --prefix --keys-only --limit 10`,
	})
	limit := data.Flags().Uint32("limit", 0, "stop after `N` keys (default no limit)")
	isPrefix := data.Flags().Bool("prefix", false, "list the keys that begin with START")
	keysOnly := data.Flags().Bool("keys-only", false, "omit the values")
	isCount := data.Flags().Bool("count", false, "print only the number of keys; it is not a snapshot")
	return data.setAction(2, func(ctx context.Context, store *client.Client, arguments [][]byte) error {
		span, err := parseSpan(arguments, *isPrefix)
		if err != nil {
			return err
		}
		var options []client.ScanOption
		if *limit > 0 {
			options = append(options, client.WithLimit(int(*limit)))
		}
		if *keysOnly || *isCount {
			options = append(options, client.KeysOnly())
		}
		entries := store.Scan(ctx, string(span.Start), string(span.End), options...)
		if *isCount {
			return data.printCount(entries)
		}
		return data.printEntries(entries, *keysOnly)
	})
}

// parseSpan returns the span of the arguments START and END, which may be omitted.
func parseSpan(arguments [][]byte, isPrefix bool) (keyspace.Span, error) {
	if isPrefix && len(arguments) != 1 {
		return keyspace.Span{}, errors.New("--prefix takes START and no END")
	}
	arguments = append(arguments, nil, nil)
	if isPrefix {
		return keyspace.PrefixSpan(arguments[0]), nil
	}
	return keyspace.Span{Start: arguments[0], End: arguments[1]}, nil
}

func countEntries(entries iter.Seq2[client.Entry, error]) (count int, err error) {
	for _, err := range entries {
		if err != nil {
			return 0, fmt.Errorf("scan: %w", err)
		}
		count++
	}
	return count, nil
}

func (d *dataCommand) printCount(entries iter.Seq2[client.Entry, error]) error {
	count, err := countEntries(entries)
	if err != nil {
		return err
	}
	return printResult(d.Command, map[string]int{"count": count}, func(output io.Writer) { fmt.Fprintln(output, count) })
}

// printEntries streams entries, so that its memory does not depend on their number.
func (d *dataCommand) printEntries(entries iter.Seq2[client.Entry, error], keysOnly bool) error {
	output := bufio.NewWriterSize(d.OutOrStdout(), scanBufferSize)
	useJSON := isJSON(d.Command)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	const opening = "{\"records\": [\n  "
	separator := opening
	for entry, err := range entries {
		switch {
		case err != nil:
		case useJSON:
			document := newRecordDocument([]byte(entry.Key), entry.Revision, entry.ExpiresAt)
			if !keysOnly {
				document.setValue(entry.Value)
			}
			fmt.Fprint(output, separator)
			separator = ", "
			err = encoder.Encode(document)
		default:
			line := d.appendBytes(output.AvailableBuffer(), []byte(entry.Key))
			if !keysOnly {
				line = d.appendBytes(append(line, '\t'), entry.Value)
			}
			_, err = output.Write(append(line, '\n'))
		}
		if err != nil {
			return errors.Join(fmt.Errorf("scan: %w", err), output.Flush())
		}
	}
	if useJSON && separator == opening {
		fmt.Fprintln(output, `{"records": []}`)
	} else if useJSON {
		fmt.Fprintln(output, "]}")
	}
	return output.Flush()
}
