package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func TestLargeDeleteIsAtomic(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	observerServer, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	observer := dial(t, observerServer.Address())
	observer.requireReplies("MSET a0 1 z 1", ok, "MGET a0 z", `\*2 .*`, "GET z", `\$1 1`)
	applyToGroup(t, cluster, cluster.Kill)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints})
	command := slices.Concat([]string{"DEL", "z"}, listKeys("a", wire.MaxTransactionKeyCount))
	c := dial(t, server.Address())
	for range 3 {
		require.Regexp(t, notApplied, c.runCommand(command...))
		observer.requireReplies("EXISTS a0", ":1")
	}
	applyToGroup(t, cluster, cluster.Restart)
	observer.requireReplies("EXISTS a0 z", ":2")
}

type senderFunc func(*wire.Operation, time.Duration, dispatch.Callback, uint64) error

func (f senderFunc) Submit(
	operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64,
) error {
	return f(operation, deadline, callback, token)
}

// deleteFixture is keys on both groups, of which the first two and the last exist.
type deleteFixture struct {
	*rawClient
	server *Server
	keys   []string
}

// newDelete returns a delete of the keys. Each operation passes filter, and is refused if that returns false.
func (f deleteFixture) newDelete(idempotencyKey []byte, filter func(*wire.Operation) bool) *largeDelete {
	var keys [][]byte
	for _, key := range f.keys {
		keys = append(keys, []byte(key))
	}
	d := newLargeDelete(newConnection(f.server, nil, nil, 0), keys, idempotencyKey,
		f.server.platform.Monotonic()+testTimeout)
	sender := d.sender
	d.sender = senderFunc(func(operation *wire.Operation, deadline time.Duration, done dispatch.Callback, n uint64) error {
		if !filter(operation) {
			return closedSender{}.Submit(operation, deadline, done, n)
		}
		return sender.Submit(operation, deadline, done, n)
	})
	return d
}

// newDeleteWithOldRecord returns a delete to which the record under the first key appears older by recordAge.
func (f deleteFixture) newDeleteWithOldRecord(recordAge time.Duration) *largeDelete {
	d := f.newDelete([]byte("id"), func(*wire.Operation) bool { return true })
	sender := d.sender
	d.sender = senderFunc(func(o *wire.Operation, deadline time.Duration, done dispatch.Callback, token uint64) error {
		isRecord := o.Opcode == wire.OpCommit && string(o.Key) == f.keys[0]
		return sender.Submit(o, deadline, func(token uint64, result *wire.Result, err error) {
			var header wire.TransactionResult
			if isRecord && err == nil && result.Status == wire.StatusOK && header.Decode(result.Value) == nil {
				header.Time -= recordAge.Milliseconds()
				result = &wire.Result{Status: result.Status, Value: header.Append(nil)}
			}
			done(token, result, err)
		}, token)
	})
	return d
}

func (f deleteFixture) requireCount(expected int) {
	f.t.Helper()
	require.Equal(f.t, fmt.Sprintf(":%d\r\n", expected), f.runCommand(append([]string{"EXISTS"}, f.keys...)...))
}

func (f deleteFixture) requireDeleted(expected int64, d *largeDelete) {
	f.t.Helper()
	deletedCount, err := d.deleteKeys()
	require.NoError(f.t, err)
	require.Equal(f.t, expected, deletedCount)
}

