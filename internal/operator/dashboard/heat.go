package dashboard

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	maxRowCount = 24
	// Up to half of the rows go to the ranges of the last recentColumnCount columns that have
	// minRecentUtilization, however hot an earlier sale was.
	recentColumnCount, minRecentUtilization = 3, 0.1
	minRowLabelWidth, maxRowLabelWidth      = 6, 26
)

// heatMap is load by key range and time. Its rows begin at the bounds of the hottest ranges, so the
// resolution goes where the load is, however many routes the cluster has.
type heatMap struct {
	// Rows holds each row's first key, in key order.
	Rows []labelledKey `json:"rows"`
	// Cells holds, by column and row, the largest share of one group's capacity that the ranges which
	// overlap the row took. A range counts whole in each of its rows.
	Cells [][]float64 `json:"cells"`
	// Unmeasured holds, by column, the rows with a route whose load is unknown for a part of the column.
	Unmeasured [][]int `json:"unmeasured"`
	Marks      []mark  `json:"marks"`
	// KeyRow is the row of the query's key, or -1.
	KeyRow int `json:"key_row"`
}

// labelledKey is a key with a short form that distinguishes it from the others in its list.
type labelledKey struct {
	Key   string `json:"key"`
	Label string `json:"label"`
}

func newLabelledKey(key string, labels map[string]string) labelledKey {
	return labelledKey{keyspace.FormatKey([]byte(key)), labels[key]}
}

// mark is a change to the routes of the rows in [FirstRow, EndRow).
type mark struct {
	Column   int64 `json:"column"`
	FirstRow int   `json:"first_row"`
	EndRow   int   `json:"end_row"`
}

// rowStarts holds the rows' first keys in ascending order. The first is empty.
type rowStarts []string

// findRows returns the rows in [first, end) that span overlaps.
func (starts rowStarts) findRows(span keyspace.Span) (first, end int) {
	first, found := slices.BinarySearch(starts, string(span.Start))
	if !found {
		first--
	}
	if len(span.End) == 0 {
		return first, len(starts)
	}
	end, _ = slices.BinarySearch(starts, string(span.End))
	return first, end
}

// listRanges returns the ranges of columns, hottest first.
func listRanges(columns []*pb.LoadSample) (ranges []*pb.RangePeak) {
	for _, column := range columns {
		for _, group := range column.GetGroups() {
			ranges = append(ranges, group.GetRanges()...)
		}
	}
	slices.SortStableFunc(ranges, func(a, b *pb.RangePeak) int { return cmp.Compare(b.Utilization, a.Utilization) })
	return ranges
}

func selectRows(columns []*pb.LoadSample) rowStarts {
	bounds := map[string]bool{"": true}
	addBounds := func(ranges []*pb.RangePeak, minUtilization float32, maxCount int) {
		for _, hot := range ranges {
			if hot.GetUtilization() < minUtilization || len(bounds)+2 > maxCount {
				return
			}
			bounds[string(hot.GetSpan().GetStart())] = true
			bounds[string(hot.GetSpan().GetEnd())] = true
		}
	}
	addBounds(listRanges(columns[max(len(columns)-recentColumnCount, 0):]), minRecentUtilization, maxRowCount/2)
	addBounds(listRanges(columns), 0, maxRowCount)
	return slices.Sorted(maps.Keys(bounds))
}

// newHeatMap marks the changes among decisions.
func newHeatMap(period period, columns []*pb.LoadSample, decisions []documents.Decision, q query) heatMap {
	starts := selectRows(columns)
	labels := labelKeys(starts, int(q.labelWidth))
	heat := heatMap{KeyRow: -1, Marks: []mark{}}
	for _, start := range starts {
		heat.Rows = append(heat.Rows, newLabelledKey(start, labels))
	}
	for _, column := range columns {
		heat.Cells = append(heat.Cells, starts.computeCells(column))
		rows := []int{}
		for _, span := range column.GetUnmeasuredSpans() {
			first, end := starts.findRows(span.Decode())
			for row := first; row < end; row++ {
				rows = append(rows, row)
			}
		}
		heat.Unmeasured = append(heat.Unmeasured, slices.Compact(rows))
	}
	isMarked := map[mark]bool{}
	for _, decision := range decisions {
		changed := mark{Column: (decision.Time.UnixMilli() - period.StartMs) / period.StepMs}
		changed.FirstRow, changed.EndRow = starts.findRows(decision.Decode())
		if !decision.IsSkip() && !isMarked[changed] {
			isMarked[changed] = true
			heat.Marks = append(heat.Marks, changed)
		}
	}
	if q.key != nil {
		heat.KeyRow, _ = starts.findRows(keyspace.Span{Start: q.key})
	}
	return heat
}

func (starts rowStarts) computeCells(column *pb.LoadSample) []float64 {
	cells := make([]float64, len(starts))
	sums := make([]float32, len(starts))
	for _, group := range column.GetGroups() {
		clear(sums)
		for _, hot := range group.GetRanges() {
			first, end := starts.findRows(hot.GetSpan().Decode())
			for row := first; row < end; row++ {
				sums[row] += hot.GetUtilization()
				cells[row] = max(cells[row], roundFigure(sums[row]))
			}
		}
	}
	return cells
}

// roundFigure keeps the document short.
func roundFigure(value float32) float64 { return math.Round(float64(value)*1000) / 1000 }
