package store

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// The key of a chunk is [layout.FeedPrefix], and then its feed's ID, Stamp, Start and Watermark in 8 big-endian bytes
// each. The value is its blocks.
const (
	chunkStampOffset     = layout.BlobSeriesSize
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

func (s chunkSource) MayPrecedeCheckpoint() bool {
	return s.state.settings.Enables(version.EarlyChunks)
}

func (s chunkSource) Freeze() engine.BlobBatch {
	added := s.feeds.Freeze()
	batch := engine.BlobBatch{MarkWritten: func() { s.feeds.MarkWritten(added) }}
	for _, sequence := range added {
		// The chunks that were written after the last checkpoint of an earlier process have other bounds.
		replaced := getChunkSpan(sequence.ID, sequence.Chunks[0].Start+1, feed.MaxChunkStamp)
		series := engine.BlobSeries{ReplacedSpan: replaced}
		for _, chunk := range sequence.Chunks {
			key := encodeChunkKey(sequence.ID, chunk.Stamp, chunk.Start, chunk.Watermark)
			series.Blobs = append(series.Blobs, engine.Blob{Key: key, Value: chunk.Blocks})
		}
		batch.Series = append(batch.Series, series)
	}
	return batch
}

func (s chunkSource) Trim(excessBytes int64) (deletedSpans []keyspace.Span) {
	for _, deletion := range s.feeds.Trim(excessBytes) {
		deletedSpans = append(deletedSpans, getChunkSpan(deletion.ID, 0, deletion.EndStamp))
	}
	return deletedSpans
}

func (s chunkSource) SkipMissing(findFirstKey func(keyspace.Span) []byte) {
	s.feeds.SkipMissingChunks(func(feedID uint64, position wire.Stamp) wire.Stamp {
		key := findFirstKey(getChunkSpan(feedID, position+1, feed.MaxChunkStamp))
		if len(key) != chunkKeySize {
			return feed.MaxChunkStamp
		}
		return wire.Stamp(binary.BigEndian.Uint64(key[chunkStartOffset:]))
	})
}

// getChunkSpan returns the keys of the chunks of feedID whose Stamp is from first to last.
func getChunkSpan(feedID uint64, first, last wire.Stamp) keyspace.Span {
	return keyspace.Span{Start: encodeChunkKey(feedID, first), End: encodeChunkKey(feedID, last+1)}
}

// visitStoredChunks is a [feed.ChunkReader].
func (s *Store) visitStoredChunks(feedID uint64, position wire.Stamp, visit func(feed.Chunk) bool) (err error) {
	span := getChunkSpan(feedID, position+1, feed.MaxChunkStamp)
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
