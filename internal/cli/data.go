package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// dataCommand is what the commands that read and write keys share.
type dataCommand struct {
	*cobra.Command
	*keyFlags
	target  *targetFlags
	timeout time.Duration
}

// recordDocument is the JSON form of a key and its state.
type recordDocument struct {
	Key    string `json:"key"`
	KeyHex string `json:"key_hex"`
	// Status is absent in the records of a scan.
	Status    string    `json:"status,omitempty"`
	Value     *string   `json:"value,omitempty"`
	ValueHex  *string   `json:"value_hex,omitempty"`
	Counter   *int64    `json:"counter,omitempty"`
	Revision  uint64    `json:"revision"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// ExpiresAtMs is the Unix time of an expiry after maxDocumentTime, which ExpiresAt then has.
	ExpiresAtMs int64 `json:"expires_at_ms,omitempty"`
}

// maxDocumentTime is the last time of RFC 3339.
var maxDocumentTime = time.Date(9999, time.December, 31, 23, 59, 59, 999_000_000, time.UTC)

func newRecordDocument(key []byte, revision uint64, expiresAt time.Time) recordDocument {
	document := recordDocument{
		Key: keyspace.FormatKey(key), KeyHex: hex.EncodeToString(key), Revision: revision, ExpiresAt: expiresAt.UTC(),
	}
	if expiresAt.After(maxDocumentTime) {
		document.ExpiresAt = maxDocumentTime
		document.ExpiresAtMs = expiresAt.UnixMilli()
	}
	return document
}

func (d *recordDocument) setValue(value []byte) {
	d.Value = new(keyspace.FormatKey(value))
	d.ValueHex = new(hex.EncodeToString(value))
}

func newDataCommands() []*cobra.Command {
	return []*cobra.Command{
		newGetCommand(), newPutCommand(), newDeleteCommand(), newIncrementCommand(), newScanCommand(),
		newTransactionCommand(), newWatchCommand(), newSnapshotCommand(),
	}
}

func newDataCommand(command *cobra.Command) *dataCommand {
	data := &dataCommand{Command: command, keyFlags: addKeyFlags(command), target: addTargetFlags(command)}
	command.Flags().DurationVar(&data.timeout, "timeout", client.DefaultTimeout, "how long to retry each request")
	return data
}

// setAction makes the command connect, decode its first byteArgumentCount arguments and run action.
func (d *dataCommand) setAction(
	byteArgumentCount int, action func(context.Context, *client.Client, [][]byte) error,
) *cobra.Command {
	d.RunE = func(command *cobra.Command, arguments []string) error {
		if d.timeout < 0 {
			return fmt.Errorf("--timeout %s must not be negative", d.timeout)
		}
		decoded, err := d.parseArguments(arguments[:min(byteArgumentCount, len(arguments))]...)
		if err != nil {
			return err
		}
		target, err := d.target.resolveTarget()
		if err != nil {
			return err
		}
		store, err := target.newDataClient(d.timeout)
		if err != nil {
			return err
		}
		return errors.Join(action(command.Context(), store, decoded), store.Close())
	}
	return d.Command
}

// getFailureStatus returns the status of the cluster's answer that err stands for, or "" if it is no answer.
func getFailureStatus(err error) string {
	for cause, status := range map[error]string{
		client.ErrNotFound: "not_found", client.ErrConditionFailed: "condition_failed",
		client.ErrOutOfBounds: "out_of_bounds", client.ErrOverflow: "overflow", client.ErrNotInteger: "not_integer",
		client.ErrIdempotencyMismatch: "idempotency_mismatch", client.ErrRetentionExceeded: "retention_exceeded",
		client.ErrResultTooLarge: "result_too_large",
	} {
		if errors.Is(err, cause) {
			return status
		}
	}
	return ""
}

// describeFailure adds to document what result says of the key after err, and returns the same as a clause.
func (d *dataCommand) describeFailure(document *recordDocument, result client.Result, err error, hasValue bool) string {
	switch {
	case errors.Is(err, client.ErrOutOfBounds), errors.Is(err, client.ErrOverflow):
		document.Counter = &result.Counter
		return fmt.Sprintf("; the counter is %d", result.Counter)
	case !errors.Is(err, client.ErrConditionFailed):
		return ""
	case !result.Found:
		return "; the key is absent"
	case !hasValue:
		return fmt.Sprintf("; the key has revision %d", result.Revision)
	}
	document.setValue(result.Value)
	return fmt.Sprintf(`; the key has revision %d and value "%.200s"`, result.Revision, d.formatBytes(result.Value))
}

// printOutcome prints the cluster's answer to an operation on key, and returns err with the key.
// text is the output of a successful operation without --json.
func (d *dataCommand) printOutcome(key []byte, result client.Result, err error, text string) error {
	document := newRecordDocument(key, result.Revision, result.ExpiresAt)
	document.Status = "ok"
	detail := d.describeFailure(&document, result, err, true)
	switch {
	case errors.Is(err, client.ErrNotFound):
		document.Status = "not_found"
		err = client.ErrNotFound
	case err != nil:
		document.Status = getFailureStatus(err)
	case d.Name() == "delete" && !result.Found:
		document.Status = "not_found"
	case d.Name() == "increment":
		document.Counter = &result.Counter
	case d.Name() == "get":
		document.setValue(result.Value)
	}
	if err == nil {
		return printResult(d.Command, document, func(output io.Writer) { fmt.Fprintln(output, text) })
	}
	err = fmt.Errorf(`%s "%.200s": %w%s`, d.Name(), d.formatBytes(key), err, detail)
	if document.Status != "" {
		err = errors.Join(err, printResult(d.Command, document, func(io.Writer) {}))
	}
	return err
}

func newGetCommand() *cobra.Command {
	data := newDataCommand(&cobra.Command{
		Use: "get KEY", Short: "Print the value of a key", Args: cobra.ExactArgs(1),
		Long: "Print the value of a key, with escapes for unprintable bytes. An absent key is an error.\n--json adds the " +
			"revision and the expiry.",
		Example: `  hollowbrook get greeting --dir /tmp/cluster
  hollowbrook get poster --raw > poster.png`,
	})
	raw := data.Flags().Bool("raw", false, "print the value's exact bytes, without escapes or a newline")
	return data.setAction(1, func(ctx context.Context, store *client.Client, arguments [][]byte) error {
		result, err := store.Get(ctx, string(arguments[0]))
		if err == nil && *raw && !isJSON(data.Command) {
			_, err = data.OutOrStdout().Write(result.Value)
			return err
		}
		return data.printOutcome(arguments[0], result, err, data.formatBytes(result.Value))
	})
}

func newPutCommand() *cobra.Command {
	data := newDataCommand(&cobra.Command{
		Use: "put KEY VALUE", Short: "Store a value", Args: cobra.RangeArgs(1, 2),
		Example: `  hollowbrook put greeting hello --dir /tmp/cluster
  hollowbrook put seat/A12 alice --if-absent --ttl 10m
  hollowbrook put poster --stdin < poster.png`,
	})
	data.addConditionFlags()
	data.Flags().Duration("ttl", 0, "make the key expire after this `duration`, such as 90s")
	data.Flags().Bool("keep-ttl", false, "keep the key's expiry instead of clearing it")
	data.MarkFlagsMutuallyExclusive("ttl", "keep-ttl")
	useStdin := data.Flags().Bool("stdin", false, "read the value from standard input, instead of VALUE")
	data.setWriteAction(2,
		func(ctx context.Context, store *client.Client, arguments [][]byte, options []client.Option) error {
			if *useStdin == (len(arguments) == 2) {
				return errors.New("put takes either VALUE or --stdin")
			}
			if *useStdin {
				value, err := io.ReadAll(io.LimitReader(data.InOrStdin(), client.MaxValueSize+1))
				if err != nil {
					return err
				}
				if len(value) > client.MaxValueSize {
					return fmt.Errorf("standard input exceeds the value limit of %d bytes", client.MaxValueSize)
				}
				arguments = append(arguments, value)
			}
			result, err := store.Put(ctx, string(arguments[0]), arguments[1], options...)
			return data.printOutcome(arguments[0], result, err, fmt.Sprintf("stored at revision %d", result.Revision))
		})
	return acceptNegativeNumbers(data.Command)
}

func newDeleteCommand() *cobra.Command {
	data := newDataCommand(&cobra.Command{
		Use: "delete KEY", Short: "Remove a key", Args: cobra.ExactArgs(1),
		Example: "  hollowbrook delete seat/A12 --if-value alice --dir /tmp/cluster",
	})
	data.addConditionFlags()
	isPrefix := data.Flags().Bool("prefix", false, "remove every key that begins with KEY, not atomically")
	isDryRun := data.Flags().Bool("dry-run", false, "with --prefix, only count the keys that it would remove")
	return data.setWriteAction(1,
		func(ctx context.Context, store *client.Client, arguments [][]byte, options []client.Option) error {
			if *isPrefix && len(options) > 0 {
				return errors.New("--prefix takes no condition and no idempotency key")
			}
			if *isPrefix {
				return data.deletePrefix(ctx, store, string(arguments[0]), *isDryRun)
			}
			if *isDryRun {
				return errors.New("--dry-run needs --prefix")
			}
			result, err := store.Delete(ctx, string(arguments[0]), options...)
			text := "the key was absent"
			if result.Found {
				text = "deleted"
			}
			return data.printOutcome(arguments[0], result, err, text)
		})
}

func newIncrementCommand() *cobra.Command {
	data := newDataCommand(&cobra.Command{
		Use: "increment KEY [DELTA]", Short: "Add DELTA (default 1) to a counter and print the sum",
		Args: cobra.RangeArgs(1, 2),
		Example: `  hollowbrook increment visits --dir /tmp/cluster
  hollowbrook increment stock -2 --min 0`,
	})
	data.Flags().Int64("min", 0, "fail if the sum would be less than `N`")
	data.Flags().Int64("max", 0, "fail if the sum would be greater than `N`")
	data.Flags().Duration("ttl", 0, "make the key expire after this `duration`, such as 90s")
	data.Flags().Duration("initial-ttl", 0, "like --ttl, but only if the key has no expiry yet (a `duration`)")
	data.MarkFlagsMutuallyExclusive("ttl", "initial-ttl")
	delta := int64(1)
	data.setWriteAction(1,
		func(ctx context.Context, store *client.Client, arguments [][]byte, options []client.Option) error {
			result, err := store.Increment(ctx, string(arguments[0]), delta, options...)
			return data.printOutcome(arguments[0], result, err, strconv.FormatInt(result.Counter, 10))
		})
	run := data.RunE
	data.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if len(arguments) == 2 {
			delta, err = strconv.ParseInt(arguments[1], 10, 64)
			if err != nil {
				return fmt.Errorf("DELTA %q is not a decimal int64", arguments[1])
			}
		}
		return run(command, arguments)
	}
	return acceptNegativeNumbers(data.Command)
}
