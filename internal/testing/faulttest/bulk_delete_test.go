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
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// deleteFixture is keys on both groups that need two windows. existingKeys of them exist.
type deleteFixture struct {
	bulkFixture
	keys         []string
	existingKeys []string
}

const firstWindowLength = 1024

func TestBulkDelete(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for name, test := range map[string]func(*testing.T, deleteFixture){
		"crash":                      testCrashDuringDelete,
		"lost locks":                 testDeleteAfterLostLocks,
		"renewal":                    testDeleteRenewsItsLocks,
		"expiry":                     testExpiryDuringDelete,
		"stalled deletes":            testDeletePassesStalledOnes,
		"full disk":                  testDeleteWithoutDiskSpace,
		"shutdown":                   testDeleteStopsPreparingInAShutdown,
		"window size":                testWindowsOfPreparesAreLimitedByTheirAnchor,
		"repeat":                     testRepeatedDeleteNeedsOnlyItsFirstKey,
		"answered repeats":           testAnsweredRepeatsRenewNoRecord,
		"long first key, old claim":  testRefusedRepeatsRenewNoClaim,
		"refusal":                    testRefusedDeleteStoresNoRecord,
		"long first key, repeat":     testRepeatedDeleteNeedsOnlyOneRecord,
		"long first key, refusal":    testDeleteThatFailsAfterItsClaimRunsLater,
		"long first key, old result": testDeleteWhoseResultHasExpiredIsRefused,
		"long first key, restored":   testDeleteEndsAtThePlaceholderOfItsClaim,
		"long first key, paused":     testLateCommitOfADeleteIsRefused,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := deleteFixture{
				bulkFixture:  startCluster(t, clusterOptions{seed: 1}).newBulkFixture(),
				keys:         slices.Concat(formatKeys("a", firstWindowLength), formatKeys("z", 10)),
				existingKeys: []string{"a0", "a1", "z9"},
			}
			f.write(newPut("a0", "1"), newPut("a1", "1"), newPut("z9", "1"))
			test(t, f)
			f.cluster.pollUntil(f.cluster.describeTransactionState)
		})
	}
}

// runDelete deletes the keys. Each operation passes filter, unless that is nil, and fails if it returns false.
func (f deleteFixture) runDelete(idempotencyKey string, filter func(*wire.Operation) bool) *bulkOutcome {
	return f.runDeleteScript(idempotencyKey, bulkScript{beforeOperation: filter})
}

func (f deleteFixture) runDeleteScript(idempotencyKey string, script bulkScript) *bulkOutcome {
	return f.runScript(script, func() *bulkOutcome { return f.startDelete(f.keys, idempotencyKey, nil) })
}

func (f deleteFixture) requireDeleted(expected int64, outcome *bulkOutcome) {
	t := f.cluster.t
	t.Helper()
	require.NoError(t, outcome.Err)
	require.Equal(t, wire.StatusOK, outcome.Status)
	require.Equal(t, expected, outcome.DeletedCount)
}

func (f deleteFixture) requireValues(expected ...string) {
	f.cluster.t.Helper()
	require.Equal(f.cluster.t, expected, f.readValues(f.existingKeys, bulkScript{}))
}

// withLongFirstKey returns f with a first key on the second group that is too long for an anchor.
func (f deleteFixture) withLongFirstKey() deleteFixture {
	f.keys = slices.Concat([]string{strings.Repeat("z", wire.MaxKeySize)}, f.keys, formatKeys("b", 4096))
	return f
}

// lowerRetentionToOneMinute returns once the groups have applied that retention.
func (f deleteFixture) lowerRetentionToOneMinute() {
	f.cluster.operator.setRetention(time.Minute)
	f.cluster.runFor(3 * timing.HeartbeatInterval)
}

func isNoBulkCommit(operation *wire.Operation) bool { return !operation.IsBulkCommit() }

// The coordinator sends no finish, first without a commit, and then after one.
func testCrashDuringDelete(t *testing.T, f deleteFixture) {
	outcome := f.runDelete("", func(o *wire.Operation) bool { return o.Opcode == wire.OpPrepare })
	require.ErrorIs(t, outcome.Err, dispatch.ErrNotApplied)
	f.requireValues("1", "1", "1")
	f.requireDeleted(3, f.runDelete("", func(o *wire.Operation) bool { return o.Opcode != wire.OpFinish }))
	f.requireValues("-", "-", "-")
}

// The write waits until the leader has ended the lock of its key.
func testDeleteAfterLostLocks(_ *testing.T, f deleteFixture) {
	write := sync.OnceFunc(func() { f.write(newPut("a2", "1")) })
	script := bulkScript{dropsRenewals: true, beforeOperation: func(o *wire.Operation) bool {
		if o.Opcode == wire.OpCommit {
			write()
		}
		return true
	}}
	f.requireDeleted(4, f.runDeleteScript("", script))
	f.requireValues("-", "-", "-")
}

