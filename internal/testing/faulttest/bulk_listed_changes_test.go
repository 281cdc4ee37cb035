//go:build !race

package faulttest

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// Each case changes "c" after its get, and then "zc" before its get. No instant has the old "c" and the new "zc".
func TestBulkReadWithoutLocksFindsEachKindOfChange(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for name, test := range map[string]struct {
		change   func(bulkFixture)
		expected string
	}{
		"a span deletion":                    {bulkFixture.deleteFirstSpan, "-"},
		"a script on the leader":             {bulkFixture.writeByLeaderScript, "1"},
		"a loan without its finish":          {bulkFixture.commitLoanWithoutFinish, "1"},
		"a write between two moves":          {bulkFixture.writeBetweenTwoMoves, "1"},
		"a write that a follower applies":    {bulkFixture.writeUnderAnotherLeader, "1"},
		"a write that arrives in a snapshot": {bulkFixture.writeBeforeASnapshot, "1"},
		"a write that the list has dropped":  {bulkFixture.writeAndWrapList, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startCluster(t, clusterOptions{seed: 1, logLimits: tinyLogLimits}).newBulkFixture()
			f.tracksChanges = true
			f.timeout = time.Minute
			f.write(newPut("c", "0"), newPut("zc", "0"))
			require.Equal(t, []string{test.expected, "1"}, f.readAroundAction("c", "zc", func() {
				test.change(f)
				f.write(newPut("zc", "1"))
			}))
		})
	}
}

// runUnrecorded returns the value of operation, which must succeed. The cluster's history does not record it.
func (f bulkFixture) runUnrecorded(operation wire.Operation) (value []byte) {
	isDone := false
	storeValue := func(_ uint64, result *wire.Result, err error) {
		require.NoError(f.cluster.t, err)
		require.Equal(f.cluster.t, wire.StatusOK, result.Status)
		value = slices.Clone(result.Value)
		isDone = true
	}
	deadline := f.writer.process.Monotonic() + time.Second
	require.NoError(f.cluster.t, f.writer.engine.Submit(&operation, deadline, storeValue, 0))
	f.cluster.waitUntil("an operation", func() bool { return isDone })
	return value
}

func (f bulkFixture) deleteFirstSpan() {
	f.runUnrecorded(wire.Operation{Opcode: wire.OpDeleteSpan, Key: []byte("c"), Value: []byte("d")})
}

func (f bulkFixture) writeByLeaderScript() {
	k := f.cluster.newScriptClient()
	k.execute(newGet("a")) // The client learns the cluster version.
	const source = "redis.call('GET', ARGV[1] .. '/other') return redis.call('INCR', ARGV[1])"
	k.runScript(newScriptJob(source, nil, "a"))
	jobCount := k.countLeaderJobs()
	k.runScript(newScriptJob(source, nil, "c"))
	require.Equal(f.cluster.t, jobCount+1, k.countLeaderJobs())
}

func (f bulkFixture) commitLoanWithoutFinish() {
	id := wire.TransactionID{StartTime: f.writer.engine.GetClusterTime(), Random: 1}
	increment := newIncrement("c")
	body := wire.Transaction{ID: id, Anchor: []byte("zc"), Steps: increment.Append(nil)}
	prepare := wire.Operation{Opcode: wire.OpPrepare, Key: increment.Key, Value: body.Append(nil)}
	prepare.MayLend = true
	var prepared wire.TransactionResult
	require.NoError(f.cluster.t, prepared.Decode(f.runUnrecorded(prepare)))
	require.NotEmpty(f.cluster.t, prepared.Loan)

	put := newPut("zc", "1")
	increment.Sequence = 1
	body = wire.Transaction{
		ID: id, Participants: wire.AppendBytes(nil, increment.Key), Loans: prepared.Loan,
		Steps: increment.Append(put.Append(nil)),
	}
	f.runUnrecorded(wire.Operation{Opcode: wire.OpCommit, Key: put.Key, Value: body.Append(nil)})
}

func (f bulkFixture) writeBetweenTwoMoves() {
	f.cluster.operator.finishChange(newSplit(newCut("b", targetGroup)))
	f.write(newPut("c", "1"))
	f.cluster.operator.finishChange(newMove("b", sourceGroup))
}

func (c *cluster) transferSourceLeadership(target *machine) {
	c.pollUntil(func() string {
		if c.findLeader(sourceGroup) == target {
			return ""
		}
		request := &pb.TransferLeadershipRequest{Group: uint32(sourceGroup), Name: target.name}
		_, _ = callReplicas(c, c.groups[0], api.TransferLeadership, request) // A target that lags is refused.
		return target.name + " does not lead"
	})
}

