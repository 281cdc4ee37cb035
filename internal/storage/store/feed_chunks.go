package store

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// The key of a chunk is [layout.FeedPrefix], and then its feed's ID, Stamp, Start and Watermark in 8 big-endian bytes
// each. The value is its blocks.
const (
	chunkStampOffset     = 1 + 8
	chunkStartOffset     = chunkStampOffset + 8
	chunkWatermarkOffset = chunkStartOffset + 8
	chunkKeySize         = chunkWatermarkOffset + 8
)

// encodeChunkKey returns the key that begins with feedID and stamps.
func encodeChunkKey(feedID uint64, stamps ...wire.Stamp) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, chunkKeySize), layout.FeedPrefix), feedID)
	for _, stamp := range stamps {
		key = binary.BigEndian.AppendUint64(key, uint64(stamp))
	}
	return key
}

// chunkSource is the store's feeds as an [engine.BlobSource].
type chunkSource struct{ *Store }

func (s chunkSource) GetUnfrozenBytes() int { return s.feeds.GetUnfrozenBytes() }

func (s chunkSource) GetStoredBytes() int64 { return s.feeds.GetDiskBytes() }

func (s chunkSource) MarkWritten() { s.feeds.MarkWritten() }

func (s chunkSource) Freeze(excessBytes int64) (changes engine.BlobChanges) {
	added, deletions := s.feeds.Freeze(excessBytes)
	for _, series := range added {
		var blobs []engine.Blob
		for _, chunk := range series.Chunks {
			key := encodeChunkKey(series.ID, chunk.Stamp, chunk.Start, chunk.Watermark)
			blobs = append(blobs, engine.Blob{Key: key, Value: chunk.Blocks})
		}
		changes.Series = append(changes.Series, blobs)
	}
	for _, deletion := range deletions {
		span := keyspace.Span{Start: encodeChunkKey(deletion.ID), End: encodeChunkKey(deletion.ID, deletion.EndStamp+1)}
		changes.DeletedSpans = append(changes.DeletedSpans, span)
	}
	return changes
}

// visitStoredChunks is a [feed.ChunkReader].
func (s *Store) visitStoredChunks(feedID uint64, position wire.Stamp, visit func(feed.Chunk) bool) (err error) {
	span := keyspace.Span{Start: encodeChunkKey(feedID, position+1), End: encodeChunkKey(feedID, math.MaxUint64)}
	var keyErr error
	err = s.engine.VisitBlobs(span, func(blob engine.Blob) bool {
		if len(blob.Key) != chunkKeySize {
			keyErr = fmt.Errorf("a chunk has the key %x: %w", blob.Key, wire.ErrMalformed)
			return false
		}
		return visit(feed.Chunk{
			Blocks:    blob.Value,
			Start:     wire.Stamp(binary.BigEndian.Uint64(blob.Key[chunkStartOffset:])),
			Stamp:     wire.Stamp(binary.BigEndian.Uint64(blob.Key[chunkStampOffset:])),
			Watermark: wire.Stamp(binary.BigEndian.Uint64(blob.Key[chunkWatermarkOffset:])),
		})
	})
	if err != nil {
		return err
	}
	return keyErr
}

// FeedStats describes the events of a replica.
type FeedStats struct {
	MemoryBytes, DiskBytes int64
	// HasRetainedTenure is set while a feed's retention covers a tenure that has ended. Its readers need the group.
	HasRetainedTenure bool
}

// GetFeedStats returns the statistics at the last applied entry.
func (s *Store) GetFeedStats() FeedStats {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return FeedStats{
		MemoryBytes:       int64(s.feeds.GetSize()),
		DiskBytes:         s.feeds.GetDiskBytes(),
		HasRetainedTenure: s.state.history.HasRetainedRelease(s.state.settings.Feeds, s.state.logTime),
	}
}
