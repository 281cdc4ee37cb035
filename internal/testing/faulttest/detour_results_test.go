//go:build !race

package faulttest

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The results exceed what a group stores for a resend, and are on the detour when the direct path returns.
func TestEndOfADetourLosesNoResult(t *testing.T) {
	t.Parallel()
	const keyCount = 6
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	client := c.newClient()
	value := strings.Repeat("x", wire.MaxValueSize)
	for index := range keyCount {
		client.execute(newPut(formatKey(index), value))
	}
	leaderName := c.waitForLeader(sourceGroup).name
	c.disconnect([]string{leaderName}, []string{client.name})
	client.execute(newPut("detour", "value"))

	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.To == client.name && frame.From != leaderName && frame.Kind == transport.KindData {
			return simworld.Fate{Delay: 1500 * time.Millisecond}
		}
		return simworld.Fate{}
	}
	var deletes []*outcome
	for index := range keyCount {
		operation := wire.Operation{Opcode: wire.OpDelete, Key: []byte(formatKey(index))}
		operation.Flags |= wire.FlagReturnPrevious
		deletes = append(deletes, client.submit(operation, 10*time.Second, nil))
	}
	c.runFor(100 * time.Millisecond)
	c.world.SetBlocked(leaderName, client.name, false)
	c.world.SetBlocked(client.name, leaderName, false)
	c.waitUntil("the deletes", func() bool { return client.pendingCount == 0 })
	for _, deleted := range deletes {
		require.NoError(t, deleted.err)
		require.Len(t, deleted.result.Value, len(value))
	}
}
