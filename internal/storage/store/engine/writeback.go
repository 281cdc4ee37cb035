package engine

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// A write-back is paced to end before any of these: the time, the further log, and the part of the
// next layer.
const (
	writeBackDuration   = 2 * time.Second
	writeBackLogBytes   = 128 << 20
	writeBackLayerShare = 0.8
)

// writeBack is one attempt to write a checkpoint. Its parts are written in parallel, and the last
// one to end ingests all tables in one step.
type writeBack struct {
	*checkpoint
	engine         *Engine
	startTime      time.Duration
	parts          []writeBackPart
	remainingCount atomic.Int32
	summary        *lookup.Summary
}

// writeBackPart is the records of one span of storage keys.
type writeBackPart struct {
	span   keyspace.Span
	tables *tableWriter
	// removedCount is the keys that expired before they were written.
	removedCount, writtenCount uint64
	// value is the buffer of an encoded record.
	value []byte
}

// startWriteBack divides c at the previous checkpoint's cuts, into up to one part per core.
func (e *Engine) startWriteBack(c *checkpoint) {
	w := &writeBack{checkpoint: c, engine: e, startTime: e.config.Platform.Monotonic()}
	if len(c.layer.DeletedSpans()) == 0 {
		w.summary = e.database.lookupIndex.ReserveSummary(c.layer.NodeCount())
	}
	tableSize := min(maxTableSize, int(e.config.MemoryBudget/32))
	if coreCount := e.config.Platform.CoreCount(); len(c.previousCuts)+1 < coreCount {
		c.previousCuts = c.selectCuts(coreCount, tableSize)
	}
	columnCount := len(c.previousCuts) + 1
	w.parts = make([]writeBackPart, min(e.config.Platform.CoreCount(), columnCount))
	w.remainingCount.Store(int32(len(w.parts)))
	bounds := slices.Concat([][]byte{layout.RecordKeys.Start}, c.previousCuts, [][]byte{layout.RecordKeys.End})
	for index := range w.parts {
		first := index * columnCount / len(w.parts)
		last := (index + 1) * columnCount / len(w.parts)
		part := &w.parts[index]
		part.span = keyspace.Span{Start: bounds[first], End: bounds[last]}
		part.tables = e.newTableWriter(c.layer.DeletedSpans(), tableSize)
		part.tables.span = part.span
		part.tables.previousCuts = c.previousCuts[first:min(last, len(c.previousCuts))]
		// A deeper level 0 slows scans and exports, so only a high rate of writes gets one.
		part.tables.filterPolicy = lookup.FilterPolicy{Summary: w.summary, DetectsNewKeys: c.isLayerFull}
		e.writeBackPool.Submit(func() {
			w.writePart(part)
			if w.remainingCount.Add(-1) == 0 {
				e.endWriteBack(c, w.ingestParts())
			}
		})
	}
}

// selectCuts returns cuts that divide the records of c evenly into a multiple of partCount tables of at
// most about tableSize. If there are too few records for that, it returns the previous cuts.
func (c *checkpoint) selectCuts(partCount, tableSize int) (cuts [][]byte) {
	type sample struct {
		key  []byte
		size int
	}
	var samples []sample
	totalSize := 0
	c.layer.SampleKeys(layout.RecordKeys, func(key []byte, size uint64) {
		samples = append(samples, sample{key, int(size)})
		totalSize += int(size)
	})
	if totalSize < partCount*tableSize/2 {
		return c.previousCuts
	}
	slices.SortFunc(samples, func(a, b sample) int { return bytes.Compare(a.key, b.key) })
	tableCount := (totalSize/(partCount*tableSize) + 1) * partCount
	size := 0
	for _, sample := range samples {
		if size >= (len(cuts)+1)*(totalSize/tableCount+1) {
			cuts = append(cuts, bytes.Clone(sample.key))
		}
		size += sample.size
	}
	return cuts
}

