package catalog_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog/catalogtest"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// fixture is a catalog of active groups whose commands all have one term.
type fixture struct {
	*catalog.State
	t      require.TestingT
	term   uint64
	timeMs int64
}

func newFixture(t require.TestingT, groupCount int) *fixture {
	state, err := catalogtest.NewState(groupCount, time.UnixMilli(1))
	require.NoError(t, err)
	return &fixture{State: state, t: t, term: 5, timeMs: 1}
}

func (f *fixture) apply(command *pb.CatalogCommand) (*pb.CommandResult, error) {
	command.Term = cmp.Or(command.Term, f.term)
	return f.Apply(command, f.term, f.timeMs)
}

func (f *fixture) mustApply(command *pb.CatalogCommand) *pb.CommandResult {
	result, err := f.apply(command)
	require.NoError(f.t, err)
	return result
}

func (f *fixture) findRoute(key string) catalog.RouteInfo {
	route, found := f.FindRoute([]byte(key))
	require.True(f.t, found)
	return route
}

// newChange replaces the routes that contain keys.
func (f *fixture) newChange(keys []string, pieces ...*pb.RoutePiece) *pb.RouteChange {
	change := &pb.RouteChange{Pieces: pieces, Decision: &pb.DecisionRecord{Reason: "test"}}
	for _, key := range keys {
		change.Replaced = append(change.Replaced, f.findRoute(key).Reference())
	}
	return change
}

func (f *fixture) change(key string, pieces ...*pb.RoutePiece) {
	f.mustApply(newChanges(true, f.newChange([]string{key}, pieces...)))
}

func (f *fixture) updateHandoff(key string, kind pb.HandoffUpdate_Kind) {
	f.mustApply(newUpdates(&pb.HandoffUpdate{Kind: kind, Route: f.findRoute(key).Reference(), BytesMoved: 100}))
}

func (f *fixture) skip(routeID uint64, reason string) {
	f.mustApply(wrapChanges(&pb.ChangeRoutes{Skips: []*pb.DecisionRecord{{RouteId: routeID, Reason: reason}}}))
}

func (f *fixture) listDecisions() []*pb.DecisionRecord { return slices.Collect(f.DecisionsAfter(0)) }

func newPiece(start string, group uint32) *pb.RoutePiece {
	return &pb.RoutePiece{Start: []byte(start), Group: group}
}

func wrapChanges(changes *pb.ChangeRoutes) *pb.CatalogCommand {
	return &pb.CatalogCommand{Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: changes}}
}

func newChanges(atomic bool, changes ...*pb.RouteChange) *pb.CatalogCommand {
	return wrapChanges(&pb.ChangeRoutes{Atomic: atomic, Changes: changes})
}

func newUpdates(updates ...*pb.HandoffUpdate) *pb.CatalogCommand {
	return &pb.CatalogCommand{
		Action: &pb.CatalogCommand_UpdateHandoffs{UpdateHandoffs: &pb.UpdateHandoffs{Updates: updates}},
	}
}

func newRegistration(node *pb.NodeRecord) *pb.CatalogCommand {
	return &pb.CatalogCommand{Action: &pb.CatalogCommand_RegisterNode{RegisterNode: node}}
}

func formatRoutes(routes []keyspace.Route) (texts []string) {
	for _, route := range routes {
		texts = append(texts,
			fmt.Sprintf("%s-%s g%d %d>%d", route.Start, route.End, route.Generation, route.SourceGroup, route.Group))
	}
	return texts
}

func (f *fixture) requireRoutes(expected ...string) {
	require.Equal(f.t, expected, formatRoutes(slices.Collect(f.Routes().All())))
}

