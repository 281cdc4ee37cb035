package handoff_test

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/handoff"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	valueSize = 16 << 10
	// partCount is the number of exports that each key of a group with hasParts needs.
	partCount = 3
)

// fakeGroup stands for a replicated group: three services over one state, of which the first leads.
type fakeGroup struct {
	world     *simworld.World
	state     *ownership.State
	parts     map[string][]byte // The numbers of the parts that are stored, by key.
	hasParts  bool
	processes []*simworld.Process
	services  []*handoff.Service
	addresses []string
	// failureRate is the share of proposals that are lost.
	failureRate float64
	counts      handoff.OperationCounts
	commitDelay time.Duration
	timeOffset  time.Duration
	// followerFetchDuration is the time by which a follower's fetch advances its clock.
	followerFetchDuration time.Duration
	leaderFetchCount      int
}

type fakeReplica struct {
	*fakeGroup
	isLeader bool
	clock    *skewedPlatform
}

// skewedPlatform lets a task take time, which stands still in a simulation.
type skewedPlatform struct {
	*simworld.Process
	offset time.Duration
}

func (p *skewedPlatform) Monotonic() time.Duration { return p.Process.Monotonic() + p.offset }

func newFakeGroup(t *testing.T, world *simworld.World, id keyspace.GroupID) *fakeGroup {
	group := &fakeGroup{world: world, state: ownership.New(id), parts: map[string][]byte{}, commitDelay: 2 * time.Millisecond}
	for index := range 3 {
		address := fmt.Sprintf("group%d-%d", id, index)
		process, mux := world.NewProcess(address, transport.RoleNode), &transport.Mux{}
		_, err := process.Listen(address, mux)
		require.NoError(t, err)
		group.processes, group.addresses = append(group.processes, process), append(group.addresses, address)
		clock := &skewedPlatform{Process: process}
		group.services = append(group.services, handoff.Start(handoff.Config{
			Platform: clock, Network: process, Server: rpc.NewServer(mux), Replica: fakeReplica{group, index == 0, clock},
			Logger: slog.New(slog.DiscardHandler), RequestReport: func() {},
		}))
	}
	return group
}

func (r fakeReplica) Ownership() *ownership.State              { return r.state }
func (fakeReplica) IsOverloaded() bool                         { return false }
func (r fakeReplica) CountOperations() handoff.OperationCounts { return r.counts }
func (r fakeReplica) GetLeader() (bool, string)                { return r.isLeader, r.addresses[0] }

func (r fakeReplica) Propose(command *pb.OwnershipCommand, done func([]byte, error)) {
	r.world.After(r.commitDelay, func() {
		if r.world.Rand().Float64() < r.failureRate {
			done(nil, errors.New("proposal lost"))
			return
		}
		var effect ownership.Effect
		r.state, effect = r.state.Apply(command)
		r.services[0].Notify()
		switch effect.Action {
		case ownership.ActionRelease:
			done([]byte("record"), nil)
			return
		case ownership.ActionImport:
			r.importRecords(effect)
		case ownership.ActionDelete:
			clear(r.parts)
		}
		done(nil, nil)
	})
}

func (g *fakeGroup) importRecords(effect ownership.Effect) {
	for data := effect.Data; len(data) > 0; {
		var record wire.Record
		size, _ := record.Decode(data)
		if key, part := string(record.Key), byte(record.Revision); effect.Missing.Contains(record.Key) && !slices.Contains(g.parts[key], part) {
			g.parts[key] = append(g.parts[key], part)
		}
		data = data[size:]
	}
}

func (r fakeReplica) Export(_ keyspace.Generation, interval keyspace.Span, cursor []byte, maxBytes int) (handoff.Chunk, error) {
	chunk := handoff.Chunk{Covered: interval}
	for _, key := range slices.Sorted(maps.Keys(r.parts)) {
		if !interval.Contains([]byte(key)) {
			continue
		}
		if len(chunk.Data) >= maxBytes || r.hasParts && key != string(interval.Start) {
			chunk.Covered.End = []byte(key)
			break
		}
		record := wire.Record{Key: []byte(key), Value: make([]byte, valueSize), Revision: uint64(len(cursor))}
		chunk.Data = record.Append(chunk.Data)
		if r.hasParts && len(cursor) < partCount-1 {
			return handoff.Chunk{Data: chunk.Data, Cursor: append(cursor, 0)}, nil
		}
	}
	return chunk, nil
}