// writePart leaves any error in part.tables.
func (w *writeBack) writePart(part *writeBackPart) {
	e := w.engine
	tables := part.tables
	tables.err = e.BeginUse()
	if tables.err != nil {
		return
	}
	defer e.EndUse()
	iterator := w.layer.NewIterator(part.span)
	nodeCount := w.layer.CountNodes(part.span)
	tables.pacer = e.newPacer(func() float64 {
		return w.getShare(float64(iterator.VisitedCount()) / float64(nodeCount+1))
	})
	stored := e.database.lookupIndex.NewReader()
	defer stored.Close()
	batch := make([]keyedRecord, 0, PrefetchCount)
	var next keyedRecord
	for next.key = iterator.NextDirty(&next.Record); next.key != nil && tables.err == nil; {
		batch = append(batch, next)
		next.key = iterator.NextDirty(&next.Record)
		if next.key == nil || len(batch) == PrefetchCount {
			w.writeRecords(part, batch, stored)
			batch = batch[:0]
		}
	}
	if _, err := tables.finish(); err != nil {
		tables.removeTables()
	}
}

// writeRecords writes at most PrefetchCount records of part. stored is the tables before the checkpoint.
func (w *writeBack) writeRecords(part *writeBackPart, records []keyedRecord, stored *lookup.Reader) {
	var isRemoved [PrefetchCount]bool
	removedKeys := make([][]byte, 0, PrefetchCount)
	for index := range records {
		record := &records[index]
		isRemoved[index] = !record.Present || canRemove(w.rule, record.key, record.ExpiresAt)
		if isRemoved[index] {
			removedKeys = append(removedKeys, record.key)
		}
	}
	stored.Screen(removedKeys, nil)
	part.writtenCount += uint64(len(records))
	for index := range records {
		record := &records[index]
		if !isRemoved[index] {
			part.value = appendRecordValue(part.value[:0], &record.Record)
			part.tables.set(record.key, part.value)
			continue
		}
		if stored.MayContain(record.key) { // A key that lived only in the cache leaves no trace.
			part.tables.delete(record.key)
		}
		if record.Present && record.key[0] == layout.DataPrefix {
			part.removedCount++
		}
	}
}

// getShare returns the part of the time that a part needs, given how much of it is written.
func (w *writeBack) getShare(progress float64) float64 {
	const gain = 8 // A part that is an eighth behind its schedule does not pause.
	e := w.engine
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if w.isBlockingApply {
		return 1
	}
	expectedProgress := max(
		float64(e.config.Platform.Monotonic()-w.startTime)/float64(writeBackDuration),
		float64(e.logBytes)/float64(min(writeBackLogBytes, w.logBytes/2+minCheckpointLogBytes)),
		float64(e.cache.ActiveSize())/(writeBackLayerShare*float64(e.layerLimit)))
	return gain * (expectedProgress - progress)
}

// ingestParts adds the metadata, and makes the checkpoint durable.
func (w *writeBack) ingestParts() error {
	e := w.engine
	return e.changeDisk(func() (err error) {
		last := e.newTableWriter(nil, maxTableSize)
		last.filterPolicy.Summary = w.summary
		defer last.removeTables()
		var cuts [][]byte
		for _, part := range w.parts {
			last.paths = append(last.paths, part.tables.paths...)
			err = errors.Join(err, part.tables.err)
			cuts = append(cuts, part.tables.cuts...)
		}
		e.mutex.RLock()
		isCurrent := e.checkpoint == w.checkpoint // A snapshot may have replaced the state.
		e.mutex.RUnlock()
		if !isCurrent {
			return nil
		} else if err != nil {
			return err
		}
		last.set(layout.MetadataKey, w.encodedState)
		if err := e.ingestTables(last); err != nil {
			return err
		}
		for _, part := range w.parts {
			e.removedExpiredCount.Add(part.removedCount)
			if w.isLayerFull {
				e.writtenCount.Add(part.writtenCount)
			}
		}
		e.finishCheckpoint(w.checkpoint, cuts)
		e.pins.create(w.pinID)
		return nil
	})
}
