package lookup

import (
	"cmp"
	"slices"
)

const (
	// headroomDivisor is the inverse of the part of the budget that narrower filters keep free for new tables.
	headroomDivisor = 16
	// protectedDivisor is the inverse of the part of all columns that is never dropped. The filters of level 0
	// are small and spare most reads, so they stay even if the other tables cannot fit.
	protectedDivisor = 8
	// maxRestoredCount is the filters that one call of Maintain reads again, each after at least
	// minRestoredFalsePositives.
	maxRestoredCount          = 2
	minRestoredFalsePositives = 32
	// falsePositiveHalfLife is in calls of Maintain.
	falsePositiveHalfLife = 8
)

// rankedFilter is a loaded filter with the recent false positives for each byte of one column. Without
// that column, there would be twice as many.
type rankedFilter struct {
	file               *file
	filter             *filter
	isNarrow           bool
	falsePositiveCount uint32
	benefit            float64
}

// resizeFilters gives the memory for filters to those that spare most reads. An index that outgrows its budget
// then slows down gradually, long before it has to leave tables unloaded.
func (x *Index) resizeFilters(files []*file) {
	ranked, totalColumnSize := x.rankFilters(files)
	maxBytes := x.config.Budget - x.config.Budget/headroomDivisor
	remainingSize := totalColumnSize
	for len(ranked) > 0 && x.usedBytes.Load() > maxBytes && remainingSize > totalColumnSize/protectedDivisor {
		ranked[0].file.dropColumn()
		remainingSize -= ranked[0].filter.getColumnSize()
		ranked = ranked[1:]
	}
	restoredCount := 0
	for _, r := range slices.Backward(ranked) {
		if r.isNarrow && r.falsePositiveCount >= minRestoredFalsePositives && restoredCount < maxRestoredCount {
			r.file.restoreColumns()
			restoredCount++
		}
	}
}

// dropColumn narrows the filter, unless it has minColumnCount columns or is not loaded.
func (f *file) dropColumn() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if loaded := f.metadata.Load(); loaded != nil && loaded.filter.columnCount > minColumnCount {
		f.replaceFilter(loaded, loaded.filter.copyColumns(loaded.filter.columnCount-1))
		f.falsePositiveCount.Store(2 * f.falsePositiveCount.Load())
	}
}

// restoreColumns reads the whole filter again. After an error, the narrow one stays.
func (f *file) restoreColumns() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	loaded := f.metadata.Load()
	if loaded == nil {
		return
	}
	if stored, err := loaded.readFilter(f.handle); err == nil {
		f.replaceFilter(loaded, stored)
		f.falsePositiveCount.Store(f.falsePositiveCount.Load() >> (stored.columnCount - loaded.filter.columnCount))
	}
}

// replaceFilter publishes a copy of loaded, the file's metadata, with replacement. The caller holds the mutex.
func (f *file) replaceFilter(loaded *metadata, replacement filter) {
	changed := *loaded
	changed.filter = replacement
	f.metadata.Store(&changed)
	f.index.usedBytes.Add(changed.getSize() - loaded.getSize())
}

// rankFilters returns the loaded filters in ascending order of benefit, and the bytes of one column of each.
func (x *Index) rankFilters(files []*file) (ranked []rankedFilter, totalColumnSize int) {
	for _, f := range files {
		loaded := f.metadata.Load()
		if loaded == nil || loaded.filter.columnCount == 0 {
			continue
		}
		count := f.falsePositiveCount.Load()
		if x.tick.Load()%falsePositiveHalfLife == 0 {
			f.falsePositiveCount.Store(count / 2)
		}
		// Among filters without false positives, the widest are first.
		estimate := float64(count) + 1/float64(loaded.filter.columnCount)
		ranked = append(ranked, rankedFilter{
			file:               f,
			filter:             &loaded.filter,
			isNarrow:           loaded.filter.columnCount < loaded.filterFormat.columnCount,
			falsePositiveCount: count,
			benefit:            estimate / float64(loaded.filter.getColumnSize()),
		})
		totalColumnSize += loaded.filter.getColumnSize()
	}
	slices.SortFunc(ranked, func(a, b rankedFilter) int { return cmp.Compare(a.benefit, b.benefit) })
	return ranked, totalColumnSize
}