func (fakeReplica) ExportResults(_ keyspace.Generation, span keyspace.Span, _ []byte, _ int) (handoff.Chunk, error) {
	return handoff.Chunk{Covered: span}, nil
}

func (r fakeReplica) Now() int64 { return (r.world.Now() + r.timeOffset).Milliseconds() }

func (r fakeReplica) IsCached(key []byte) bool { return r.parts[string(key)] != nil }

// ListMissingKeys treats operations as one key.
func (r fakeReplica) ListMissingKeys(operations []byte) []byte {
	if r.parts[string(operations)] != nil {
		return nil
	}
	return operations
}

func (r fakeReplica) Fetch(_ keyspace.Generation, _ keyspace.Span, key []byte, _ int) ([]byte, error) {
	if r.isLeader {
		r.leaderFetchCount++
	} else {
		r.clock.offset += r.followerFetchDuration
	}
	return (&wire.Record{Key: key, Value: make([]byte, valueSize)}).Append(nil), nil
}

// move is a handoff of the whole key space from group 1 to group 2.
type move struct {
	world          *simworld.World
	source, target *fakeGroup
	directive      *pb.GroupDirective
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "key%05d", index) }

func newMove(t *testing.T, seed uint64, keyCount int) *move {
	world := simworld.NewWorld(seed)
	m := &move{world: world, source: newFakeGroup(t, world, 1), target: newFakeGroup(t, world, 2)}
	for index := range keyCount {
		m.source.parts[string(formatKey(index))] = []byte{0}
	}
	routes := &pb.RouteSet{
		Routes: []*pb.Route{{Id: 7, Generation: 2, Group: 2, SourceGroup: 1}},
		Groups: []*pb.GroupAddresses{{Group: 1, Addresses: m.source.addresses}, {Group: 2, Addresses: m.target.addresses}},
	}
	m.directive = &pb.GroupDirective{RouteVersion: 2, Routes: routes, Handoffs: routes}
	return m
}

func (m *move) sendDirective() {
	m.source.services[0].HandleDirective(m.directive)
	m.target.services[0].HandleDirective(m.directive)
}

func (m *move) waitForSourceReport(t *testing.T, expected pb.HandoffReport_Phase) {
	require.True(t, m.world.RunUntil(func() bool {
		var report pb.GroupReport
		m.source.services[0].FillReport(&report)
		return len(report.GetHandoffs()) == 1 && report.GetHandoffs()[0].GetPhase() == expected
	}, time.Minute), "the source did not report %s", expected)
}

func TestColdSweepIsPacedAndUrgentSweepIsNot(t *testing.T) {
	const keyCount = 2048 // 32 MiB.
	measureMove := func(urgentRouteIDs ...uint64) time.Duration {
		m := newMove(t, 1, keyCount)
		m.directive.UrgentRouteIds = urgentRouteIDs
		m.sendDirective()
		m.waitForSourceReport(t, pb.HandoffReport_DELETED)
		require.Len(t, m.target.parts, keyCount)
		return m.world.Now()
	}
	require.InDelta(t, 2, measureMove().Seconds(), 0.3)
	require.Less(t, measureMove(7), 500*time.Millisecond)
}

