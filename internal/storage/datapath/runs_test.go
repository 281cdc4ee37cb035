package datapath

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// queuedEffects is an interpreter that returns its elements in turn, and then declines.
type queuedEffects []semantics.Effects

func (q *queuedEffects) Evaluate([]byte, semantics.RecordSource) semantics.Effects {
	if len(*q) == 0 {
		return semantics.Effects{Outcome: wire.RunDeclined}
	}
	defer func() { *q = (*q)[1:] }()
	return (*q)[0]
}

func newRunLeader(t *testing.T, effects ...semantics.Effects) *leader {
	l := newOwner(t, func(config *Config) { config.Interpreter = (*queuedEffects)(&effects) })
	settings := store.Settings{Revision: 1, ClusterVersion: version.Cluster4, IdempotencyRetention: time.Hour}
	l.apply(replication.Proposal{Data: store.EncodeSettings(settings)})
	return l
}

func newRun() wire.Operation {
	return wire.Operation{Opcode: wire.OpRun, Key: []byte("a"), Value: (&wire.Run{}).Append(nil)}
}

// The gateway may already have acted on the first result, by a reply or by running the script itself.
func TestDuplicateOfARunWithoutEffectsAppliesNothing(t *testing.T) {
	for _, first := range []semantics.Effects{
		{Outcome: wire.RunDeclined},
		{Outcome: wire.RunCommitted, Steps: []wire.Operation{newGet("a")}, Replies: []byte("sold out")},
	} {
		sale := semantics.Effects{Outcome: wire.RunCommitted, Steps: []wire.Operation{newPut("a", "sold")}}
		l := newRunLeader(t, first, sale)
		c := l.connect("client", transport.RoleWrite)
		expected := c.run(newRun())
		require.Equal(t, wire.StatusOK, expected.Status)
		resender := l.connect("resender", transport.RoleWrite)
		resender.session = c.session
		require.Equal(t, expected, resender.run(newRun()))
		require.False(t, c.run(newGet("a")).Found)
		require.EqualValues(t, 2, l.server.GetStats().RunCount)
	}
}

func TestRunsAndRepliesNeedTheWriteRoleAndClusterVersion4(t *testing.T) {
	commit := newTransactional(wire.OpCommit, "a", wire.Transaction{Reply: []byte("reply")}, newGet("a"))
	for _, operation := range []wire.Operation{newRun(), commit} {
		require.Equal(t, wire.StatusRetry, newOwner(t).connect("client", transport.RoleWrite).run(operation).Status)
		l := newRunLeader(t)
		require.Equal(t, wire.StatusPermissionDenied, l.connect("reader", transport.RoleRead).run(operation).Status)
		require.Equal(t, wire.StatusOK, l.connect("writer", transport.RoleWrite).run(operation).Status)
	}
}

func TestQueuedRunsAreBoundedAndEndWithTheLeadership(t *testing.T) {
	l := newRunLeader(t)
	c := l.connect("client", transport.RoleWrite)
	l.process.SetStalled("run", true)
	first := c.send(1, slices.Repeat([]wire.Operation{newRun()}, maxRunQueueLength+1)...)
	require.Equal(t, wire.StatusOK, c.run(newPut("a", "1")).Status, "a stalled script delays no put")
	l.server.SetLeadership(replication.Leadership{Term: 2})
	l.process.SetStalled("run", false)
	l.world.RunFor(time.Second)
	expected := slices.Repeat([]wire.Status{wire.StatusNotLeader}, maxRunQueueLength)
	require.Equal(t, append(expected, wire.StatusOverloaded, wire.StatusOK), c.getStatuses(first))
	require.Empty(t, l.server.runs.countByKey)
}
