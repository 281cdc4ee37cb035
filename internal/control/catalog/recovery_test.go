package catalog_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func (f *fixture) beginRecovery(begin *pb.BeginRecovery) error {
	_, err := f.apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_BeginRecovery{BeginRecovery: begin}})
	return err
}

// stageRoute stages a route of all keys on group 1, and restores the state from its image.
func (f *fixture) stageRoute(incarnation uint64) {
	route := keyspace.Route{ID: 900, Generation: keyspace.Generation(incarnation), Group: 1}
	stage := &pb.StagePlan{Incarnation: incarnation, Routes: []*pb.RouteRecord{{Route: pb.NewRoute(route)}}}
	f.mustApply(&pb.CatalogCommand{Action: &pb.CatalogCommand_StagePlan{StagePlan: stage}})
	restored, err := catalog.Restore(proto.CloneOf(f.Capture()()))
	require.NoError(f.t, err)
	f.State = restored
}

func (f *fixture) commitPlan(incarnation uint64, groups ...*pb.GroupRecord) error {
	command := &pb.CommitPlan{Incarnation: incarnation, Version: incarnation, Groups: groups}
	_, err := f.apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_CommitPlan{CommitPlan: command}})
	return err
}

func TestOnlyTheLatestAttemptChangesTheRoutes(t *testing.T) {
	f := newFixture(t, 2)
	require.NoError(t, f.beginRecovery(&pb.BeginRecovery{Incarnation: 100}))
	require.ErrorIs(t, f.updateSettings(&pb.SettingsUpdate{BeginRestore: "hash"}), catalog.ErrAwaitsRecovery)
	f.stageRoute(100)
	require.Error(t, f.beginRecovery(&pb.BeginRecovery{Incarnation: 100}))
	require.Error(t, f.beginRecovery(&pb.BeginRecovery{Incarnation: 200, ResumedIncarnation: 99}))
	require.NoError(t, f.beginRecovery(&pb.BeginRecovery{Incarnation: 200, ResumedIncarnation: 100}))
	require.ErrorIs(t, f.commitPlan(100, &pb.GroupRecord{Id: 1}), catalog.ErrConflict)
	require.ErrorIs(t, f.commitPlan(200, &pb.GroupRecord{Id: 1}), catalog.ErrInvalid, "the new attempt has no routes")
	f.stageRoute(200)
	require.ErrorIs(t, f.commitPlan(200, &pb.GroupRecord{Id: 2}), catalog.ErrInvalid)
	require.NoError(t, f.commitPlan(200, &pb.GroupRecord{Id: 1}))
	require.EqualValues(t, 200, f.OldestVersion())
	require.Len(t, f.ListGroups(), 1)
	require.Zero(t, f.GetRouteUpdate(1, 1).BaseVersion, "no update spans the gap")
	require.False(t, f.AwaitsRecovery())
}

// A catalog that release 0.1.0 has forced may have given the IDs of a group's voters to others, and retired them.
func TestForcedCatalogRetiresOnlyTheMembersOfItsPlan(t *testing.T) {
	f := newFixture(t, 2)
	require.NoError(t, f.updateSettings(&pb.SettingsUpdate{ClusterVersion: new(version.Cluster4)}))
	members := f.GetGroup(1).Members
	reissuedID := f.GetGroup(2).Members[0].ReplicaId
	require.NoError(t, f.beginRecovery(&pb.BeginRecovery{Incarnation: 100, IsCatalogOutdated: true}))
	f.stageRoute(100)
	require.NoError(t, f.commitPlan(100, &pb.GroupRecord{Id: 1, Members: members}))
	require.True(t, f.IsReplicaRetired(reissuedID))
	require.False(t, f.IsStorageReplicaRetired(7, reissuedID, "other"))

	require.False(t, f.IsStorageReplicaRetired(1, members[0].ReplicaId, members[0].Name))
	f.mustApply(planning.NewReplaceCommand(members[0].Name, members[0].Name))
	require.True(t, f.IsStorageReplicaRetired(1, members[0].ReplicaId, members[0].Name))
	require.False(t, f.IsStorageReplicaRetired(1, members[0].ReplicaId, "other"))
}

func TestRetainingGroupsAreThoseWithAnOverlappingCopy(t *testing.T) {
	newSpan := func(start, end string) keyspace.Span { return keyspace.Span{Start: []byte(start), End: []byte(end)} }
	oldCopies := []keyspace.Route{
		{Span: newSpan("e", ""), Generation: 98, Group: 1, SourceGroup: 2},
		{Span: newSpan("", "b"), Generation: 99, Group: 1, SourceGroup: 2},
		{Span: newSpan("c", "d"), Generation: 99, Group: 1, SourceGroup: 2},
		{Span: newSpan("c", "f"), Generation: 99, Group: 1, SourceGroup: 3},
	}
	f := newFixture(t, 3)
	require.NoError(t, f.beginRecovery(&pb.BeginRecovery{Incarnation: 100}))
	stage := &pb.StagePlan{Incarnation: 100, OldCopies: pb.NewRoutes(oldCopies)}
	f.mustApply(&pb.CatalogCommand{Action: &pb.CatalogCommand_StagePlan{StagePlan: stage}})
	f.stageRoute(100)
	require.NoError(t, f.commitPlan(100, &pb.GroupRecord{Id: 1}, &pb.GroupRecord{Id: 2}, &pb.GroupRecord{Id: 3}))

	bounds := []string{"", "a", "b", "c", "d", "e", "f", ""}
	for index, start := range bounds[:len(bounds)-1] {
		for _, end := range bounds[index+1:] {
			var expected []keyspace.GroupID
			for _, handoff := range oldCopies {
				if handoff.Overlaps(newSpan(start, end)) {
					expected = append(expected, handoff.SourceGroup)
				}
			}
			require.Equal(t, slices.Compact(expected), f.ListRetainingGroups(newSpan(start, end)), "%q to %q", start, end)
		}
	}
}
