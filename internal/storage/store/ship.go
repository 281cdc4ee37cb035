package store

import (
	"bytes"
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

// IngestExport writes exported data as a table and ingests it, beside the log. It skips the keys that the
// disk has, and the cache hides the others that have changed. It is an experiment: replicas ingest at
// different log indexes, so they may disagree on which operations can apply before the interval is covered.
func (s *Store) IngestExport(data []byte) error {
	return s.changeDisk(func() (err error) {
		disk, err := s.database.newReader(allStorageKeys)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, disk.close()) }()
		writer := s.newTableWriter(nil, maxTableSize)
		defer writer.removeTables()
		var value []byte
		isPositioned := false
		err = visitExport(data, func(imported *wire.Record) error {
			if !isPositioned || disk.Valid() && bytes.Compare(disk.Key(), imported.Key) < 0 {
				disk.SeekGE(imported.Key)
				isPositioned = true
			}
			if !disk.Valid() || !bytes.Equal(disk.Key(), imported.Key) {
				record := cache.Record{Value: imported.Value, Revision: imported.Revision, ExpiresAt: imported.ExpiresAt}
				value = appendRecordValue(value[:0], &record)
				writer.set(imported.Key, value)
			}
			return nil
		})
		if err != nil || !isPositioned {
			return err
		}
		return s.ingestTables(writer)
	})
}
