package engine

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// tableBufferSize makes a table reach the disk in steps, so that its final sync does not delay the log's.
	tableBufferSize = 256 << 10
	// Each step waits for the previous one, so a job that is behind takes longer ones.
	urgentSyncBytes = 1 << 20
)

// tableFile is an sstable that is being written, as an objstorage.Writable. It paces its writer, and buffers because
// that would make a system call for each block.
type tableFile struct {
	file   vfs.File
	buffer *bufio.Writer
	pacer  *pacer
	// size is the bytes passed to Write, and submittedSize those that the kernel was told to write.
	size, submittedSize int64
}

func newTableFile(file vfs.File, pacer *pacer) *tableFile {
	return &tableFile{file: file, buffer: bufio.NewWriterSize(file, tableBufferSize), pacer: pacer}
}

func (f *tableFile) Write(data []byte) error {
	if f.pacer.isCancelled() {
		return ErrClosed
	}
	f.pacer.pause()
	f.size += int64(len(data))
	if _, err := f.buffer.Write(data); err != nil {
		return err
	}
	writtenSize := f.size - int64(f.buffer.Buffered())
	if writtenSize == f.submittedSize || f.pacer.isBehind && writtenSize-f.submittedSize < urgentSyncBytes {
		return nil
	}
	f.submittedSize = writtenSize
	_, err := f.file.SyncTo(writtenSize)
	return err
}

// Finish starts to write the rest of the table to the disk. syncAndClose must follow it, and Abort too.
func (f *tableFile) Finish() error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	_, err := f.file.SyncTo(f.size)
	return err
}

func (*tableFile) Abort() {}

// syncAndClose does nothing for a nil file.
func (f *tableFile) syncAndClose() error {
	if f == nil {
		return nil
	}
	return errors.Join(f.file.Sync(), f.file.Close())
}

// newRemovalPacer returns the pacer of a job that deletes tables. A file system that discards freed blocks keeps the
// disk busy for milliseconds per table.
func (e *Engine) newRemovalPacer() *pacer {
	return e.newPacer(func() float64 {
		if e.isDiskLow.Load() {
			return 1
		}
		return max(maxReclamationShare, e.getCompactionPressure())
	})
}

// removeObsoleteFiles removes the tables that neither the database nor a reader has any more.
func (e *Engine) removeObsoleteFiles() {
	if e.BeginUse() != nil {
		return
	}
	defer e.EndUse()
	e.database.lookupIndex.CloseObsoleteFiles()
	for pacer := e.newRemovalPacer(); !e.isClosed.Load() && e.database.RemoveObsoleteFile(); {
		pacer.pause()
	}
}

// releaseSpace follows a change of the compactor, whose next step may need the space at once.
func (c *compactor) releaseSpace() {
	if c.isUrgent() || c.engine.diskSpace.Load().lacksCompactionSpace {
		c.engine.removeObsoleteFiles()
	} else {
		c.engine.requestFileRemoval()
	}
}

// requestFileRemoval runs removeObsoleteFiles later. It never blocks.
func (e *Engine) requestFileRemoval() {
	if e.database.HasObsoleteFiles() && !e.isRemovalRequested.Swap(true) {
		e.remover.Submit(func() {
			e.isRemovalRequested.Store(false)
			e.removeObsoleteFiles()
		})
	}
}