func TestSplitHandoffAndGiveBack(t *testing.T) {
	f := newFixture(t, 3)
	f.requireRoutes("- g1 0>1")
	f.change("", newPiece("", 0), newPiece("b", 2), newPiece("c", 3), newPiece("d", 1))
	f.requireRoutes("-b g2 0>1", "b-c g2 1>2", "c-d g2 1>3", "d- g2 0>1")
	require.Len(t, f.ListHandoffs(), 2)

	_, err := f.apply(newChanges(true, f.newChange([]string{"b"}, newPiece("b", 3))))
	require.ErrorIs(t, err, catalog.ErrStaleRoute, "a moving route must not change")

	f.updateHandoff("c", pb.HandoffUpdate_REQUEST_CANCEL)
	require.True(t, f.findRoute("c").Cancelling)
	require.EqualValues(t, 2, f.Version())

	late := newUpdates(&pb.HandoffUpdate{Kind: pb.HandoffUpdate_FINISH, Route: f.findRoute("c").Reference()})
	f.updateHandoff("b", pb.HandoffUpdate_FINISH)
	f.updateHandoff("c", pb.HandoffUpdate_GIVE_BACK)
	f.requireRoutes("-b g2 0>1", "b-c g2 0>2", "c-d g4 0>1", "d- g2 0>1")
	require.EqualValues(t, 100, f.BytesMoved())

	f.change("c", newPiece("c", 3))
	require.Zero(t, f.mustApply(late).Version, "the end of an earlier handoff must not end a later one")
	require.True(t, f.findRoute("c").IsMoving())

	outcomes, err := f.GetHandoffOutcomes(2)
	require.NoError(t, err)
	require.Equal(t, []string{"b-c g2 1>2"}, formatRoutes(outcomes.Finished))
	require.Equal(t, []string{"c-d g2 1>3"}, formatRoutes(outcomes.Cancelled))
	require.Empty(t, outcomes.Pending)

	var actions []string
	for _, record := range f.listDecisions() {
		actions = append(actions, fmt.Sprint(record.Action, record.CatalogVersion, record.TargetGroups))
	}
	require.Equal(t, []string{"split2 [2 3]", "cancel4 [3]", "move5 [3]"}, actions)
}

func TestCommandOfAnotherTermHasNoEffect(t *testing.T) {
	f := newFixture(t, 1)
	command := newChanges(false, f.newChange([]string{""}, newPiece("", 0), newPiece("m", 0)))
	command.Term = f.term - 1
	_, err := f.apply(command)
	require.ErrorIs(t, err, catalog.ErrStaleTerm)
	require.EqualValues(t, 1, f.Version())
	require.Empty(t, f.listDecisions())
}

func TestRepeatedRequestReturnsTheFirstResult(t *testing.T) {
	f := newFixture(t, 1)
	command := newChanges(true, f.newChange([]string{""}, newPiece("", 0), newPiece("m", 0)))
	command.RequestId = 7
	require.EqualValues(t, 2, f.mustApply(command).Version)
	f.change("m", newPiece("m", 0), newPiece("n", 0))
	require.EqualValues(t, 2, f.mustApply(command).Version)
	require.EqualValues(t, 3, f.Version())

	command.RequestId = 8
	_, err := f.apply(command)
	require.ErrorIs(t, err, catalog.ErrStaleRoute)
}

func TestInvalidChangesAreRejected(t *testing.T) {
	f := newFixture(t, 3)
	f.change("", newPiece("", 0), newPiece("b", 0), newPiece("d", 0), newPiece("f", 2))
	f.updateHandoff("f", pb.HandoffUpdate_FINISH)
	f.mustApply(planning.NewGroupStateCommand(3, pb.GroupRecord_DRAINING))
	b := []string{"b"}
	for name, change := range map[string]*pb.RouteChange{
		"no piece":            f.newChange(b),
		"no route":            f.newChange(nil, newPiece("b", 2)),
		"no effect":           f.newChange(b, newPiece("b", 1)),
		"gap at the start":    f.newChange(b, newPiece("c", 2)),
		"empty piece":         f.newChange(b, newPiece("b", 0), newPiece("b", 2)),
		"cut at the end":      f.newChange(b, newPiece("b", 0), newPiece("d", 0)),
		"unordered cuts":      f.newChange(b, newPiece("b", 0), newPiece("c2", 0), newPiece("c1", 0)),
		"oversized cut":       f.newChange(b, newPiece("b", 0), newPiece("c"+string(make([]byte, catalog.MaxBoundSize)), 0)),
		"unknown group":       f.newChange(b, newPiece("b", 9)),
		"draining group":      f.newChange(b, newPiece("b", 3)),
		"merge across a gap":  f.newChange([]string{"a", "d"}, newPiece("", 0)),
		"merge across groups": f.newChange([]string{"d", "f"}, newPiece("d", 0)),
		"merge that moves":    f.newChange([]string{"b", "d"}, newPiece("b", 2)),
	} {
		_, err := f.apply(newChanges(true, f.newChange([]string{"z"}, newPiece("f", 0), newPiece("g", 0)), change))
		require.Error(t, err, name)
		require.EqualValues(t, 3, f.Version(), name)
	}
}

