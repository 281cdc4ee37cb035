//go:build !race

package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// countLostValues deletes large values with FlagReturnPrevious, from a client that then reads nothing for pause.
func countLostValues(t *testing.T, pause time.Duration) (lostCount int) {
	const keyCount = 12
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	c.world.DiscardsQueueOnClose = true
	client := c.newClient()
	value := strings.Repeat("x", wire.MaxValueSize)
	for index := range keyCount {
		client.execute(newPut(formatKey(index), value))
	}
	var deletes []*outcome
	for index := range keyCount {
		operation := wire.Operation{Opcode: wire.OpDelete, Key: []byte(formatKey(index))}
		operation.Flags |= wire.FlagReturnPrevious
		deletes = append(deletes, client.submit(operation, 5*time.Second, nil))
	}
	hasSent := false
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		hasSent = hasSent || frame.From == client.name && frame.Kind == transport.KindData
		return simworld.Fate{}
	}
	c.waitUntil("the request", func() bool { return hasSent })
	client.process.Pause()
	c.runFor(pause)
	client.process.Resume()
	c.waitUntil("the deletes", func() bool { return client.pendingCount == 0 })
	for index, deleted := range deletes {
		require.False(t, client.execute(newGet(formatKey(index))).Found)
		if deleted.err != nil {
			require.ErrorIs(t, deleted.err, dispatch.ErrResultExpired)
			lostCount++
		} else {
			require.Len(t, deleted.result.Value, len(value))
		}
	}
	return lostCount
}

// A node closes a connection that reads nothing for 250 ms once the backlogs have 2% of its memory budget.
func TestClientThatPausesGetsTheValuesOfItsDeletes(t *testing.T) {
	t.Parallel()
	require.Zero(t, countLostValues(t, 100*time.Millisecond))
	var violation error
	if lostCount := countLostValues(t, 500*time.Millisecond); lostCount > 0 {
		violation = fmt.Errorf("%d deleted values were not returned", lostCount)
	}
	knownbug.ExpectFailure(t, "write-results-have-no-flow-control", "were not returned", violation)
}