func TestLargeDelete(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	for name, test := range map[string]func(*testing.T, deleteFixture){
		"concurrent": testConcurrentDeletes, "crash": testCrashDuringDelete, "lost-locks": testDeleteAfterLostLocks,
		"renewal": testDeleteRenewsItsLocks, "expiry": testExpiryDuringDelete, "version-2": testDeleteBeforeVersion3,
		"long-keys": testDeleteOfLongKeys, "stalled-gate": testDeletePassesStalledOnes, "disk": testDeleteWithoutDiskSpace,
		"partial": testPartialDeleteHasAnUnknownOutcome, "deadline": testDeleteStopsPreparingWithoutTime,
		"repeat": testRepeatedDeleteNeedsOnlyItsAnchor, "first-key": testDeleteStoresItsRecordsUnderItsFirstKey,
		"lost-record": testRepeatedDeleteStatesItsAgeToAnotherAnchor, "refused": testRefusedDeleteStoresNoRecord,
		"long-refused": testRefusedDeleteWithAnotherAnchorStoresNoRecord,
		"long-repeat":  testRepeatedDeleteNeedsOnlyItsLongFirstKey,
		"old-record":   testDeleteAppliesOnlyWithARecentRecord,
		"late-commit":  testLateCommitOfAFirstDeleteIsRefused,
	} {
		t.Run(name, func(t *testing.T) {
			keys := slices.Concat(listKeys(name, windowLength), listKeys("z"+name, 10))
			f := deleteFixture{dial(t, server.Address()), server, keys}
			f.requireReplies(fmt.Sprintf("MSET %s 1 %s 1 %s 1", keys[0], keys[1], keys[len(keys)-1]), ok)
			test(t, f)
		})
	}
	require.Eventually(t, func() bool { return server.budget.Used() == 0 }, testTimeout, time.Millisecond)
}

func testConcurrentDeletes(t *testing.T, f deleteFixture) {
	clients := []*rawClient{f.rawClient, dial(t, f.server.Address()), dial(t, f.server.Address())}
	for _, c := range clients {
		c.writeText(encodeCommands(append([]string{"UNLINK"}, f.keys...), []string{"EXISTS", f.keys[1]}))
	}
	var replies []string
	for _, c := range clients {
		replies = append(replies, c.readReply())
		require.Equal(t, ":0\r\n", c.readReply())
	}
	require.ElementsMatch(t, []string{":3\r\n", ":0\r\n", ":0\r\n"}, replies)
}

// The gateway sends no finish, first without a commit, and then after one.
func testCrashDuringDelete(t *testing.T, f deleteFixture) {
	_, err := f.newDelete(nil, func(o *wire.Operation) bool { return o.Opcode == wire.OpPrepare }).deleteKeys()
	require.ErrorIs(t, err, dispatch.ErrNotApplied)
	f.requireCount(3)
	f.requireDeleted(3, f.newDelete(nil, func(o *wire.Operation) bool { return o.Opcode != wire.OpFinish }))
	f.requireCount(0)
}

// The write waits until the leader has ended the lock of its key.
func testDeleteAfterLostLocks(_ *testing.T, f deleteFixture) {
	write := sync.OnceFunc(func() { f.requireReplies("SET "+f.keys[2]+" 1", ok) })
	d := f.newDelete(nil, func(operation *wire.Operation) bool {
		if operation.Opcode == wire.OpCommit {
			write()
		}
		return true
	})
	d.renewalSender = closedSender{}
	f.requireDeleted(4, d)
	f.requireCount(0)
}

// Every attempt takes longer than locks last without a renewal.
func testDeleteRenewsItsLocks(_ *testing.T, f deleteFixture) {
	f.requireDeleted(3, f.newDelete(nil, func(operation *wire.Operation) bool {
		if operation.Opcode == wire.OpCommit {
			time.Sleep(2 * timing.ResolveDelay)
		}
		return true
	}))
	f.requireCount(0)
}

// A key is due by the time of the other group, but not by that of its own.
func testExpiryDuringDelete(_ *testing.T, f deleteFixture) {
	f.requireReplies("EXPIRE "+f.keys[0]+" 1800", ":1", "EXPIRE "+f.keys[1]+" 7200", ":1")
	d := f.newDelete(nil, func(*wire.Operation) bool { return true })
	d.sender = aheadSender{d.sender, f.keys[len(f.keys)-1]}
	f.requireDeleted(2, d)
	f.requireCount(0)
}

