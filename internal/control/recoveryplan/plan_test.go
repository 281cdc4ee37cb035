package recoveryplan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The models in packages search and ownership check the plans of handoffs. These tests cover what they omit.

const testIncarnation = 1000

func newSpan(start string, phase pb.InventorySpan_Phase, generation uint64, group uint32) *pb.InventorySpan {
	return &pb.InventorySpan{Route: &pb.Route{Start: []byte(start), Generation: generation, Group: group}, Phase: phase}
}

func newAbsent(start string) *pb.InventorySpan { return newSpan(start, pb.InventorySpan_ABSENT, 0, 0) }

func newInventory(group uint32, spans ...*pb.InventorySpan) *pb.GroupInventory {
	return &pb.GroupInventory{Group: group, RouteVersion: 1, Spans: spans}
}

func newOwner(group uint32, generation uint64) *pb.GroupInventory {
	return newInventory(group, newSpan("", pb.InventorySpan_OWNED, generation, group))
}

func mustBuild(t *testing.T, inventories ...*pb.GroupInventory) *Plan {
	plan, err := Build(Input{Incarnation: testIncarnation, Inventories: inventories})
	require.NoError(t, err)
	return plan
}

func formatLosses(plan *Plan) (lines []string) {
	for _, lossy := range plan.LossySpans {
		lines = append(lines, fmt.Sprintf("%s on %d: %s %d", lossy.Span, lossy.Owner, lossy.Cause, lossy.Group))
	}
	return lines
}

func TestPlanNamesOnlyTheSpansThatNoIntactGroupProves(t *testing.T) {
	forced := newOwner(1, 1)
	forced.IsForced = true
	importing := newSpan("m", pb.InventorySpan_IMPORTING, 3, 2)
	importing.OriginGroup = 1
	intact := newInventory(2, newAbsent(""), newSpan("d", pb.InventorySpan_OWNED, 2, 2), importing,
		newSpan("t", pb.InventorySpan_RELEASED, 4, 3))
	intact.Revision = 7
	plan := mustBuild(t, intact, forced)
	require.Equal(t, []string{
		`["", "d") on 1: forced 1`, `["m", "t") on 2: forced 1`, `["t", +inf) on 2: missing_copy 3`,
	}, formatLosses(plan))

	retained := map[string]bool{}
	for _, oldCopy := range plan.OldCopies {
		retained[oldCopy.Span.String()] = oldCopy.IsRetained
	}
	require.Equal(t, map[string]bool{`["d", "m")`: true, `["m", "t")`: false, `["t", +inf)`: true}, retained)
	require.EqualValues(t, 7+lostRevisionGap, plan.Installs[0].GetMinRevision())
}

// The target of a handoff has its source delete the copy, so it must own all of the keys. An origin is a whole span.
func TestOldCopyIsCutWhereItsOwnerChangesOrItHasAnOrigin(t *testing.T) {
	stale := newOwner(1, 2)
	stale.IsForced = true
	left := newInventory(2, newSpan("", pb.InventorySpan_OWNED, 3, 2), newSpan("d", pb.InventorySpan_OWNED, 3, 2),
		newAbsent("m"))
	right := newInventory(3, newAbsent(""), newSpan("m", pb.InventorySpan_OWNED, 3, 3))
	require.Len(t, mustBuild(t, stale, left, right).OldCopies, 2)

	stale.Spans[0].Phase = pb.InventorySpan_IMPORTING
	stale.Spans[0].OriginGroup = 4
	origin := newInventory(4, newSpan("", pb.InventorySpan_RELEASED, 2, 1))
	plan := mustBuild(t, stale, left, right, origin)
	require.Len(t, plan.OldCopies, 6)
	for index, span := range plan.Installs[0].GetSpans() {
		require.True(t, proto.Equal(span.GetOrigin(), plan.Installs[3].GetSpans()[index].GetRoute()))
	}
}

func TestSpanWithoutACopyStartsEmpty(t *testing.T) {
	plan := mustBuild(t, newInventory(4, newAbsent(""), newSpan("m", pb.InventorySpan_PREPARED, 2, 4)))
	require.Equal(t, []string{`["", +inf) on 4: no_copy 0`}, formatLosses(plan))
	require.Len(t, plan.Routes, 2)

	plan = mustBuild(t)
	require.Equal(t, []string{`["", +inf) on 0: no_copy 0`}, formatLosses(plan))
	require.Empty(t, plan.Routes)
}

// A forced catalog of release 0.2.0 could give the first route to a second group.
func TestOperatorDecidesBetweenTwoServingCopies(t *testing.T) {
	input := Input{Incarnation: testIncarnation, Inventories: []*pb.GroupInventory{newOwner(1, 1), newOwner(2, 5)}}
	_, err := Build(input)
	require.EqualError(t, err, "groups 2 and 1 both serve a span, and neither is preferred")

	input.PreferredGroups = []keyspace.GroupID{1}
	plan, err := Build(input)
	require.NoError(t, err)
	require.Equal(t, []string{`["", +inf) on 1: conflict 2`}, formatLosses(plan))
	require.True(t, plan.OldCopies[0].IsRetained)
}

func TestPlanIgnoresAnOmittedGroupButNotALaterOne(t *testing.T) {
	current := newOwner(2, 501)
	current.RouteVersion = 501
	current.Installed = &pb.RecoveryRecord{Incarnation: 500, Groups: []uint32{2}}
	created := newInventory(3, newAbsent(""))
	created.RouteVersion = 0
	plan := mustBuild(t, newOwner(1, 9), current, created)
	require.Equal(t, []keyspace.GroupID{1}, plan.OmittedGroups)
	require.Equal(t, []uint32{2, 3}, plan.Record.GetGroups())
	require.Empty(t, plan.LossySpans)
	require.Empty(t, plan.OldCopies)
}