func TestSweepAdaptsToTheLoadOfTheTarget(t *testing.T) {
	const queueDelay = 30 * time.Millisecond
	for name, test := range map[string]struct {
		isUrgent    bool
		commitDelay time.Duration
		// The target's counts grow by load each millisecond, for loadMilliseconds.
		load             handoff.OperationCounts
		loadMilliseconds int
		expectedSeconds  float64
	}{
		"clients of other spans":       {false, time.Millisecond, handoff.OperationCounts{Admitted: 50}, 5000, 4},
		"clients of the span":          {false, time.Millisecond, handoff.OperationCounts{Admitted: 50, Importing: 50}, 5000, 1},
		"overload by other spans":      {false, queueDelay, handoff.OperationCounts{Admitted: 50, Shed: 1}, 5000, 4},
		"lasting overload by the span": {false, queueDelay, handoff.OperationCounts{Admitted: 50, Importing: 50, Shed: 1}, 5000, 1.1},
		"urgent, short overload":       {true, queueDelay, handoff.OperationCounts{Admitted: 50, Importing: 50, Shed: 1}, 500, 2},
		"urgent, lasting overload":     {true, queueDelay, handoff.OperationCounts{Admitted: 50, Importing: 50, Shed: 1}, 5000, 1.1},
	} {
		m := newMove(t, 1, 512) // 8 MiB.
		if m.target.commitDelay = test.commitDelay; test.isUrgent {
			m.directive.UrgentRouteIds = []uint64{7}
		}
		for index := range test.loadMilliseconds {
			m.world.After(time.Duration(index)*time.Millisecond, func() {
				counts := &m.target.counts
				counts.Admitted, counts.Importing, counts.Shed = counts.Admitted+test.load.Admitted, counts.Importing+test.load.Importing, counts.Shed+test.load.Shed
			})
		}
		m.sendDirective()
		m.waitForSourceReport(t, pb.HandoffReport_DELETED)
		require.InDelta(t, test.expectedSeconds, m.world.Now().Seconds(), 0.3, name)
	}
}

func TestPacingEndsOnlyIfItsOwnSpanIsHot(t *testing.T) {
	// measureRest returns the time for the last 16 MiB of 48.
	measureRest := func(route keyspace.RouteID, operationsPerMillisecond uint64) time.Duration {
		m := newMove(t, 1, 3072)
		m.sendDirective()
		require.True(t, m.world.RunUntil(func() bool { return len(m.target.parts) >= 2048 }, time.Minute))
		startTime := m.world.Now()
		m.target.commitDelay = 20 * time.Millisecond
		for index := range 10_000 {
			m.world.After(time.Duration(index)*time.Millisecond, func() {
				counts := &m.target.counts
				counts.Admitted, counts.Importing, counts.ImportingRoute = counts.Admitted+operationsPerMillisecond, counts.Importing+operationsPerMillisecond, route
			})
		}
		m.waitForSourceReport(t, pb.HandoffReport_DELETED)
		return m.world.Now() - startTime
	}
	require.Less(t, measureRest(7, 30), 1500*time.Millisecond)
	require.Greater(t, measureRest(7, 10), 3*time.Second)
	require.Greater(t, measureRest(8, 30), 3*time.Second)
}

func TestPullOvertakesTheSweep(t *testing.T) {
	m := newMove(t, 1, 2048)
	m.sendDirective()
	m.world.RunFor(100 * time.Millisecond)
	key := formatKey(2000)
	require.False(t, m.target.state.Find(key).CanServe(key))
	m.target.services[0].Pull(key)
	m.world.RunFor(10 * time.Millisecond)
	require.True(t, m.target.state.Find(key).CanServe(key))
	require.Less(t, len(m.target.parts), 500)
}

func TestFetchOvertakesTheSweepDespiteFailedReplicas(t *testing.T) {
	m := newMove(t, 1, 2048)
	m.sendDirective()
	m.world.RunFor(100 * time.Millisecond)
	m.source.processes[1].Kill()
	m.source.processes[2].Kill()
	key, isDone := formatKey(2000), false
	m.target.services[0].Fetch(key, key, func() { isDone = true })
	require.True(t, m.world.RunUntil(func() bool { return isDone }, 50*time.Millisecond))
	require.Contains(t, m.target.parts, string(key))
	require.False(t, m.target.state.Find(key).CanServe(key))

	m.target.services[0].Fetch(key, key, func() {})
	m.world.RunFor(50 * time.Millisecond)
	require.True(t, m.target.state.Find(key).CanServe(key), "the second use of a key imports its interval")
}

