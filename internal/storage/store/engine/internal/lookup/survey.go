package lookup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

const (
	samplesPerTable = 16
	// maxSampledBytes bounds the blocks that are read of one table, apart from the first.
	maxSampledBytes = 128 << 10
	// pairOverhead is what a pair occupies beyond its key and value.
	pairOverhead = 8
	// The blocks of a file other than its data may take maxIndexBytes plus the inverse of maxIndexDivisor of the file.
	maxIndexBytes   = 1 << 20
	maxIndexDivisor = 4
)

// Sample stands for a part of a table that lies around Key.
type Sample struct {
	Key []byte
	// Size is the bytes of the part's keys and values, and PairCount the number of its pairs.
	Size, PairCount float32
	// FileShare is the part's fraction of its file.
	FileShare float32
	// ExcisedSize is the bytes of the table's file that no table uses, in proportion to the part. It is 0
	// while most of the file is in use.
	ExcisedSize float32
	// MinorExcisedSize replaces ExcisedSize while most of the file is in use.
	MinorExcisedSize float32
	// ExcessIndexSize is the bytes by which the file's index is too large for its data, in proportion to the part.
	ExcessIndexSize float32
	Table           *lsm.Table
	// ExpiresAt is the result of the survey's getExpiry for the sampled pair.
	ExpiresAt int64
	// RunIndex is equal only for samples of tables that do not overlap.
	RunIndex   int
	IsDeletion bool
	// HasForeignFilter is set for a table of format version 1, in which each lookup reads a block.
	HasForeignFilter bool
	// IsFirst is set for the first sample of a table.
	IsFirst bool
	// IsHidden is set if a range deletion of a newer table contains Key.
	IsHidden bool
	// IsOverwritten is set if the database has a newer value of Key, and IsDeleted if it has a newer deletion.
	IsOverwritten, IsDeleted bool
}

// ExpiryDecoder returns the time at which a pair expires, or 0.
type ExpiryDecoder func(key, value []byte) int64

type tableSurvey struct {
	samples          []Sample
	deletedSpans     keyspace.Intervals
	fileSize         uint64
	excessIndexSize  int64
	hasForeignFilter bool
	// isCompared is set once the samples have been compared with all tables that overlapped theirs.
	isCompared bool
}

// Survey returns samples of all tables, in no particular order. It reads each table only once, and calls pause in
// between, until that returns false. Calls must not overlap.
func (x *Index) Survey(getExpiry ExpiryDecoder, pause func() bool) (samples []Sample) {
	v := x.version.Load()
	if v == nil {
		return nil
	}
	usedSizes := map[*file]uint64{}
	for _, t := range slices.Concat(v.runs...) {
		usedSizes[t.file] += t.size
		if !pause() {
			return nil
		}
		if t.survey == nil {
			t.survey, _ = t.takeSamples(getExpiry) // Damage is found by other reads, and a deleted table needs none.
		}
	}
	if !v.markOverwrittenSamples(pause) {
		return nil
	}
	var deletedSpans keyspace.Intervals
	for runIndex, tables := range v.runs {
		for _, t := range tables {
			if t.survey != nil {
				samples = t.appendSamples(samples, runIndex, usedSizes[t.file], deletedSpans)
				for _, span := range t.survey.deletedSpans {
					deletedSpans = deletedSpans.Add(span)
				}
			}
		}
	}
	return samples
}

// appendSamples completes the stored samples. usedSize is the size of all tables of t's file.
func (t *table) appendSamples(
	samples []Sample, runIndex int, usedSize uint64, deletedSpans keyspace.Intervals,
) []Sample {
	fileSize := t.survey.fileSize
	excisedSize := float32(fileSize-min(usedSize, fileSize)) * float32(t.size+1) / float32(usedSize+1)
	sampleShare := 1 / float32(len(t.survey.samples))
	tableShare := min(float32(t.size+1)/float32(t.survey.fileSize), 1)
	for index, sample := range t.survey.samples {
		sample.HasForeignFilter = t.survey.hasForeignFilter
		sample.Table = t.source.Load()
		sample.RunIndex = runIndex
		sample.IsFirst = index == 0
		sample.FileShare = tableShare * sampleShare
		sample.ExcessIndexSize = float32(t.survey.excessIndexSize) * sample.FileShare
		// A rewrite of the table cuts its neighbors' files. Counting each cut would rewrite the whole database.
		if 2*usedSize < fileSize {
			sample.ExcisedSize = excisedSize * sampleShare
		} else {
			sample.MinorExcisedSize = excisedSize * sampleShare
		}
		sample.IsHidden = sample.IsHidden || deletedSpans.Contains(sample.Key)
		samples = append(samples, sample)
	}
	return samples
}

