package engine

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Blob is a large, immutable pair in a namespace of [layout.Blobs]. It bypasses the cache.
type Blob struct{ Key, Value []byte }

// BlobChanges is what one checkpoint does to the blobs. It is immutable.
type BlobChanges struct {
	// Each element of Series ascends, and follows all stored keys of its series. So it gets tables that overlap no other,
	// which no tier rewrites.
	Series       [][]Blob
	DeletedSpans []keyspace.Span
}

// BlobSource keeps the owner's new blobs until a checkpoint has written them. The engine holds the mutex for all calls.
type BlobSource interface {
	// GetUnfrozenBytes returns the size of the blobs since the last Freeze. It counts as a part of the active layer.
	GetUnfrozenBytes() int
	// GetStoredBytes returns the size of the blobs that Freeze can delete.
	GetStoredBytes() int64
	// Freeze precedes [Owner.EncodeMetadata]. It should delete excessBytes of old blobs, or else all.
	Freeze(excessBytes int64) BlobChanges
	// MarkWritten reports that the result of the last Freeze is durable, and visible to [Engine.VisitBlobs].
	MarkWritten()
}

// getActiveSize returns the memory that the next checkpoint frees. The caller holds the mutex.
func (e *Engine) getActiveSize() int { return e.cache.ActiveSize() + e.getUnfrozenBlobBytes() }

func (e *Engine) getUnfrozenBlobBytes() int {
	if e.config.Blobs == nil {
		return 0
	}
	return e.config.Blobs.GetUnfrozenBytes()
}

// getExcessBlobBytes returns by how much the space for writes is below the base reserve. Blobs give way from there on,
// so before any write is refused.
func (e *Engine) getExcessBlobBytes() int64 {
	return 2*e.diskSpace.Load().deleteReserve - e.writableBytes.Load()
}

// freezeBlobs also makes room for the writes until the next checkpoint has ended, if those are like the ones of c.
func (e *Engine) freezeBlobs(c *checkpoint) {
	if e.config.Blobs != nil {
		c.blobBytes = e.config.Blobs.GetUnfrozenBytes()
		c.blobs = e.config.Blobs.Freeze(max(e.getExcessBlobBytes()+2*int64(c.blobBytes), 0))
	}
}

// deleteExcessBlobs starts a checkpoint if the disk needs the space of blobs, and they are enough to be worth one.
func (e *Engine) deleteExcessBlobs() {
	if e.config.Blobs == nil || e.getExcessBlobBytes() <= 0 {
		return
	}
	e.mutex.RLock()
	storedBytes := e.config.Blobs.GetStoredBytes()
	e.mutex.RUnlock()
	if storedBytes > e.diskSpace.Load().deleteReserve/2 {
		e.RequestCheckpoint()
	}
}

// addBlobParts gives each series of the checkpoint a part.
func (w *writeBack) addBlobParts() {
	for _, series := range w.blobs.Series {
		w.parts = append(w.parts, writeBackPart{blobs: series})
	}
}

// writeBlobs is [writeBack.writePart] for a series.
func (w *writeBack) writeBlobs(part *writeBackPart) {
	writtenCount := 0
	part.tables.pacer = w.engine.newPacer(func() float64 {
		return w.getShare(float64(writtenCount) / float64(len(part.blobs)))
	})
	for _, blob := range part.blobs {
		part.tables.set(blob.Key, blob.Value)
		writtenCount++
	}
	if part.tables.finish() != nil {
		part.tables.removeTables()
	}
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
