package dashboard

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
)

// maxRows is the height of the heat map.
const maxRows = 32

// sample is one second's load.
type sample struct {
	second         int64
	routes         []routeHeat
	load           float64
	maxUtilization float64
}

type routeHeat struct {
	span admin.Span
	// heat is the route's load as a fraction of its group's capacity.
	heat float64
}

func newSample(now time.Time, overview admin.Overview) sample {
	current := sample{second: now.Unix()}
	capacities := map[keyspace.GroupID]float64{}
	for _, group := range overview.Status.Groups {
		capacities[group.ID] = group.Capacity
		current.load += group.Load
		current.maxUtilization = max(current.maxUtilization, group.Utilization)
	}
	for _, route := range overview.Routes {
		if capacity := capacities[route.Group]; capacity > 0 {
			current.routes = append(current.routes, routeHeat{route.Span, route.Load / capacity})
		}
	}
	return current
}

// heatMap is load by key range and second. Its rows begin at the bounds of the hottest routes, so
// the resolution goes where the load is, however many routes the cluster has.
type heatMap struct {
	// Rows holds each row's first key, escaped, in key order.
	Rows    []string `json:"rows"`
	Seconds []int64  `json:"seconds"`
	// Cells holds, by second and row, the heat of the hottest route that overlaps the row.
	Cells          [][]float64 `json:"cells"`
	Marks          []mark      `json:"marks"`
	Load           []float64   `json:"load"`
	MaxUtilization []float64   `json:"max_utilization"`
}

// mark is a change to the routes of the rows in [FirstRow, EndRow).
type mark struct {
	Second   float64 `json:"second"`
	Action   string  `json:"action"`
	FirstRow int     `json:"first_row"`
	EndRow   int     `json:"end_row"`
}

// rowStarts holds the rows' first keys in hexadecimal, which sorts as the keys do.
type rowStarts []string

// findRows returns the rows in [first, end) that span overlaps.
func (starts rowStarts) findRows(span admin.Span) (first, end int) {
	first, found := slices.BinarySearch(starts, span.StartHex)
	if !found {
		first--
	}
	if span.EndHex == "" {
		return first, len(starts)
	}
	end, _ = slices.BinarySearch(starts, span.EndHex)
	return first, end
}

func selectRows(samples []sample) (starts rowStarts, labels []string) {
	peakHeat, labelByBound := map[string]float64{"": math.Inf(1)}, map[string]string{}
	for _, current := range samples {
		for _, route := range current.routes {
			span := route.span
			peakHeat[span.StartHex], labelByBound[span.StartHex] = max(peakHeat[span.StartHex], route.heat), span.Start
			peakHeat[span.EndHex], labelByBound[span.EndHex] = max(peakHeat[span.EndHex], route.heat), span.End
		}
	}
	starts = slices.SortedFunc(maps.Keys(peakHeat), func(a, b string) int {
		return cmp.Or(cmp.Compare(peakHeat[b], peakHeat[a]), cmp.Compare(a, b))
	})
	starts = starts[:min(len(starts), maxRows)]
	slices.Sort(starts)
	for _, start := range starts {
		labels = append(labels, labelByBound[start])
	}
	return starts, labels
}

func newHeatMap(samples []sample, decisions []admin.Decision) heatMap {
	starts, labels := selectRows(samples)
	heat := heatMap{Rows: labels}
	for _, current := range samples {
		column := make([]float64, len(starts))
		for _, route := range current.routes {
			first, end := starts.findRows(route.span)
			for row := first; row < end; row++ {
				column[row] = max(column[row], math.Round(route.heat*1000)/1000)
			}
		}
		heat.Seconds, heat.Cells = append(heat.Seconds, current.second), append(heat.Cells, column)
		heat.Load, heat.MaxUtilization = append(heat.Load, current.load), append(heat.MaxUtilization, current.maxUtilization)
	}
	for _, decision := range decisions {
		if !decision.IsSkip() {
			first, end := starts.findRows(decision.Span)
			heat.Marks = append(heat.Marks, mark{float64(decision.Time.UnixMilli()) / 1000, decision.Action, first, end})
		}
	}
	return heat
}