// Two forced catalogs from equally old disks have the same term, and have issued the same epochs and IDs.
func TestCountersExceedThoseOfAnIncarnationThatTheCatalogHasLost(t *testing.T) {
	inventory := newOwner(1, 1)
	input := Input{Inventories: []*pb.GroupInventory{inventory}, LastRouteID: 1, LastImportEpoch: 1 << 48}
	input.Incarnation = SelectIncarnation(input.Inventories, 1, 99)
	first, err := Build(input)
	require.NoError(t, err)
	inventory.SealedIncarnation = input.Incarnation
	inventory.Installed = first.Record
	inventory.RouteVersion = first.Version
	inventory.Spans[0].Route.Id = uint64(first.LastRouteID)

	input.Incarnation = SelectIncarnation(input.Inventories, 1, 0)
	second, err := Build(input)
	require.NoError(t, err)
	require.GreaterOrEqual(t, second.Version, first.Version+incarnationGap)
	require.Greater(t, second.Routes[0].ID, first.LastRouteID)
	require.GreaterOrEqual(t, second.Record.GetFirstImportEpoch(), first.Record.GetFirstImportEpoch()+importEpochGap)
}

func TestPlanOfTheLargestClusterFitsInLogEntries(t *testing.T) {
	suite.RequireFull(t)
	const routeCount = 500_000
	stale := newOwner(1, 1)
	stale.IsForced = true
	owner := newOwner(2, 2)
	for index := 1; index < routeCount; index++ {
		owner.Spans = append(owner.Spans, newSpan(fmt.Sprintf("%026d", index), pb.InventorySpan_OWNED, 2, 2))
	}
	input := Input{Incarnation: 1 << 50, Inventories: []*pb.GroupInventory{stale, owner}, LastRouteID: 1 << 52}
	plan, err := Build(input)
	require.NoError(t, err)
	require.Len(t, plan.Routes, routeCount)
	require.Len(t, plan.OldCopies, 1)
	require.Less(t, proto.Size(plan.Installs[1]), replication.MaxProposalSize/2)
}

// Groups 2 and 3 are within their limits, and the old log of group 1 has all of their keys in one span.
func TestInstallOfACopyWithManyOwnersTakesSeveralEntries(t *testing.T) {
	const routeCount = 9000
	stale := newOwner(1, 1)
	stale.IsForced = true
	owners := []*pb.GroupInventory{newInventory(2, newAbsent("")), newInventory(3, newAbsent(""))}
	for index := range routeCount {
		start := fmt.Sprintf("%0*d", wire.MaxKeySize, index)
		owner := owners[index%2]
		other := owners[1-index%2]
		owner.Spans = append(owner.Spans, newSpan(start, pb.InventorySpan_OWNED, 2, owner.Group))
		other.Spans = append(other.Spans, newAbsent(start))
	}
	install := mustBuild(t, stale, owners[0], owners[1]).Installs[0]
	require.Greater(t, proto.Size(install), replication.MaxProposalSize)

	var spans []*pb.InstalledSpan
	for _, request := range DivideInstall(install, 1<<20) {
		require.Less(t, proto.Size(request), 1<<20+2*wire.MaxKeySize)
		require.Len(t, spans, int(request.FirstSpanIndex))
		spans = append(spans, request.Spans...)
		require.Equal(t, len(spans) < len(install.Spans), request.HasMoreSpans)
	}
	require.True(t, slices.Equal(install.Spans, spans))
}

func TestMalformedInventoriesAreRefused(t *testing.T) {
	for expected, inventories := range map[string][]*pb.GroupInventory{
		"two inventories":     {newOwner(1, 1), newOwner(1, 1)},
		"omits the first key": {newInventory(1, newAbsent("a"))},
		"out of order":        {newInventory(1, newAbsent(""), newAbsent("b"), newAbsent("a"))},
	} {
		_, err := Build(Input{Incarnation: testIncarnation, Inventories: inventories})
		require.ErrorContains(t, err, expected)
	}
}

// The old log of group 1 has released one span, whose keys now alternate between groups 2 and 3. A directive that
// listed all of its pieces would exceed a frame.
func TestPlanRetainsReleasedCopiesBeyondTheLimit(t *testing.T) {
	const routeCount = 2 * maxAutomaticDeletionCount
	stale := newInventory(1, newSpan("", pb.InventorySpan_RELEASED, 2, 2))
	stale.IsForced = true
	owners := []*pb.GroupInventory{newInventory(2), newInventory(3)}
	for index := range routeCount {
		start := ""
		if index > 0 {
			start = fmt.Sprintf("%05d", index)
		}
		owner := owners[index%2]
		other := owners[1-index%2]
		owner.Spans = append(owner.Spans, newSpan(start, pb.InventorySpan_OWNED, 3, owner.Group))
		other.Spans = append(other.Spans, newAbsent(start))
	}
	plan := mustBuild(t, stale, owners[0], owners[1])
	require.Empty(t, plan.LossySpans)
	require.Len(t, plan.OldCopies, routeCount)
	deleted := slices.DeleteFunc(plan.OldCopies, func(oldCopy OldCopy) bool { return oldCopy.IsRetained })
	require.Len(t, deleted, maxAutomaticDeletionCount)
}
