package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/script"
)

func TestScriptThatItsDeadlineStopsReportsATimeout(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	for timeLeft, expected := range map[time.Duration]error{
		time.Millisecond: dispatch.ErrTimeout, time.Hour: script.ErrTimeLimit,
	} {
		stopped := job{
			batch: newBatch(newConnection(server, nil, nil, 0)), startLimit: server.platform.Monotonic() + timeLeft,
			command: func(c *scope) { c.replyNotApplied(script.ErrTimeLimit) },
		}
		require.ErrorIs(t, stopped.Run(&combiner.View{}), expected)
	}
}
