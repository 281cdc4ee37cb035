package cli

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// decimalNumber captures the sign, and the number without its leading zeros.
var decimalNumber = regexp.MustCompile(`^(?:\+|(-))?(?:0_?)*([0-9][0-9_]*(?:\.[0-9]*)?(?:[eE][-+]?[0-9]+)?|\.[0-9]+)$`)

// decimalValue is a numeric flag that accepts only decimal numbers. pflag alone reads 010 as octal 8,
// and accepts NaN and Inf.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	match := decimalNumber.FindStringSubmatch(text)
	if match == nil {
		return errors.New("expected a decimal number")
	}
	return v.Value.Set(match[1] + strings.ReplaceAll(match[2], "_", ""))
}

var numericFlagType = regexp.MustCompile(`^(u?int|float)[0-9]*$`)

// requireDecimalFlags makes every numeric flag of command and of its subcommands a [decimalValue].
func requireDecimalFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if numericFlagType.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		requireDecimalFlags(subcommand)
	}
}
