// Package examples runs the recipes of the manual.
package examples

import (
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var (
	shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")
	outputPattern     = regexp.MustCompile(`# => (.*\n)`)
)

func joinMatches(pattern *regexp.Regexp, text string) string {
	var joined strings.Builder
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		joined.WriteString(match[1])
	}
	return joined.String()
}

func TestRecipesPrintTheDocumentedOutputWhileTheirKeysMove(t *testing.T) {
	suite.RequireProgram(t, "redis-cli")
	page, err := os.ReadFile("../docs/use/recipes.md")
	require.NoError(t, err)
	script := joinMatches(shellBlockPattern, string(page))
	expected := joinMatches(outputPattern, script)
	require.NotEmpty(t, expected)

	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true, GatewayTimeout: time.Minute})
	clustertest.StartMoving(t, cluster, "event/42/queue/visitor", "event/42/seat/A2", "event/43/stock")
	_, port, err := net.SplitHostPort(cluster.RedisAddress)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
	command.Env = append(command.Environ(), "PORT="+port)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, expected, string(output))
}
