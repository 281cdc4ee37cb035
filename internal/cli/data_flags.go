package cli

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hollowbrook/hollowbrook/client"
)

func (d *dataCommand) addConditionFlags() {
	d.Flags().Bool("if-absent", false, "apply only if the key does not exist")
	d.Flags().Bool("if-present", false, "apply only if the key exists")
	d.Flags().Uint64("if-revision", 0, "apply only if the key has revision `N`")
	d.Flags().String("if-value", "", "apply only if the key has `VALUE`")
	d.MarkFlagsMutuallyExclusive("if-absent", "if-present", "if-revision", "if-value")
}

// setWriteAction is like setAction, and also passes the options that the flags select.
func (d *dataCommand) setWriteAction(
	byteArgumentCount int, action func(context.Context, *client.Client, [][]byte, []client.Option) error,
) *cobra.Command {
	d.Flags().String("idempotency-key", "", "a repeat with the same `TEXT` returns the first result and changes nothing")
	d.Flags().String("first-attempt", "",
		"when the first write with --idempotency-key began, as an RFC 3339 `TIME`; a repeat after the retention then fails")
	return d.setAction(byteArgumentCount, func(ctx context.Context, store *client.Client, arguments [][]byte) error {
		options, err := d.getWriteOptions()
		if err != nil {
			return err
		}
		return action(ctx, store, arguments, options)
	})
}

func (d *dataCommand) getWriteOptions() ([]client.Option, error) {
	// A flag that the command lacks reads as zero, and is never among the changed ones.
	flags := d.Flags()
	revision, _ := flags.GetUint64("if-revision")
	valueText, _ := flags.GetString("if-value")
	ttl, _ := flags.GetDuration("ttl")
	initialTTL, _ := flags.GetDuration("initial-ttl")
	lowerBound, _ := flags.GetInt64("min")
	upperBound, _ := flags.GetInt64("max")
	idempotencyKey, _ := flags.GetString("idempotency-key")
	values, err := d.parseArguments(valueText)
	if err != nil {
		return nil, err
	}
	firstAttemptText, _ := flags.GetString("first-attempt")
	firstAttempt, err := time.Parse(time.RFC3339, firstAttemptText)
	if flags.Changed("first-attempt") && err != nil {
		return nil, fmt.Errorf("--first-attempt %.64q is not a time such as 2030-05-01T09:30:00Z", firstAttemptText)
	}
	if flags.Changed("first-attempt") && !flags.Changed("idempotency-key") {
		return nil, errors.New("--first-attempt needs --idempotency-key")
	}
	optionsByFlag := map[string]client.Option{
		"if-absent": client.IfAbsent(), "if-present": client.IfPresent(),
		"if-revision": client.IfRevision(revision), "if-value": client.IfValue(values[0]),
		"ttl": client.WithTTL(ttl), "initial-ttl": client.WithInitialTTL(initialTTL), "keep-ttl": client.KeepTTL(),
		"min": client.WithLowerBound(lowerBound), "max": client.WithUpperBound(upperBound),
		"idempotency-key": client.WithIdempotencyKey(idempotencyKey), "first-attempt": client.WithFirstAttempt(firstAttempt),
	}
	var options []client.Option
	flags.Visit(func(flag *pflag.Flag) {
		isDisabled := flag.Value.Type() == "bool" && flag.Value.String() == "false"
		if option, found := optionsByFlag[flag.Name]; found && !isDisabled {
			options = append(options, option)
		}
	})
	return options, nil
}

// acceptNegativeNumbers makes command parse its own flags, because cobra takes an argument such as -5 for one.
func acceptNegativeNumbers(command *cobra.Command) *cobra.Command {
	validate := command.Args
	run := command.RunE
	command.Args = nil
	command.DisableFlagParsing = true
	command.RunE = func(command *cobra.Command, arguments []string) error {
		arguments, err := parseWithNegativeNumbers(command, arguments)
		if help, _ := command.Flags().GetBool("help"); help {
			return command.Help()
		}
		command.DisableFlagParsing = false // Otherwise ValidateFlagGroups checks nothing.
		err = errors.Join(err, command.ValidateFlagGroups())
		if err != nil {
			return err
		}
		if err := validate(command, arguments); err != nil {
			return addUsage(command, err)
		}
		return run(command, arguments)
	}
	return command
}

var negativeNumber = regexp.MustCompile(`^-[0-9]+$`)

// parseWithNegativeNumbers parses the flags in arguments and returns the positional arguments,
// among which it counts negative numbers that are not a flag's value.
func parseWithNegativeNumbers(command *cobra.Command, arguments []string) ([]string, error) {
	const marker = "\x00" // No argument of a process contains it.
	flags := command.Flags()
	flags.AddFlagSet(command.InheritedFlags())
	var marked []string
	for index, argument := range arguments {
		isFlagValue := false
		if index > 0 && strings.HasPrefix(arguments[index-1], "--") {
			previous := flags.Lookup(arguments[index-1][2:])
			isFlagValue = previous != nil && previous.NoOptDefVal == ""
		}
		if negativeNumber.MatchString(argument) && !isFlagValue {
			argument = marker + argument
		}
		marked = append(marked, argument)
	}
	if err := flags.Parse(marked); err != nil {
		return nil, command.FlagErrorFunc()(command, err)
	}
	var positional []string
	for _, argument := range flags.Args() {
		positional = append(positional, strings.TrimPrefix(argument, marker))
	}
	return positional, nil
}
