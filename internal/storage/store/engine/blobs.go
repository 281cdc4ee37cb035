package engine

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Blob is a large, immutable pair in a namespace of [layout.Blobs]. It bypasses the cache.
type Blob struct{ Key, Value []byte }

// BlobSeries is ascending blobs that follow all others of their series. So they get tables that overlap no other, which
// no tier rewrites.
type BlobSeries struct {
	Blobs []Blob
	// ReplacedSpan contains Blobs, and is deleted first.
	ReplacedSpan keyspace.Span
}

// BlobBatch is the blobs that are written together. It is immutable.
type BlobBatch struct {
	Series []BlobSeries
	// MarkWritten reports that Series is durable, and visible to [Engine.VisitBlobs]. The engine holds the mutex.
	MarkWritten func()
	byteCount   int
}

// BlobSource keeps the owner's new blobs until they are written. The engine holds the mutex for all calls.
//
// Batches are written in order, also between checkpoints, because a checkpoint for each would write the changed records
// many times. A checkpoint follows the batches before it, so after a crash the disk may also have later ones.
type BlobSource interface {
	// GetUnfrozenBytes returns the size of the blobs since the last Freeze.
	GetUnfrozenBytes() int
	// GetStoredBytes returns the size of the blobs that Trim can delete.
	GetStoredBytes() int64
	// MayPrecedeCheckpoint is false while the disk and its snapshots must have only the blobs of their checkpoint.
	MayPrecedeCheckpoint() bool
	// Trim returns what a checkpoint deletes, which should include excessBytes of old blobs, or else all.
	Trim(excessBytes int64) []keyspace.Span
	// Freeze returns the next batch. In a checkpoint it follows Trim, and precedes [Owner.EncodeMetadata].
	Freeze() BlobBatch
	// SkipMissing follows [Owner.LoadMetadata], whose oldest blobs a snapshot may have omitted. findFirstKey returns the
	// first stored key of a span, or nil.
	SkipMissing(findFirstKey func(keyspace.Span) []byte)
}

const (
	// blobBatchDivisor gives the part of the memory budget at which blobs are written without a checkpoint. The owner
	// has memory for two such batches, and the rest counts as a part of the active layer.
	blobBatchDivisor = 32
	// blobBatchDuration is the longest time that the write of a batch is paced to take.
	blobBatchDuration = 250 * time.Millisecond
)

func (e *Engine) getBlobBatchSize() int { return int(e.config.MemoryBudget / blobBatchDivisor) }

// getActiveSize returns the memory of the cache's budget that the next checkpoint frees. The caller holds the mutex.
func (e *Engine) getActiveSize() int {
	return e.cache.ActiveSize() + max(e.getUnwrittenBlobBytes()-2*e.getBlobBatchSize(), 0)
}

func (e *Engine) getUnwrittenBlobBytes() (size int) {
	if e.config.Blobs == nil {
		return 0
	}
	for _, batch := range e.blobBatches {
		size += batch.byteCount
	}
	return size + e.config.Blobs.GetUnfrozenBytes()
}

// getExcessBlobBytes returns by how much the space for writes is below the base reserve, once an incoming snapshot is
// complete. Blobs give way from there on, so before any write is refused.
func (e *Engine) getExcessBlobBytes() int64 {
	return 2*e.diskSpace.Load().deleteReserve + e.incomingBytes.Load() - e.writableBytes.Load()
}

// freezeBlobs also makes room for the writes until the next checkpoint has ended, if those are like the ones of c.
func (e *Engine) freezeBlobs(c *checkpoint) {
	if e.config.Blobs == nil {
		return
	}
	c.deletedBlobs = e.config.Blobs.Trim(max(e.getExcessBlobBytes()+2*int64(e.getUnwrittenBlobBytes()), 0))
	c.lastBlobBatch = e.queueBlobBatch()
	c.includesBlobs = !e.config.Blobs.MayPrecedeCheckpoint()
}

// queueBlobBatch adds the unfrozen blobs to blobBatches, and returns the last of those or nil. The caller holds the
// mutex.
func (e *Engine) queueBlobBatch() *BlobBatch {
	if byteCount := e.config.Blobs.GetUnfrozenBytes(); byteCount > 0 {
		batch := e.config.Blobs.Freeze()
		batch.byteCount = byteCount
		e.blobBatches = append(e.blobBatches, &batch)
	}
	if len(e.blobBatches) == 0 {
		return nil
	}
	return e.blobBatches[len(e.blobBatches)-1]
}

