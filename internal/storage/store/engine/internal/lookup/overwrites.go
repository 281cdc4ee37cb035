package lookup

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// markOverwrittenSamples sets [Sample.IsOverwritten] and [Sample.IsDeleted] in the surveys of v. Each pair of
// overlapping tables is compared once, in the survey that first sees both.
// It returns false once pause has.
func (v *version) markOverwrittenSamples(pause func() bool) bool {
	for runIndex, tables := range v.runs {
		for _, t := range tables {
			samples := t.listUncomparedSamples(v.runs[runIndex+1:])
			if len(samples) == 0 {
				continue
			}
			if !pause() {
				return false
			}
			_ = t.markSamples(samples) // Damage is found by other reads, and a deleted table needs no marks.
		}
	}
	for _, tables := range v.runs {
		for _, t := range tables {
			if t.survey != nil {
				t.survey.isCompared = true
			}
		}
	}
	return true
}

// listUncomparedSamples returns the samples of olderRuns that t may overwrite, and was not yet searched for.
func (t *table) listUncomparedSamples(olderRuns []run) (samples []*Sample) {
	if t.survey == nil {
		return nil
	}
	span := keyspace.Span{Start: t.start, End: t.end}
	for _, tables := range olderRuns {
		for _, older := range tables[tables.search(t.start):] {
			if bytes.Compare(older.start, t.end) >= 0 {
				break
			}
			if older.survey == nil || older.survey.isCompared && t.survey.isCompared {
				continue
			}
			for index := range older.survey.samples {
				sample := &older.survey.samples[index]
				if !sample.IsOverwritten && !sample.IsDeleted && !sample.IsDeletion && span.Contains(sample.Key) {
					samples = append(samples, sample)
				}
			}
		}
	}
	return samples
}

// markSamples marks those of samples for whose keys t has a pair. It reads a block for each match of the filter,
// because the false positives of many overlapping tables would add up. It modifies the slice samples.
func (t *table) markSamples(samples []*Sample) (err error) {
	handle, err := t.file.open()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, handle.Close()) }()
	m, err := t.file.borrowMetadata(handle, true)
	if err != nil {
		return err
	}
	samples = slices.DeleteFunc(samples, func(sample *Sample) bool {
		hash := hashKey(sample.Key)
		return !m.filter.locate(hash).matches(getCoefficients(hash))
	})
	for _, sample := range samples {
		prefetchExtent(handle, m.blocks.getHandle(m.blocks.findBlock(sample.Key)))
	}
	var buffer []byte
	var pairs rowblk.Iter
	for _, sample := range samples {
		extent := m.blocks.getHandle(m.blocks.findBlock(sample.Key))
		if err := readExtent(handle, extent, &buffer); err != nil {
			return err
		}
		if err := initPairs(&pairs, buffer, extent); err != nil {
			return err
		}
		if pair := pairs.SeekGE(sample.Key, 0); pair != nil && bytes.Equal(pair.K.UserKey, sample.Key) {
			sample.IsOverwritten = classifyKind(pair.Kind()) == Found
			sample.IsDeleted = classifyKind(pair.Kind()) == Deleted
		}
	}
	return nil
}
