package dashboard

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/timeline"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	groupCount, routesPerGroup = 200, 250
	groupCapacity              = 100_000
	markupKey                  = "<img src=x onerror=\"document.title='injected'\">\xff"
	// In the sale, saleGroup is overloaded through all its routes, and silentGroup has no leader.
	saleGroup, silentGroup = 17, 120
)

var (
	sharedPrefix = "event/" + strings.Repeat("2f9c", 10) + "/stock/"
	hotKeys      = []string{
		markupKey, sharedPrefix + "floor", sharedPrefix + "balcony", "🎫🎸/" + strings.Repeat("é", 30),
		strings.Repeat("x", 2000) + "left" + strings.Repeat("y", 2000),
		strings.Repeat("x", 2000) + "right" + strings.Repeat("y", 2000),
	}
)

func formatKey(index int) []byte { return fmt.Appendf(nil, "event/%05d", index) }

// largeCluster is a [Source] with 200 groups and 50,000 routes, on a clock that the test advances.
type largeCluster struct {
	routes    []keyspace.Route
	table     keyspace.Table
	recorder  timeline.Recorder
	dashboard *dashboard

	mutex        sync.Mutex
	now          time.Time
	retention    time.Duration
	samples      []*pb.LoadSample
	utilizations map[uint32]float32
	decisions    []documents.Decision
	transfers    []documents.Transfer
	failure      error
	leader       string
}

func newLargeCluster(t *testing.T) *largeCluster {
	c := &largeCluster{now: time.Unix(1_900_000_000, 0), retention: 30 * maxRetention, leader: "node-1"}
	for index := range groupCount * routesPerGroup {
		span := keyspace.Span{Start: formatKey(index), End: formatKey(index + 1)}
		group := keyspace.GroupID(1 + index/routesPerGroup)
		c.routes = append(c.routes, keyspace.Route{Span: span, ID: keyspace.RouteID(index), Group: group})
	}
	c.table = keyspace.NewTable(c.routes...)
	c.restartDashboard(filepath.Join(t.TempDir(), "history"))
	return c
}

func (c *largeCluster) restartDashboard(historyFile string) {
	c.dashboard = newDashboard(Config{Source: c, HistoryFile: historyFile, Logger: slog.Default()}, func() time.Time {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.now
	})
}

// addSample lets the time of sample pass, and then polls.
func (c *largeCluster) addSample(sample *pb.LoadSample, utilizations map[uint32]float32) {
	c.mutex.Lock()
	sample.StartMs = c.now.UnixMilli()
	c.now = c.now.Add(time.Duration(sample.DurationMs) * time.Millisecond)
	c.samples = []*pb.LoadSample{sample}
	c.utilizations = utilizations
	c.mutex.Unlock()
	c.dashboard.poll(context.Background())
}

// playSecond gives each group a low load, and then lets adjust change its window.
func (c *largeCluster) playSecond(adjust func(window *pb.LoadWindow)) {
	for group := range uint32(groupCount) {
		window := &pb.LoadWindow{Group: group + 1, DurationNanos: int64(time.Second), Capacity: groupCapacity}
		addLoad(window, int(group)*routesPerGroup, 1, float64(3+group%30)/100)
		adjust(window)
		c.recorder.AddWindow(window, func(id keyspace.RouteID) (keyspace.Route, bool) { return c.routes[id], true })
		c.recorder.AddLatency(time.Duration(max(window.OfferedLoad-groupCapacity, 2000)) * 4 * time.Microsecond)
	}
	second := c.recorder.EndSecond()
	c.addSample(second.NewSample(0, c.table), second.GetUtilizations())
}

// addLoad spreads utilization evenly over routeCount routes.
func addLoad(window *pb.LoadWindow, firstRoute, routeCount int, utilization float64) {
	window.OfferedLoad += utilization * groupCapacity
	for index := range routeCount {
		load := float32(utilization * groupCapacity / float64(routeCount))
		window.Routes = append(window.Routes, &pb.RouteLoad{RouteId: uint64(firstRoute + index), Load: load})
	}
}

