package lookup

// NewKeyTablesPerSublevel is the overlapping tables of new keys that are as harmful as one other table. They
// hold no obsolete versions, and summaries answer for them, so merging them early would only copy them more often.
const NewKeyTablesPerSublevel = 5

// Level0Depth is the highest number of tables in level 0 that overlap at one key.
type Level0Depth struct {
	// Weighted counts NewKeyTablesPerSublevel tables of new keys as one.
	Total, Weighted int
}

// addInterval raises the depth to that of members.
func (d *Level0Depth) addInterval(members []member) {
	var totalCount, newKeyCount int
	for _, m := range members {
		if m.file.isInLevel0 {
			totalCount++
		}
		if m.file.hasNewKeys.Load() {
			newKeyCount++
		}
	}
	d.Total = max(d.Total, totalCount)
	d.Weighted = max(d.Weighted, totalCount-newKeyCount+newKeyCount/NewKeyTablesPerSublevel)
}

// GetLevel0Depth returns the depth at the last listing, or zeros if that has failed. It never blocks.
func (x *Index) GetLevel0Depth() Level0Depth {
	if v := x.version.Load(); v != nil {
		return v.level0Depth
	}
	return Level0Depth{}
}