// startBlobBatch writes the unfrozen blobs if they are many. On a disk that is almost low they wait for a checkpoint,
// which also deletes others. The caller holds the mutex.
func (e *Engine) startBlobBatch() {
	if len(e.blobBatches) > 0 || e.getUnwrittenBlobBytes() <= e.getBlobBatchSize() ||
		e.getExcessBlobBytes()+2*int64(e.layerLimit) > 0 || e.DurablePosition().Index == 0 ||
		!e.config.Blobs.MayPrecedeCheckpoint() {
		return
	}
	last := e.queueBlobBatch()
	e.blobWriter.Submit(func() { _ = e.writeBlobBatches(last) }) // The next checkpoint repeats a failure, and reports it.
}

// getMinBlobDeletion returns the bytes of blobs up to which their deletion is not worth a checkpoint.
func (s *diskSpace) getMinBlobDeletion() int64 { return s.deleteReserve / 2 }

// deleteExcessBlobs starts a checkpoint if the disk needs the space of blobs, and they are enough to be worth one.
func (e *Engine) deleteExcessBlobs() {
	if e.config.Blobs == nil || e.getExcessBlobBytes() <= 0 {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.config.Blobs.GetStoredBytes() > e.diskSpace.Load().getMinBlobDeletion() {
		e.startCheckpointFrom(e.DurablePosition().Index) // That of an idle owner repeats the last index.
	}
}

// writeBlobBatches writes the batches up to last, unless a snapshot has replaced them. It runs on blobWriter.
func (e *Engine) writeBlobBatches(last *BlobBatch) error {
	if err := e.BeginUse(); err != nil {
		return err
	}
	defer e.EndUse()
	for {
		e.mutex.RLock()
		batches := e.blobBatches
		e.mutex.RUnlock()
		if !slices.Contains(batches, last) {
			return nil
		}
		if err := e.writeBlobBatch(batches[0]); err != nil {
			return err
		}
	}
}

// writeBlobTables leaves any error in tables. The caller has called BeginUse.
func (e *Engine) writeBlobTables(batch *BlobBatch, tables *tableWriter) {
	startTime := e.config.Platform.Monotonic()
	writtenBytes := 0
	tables.isCold = true // Readers that keep up find the blobs in memory.
	tables.pacer = e.newPacer(func() float64 {
		e.mutex.RLock()
		defer e.mutex.RUnlock()
		expectedProgress := max(float64(e.config.Platform.Monotonic()-startTime)/float64(blobBatchDuration),
			float64(e.getUnwrittenBlobBytes()-batch.byteCount)/float64(e.getBlobBatchSize()))
		return pacingGain * (expectedProgress - float64(writtenBytes)/float64(batch.byteCount))
	})
	for _, series := range batch.Series {
		for _, blob := range series.Blobs {
			tables.set(blob.Key, blob.Value)
			writtenBytes += len(blob.Value)
		}
		if tables.finish() != nil {
			return
		}
	}
}

// markBlobBatchWritten follows the ingestion of the first of blobBatches. The caller holds the mutex.
func (e *Engine) markBlobBatchWritten() {
	e.blobBatches[0].MarkWritten()
	e.blobBatches = slices.Clone(e.blobBatches[1:])
}

func (e *Engine) writeBlobBatch(batch *BlobBatch) error {
	tables := e.newTableWriter(e.getWriteBackTableSize())
	defer tables.removeTables()
	e.writeBlobTables(batch, tables)
	if tables.err != nil {
		return tables.err
	}
	var replacedSpans []keyspace.Span
	for _, series := range batch.Series {
		replacedSpans = append(replacedSpans, series.ReplacedSpan)
	}
	return e.changeDisk(func() error {
		e.mutex.RLock()
		isCurrent := slices.Contains(e.blobBatches, batch)
		e.mutex.RUnlock()
		if !isCurrent {
			return nil
		}
		if err := e.database.ingest(tables.takeTables(), replacedSpans, nil); err != nil {
			return err
		}
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.markBlobBatchWritten()
		e.maintainCache()
		return nil
	})
}

// skipMissingBlobs follows the load of the owner's metadata.
func (e *Engine) skipMissingBlobs() (err error) {
	if e.config.Blobs == nil {
		return nil
	}
	e.config.Blobs.SkipMissing(func(span keyspace.Span) (key []byte) {
		disk := e.database.newReader(span)
		if disk.First() {
			key = bytes.Clone(disk.Key())
		}
		err = errors.Join(err, disk.close())
		return key
	})
	return err
}

// VisitBlobs calls visit for the stored blobs of span in key order, until it returns false. The value is valid during
// the call. It may block on the disk.
func (e *Engine) VisitBlobs(span keyspace.Span, visit func(Blob) bool) error {
	if err := e.BeginUse(); err != nil {
		return err
	}
	defer e.EndUse()
	disk := e.database.newReader(span)
	for isValid := disk.First(); isValid && visit(Blob{Key: bytes.Clone(disk.Key()), Value: disk.Value()}); {
		isValid = disk.Next()
	}
	return e.checkCorruption(disk.close())
}
