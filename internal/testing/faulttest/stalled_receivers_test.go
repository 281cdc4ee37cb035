//go:build !race

package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func newReturningDelete(key string) wire.Operation {
	return wire.Operation{Opcode: wire.OpDelete, Flags: wire.FlagReturnPrevious, Key: []byte(key)}
}

// stallReceivers starts clientCount clients, one in each interval. Each deletes keyCount large values with
// FlagReturnPrevious, and is paused once it has sent them.
func (c *cluster) stallReceivers(
	clientCount, keyCount int, interval time.Duration,
) (stalled []*client, deletes []*outcome) {
	c.world.DiscardsQueueOnClose = true
	value := strings.Repeat("x", wire.MaxValueSize)
	for clientIndex := range clientCount {
		stalled = append(stalled, c.newClient())
		for index := range keyCount {
			stalled[clientIndex].execute(newPut(formatKey(clientIndex*keyCount+index), value))
		}
	}
	for clientIndex, receiver := range stalled {
		for index := range keyCount {
			operation := newReturningDelete(formatKey(clientIndex*keyCount + index))
			deletes = append(deletes, receiver.submit(operation, 10*time.Second, nil))
		}
		hasSent := false
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			hasSent = hasSent || frame.From == receiver.name && frame.Kind == transport.KindData
			return simworld.Fate{}
		}
		c.waitUntil("the request", func() bool { return hasSent })
		receiver.process.Pause()
		c.runFor(interval)
	}
	return stalled, deletes
}

// An engine that is asked to retry an operation delays all others of its route.
func TestWriteThatWaitsForStalledReceiversDelaysNoOtherOperation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	prompt := c.newClient()
	prompt.execute(newPut("seat", "free"))
	stalled, _ := c.stallReceivers(4, 8, 50*time.Millisecond)
	prompt.wait(prompt.submit(newPut("other", "0"), 100*time.Millisecond, nil)) // The control, before the delete.
	waiting := prompt.submit(newReturningDelete("seat"), 5*time.Second, nil)
	var violation error
	for range 10 {
		c.runFor(100 * time.Millisecond)
		put := prompt.submit(newPut("other", "1"), 100*time.Millisecond, nil)
		get := prompt.submit(newGet("seat"), 100*time.Millisecond, nil)
		c.waitUntil("the put and the get", func() bool { return prompt.pendingCount <= 1 })
		for _, err := range []error{put.err, get.err} {
			if err != nil {
				require.ErrorIs(t, err, dispatch.ErrTimeout)
				violation = fmt.Errorf("another operation of the route fails: %w", err)
			}
		}
		require.True(t, !waiting.isDone && (get.err != nil || get.result.Found), "the delete waits")
	}
	for _, receiver := range stalled {
		receiver.process.Resume()
	}
	c.waitUntil("the delete", func() bool { return prompt.pendingCount == 0 })
	require.NoError(t, waiting.err)
	require.Equal(t, "free", string(waiting.result.Value))
	knownbug.ExpectFailure(t, "waiting-write-delays-its-route", "another operation of the route fails", violation)
}

// The results arrive after the engine's overdue timer has run, as they do if a socket's reader is scheduled later.
func TestClientKeepsItsConnectionAfterItsOwnPause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	stalled, deletes := c.stallReceivers(1, 8, 0)
	receiver := stalled[0]
	const pause = timing.ConnectionTimeout + time.Second
	arrivalTime := c.world.Now() + pause + time.Millisecond
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.To == receiver.name {
			return simworld.Fate{Delay: max(arrivalTime-c.world.Now(), 0)}
		}
		return simworld.Fate{}
	}
	c.runFor(pause)
	receiver.process.Resume()
	c.waitUntil("the deletes", func() bool { return receiver.pendingCount == 0 })
	for index, deleted := range deletes {
		require.NoError(t, deleted.err, "delete %d", index)
		require.Len(t, deleted.result.Value, wire.MaxValueSize)
	}
}