func TestIndependentChangesShareAVersionAndAConflictBecomesASkip(t *testing.T) {
	f := newFixture(t, 2)
	f.change("", newPiece("", 0), newPiece("m", 0))
	f.mustApply(newChanges(false,
		f.newChange([]string{"a"}, newPiece("", 2)),
		f.newChange([]string{"a", "m"}, newPiece("", 0)),
		f.newChange([]string{"m"}, newPiece("m", 0), newPiece("t", 2))))
	f.requireRoutes("-m g3 1>2", "m-t g3 0>1", "t- g3 1>2")
	skip := f.listDecisions()[2]
	require.Equal(t, []string{catalog.ActionSkip, catalog.ReasonStaleRoute}, []string{skip.Action, skip.Reason})
}

func TestPiecesInheritPinsAndManualStarts(t *testing.T) {
	f := newFixture(t, 1)
	f.change("", newPiece("", 0), &pb.RoutePiece{Start: []byte("m"), ManualStart: true})
	require.Zero(t, f.mustApply(wrapChanges(&pb.ChangeRoutes{
		Pins: []*pb.PinSpan{{Span: &pb.Span{Start: []byte("m")}, UntilMs: 900}},
	})).Version)
	f.timeMs = 50
	f.change("m", newPiece("m", 0), newPiece("t", 0))
	require.Zero(t, f.findRoute("a").PinnedUntilMs)
	require.EqualValues(t, 900, f.findRoute("t").PinnedUntilMs)
	require.EqualValues(t, 50, f.findRoute("t").ChangedAtMs)
	require.True(t, f.findRoute("m").ManualStart)
	require.False(t, f.findRoute("t").ManualStart)
}

func TestSkipsFoldAndNeverEvictChanges(t *testing.T) {
	f := newFixture(t, 1)
	f.change("", newPiece("", 0), newPiece("m", 0))
	f.skip(2, "cooldown")
	f.skip(2, "no_target")
	f.timeMs = 1000
	f.skip(2, "cooldown")
	f.term++
	f.skip(2, "cooldown")
	f.timeMs += time.Hour.Milliseconds()
	f.skip(2, "cooldown")
	var summaries []string
	for _, record := range f.listDecisions()[1:] {
		summaries = append(summaries, fmt.Sprint(record.Reason, " ", record.Term, record.Count, record.FirstTimeMs))
	}
	require.Equal(t, []string{"no_target 5 1 1", "cooldown 5 2 1", "cooldown 6 1 1000", "cooldown 6 1 3601000"}, summaries)

	for routeID := range uint64(catalog.RetainedSkipCount + 10) {
		f.skip(routeID, "no_target")
	}
	require.EqualValues(t, 2, f.Version())
	require.Len(t, f.listDecisions(), catalog.RetainedSkipCount+1)
	require.Equal(t, catalog.ActionSplit, f.listDecisions()[0].Action)
}

func TestHistoryKeepsTheRetainedVersions(t *testing.T) {
	f := newFixture(t, 1)
	formatKey := func(version uint64) string { return fmt.Sprintf("%06d", version) }
	for f.Version() < catalog.RetainedVersionCount+100 {
		f.change("z", &pb.RoutePiece{Start: f.findRoute("z").Start}, newPiece(formatKey(f.Version()), 0))
	}
	require.EqualValues(t, 101, f.OldestVersion())
	oldest, err := f.GetRoutesAt(101)
	require.NoError(t, err)
	require.Equal(t, 101, oldest.Len())
	for _, version := range []uint64{0, 100, f.Version() + 1} {
		_, err = f.GetRoutesAt(version)
		require.ErrorIs(t, err, catalog.ErrNotFound)
	}
	update := f.GetRouteUpdate(1, 50)
	require.Zero(t, update.BaseVersion, "a group behind the history gets all its routes")
	require.Len(t, update.Routes, f.Routes().Len())
}

