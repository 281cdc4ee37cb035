package simulator

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog/catalogtest"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// fullRouteBytes is the size to which cold bytes fill each route of a run with a RouteCount. Two such
// routes are too large to merge.
const fullRouteBytes = 160 << 20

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
	routes := s.Scenario.PlanRoutes(ids)
	if len(routes) < s.RouteCount {
		routes = s.subdivide(routes)
	}
	settings := &pb.SettingsUpdate{SchedulerPaused: new(s.NoAutoSplit), ClusterVersion: new(version.MaxCluster)}
	commands := []*pb.CatalogCommand{{Action: &pb.CatalogCommand_UpdateSettings{UpdateSettings: settings}}}
	if len(routes) > 1 {
		first, _ := state.FindRoute(nil)
		change := &pb.RouteChange{Replaced: []*pb.RouteReference{first.Reference()}}
		for _, route := range routes {
			change.Pieces = append(change.Pieces, &pb.RoutePiece{
				Start: route.Start, Group: uint32(route.Group), ManualStart: true,
			})
		}
		commands = append(commands, &pb.CatalogCommand{
			Action: &pb.CatalogCommand_ChangeRoutes{
				ChangeRoutes: &pb.ChangeRoutes{Atomic: true, Changes: []*pb.RouteChange{change}},
			},
		})
	}
	for _, command := range commands {
		if _, err := state.Apply(command, 0, setUpTime.UnixMilli()); err != nil {
			return err
		}
	}
	var finishes []*pb.HandoffUpdate
	for _, route := range state.ListHandoffs() {
		finishes = append(finishes, &pb.HandoffUpdate{Kind: pb.HandoffUpdate_FINISH, Route: route.Reference()})
	}
	if _, err := state.Apply(newFinishCommand(finishes, 0), 0, setUpTime.UnixMilli()); err != nil {
		return err
	}
	s.control = controlPlane{catalog: state, setUpVersion: state.Version(), setUpSequence: state.LastDecisionSequence()}
	s.serve(slices.Collect(state.Routes().All()))
	s.document.ControlPlane.RoutesStart = state.Routes().Len()
	s.document.ControlPlane.RoutesPeak = state.Routes().Len()
	return nil
}

// subdivide returns RouteCount routes. It cuts the presplit datasets evenly, by their bytes, and adds
// whatever is missing behind all keys that a scenario can name.
func (s *simulation) subdivide(planned []keyspace.Route) []keyspace.Route {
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
			int64(share*float64(s.RouteCount-len(planned)+s.GroupCount))/int64(s.GroupCount)*int64(s.GroupCount))
		for index := int64(1); index < count && table.Len() < s.RouteCount; index++ {
			key := data.AppendQuantileKey(nil, int64(float64(data.KeyCount())*float64(index)/float64(count)+0.5))
			if route, _ := table.Find(key); index%max(1, count/int64(s.GroupCount)) != 0 && !bytes.Equal(route.Start, key) {
				route.Start = key
				table = table.Replace(route)
			}
		}
	}
	missing := s.RouteCount - table.Len()
	for index := range missing {
		span := keyspace.Span{Start: fmt.Appendf([]byte{0xff}, "%06d", index)}
		table = table.Replace(keyspace.Route{Span: span, Group: keyspace.GroupID(1 + index*s.GroupCount/missing)})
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