func TestSweepProceedsWhileFetchesWaitForTheDisk(t *testing.T) {
	m := newMove(t, 1, 256)
	for _, process := range m.source.processes {
		process.SetStalled("fetch", true)
	}
	m.sendDirective()
	m.world.RunFor(50 * time.Millisecond)
	key, isDone := formatKey(255), false
	m.target.services[0].Fetch(key, key, func() { isDone = true })
	m.world.RunFor(200 * time.Millisecond)
	require.False(t, isDone)
	require.Greater(t, len(m.target.parts), 200)
}

func TestSlowFollowersMoveFetchesToTheLeaderAndEndThePacing(t *testing.T) {
	const keyCount, fetchCount = 2048, 10
	for _, isSlow := range []bool{false, true} {
		m := newMove(t, 1, keyCount)
		if isSlow {
			m.source.followerFetchDuration = 50 * time.Millisecond
		}
		m.sendDirective()
		m.world.RunFor(50 * time.Millisecond)
		for index := range fetchCount {
			key, isDone := formatKey(keyCount-1-index), false
			m.target.services[0].Fetch(key, key, func() { isDone = true })
			require.True(t, m.world.RunUntil(func() bool { return isDone }, time.Second))
		}
		m.waitForSourceReport(t, pb.HandoffReport_DELETED)
		require.Equal(t, isSlow, m.world.Now() < time.Second, "the move took %s", m.world.Now())
		if isSlow {
			require.Equal(t, fetchCount-2, m.source.leaderFetchCount)
		} else {
			require.Zero(t, m.source.leaderFetchCount)
		}
	}
}

func TestUrgentSweepGrowsWithTheFetches(t *testing.T) {
	const keyCount = 2048
	measureMove := func(fetchCount int) time.Duration {
		m := newMove(t, 1, keyCount)
		m.directive.UrgentRouteIds, m.target.commitDelay = []uint64{7}, 10*time.Millisecond
		for index := range fetchCount {
			key := formatKey(keyCount - 1 - index)
			m.world.After(time.Duration(index)*3500*time.Microsecond, func() { m.target.services[0].Fetch(key, key, func() {}) })
		}
		m.sendDirective()
		m.waitForSourceReport(t, pb.HandoffReport_DELETED)
		return m.world.Now()
	}
	require.Less(t, measureMove(keyCount/2), measureMove(0)*4/5)
}

func TestMoveSurvivesLostProposalsAndFailedReplicas(t *testing.T) {
	const keyCount = 40
	for seed := range uint64(20) {
		m := newMove(t, seed, keyCount)
		m.source.failureRate, m.target.failureRate, m.source.hasParts = 0.2, 0.2, true
		m.source.processes[1].Pause()
		m.source.processes[2].Kill()
		m.sendDirective()
		for index := range keyCount {
			m.world.After(time.Duration(index)*10*time.Millisecond, func() { m.target.services[0].Pull(formatKey(index * 7 % keyCount)) })
		}
		m.waitForSourceReport(t, pb.HandoffReport_DELETED)
		for index := range keyCount {
			require.Len(t, m.target.parts[string(formatKey(index))], partCount, "seed %d, key %d", seed, index)
		}
	}
}

func TestCancelBeforeReleaseAbortsTheTarget(t *testing.T) {
	m := newMove(t, 1, 10)
	m.directive.Cancels = m.directive.GetHandoffs().GetRoutes()
	m.source.services[0].HandleDirective(m.directive)
	m.waitForSourceReport(t, pb.HandoffReport_CANCELLED)
	m.target.services[0].HandleDirective(m.directive)
	m.world.RunFor(time.Second)
	require.Equal(t, ownership.Owned, m.source.state.Find(nil).Phase)
	require.Equal(t, ownership.Absent, m.target.state.Find(nil).Phase)
	require.Equal(t, keyspace.Generation(2), m.target.state.Find(nil).Generation)
}

func TestSourceReleasesNothingWhileTheTimesDisagree(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		m := newMove(t, 1, 10)
		m.source.timeOffset = offset
		m.sendDirective()
		m.world.RunFor(time.Second)
		require.Equal(t, ownership.Owned, m.source.state.Find(nil).Phase)
		m.source.timeOffset = 0
		m.waitForSourceReport(t, pb.HandoffReport_DELETED)
	}
}
