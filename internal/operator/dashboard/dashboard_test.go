package dashboard

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
)

const markupKey = "<img src=x onerror=\"document.title='injected'\">\xff"

var saleStart = time.Unix(1_900_000_000, 0)

// largeCluster has 200 groups and 50,000 routes. One route heats up, and is split at second 60.
type largeCluster struct{ second int }

func newRouteLoad(start, end string, group int, load float64) admin.RouteLoad {
	route := keyspace.Route{Span: keyspace.Span{Start: []byte(start), End: []byte(end)}, Group: keyspace.GroupID(group)}
	return admin.RouteLoad{Route: admin.NewRoute(route), Load: load}
}

func (c *largeCluster) GetOverview(context.Context, int) (admin.Overview, error) {
	overview := admin.Overview{Status: admin.Status{RouteCount: 50_000, Catalog: admin.CatalogStatus{Leader: "catalog-1"}}}
	for group := 1; group <= 200; group++ {
		overview.Status.Groups = append(overview.Status.Groups, admin.GroupStatus{
			ID: keyspace.GroupID(group), Leader: "node", Capacity: 100, Load: float64(group % 70), Utilization: float64(group%70) / 100,
		})
		overview.Routes = append(overview.Routes, newRouteLoad(fmt.Sprintf("user/%03d", group), fmt.Sprintf("user/%03d", group+1), group, float64(group%17)))
	}
	overview.Status.Groups[6].Replicas = []admin.ReplicaStatus{{Node: admin.Node{Name: "node-7-2"}, State: admin.ReplicaDown}}
	hot := newRouteLoad(markupKey, "event/9", 1, float64(2*c.second))
	hot.HotKeys = []admin.HotKey{{Key: admin.NewKey([]byte(markupKey)), Share: 0.5}}
	if c.second >= 60 {
		hot.End, hot.EndHex, hot.Load = "event/5", admin.NewKey([]byte("event/5")).KeyHex, 60
		overview.Routes = append(overview.Routes, newRouteLoad("event/5", "event/9", 2, 55))
	}
	overview.Routes = append(overview.Routes, hot)
	return overview, nil
}

func (c *largeCluster) ListDecisions(context.Context, admin.DecisionFilter) (admin.Decisions, error) {
	decision := admin.Decision{
		Sequence: uint64(c.second), Action: "skip", Reason: "single_hot_key", Count: uint64(c.second + 1), FirstTime: saleStart,
		Time: saleStart.Add(time.Duration(c.second) * time.Second), Span: newRouteLoad(markupKey, "event/9", 1, 0).Span,
	}
	if c.second == 60 {
		decision.Action, decision.Reason, decision.Count = "split", "overload", 1
	}
	return admin.Decisions{Decisions: []admin.Decision{decision}}, nil
}

func playSale(t *testing.T, seconds int) *dashboard {
	cluster := &largeCluster{}
	board := &dashboard{source: cluster}
	for ; cluster.second < seconds; cluster.second++ {
		board.poll(t.Context(), saleStart.Add(time.Duration(cluster.second)*time.Second))
	}
	return board
}

func TestStateIsBoundedAndResolvesTheHotRange(t *testing.T) {
	current := playSale(t, historySeconds+20).getState()
	require.Len(t, current.Heat.Seconds, historySeconds)
	require.Len(t, current.Heat.Rows, maxRows)
	require.Equal(t, []string{"", keyspace.FormatKey([]byte(markupKey)), "event/5", "event/9"}, current.Heat.Rows[:4])
	require.Equal(t, []float64{0, 0.4, 0.4}, current.Heat.Cells[0][:3])
	require.Equal(t, []float64{0, 0.6, 0.55}, current.Heat.Cells[historySeconds-1][:3])
	require.Equal(t, []mark{{float64(saleStart.Unix() + 60), "split", 1, 3}}, current.Heat.Marks)
	require.Len(t, current.Decisions, 2, "repeated skips fold into one")
}

// Set HOLLOWBROOK_SCREENSHOT to a .png path to see the page.
func TestBrowserShowsKeysAsText(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	server := httptest.NewServer(playSale(t, 90).newHandler())
	defer server.Close()
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--user-data-dir=" + t.TempDir(), "--window-size=1400,1300", "--virtual-time-budget=1500", "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	if path := os.Getenv("HOLLOWBROOK_SCREENSHOT"); path != "" {
		arguments = append(arguments, "--screenshot="+path)
	}
	output, err := exec.CommandContext(t.Context(), browser, append(arguments, server.URL)...).Output()
	require.NoError(t, err)
	page := string(output)
	require.Contains(t, page, "<title>Hollowbrook</title>")
	require.Contains(t, page, `<p id="error" role="alert" hidden=""></p>`)
	require.Contains(t, page, `>&lt;img src=x onerror="document.title='injected'"&gt;\xff</td>`)
	require.Contains(t, page, ">single_hot_key</td>")
	require.Contains(t, page, "node-7-2: down")
	require.Equal(t, 2, strings.Count(page, "<canvas"))
}
