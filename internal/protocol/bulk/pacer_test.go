package bulk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// queueModel is a disk that copies maxRate beside its clients, who wait behind any excess.
type queueModel struct {
	world *simworld.World
	// pacer limits the copy, and observer sees the clients.
	pacer, observer *Pacer
	maxRate         float64
	// baseLatency is 0 for a node without clients.
	baseLatency time.Duration
	freeTime    time.Duration
}

func newQueueModel(maxRate float64, baseLatency time.Duration) *queueModel {
	world := simworld.NewWorld(1)
	pacer := NewPacer(world.NewProcess("node", transport.RoleNode))
	return &queueModel{world: world, pacer: pacer, observer: pacer, maxRate: maxRate, baseLatency: baseLatency}
}

// copyFor returns the rate of a copy, and the longest wait behind it.
func (m *queueModel) copyFor(duration time.Duration) (rate float64, maxWait time.Duration) {
	chunkCount := 0
	for end := m.world.Now() + duration; m.world.Now() < end; chunkCount++ {
		m.world.RunFor(max(m.pacer.Reserve(MaxChunkSize), 100*time.Microsecond))
		wait := max(m.freeTime-m.world.Now(), 0)
		maxWait = max(maxWait, wait)
		m.freeTime = m.world.Now() + wait + time.Duration(MaxChunkSize/m.maxRate*float64(time.Second))
		if m.baseLatency != 0 {
			m.observer.ObserveLatency(m.baseLatency + wait)
		}
	}
	return float64(chunkCount*MaxChunkSize) / duration.Seconds(), maxWait
}

func TestPacerFindsTheSpareCapacity(t *testing.T) {
	for _, baseLatency := range []time.Duration{time.Millisecond, 60 * time.Millisecond} {
		for _, maxRate := range []float64{80e6, 200e6, 800e6} {
			rate, maxWait := newQueueModel(maxRate, baseLatency).copyFor(time.Minute)
			require.Greater(t, rate, 0.7*maxRate)
			require.Less(t, maxWait, 45*time.Millisecond)
		}
	}
}

func TestPacerDoesNotLimitANodeWithoutClients(t *testing.T) {
	rate, _ := newQueueModel(1e12, 0).copyFor(2 * time.Second)
	require.Greater(t, rate, 2e9)
}

func TestPacerAcceptsALastingRiseOfTheLatency(t *testing.T) {
	m := newQueueModel(200e6, time.Millisecond)
	m.copyFor(5 * time.Second)
	m.baseLatency = 60 * time.Millisecond
	m.copyFor(time.Second)
	require.EqualValues(t, MinRate, m.pacer.GetRate())
	m.copyFor(baselineCount * baselinePeriod)
	rate, _ := m.copyFor(5 * time.Second)
	require.Greater(t, rate, 140e6)
}

func TestYieldKeepsTheMinimumRateForItsDuration(t *testing.T) {
	m := newQueueModel(800e6, time.Millisecond)
	m.copyFor(5 * time.Second)
	m.pacer.Yield(2 * time.Second)
	rate, _ := m.copyFor(2 * time.Second)
	require.InEpsilon(t, MinRate, rate, 0.05)
	rate, _ = m.copyFor(5 * time.Second)
	require.Greater(t, rate, 200e6)
}

func TestFollowerTakesTheSignalOfItsLeader(t *testing.T) {
	m := newQueueModel(200e6, time.Millisecond)
	m.observer = NewPacer(m.world.NewProcess("leader", transport.RoleNode))
	var sendSignal func()
	sendSignal = func() {
		m.pacer.ObserveSignal(m.observer.GetSignal())
		m.world.After(100*time.Millisecond, sendSignal)
	}
	sendSignal()
	require.False(t, m.pacer.IsInUse())
	rate, maxWait := m.copyFor(time.Minute)
	require.True(t, m.pacer.IsInUse())
	require.Greater(t, rate, 140e6)
	require.Less(t, maxWait, 100*time.Millisecond)
	m.observer.Yield(time.Minute)
	m.copyFor(time.Second)
	require.EqualValues(t, MinRate, m.pacer.GetRate())
}
