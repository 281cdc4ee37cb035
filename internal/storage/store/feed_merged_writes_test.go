package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func markSeparate(step wire.Operation) wire.Operation {
	step.IsSeparateWrite = true
	return step
}

func withAbsoluteExpiry(operation wire.Operation, expiresAt int64) wire.Operation {
	operation.Expiry = expiresAt
	operation.Flags |= wire.FlagAbsoluteExpiry
	return operation
}

func (c changes) describeEvents() (descriptions []string) {
	for _, event := range c.events {
		if event.IsDelete {
			descriptions = append(descriptions, fmt.Sprintf("delete %s", event.Key))
		} else {
			descriptions = append(descriptions, fmt.Sprintf("put %s %s", event.Key, event.Value))
		}
	}
	return descriptions
}

// newMergedSteps returns four transactions on the key k, of which the second has two steps.
func newMergedSteps() []wire.Operation {
	return []wire.Operation{
		withTTL(newPut("k", "1"), 5000), markSeparate(newIncrement("k", 1)), newIncrement("k", 1),
		markSeparate(newStepDelete("k")), markSeparate(newPut("k", "last")),
	}
}

var mergedEvents = []string{"put k 1", "put k 3", "delete k", "put k last"}

func TestEachMergedTransactionOfACommitHasAnEvent(t *testing.T) {
	r := newStampedReplica(t, 1)
	start := r.startFeed(0)
	r.write(newCommit(newMergedSteps()...))
	require.Equal(t, mergedEvents, r.readChanges(start).describeEvents())
}

func TestEachMergedTransactionOfAnIntentHasAnEventAfterAMove(t *testing.T) {
	source := newStampedReplica(t, 1)
	target := newStampedReplica(t, 2)
	start := source.startFeed(0)
	source.write(newPrepare(newID(1), newMergedSteps()...))
	prepareHandoff(source, target, keyspace.Span{}, 2).transferOwnership()
	commitTime := target.now + 7
	target.write(newStampedFinish(newID(1), "k", commitTime, target.Stamp()+1))
	read := target.readChanges(wire.Stamp(source.readChanges(start).Position))
	require.Equal(t, mergedEvents, read.describeEvents())
	require.Equal(t, commitTime+5000, read.events[1].ExpiresAt)
}

func TestOnlyAFeedOfWatchersRefusesANetEffect(t *testing.T) {
	newNetEffect := func(key string) wire.Operation {
		step := newPut(key, "net")
		step.OmitsWrites = true
		return step
	}
	r := newStampedReplica(t, 1)
	r.write(newPut("k", "before"))
	start := r.startFeed(0)
	loan := newPrepare(newID(2), newNetEffect("k"))
	loan.MayLend = true
	for _, operation := range []wire.Operation{
		newCommit(newPut("k1", "other"), newNetEffect("k")), newPrepare(newID(1), newNetEffect("k")), loan,
	} {
		require.Equal(t, wire.StatusInFeed, r.write(operation).Status)
	}
	require.Empty(t, r.readChanges(start).events)
	require.Equal(t, wire.StatusOK, r.write(newCommit(newPut("k1", "once"), newNetEffect("j"))).Status)

	archived := newStampedReplica(t, 1)
	start = archived.startArchiveFeed()
	archived.write(newCommit(append(newMergedSteps(), newNetEffect("k1"))...))
	require.Equal(t, []string{"put k last", "put k1 net"}, archived.readChanges(start).describeEvents())
}

func TestEventsOfMergedExpiriesCountAsRewrittenValues(t *testing.T) {
	r := newStampedReplica(t, 1)
	r.startFeed(0)
	r.write(newPut("k", strings.Repeat("v", wire.MaxValueSize)))
	var steps []wire.Operation
	for range wire.MaxRewrittenSize/wire.MaxValueSize + 1 {
		expiry := wire.Operation{Opcode: wire.OpExpire, Flags: wire.FlagOmitValues, Key: []byte("k")}
		steps = append(steps, markSeparate(withTTL(expiry, 60_000)))
	}
	require.Equal(t, wire.StatusValueTooLarge, r.write(newCommit(steps...)).Status)
}

func TestPutThatHasExpiredAtItsCommitIsADeleteOnlyForAnArchive(t *testing.T) {
	writeExpired := func(r *testReplica) {
		expiresAt := r.now
		r.advanceTime(time.Second)
		expiry := withAbsoluteExpiry(wire.Operation{Opcode: wire.OpExpire, Key: []byte("k4")}, expiresAt)
		r.write(withAbsoluteExpiry(newPut("k1", "plain"), expiresAt))
		r.write(newCommit(withAbsoluteExpiry(newPut("k2", "step"), expiresAt)))
		r.write(newPrepare(newID(1), withAbsoluteExpiry(newPut("k3", "prepared"), expiresAt)))
		r.write(newStampedFinish(newID(1), "k3", r.now, r.Stamp()+1))
		for _, deletion := range []wire.Operation{expiry, newCommit(expiry)} {
			r.write(newPut("k4", "v"))
			r.write(deletion)
		}
	}
	deletions := []string{"put k4 v", "delete k4", "put k4 v", "delete k4"}
	r := newStampedReplica(t, 1)
	start := r.startFeed(0)
	writeExpired(r)
	expected := append([]string{"put k1 plain", "put k2 step", "put k3 prepared"}, deletions...)
	require.Equal(t, expected, r.readChanges(start).describeEvents())

	archived := newStampedReplica(t, 1)
	start = archived.startArchiveFeed()
	writeExpired(archived)
	expected = append([]string{"delete k1", "delete k2", "delete k3"}, deletions...)
	require.Equal(t, expected, archived.readChanges(start).describeEvents())
}
