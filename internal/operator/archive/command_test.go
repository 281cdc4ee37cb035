package archive

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommandsRestoreAPrefixAndRefuseBadArguments(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	store := openDirectory(t)
	location := store.Locate("")
	putValues(t, c.Data, "price/1", "good")
	c.startArchiver(t, store)
	waitForTime(t, store, time.Now())
	goodTime := takeTime().UTC().Format(time.RFC3339Nano)
	putValues(t, c.Data, "price/1", "bad", "price/2", "bad")
	waitForTime(t, store, time.Now())
	runCommand := func(line string) (string, error) {
		line = strings.NewReplacer("ARCHIVE", location, "EMPTY", t.TempDir(), "TIME", goodTime).Replace(line)
		output, err := c.newCommand(t.Context(), nil, strings.Fields(line)...).CombinedOutput()
		return string(output), err
	}
	for line, expected := range map[string]string{
		"archive run ARCHIVE --shard 0/1":                      "is not N/COUNT",
		"archive run ARCHIVE --shard 1/1x":                     "is not N/COUNT",
		"archive run ARCHIVE --retention 0":                    "must be at least 1m",
		"archive run ARCHIVE --log-retention 999h":             "exceeds --retention",
		"archive run ARCHIVE --feed-retention 1s":              "is outside",
		"restore ARCHIVE":                                      "pass --at TIME",
		"restore ARCHIVE --at TIME":                            "is of this cluster",
		"restore ARCHIVE --at yesterday":                       "is neither a duration",
		"restore ARCHIVE --at=":                                "is neither a time",
		"restore ARCHIVE --at 1h --prefix price/":              "it begins later; the nearest that it restores is 2",
		"restore ARCHIVE --at 2100-01-01T00:00:00Z --prefix p": "it ends earlier",
		"restore ARCHIVE --at TIME --prefix= --yes":            "--prefix is empty",
		"restore ARCHIVE --prefix price/":                      "--prefix needs --at",
		"restore ARCHIVE --at TIME --yes":                      "--yes needs --prefix",
		"restore ARCHIVE --at TIME --follow":                   "none of the others",
		"restore ARCHIVE --resume":                             "has no unfinished restore",
		"restore EMPTY --at latest":                            "is not an archive",
	} {
		output, err := runCommand(line)
		require.Error(t, err, line)
		require.Contains(t, output, expected, line)
	}

	output, err := runCommand("restore ARCHIVE --at TIME --prefix price/")
	require.NoError(t, err, output)
	require.Contains(t, output, "0 to create, 1 to replace, 1 to delete, 0 unchanged")
	require.Contains(t, output, "pass --at "+goodTime+" --yes")
	require.Len(t, scanValues(t, c.Data), 2)
	output, err = runCommand("restore ARCHIVE --at TIME --prefix price/ --yes")
	require.NoError(t, err, output)
	require.Equal(t, map[string]string{"price/1": "good"}, scanValues(t, c.Data))
	status, err := exec.CommandContext(t.Context(), c.local.Executable, "archive", "status", location).Output()
	require.NoError(t, err)
	require.Regexp(t, `(?s)base backups +1\n.*FROM +TO\n\d{4}-`, string(status))
}
