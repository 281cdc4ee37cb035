package cli

import (
	"os"
	"path/filepath"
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
	return flags, applySettings(command.Flags())
}

func TestFlagsOverrideEnvironmentWhichOverridesFile(t *testing.T) {
	t.Setenv("HOLLOWBROOK_NAME", "environment")
	t.Setenv("HOLLOWBROOK_DATA_DIR", "environment")
	flags, err := parseSettings(t, "\ufeffname: file\r\ndata-dir: file\r\nzone: file\r\nendpoints: [a:1, b:2]\r\n", "--name", "flag")
	require.NoError(t, err)
	require.Equal(t, []string{"flag", "environment", "file", "a:1,b:2"}, []string{flags.name, flags.directory, flags.zone, flags.endpoints})
}

func TestBadSettingIsNamedWithItsLine(t *testing.T) {
	_, err := parseSettings(t, "zone: a\nzones: b\n")
	require.ErrorContains(t, err, "node.yaml:2: zones: unknown setting")
	_, err = parseSettings(t, "insecure: perhaps\n")
	require.ErrorContains(t, err, "node.yaml:1: insecure")
}
