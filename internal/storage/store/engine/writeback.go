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

// A write-back is paced to end before any of these: the time, the further log, its reads, and the part of the
// next layer.
const (
	writeBackDuration   = 2 * time.Second
	writeBackLogBytes   = 128 << 20
	writeBackLayerShare = 0.8
)

// With pacingGain, a write that is an eighth behind its schedule does not pause.
const pacingGain = 8

// writeBack is one attempt to write a checkpoint. Its parts are written in parallel, and the last
// one to end ingests all tables in one step.
type writeBack struct {
	*checkpoint
	engine         *Engine
	startTime      time.Duration
	parts          []writeBackPart
	remainingCount atomic.Int32
	summary        *lookup.Summary
	// blobErr is the result of writing lastBlobBatch, which counts as a part.
	blobErr error
}

// writeBackPart is the records of one span of storage keys.
type writeBackPart struct {
	span keyspace.Span
	// blobs is nil, or what the part has instead of records.
	blobs  *BlobBatch
	tables *tableWriter
	// removedCount is the keys that expired before they were written.
	removedCount, writtenCount uint64
	// value is the buffer of an encoded record.
	value []byte
}

func (e *Engine) getWriteBackTableSize() int {
	return min(e.getTableSize(), int(e.config.MemoryBudget/32))
}

// startWriteBack divides c into up to one part per core.
func (e *Engine) startWriteBack(c *checkpoint) {
	w := &writeBack{checkpoint: c, engine: e, startTime: e.config.Platform.Monotonic()}
	w.summary = e.database.lookupIndex.ReserveSummary(c.layer.NodeCount())
	tableSize := e.getWriteBackTableSize()
	cuts := c.selectCuts(e.config.Platform.CoreCount(), tableSize/2)
	bounds := slices.Concat([][]byte{layout.RecordKeys.Start}, cuts, [][]byte{layout.RecordKeys.End})
	w.parts = make([]writeBackPart, len(cuts)+1)
	for index := range w.parts {
		w.parts[index].span = keyspace.Span{Start: bounds[index], End: bounds[index+1]}
	}
	if c.lastBlobBatch != nil && c.includesBlobs {
		w.parts = append(w.parts, writeBackPart{blobs: c.lastBlobBatch})
	}
	w.remainingCount.Store(int32(len(w.parts)))
	if c.lastBlobBatch != nil && !c.includesBlobs {
		w.remainingCount.Add(1)
		e.blobWriter.Submit(func() {
			w.blobErr = e.writeBlobBatches(c.lastBlobBatch)
			w.endPart()
		})
	}
	for index := range w.parts {
		part := &w.parts[index]
		part.tables = e.newTableWriter(tableSize)
		part.tables.remainingLifetimeCuts = maxCheckpointLifetimeCuts
		part.tables.filterPolicy.Summary = w.summary
		e.writeBackPool.Submit(func() {
			w.writePart(part)
			w.endPart()
		})
	}
}

func (w *writeBack) endPart() {
	if w.remainingCount.Add(-1) == 0 {
		w.engine.endWriteBack(w.checkpoint, w.ingestParts())
	}
}

// selectCuts returns the keys that divide the records of c evenly into at most maxPartCount parts of at least about
// minPartSize.
func (c *checkpoint) selectCuts(maxPartCount, minPartSize int) (cuts [][]byte) {
	if maxPartCount == 1 {
		return nil
	}
	var samples []keySample
	var totalSize uint64
	c.layer.SampleKeys(layout.RecordKeys, func(key []byte, size uint64) {
		samples = append(samples, keySample{key, size})
		totalSize += size
	})
	partSize := max(totalSize/uint64(maxPartCount), uint64(minPartSize)) + 1
	slices.SortFunc(samples, func(a, b keySample) int { return bytes.Compare(a.key, b.key) })
	var size uint64
	for _, sample := range samples {
		if size >= uint64(len(cuts)+1)*partSize {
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
	if part.blobs != nil {
		e.writeBlobTables(part.blobs, tables)
		return
	}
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
	if tables.finish() != nil {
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
			part.tables.setExpiring(record.key, part.value, record.ExpiresAt)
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
	e := w.engine
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if w.isBlockingApply {
		return 1
	}
	expectedProgress := max(
		float64(e.config.Platform.Monotonic()-w.startTime)/float64(writeBackDuration),
		float64(e.logBytes)/float64(min(writeBackLogBytes, w.logBytes/2+minCheckpointLogBytes)),
		e.getReplayShare(),
		float64(e.getActiveSize())/(writeBackLayerShare*float64(e.layerLimit)))
	return pacingGain * (expectedProgress - progress)
}

// ingestParts adds the metadata, and makes the checkpoint durable.
func (w *writeBack) ingestParts() error {
	e := w.engine
	return e.changeDisk(func() (err error) {
		last := e.newTableWriter(maxTableSize)
		last.filterPolicy.Summary = w.summary
		defer last.removeTables()
		err = w.blobErr
		for _, part := range w.parts {
			last.tables = append(last.tables, part.tables.takeTables()...)
			err = errors.Join(err, part.tables.err)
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
		if err := last.finish(); err != nil {
			return err
		}
		metadataSpan := keyspace.Span{Start: layout.MetadataKey, End: keyspace.NextKey(layout.MetadataKey)}
		deletedSpans := append(slices.Concat(w.layer.DeletedSpans(), w.deletedBlobs), metadataSpan)
		if err := e.database.ingest(last.takeTables(), deletedSpans, w.summary, w.addedTables...); err != nil {
			return err
		}
		for _, part := range w.parts {
			e.removedExpiredCount.Add(part.removedCount)
			if w.isLayerFull {
				e.writtenCount.Add(part.writtenCount)
			}
		}
		e.finishCheckpoint(w.checkpoint)
		e.pins.create(w.pinID)
		return nil
	})
}
