package resolver

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

var testID = wire.TransactionID{StartTime: 1, Random: 2}

// harness is a resolver whose operations the test answers.
type harness struct {
	t        *testing.T
	world    *simworld.World
	table    *transactions.Table
	resolver *Resolver
	isLeader bool
	log      strings.Builder
	// shedCount is the result of Config.CountShed.
	shedCount uint64
	// pending has the unanswered operations by their description.
	pending map[string]func(*wire.Result, error)
}

func newHarness(t *testing.T) *harness {
	h := &harness{
		t: t, world: simworld.NewWorld(1), table: transactions.NewTable(), isLeader: true,
		pending: map[string]func(*wire.Result, error){},
	}
	process := h.world.NewProcess("node", transport.RoleNode)
	h.resolver = Start(Config{
		Platform: process, Executor: process.NewExecutor("resolver"), Logger: slog.New(slog.NewTextHandler(&h.log, nil)),
		CountShed:      func() uint64 { return h.shedCount },
		IsLeader:       func() bool { return h.isLeader },
		GetClusterTime: func() int64 { return h.world.Now().Milliseconds() },
		ListBacklog: func(last transactions.Serial) (transactions.Backlog, transactions.Serial) {
			return h.table.ListBacklog(last, func([]byte) bool { return true }), h.table.LastSerial()
		},
		Submit: func(operation *wire.Operation, _ time.Duration, done func(*wire.Result, error)) {
			require.NoError(t, operation.Validate())
			description := fmt.Sprintf("%s %s %d", operation.Opcode, operation.Key, operation.GetTransaction().CommitTime)
			if operation.Flags.Has(wire.FlagReadRole) {
				description += " as a reader"
			} else if operation.Flags.Has(wire.FlagBulk) {
				description += " for secondaries"
			}
			require.Nil(t, h.pending[description], description)
			h.pending[description] = done
		},
	})
	return h
}

func (h *harness) answer(description string, result *wire.Result, err error) {
	h.t.Helper()
	done := h.pending[description]
	require.NotNil(h.t, done, "%q is not among %v", description, h.pending)
	delete(h.pending, description)
	done(result, err)
}

func TestIntentIsFinishedAsItsAnchorDecides(t *testing.T) {
	for _, commitTime := range []int64{0, 77} {
		h := newHarness(t)
		h.table.AddIntent(transactions.Intent{ID: testID, Key: []byte("key"), Anchor: []byte("anchor")})
		h.world.RunFor(timing.ResolveDelay - pollInterval/2)
		require.Empty(t, h.pending, "the coordinator still has time")
		h.world.RunFor(time.Second)
		h.answer("resolve anchor 0", nil, errors.New("timed out"))
		require.Empty(t, h.pending, "silence is no abort")
		h.world.RunFor(pollInterval)
		decision := (&wire.TransactionResult{Time: commitTime}).Append(nil)
		h.answer("resolve anchor 0", &wire.Result{Status: wire.StatusOK, Value: decision}, nil)
		h.answer(fmt.Sprint("finish key ", commitTime), &wire.Result{Status: wire.StatusOK}, nil)
	}
}

func TestResolveTimeDelaysAResolveWithinItsLimit(t *testing.T) {
	for resolveTime, expected := range map[time.Duration]time.Duration{
		time.Millisecond: timing.ResolveDelay, timing.MaxResolveDelay: timing.MaxResolveDelay, time.Hour: timing.ResolveDelay,
	} {
		h := newHarness(t)
		h.table.AddIntent(transactions.Intent{ID: testID, Key: []byte("key"), ResolveTime: resolveTime.Milliseconds()})
		h.world.RunUntil(func() bool { return len(h.pending) > 0 }, time.Minute)
		require.InDelta(t, expected, h.world.Now(), float64(2*pollInterval))
	}
}

func TestCommitRecordIsForgottenOnlyAfterEveryFinish(t *testing.T) {
	h := newHarness(t)
	h.isLeader = false
	participants := wire.AppendBytes(wire.AppendBytes(nil, []byte("a")), []byte("b"))
	h.table.AddCommit(transactions.CommitRecord{ID: testID, Anchor: []byte("anchor"), Participants: participants, Time: 7})
	h.world.RunFor(time.Second)
	require.Empty(t, h.pending)
	require.Equal(t, 1, h.resolver.CountAbandoned())

	h.isLeader = true
	h.world.RunFor(pollInterval)
	success := &wire.Result{Status: wire.StatusOK}
	h.answer("finish a 7", nil, errors.New("timed out"))
	h.answer("finish b 7", success, nil)
	require.Empty(t, h.pending)
	h.world.RunFor(pollInterval)
	h.answer("finish a 7", success, nil)
	require.Len(t, h.pending, 1)
	h.answer("finish b 7", success, nil)
	h.answer("forget anchor 0", success, nil)
}

