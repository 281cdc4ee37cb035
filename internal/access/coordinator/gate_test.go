package coordinator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// queueModel is a submitter on which each key's first byte is its group. Commits wait in one queue, and are aborted
// if that takes timing.ResolveDelay. The group "x" answers nothing.
type queueModel struct {
	dispatch.Submitter
	t           *testing.T
	world       *simworld.World
	process     *simworld.Process
	coordinator *Coordinator
	serviceTime time.Duration
	timeout     time.Duration
	// networkDelay is added to the latency of every operation that reaches a group.
	networkDelay time.Duration
	// resolveTime, unless it is 0, is the work that a commit leaves if it has no answer by its deadline.
	resolveTime time.Duration
	// idleTime is when the queue will be empty.
	idleTime time.Duration
	// outcomeCounts counts the transactions by the cause of their failure, or nil.
	outcomeCounts map[error]int
	// loadWeights sums the load weights of the operations of two-phase commits, by opcode.
	loadWeights map[wire.Opcode]int
}

func newQueueModel(t *testing.T, serviceTime time.Duration) *queueModel {
	m := &queueModel{t: t, world: simworld.NewWorld(1), serviceTime: serviceTime, outcomeCounts: map[error]int{}}
	m.timeout = testTimeout
	m.loadWeights = map[wire.Opcode]int{}
	m.process = m.world.NewProcess("client", transport.RoleWrite)
	m.coordinator = New(Config{Platform: m.process, Submitter: m})
	return m
}

func (*queueModel) GetClusterTime() int64 { return 1 }

func (m *queueModel) Submit(
	operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64,
) error {
	r := newRequest(m.t, operation, callback, token)
	now := m.world.Now()
	if !r.body.ID.IsZero() {
		m.loadWeights[r.Opcode] += r.GetLoadWeight()
	}
	switch {
	case r.Key[0] == 'x':
		m.world.After(deadline-now, func() { r.fail(dispatch.ErrTimeout, false) })
	case r.Opcode != wire.OpCommit:
		m.world.After(time.Millisecond+m.networkDelay, r.succeed)
	case r.body.ID.IsZero():
		group := uint64(r.listSteps()[1].Key[0])
		m.world.After(0, func() { r.answer(wire.StatusNotOwned, wire.Result{Sequence: 1, Revision: group}) })
	case m.resolveTime > 0 && m.idleTime > deadline:
		m.idleTime += m.resolveTime
		m.world.After(deadline-now, func() { r.fail(dispatch.ErrTimeout, true) })
	default:
		m.idleTime = max(m.idleTime, now) + m.serviceTime
		answer := r.succeed
		if m.idleTime-now >= timing.ResolveDelay {
			answer = func() { r.answer(wire.StatusAborted) }
		}
		m.world.After(m.idleTime-now+m.networkDelay, answer)
	}
	return nil
}

func (m *queueModel) submit(keys string, count int) {
	transaction := newPuts(keys)
	for range count {
		deadline := m.process.Monotonic() + m.timeout
		require.NoError(m.t, m.coordinator.Submit(&transaction, deadline, func(_ uint64, _ *Outcome, err error) {
			if failure, hasFailed := errors.AsType[*dispatch.Error](err); hasFailed {
				require.False(m.t, failure.Unknown && m.resolveTime == 0)
				err = failure.Cause
			}
			m.outcomeCounts[err]++
		}, 0))
	}
}

func (m *queueModel) requireIdle() {
	require.Zero(m.t, m.coordinator.GetPendingBytes())
	require.Zero(m.t, m.coordinator.lockHolderCount+m.coordinator.waitingCount)
}

func TestGoodputSurvivesAnOverload(t *testing.T) {
	t.Parallel()
	const capacity, secondCount = 2000, 10
	m := newQueueModel(t, time.Second/capacity)
	for range 100 * secondCount {
		m.submit("a b", 2*capacity/100)
		m.world.RunFor(10 * time.Millisecond)
	}
	require.Greater(t, m.outcomeCounts[nil], capacity*secondCount*8/10)
	m.world.RunFor(testTimeout)
	require.Equal(t, 2*capacity*secondCount, m.outcomeCounts[nil]+m.outcomeCounts[dispatch.ErrOverloaded])
	m.requireIdle()
}

// The leaders of the participants send the anchor a resolve for each abandoned intent, which it cannot shed.
func TestAbandonedAttemptsDoNotSustainAnOverload(t *testing.T) {
	t.Parallel()
	const capacity, rate = 2000, 1200
	m := newQueueModel(t, time.Second/capacity)
	m.timeout = time.Second
	m.resolveTime = 2 * m.serviceTime
	for step := range 1000 {
		switch step {
		case 100:
			m.idleTime = m.world.Now() + 1500*time.Millisecond // A stall.
		case 800:
			clear(m.outcomeCounts)
		}
		m.submit("a b", rate/100)
		m.world.RunFor(10 * time.Millisecond)
	}
	require.InEpsilon(t, 2*rate, m.outcomeCounts[nil], 0.05, "outcomes %v", m.outcomeCounts)
}

func TestTransactionsAtAGateCountOnceAsOfferedLoad(t *testing.T) {
	t.Parallel()
	const capacity, rate = 500, 10_000
	m := newQueueModel(t, time.Second/capacity)
	for step := range 500 {
		if step == 300 { // The gate has found its limit, so no attempt is repeated.
			clear(m.loadWeights)
		}
		m.submit("a b", rate/100)
		m.world.RunFor(10 * time.Millisecond)
	}
	require.InEpsilon(t, 2*rate, m.loadWeights[wire.OpPrepare], 0.1)
	require.InEpsilon(t, 2*rate, m.loadWeights[wire.OpCommit], 0.1)
}