// Such a group ignores the annotation. The repeat comes after the upgrade.
func testDeleteBeforeVersion3(t *testing.T, f deleteFixture) {
	var hasBulkCommit atomic.Bool
	f.requireDeleted(3, f.newDelete([]byte("id"), func(operation *wire.Operation) bool {
		if operation.Opcode == wire.OpPrepare {
			operation.BulkSize = 0
		}
		hasBulkCommit.CompareAndSwap(false, operation.IsBulkCommit())
		return true
	}))
	require.False(t, hasBulkCommit.Load())
	f.requireCount(0)
	f.requireReplies("SET "+f.keys[1]+" 1", ok)
	f.requireDeleted(3, f.newDelete([]byte("id"), func(*wire.Operation) bool { return true }))
	f.requireCount(1)
}

func testRepeatedDeleteNeedsOnlyItsAnchor(_ *testing.T, f deleteFixture) {
	f.requireDeleted(3, f.newDelete([]byte("id"), func(*wire.Operation) bool { return true }))
	f.requireReplies("SET "+f.keys[1]+" 1", ok)
	f.requireDeleted(3, f.newDelete([]byte("id"), func(o *wire.Operation) bool { return o.Key[0] != 'z' }))
	f.requireCount(1)
}

// Only a record in the first key's group outlives an outage of that group.
func testDeleteStoresItsRecordsUnderItsFirstKey(_ *testing.T, f deleteFixture) {
	slices.Reverse(f.keys)
	f.requireDeleted(3, f.newDelete([]byte("id"), func(o *wire.Operation) bool {
		return len(o.IdempotencyKey) == 0 || string(o.Key) == f.keys[0]
	}))
}

func testRefusedDeleteStoresNoRecord(t *testing.T, f deleteFixture) {
	other := f
	other.keys = f.keys[:len(f.keys)-1]
	_, err := other.newDelete([]byte("id"), func(o *wire.Operation) bool { return !o.IsBulkCommit() }).deleteKeys()
	require.ErrorIs(t, err, dispatch.ErrNotApplied)
	f.requireDeleted(3, f.newDelete([]byte("id"), func(*wire.Operation) bool { return true }))

	f.requireReplies("SET "+f.keys[1]+" 1", ok)
	_, err = other.newDelete([]byte("id"), func(*wire.Operation) bool { return true }).deleteKeys()
	require.ErrorIs(t, err, errIdempotencyMismatch)
	f.requireCount(1)
}

func testRefusedDeleteWithAnotherAnchorStoresNoRecord(t *testing.T, f deleteFixture) {
	f.keys = slices.Concat([]string{strings.Repeat("y", wire.MaxKeySize)}, f.keys, listKeys("long-refused/", 4096))
	_, err := f.newDelete([]byte("id"), func(o *wire.Operation) bool { return !o.IsBulkCommit() }).deleteKeys()
	require.ErrorIs(t, err, dispatch.ErrNotApplied)
	f.keys = f.keys[:wire.MaxTransactionKeyCount+1]
	_, err = f.newDelete([]byte("id"), func(*wire.Operation) bool { return true }).deleteKeys()
	knownbug.ExpectFailure(t, "refused-large-del-keeps-its-record", "used with other arguments", err)
}

// The first key is too long for an anchor, and a refused call has stored its record. If a much later call applied, that
// record would expire within the later call's retention, and an outage of the first key's group would extend nothing.
func testDeleteAppliesOnlyWithARecentRecord(t *testing.T, f deleteFixture) {
	f.keys = slices.Concat([]string{strings.Repeat("z", wire.MaxKeySize-2)}, f.keys, listKeys("old-record/", 4096))
	_, err := f.newDelete([]byte("id"), func(o *wire.Operation) bool { return !o.IsBulkCommit() }).deleteKeys()
	require.ErrorIs(t, err, dispatch.ErrNotApplied)
	_, err = f.newDeleteWithOldRecord(30 * time.Second).deleteKeys()
	require.ErrorIs(t, err, errDeleteTooOld)

	f.requireDeleted(3, f.newDelete([]byte("id"), func(*wire.Operation) bool { return true }))
	f.requireReplies("SET "+f.keys[1]+" 1", ok)
	f.requireDeleted(3, f.newDeleteWithOldRecord(30*time.Second))
	f.requireReplies("EXISTS "+f.keys[1], ":1")
}