func (f bulkFixture) writeUnderAnotherLeader() {
	c := f.cluster
	leader := c.waitForLeader(sourceGroup)
	c.transferSourceLeadership(c.getFollowers(sourceGroup)[0])
	f.write(newPut("c", "1"))
	c.transferSourceLeadership(leader)
}

func (f bulkFixture) writeBeforeASnapshot() {
	c := f.cluster
	leader := c.waitForLeader(sourceGroup)
	c.disconnect([]string{leader.name}, c.getOtherNames(leader))
	f.write(newPut("c", "1"))
	for _, key := range formatKeys("filler", 100) {
		f.write(newPut(key, strings.Repeat("x", 16<<10)))
		c.runFor(100 * time.Millisecond)
	}
	c.endFaults()
	c.transferSourceLeadership(leader)
	require.Positive(c.t, c.logs.getCount("installed a snapshot"))
}

func (f bulkFixture) writeAndWrapList() {
	f.write(newPut("c", "1"))
	var puts []wire.Operation
	for _, key := range formatKeys("filler", wire.MaxTransactionKeyCount) {
		puts = append(puts, newPut(key, ""))
	}
	for range wire.MaxValueSize / wire.WriteHashSize / len(puts) {
		f.write(puts...)
	}
}

// The read has its first results from the source or the target, depending on the step. The move then continues.
func TestBulkReadWithoutLocksAtEveryStepOfAMove(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, step := range steps[:slices.IndexFunc(steps, func(s step) bool { return s.name == "after delete" })] {
		t.Run(step.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: 1})
			f := bulkFixture{bulkClient: c.newBulkClient(bulkTestTimeout), writer: c.newTransactionClient("")}
			f.tracksChanges = true
			c.loadBulkData(4*stepKeyCount, 4<<10)
			f.write(newPut("deleted", "0"), newPut("x/deleted", "0"), newPut("x/kept", "0"))
			c.runMoveToStep(step)
			change := sync.OnceFunc(func() {
				f.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte("x/deleted")})
				f.write(newPut("x/created", "1"))
				f.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte("deleted")})
			})
			keys := []string{"x/absent", "x/created", "x/deleted", "x/kept", "deleted"}
			require.Equal(t, []string{"-", "1", "-", "0", "-"}, f.readValues(keys, newSerialScript(func(get *wire.Operation) {
				if string(get.Key) == "deleted" {
					change()
				}
			})))
		})
	}
}

// The reader's keys, "a" and "y", keep changing for a second. "m" stands for the key of another user.
func TestLargeReadPausesOnlyItsOwnKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	f := c.newBulkFixture()
	f.tracksChanges = true
	endTime := c.world.Now() + time.Second
	hasPaused := false
	outcome := f.runRead([]string{"a", "y"}, true, newSerialScript(func(get *wire.Operation) {
		var query wire.WriteQuery
		isPause := get.ListsWrites && query.Decode(get.Value) == nil && query.PauseTime != 0
		if isPause {
			hasPaused = true
			require.True(t, query.Keys.Contains(wire.DigestKey([]byte("a"))))
			require.True(t, query.Keys.Contains(wire.DigestKey([]byte("y"))))
			require.False(t, query.Keys.Contains(wire.DigestKey([]byte("m"))))
		}
		if !hasPaused && c.world.Now() < endTime {
			f.write(newIncrement("a"), newIncrement("y"))
		}
	}))
	require.NoError(t, outcome.Err)
	require.True(t, hasPaused)
}

func TestBulkReadEndsBesideSpanDeletions(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{"before its keys": "a/", "among its keys": "c/"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startCluster(t, clusterOptions{seed: 1}).newBulkFixture()
			f.tracksChanges = true
			keys := slices.Concat(formatKeys("b/", 10_000), formatKeys("d/", 10_000))
			span := keyspace.PrefixSpan([]byte(prefix))
			deletion := wire.Operation{Opcode: wire.OpDeleteSpan, Key: span.Start, Value: span.End}
			f.runUnrecorded(deletion)
			isRead := false
			var deleteAgain dispatch.Callback
			deleteAgain = func(uint64, *wire.Result, error) {
				if !isRead {
					require.NoError(t, f.writer.engine.Submit(&deletion, f.writer.process.Monotonic()+time.Second, deleteAgain, 0))
				}
			}
			for range 8 {
				deleteAgain(0, nil, nil)
			}
			outcome := f.startRead(keys, false, func(*bulkOutcome) { isRead = true })
			f.cluster.waitUntil("the read", func() bool { return isRead })
			require.NoError(t, outcome.Err)
		})
	}
}
