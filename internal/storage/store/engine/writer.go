package engine

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// Writer changes the records, one entry at a time. An engine has one, whose user holds the mutex exclusively from an
// entry's first call until Commit or Fail. As a [Reader] it sees the entry's own changes. It must be closed before the
// entry ends.
type Writer struct{ Reader }

// NewWriter returns the writer.
func (e *Engine) NewWriter() Writer { return Writer{Reader{engine: e, purpose: ForEntry}} }

// HasCapacity reports whether the cache can take an entry with changes. If not, a checkpoint is in progress.
func (w *Writer) HasCapacity() bool {
	e := w.engine
	return e.checkpoint == nil || e.getActiveSize() < e.layerLimit+e.layerLimit/4
}

// PreparePin precedes an entry whose state should become the pin id, and reports whether it can. A pin needs a
// checkpoint at exactly that entry, so the error is [statemachine.ErrBusy] while another one is being written.
func (w *Writer) PreparePin(id PinID) (canPin bool, err error) {
	e := w.engine
	if e.isDiskFull() || e.pins.isReleased(id) {
		return false, nil
	}
	if e.checkpoint != nil {
		e.checkpoint.isBlockingApply = true
		return false, statemachine.ErrBusy
	}
	return true, nil
}

// Put stores a copy of record under key, which is in a namespace of records. An absent record deletes key.
func (w *Writer) Put(key Key, record *Record) {
	w.engine.entryValueBytes += len(record.Value)
	w.engine.cache.Put(key, record)
}

// DeleteSpan deletes the records of span, which is bounded and not empty. The engine keeps its slices.
func (w *Writer) DeleteSpan(span keyspace.Span) {
	w.engine.cache.DeleteSpan(span)
	w.engine.epoch++
}

// Retain may cache record, the unchanged state of key, for which GetCached has returned source.
func (w *Writer) Retain(key Key, record *Record, source Source) {
	if source != cache.ActiveLayer && w.engine.canFillCache() {
		w.engine.cache.Fill(key, record)
	}
}

// Commit ends an entry of size bytes, after the owner has moved to its position. It pins that state, unless pinID is 0.
func (w *Writer) Commit(size int, pinID PinID) {
	e := w.engine
	e.logBytes += size
	e.chargeDiskSpace(size)
	// A hot key's writes add nothing to the next checkpoint, and neither do the records that reads have cached.
	layerGrowth := max(e.cache.ActiveSize()-e.committedLayerSize, 0)
	e.throttle.chargeBytes(min(max(size, e.entryValueBytes), layerGrowth), e.config.Platform.Monotonic)
	e.entryValueBytes = 0
	e.startPin(pinID)
	e.maintainCache()
	e.committedLayerSize = e.cache.ActiveSize()
}

// Fail ends an entry that may have applied in part, and returns err. It stops the engine.
func (w *Writer) Fail(err error) error { return w.engine.fail(err) }

// maxProbeSteps is the keys that a [Probe] passes before it seeks, which reads a block of each table.
const maxProbeSteps = 16

// Probe tests which of many ascending keys have a record, during an entry. The disk rarely has keys among those of an
// import, so one seek serves most probes. The writer must read nothing else from the disk while it is in use.
type Probe struct {
	writer *Writer
	stored rangeReader
	// storedKey is the position of stored, if isPositioned. It is nil at the end.
	storedKey    []byte
	isPositioned bool
	isSparse     bool
}

// NewProbe returns a probe that has seen no key. With isSparse, it looks each key up, because each would need a seek. A
// lookup of an absent key rarely reads a block.
func (w *Writer) NewProbe(isSparse bool) (Probe, error) {
	err := w.OpenDisk()
	if isSparse {
		return Probe{writer: w, isSparse: true}, err
	}
	return Probe{writer: w, stored: newRangeReader(w.disk, layout.AllKeys, lookup.Extent{})}, err
}

// HasRecord reports whether key, which exceeds the earlier ones, has a record, even an expired one.
func (p *Probe) HasRecord(key Key) (bool, error) {
	var record Record
	if p.writer.GetCached(key, &record) != Miss {
		return record.Present, nil
	}
	if p.isSparse {
		err := p.writer.GetStored(key.Bytes, &record)
		return record.Present, err
	}
	isBehind := func() bool { return p.storedKey != nil && bytes.Compare(p.storedKey, key.Bytes) < 0 }
	for stepCount := 0; stepCount < maxProbeSteps && isBehind(); stepCount++ {
		p.storedKey = p.stored.next()
	}
	if !p.isPositioned || isBehind() {
		p.storedKey = p.stored.seek(key.Bytes)
		p.isPositioned = true
	}
	hasRecord := bytes.Equal(p.storedKey, key.Bytes) && !p.stored.isDeleted
	return hasRecord, p.writer.engine.checkCorruption(classifyError(p.writer.disk.Error()))
}
