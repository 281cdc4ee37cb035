package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
)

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
	timeout := command.Flags().Duration("timeout", 0,
		"fail after this `duration`; a committed change continues (default: wait while the catalog answers)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		target, err := flags.resolveTarget()
		if err != nil {
			return err
		}
		network, err := target.newAdminNetwork()
		if err != nil {
			return err
		}
		client := admin.New(admin.Config{Endpoints: target.endpoints, Network: network, Progress: newLinePrinter(command)})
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

// printLine prints document under --json, and otherwise one line of text.
func (c adminCall) printLine(document any, format string, arguments ...any) error {
	return printResult(c.command, document, func(output io.Writer) { fmt.Fprintf(output, format+"\n", arguments...) })
}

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
		return instant, fmt.Errorf("--%s %q is neither a duration such as 90m nor a time such as 2030-06-01T18:00:00Z",
			flagName, text)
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
