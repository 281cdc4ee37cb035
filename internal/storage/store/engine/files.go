package engine

import (
	"bufio"
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
)

const (
	// tableBufferSize makes a table reach the disk in steps, so that its final sync does not delay the log's.
	tableBufferSize = 256 << 10
	// Each step waits for the previous one, so a job that is behind takes longer ones.
	urgentSyncBytes = 1 << 20
)

// tableFile is an sstable that is being written. It paces its writer, and buffers because that would make a system call
// for each block.
type tableFile struct {
	file  vfs.File
	pacer *pacer
	// direct takes the bytes instead of buffer, unless it is nil.
	direct *blockio.Appender
	buffer *bufio.Writer
	// size is the bytes passed to Write, and submittedSize those that the kernel was told to write.
	size, submittedSize int64
}

var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tableBufferSize) }}

// newTableFile writes the data blocks past the page cache if isCold, and if the system permits that.
func newTableFile(file vfs.File, pacer *pacer, isCold bool) *tableFile {
	f := &tableFile{file: file, pacer: pacer, buffer: tableBuffers.Get().(*bufio.Writer)}
	f.buffer.Reset(file)
	if isCold {
		f.direct = blockio.NewAppender(file)
	}
	return f
}

func (f *tableFile) Write(data []byte) (int, error) {
	if f.pacer.isCancelled() {
		return 0, ErrClosed
	}
	f.pacer.pause()
	f.size += int64(len(data))
	if f.direct != nil {
		return f.direct.Write(data)
	}
	count, err := f.buffer.Write(data)
	writtenSize := f.size - int64(f.buffer.Buffered())
	if err != nil || writtenSize == f.submittedSize || f.pacer.isBehind && writtenSize-f.submittedSize < urgentSyncBytes {
		return count, err
	}
	f.submittedSize = writtenSize
	_, err = f.file.SyncTo(writtenSize)
	return count, err
}

// endData lets the page cache have the remaining blocks, which the lookup index reads next.
func (f *tableFile) endData() error {
	direct := f.direct
	if direct == nil {
		return nil
	}
	f.direct = nil
	f.buffer.Reset(io.NewOffsetWriter(f.file, f.size))
	return direct.Close()
}

// finish follows endData, and starts to write the rest of the table to the disk. syncAndClose must follow it.
func (f *tableFile) finish() error {
	err := f.buffer.Flush()
	f.buffer.Reset(nil)
	tableBuffers.Put(f.buffer)
	f.buffer = nil
	if err == nil {
		_, err = f.file.SyncTo(f.size)
	}
	return err
}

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
