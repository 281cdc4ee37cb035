package engine

import (
	"bytes"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// VerifyKeys reads about maxBytes of the stored keys of span, only to verify the checksums of their blocks. end is the
// first key that it has not read, or nil. The caller is within [Engine.BeginUse].
func (e *Engine) VerifyKeys(span keyspace.Span, maxBytes int) (end []byte, readBytes int, err error) {
	if span.IsEmpty() {
		return nil, 0, nil
	}
	disk := e.database.newReader(span)
	for isValid := disk.First(); isValid; isValid = disk.Next() {
		if readBytes >= maxBytes {
			end = bytes.Clone(disk.Key())
			break
		}
		readBytes += len(disk.Key())
		if layout.FindNamespace(disk.Key()).Contents == layout.Blobs {
			readBytes += len(disk.Value())
		}
	}
	return end, readBytes, e.checkCorruption(disk.close())
}

// VerifyTables checks the files of span. A read of its records needs no filter, and may take blocks from memory. The
// caller is within [Engine.BeginUse].
func (e *Engine) VerifyTables(span keyspace.Span) error {
	if span.IsEmpty() {
		return nil
	}
	if err := e.database.lookupIndex.FindDamage(span); err != nil {
		return e.checkCorruption(fmt.Errorf("%w: %w", ErrCorrupt, err))
	}
	return nil
}