// The commit of a first call applies 52 s after the time of its record, as it does after a pause of the anchor's group.
func testLateCommitOfAFirstDeleteIsRefused(t *testing.T, f deleteFixture) {
	f.keys = slices.Concat([]string{strings.Repeat("z", wire.MaxKeySize-3)}, f.keys, listKeys("late-commit/", 4096))
	_, err := f.newDeleteWithOldRecord(52 * time.Second).deleteKeys()
	var violation error
	if err == nil {
		f.requireCount(0)
		violation = errors.New("the commit has applied with a record that expires within its retention")
	}
	knownbug.ExpectFailure(t, "large-del-late-commit-applies-twice", "expires within its retention", violation)
}

// The repeat reaches only the group of the first key.
func testRepeatedDeleteNeedsOnlyItsLongFirstKey(t *testing.T, f deleteFixture) {
	f.keys = slices.Concat([]string{strings.Repeat("z", wire.MaxKeySize-1)}, f.keys, listKeys("long-repeat/", 4096))
	f.requireDeleted(3, f.newDelete([]byte("id"), func(*wire.Operation) bool { return true }))
	f.requireReplies("SET "+f.keys[1]+" 1", ok)
	_, err := f.newDelete([]byte("id"), func(o *wire.Operation) bool { return o.Key[0] == 'z' }).deleteKeys()
	f.requireReplies("EXISTS "+f.keys[1], ":1")
	knownbug.ExpectFailure(t, "large-del-repeat-needs-two-groups", "not applied", err)
}

func TestWindowsOfPreparesAreLimitedByTheirAnchor(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	keys := slices.Concat([]string{strings.Repeat("k", wire.MaxKeySize)}, listKeys("k", windowLength))
	windowSize := 0
	d := deleteFixture{server: server, keys: keys}.newDelete([]byte("id"), nil)
	d.sender = senderFunc(func(operation *wire.Operation, _ time.Duration, done dispatch.Callback, token uint64) error {
		if operation.Opcode == wire.OpPrepare {
			windowSize += len(operation.Value)
		}
		done(token, nil, &dispatch.Error{Cause: dispatch.ErrDiskFull})
		return nil
	})
	_, err := d.deleteKeys()
	require.ErrorIs(t, err, errNoDeleteSpace)
	require.Less(t, windowSize, 2*maxWindowKeyBytes)
}

func TestDeleteReportsTheLookupThatUsedItsTimeout(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	for expected, lookupErr := range map[string]error{
		"timed out":            nil,
		"timed out: no leader": &dispatch.Error{Cause: fmt.Errorf("%w: no leader", dispatch.ErrTimeout), Unknown: true},
	} {
		d := deleteFixture{server: server, keys: []string{"a"}}.newDelete([]byte("id"), nil)
		d.sender = senderFunc(func(_ *wire.Operation, _ time.Duration, done dispatch.Callback, token uint64) error {
			d.deadline -= time.Hour
			done(token, &wire.Result{Status: wire.StatusAborted}, lookupErr)
			return nil
		})
		_, err := d.deleteKeys()
		require.Equal(t, "ERR not applied: "+expected, server.metrics.recordFailure(err))
	}
}

