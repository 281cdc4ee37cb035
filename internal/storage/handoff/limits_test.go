package handoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// cutIntoPieces replaces the handoff by pieceCount, each of keysPerPiece keys.
func (m *move) cutIntoPieces(pieceCount, keysPerPiece int) {
	routes := make([]keyspace.Route, pieceCount)
	for index := range routes {
		routes[index] = keyspace.Route{ID: keyspace.RouteID(7 + index), Generation: 2, Group: 2, SourceGroup: 1}
		if index > 0 {
			routes[index].Start = formatKey(index * keysPerPiece)
			routes[index-1].End = routes[index].Start
		}
	}
	m.directive.Routes.Routes = pb.NewRoutes(routes)
}

func TestManyPiecesOfLargeValuesAreImportedFewAtATimeAndAtThePace(t *testing.T) {
	const pieceCount = 64
	m := newMove(t, 1, pieceCount)
	m.cutIntoPieces(pieceCount, 1)
	m.source.recordSize = 1 << 20
	m.target.commitDelay = 100 * time.Millisecond
	m.sendDirective()
	require.True(t, m.world.RunUntil(func() bool { return len(m.target.parts) == pieceCount }, time.Minute))
	require.Less(t, m.target.maxProposedBytes, 10<<20)
	require.Greater(t, m.world.Now(), 2*time.Second, "an idle target imports two chunks at a time")
}

func TestManyLargeReleaseRecordsAreAcquiredFewAtATime(t *testing.T) {
	const pieceCount = 200
	m := newMove(t, 1, pieceCount)
	m.cutIntoPieces(pieceCount, 1)
	m.source.releaseRecord = make([]byte, 256<<10)
	m.target.commitDelay = 100 * time.Millisecond
	m.sendDirective()
	require.True(t, m.world.RunUntil(func() bool { return len(m.target.parts) == pieceCount }, time.Minute))
	require.Less(t, m.target.maxProposedBytes, 10<<20)
}

func TestPiecesThatDoNotFitOnTheTargetStayOnTheSource(t *testing.T) {
	const pieceCount, keysPerPiece = 4, 128 // 2 MiB each.
	m := newMove(t, 1, pieceCount*keysPerPiece)
	m.cutIntoPieces(pieceCount, keysPerPiece)
	m.target.diskBytes = 10 << 20
	m.sendDirective()
	m.world.RunFor(10 * time.Second)
	require.Len(t, m.target.parts, 2*keysPerPiece)
	require.Len(t, m.source.parts, 2*keysPerPiece)
	for key := range m.source.parts {
		require.True(t, m.source.state.Find([]byte(key)).Cancelled)
		require.Equal(t, ownership.Absent, m.target.state.Find([]byte(key)).Phase)
	}
}

func TestNewLeaderCountsThePiecesThatItsGroupHasReleased(t *testing.T) {
	const pieceCount, keysPerPiece = 4, 128 // 2 MiB each.
	m := newMove(t, 1, pieceCount*keysPerPiece)
	m.cutIntoPieces(pieceCount, keysPerPiece)
	m.target.diskBytes = 10 << 20
	m.source.services[0].HandleDirective(m.directive)
	m.world.RunFor(time.Second)
	for _, route := range m.directive.GetHandoffs().GetRoutes()[:2] {
		release := &pb.OwnershipCommand_Release{Release: &pb.ReleaseRequest{Route: route}}
		m.source.state, _ = m.source.state.Apply(&pb.OwnershipCommand{Step: release})
	}
	m.sendDirective()
	m.world.RunFor(10 * time.Second)
	importedCount := len(m.target.parts)
	require.Equal(t, 2*keysPerPiece, importedCount)
	require.Len(t, m.source.parts, 2*keysPerPiece)
}

func TestSweepPausesAtTheDiskReserve(t *testing.T) {
	const keyCount = 1024 // 16 MiB.
	m := newSlowMove(t, keyCount)
	m.sendDirective()
	m.world.RunFor(100 * time.Millisecond)
	m.target.diskBytes = 4 << 20
	m.world.RunFor(10 * time.Second)
	require.InDelta(t, 4<<20, len(m.target.parts)*valueSize, 256<<10)

	key := formatKey(keyCount - 1)
	m.target.services[0].Pull(key)
	m.world.RunFor(time.Second)
	require.True(t, m.target.state.Find(key).CanServe(key), "reads continue")
	m.target.diskBytes = 1 << 30
	m.waitForSourceReport(t, pb.HandoffReport_DELETED)
}

func TestOmittedTransactionsAreImportedBeforeAcquire(t *testing.T) {
	for seed := range uint64(20) {
		m := newMove(t, seed, 1)
		m.source.releaseRecord = []byte(omittingRecord)
		m.source.failureRate = 0.2
		m.target.failureRate = 0.2
		m.source.processes[2].Kill()
		m.sendDirective()
		require.True(t, m.world.RunUntil(func() bool { return m.target.state.Find(nil).IsAcquired() }, time.Minute))
		require.Equal(t, []byte{0, 1, 2}, m.target.transactionParts, "seed %d", seed)
	}
}

