// Package cli is the command line of the hollowbrook binary, one file per command family.
//
// Results go to stdout, and logs and progress to stderr. With --json a command prints exactly one
// JSON document. The command's context ends at the first SIGINT, SIGTERM or SIGHUP, or when its output closes.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/process/logoutput"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	exitCodeInterrupted  = 130
	exitCodeOutputClosed = 141
	// logFlushTimeout bounds how long a blocked log delays the exit of a process.
	logFlushTimeout = time.Second
)

// Run executes the command line arguments and returns the exit code.
func Run(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := handleSignals()
	defer stop()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(commandOutput{stdout, cancel})
	root.SetErr(commandOutput{stderr, cancel})
	command, err := root.ExecuteContextC(ctx)
	stderr = command.ErrOrStderr()
	if log, isLog := stderr.(*logoutput.Writer); isLog {
		defer log.Flush(logFlushTimeout)
	}
	if err == nil {
		err = refuseAmbiguousHelp(command, arguments)
	}
	isCancelled := ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, context.Cause(ctx)))
	switch {
	case errors.Is(context.Cause(ctx), errOutputClosed) && (err == nil || isCancelled || errors.Is(err, syscall.EPIPE)):
		return exitCodeOutputClosed
	case err == nil:
		return 0
	case isCancelled:
		fmt.Fprintln(stderr, "hollowbrook: interrupted")
		return exitCodeInterrupted
	}
	fmt.Fprintln(stderr, "hollowbrook:", err)
	return 1
}

// refuseAmbiguousHelp fails a command that takes keys if it has printed its help instead of using other
// arguments, because a script would take exit status 0 for the success of a write of the key or value -h.
func refuseAmbiguousHelp(command *cobra.Command, arguments []string) error {
	isHelp, _ := command.Flags().GetBool("help")
	takesKeys := command.Flags().Lookup("escaped") != nil
	argumentCount := len(arguments) - strings.Count(command.CommandPath(), " ")
	if !isHelp || !takesKeys || argumentCount <= 1 {
		return nil
	}
	return errors.New(`printed the help and changed nothing; put "--" before a key or value that begins with "-"`)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "hollowbrook",
		Short: "A replicated key-value store that spreads hot key ranges within a second",
		Example: `  hollowbrook demo
  hollowbrook cluster start --dir /tmp/cluster
  hollowbrook put greeting hello --dir /tmp/cluster`,
		Version: version.Number, SilenceUsage: true, SilenceErrors: true,
	}
	root.PersistentFlags().Bool("json", false, "print the result as one JSON document")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see \"%s --help\"", err, command.CommandPath())
	})
	addCommandGroup(root, "Getting started",
		newDemoCommand(),
		newClusterCommand(),
	)

	addCommandGroup(root, "Data", newDataCommands()...)

	addCommandGroup(root, "Routes and scheduling", newRouteCommands()...)

	addCommandGroup(root, "Workloads",
		newWorkloadCommand(),
		newSimulateCommand(),
	)

	addCommandGroup(root, "Processes",
		newGatewayCommand(),
		newCatalogCommand(),
		addNodeSubcommands(newNodeCommand()),
	)

	addCommandGroup(root, "Operations",
		newCertCommand(),
		newUserCommand(),
		newInitCommand(),
		newGroupCommand(),
		newClockCommand(),
		newHostCommand(),
		newSettingsCommand(),
		newFeedCommand(),
		newBackupCommand(),
		newArchiveCommand(),
		newRestoreCommand(),
		newImportCommand(), newExportCommand(),
	)
	root.AddCommand(newVersionCommand())
	addUsageToArgumentErrors(root)
	requireDecimalFlags(root)
	return root
}

// addUsageToArgumentErrors makes command and its subcommands name their arguments when the count is wrong.
func addUsageToArgumentErrors(command *cobra.Command) {
	if validate := command.Args; validate != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			return addUsage(command, validate(command, arguments))
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
}

// addUsage appends the usage line of command to err, unless err is nil.
func addUsage(command *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; usage: %s", err, command.UseLine())
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParentCommand returns a command that only holds subcommands, and fails for an unknown one.
func newParentCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			document := map[string]any{
				"version": version.Number, "protocol_version": transport.ProtocolVersion, "go": runtime.Version(),
			}
			return printResult(command, document, func(output io.Writer) {
				fmt.Fprintf(output, "hollowbrook %s (protocol %d, %s)\n", version.Number, transport.ProtocolVersion,
					runtime.Version())
			})
		},
	}
}
