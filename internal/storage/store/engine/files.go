package engine

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableBufferSize = 128 << 10
	// tableSyncBytes makes a table reach the disk in steps, so that its final sync does not delay
	// the log's.
	tableSyncBytes = 256 << 10
)

// databaseFS is the file system that Pebble writes through.
type databaseFS struct {
	vfs.FS
	engine *Engine
}

func (f databaseFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	e := f.engine
	hasPrefix := func(prefix string) bool { // A failure in the directory of a pin is only an error.
		return strings.HasPrefix(name, f.PathJoin(e.config.getDatabaseDirectory(), prefix))
	}
	switch {
	case hasPrefix("MANIFEST-"):
		return e.manifests.createManifest(name, category)
	case hasPrefix("marker.manifest."):
		err = e.waitForSpace(func() error {
			file, err = f.FS.Create(name, category)
			return err
		})
		return file, err
	}
	file, err = f.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".sst") {
		pacer := e.newPacer(e.getCompactionShare)
		pacer.isCancelled = func() bool { return e.isClosed.Load() || e.isDiskCritical.Load() }
		file = newTableFile(file, pacer)
	}
	return file, err
}

// Remove paces the deletion of tables. A file system that discards freed blocks keeps the disk busy
// for milliseconds per table, and a compaction ends with dozens.
func (f databaseFS) Remove(name string) error {
	if strings.HasSuffix(name, ".sst") && f.engine.isOpen.Load() && !f.engine.isDiskLow.Load() {
		defer f.engine.newPacer(func() float64 { return max(minShare, f.engine.getCompactionPressure()) }).pause()
	}
	return f.FS.Remove(name)
}

// tableFile is an sstable that is being written. It paces its writer, and buffers because Pebble
// would make a system call for each block.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
	pacer  *pacer
	// size is the bytes passed to Write, and submittedSize those that the kernel was told to write.
	size, submittedSize int64
}

func newTableFile(file vfs.File, pacer *pacer) *tableFile {
	return &tableFile{File: file, buffer: bufio.NewWriterSize(file, tableBufferSize), pacer: pacer}
}

func (f *tableFile) Write(data []byte) (int, error) {
	if f.pacer.isCancelled() {
		return 0, ErrClosed
	}
	f.pacer.pause()
	if f.size-f.submittedSize >= tableSyncBytes {
		if _, err := f.SyncTo(f.size); err != nil {
			return 0, err
		}
	}
	f.size += int64(len(data))
	return f.buffer.Write(data)
}

func (f *tableFile) SyncTo(offset int64) (isFullSync bool, err error) {
	if offset <= f.submittedSize {
		return false, nil
	}
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	f.submittedSize = offset
	return f.File.SyncTo(offset)
}

func (f *tableFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *tableFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f *tableFile) Close() error    { return errors.Join(f.buffer.Flush(), f.File.Close()) }

// tableWritable adapts a tableFile to objstorage.Writable.
type tableWritable struct{ file *tableFile }

func (w tableWritable) Write(data []byte) error {
	_, err := w.file.Write(data)
	return err
}

func (w tableWritable) Finish() error { return errors.Join(w.file.Sync(), w.file.Close()) }
func (w tableWritable) Abort()        { _ = w.file.File.Close() }
