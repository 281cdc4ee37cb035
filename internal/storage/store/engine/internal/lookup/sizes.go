package lookup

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
