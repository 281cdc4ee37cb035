package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

type commandStep struct {
	commandLine, input string
	// expectedOutput and expectedError are regular expressions.
	expectedOutput, expectedError string
}

func TestDataCommands(t *testing.T) {
	suite.RequireFull(t)
	runDataCommands(t, clustertest.Start(t, localcluster.Options{}), []commandStep{
		{"get a", "", "", `get "a": key not found`},
		{"get a --json", "", `.*"status": "not_found".*`, "key not found"},
		{"get", "", "", "received 0; usage: hollowbrook get KEY"},
		{"increment", "", "", `usage: hollowbrook increment KEY \[DELTA\]`},
		{"put a one --if-absent --ttl 1h", "", `stored at revision \d+\n`, ""},
		{"put a two --if-absent", "", "", `condition failed; the key has revision \d+ and value "one"`},
		{"put a two --if-value one --keep-ttl", "", "stored.*", ""},
		{"get a --json", "", `.*"key_hex": "61".*"value": "two".*"expires_at".*`, ""},
		{"put a x --ttl 0s", "", "", "ttl 0s is not positive"},
		{"put a", "", "", "either VALUE or --stdin"},
		{"put 62ff --hex --stdin", "\x1b\n", "stored.*", ""},
		{`get b\xff --escaped`, "", `\\x1b\\n\n`, ""},
		{`get b\xff --escaped --raw`, "", "\x1b\n", ""},
		{"put a --stdin", strings.Repeat("v", 1<<20+1), "", "exceeds the value limit"},
		{"put d -5 --if-absent", "", "stored.*", ""},
		{"increment d -1", "", "-6\n", ""},
		{"put d 1 --if-absent --if-present", "", "", "none of the others can be"},
		{"put d 1 2", "", "", "received 3; usage: hollowbrook put KEY VALUE"},
		{"get d --timeout -1s", "", "", "--timeout -1s must not be negative"},
		{"increment c", "", "1\n", ""},
		{"increment c -3 --min -2 --idempotency-key x", "", "-2\n", ""},
		{"increment c -3 --min -2 --idempotency-key x --json", "", `.*"counter": -2.*`, ""},
		{"increment c -4 --min -2 --idempotency-key x --json", "", `.*"idempotency_mismatch".*`, "with other arguments"},
		{"delete c --idempotency-key x", "", "", "not applied: the idempotency key was used with other arguments"},
		{"increment c --idempotency-key y --first-attempt 2020-01-01T00:00:00Z", "", "", "older than the retention"},
		{"increment c --idempotency-key y --first-attempt yesterday", "", "", `"yesterday" is not a time`},
		{"increment c --first-attempt 2020-01-01T00:00:00Z", "", "", "needs --idempotency-key"},
		{"increment c -1 --min -2", "", "", "would cross a bound; the counter is -2"},
		{"increment c 1.5", "", "", "not a decimal int64"},
		{"increment c --unknown", "", "", "unknown flag"},
		{"increment --help", "", "Add DELTA.*", ""},
		{"increment a", "", "", "not a decimal int64"},
		{"scan a c", "", "a\ttwo\n" + `b\\xff\t\\x1b\\n\n`, ""},
		{"scan b --keys-only --limit 1 --hex", "", "", "odd length"},
		{"scan b --prefix --keys-only", "", `b\\xff\n`, ""},
		{"scan --limit 2 --json", "", `.*"key":"a".*"key_hex":"62ff"[^{]*`, ""},
		{"scan x y --json", "", `{"records": \[\]}\n`, ""},
		{"put p/1 x", "", "stored.*", ""},
		{"put p/2 x", "", "stored.*", ""},
		{"put p0 x", "", "stored.*", ""},
		{"scan p/ --prefix --count", "", "2\n", ""},
		{"delete p/ --prefix --if-present", "", "", "takes no condition"},
		{"delete p/1 --dry-run", "", "", "needs --prefix"},
		{"delete p/ --prefix --dry-run", "", "would delete 2 keys\n", ""},
		{"delete p/ --prefix", "", "deleted 2 keys\n", ""},
		{"scan p --prefix --keys-only", "", "p0\n", ""},
		{"delete a --if-value one", "", "", "condition failed"},
		{"delete a", "", "deleted\n", ""},
		{"delete a", "", "the key was absent\n", ""},
	})
}

func runDataCommands(t *testing.T, cluster *localcluster.Cluster, steps []commandStep) {
	for _, step := range steps {
		var output strings.Builder
		root := newRootCommand()
		root.SetArgs(append(strings.Fields(step.commandLine), "--dir", cluster.Directory()))
		root.SetIn(strings.NewReader(step.input))
		root.SetOut(&output)
		if err := root.ExecuteContext(t.Context()); step.expectedError == "" {
			require.NoError(t, err, step.commandLine)
		} else {
			require.Error(t, err, step.commandLine)
			require.Regexp(t, step.expectedError, err.Error())
		}
		require.Regexp(t, "(?s)^"+step.expectedOutput+"$", output.String(), step.commandLine)
		require.True(t, !strings.Contains(step.commandLine, "--json") || json.Valid([]byte(output.String())),
			step.commandLine)
	}
}

func TestPrefixWithAnAsteriskCausesAWarning(t *testing.T) {
	for prefix, isWarningExpected := range map[string]bool{"seat/*": true, "user:*:cart": true, "seat/": false} {
		var stdout, stderr strings.Builder
		root := newRootCommand()
		root.SetOut(&stdout)
		root.SetErr(&stderr)
		warnOfLiteralAsterisk(root, prefix)
		require.Equal(t, isWarningExpected, strings.Contains(stderr.String(), "no glob pattern"), prefix)
		require.Empty(t, stdout.String())
	}
}

func TestKeyOrValueThatLooksLikeTheHelpFlagFails(t *testing.T) {
	for commandLine, expectedCode := range map[string]int{
		"put a -h": 1, "put -hello a": 1, "delete -h --if-present": 1, "split -h --to-group 2": 1,
		"put -h": 0, "delete --help": 0, "help put": 0, "status --json -h": 0,
	} {
		var output strings.Builder
		require.Equal(t, expectedCode, Run(strings.Fields(commandLine), &output, &output), commandLine)
		require.Contains(t, output.String(), "Usage:", commandLine)
	}
}