func TestRoutesOfSeveralSourcesShareTheSpaceOfTheirTarget(t *testing.T) {
	const sourceCount, keysPerSource = 3, 256 // 4 MiB each.
	m := newMove(t, 1, 0)
	m.cutIntoPieces(sourceCount, keysPerSource)
	m.target.diskBytes = 9 << 20
	routes := m.directive.GetRoutes()
	for index, route := range routes.GetRoutes() {
		route.SourceGroup = uint32(3 + index)
		source := newFakeGroup(t, m.world, keyspace.GroupID(route.GetSourceGroup()))
		for number := range keysPerSource {
			source.parts[string(formatKey(index*keysPerSource+number))] = []byte{0}
		}
		routes.Groups = append(routes.Groups, &pb.GroupAddresses{Group: route.GetSourceGroup(), Addresses: source.addresses})
		source.services[0].HandleDirective(m.directive)
	}
	target := m.target.services[0]
	target.HandleDirective(m.directive)
	m.world.RunFor(100 * time.Millisecond)
	require.InDelta(t, (keysPerSource-len(m.target.parts))*valueSize, target.GetIncomingBytes(), 256<<10)
	m.world.RunFor(10 * time.Second)
	importedCount := len(m.target.parts)
	require.Equal(t, keysPerSource, importedCount)
	require.Zero(t, target.GetIncomingBytes())
}

func TestPullsLeaveTheLastReserveToTheLog(t *testing.T) {
	const keyCount = 1024
	m := newSlowMove(t, keyCount)
	m.sendDirective()
	m.world.RunFor(time.Second)
	m.target.diskBytes = 0
	key := formatKey(keyCount - 1)
	m.target.services[0].Pull(key)
	m.world.RunFor(time.Second)
	require.False(t, m.target.state.Find(key).CanServe(key))
	m.target.diskBytes = 1 << 30
	m.waitForSourceReport(t, pb.HandoffReport_DELETED)
}

func TestImportingRouteThatDoesNotFitStaysIfItsUpdateFollowsTheCancellation(t *testing.T) {
	const keyCount = 2048 // 32 MiB.
	m := newSlowMove(t, keyCount)
	m.sendDirective()
	m.world.RunFor(100 * time.Millisecond)
	m.target.commitDelay = 100 * time.Millisecond
	third := newFakeGroup(t, m.world, 3)
	third.diskBytes = 10 << 20
	routes := &pb.RouteSet{
		Routes: []*pb.Route{{Id: 8, Generation: 3, Group: 3, SourceGroup: 2}},
		Groups: append(m.directive.Routes.Groups, &pb.GroupAddresses{Group: 3, Addresses: third.addresses}),
	}
	directive := &pb.GroupDirective{RouteVersion: 3, Routes: routes, Handoffs: routes}
	third.services[0].HandleDirective(directive)
	m.world.RunFor(m.target.commitDelay / 2)
	require.Equal(t, ownership.Importing, m.target.state.Find(nil).Phase)
	m.target.services[0].HandleDirective(directive)
	m.world.RunFor(time.Minute)
	require.Empty(t, third.importedSizes)
	require.Equal(t, ownership.Absent, third.state.Find(nil).Phase)
	require.Len(t, m.target.parts, keyCount)
}

// Two earlier leaders of group 2 have each released a piece of 4 MiB to group 3, which has no space for the third.
func TestNewLeaderCountsAPieceThatWasReleasedDuringItsImport(t *testing.T) {
	for _, importTime := range []time.Duration{20 * time.Millisecond, time.Minute} {
		m := newSlowMove(t, 768)
		m.sendDirective()
		m.world.RunFor(importTime)
		third := newFakeGroup(t, m.world, 3)
		third.diskBytes = 10 << 20
		routes := &pb.RouteSet{
			Routes: pb.NewRoutes([]keyspace.Route{
				{ID: 8, Generation: 3, Group: 3, SourceGroup: 2, Span: keyspace.Span{End: formatKey(256)}},
				{ID: 9, Generation: 3, Group: 3, SourceGroup: 2, Span: keyspace.Span{Start: formatKey(256), End: formatKey(512)}},
				{ID: 10, Generation: 3, Group: 3, SourceGroup: 2, Span: keyspace.Span{Start: formatKey(512)}},
			}),
			Groups: append(m.directive.Routes.Groups, &pb.GroupAddresses{Group: 3, Addresses: third.addresses}),
		}
		m.target.services[0].HandleDirective(&pb.GroupDirective{RouteVersion: 3, Routes: routes, Handoffs: routes})
		m.world.RunFor(10 * time.Millisecond)
		for _, route := range routes.Routes[1:] {
			release := &pb.OwnershipCommand_Release{Release: &pb.ReleaseRequest{Route: route}}
			m.target.state, _ = m.target.state.Apply(&pb.OwnershipCommand{Step: release})
			require.Equal(t, ownership.Released, m.target.state.Find(route.Start).Phase)
		}
		third.services[0].HandleDirective(&pb.GroupDirective{RouteVersion: 3, Routes: routes, Handoffs: routes})
		m.world.RunFor(time.Minute)
		for _, spanState := range third.state.SpanStates() {
			isStopped := spanState.Phase == ownership.Importing && (fakeReplica{third, 0}).GetWritableBytes() <= 0
			require.False(t, isStopped, "an import has stopped on a full disk after %d keys", len(third.parts))
		}
		require.Len(t, third.parts, 512)
	}
}

// A checkpoint of a fast import needs the space for its tables beside the log and the reserve for them.
func TestSweepOnASmallDiskKeepsToTheMinimumPace(t *testing.T) {
	const keyCount = 2048 // 32 MiB.
	m := newMove(t, 1, keyCount)
	m.target.diskBytes = 80 << 20
	m.sendDirective()
	m.waitForSourceReport(t, pb.HandoffReport_DELETED)
	require.Len(t, m.target.parts, keyCount)
	require.InDelta(t, 16, m.world.Now().Seconds(), 1)
}
