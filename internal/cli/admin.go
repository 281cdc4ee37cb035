package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/admin"
	"github.com/hollowbrook/hollowbrook/internal/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/security"
	"github.com/hollowbrook/hollowbrook/internal/transport"
)

// maxCellLength is the length at which a table shortens a key. JSON output has the whole key.
const maxCellLength = 60

// adminCall is one run of a command that talks to the catalog.
type adminCall struct {
	command   *cobra.Command
	client    *admin.Client
	target    clusterTarget
	arguments []string
}

// setAdminAction completes command with the flags that name a cluster, and makes it run action.
func setAdminAction(command *cobra.Command, action func(context.Context, adminCall) error) *cobra.Command {
	flags := addTargetFlags(command)
	timeout := command.Flags().Duration("timeout", 0, "fail after this `duration`; a committed change continues (default: wait while the catalog answers)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		target, err := flags.resolveTarget()
		if err != nil {
			return err
		}
		client, err := target.newAdminClient(command)
		if err != nil {
			return err
		}
		defer client.Close()
		ctx := command.Context()
		if *timeout != 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, *timeout, fmt.Errorf("--timeout %s has elapsed", *timeout))
			defer cancel()
		}
		return action(ctx, adminCall{command, client, target, arguments})
	}
	return command
}

// newAdminClient returns a client that prints its progress. The caller closes it.
func (t clusterTarget) newAdminClient(command *cobra.Command) (*admin.Client, error) {
	credentials, err := security.Load(t.credentialsFile)
	if err != nil {
		return nil, err
	}
	return admin.New(admin.Config{
		Endpoints: t.endpoints, Network: credentials.NewNetwork(transport.RoleAdmin),
		Progress: func(line string) { printProgress(command, "%s", line) },
	}), nil
}

// printLine prints document under --json, and otherwise one line of text.
func (c adminCall) printLine(document any, format string, arguments ...any) error {
	return printResult(c.command, document, func(output io.Writer) { fmt.Fprintf(output, format+"\n", arguments...) })
}

// printRow prints cells as one row of a table. An empty cell becomes a dash.
func printRow(output io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = cmp.Or(fmt.Sprint(cell), "-")
	}
	fmt.Fprintln(output, strings.Join(texts, "\t"))
}

// formatHexKey returns a key of a document as a table cell, or ifEmpty.
func (f *keyFlags) formatHexKey(keyHex, ifEmpty string) string {
	key, _ := hex.DecodeString(keyHex)
	text := []rune(f.formatBytes(key))
	if len(text) > maxCellLength {
		return string(text[:maxCellLength/2]) + "…" + string(text[len(text)-maxCellLength/2:])
	}
	return cmp.Or(string(text), ifEmpty)
}

// formatBounds returns the START and END cells of span.
func (f *keyFlags) formatBounds(span admin.Span) string {
	return f.formatHexKey(span.StartHex, "-inf") + "\t" + f.formatHexKey(span.EndHex, "+inf")
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.Local().Format("2006-01-02 15:04:05.000")
}

func formatPercent(ratio float64) string { return fmt.Sprintf("%.0f%%", 100*ratio) }

// parseInstant reads an RFC 3339 time, or a duration that is added to now, multiplied by sign. An
// empty text gives the zero time.
func parseInstant(flagName, text string, sign time.Duration) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if duration, err := time.ParseDuration(text); err == nil {
		return time.Now().Add(sign * duration), nil
	}
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return instant, fmt.Errorf("--%s %q is neither a duration such as 90m nor a time such as 2030-06-01T18:00:00Z", flagName, text)
	}
	return instant, nil
}

// parseGroup reads a storage group's ID, or "catalog".
func parseGroup(text string) (keyspace.GroupID, error) {
	if text == "catalog" {
		return keyspace.CatalogGroup, nil
	}
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("%q is not a group; storage groups are numbered from 1", text)
	}
	return keyspace.GroupID(id), nil
}
