package store

import (
	"math"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// renewRequestKeys returns exported data in which each request key holds this replica's longest-lived copy of its
// record. A target that has imported a request key fetches no other copy, and a forced source may have supplied an old
// one. The replica must have released interval at generation.
func (s *Store) renewRequestKeys(generation keyspace.Generation, interval keyspace.Span, data []byte) ([]byte, error) {
	if settings := s.Settings(); len(data) == 0 || !settings.Enables(version.RecordRenewal) {
		return data, nil
	}
	var requestKeys []byte
	err := visitExport(data, func(record *wire.Record) error {
		if isRequestKey(record.Key) && interval.Contains(layout.GetUserKey(record.Key)) {
			requestKeys = fetchedKey{key: record.Key}.append(requestKeys)
		}
		return nil
	})
	if err != nil || requestKeys == nil {
		return data, err
	}
	fetched, err := s.Fetch(generation, interval, requestKeys, math.MaxInt)
	if err != nil {
		return nil, err
	}
	return MergeFetches(data, fetched.Data, false)
}
