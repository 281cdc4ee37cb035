package engine

import (
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// maxWarmBytes bounds the tables that one round of [Engine.KeepWarm] reads: four routes of the largest size.
const maxWarmBytes = 1 << 30

// warmer is the state of [Engine.KeepWarm].
type warmer struct {
	mutex sync.Mutex
	// spans were read at roundTime.
	spans     []keyspace.Span
	roundTime time.Duration
}

// KeepWarm reads the tables of spans into the page cache, the first spans first, unless it has recently read
// the same ones. It retains spans and does not block.
func (e *Engine) KeepWarm(spans []keyspace.Span) {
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
func (e *Engine) listTables(spans []keyspace.Span) (paths []string) {
	if e.BeginUse() != nil {
		return nil
	}
	defer e.EndUse()
	version := e.database.Acquire()
	defer version.Release()
	var size int64
	for _, span := range spans {
		for _, table := range version.FindTables(span) {
			path := table.File.Path()
			if size < maxWarmBytes && !slices.Contains(paths, path) {
				paths = append(paths, path)
				size += table.Size
			}
		}
	}
	return paths
}