// Every attempt takes longer than locks last without a renewal.
func testDeleteRenewsItsLocks(_ *testing.T, f deleteFixture) {
	f.requireDeleted(3, f.runDelete("", func(operation *wire.Operation) bool {
		if operation.Opcode == wire.OpCommit {
			f.cluster.runFor(2 * timing.ResolveDelay)
		}
		return true
	}))
	f.requireValues("-", "-", "-")
}

// A key is due by the time of the other group, but not by that of its own.
func testExpiryDuringDelete(_ *testing.T, f deleteFixture) {
	f.write(newExpiringPut("a0", "1", 30*time.Minute), newExpiringPut("a1", "1", 2*time.Hour))
	script := bulkScript{changeResult: shiftPrepareTimes(time.Hour, func(key string) bool { return key == "z9" })}
	f.requireDeleted(2, f.runDeleteScript("", script))
	f.requireValues("-", "-", "-")
}

// Deletes on a group that is down occupy all slots.
func testDeletePassesStalledOnes(t *testing.T, f deleteFixture) {
	c := f.cluster
	c.pollUntil(c.describeTransactionState)
	forEach(c.groups[targetGroup], (*machine).kill)
	for _, prefix := range formatKeys("z/", 20) {
		f.startDelete(formatKeys(prefix+"/", 2), "", nil)
	}
	f.keys = f.keys[:firstWindowLength]
	f.requireDeleted(2, f.runDelete("", nil))
	require.Len(t, f.pending, 20)
	c.endFaults()
	f.stopWorkers()
}

func testDeleteWithoutDiskSpace(t *testing.T, f deleteFixture) {
	f.sender = senderFunc(func(operation *wire.Operation) error {
		require.Equal(t, wire.OpPrepare, operation.Opcode)
		return &dispatch.Error{Cause: dispatch.ErrDiskFull}
	})
	outcome := f.startDelete(f.keys, "", nil)
	f.stopWorkers()
	require.ErrorIs(t, outcome.Err, dispatch.ErrNotApplied)
	require.ErrorContains(t, outcome.Err, "delete fewer keys")
}

// senderFunc refuses each operation with its result.
type senderFunc func(*wire.Operation) error

func (f senderFunc) Submit(operation *wire.Operation, _ time.Duration, _ dispatch.Callback, _ uint64) error {
	return f(operation)
}

// Each window is prompt, so it would extend the deadline.
func testDeleteStopsPreparingInAShutdown(t *testing.T, f deleteFixture) {
	f.keys = slices.Concat(f.keys, formatKeys("b", 8*firstWindowLength))
	f.shutdownDeadline = 1
	prepareCount := 0
	outcome := f.runDelete("", func(operation *wire.Operation) bool {
		if operation.Opcode == wire.OpPrepare {
			if prepareCount%firstWindowLength == 0 {
				f.cluster.runFor(bulkTestTimeout / 5)
			}
			prepareCount++
		}
		return true
	})
	require.ErrorIs(t, outcome.Err, dispatch.ErrNotApplied)
	require.ErrorIs(t, outcome.Err, dispatch.ErrTimeout)
	require.LessOrEqual(t, prepareCount, 5*firstWindowLength)
	f.requireValues("1", "1", "1")
}

func testWindowsOfPreparesAreLimitedByTheirAnchor(t *testing.T, f deleteFixture) {
	f.keys = slices.Concat([]string{strings.Repeat("k", wire.MaxKeySize)}, f.keys)
	windowSize := 0
	f.runDelete("id", func(operation *wire.Operation) bool {
		if operation.Opcode == wire.OpPrepare {
			windowSize += len(operation.Value)
		}
		return operation.Opcode != wire.OpPrepare
	})
	require.Positive(t, windowSize)
	require.Less(t, windowSize, 512<<10)
}

// Only a record in the first key's group outlives an outage of that group.
func testRepeatedDeleteNeedsOnlyItsFirstKey(_ *testing.T, f deleteFixture) {
	slices.Reverse(f.keys)
	f.requireDeleted(3, f.runDelete("id", func(o *wire.Operation) bool {
		return len(o.IdempotencyKey) == 0 || string(o.Key) == f.keys[0]
	}))
	f.write(newPut("a1", "2"))
	f.requireDeleted(3, f.runDelete("id", func(o *wire.Operation) bool { return o.Key[0] == 'z' }))
	f.requireValues("-", "2", "-")
}

func testAnsweredRepeatsRenewNoRecord(_ *testing.T, f deleteFixture) {
	f.lowerRetentionToOneMinute()
	f.requireDeleted(3, f.runDelete("id", nil))
	f.write(newPut("a1", "2"))
	f.cluster.runFor(55 * time.Second)
	f.requireDeleted(3, f.runDelete("id", nil))
	f.cluster.runFor(55 * time.Second)
	f.requireDeleted(1, f.runDelete("id", nil))
}

// The first repeat finds a claim that is older than the retention.
func testRefusedRepeatsRenewNoClaim(t *testing.T, f deleteFixture) {
	f.lowerRetentionToOneMinute()
	f = f.withLongFirstKey()
	require.ErrorIs(t, f.runDelete("id", isNoBulkCommit).Err, dispatch.ErrUnknownOutcome)
	f.cluster.runFor(70 * time.Second)
	require.Equal(t, wire.StatusRetentionExceeded, f.runDelete("id", nil).Status)
	f.cluster.runFor(40 * time.Second)
	f.requireDeleted(3, f.runDelete("id", nil))
}