// playSales plays a sale on 40 groups with 300 decisions. Then saleGroup is overloaded and silentGroup fails.
func (c *largeCluster) playSales() {
	for second := range 60 {
		if second == 10 {
			c.addDecisions()
		}
		c.playSecond(func(window *pb.LoadWindow) {
			group := int(window.Group)
			switch {
			case second >= 10 && second < 20 && group > 40 && group <= 80:
				addLoad(window, (group-1)*routesPerGroup+9, 1, 3)
				frequent := []*pb.KeyLoad{{Key: []byte(hotKeys[group%len(hotKeys)]), Load: float32(group * 1000)}}
				if group > 41+len(hotKeys) || (second-10)%len(hotKeys) != group%len(hotKeys) {
					frequent = nil
				}
				window.Routes[1].Detail = &pb.RouteDetail{SampleCount: 1000, FrequentKeys: frequent}
				window.OfferedLoad += float64(len(frequent) * groupCapacity)
			case second >= 45 && group == saleGroup:
				window.Routes = nil
				addLoad(window, (saleGroup-1)*routesPerGroup, routesPerGroup, 1.8)
			case second >= 50 && group == silentGroup:
				window.Capacity = 0
			}
		})
	}
}

func (c *largeCluster) addDecisions() {
	for index := range 300 {
		route := c.routes[40*routesPerGroup+index]
		decision := documents.Decision{
			Sequence: uint64(index + 1), Time: c.now, FirstTime: c.now, Action: "skip", Reason: "no_target", Count: 1,
			RouteID: route.ID, Group: route.Group, Span: documents.NewSpan(route.Span), Load: 3 * groupCapacity,
		}
		if index%100 == 9 {
			decision.Action = "split"
			decision.Reason = "overload"
			for piece := range 5 {
				span := keyspace.Span{Start: fmt.Appendf(nil, "%s/seat/%d", route.Start, piece)}
				span.End = fmt.Appendf(nil, "%s/seat/%d", route.Start, piece+1)
				group := route.Group + keyspace.GroupID(piece%4)
				decision.Pieces = append(decision.Pieces, documents.NewRoute(keyspace.Route{Span: span, Group: group}))
			}
		}
		c.decisions = append(c.decisions, decision)
	}
}

func (c *largeCluster) setFailure(failure error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failure = failure
}

func (c *largeCluster) setLeader(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leader = name
}

func (c *largeCluster) ListLoadSamples(context.Context, int64) (*pb.ListLoadSamplesResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response := &pb.ListLoadSamplesResponse{Samples: c.samples, NowMs: c.now.UnixMilli(), Utilizations: c.utilizations}
	return response, c.failure
}

func (c *largeCluster) GetStatus(context.Context) (documents.Status, error) {
	status := documents.Status{
		RouteCount: len(c.routes), Catalog: documents.CatalogStatus{Leader: "catalog-1"}, BytesMoved: 2,
	}
	status.HistoryRetentionSeconds = c.retention.Seconds()
	for id := range keyspace.GroupID(groupCount) {
		status.Groups = append(status.Groups, documents.GroupStatus{ID: id + 1, Leader: "node", RouteCount: routesPerGroup})
	}
	status.Groups[silentGroup-1].Leader = ""
	status.Users = []documents.UserStatus{
		{Name: "checkout", Role: "write", Load: 120, ConnectionCount: 4},
		{Name: "idle", Role: "read"},
		{Name: "search", Role: "read", Rate: 500, Load: 500, ThrottledLoad: 900, ConnectionCount: 7},
	}
	status.Transfers = c.transfers
	status.Groups[6].Replicas = []documents.ReplicaStatus{
		{Node: documents.Node{Name: "node-7-2"}, State: documents.ReplicaDown},
	}
	return status, nil
}

func (c *largeCluster) ListHandoffs(context.Context) (documents.Handoffs, error) {
	route := keyspace.Route{Span: keyspace.Span{Start: []byte(hotKeys[1]), End: []byte(hotKeys[4])}, Group: 2}
	route.SourceGroup = 1
	handoff := documents.Handoff{Route: documents.NewRoute(route), Phase: "acquired", AgeSeconds: 3, ImportedBytes: 2}
	return documents.Handoffs{Handoffs: []documents.Handoff{handoff}}, nil
}

func (c *largeCluster) ListDecisions(_ context.Context, filter admin.DecisionFilter) (documents.Decisions, error) {
	var document documents.Decisions
	for _, decision := range c.decisions {
		if filter.Matches(decision) {
			document.Decisions = append(document.Decisions, decision)
		}
	}
	return document, nil
}

func (c *largeCluster) Explain(_ context.Context, key []byte) (documents.Explanation, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	route, _ := c.table.Find(key)
	return documents.Explanation{
		Key:   documents.NewKey(key),
		Route: documents.RouteLoad{Route: documents.NewRoute(route), Load: 720, SizeBytes: 200 << 20},
		Group: documents.GroupStatus{ID: route.Group, Leader: c.leader, Capacity: groupCapacity}, Verdict: "a candidate",
	}, nil
}
