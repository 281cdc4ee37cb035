package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// maxSampleCount bounds the keys that prepare holds in memory.
const maxSampleCount = 8192

// keySource holds the flags that say what the keys of a prepared range look like.
type keySource struct {
	pattern, like string
	count         int64
}

func newPrepareCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "prepare START [END]", Short: "Spread a key range over groups ahead of a sale, and pin it",
		Long: `Spread the keys from START up to END over the groups with the least load and the fewest prepared
ranges, and keep the pieces from merging.

Each piece gets an equal share of the stored keys. For keys that do not exist yet, give their --pattern,
or an earlier range that they will be --like, or bounds that look like the first and the last key.`,
		Example: `  hollowbrook prepare event/42/ --prefix --groups 6 --until 2030-06-01T20:00:00Z
  hollowbrook prepare event/43/ --prefix --groups 6 --until 3h --pattern 'event/43/seat/{i:06}' --count 50000
  hollowbrook prepare event/43/ --prefix --groups 6 --until 3h --like event/42/`,
		Args: cobra.RangeArgs(1, 2),
	}
	source := &keySource{}
	flags := command.Flags()
	isPrefix := flags.Bool("prefix", false, "spread the keys that begin with START")
	groupCount := flags.Int("groups", 0, "the number of groups, and of pieces (required)")
	until := flags.String("until", "", "the end of the pin: a `time` (RFC 3339) or a duration such as 3h (required)")
	flags.StringVar(&source.pattern, "pattern", "",
		"the future keys, as a `template` with {i:W}, a number padded to W digits, or {u}, a UUID")
	flags.Int64Var(&source.count, "count", 0, "the number of keys of --pattern, if it has {i:W}; they count from 0")
	flags.StringVar(&source.like, "like", "", "the future keys are those with this `prefix`, with START in its place")
	command.MarkFlagsMutuallyExclusive("pattern", "like")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("groups"), command.MarkFlagRequired("until")))
	return setChangeAction(command, func(ctx context.Context, call adminCall, keys [][]byte) (documents.Change, error) {
		if *isPrefix != (len(keys) == 1) {
			return documents.Change{}, errors.New("pass either START and END, or START and --prefix")
		}
		span := keyspace.PrefixSpan(keys[0])
		if !*isPrefix {
			span.End = keys[1]
		}
		pinnedUntil, err := parseInstant("until", *until, 1)
		if err != nil {
			return documents.Change{}, err
		}
		if !pinnedUntil.After(time.Now()) {
			return documents.Change{}, fmt.Errorf("--until %q is not in the future", *until)
		}
		samples, err := source.listKeys(ctx, call, span)
		if err != nil {
			return documents.Change{}, err
		}
		change, err := call.client.Prepare(ctx,
			admin.Preparation{Span: span, GroupCount: *groupCount, Until: pinnedUntil, SampleKeys: samples})
		if errors.Is(err, admin.ErrUnknownKeys) {
			err = fmt.Errorf("%w; describe them with --pattern or --like", err)
		}
		return change, err
	})
}

// listKeys returns evenly spaced keys among those that span will hold.
func (s *keySource) listKeys(ctx context.Context, call adminCall, span keyspace.Span) (keys [][]byte, err error) {
	switch {
	case s.pattern != "":
		keys, err = scenario.SampleTemplate(s.pattern, s.count, maxSampleCount)
		if err != nil {
			return nil, fmt.Errorf("--pattern %q with --count %d: %w", s.pattern, s.count, err)
		}
	case s.count != 0:
		return nil, errors.New("--count needs --pattern")
	case s.like != "":
		keys, err = sampleStoredKeys(ctx, call, keyspace.PrefixSpan([]byte(s.like)))
		if err == nil && len(keys) == 0 {
			err = fmt.Errorf("--like %q: no key has this prefix", s.like)
		}
		for index, key := range keys {
			keys[index] = slices.Concat(span.Start, bytes.TrimPrefix(key, []byte(s.like)))
		}
	default:
		return sampleStoredKeys(ctx, call, span)
	}
	if index := slices.IndexFunc(keys, func(key []byte) bool { return !span.Contains(key) }); index >= 0 {
		return nil, fmt.Errorf("the expected key %q is outside %s", keys[index], span)
	}
	return keys, err
}

// sampleStoredKeys returns evenly spaced keys of span.
func sampleStoredKeys(ctx context.Context, call adminCall, span keyspace.Span) (samples [][]byte, err error) {
	reader, err := call.target.newDataClient(10 * time.Second)
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	keyCount := 0
	stride := 1
	for entry, err := range reader.Scan(ctx, string(span.Start), string(span.End), client.KeysOnly()) {
		if err != nil {
			return nil, fmt.Errorf("read the keys of %s: %w", span, err)
		}
		if keyCount%stride == 0 {
			samples = append(samples, []byte(entry.Key))
		}
		if len(samples) == maxSampleCount {
			for index := range maxSampleCount / 2 {
				samples[index] = samples[2*index]
			}
			samples = samples[:maxSampleCount/2]
			stride = 2 * stride
		}
		keyCount++
		if keyCount%1_000_000 == 0 {
			printProgress(call.command, "read %d keys to select the cuts", keyCount)
		}
	}
	return samples, nil
}
