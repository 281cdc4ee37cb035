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
	pipelineCount := 0
	for name, commandsWithoutKey := range map[string][][]string{
		"plain":   {{"INCR"}},
		"scripts": {{"EVAL", incrementScript, "1"}},
		"mixed":   {{"INCR"}, {"EVAL", incrementScript, "1"}},
	} {
		for _, inputSize := range []int{3 << 10, maxClosedBacklogSize - 1<<10, maxClosedBacklogSize + 8<<10} {
			pipelineCount++
			key := fmt.Sprintf("k%02d", pipelineCount)
			observer.requireReplies("SET "+key+" 0", ok)
			var pipeline strings.Builder
			expectedCount := 0
			for pipeline.Len() < inputSize {
				for _, command := range commandsWithoutKey {
					expectedCount += int(countIf(pipeline.Len() < maxClosedBacklogSize))
					pipeline.WriteString(encodeCommands(append(command, key)))
				}
			}
			c, peer := newUnservedConnection(t, server)
			peer.writeText(pipeline.String())
			require.NoError(t, peer.socket.Close())
			c.serve()
			require.Equal(t, fmt.Sprintf(":%d\r\n", expectedCount), observer.runCommand("INCRBY", key, "0"),
				"%s, %d bytes", name, inputSize)
		}
	}
}
