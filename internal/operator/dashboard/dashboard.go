// Package dashboard serves the read-only web page that shows a cluster's load and decisions.
//
// It polls the catalog's leader every second, whether or not a page is open, and keeps a day of load in
// a file. Every figure is a peak, so that a short overload shows at any zoom, and what was not measured
// is marked as such. The cost of a page does not grow with the number of routes.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/operator/webassets"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	pollInterval = time.Second
	pollTimeout  = 3 * time.Second
	// maxRetention is shortened by the cluster's history retention, because samples hold users' keys.
	maxRetention = 24 * time.Hour
)

//go:embed static
var staticFiles embed.FS

// Source is the part of [admin.Client] that the dashboard reads.
type Source interface {
	GetStatus(ctx context.Context) (documents.Status, error)
	ListHandoffs(ctx context.Context) (documents.Handoffs, error)
	ListLoadSamples(ctx context.Context, afterStartMs int64) (*pb.ListLoadSamplesResponse, error)
	ListDecisions(ctx context.Context, filter admin.DecisionFilter) (documents.Decisions, error)
	Explain(ctx context.Context, key []byte) (documents.Explanation, error)
}

// Config describes a dashboard. All fields are required.
type Config struct {
	Source Source
	// HistoryFile keeps the load across restarts. Its directory must exist.
	HistoryFile string
	Logger      *slog.Logger
}

type dashboard struct {
	source Source
	// readClock returns the local time.
	readClock func() time.Time
	// file belongs to the goroutine that polls.
	file *historyFile

	mutex     sync.Mutex
	history   history
	decisions decisionLog
	latest    snapshot
	// failure is the error of the latest poll, or nil.
	failure error
}

// snapshot is the cluster at the latest poll that succeeded.
type snapshot struct {
	// polledAt is in local time, and zero before that poll. clusterTime is the same instant.
	polledAt, clusterTime time.Time
	status                documents.Status
	handoffs              []documents.Handoff
	utilizations          map[uint32]float32
}

// Start polls the source until ctx ends, and returns the handler of the page.
func Start(ctx context.Context, config Config) http.Handler {
	d := newDashboard(config, time.Now)
	go func() {
		ticker := time.NewTicker(pollInterval)
		defer ticker.Stop()
		for ctx.Err() == nil {
			d.poll(ctx)
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	}()
	return d.newHandler()
}

func newDashboard(config Config, readClock func() time.Time) *dashboard {
	d := &dashboard{source: config.Source, readClock: readClock}
	d.file = &historyFile{path: config.HistoryFile, logger: config.Logger}
	for _, sample := range d.file.load() {
		d.history.add(sample)
	}
	return d
}

func (d *dashboard) newHandler() http.Handler {
	static, _ := fs.Sub(staticFiles, "static") // Fails only for an invalid name.
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServerFS(static))
	mux.Handle("/vendor/", http.StripPrefix("/vendor", http.FileServerFS(webassets.Files)))
	mux.HandleFunc("/api/state", func(writer http.ResponseWriter, request *http.Request) {
		parsed, err := parseQuery(request.URL.Query())
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(d.getState(request.Context(), parsed)) // Fails only if the browser has gone.
	})
	return mux
}

// getClusterTime extrapolates from the latest poll. The caller holds the mutex.
func (d *dashboard) getClusterTime() time.Time {
	if d.latest.polledAt.IsZero() {
		return d.readClock()
	}
	return d.latest.clusterTime.Add(d.readClock().Sub(d.latest.polledAt))
}

func (d *dashboard) poll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	latest, err := d.pollLoad(ctx)
	if err == nil {
		latest.status, err = d.source.GetStatus(ctx)
	}
	if err == nil {
		var document documents.Handoffs
		document, err = d.source.ListHandoffs(ctx)
		latest.handoffs = document.Handoffs
	}
	if err == nil {
		err = d.pollDecisions(ctx, latest.clusterTime.Add(-maxRetention))
	}
	d.mutex.Lock()
	d.failure = err
	if err == nil {
		d.latest = latest
	}
	d.mutex.Unlock()
	if err == nil {
		retention := time.Duration(latest.status.HistoryRetentionSeconds * float64(time.Second))
		d.expireHistory(latest.clusterTime, min(retention, maxRetention))
	}
}

func (d *dashboard) pollLoad(ctx context.Context) (snapshot, error) {
	for {
		page, err := d.source.ListLoadSamples(ctx, d.history.getEndMs()-1)
		if err != nil {
			return snapshot{}, err
		}
		polledAt := d.readClock()
		d.mutex.Lock()
		previousCount := len(d.history.entries)
		for _, sample := range page.GetSamples() {
			d.history.add(sample)
		}
		d.mutex.Unlock()
		d.file.append(d.history.entries[previousCount:])
		if !page.GetMore() {
			clusterTime := time.UnixMilli(page.GetNowMs())
			return snapshot{polledAt: polledAt, clusterTime: clusterTime, utilizations: page.GetUtilizations()}, nil
		}
	}
}

func (d *dashboard) pollDecisions(ctx context.Context, since time.Time) error {
	filter := admin.DecisionFilter{Since: since, AfterSequence: d.decisions.lastSequence}
	document, err := d.source.ListDecisions(ctx, filter)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.decisions.add(document.Decisions)
	return err
}

// expireHistory works at intervals of a small part of retention, because it rewrites the file.
func (d *dashboard) expireHistory(now time.Time, retention time.Duration) {
	const rewritesPerRetention = 144
	if now.Sub(d.file.rewrittenAt) < retention/rewritesPerRetention {
		return
	}
	compacted := d.history.compact(now, retention)
	d.mutex.Lock()
	d.history = compacted
	d.decisions.removeBefore(now.Add(-retention))
	d.mutex.Unlock()
	d.file.rewrite(compacted.entries, now)
}