// The first key is too long for an anchor. The repeat finds no record at the anchor, and the retention has passed.
func testRepeatedDeleteStatesItsAgeToAnotherAnchor(t *testing.T, f deleteFixture) {
	f.keys = slices.Concat([]string{strings.Repeat("z", wire.MaxKeySize)}, f.keys, listKeys("lost-record/", 4096))
	f.requireDeleted(3, f.newDelete([]byte("id"), func(*wire.Operation) bool { return true }))
	f.requireReplies("SET "+f.keys[1]+" 1", ok)
	_, err := f.newDelete([]byte("id"), func(o *wire.Operation) bool {
		if len(o.IdempotencyKey) > 0 && string(o.Key) != f.keys[0] {
			o.IdempotencyKey = []byte("expired")
		}
		if o.AttemptAge != 0 {
			o.SetAttemptAge(time.Hour)
		}
		return true
	}).deleteKeys()
	require.ErrorIs(t, err, dispatch.ErrUnknownOutcome)
	f.requireReplies("EXISTS "+f.keys[1], ":1")
}

// Before cluster version 3, the last delete is refused.
func testPartialDeleteHasAnUnknownOutcome(t *testing.T, f deleteFixture) {
	_, err := f.newDelete(nil, func(operation *wire.Operation) bool {
		if operation.Opcode == wire.OpPrepare {
			operation.BulkSize = 0
		}
		return operation.Opcode != wire.OpDelete || string(operation.Key) != f.keys[len(f.keys)-1]
	}).deleteKeys()
	require.Regexp(t, "^UNKNOWN ", f.server.metrics.recordFailure(err))
	f.requireCount(1)
}

func testDeleteOfLongKeys(t *testing.T, f deleteFixture) {
	keys := listKeys(strings.Repeat("k", wire.MaxKeySize-4), 200)
	f.requireReplies("SET "+keys[199]+" 1", ok)
	require.Equal(t, ":1\r\n", f.runCommand(append([]string{"DEL"}, keys...)...))
	f.requireReplies("EXISTS "+keys[199], ":0")
}

func testDeletePassesStalledOnes(t *testing.T, f deleteFixture) {
	require.NoError(t, f.server.deleteGate.slots.Acquire(t.Context(), maxDeleteCount))
	defer f.server.deleteGate.slots.Release(maxDeleteCount)
	f.requireDeleted(3, f.newDelete(nil, func(*wire.Operation) bool { return true }))
}

func TestWaitingDeleteExpiresDuringAShutdown(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	d := deleteFixture{server: server, keys: []string{"a"}}.newDelete(nil, func(*wire.Operation) bool { return false })
	d.initialDeadline -= time.Hour
	server.drainStart.Store(int64(server.platform.Monotonic() - drainRunTimeout))
	server.draining.Store(true)
	_, err := d.deleteKeys()
	require.ErrorIs(t, err, dispatch.ErrTimeout)
}

// The time for a commit ends after the first window, as it does in a shutdown.
func testDeleteStopsPreparingWithoutTime(t *testing.T, f deleteFixture) {
	prepareCount := 0
	d := f.newDelete(nil, func(operation *wire.Operation) bool {
		if operation.Opcode == wire.OpPrepare {
			prepareCount++
		}
		return true
	})
	d.maxDeadline = 0
	_, err := d.runAttempt()
	require.ErrorIs(t, err, dispatch.ErrNotApplied)
	require.LessOrEqual(t, prepareCount, windowLength)
	f.requireCount(3)
}

func testDeleteWithoutDiskSpace(t *testing.T, f deleteFixture) {
	d := f.newDelete(nil, nil)
	var hasFinish atomic.Bool
	d.sender = senderFunc(func(operation *wire.Operation, _ time.Duration, done dispatch.Callback, token uint64) error {
		hasFinish.CompareAndSwap(false, operation.Opcode == wire.OpFinish)
		done(token, nil, &dispatch.Error{Cause: dispatch.ErrDiskFull})
		return nil
	})
	_, err := d.deleteKeys()
	require.Regexp(t, "^ERR not applied: .* delete fewer keys", f.server.metrics.recordFailure(err))
	require.False(t, hasFinish.Load())
}
