package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// maxVacantKeyCount bounds the keys for which [Writer.CopyTables] searches a table. Beyond it, one pass is faster.
const maxVacantKeyCount = 4096

// Tables is files of a [TableBuilder], which one entry may copy.
type Tables struct {
	engine *Engine
	// linked is ordered and disjoint. added is the parts of those that the database has taken.
	linked, added []*lsm.Table
}

// OpenTables precedes the entry that copies the synced files at paths, which are in the order of their builder. It
// blocks on the disk, and returns [statemachine.ErrBusy] if that is full. The caller does not hold the mutex, and
// closes the result, which is nil without paths, after the entry.
func (e *Engine) OpenTables(paths []string) (t *Tables, err error) {
	if len(paths) > 0 {
		t = &Tables{engine: e}
	}
	for _, path := range paths {
		table, err := e.database.LinkTable(path, layout.RecordKeys)
		if durable.IsOutOfSpace(err) {
			err = statemachine.ErrBusy
		}
		if err != nil {
			t.Close()
			return nil, e.checkCorruption(classifyError(fmt.Errorf("open table %s: %w", path, err)))
		}
		t.linked = append(t.linked, table)
	}
	return t, nil
}

// Close removes the links that the database has not taken, and loads the indexes of the others. t may be nil.
func (t *Tables) Close() {
	if t == nil {
		return
	}
	for _, table := range t.linked {
		if !slices.ContainsFunc(t.added, func(part *lsm.Table) bool { return part.File == table.File }) {
			_ = t.engine.config.FS.Remove(table.File.Path()) // The next start removes what remains.
		}
	}
	if len(t.added) > 0 {
		t.engine.database.lookupIndex.LoadNewFiles()
	}
}

// CopyTables stores each record of tables within spans whose key is vacant: it has no record, or one that the owner's
// rule permits to remove. An entry may call it once, while the writer has no disk open.
//
// It mostly adds the files below all other tables, and copies only the records that a vacant key would hide there. The
// next checkpoint makes them durable.
func (w *Writer) CopyTables(tables *Tables, spans keyspace.Intervals) error {
	if tables == nil {
		return nil
	}
	e := w.engine
	rule := e.owner.GetRemovalRule()
	for _, part := range e.database.CutTables(tables.linked, spans) {
		vacantKeys, canAdd, err := w.listVacantKeys(part.Span, rule)
		if err == nil {
			err = w.copyRecords(part, vacantKeys, canAdd, rule)
		}
		if err != nil {
			return e.checkCorruption(classifyError(err))
		}
		if canAdd {
			tables.added = append(tables.added, part)
		}
	}
	e.epoch++
	if len(tables.added) > 0 {
		e.cacheGeneration++ // A read in progress may have found one of the keys absent.
		e.addedTables = append(e.addedTables, tables.added...)
		e.database.addPending(tables.added)
	}
	return w.Close()
}

// PrepareCopy announces [Writer.CopyTables] for span. While a deletion of that span awaits its checkpoint, each record
// would be copied, so the checkpoint starts with the end of this entry.
func (w *Writer) PrepareCopy(span keyspace.Span) {
	e := w.engine
	e.isCheckpointDue = e.isCheckpointDue || e.cache.HasActiveDeletion(span)
}

func isVacant(key []byte, record *Record, rule RemovalRule) bool {
	return !record.Present || canRemove(rule, key, record.ExpiresAt)
}

// listVacantKeys returns, in order, at least the vacant keys of span that the cache or a table knows. canAdd is false
// instead if they are too many, or if a whole span would hide an older table.
func (w *Writer) listVacantKeys(span keyspace.Span, rule RemovalRule) (keys [][]byte, canAdd bool, err error) {
	e := w.engine
	version := e.database.AcquireWithPending()
	defer version.Release()
	if isAccepted, err := version.AcceptsPending(span); !isAccepted || !e.cache.EvictSpanDeletions(span) {
		return nil, false, err
	}
	addKey := func(key []byte, record *Record) {
		if len(keys) <= maxVacantKeyCount && isVacant(key, record, rule) {
			keys = append(keys, bytes.Clone(key))
		}
	}
	e.cache.VisitCached(span, addKey)
	pairs := version.NewDeletionIterator(span)
	for isValid := pairs.First(); isValid && len(keys) <= maxVacantKeyCount && err == nil; isValid = pairs.Next() {
		var record Record
		if !pairs.IsDeletion() {
			err = decodeRecordValue(pairs.Value(), &record)
		}
		addKey(pairs.Key(), &record)
	}
	canAdd = len(keys) <= maxVacantKeyCount
	slices.SortFunc(keys, bytes.Compare)
	return keys, canAdd, errors.Join(err, pairs.Close())
}

// copyRecords puts the records of table whose keys are vacant. If isLimited, it considers only keys.
func (w *Writer) copyRecords(table *lsm.Table, keys [][]byte, isLimited bool, rule RemovalRule) (err error) {
	pairs := lsm.NewTableIterator([]*lsm.Table{table}, table.Span)
	if isLimited {
		for index := 0; index < len(keys) && err == nil && pairs.Error() == nil; index++ {
			if pairs.Find(keys[index]) {
				err = w.putIfVacant(keys[index], pairs.Value(), rule)
			}
		}
	} else {
		for isValid := pairs.First(); isValid && err == nil; isValid = pairs.Next() {
			err = w.putIfVacant(pairs.Key(), pairs.Value(), rule)
		}
	}
	return errors.Join(err, pairs.Close())
}

func (w *Writer) putIfVacant(storageKey, value []byte, rule RemovalRule) (err error) {
	var record Record
	key := NewKey(storageKey)
	if w.GetCached(key, &record) == Miss {
		err = errors.Join(w.OpenDisk(), w.disk.getRecord(storageKey, &record))
	}
	if err != nil || !isVacant(storageKey, &record, rule) {
		return err
	}
	if err := decodeRecordValue(value, &record); err != nil {
		return err
	}
	w.Put(key, &record)
	return nil
}

// addPending adds tables as the oldest, until a checkpoint makes them durable.
func (d *database) addPending(tables []*lsm.Table) {
	d.AddPending(tables)
	d.ingestedBytes.Add(sumSizes(tables))
	d.listTables(nil)
}
