package dashboard

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// maxSampleDelay is how long after its end a second normally reaches the dashboard.
	maxSampleDelay = 3 * time.Second
	// The lengths of the page's tables.
	maxListedKeys, maxListedOverloads, maxListedHandoffs, maxListedDecisions = 20, 1000, 100, 50
	tableLabelWidth                                                          = 100
)

// state is the document that the page polls.
type state struct {
	// Error is why the latest poll failed. AgeSeconds is the age of the last that succeeded, or nil.
	Error      string           `json:"error"`
	AgeSeconds *float64         `json:"age_seconds"`
	Status     documents.Status `json:"status"`
	Warnings   []string         `json:"warnings"`
	// Utilizations holds each group's peak in the last second. It lacks the groups that did not report.
	Utilizations map[uint32]float32         `json:"utilizations"`
	Handoffs     listing[documents.Handoff] `json:"handoffs"`
	Overloads    listing[overload]          `json:"overloads"`

	Period    period                      `json:"period"`
	Series    series                      `json:"series"`
	Heat      heatMap                     `json:"heat"`
	HotKeys   listing[hotKey]             `json:"hot_keys"`
	Decisions listing[documents.Decision] `json:"decisions"`
	// Explanation describes the query's key now, unless ExplanationError is set.
	Explanation      *documents.Explanation `json:"explanation,omitempty"`
	ExplanationError string                 `json:"explanation_error,omitempty"`
}

// listing is a part of a list of Count items.
type listing[Item any] struct {
	Items  []Item `json:"items"`
	Offset int    `json:"offset"`
	Count  int    `json:"count"`
}

func newListing[Item any](all []Item, offset, limit int) listing[Item] {
	offset = min(offset, max(len(all)-1, 0)/limit*limit)
	return listing[Item]{append([]Item{}, all[offset:min(offset+limit, len(all))]...), offset, len(all)}
}

// series holds one value for each column, which is nil where it is unknown. Load needs every group.
// The others are the peaks of the groups that reported.
type series struct {
	Load         []*float64 `json:"load"`
	ShedLoad     []*float64 `json:"shed_load"`
	Utilization  []*float64 `json:"utilization"`
	MaxLatencyMs []*float64 `json:"max_latency_ms"`
}

func newSeries(columns []*pb.LoadSample) (s series) {
	convert := func(value float32, isKnown bool) *float64 {
		if !isKnown {
			return nil
		}
		return new(roundFigure(value))
	}
	for _, column := range columns {
		hasReports := len(column.GetGroups()) > 0
		s.Load = append(s.Load, convert(column.GetLoad(), hasReports && len(column.GetUnmeasuredSpans()) == 0))
		s.ShedLoad = append(s.ShedLoad, convert(column.GetShedLoad(), hasReports))
		s.Utilization = append(s.Utilization, convert(column.GetPeakUtilization(), hasReports))
		s.MaxLatencyMs = append(s.MaxLatencyMs, convert(column.GetMaxLatencyMs(), column.GetMaxLatencyMs() > 0))
	}
	return s
}

// hotKey is a key at its peak in the period.
type hotKey struct {
	labelledKey
	Utilization float32 `json:"utilization"`
	Group       uint32  `json:"group"`
	TimeMs      int64   `json:"time_ms"`
}

func listHotKeys(columns []*pb.LoadSample) listing[hotKey] {
	peaks := map[string]hotKey{}
	for _, column := range columns {
		for _, group := range column.GetGroups() {
			for _, key := range group.GetKeys() {
				if key.GetUtilization() > peaks[string(key.GetKey())].Utilization {
					peak := hotKey{Utilization: key.GetUtilization(), Group: group.GetGroup(), TimeMs: column.GetStartMs()}
					peaks[string(key.GetKey())] = peak
				}
			}
		}
	}
	keys := slices.SortedFunc(maps.Keys(peaks), func(a, b string) int {
		return cmp.Or(cmp.Compare(peaks[b].Utilization, peaks[a].Utilization), cmp.Compare(a, b))
	})
	keys = keys[:min(len(keys), maxListedKeys)]
	labels := labelKeys(keys, tableLabelWidth)
	listed := listing[hotKey]{Items: []hotKey{}, Count: len(peaks)}
	for _, key := range keys {
		peak := peaks[key]
		peak.labelledKey = newLabelledKey(key, labels)
		listed.Items = append(listed.Items, peak)
	}
	return listed
}

func (d *dashboard) getState(ctx context.Context, q query) state {
	current, recorded, decisions := d.copyState(q)
	var columns []*pb.LoadSample
	for startMs := current.Period.StartMs; startMs < current.Period.EndMs; startMs += current.Period.StepMs {
		endMs := min(startMs+current.Period.StepMs, current.Period.EndMs)
		columns = append(columns, mergeEntries(recorded.findEntries(startMs, endMs), startMs, endMs))
	}
	current.Series = newSeries(columns)
	current.Heat = newHeatMap(current.Period, columns, decisions, q)
	current.HotKeys = listHotKeys(columns)
	current.Overloads = newListing(recorded.listOverloads(), 0, maxListedOverloads)
	filter := admin.DecisionFilter{Key: q.key, Actions: q.actions}
	decisions = slices.DeleteFunc(decisions, func(decision documents.Decision) bool { return !filter.Matches(decision) })
	current.Decisions = newListing(decisions, int(q.decisionOffset), maxListedDecisions)
	if q.keyError != nil {
		current.ExplanationError = q.keyError.Error()
	} else if q.key != nil {
		current.explainKey(ctx, d.source, q.key)
	}
	return current
}

// copyState returns the part of the state that needs no computation, the history, and the period's decisions.
func (d *dashboard) copyState(q query) (state, history, []documents.Decision) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.getClusterTime()
	current := state{
		Status: d.latest.status, Warnings: d.latest.status.ListWarnings(now), Utilizations: d.latest.utilizations,
		Handoffs: newListing(d.latest.handoffs, 0, maxListedHandoffs),
		// Time goes on without samples, so that an outage shows as a growing gap.
		Period: q.selectPeriod(d.history, max(d.history.getEndMs(), now.Add(-maxSampleDelay).UnixMilli())),
	}
	if d.failure != nil {
		current.Error = d.failure.Error()
	}
	if !d.latest.polledAt.IsZero() {
		current.AgeSeconds = new(d.readClock().Sub(d.latest.polledAt).Seconds())
	}
	filter := admin.DecisionFilter{Since: time.UnixMilli(current.Period.StartMs)}
	if q.endMs != 0 {
		filter.Until = time.UnixMilli(current.Period.EndMs)
	}
	return current, d.history, d.decisions.find(filter)
}

func (s *state) explainKey(ctx context.Context, source Source, key []byte) {
	if s.Error != "" { // The call would delay the page until its timeout.
		s.ExplanationError = "the catalog does not answer"
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	explanation, err := source.Explain(ctx, key)
	if err != nil {
		s.ExplanationError = err.Error()
		return
	}
	explanation.Decisions = nil // The table of decisions has them.
	s.Explanation = &explanation
}
