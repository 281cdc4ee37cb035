package store

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// maxWarmBytes bounds the tables that one round of [Store.KeepWarm] reads: four routes of the largest size.
const maxWarmBytes = 1 << 30

// warmer is the state of [Store.KeepWarm].
type warmer struct {
	mutex sync.Mutex
	// spans were read at roundTime.
	spans     []keyspace.Span
	roundTime time.Duration
}

// keepWarm is [Store.KeepWarm].
func (e *engine) keepWarm(spans []keyspace.Span) {
	w := &e.warmer
	now := e.config.Platform.Monotonic()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if slices.EqualFunc(spans, w.spans, keyspace.Span.Equal) && now-w.roundTime < readAheadInterval {
		return
	}
	w.spans = spans
	w.roundTime = now
	e.readAhead.workers.Submit(func() {
		for _, name := range e.listTables(spans) {
			e.readAhead.workers.Submit(func() { e.readAhead.loadTable(name) })
		}
	})
}

// listTables returns the paths of up to about maxWarmBytes of the tables with records of spans.
func (e *engine) listTables(spans []keyspace.Span) (paths []string) {
	if e.beginUse() != nil {
		return nil
	}
	defer e.endUse()
	var size uint64
	for _, span := range spans {
		storageSpan := layout.Data.MapSpan(span)
		// After an error there are no levels, and the span only stays cold.
		levels, _ := e.database.SSTables(pebble.WithKeyRangeFilter(storageSpan.Start, storageSpan.End))
		for _, table := range slices.Concat(levels...) {
			path := e.config.FS.PathJoin(e.config.getDatabaseDirectory(), fmt.Sprintf("%s.sst", table.BackingSSTNum))
			if size < maxWarmBytes && !slices.Contains(paths, path) {
				paths = append(paths, path)
				size += table.Size
			}
		}
	}
	return paths
}