func TestIntentsOfAnUnavailableGroupDelayNoOther(t *testing.T) {
	h := newHarness(t)
	for index := range 3 * maxStartCount {
		key := fmt.Append(nil, "unavailable", index)
		h.table.AddIntent(transactions.Intent{ID: testID, Key: key, Anchor: key})
	}
	h.world.RunFor(time.Second)
	h.table.AddIntent(transactions.Intent{ID: testID, Key: []byte("key"), Anchor: []byte("anchor")})
	h.world.RunFor(timing.ResolveDelay + 2*pollInterval)
	require.NotNil(t, h.pending["resolve anchor 0"])
}

func TestWarningHoldsNoKey(t *testing.T) {
	h := newHarness(t)
	h.table.AddIntent(transactions.Intent{ID: testID, Key: []byte("secret-key"), Anchor: []byte("secret-anchor")})
	h.world.RunFor(time.Second)
	h.answer("resolve secret-anchor 0", nil, errors.New("group 2 has no leader"))
	require.Contains(t, h.log.String(), "group 2 has no leader")
	require.NotContains(t, h.log.String(), "secret")
}

// A reader names the anchor of its intent, whose answer must not end a writer's intent with the same ID.
func TestIntentOfAReaderIsFinishedWithItsRole(t *testing.T) {
	h := newHarness(t)
	h.table.AddIntent(transactions.Intent{ID: testID, Key: []byte("key"), Anchor: []byte("anchor"), HasReadRole: true})
	h.world.RunFor(time.Second)
	h.answer("resolve anchor 0", &wire.Result{Status: wire.StatusOK, Value: (&wire.TransactionResult{}).Append(nil)}, nil)
	require.NotNil(t, h.pending["finish key 0 as a reader"])
}

func TestSecondariesShareOneResolveThatThePrimaryDefers(t *testing.T) {
	h := newHarness(t)
	for _, key := range []string{"anchor", "a", "b"} {
		h.table.AddIntent(transactions.Intent{ID: testID, Key: []byte(key), Anchor: []byte("anchor"), BulkSize: 1000})
	}
	for range 2 * pollsPerDelay {
		h.table.CheckPrimary([]byte("anchor"), testID, true)
		h.world.RunFor(pollInterval)
	}
	h.answer("resolve anchor 0 for secondaries", &wire.Result{Status: wire.StatusConflict}, nil)
	require.Empty(t, h.pending)
	require.Empty(t, h.log.String())
	h.world.RunFor(pollInterval)
	require.Zero(t, h.resolver.CountAbandoned())

	h.world.RunFor(timing.ResolveDelay)
	require.Equal(t, 3, h.resolver.CountAbandoned())
	decision := &wire.Result{Status: wire.StatusOK, Value: (&wire.TransactionResult{Time: 7}).Append(nil)}
	h.answer("resolve anchor 0", decision, nil)
	h.answer("resolve anchor 0 for secondaries", decision, nil)
	for _, key := range []string{"anchor", "a", "b"} {
		h.answer("finish "+key+" 7", &wire.Result{Status: wire.StatusOK}, nil)
	}
}

func TestLongCommitRecordResumesAtItsFailedWindow(t *testing.T) {
	h := newHarness(t)
	record := transactions.CommitRecord{ID: testID, Anchor: []byte("anchor"), Time: 7}
	for index := range 3 * finishWindowLength {
		record.Participants = wire.AppendBytes(record.Participants, fmt.Append(nil, index))
	}
	h.table.AddCommit(record)
	success := &wire.Result{Status: wire.StatusOK}
	answerWindow := func(number int, firstErr error) {
		h.world.RunFor(time.Second)
		require.Len(t, h.pending, finishWindowLength)
		for index := range finishWindowLength {
			h.answer(fmt.Sprintf("finish %d 7", number*finishWindowLength+index), success, firstErr)
			firstErr = nil
		}
	}
	answerWindow(0, nil)
	answerWindow(1, errors.New("timed out"))
	answerWindow(1, nil)
	answerWindow(2, errors.New("timed out"))
	answerWindow(2, nil)
	h.answer("forget anchor 0", success, nil)
}
