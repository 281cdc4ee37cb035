package store

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// MergeFetches combines the data of a [FetchResult] with that of the fetch of its OriginKeys. Both may have a copy of
// an idempotency record, and the one that expires later is kept. With isOriginTruncated, that may be missing.
func MergeFetches(data, originData []byte, isOriginTruncated bool) ([]byte, error) {
	originExpiries := map[string]int64{}
	originRecords, err := decodeExport(originData)
	if err != nil {
		return nil, err
	}
	for _, record := range originRecords {
		if isRequestKey(record.Key) {
			originExpiries[string(record.Key)] = record.ExpiresAt
		}
	}
	records, err := decodeExport(data)
	if err != nil {
		return nil, err
	}
	records = slices.DeleteFunc(records, func(record wire.Record) bool {
		originExpiry, isAtOrigin := originExpiries[string(record.Key)]
		return isRequestKey(record.Key) && (originExpiry > record.ExpiresAt || !isAtOrigin && isOriginTruncated)
	})
	return mergeRecords(records, originRecords, len(data)+len(originData), func([]byte) bool { return true }), nil
}

// ExportOverOrigin is [Store.Export] for an interval that the replica released before it had imported it. origin
// is the result of the same export from the span's origin. The replica's own records replace those of origin.
func (s *Store) ExportOverOrigin(
	generation keyspace.Generation, interval keyspace.Span, cursor []byte, maxBytes int, origin Chunk,
) (Chunk, error) {
	covered := origin.Covered
	if len(origin.Cursor) > 0 {
		covered = keyspace.KeySpan(interval.Start)
	}
	chunk, err := s.Export(generation, covered, cursor, maxBytes)
	if err == nil {
		origin.Data, err = s.renewRequestKeys(generation, covered, origin.Data)
	}
	if err != nil {
		return Chunk{}, err
	}
	if len(origin.Cursor) > 0 && (len(chunk.Cursor) == 0 || bytes.Compare(origin.Cursor, chunk.Cursor) < 0) {
		chunk.Cursor = origin.Cursor
		chunk.Covered = keyspace.Span{}
	}
	// An import never overwrites, so a record may be included only where both exports are complete.
	chunk.Data, err = mergeExports(chunk.Data, origin.Data, func(storageKey []byte) bool {
		if len(chunk.Cursor) > 0 {
			isAttached := layout.FindNamespace(storageKey).Contents == layout.AttachedRecords
			return isAttached && bytes.Compare(storageKey, chunk.Cursor) < 0
		}
		return chunk.Covered.Contains(layout.GetUserKey(storageKey))
	})
	return chunk, err
}

// mergeExports is mergeRecords for exported data. An empty input has no records.
func mergeExports(newer, older []byte, isIncluded func(storageKey []byte) bool) ([]byte, error) {
	newerRecords, err := decodeExport(newer)
	if err != nil {
		return nil, err
	}
	olderRecords, err := decodeExport(older)
	if err != nil {
		return nil, err
	}
	return mergeRecords(newerRecords, olderRecords, len(newer)+len(older), isIncluded), nil
}

// mergeRecords returns exported data of at most maxSize bytes with the included newerRecords, and those olderRecords
// whose storage keys they lack.
func mergeRecords(
	newerRecords, olderRecords []wire.Record, maxSize int, isIncluded func(storageKey []byte) bool,
) []byte {
	merged := append(make([]byte, 0, 1+maxSize), exportVersion)
	appendRecord := func(record *wire.Record) {
		if isIncluded(record.Key) {
			merged = record.Append(merged)
		}
	}
	for index := range olderRecords {
		isReplaced := false
		for len(newerRecords) > 0 && bytes.Compare(newerRecords[0].Key, olderRecords[index].Key) <= 0 {
			isReplaced = bytes.Equal(newerRecords[0].Key, olderRecords[index].Key)
			appendRecord(&newerRecords[0])
			newerRecords = newerRecords[1:]
		}
		if !isReplaced {
			appendRecord(&olderRecords[index])
		}
	}
	for index := range newerRecords {
		appendRecord(&newerRecords[index])
	}
	return merged
}

// decodeExport returns the records of data, which they alias.
func decodeExport(data []byte) (records []wire.Record, err error) {
	if len(data) == 0 {
		return nil, nil
	}
	err = visitExport(data, func(record *wire.Record) error {
		records = append(records, *record)
		return nil
	})
	return records, err
}
