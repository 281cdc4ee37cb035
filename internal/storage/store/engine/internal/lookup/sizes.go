package lookup

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// TableSizes describes the tables of the database, in bytes.
type TableSizes struct {
	Total, Level0 int64
	// MaxOverlap is the highest total size of the tables that contain one key.
	MaxOverlap int64
	// Level0Depth is the highest number of tables in level 0 that contain one key.
	Level0Depth int
}

func (s *TableSizes) addTable(t *table) {
	s.Total += int64(t.size)
	if t.source.Load().IsInLevel0() {
		s.Level0 += int64(t.size)
	}
}

// GetTableSizes returns the sizes at the last listing. It never blocks.
func (x *Index) GetTableSizes() TableSizes {
	if v := x.version.Load(); v != nil {
		return v.sizes
	}
	return TableSizes{}
}

// EstimateSize is [lsm.Version.EstimateSize] without a read. isKnown is false if that needs a file that is not loaded.
func (x *Index) EstimateSize(span keyspace.Span) (size int64, isKnown bool) {
	for _, tables := range x.version.Load().runs {
		for _, t := range tables[tables.search(span.Start):] {
			if bytes.Compare(t.start, span.End) >= 0 {
				break
			}
			bounds := keyspace.Span{Start: t.start, End: t.end}
			if span.Covers(bounds) {
				size += int64(t.size)
				continue
			}
			loaded := t.file.metadata.Load()
			if loaded == nil {
				return 0, false
			}
			share := loaded.blocks.estimateShare(span.Intersect(bounds))
			size += min(int64(share*float64(t.file.source.Size)), int64(t.size))
		}
	}
	return size, true
}
