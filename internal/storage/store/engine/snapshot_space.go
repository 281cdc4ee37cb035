package engine

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// Each replica deletes blobs for its own disk, so a [TableSnapshot] may lack the oldest of each series. The sender
// omits those that it deletes meanwhile, and the receiver those that it has no space for. The owner then finds where
// each series begins; see [BlobSource].

// omitDeletedBlobs frees the files of spans that the open snapshots have yet to send.
func (e *Engine) omitDeletedBlobs(spans []keyspace.Span) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	for snapshot := range e.snapshots {
		if encoder, hasTables := snapshot.encoder.(*tableEncoder); hasTables && len(spans) > 0 {
			encoder.OmitFiles(spans)
		}
	}
}

// GetMinSnapshotSize returns the part of [Engine.GetSnapshotSize] that a receiver must store. It never blocks.
func (e *Engine) GetMinSnapshotSize() int64 {
	version := e.database.Acquire()
	defer version.Release()
	required := version.Narrow(layout.ReplicatedKeys)
	defer required.Release()
	_, size := required.MeasureFiles()
	return size
}

func (e *Engine) getStoredBlobBytes() int64 {
	if e.config.Blobs == nil {
		return 0
	}
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.config.Blobs.GetStoredBytes()
}

// reserveSpace makes the files fit above the reserves, as far as possible. The quarantine gives way first, then the
// store's own blobs, which the snapshot replaces, and then the oldest blobs of the snapshot.
func (w *tableDecoder) reserveSpace() error {
	e := w.engine
	size := w.tables.MeasureFiles()
	measureExcess := func() int64 {
		e.checkDiskSpace()
		return max(e.getExcessBlobBytes()+size, 0)
	}
	if measureExcess() > 0 {
		e.removeQuarantine()
	}
	ownBlobBytes := e.getStoredBlobBytes()
	maxSize := size - measureExcess() + ownBlobBytes
	for _, index := range w.listBlobFiles() {
		if size > maxSize {
			w.omitFile(index)
			size -= w.tables.Files[index].Size
		}
	}
	// A copy that cannot fit would fill the disk at each attempt.
	if free := e.diskSpace.Load().freeBytes; size-ownBlobBytes > free {
		return fmt.Errorf("snapshot has %d bytes, but only %d are free: %w", size, free+ownBlobBytes, syscall.ENOSPC)
	}
	e.incomingBytes.Store(size)
	e.deleteExcessBlobs()
	return nil
}

func hasOnlyBlobs(spans []keyspace.Span) bool {
	return !slices.ContainsFunc(spans, func(span keyspace.Span) bool { return !layout.BlobKeys.Covers(span) })
}

// listBlobFiles returns the indexes of the files that have only blobs, in the order of their newest ones.
func (w *tableDecoder) listBlobFiles() (indexes []int) {
	lastPositions := make([][]byte, len(w.spans))
	for index, spans := range w.spans {
		if !hasOnlyBlobs(spans) {
			continue
		}
		indexes = append(indexes, index)
		for _, span := range spans {
			series, position := layout.SplitBlobKey(span.End)
			if !bytes.HasPrefix(span.Start, series) { // It has the end of an earlier series.
				position = layout.AllKeys.End
			}
			if bytes.Compare(position, lastPositions[index]) > 0 {
				lastPositions[index] = position
			}
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return bytes.Compare(lastPositions[a], lastPositions[b]) })
	return indexes
}

// omitFile also deletes the earlier blobs of the file's series, so that none has a gap.
func (w *tableDecoder) omitFile(index int) {
	w.isOmitted[index] = true
	for _, span := range w.spans[index] {
		series, _ := layout.SplitBlobKey(span.Start)
		w.deletedBlobs = w.deletedBlobs.Add(keyspace.Span{Start: series, End: span.End})
	}
}