func testRefusedDeleteStoresNoRecord(t *testing.T, f deleteFixture) {
	other := f
	other.keys = f.keys[:len(f.keys)-1]
	require.ErrorIs(t, other.runDelete("id", isNoBulkCommit).Err, dispatch.ErrNotApplied)
	f.requireDeleted(3, f.runDelete("id", nil))
	f.write(newPut("a1", "2"))
	require.Equal(t, wire.StatusIdempotencyMismatch, other.runDelete("id", nil).Status)
	f.requireValues("-", "2", "-")
}

func testRepeatedDeleteNeedsOnlyOneRecord(_ *testing.T, f deleteFixture) {
	c := f.cluster
	f = f.withLongFirstKey()
	f.requireDeleted(3, f.runDelete("id", nil))
	f.write(newPut("a1", "2"))
	for _, group := range c.groups[1:] {
		forEach(group, (*machine).kill)
		f.requireDeleted(3, f.runDelete("id", nil))
		c.endFaults()
	}
	f.requireValues("-", "2", "-")
}

// The repeat comes late in the retention, and its result then lasts for a whole one, also through an outage.
func testDeleteThatFailsAfterItsClaimRunsLater(t *testing.T, f deleteFixture) {
	c := f.cluster
	f.lowerRetentionToOneMinute()
	f = f.withLongFirstKey()
	require.ErrorIs(t, f.runDelete("id", isNoBulkCommit).Err, dispatch.ErrUnknownOutcome)
	f.requireValues("1", "1", "1")
	c.runFor(50 * time.Second)
	f.requireDeleted(3, f.runDelete("id", f.isNoResultCopy))
	f.write(newPut("a1", "2"))
	c.runFor(55 * time.Second)
	f.requireRefusalAfterOutage()
}

// isNoResultCopy is a filter for a coordinator that crashes before it has copied the result to the first key.
func (f deleteFixture) isNoResultCopy(o *wire.Operation) bool {
	return o.Opcode != wire.OpCommit || string(o.Key) != f.keys[0] || string(o.IdempotencyKey) == "id"
}

// requireRefusalAfterOutage repeats the delete after an outage of the first key's group that outlasts the result.
func (f deleteFixture) requireRefusalAfterOutage() {
	c := f.cluster
	forEach(c.groups[targetGroup], (*machine).kill)
	c.runFor(100 * time.Second)
	c.endFaults()
	require.Equal(c.t, wire.StatusRetentionExceeded, f.runDelete("id", nil).Status)
	f.requireValues("-", "2", "-")
}

func testDeleteWhoseResultHasExpiredIsRefused(_ *testing.T, f deleteFixture) {
	f.lowerRetentionToOneMinute()
	f = f.withLongFirstKey()
	f.requireDeleted(3, f.runDelete("id", f.isNoResultCopy))
	f.write(newPut("a1", "2"))
	f.requireRefusalAfterOutage()
}

// The first call had failed after its claim, of which an abandoned restore has stored only a placeholder.
func testDeleteEndsAtThePlaceholderOfItsClaim(t *testing.T, f deleteFixture) {
	claimCount := 0
	script := bulkScript{refusal: &dispatch.Error{Cause: dispatch.ErrResultExpired, Unknown: true}}
	script.beforeOperation = func(operation *wire.Operation) bool {
		if operation.Opcode == wire.OpCommit {
			claimCount++
		}
		return operation.Opcode != wire.OpCommit
	}
	outcome := f.withLongFirstKey().runDeleteScript("id", script)
	require.ErrorIs(t, outcome.Err, dispatch.ErrResultExpired)
	require.ErrorIs(t, outcome.Err, dispatch.ErrUnknownOutcome)
	require.Equal(t, 1, claimCount)
	f.requireValues("1", "1", "1")
}

// The commit waits in the socket of the anchor's paused leader. If it applied, its result would outlive the claim.
func testLateCommitOfADeleteIsRefused(t *testing.T, f deleteFixture) {
	c := f.cluster
	f.timeout = 100 * time.Second
	f.startCoordinator()
	f = f.withLongFirstKey()
	var statuses []wire.Status
	pause := sync.OnceFunc(func() {
		forEach(c.groups[sourceGroup], func(m *machine) { m.setPaused(true) })
		c.world.After(52*time.Second, c.endFaults)
	})
	script := bulkScript{changeResult: func(operation *wire.Operation, result *wire.Result) {
		if operation.IsBulkCommit() {
			statuses = append(statuses, result.Status)
		}
	}}
	script.beforeOperation = func(operation *wire.Operation) bool {
		if operation.IsBulkCommit() {
			pause()
		}
		return true
	}
	f.requireDeleted(3, f.runDeleteScript("id", script))
	require.Equal(t, []wire.Status{wire.StatusConflict, wire.StatusOK}, statuses)
}
