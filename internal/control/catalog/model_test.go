package catalog_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const modelGroupCount = 3

// drawCommand returns a split, move, merge or end of a handoff, or nil.
func drawCommand(t *rapid.T, f *fixture) *pb.CatalogCommand {
	keys := rapid.Map(rapid.StringMatching("[a-h]"), func(key string) []byte { return []byte(key) })
	cuts := rapid.Custom(func(t *rapid.T) *pb.RouteCut {
		return &pb.RouteCut{Key: keys.Draw(t, "key"), Group: rapid.Uint32Range(0, modelGroupCount).Draw(t, "group")}
	})
	request := &pb.ManualChangeRequest{}
	switch rapid.IntRange(0, 5).Draw(t, "kind") {
	case 0:
		request.Action = &pb.ManualChangeRequest_Split{
			Split: &pb.SplitRoutes{Cuts: rapid.SliceOfN(cuts, 1, 3).Draw(t, "cuts")},
		}
	case 1:
		request.Action = &pb.ManualChangeRequest_Move{Move: cuts.Draw(t, "move")}
	case 2:
		request.Action = &pb.ManualChangeRequest_Merge{Merge: keys.Draw(t, "merge")}
	default:
		kind := pb.HandoffUpdate_Kind(rapid.Int32Range(1, 3).Draw(t, "update"))
		return newUpdates(&pb.HandoffUpdate{Kind: kind, Route: f.findRoute(string(keys.Draw(t, "key"))).Reference()})
	}
	view := planning.SchedulerView{Catalog: &f.View}
	changes, err := planning.PlanManualChange(view, request, func(route keyspace.Route) uint64 {
		return uint64(route.ID % 3)
	})
	if err != nil {
		return nil
	}
	return wrapChanges(changes)
}

// A replica that restarts from an image at random points must equal one that never does, every
// version must stay as committed, and route updates must keep each lagging group's table right.
func TestRandomChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, modelGroupCount)
		restarted := newFixture(t, modelGroupCount)
		versions := [][]string{formatRoutes(slices.Collect(f.Routes().All()))}
		var tables [modelGroupCount + 1]keyspace.Table
		var knownVersions [modelGroupCount + 1]uint64
		for range 60 {
			command := drawCommand(t, f)
			if command == nil {
				continue
			}
			restarted.mustApply(proto.CloneOf(command))
			if f.mustApply(command).Version != 0 {
				require.NoError(t, keyspace.CheckCoverage(f.Routes().All()))
				versions = append(versions, formatRoutes(slices.Collect(f.Routes().All())))
			}
			switch id := keyspace.GroupID(rapid.IntRange(0, 3*modelGroupCount).Draw(t, "group")); {
			case id == 0:
				var err error
				restarted.State, err = catalog.Restore(proto.CloneOf(restarted.Capture()()))
				require.NoError(t, err)
			case id <= modelGroupCount:
				update := f.GetRouteUpdate(id, knownVersions[id])
				tables[id] = tables[id].Replace(update.Routes...)
				knownVersions[id] = update.Version
				require.Equal(t, listRoutesOf(f.Routes(), id), listRoutesOf(tables[id], id))
				require.Empty(t, f.GetRouteUpdate(id, update.Version).Routes)
			}
		}
		require.True(t, proto.Equal(f.Capture()(), restarted.Capture()()))
		for index, expected := range versions {
			table, err := restarted.GetRoutesAt(uint64(index + 1))
			require.NoError(t, err)
			require.Equal(t, expected, formatRoutes(slices.Collect(table.All())))
		}
	})
}

func listRoutesOf(table keyspace.Table, id keyspace.GroupID) []string {
	return formatRoutes(slices.DeleteFunc(slices.Collect(table.All()), func(route keyspace.Route) bool {
		return route.Group != id && route.SourceGroup != id
	}))
}

// BenchmarkFullCatalog uses 250 routes for each group, and a full history.
func BenchmarkFullCatalog(b *testing.B) {
	for _, groupCount := range []int{200, 1000} {
		b.Run(fmt.Sprintf("groups=%d", groupCount), func(b *testing.B) { measureFullCatalog(b, groupCount) })
	}
}

func measureFullCatalog(b *testing.B, groupCount int) {
	routeCount := 250 * groupCount
	initialHeapBytes := suite.MeasureHeapBytes()
	f := newFixture(b, groupCount)
	formatKey := func(index int) string { return fmt.Sprintf("event/%08d/seat/", index%routeCount) }
	pieces := []*pb.RoutePiece{{}}
	for index := range routeCount {
		pieces = append(pieces, newPiece(formatKey(index), uint32(index%groupCount+1)))
	}
	f.change("", pieces...)
	var updates []*pb.HandoffUpdate
	for _, route := range f.ListHandoffs() {
		updates = append(updates, &pb.HandoffUpdate{Kind: pb.HandoffUpdate_FINISH, Route: route.Reference()})
	}
	f.mustApply(newUpdates(updates...))
	moveRoute := func() {
		key := formatKey(int(f.Version()) * 7)
		f.change(key, newPiece(key, uint32(int(f.findRoute(key).Group)%groupCount+1)))
		f.updateHandoff(key, pb.HandoffUpdate_FINISH)
	}
	for range catalog.RetainedVersionCount {
		moveRoute()
	}
	heapBytes := suite.MeasureHeapBytes() - initialHeapBytes
	encoded, err := proto.Marshal(f.Capture()())
	require.NoError(b, err)
	for _, benchmark := range []struct {
		name string
		run  func()
	}{
		{"MoveAndFinish", moveRoute},
		{"OldestVersion", func() { _, _ = f.GetRoutesAt(f.OldestVersion()) }},
		{"Capture", func() { f.Capture() }},
		{"Encode", func() { _, _ = proto.Marshal(f.Capture()()) }},
		{"Restore", func() {
			image := &pb.CatalogImage{}
			require.NoError(b, proto.Unmarshal(encoded, image))
			_, err := catalog.Restore(image)
			require.NoError(b, err)
		}},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			for b.Loop() {
				benchmark.run()
			}
			b.ReportMetric(float64(len(encoded))/(1<<20), "checkpoint-MiB")
			b.ReportMetric(float64(heapBytes)/(1<<20), "heap-MiB")
		})
	}
}
