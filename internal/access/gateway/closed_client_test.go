package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// The client closes before the first read, so the first reply causes a reset, and each later write fails.
func TestPipelineOfAClosedClientRunsAsFarAsInValkey(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1})
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	observer := dial(t, server.Address())
	for name, unit := range map[string][][]string{
		"plain":   {{"INCR", "key"}},
		"scripts": {{"EVAL", incrementScript, "1", "key"}},
		"mixed":   {{"INCR", "key"}, {"EVAL", incrementScript, "1", "key"}},
	} {
		for _, inputSize := range []int{3 << 10, maxClosedBacklogSize - 1<<10, maxClosedBacklogSize + 8<<10} {
			observer.requireReplies("SET key 0", ok)
			var pipeline strings.Builder
			expectedCount := 0
			for pipeline.Len() < inputSize {
				for _, command := range unit {
					expectedCount += int(countIf(pipeline.Len() < maxClosedBacklogSize))
					pipeline.WriteString(encodeCommands(command))
				}
			}
			c, peer := newUnservedConnection(t, server)
			peer.writeText(pipeline.String())
			require.NoError(t, peer.socket.Close())
			c.serve()
			require.Equal(t, fmt.Sprintf(":%d\r\n", expectedCount), observer.runCommand("INCRBY", "key", "0"),
				"%s, %d bytes", name, inputSize)
		}
	}
}
