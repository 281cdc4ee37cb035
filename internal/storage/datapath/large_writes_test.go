package datapath

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// sendLargePuts sends count puts of the largest value, each in its own request.
func (c *client) sendLargePuts(count int, flags wire.Flags) {
	put := newPut("large", strings.Repeat("v", wire.MaxValueSize))
	put.Flags = flags
	for range count {
		c.send(1, put)
	}
}

func TestLargeWritesWaitForAdmission(t *testing.T) {
	l := newOwner(t)
	first := l.connect("first", transport.RoleWrite)
	second := l.connect("second", transport.RoleWrite)
	first.sendLargePuts(16, wire.FlagCounted)
	require.Equal(t, []wire.Status{0, wire.StatusOverloaded}, slices.Compact(first.getStatuses(1)))
	require.Greater(t, l.server.GetStats().ParkedBytes, 6*wire.MaxValueSize)

	second.sendLargePuts(2, 0) // The first is admitted, because its sender is starved.
	second.sendLargePuts(3, wire.FlagCounted)
	l.serve()
	require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOverloaded}, slices.Compact(first.getStatuses(1)))
	expected := []wire.Status{wire.StatusOK, wire.StatusOverloaded, wire.StatusOK, wire.StatusOK, wire.StatusOverloaded}
	require.Equal(t, expected, second.getStatuses(1), "the reserve takes two retries of a connection")
	require.Zero(t, l.server.GetStats().ParkedBytes)
}

func TestWaitingWritesAreAlwaysAnswered(t *testing.T) {
	for expected, change := range map[wire.Status]func(*leader){
		wire.StatusOverloaded: func(l *leader) { l.world.RunFor(timing.MaxParkTime) },
		wire.StatusNotLeader:  func(l *leader) { l.server.SetLeadership(replication.Leadership{Term: 2}) },
	} {
		l := newOwner(t)
		c := l.connect("client", transport.RoleWrite)
		c.sendLargePuts(8, 0)
		require.Empty(t, c.results)
		change(l)
		l.world.RunFor(parkTick + settleTime)
		require.Equal(t, []wire.Status{0, expected}, slices.Compact(c.getStatuses(1)))
		require.Zero(t, l.server.GetStats().ParkedBytes)
	}
}
