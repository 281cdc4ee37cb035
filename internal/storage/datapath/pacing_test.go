package datapath

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	modelStep = 20 * time.Microsecond
	// modelRoundTime is the duration of each entry and quorum round.
	modelRoundTime = 15 * modelStep
)

// pacingModel plays a log with one entry in flight, and clients that send one operation in each frame.
type pacingModel struct {
	*leader
	random *rand.Rand
	conn   capturingConn
	// sendTimes is indexed by the sequence minus 1.
	sendTimes    []time.Duration
	latencies    []time.Duration
	pendingCount int
	hasEntry     bool
	roundCount   int
}

func newPacingModel(t *testing.T) *pacingModel {
	return &pacingModel{leader: newOwner(t), random: rand.New(rand.NewPCG(1, 2))}
}

func (m *pacingModel) sendOperation(operation wire.Operation) {
	m.sendTimes = append(m.sendTimes, m.process.Monotonic())
	m.pendingCount++
	request := m.newRequest(1, uint64(len(m.sendTimes)), operation)
	request.Watermark = uint64(max(len(m.sendTimes)-1000, 1))
	require.NoError(m.t, m.server.HandleFrame(&m.conn, transport.KindData, request.Append(nil)))
}

func (m *pacingModel) sendGetOrPut() {
	key := strconv.Itoa(len(m.sendTimes) % 100)
	m.sendOperation([]wire.Operation{newGet(key), newPut(key, "1")}[m.random.IntN(2)])
}

// sendAtRate is one step of an open loop.
func (m *pacingModel) sendAtRate(rate float64) {
	if m.random.Float64() < rate*modelStep.Seconds() {
		m.sendGetOrPut()
	}
}

// runSteps calls sendLoad in each step of duration. It returns the median latency and the operations of a round.
func (m *pacingModel) runSteps(duration time.Duration, sendLoad func()) (median time.Duration, roundSize float64) {
	m.latencies = nil
	m.roundCount = 0
	for range duration / modelStep {
		sendLoad()
		m.startRounds()
		m.world.RunFor(modelStep)
		for _, frame := range m.conn.frames {
			for _, response := range decodeResponses(m.t, frame) {
				for _, result := range decodeResults(m.t, response.Results) {
					require.Equal(m.t, wire.StatusOK, result.Status)
					m.latencies = append(m.latencies, m.process.Monotonic()-m.sendTimes[result.Sequence-1])
					m.pendingCount--
				}
			}
		}
		m.conn.frames = nil
	}
	slices.Sort(m.latencies)
	return m.latencies[len(m.latencies)/2], float64(len(m.latencies)) / float64(m.roundCount)
}

func (m *pacingModel) startRounds() {
	if !m.hasEntry {
		if proposal, found := m.server.TakeProposal(); found {
			m.hasEntry = true
			m.roundCount++
			m.server.timers.After(modelRoundTime, func() {
				m.hasEntry = false
				m.apply(proposal)
			})
		}
	}
	for _, done := range m.barriers {
		m.roundCount++
		m.server.timers.After(modelRoundTime, func() { done(1, nil) })
	}
	m.barriers = nil
}

// runUntilDelayed sends an open loop until a put waits for the pacer, and the log is idle.
func (m *pacingModel) runUntilDelayed() {
	m.runSteps(300*time.Millisecond, func() { m.sendAtRate(10_000) })
	for !m.server.pacer.isDelaying || m.hasEntry || m.server.reads.pendingRounds > 0 {
		m.sendAtRate(10_000)
		m.startRounds()
		m.world.RunFor(modelStep)
	}
	m.sendOperation(newPut("a", "1"))
	_, found := m.server.TakeProposal()
	require.False(m.t, found)
}

func TestPacingFillsTheRoundsOfAnOpenLoop(t *testing.T) {
	m := newPacingModel(t)
	sendLoad := func() { m.sendAtRate(10_000) }
	m.runSteps(time.Second, sendLoad)
	median, roundSize := m.runSteps(4*time.Second, sendLoad)
	require.Greater(t, roundSize, 10.0, "rounds without pacing have 2 operations")
	require.Less(t, median, modelRoundTime+time.Millisecond)

	median, _ = m.runSteps(10*time.Millisecond, func() {})
	require.Zero(t, m.pendingCount, "the timer ends the last delay")
	require.LessOrEqual(t, median, roundInterval+2*modelRoundTime)
}

func TestPacingStopsDelayingALoneClient(t *testing.T) {
	m := newPacingModel(t)
	m.runUntilDelayed()
	sendIfIdle := func() {
		if m.pendingCount == 0 {
			m.sendGetOrPut()
		}
	}
	m.runSteps((maxLoneDelayCount+2)*roundInterval, sendIfIdle)
	m.runSteps(time.Second, sendIfIdle)
	require.LessOrEqual(t, slices.Max(m.latencies), modelRoundTime+4*modelStep)
}

func TestPacingLeavesAClosedLoopItsThroughput(t *testing.T) {
	for _, callerCount := range []int{2, 8, 24} {
		m := newPacingModel(t)
		const duration = 2 * time.Second
		m.runSteps(duration, func() {
			if m.pendingCount < callerCount {
				m.sendGetOrPut()
			}
		})
		// An operation waits for at most the round in flight and its own.
		minCount := callerCount * int(duration/(2*modelRoundTime))
		require.Greater(t, len(m.latencies), minCount*9/10, "%d callers", callerCount)
	}
}

func TestUrgentOperationsAndFullRoundsAreNotDelayed(t *testing.T) {
	lockHolderGet := newGet("b")
	lockHolderGet.Flags = wire.FlagLockHolder
	for name, operations := range map[string][]wire.Operation{
		"prepare":     {newPrepare(1, newPut(lockedKey, "1"))},
		"finish":      {newFinish(1, 0)},
		"commit":      {newTransactional(wire.OpCommit, "b", wire.Transaction{}, newPut("b", "1"))},
		"multi-get":   {newTransactional(wire.OpMultiGet, "b", wire.Transaction{}, newGet("b"))},
		"locked get":  {lockHolderGet},
		"full round":  slices.Repeat([]wire.Operation{newPut("b", "1")}, fullRoundSize),
		"large value": {newPut("b", string(make([]byte, 64<<10)))},
	} {
		m := newPacingModel(t)
		m.runUntilDelayed()
		for _, operation := range operations {
			m.sendOperation(operation)
		}
		proposal, found := m.server.TakeProposal()
		require.True(t, found, name)
		require.Empty(t, m.server.reads.tasks, name)
		if !operations[0].Opcode.IsWrite() {
			require.Empty(t, proposal.Tag.(*Entry).sharingReads, "%s waits for no sync", name)
		}
	}
}

func TestPacedReadsWaitOnlyForAFastSync(t *testing.T) {
	for syncLatency, isShared := range map[time.Duration]bool{maxSharedSyncLatency: true, 4 * time.Millisecond: false} {
		m := newPacingModel(t)
		m.status.AppendLatency = syncLatency
		m.runUntilDelayed()
		m.sendOperation(newGet("a"))
		m.world.RunFor(roundInterval)
		require.Equal(t, isShared, len(m.barriers) == 0, "sync latency %s", syncLatency)
	}
}
