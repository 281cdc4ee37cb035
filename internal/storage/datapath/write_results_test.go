package datapath

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func newReturningDelete(key string) wire.Operation {
	return wire.Operation{Opcode: wire.OpDelete, Flags: wire.FlagReturnPrevious, Key: []byte(key)}
}

// putLargeValues stores count values of the largest size, and returns deletes that return them.
func putLargeValues(t *testing.T, writer *client, prefix string, count int) (deletes []wire.Operation) {
	for index := range count {
		key := fmt.Sprint(prefix, index)
		require.Equal(t, wire.StatusOK, writer.run(newPut(key, strings.Repeat("v", wire.MaxValueSize))).Status)
		deletes = append(deletes, newReturningDelete(key))
	}
	return deletes
}

// The connection may end at an aggregator, so its empty backlog does not show that the client has read the results.
func TestWritesAfterLargeResultsWaitForAResend(t *testing.T) {
	l := newOwner(t)
	deletes := putLargeValues(t, l.connect("writer", transport.RoleWrite), "a", 10)
	deleter := l.connect("deleter", transport.RoleWrite)
	other := l.connect("other", transport.RoleWrite)
	deleter.send(1, deletes...)
	other.send(1, newPut("b", "1"))
	l.serve()
	require.Len(t, deleter.results[8].Value, wire.MaxValueSize)
	require.Equal(t, []wire.Status{wire.StatusRetry, wire.StatusRetry}, deleter.getStatuses(1)[8:])
	require.Equal(t, []wire.Status{wire.StatusOK}, other.getStatuses(1), "another session is not refused")
	require.Len(t, deleter.run(deletes[8]).Value, wire.MaxValueSize)
}

func TestUnreadWriteResultsAreBoundedAndDelayNoRead(t *testing.T) {
	l := newOwner(t)
	prompt := l.connect("prompt", transport.RoleWrite)
	deletes := putLargeValues(t, prompt, "a", l.server.config.QueueBytes/wire.MaxValueSize+2)
	var stalled []*client
	for _, operation := range deletes {
		c := l.connect(string(operation.Key), transport.RoleWrite)
		c.queue(1, operation)
		c.process.Pause()
		stalled = append(stalled, c)
		l.serve()
	}
	l.world.RunFor(time.Second)
	require.InDelta(t, l.server.config.QueueBytes, l.server.output.TotalSize(), wire.MaxValueSize)
	require.Equal(t, wire.StatusOK, prompt.run(newPut("b", "1")).Status)
	require.Equal(t, "1", string(prompt.run(newGet("b")).Value))
	require.Equal(t, wire.StatusRetry, prompt.run(newReturningDelete("b")).Status)

	stalled[0].process.Resume()
	l.serve()
	require.Len(t, stalled[0].results[1].Value, wire.MaxValueSize)
	l.world.RunFor(6 * time.Second)
	require.Less(t, l.server.output.TotalSize(), l.server.config.QueueBytes/2, "stalled connections are closed")
	require.Equal(t, "1", string(prompt.run(newReturningDelete("b")).Value))
}

func TestSessionsOfAConnectionShareItsWindowOfResults(t *testing.T) {
	l := newOwner(t)
	deletes := putLargeValues(t, l.connect("writer", transport.RoleWrite), "a", 9)
	gateway := l.connect("gateway", transport.RoleWrite)
	gateway.send(1, deletes[:8]...)
	gateway.earlierSessions = []wire.SessionID{gateway.session}
	gateway.session.Random++
	gateway.send(1, deletes[8])
	l.serve()
	require.Len(t, gateway.results[8].Value, wire.MaxValueSize)
	require.Equal(t, wire.StatusRetry, gateway.results[9].Status)
}

func TestResendsInOneEntryHaveBoundedResults(t *testing.T) {
	l := newOwner(t)
	deletes := putLargeValues(t, l.connect("writer", transport.RoleWrite), "b", 1)
	deleter := l.connect("deleter", transport.RoleWrite)
	deleter.run(deletes[0])
	resendOnConnections := func(count int) (last *client) {
		for index := range count {
			last = l.connect(fmt.Sprint("gateway-", count, "-", index), transport.RoleWrite)
			last.session = deleter.session
			last.send(1, deletes...)
		}
		l.serve()
		return last
	}
	require.Equal(t, wire.StatusRetry, resendOnConnections(33).results[1].Status)
	require.Len(t, resendOnConnections(2).results[1].Value, wire.MaxValueSize)
}