// takeSamples reads a block of each of several equal parts of t. It does not load t's file.
func (t *table) takeSamples(getExpiry ExpiryDecoder) (_ *tableSurvey, err error) {
	handle, err := t.file.open()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, handle.Close()) }()
	m, err := t.file.borrowMetadata(handle, false)
	if err != nil {
		return nil, err
	}
	fileSize := t.file.source.Size
	survey := &tableSurvey{fileSize: uint64(fileSize), hasForeignFilter: m.filterFormat == nil}
	indexSize := fileSize - int64(m.blocks.offsets[len(m.blocks.offsets)-1])
	survey.excessIndexSize = max(indexSize-maxIndexBytes-fileSize/maxIndexDivisor, 0)
	for _, span := range m.deletedSpans {
		span = span.Intersect(keyspace.Span{Start: t.start, End: t.end})
		if !span.IsEmpty() {
			survey.deletedSpans = append(survey.deletedSpans, span)
		}
	}
	survey.samples, err = t.sampleBlocks(handle, m.blocks, getExpiry)
	if err != nil {
		return nil, err
	}
	if len(survey.samples) == 0 { // The table has only range deletions, which a rewrite removes.
		survey.samples = []Sample{{Key: t.start, Size: float32(t.size), IsHidden: true}}
	}
	return survey, nil
}

// fractionSequence selects the offsets of samples. Fixed ones would find the same field of each entity in a regular
// layout of keys.
type fractionSequence struct{ seed, count uint64 }

// drawFraction returns a pseudorandom value in [0, 1).
func (s *fractionSequence) drawFraction() float64 {
	s.count++
	var encoded [16]byte
	binary.LittleEndian.PutUint64(encoded[:], s.seed)
	binary.LittleEndian.PutUint64(encoded[8:], s.count)
	return float64(xxhash.Sum64(encoded[:])>>32) / (1 << 32)
}

func (t *table) sampleBlocks(handle vfs.File, blocks *blockIndex, getExpiry ExpiryDecoder) ([]Sample, error) {
	first := blocks.findBlock(t.start)
	blockCount := blocks.findBlock(t.end) + 1 - first
	readCount := min(blockCount, samplesPerTable, int(1+maxSampledBytes*uint64(blockCount)/(t.size+1)))
	var samples []Sample
	var buffer []byte
	var pairs rowblk.Iter
	offsets := blocks.offsets[first : first+blockCount+1]
	random := &fractionSequence{seed: t.file.source.Number}
	extents := make([]block.Handle, readCount)
	scales := make([]float32, readCount)
	for index := range readCount {
		blockIndex, scale := selectBlock(offsets, index, readCount, random.drawFraction())
		extents[index] = blocks.getHandle(first + blockIndex)
		scales[index] = scale
		prefetchExtent(handle, extents[index])
	}
	for index, extent := range extents {
		if err := readExtent(handle, extent, &buffer); err != nil {
			return nil, err
		}
		if err := initPairs(&pairs, buffer, extent); err != nil {
			return nil, err
		}
		samples = t.samplePairs(samples, &pairs, samplesPerTable/readCount, scales[index], random, getExpiry)
	}
	return samples, nil
}

// selectBlock returns the block for read index of readCount, and the number of such blocks that it stands for. offsets
// has the bounds of the blocks. Each read has an equal part of the bytes, and takes the block at fraction of that part,
// so it finds a few large values among many small blocks.
func selectBlock(offsets []uint32, index, readCount int, fraction float64) (blockIndex int, scale float32) {
	blockCount := len(offsets) - 1
	if readCount == blockCount {
		return index, 1
	}
	stride := float64(offsets[blockCount]-offsets[0]) / float64(readCount)
	offset := min(offsets[0]+uint32((float64(index)+fraction)*stride), offsets[blockCount]-1)
	blockIndex, isStart := slices.BinarySearch(offsets, offset)
	if !isStart {
		blockIndex--
	}
	return blockIndex, float32(stride) / float32(offsets[blockIndex+1]-offsets[blockIndex])
}

// samplePairs samples a random byte in each of count equal parts of a block, which stands for scale blocks.
func (t *table) samplePairs(
	samples []Sample, pairs *rowblk.Iter, count int, scale float32, random *fractionSequence, getExpiry ExpiryDecoder,
) []Sample {
	isInTable := func(key []byte) bool { return bytes.Compare(key, t.end) < 0 }
	totalSize := 0
	for pair := pairs.SeekGE(t.start, 0); pair != nil && isInTable(pair.K.UserKey); pair = pairs.Next() {
		totalSize += len(pair.K.UserKey) + len(pair.InPlaceValue()) + pairOverhead
	}
	offset := 0
	takenCount := 0
	selectOffset := func(part int) int { return (part*totalSize + int(random.drawFraction()*float64(totalSize))) / count }
	nextOffset := selectOffset(0)
	for pair := pairs.SeekGE(t.start, 0); offset < totalSize; pair = pairs.Next() {
		pairSize := len(pair.K.UserKey) + len(pair.InPlaceValue()) + pairOverhead
		offset += pairSize
		dueCount := takenCount
		for dueCount < count && nextOffset < offset {
			dueCount++
			nextOffset = selectOffset(dueCount)
		}
		if dueCount == takenCount {
			continue
		}
		size := scale * float32(totalSize) * float32(dueCount-takenCount) / float32(count)
		sample := Sample{Key: bytes.Clone(pair.K.UserKey), Size: size, PairCount: size / float32(pairSize)}
		if classifyKind(pair.Kind()) == Found {
			sample.ExpiresAt = getExpiry(sample.Key, pair.InPlaceValue())
		} else {
			sample.IsDeletion = true
		}
		samples = append(samples, sample)
		takenCount = dueCount
	}
	return samples
}
