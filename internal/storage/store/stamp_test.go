package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// futureStamp is a day ahead of the log time of every test replica.
var futureStamp = wire.GetTimeStamp(startTime + 24*time.Hour.Milliseconds())

func newStampedReplica(t testingT, group keyspace.GroupID) *testReplica {
	r := newTestReplica(t, group)
	r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: version.MaxCluster}))
	return r
}

// writeAfter is write for a sender whose stamp is floor.
func (r *testReplica) writeAfter(floor wire.Stamp, operation wire.Operation) {
	r.sequence++
	operation.Sequence = r.sequence
	var builder EntryBuilder
	builder.ReserveStampFloor()
	builder.RaiseStampFloor(floor)
	builder.BeginBatch(r.session, r.sequence)
	builder.RaiseStampFloor(wire.MinStamp)
	builder.AppendOperations(encodeOperations(operation))
	require.Equal(r.t, wire.StatusOK, decodeResults(r.t, r.commit(builder.GetEntry()).Results)[0].Status)
}

func TestStampFollowsLogTimeAndFloorsButNoSlowerClock(t *testing.T) {
	r := newStampedReplica(t, 1)
	r.advanceTime(time.Second)
	timeStamp := wire.GetTimeStamp(r.now)
	require.Equal(t, timeStamp, r.Stamp())
	r.now -= time.Hour.Milliseconds()
	r.write(newPut("k", "1"))
	require.Equal(t, timeStamp+1, r.Stamp())
	r.writeAfter(futureStamp, newPut("k", "2"))
	require.Equal(t, futureStamp+1, r.Stamp())

	r.writeCheckpoint()
	r.write(newPut("k", "3"))
	r.crash(0)
	r.replayLog()
	require.Equal(t, futureStamp+2, r.Stamp())
}

func TestAcquireRaisesTheStampAndKeepsThoseOfTransactions(t *testing.T) {
	source := newStampedReplica(t, 1)
	target := newStampedReplica(t, 2)
	source.writeAfter(futureStamp, newPrepare(newID(1), newPut("k", "new")))
	commit := source.write(newDecision(newID(1), "k"))
	require.Equal(t, futureStamp+2, commit.GetCommitStamp())
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()
	require.Greater(t, target.Stamp(), source.Stamp())

	target.writeCheckpoint()
	target.crash(0)
	intent := target.GetOldestIntent([]byte("k"))
	require.Equal(t, futureStamp+1, intent.PrepareStamp)
	require.Equal(t, source.now, intent.PrepareTime)
	resolve := target.write(newResolve(newID(1)))
	require.Equal(t, commit.GetCommitStamp(), resolve.GetCommitStamp())
}
