package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/client"
)

// batchDocument is the JSON form of a batch, a snapshot or an update of a mirror.
type batchDocument struct {
	IsSnapshot bool            `json:"snapshot,omitempty"`
	Events     []eventDocument `json:"events"`
	Cursor     client.Cursor   `json:"cursor,omitempty"`
}

type eventDocument struct {
	Kind string `json:"kind"`
	recordDocument
	// Stamp is a string, because it may exceed the integers of a double.
	Stamp uint64 `json:"stamp,omitempty,string"`
}

func newWatchCommand() *cobra.Command {
	data := newDataCommand(&cobra.Command{
		Use: "watch PREFIX", Short: "Print the writes of the keys that begin with PREFIX, which must be in a feed",
		Args: cobra.ExactArgs(1),
		Long: "Print the writes in order until interrupted. Each batch has whole transactions, and ends with the cursor " +
			"that resumes after it. With --json, each batch is one line.",
		Example: "  hollowbrook watch seat/ --snapshot\n  hollowbrook watch order/ --json --cursor \"$(cat cursor)\"",
	})
	cursor := data.Flags().String("cursor", "", "begin after `CURSOR` (default: the present)")
	hasSnapshot := data.Flags().Bool("snapshot", false, "begin with the current keys")
	isMirror := data.Flags().Bool("mirror", false,
		"print the current keys, and then the latest state of each changed or expired key every 100 ms")
	data.MarkFlagsMutuallyExclusive("cursor", "snapshot", "mirror")
	return data.setAction(1, func(ctx context.Context, store *client.Client, arguments [][]byte) error {
		span := client.Prefix(string(arguments[0]))
		printer := data.newBatchPrinter()
		start := client.Cursor(*cursor)
		var err error
		if *hasSnapshot {
			start, err = printer.printSnapshot(ctx, store, span)
		}
		switch {
		case err != nil:
		case *isMirror:
			err = printer.printMirror(ctx, store, span)
		default:
			err = printer.printWatch(ctx, store, span, start)
		}
		if errors.Is(ctx.Err(), context.Canceled) {
			return nil
		}
		return fmt.Errorf("watch: %w", err)
	})
}

func newSnapshotCommand() *cobra.Command {
	data := newDataCommand(&cobra.Command{
		Use: "snapshot PREFIX", Short: "List the keys that begin with PREFIX at one instant; they must be in a feed",
		Args: cobra.ExactArgs(1), Example: "  hollowbrook snapshot order/ --json",
	})
	return data.setAction(1, func(ctx context.Context, store *client.Client, arguments [][]byte) error {
		if _, err := data.newBatchPrinter().printSnapshot(ctx, store, client.Prefix(string(arguments[0]))); err != nil {
			return fmt.Errorf("snapshot: %w", err)
		}
		return nil
	})
}

// batchPrinter flushes its output after each batch.
type batchPrinter struct {
	command *dataCommand
	output  *bufio.Writer
}

func (d *dataCommand) newBatchPrinter() batchPrinter {
	return batchPrinter{command: d, output: bufio.NewWriterSize(d.OutOrStdout(), scanBufferSize)}
}

func (p batchPrinter) printSnapshot(
	ctx context.Context, store *client.Client, span client.Span,
) (client.Cursor, error) {
	snapshot, err := store.Snapshot(ctx, span)
	if err != nil {
		return "", err
	}
	events := make([]client.Event, len(snapshot.Entries))
	for index, entry := range snapshot.Entries {
		events[index] = client.Event{Kind: client.EventPut, Entry: entry}
	}
	return snapshot.Cursor, p.printBatch(true, events, snapshot.Cursor)
}

func (p batchPrinter) printWatch(
	ctx context.Context, store *client.Client, span client.Span, cursor client.Cursor,
) (err error) {
	var batch client.Batch
	for batch, err = range store.Watch(ctx, span, cursor) {
		if err == nil {
			err = p.printBatch(false, batch.Events, batch.Cursor)
		}
		if err != nil {
			break
		}
	}
	return err
}

func (p batchPrinter) printMirror(ctx context.Context, store *client.Client, span client.Span) (err error) {
	var update client.MirrorUpdate
	for update, err = range store.Mirror(ctx, span) {
		if err == nil {
			err = p.printBatch(update.IsSnapshot, update.Events, "")
		}
		if err != nil {
			break
		}
	}
	return err
}

func (p batchPrinter) printBatch(isSnapshot bool, events []client.Event, cursor client.Cursor) error {
	if isJSON(p.command.Command) {
		encoder := json.NewEncoder(p.output)
		encoder.SetEscapeHTML(false)
		return errors.Join(encoder.Encode(newBatchDocument(isSnapshot, events, cursor)), p.output.Flush())
	}
	if isSnapshot {
		fmt.Fprintln(p.output, "snapshot")
	}
	for _, event := range events {
		line := append(append(p.output.AvailableBuffer(), event.Kind.String()...), '\t')
		line = p.command.appendBytes(line, []byte(event.Key))
		if event.Kind == client.EventPut {
			line = p.command.appendBytes(append(line, '\t'), event.Value)
		}
		_, _ = p.output.Write(append(line, '\n')) // Flush returns the error.
	}
	if cursor != "" {
		fmt.Fprintf(p.output, "cursor\t%s\n", cursor)
	}
	return p.output.Flush()
}

func newBatchDocument(isSnapshot bool, events []client.Event, cursor client.Cursor) batchDocument {
	document := batchDocument{IsSnapshot: isSnapshot, Events: make([]eventDocument, len(events)), Cursor: cursor}
	for index, event := range events {
		record := newRecordDocument([]byte(event.Key), event.Revision, event.ExpiresAt)
		if event.Kind == client.EventPut {
			record.setValue(event.Value)
		}
		document.Events[index] = eventDocument{Kind: event.Kind.String(), recordDocument: record, Stamp: event.Stamp}
	}
	return document
}
