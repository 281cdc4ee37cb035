package store

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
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

// KeepWarm reads the tables of spans into the page cache, the first spans first, unless it has recently read
// the same ones. The caller repeats it for as long as the spans expect a sale. It retains spans and does not block.
func (s *Store) KeepWarm(spans []keyspace.Span) {
	w, now := &s.warmer, s.config.Platform.Monotonic()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if slices.EqualFunc(spans, w.spans, keyspace.Span.Equal) && now-w.roundTime < readAheadInterval {
		return
	}
	w.spans = spans
	w.roundTime = now
	s.readAhead.workers.Submit(func() {
		for _, name := range s.listTables(spans) {
			s.readAhead.loadTable(name)
		}
	})
}

// listTables returns the paths of up to about maxWarmBytes of the tables with records of spans.
func (s *Store) listTables(spans []keyspace.Span) (paths []string) {
	if s.beginUse() != nil {
		return nil
	}
	defer s.endUse()
	var size uint64
	for _, span := range spans {
		storageSpan := getDataSpan(span)
		// After an error there are no levels, and the span only stays cold.
		levels, _ := s.database.SSTables(pebble.WithKeyRangeFilter(storageSpan.Start, storageSpan.End))
		for _, table := range slices.Concat(levels...) {
			path := s.config.FS.PathJoin(s.config.getDatabaseDirectory(), fmt.Sprintf("%s.sst", table.BackingSSTNum))
			if size < maxWarmBytes && !slices.Contains(paths, path) {
				paths = append(paths, path)
				size += table.Size
			}
		}
	}
	return paths
}
