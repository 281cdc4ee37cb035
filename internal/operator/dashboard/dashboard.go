// Package dashboard serves the read-only web page that shows a cluster's load and decisions.
//
// It polls the catalog once a second, whether or not a page is open, so that a page opened during
// a sale shows how the sale began. The cost of a page does not grow with the number of routes.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/operator/webassets"
)

const (
	pollInterval = time.Second
	pollTimeout  = 3 * time.Second
	// historySeconds is the width of the heat map.
	historySeconds = 180
	// maxRoutes is how many routes a sample holds: those with the highest load.
	maxRoutes    = 200
	maxDecisions = 200
)

//go:embed static
var staticFiles embed.FS

// Source is the part of [admin.Client] that the dashboard reads.
type Source interface {
	GetOverview(ctx context.Context, routeLimit int) (admin.Overview, error)
	ListDecisions(ctx context.Context, filter admin.DecisionFilter) (admin.Decisions, error)
}

// state is the document that the page polls.
type state struct {
	admin.Overview
	// Error is why the latest poll failed. The other fields are then from an earlier one.
	Error     string           `json:"error"`
	Heat      heatMap          `json:"heat"`
	Decisions []admin.Decision `json:"decisions"`
}

type dashboard struct {
	source Source

	mutex     sync.Mutex
	overview  admin.Overview
	samples   []sample         // Oldest first.
	decisions []admin.Decision // In Sequence order.
	failure   string
}

// Start polls source until ctx ends, and returns the handler of the page.
func Start(ctx context.Context, source Source) http.Handler {
	board := &dashboard{source: source}
	go func() {
		// Polls fall in the middle of a second, so that jitter leaves no column of the heat map empty.
		for {
			board.poll(ctx, time.Now())
			select {
			case <-time.After(time.Until(time.Now().Round(pollInterval).Add(pollInterval / 2))):
			case <-ctx.Done():
				return
			}
		}
	}()
	return board.newHandler()
}

func (d *dashboard) newHandler() http.Handler {
	static, _ := fs.Sub(staticFiles, "static") // Fails only for an invalid name.
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServerFS(static))
	mux.Handle("/vendor/", http.StripPrefix("/vendor", http.FileServerFS(webassets.Files)))
	mux.HandleFunc("/api/state", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(d.getState()) // Fails only if the browser has gone.
	})
	return mux
}

func (d *dashboard) getState() state {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return state{Overview: d.overview, Error: d.failure, Heat: newHeatMap(d.samples, d.decisions), Decisions: slices.Clone(d.decisions)}
}

func (d *dashboard) poll(ctx context.Context, now time.Time) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var filter admin.DecisionFilter
	if len(d.decisions) > 0 {
		filter.AfterSequence = d.decisions[len(d.decisions)-1].Sequence
	}
	var decisions admin.Decisions
	overview, err := d.source.GetOverview(ctx, maxRoutes)
	if err == nil {
		decisions, err = d.source.ListDecisions(ctx, filter)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil {
		d.failure = "The catalog does not answer: " + err.Error()
		return
	}
	d.overview, d.failure = overview, ""
	d.samples = slices.DeleteFunc(append(d.samples, newSample(now, overview)), func(old sample) bool {
		return old.second <= now.Unix()-historySeconds
	})
	for _, decision := range decisions.Decisions[max(len(decisions.Decisions)-maxDecisions, 0):] {
		// A skip that repeats returns with a higher count and replaces its earlier record.
		d.decisions = append(slices.DeleteFunc(d.decisions, func(old admin.Decision) bool {
			return decision.Count > 1 && old.FirstTime.Equal(decision.FirstTime) && old.RouteID == decision.RouteID && old.Reason == decision.Reason
		}), decision)
	}
	d.decisions = slices.Delete(d.decisions, 0, max(len(d.decisions)-maxDecisions, 0))
}
