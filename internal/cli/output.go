package cli

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// isJSON reports whether --json is set.
func isJSON(command *cobra.Command) bool {
	enabled, _ := command.Flags().GetBool("json")
	return enabled
}

// printResult prints document under --json. Otherwise it calls printText with a writer that aligns
// tab-separated columns.
func printResult(command *cobra.Command, document any, printText func(output io.Writer)) error {
	if isJSON(command) {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(document)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// printProgress prints one line on stderr.
func printProgress(command *cobra.Command, format string, arguments ...any) {
	fmt.Fprintf(command.ErrOrStderr(), format+"\n", arguments...)
}

// warnOfLiteralAsterisk prints a warning on stderr if prefix looks like a glob pattern.
func warnOfLiteralAsterisk(command *cobra.Command, prefix string) {
	if strings.Contains(prefix, "*") {
		printProgress(command, "warning: the prefix %q is no glob pattern; its * matches only that character", prefix)
	}
}

func newLinePrinter(command *cobra.Command) func(string) {
	return func(line string) { printProgress(command, "%s", line) }
}

// keyFlags select the notation of the keys and values on a command line.
type keyFlags struct{ hex, escaped bool }

func addKeyFlags(command *cobra.Command) *keyFlags {
	flags := &keyFlags{}
	command.Flags().BoolVar(&flags.hex, "hex", false, "keys and values are hexadecimal, in arguments and in text output")
	command.Flags().BoolVar(&flags.escaped, "escaped", false,
		`arguments contain escapes such as \x00, as text output does`)
	command.MarkFlagsMutuallyExclusive("hex", "escaped")
	return flags
}

// parseArguments decodes arguments. Without a flag, each stands for its own bytes.
func (f *keyFlags) parseArguments(arguments ...string) (decoded [][]byte, err error) {
	for _, argument := range arguments {
		value := []byte(argument)
		if f.hex {
			value, err = hex.DecodeString(argument)
		} else if f.escaped {
			value, err = keyspace.ParseKey(argument)
		}
		if err != nil {
			return nil, fmt.Errorf("argument %q: %w", argument, err)
		}
		decoded = append(decoded, value)
	}
	return decoded, nil
}

// formatBytes returns a key or value as text that is safe for a terminal.
func (f *keyFlags) formatBytes(value []byte) string { return string(f.appendBytes(nil, value)) }

func (f *keyFlags) appendBytes(text, value []byte) []byte {
	if f.hex {
		return hex.AppendEncode(text, value)
	}
	return keyspace.AppendFormattedKey(text, value)
}
