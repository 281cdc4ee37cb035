package simulator

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog/catalogtest"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// fullRouteBytes is the size to which cold bytes fill each route of a run with a RouteCount. Two such
// routes are too large to merge.
const fullRouteBytes = 160 << 20

// maxCutsPerCommand keeps a command of the set-up within the catalog's limit on the routes of one version.
const maxCutsPerCommand = 60_000

// coldBytes are amounts of bytes at single keys.
type coldBytes struct {
	keys       [][]byte
	cumulative []float64 // cumulative[i] is the sum at keys[:i].
}

func (c *coldBytes) measure(span keyspace.Span) float64 {
	if len(c.keys) == 0 {
		return 0
	}
	first, _ := slices.BinarySearchFunc(c.keys, span.Start, bytes.Compare)
	end := sort.Search(len(c.keys), func(index int) bool { return !keyspace.IsBeforeEnd(c.keys[index], span.End) })
	return c.cumulative[end] - c.cumulative[first]
}

// setUp creates the groups, the streams and the initial routes, a day before the run.
func (s *simulation) setUp() error {
	setUpTime := startTime.Add(-24 * time.Hour)
	state, err := catalogtest.NewState(s.GroupCount, setUpTime)
	if err != nil {
		return err
	}
	var ids []keyspace.GroupID
	for index := range s.GroupCount {
		ids = append(ids, keyspace.GroupID(index+1))
		s.groups = append(s.groups, newGroup(s, ids[index]))
	}
	for _, described := range s.Scenario.Datasets {
		s.datasets = append(s.datasets, newDataset(described))
	}
	for _, described := range s.Scenario.Streams {
		s.streams = append(s.streams, newStream(s, described))
	}
	for _, changes := range s.Scenario.RouteChanges {
		s.routeChangers = append(s.routeChangers, &routeChanger{RouteChanges: changes, times: changes.ListTimes()})
	}
	filledGroupCount := s.GroupCount - s.EmptyGroupCount
	routes := s.Scenario.PlanRoutes(ids[:filledGroupCount])
	if len(routes) < s.RouteCount {
		routes = s.subdivide(routes, filledGroupCount)
	}
	settings := &pb.SettingsUpdate{SchedulerPaused: new(s.NoAutoSplit), ClusterVersion: new(version.MaxCluster)}
	update := &pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateSettings{UpdateSettings: settings}}
	if _, err := state.Apply(update, 0, setUpTime.UnixMilli()); err != nil {
		return err
	}
	// The last piece of each command holds the remaining keys, and the next command cuts it.
	for first := 0; first < len(routes)-1; first += maxCutsPerCommand {
		if err := cutLastRoute(state, routes[first:min(first+maxCutsPerCommand+1, len(routes))], setUpTime); err != nil {
			return err
		}
	}
	s.control = controlPlane{catalog: state, setUpVersion: state.Version(), setUpSequence: state.LastDecisionSequence()}
	s.serve(slices.Collect(state.Routes().All()))
	s.document.ControlPlane.RoutesStart = state.Routes().Len()
	s.document.ControlPlane.RoutesPeak = state.Routes().Len()
	return nil
}

// cutLastRoute replaces the last route of state by pieces, and finishes their handoffs.
func cutLastRoute(state *catalog.State, pieces []keyspace.Route, now time.Time) error {
	last, _ := state.FindRoute(pieces[0].Start)
	change := &pb.RouteChange{Replaced: []*pb.RouteReference{last.Reference()}}
	for _, piece := range pieces {
		change.Pieces = append(change.Pieces, &pb.RoutePiece{
			Start: piece.Start, Group: uint32(piece.Group), ManualStart: true,
		})
	}
	command := &pb.CatalogCommand{Action: &pb.CatalogCommand_ChangeRoutes{
		ChangeRoutes: &pb.ChangeRoutes{Atomic: true, Changes: []*pb.RouteChange{change}},
	}}
	if _, err := state.Apply(command, 0, now.UnixMilli()); err != nil {
		return err
	}
	var finishes []*pb.HandoffUpdate
	for _, route := range state.ListHandoffs() {
		finishes = append(finishes, &pb.HandoffUpdate{Kind: pb.HandoffUpdate_FINISH, Route: route.Reference()})
	}
	_, err := state.Apply(newFinishCommand(finishes, 0), 0, now.UnixMilli())
	return err
}

// subdivide returns RouteCount routes on the first groupCount groups. It cuts the presplit datasets evenly, by their
// bytes, and adds whatever is missing behind all keys that a scenario can name.
func (s *simulation) subdivide(planned []keyspace.Route, groupCount int) []keyspace.Route {
	table := keyspace.NewTable(planned...)
	var totalBytes float64
	for _, data := range s.datasets {
		if data.Presplit {
			totalBytes += data.recordBytes * float64(data.KeyCount())
		}
	}
	for _, data := range s.datasets {
		if !data.Presplit {
			continue
		}
		share := data.recordBytes * float64(data.KeyCount()) / totalBytes
		// A multiple of the group count keeps the cuts of the set-up.
		count := min(data.KeyCount(),
			int64(share*float64(s.RouteCount-len(planned)+groupCount))/int64(groupCount)*int64(groupCount))
		for index := int64(1); index < count && table.Len() < s.RouteCount; index++ {
			key := data.AppendQuantileKey(nil, int64(float64(data.KeyCount())*float64(index)/float64(count)+0.5))
			if route, _ := table.Find(key); index%max(1, count/int64(groupCount)) != 0 && !bytes.Equal(route.Start, key) {
				route.Start = key
				table = table.Replace(route)
			}
		}
	}
	missing := s.RouteCount - table.Len()
	for index := range missing {
		span := keyspace.Span{Start: fmt.Appendf([]byte{0xff}, "%06d", index)}
		table = table.Replace(keyspace.Route{Span: span, Group: keyspace.GroupID(1 + index*groupCount/missing)})
	}
	routes := slices.Collect(table.All())
	if s.HasNoColdBytes {
		return routes
	}
	filling := coldBytes{cumulative: []float64{0}}
	for index, route := range routes {
		filling.keys = append(filling.keys, route.Start)
		filling.cumulative = append(filling.cumulative,
			filling.cumulative[index]+max(0, fullRouteBytes-s.measureBytes(route.Span)))
	}
	s.coldBytes = filling
	return routes
}
