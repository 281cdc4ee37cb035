package engine

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// PinReader reads a pin during one call of [Engine.ReadPin].
type PinReader struct {
	// Attachment is what an earlier reader of the pin has left here, or nil. It saves decoding the metadata again.
	Attachment any

	engine *Engine
	disk   diskReader
}

// ReadMetadata returns the owner's metadata. It is valid until r is used again.
func (r *PinReader) ReadMetadata() ([]byte, error) {
	metadata, err := r.disk.readMetadata()
	r.disk.SetSpan(layout.AllKeys) // The iterator cannot continue from there.
	return metadata, err
}

// VisitRecords calls visit for the records of span in key order, expired ones included, until it returns false.
// resumeKey is the first key that it did not reach, or nil. ReadPin returns any error that ends the records early.
func (r *PinReader) VisitRecords(
	span keyspace.Span, visit func(key []byte, record *Record) bool,
) (resumeKey []byte, err error) {
	pacer := r.engine.newPacer(func() float64 { return 1 }) // It only yields: the caller paces the pages.
	var record Record
	r.disk.ContinueIn(keyspace.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	continues := true
	for index := 0; r.disk.Valid(); index++ {
		if !continues {
			return bytes.Clone(r.disk.Key()), nil
		}
		if err := decodeRecordValue(r.disk.Value(), &record); err != nil {
			return nil, err
		}
		continues = visit(r.disk.Key(), &record)
		pacer.pauseAt(index)
		r.disk.Next()
	}
	return nil, nil
}

// ReadPin renews the lease of the pin id, and calls read with its reader, or returns [ErrNoPin]. Damage
// in a pin does not stop the store, whose current version may no longer have that file.
func (e *Engine) ReadPin(id PinID, read func(*PinReader) error) error {
	if err := e.BeginUse(); err != nil {
		return err
	}
	defer e.EndUse()
	e.pins.mutex.Lock()
	p := e.pins.byID[id]
	if p != nil {
		p.lastUse = e.config.Platform.Monotonic()
	}
	e.pins.mutex.Unlock()
	if p == nil {
		return ErrNoPin
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return ErrNoPin
	}
	if p.version == nil {
		// The read returns the error of a damaged file.
		version, err := lsm.Load(verifiedFS{FS: e.config.FS, reportCorruption: func(error) {}}, p.directory)
		if err != nil {
			return fmt.Errorf("open pin %s: %w", id, err)
		}
		p.version = version
	}
	if p.disk.Iterator == nil {
		p.disk.Iterator = p.version.NewIterator(layout.AllKeys)
	}
	reader := PinReader{Attachment: p.attachment, engine: e, disk: p.disk}
	err := read(&reader)
	p.attachment = reader.Attachment
	if p.disk.Error() != nil {
		err = errors.Join(err, p.disk.close())
	}
	return err
}
