package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func parseSettings(t *testing.T, file string, arguments ...string) (*replicaFlags, error) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(file), 0o600))
	command := &cobra.Command{}
	flags := addReplicaFlags(command, "127.0.0.1:1")
	require.NoError(t, command.ParseFlags(append(arguments, "--config", path)))
	_, err := applySettings(command.Flags())
	return flags, err
}

func TestFlagsOverrideEnvironmentWhichOverridesFile(t *testing.T) {
	t.Setenv("HOLLOWBROOK_NAME", "environment")
	t.Setenv("HOLLOWBROOK_DATA_DIR", "environment")
	flags, err := parseSettings(t, "\ufeffname: file\r\ndata-dir: file\r\nzone: file\r\nendpoints: [a:1, b:2]\r\n",
		"--name", "flag")
	require.NoError(t, err)
	require.Equal(t, []string{"flag", "environment", "file", "a:1,b:2"}, []string{
		flags.name, flags.directory, flags.zone, flags.endpoints,
	})
}

func TestBadSettingIsNamedWithItsLine(t *testing.T) {
	_, err := parseSettings(t, "zone: a\nzones: b\n")
	require.ErrorContains(t, err, "node.yaml:2: zones: unknown setting")
	_, err = parseSettings(t, "insecure: perhaps\n")
	require.ErrorContains(t, err, "node.yaml:1: insecure")
}

func TestNullSettingIsUnset(t *testing.T) {
	flags, err := parseSettings(t, "---\ncredentials: ~\nlisten:\nzone: null\nname: \"~\"\n---\n")
	require.NoError(t, err)
	require.Equal(t, []string{"", "127.0.0.1:1", "", "~"},
		[]string{flags.credentialsFile, flags.listenAddress, flags.zone, flags.name})
}

func TestAmbiguousOrOversizedSettingsFileIsRefused(t *testing.T) {
	for expected, file := range map[string]string{
		"node.yaml:2: a second YAML document":          "zone: a\n---\ncredentials: node.pem\n",
		"node.yaml:2: zone: the setting appears twice": strings.Repeat("zone: a\n", 8000),
		"exceeds the limit of 65536 bytes":             strings.Repeat("# comment\n", 8000),
		"endpoints: expected a value":                  "endpoints: [a:1, ~]\n",
		"zone: expected a value":                       "zone: {a: b}\n",
		"expected settings of the form":                "- zone\n",
	} {
		_, err := parseSettings(t, file)
		require.ErrorContains(t, err, expected)
		require.Less(t, len(err.Error()), 300)
	}
}

func TestNumericFlagsAreDecimal(t *testing.T) {
	increment, _, err := newRootCommand().Find([]string{"increment"})
	require.NoError(t, err)
	for text, expected := range map[string]int64{"010": 10, "-010": -10, "+09": 9, "0": 0, "0_10": 10, "1_000": 1000} {
		require.NoError(t, increment.Flags().Set("max", text))
		actual, err := increment.Flags().GetInt64("max")
		require.NoError(t, err)
		require.Equal(t, expected, actual, text)
	}
	simulate, _, err := newRootCommand().Find([]string{"simulate"})
	require.NoError(t, err)
	for _, text := range []string{"0x10", "0b1", "0o7", "NaN", "Inf", ""} {
		require.Error(t, increment.Flags().Set("max", text), text)
		require.Error(t, simulate.Flags().Set("rate-scale", text), text)
	}
	require.NoError(t, simulate.Flags().Set("rate-scale", "0.5e3"))
}
