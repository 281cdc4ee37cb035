package datapath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// notificationCounter counts the calls of NotifyProposal.
type notificationCounter struct {
	*leader
	count int
}

func (n *notificationCounter) NotifyProposal() { n.count++ }

func TestOpenEntryKeepsFillingBehindUnfinishedEntries(t *testing.T) {
	for name, release := range map[string]func(*client, replication.Proposal){
		"applied": func(c *client, first replication.Proposal) { c.leader.apply(first) },
		"failed":  func(_ *client, first replication.Proposal) { first.Tag.Fail(replication.ErrDropped) },
		"deposed": func(c *client, _ replication.Proposal) { c.leader.server.SetLeadership(replication.Leadership{}) },
		"full": func(c *client, _ replication.Proposal) {
			c.send(1, newPut("a", string(make([]byte, maxEntrySize))), newPut("a", "1"))
		},
	} {
		l := newOwner(t)
		notifications := &notificationCounter{leader: l}
		l.server.Start(notifications)
		c := l.connect("client", transport.RoleWrite)
		var taken []replication.Proposal
		for range l.server.getMaxUnfinishedEntries() {
			c.send(1, newPut("a", "1"))
			proposal, found := l.server.TakeProposal()
			require.True(t, found, name)
			taken = append(taken, proposal)
		}
		notifications.count = 0
		c.send(1, newPut("a", "2"))
		_, found := l.server.TakeProposal()
		require.False(t, found, name)
		require.Zero(t, notifications.count, name)

		release(c, taken[0])
		require.Positive(t, notifications.count, name)
		_, found = l.server.TakeProposal()
		require.True(t, found, name)
	}
}

// playMixedFrames sends a put and a get in each of 100 frames, interval apart. It returns how many of the
// last 50 needed a quorum round, and how many response frames those got.
func playMixedFrames(t *testing.T, interval, roundTime, syncLatency time.Duration) (roundCount, frameCount int) {
	l := newOwner(t)
	conn := &capturingConn{}
	l.status.AppendLatency = syncLatency
	for index := range uint64(100) {
		if index == 50 {
			roundCount = 0
			frameCount = -len(conn.frames)
		}
		request := l.newRequest(1, 2*index+1, newPut("a", "1"), newGet("b"))
		require.NoError(t, l.server.HandleFrame(conn, transport.KindData, request.Append(nil)))
		roundCount += len(l.barriers)
		l.world.RunFor(roundTime)
		l.finishRounds(nil)
		l.applyEntries()
		l.world.RunFor(interval - roundTime)
	}
	statuses := conn.decodeStatuses(t)
	require.Len(t, statuses, 200)
	require.Equal(t, wire.StatusOK, statuses[200])
	return roundCount, frameCount + len(conn.frames)
}

func TestReadsShareEntriesOnlyOnABusyLogAndASlowNetwork(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		interval, roundTime, syncLatency time.Duration
		roundCount, frameCount           int
	}{
		"slow network":        {6 * ms, 2 * ms, 3 * ms, 0, 50},
		"measured once again": {20 * ms, 2 * ms, 3 * ms, 1, 51},
		"fast network":        {6 * ms, ms / 2, ms / 2, 50, 100},
		"slow disk":           {6 * ms, 2 * ms, 10 * ms, 50, 100},
		"idle log":            {100 * ms, 2 * ms, 3 * ms, 50, 100},
	} {
		roundCount, frameCount := playMixedFrames(t, test.interval, test.roundTime, test.syncLatency)
		require.Equal(t, test.roundCount, roundCount, name)
		require.Equal(t, test.frameCount, frameCount, name)
	}
}

func TestOnlyQuickGetsRunOnTheApplyExecutor(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleRead)
	for range 10 {
		c.run(newGet("a"))
	}
	l.process.SetStalled("read", true)
	require.Equal(t, wire.StatusOK, c.run(newGet("a")).Status)
	require.Zero(t, c.run(wire.Operation{Opcode: wire.OpScan, Options: wire.Options{Limit: 1}}).Status)
	l.server.readTime.Store(int64(5 * time.Millisecond))
	require.Zero(t, c.run(newGet("a")).Status, "gets have recently waited for the disk")
}