func TestGroupLifeCycle(t *testing.T) {
	f := newFixture(t, 2)
	requireConflict := func(command *pb.CatalogCommand) {
		t.Helper()
		_, err := f.apply(command)
		require.ErrorIs(t, err, catalog.ErrConflict)
	}
	f.mustApply(newRegistration(&pb.NodeRecord{Name: "spare", Address: "spare"}))
	f.mustApply(newRegistration(&pb.NodeRecord{Name: "catalog-spare", Address: "catalog-spare", Catalog: true}))
	requireConflict(planning.NewReplaceCommand("node-1-1", "node-2-1"))
	requireConflict(planning.NewReplaceCommand("node-1-1", "catalog-spare"))
	requireConflict(newRegistration(&pb.NodeRecord{Name: "node-1-1", Address: "other", Catalog: true}))

	old, _ := f.FindReplica("node-1-1")
	f.mustApply(planning.NewReplaceCommand("node-1-1", "spare"))
	require.False(t, f.IsReplicaRetired(old.ReplicaId), "a departing replica keeps its data")
	finish := &pb.FinishReplacement{Group: 1, MembershipVersion: 1}
	command := &pb.CatalogCommand{Action: &pb.CatalogCommand_FinishReplacement{FinishReplacement: finish}}
	requireConflict(command)
	finish.MembershipVersion = 2
	f.mustApply(command)
	require.True(t, f.IsReplicaRetired(old.ReplicaId))
	require.False(t, f.IsReplicaRetired(1000), "an ID from a later state is not retired")

	f.mustApply(planning.NewGroupStateCommand(1, pb.GroupRecord_DRAINING))
	requireConflict(planning.NewGroupStateCommand(2, pb.GroupRecord_DRAINING))
	requireConflict(planning.NewGroupStateCommand(1, pb.GroupRecord_CREATING))
	f.change("", newPiece("", 2))
	requireConflict(planning.NewGroupStateCommand(1, pb.GroupRecord_REMOVED))
	f.updateHandoff("", pb.HandoffUpdate_FINISH)
	f.mustApply(planning.NewGroupStateCommand(1, pb.GroupRecord_REMOVED))

	create := &pb.CreateGroups{Groups: []*pb.NodeNames{{Names: []string{"node-1-1", "node-1-2", "spare"}}}}
	require.Equal(t, []uint32{3},
		f.mustApply(&pb.CatalogCommand{Action: &pb.CatalogCommand_CreateGroups{CreateGroups: create}}).Groups)
}

func TestNodeLabelsMustBePrintable(t *testing.T) {
	for _, name := range []string{"", "a\nb", "\x1b[2J", "\xff", string(make([]byte, 400))} {
		require.ErrorIs(t, catalog.CheckNode(&pb.NodeRecord{Name: name, Address: "a:1"}), catalog.ErrInvalid, "%q", name)
	}
}

// FuzzApply checks that no command panics or breaks the coverage of the key space.
func FuzzApply(f *testing.F) {
	prepare := func(t require.TestingT) *fixture {
		state := newFixture(t, 2)
		state.change("", newPiece("", 0), newPiece("b", 0), newPiece("m", 2))
		return state
	}
	seed := prepare(f)
	for _, command := range []*pb.CatalogCommand{
		newChanges(false, seed.newChange([]string{"a", "b"}, newPiece("", 0))),
		newChanges(true, seed.newChange([]string{"b"}, newPiece("b", 2), newPiece("c", 0))),
		newUpdates(&pb.HandoffUpdate{Kind: pb.HandoffUpdate_GIVE_BACK, Route: seed.findRoute("m").Reference()}),
		planning.NewReplaceCommand("node-1-1", "node-1-1"), planning.NewGroupStateCommand(2, pb.GroupRecord_REMOVED),
	} {
		encoded, err := proto.Marshal(command)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		state := prepare(t)
		command := &pb.CatalogCommand{}
		if proto.Unmarshal(encoded, command) == nil {
			_, _ = state.apply(command)
		}
		require.NoError(t, keyspace.CheckCoverage(state.Routes().All()))
		_, err := catalog.Restore(state.Capture()())
		require.NoError(t, err)
	})
}

// The decision log is replicated, so replicas of release 0.1.0 must store the same text.
func TestCancellationKeepsItsDetailBeforeClusterVersion3(t *testing.T) {
	f := newFixture(t, 2)
	cancelMove := func() (detail string) {
		f.change("", newPiece("", 2))
		f.updateHandoff("", pb.HandoffUpdate_REQUEST_CANCEL)
		f.updateHandoff("", pb.HandoffUpdate_GIVE_BACK)
		decisions := f.listDecisions()
		return decisions[len(decisions)-1].Detail
	}
	require.Equal(t, "the target did not take over in time, so the route stays on its source", cancelMove())
	f.enableCluster3(t)
	require.Contains(t, cancelMove(), "the two groups did not transfer the ownership in time")
}