func TestASilentParticipantDelaysOtherTransactionsOnlyBriefly(t *testing.T) {
	m := newQueueModel(t, time.Microsecond)
	m.submit("a x", initialGateLimit)
	m.world.RunFor(time.Millisecond)
	m.submit("a b", 1)
	m.world.RunFor(2*gatePeriod + 10*time.Millisecond)
	require.Equal(t, map[error]int{nil: 1}, m.outcomeCounts)
	m.world.RunFor(testTimeout)
	m.requireIdle()
}

// The latency rises for good, but not with the load.
func TestASlowNetworkIsNoOverload(t *testing.T) {
	t.Parallel()
	const rate, secondCount = 2000, 6
	for _, delay := range []time.Duration{60 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
		m := newQueueModel(t, time.Microsecond)
		for step := range 100 * secondCount {
			if step == 100 {
				m.networkDelay = delay
			}
			m.submit("a b", rate/100)
			m.world.RunFor(10 * time.Millisecond)
		}
		require.Zero(t, m.coordinator.waitingCount, "delay %s", delay)
		m.world.RunFor(testTimeout)
		require.Equal(t, map[error]int{nil: rate * secondCount}, m.outcomeCounts, "delay %s", delay)
		m.requireIdle()
	}
}

// The varying delay stands for a step of other operations, which a relief ends.
func TestAShortCongestionOfOtherOperationsFailsNothing(t *testing.T) {
	t.Parallel()
	const rate, step = 4000, 10 * time.Millisecond
	m := newQueueModel(t, time.Microsecond)
	m.timeout = time.Second
	submittedCount := 0
	for _, delayMs := range []time.Duration{0, 0, 90, 90, 130, 130, 180, 180, 130, 130, 180, 180, 110, 110, 0, 0, 0, 0} {
		m.networkDelay = delayMs * time.Millisecond
		for range gatePeriod / step {
			m.submit("a b", rate/100)
			submittedCount += rate / 100
			m.world.RunFor(step)
		}
	}
	m.world.RunFor(m.timeout)
	require.Equal(t, map[error]int{nil: submittedCount}, m.outcomeCounts)
}

// The burst takes a third of its timeout.
func TestABurstFailsNothing(t *testing.T) {
	t.Parallel()
	const capacity = 6000
	m := newQueueModel(t, time.Second/capacity)
	m.submit("a b", 10_000)
	m.world.RunFor(testTimeout)
	require.Equal(t, map[error]int{nil: 10_000}, m.outcomeCounts)
}

func TestTheQueueOfAGateIsEmptyASecondAfterAnOverload(t *testing.T) {
	t.Parallel()
	const capacity = 2000
	m := newQueueModel(t, time.Second/capacity)
	for step := range 600 {
		if step < 500 {
			m.submit("a b", 3*capacity/100)
		} else {
			m.submit("a b", capacity/2/100)
		}
		m.world.RunFor(10 * time.Millisecond)
	}
	require.Zero(t, m.coordinator.waitingCount)
}

// The delays stand for the backlog of other coordinators, and then for the group's work after the burst.
func TestAGateThatOthersHaveStarvedOpensWithinASecondOfTheirBurst(t *testing.T) {
	t.Parallel()
	for cycleCount := 8; cycleCount <= 12; cycleCount++ {
		require.Zero(t, countWaitingAfterBurst(t, cycleCount), "after %d cycles", cycleCount)
	}
}

func countWaitingAfterBurst(t *testing.T, cycleCount int) int {
	const capacity, step = 4000, 10 * time.Millisecond
	m := newQueueModel(t, time.Second/capacity)
	m.timeout = time.Second
	sendLoad := func(rate int, delay, duration time.Duration) {
		m.networkDelay = delay
		for range duration / step {
			m.submit("a b", rate/int(time.Second/step))
			m.world.RunFor(step)
		}
	}
	sendLoad(capacity/2, 0, gatePeriod)
	for range cycleCount {
		sendLoad(3*capacity, 70*time.Millisecond, gatePeriod)
		sendLoad(3*capacity, 110*time.Millisecond, gatePeriod)
	}
	sendLoad(capacity/2, 30*time.Millisecond, time.Second)
	return m.coordinator.waitingCount
}

func TestARareConflictLocksNoHotKey(t *testing.T) {
	var keys contendedKeys
	steps := []step{{key: []byte("seat"), group: 2}, {key: []byte("buyer"), group: 2}, {key: []byte("stock"), group: 1}}
	require.EqualValues(t, 2, keys.selectAnchor(steps).group)
	for range 100 {
		keys.add([]byte("stock"))
	}
	keys.add([]byte("buyer"))
	require.EqualValues(t, 1, keys.selectAnchor(steps).group)
	for index := range 4 * len(keys.entries) {
		keys.add(fmt.Append(nil, "buyer", index))
	}
	require.EqualValues(t, 1, keys.selectAnchor(steps).group)
}

func TestCloseEndsTheTransactionsAtAGate(t *testing.T) {
	m := newQueueModel(t, time.Microsecond)
	m.submit("a x", initialGateLimit+1)
	m.world.RunFor(time.Millisecond)
	isClosed := false
	m.coordinator.Close(func() { isClosed = true })
	require.True(t, m.world.RunUntil(func() bool { return isClosed }, 2*timing.ResolveDelay))
	require.Equal(t, map[error]int{dispatch.ErrClosed: 1}, m.outcomeCounts)
}
