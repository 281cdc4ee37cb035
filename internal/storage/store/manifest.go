package store

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

const (
	maxManifestSize = 4 << 20
	// manifestReservation is the unit in which space is allocated to a manifest.
	manifestReservation = 2 * maxManifestSize
	// manifestHeadroom holds the records of the running compactions, and those of the tables that an excision cuts.
	manifestHeadroom = maxManifestSize / 2
	// maxTableRecordSize bounds the manifest's record of one table, which has its first and last key.
	maxTableRecordSize = 2*maxStorageKeySize + 256
	// minStartBytes holds the small files that Pebble writes when it opens.
	minStartBytes = 256 << 10
)

// manifestSpace allocates disk space to Pebble's current manifest and to its successor. Pebble ends the process
// if it cannot write either, so no change of the database starts without that space.
type manifestSpace struct {
	engine *engine
	// isReserved is false if the last call of reserve failed, or its spare file has become the manifest.
	isReserved atomic.Bool

	mutex sync.Mutex
	// current is nil while no manifest is open.
	current *manifestFile
	// spareBytes is the space that is known to be allocated to the spare file.
	spareBytes int64
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (m *manifestSpace) getSparePath() string {
	return m.engine.config.FS.PathJoin(m.engine.config.Directory, "spare-manifest")
}

// checkStart returns an error unless the disk has space for the manifest that Pebble starts when it opens.
func (m *manifestSpace) checkStart() error {
	config := m.engine.config
	if err := config.FS.MkdirAll(config.Directory, 0o700); err != nil {
		return err
	}
	if err := durable.SyncDirectory(config.FS, config.FS.PathDir(config.Directory)); err != nil {
		return err
	}
	if usage, err := config.FS.GetDiskUsage(config.Directory); err == nil && usage.AvailBytes < minStartBytes {
		return fmt.Errorf("the disk has %d bytes free, and a start needs %d", usage.AvailBytes, minStartBytes)
	}
	return m.reserve(0)
}

// reserve allocates the space for a change that adds tableCount tables.
func (m *manifestSpace) reserve(tableCount int) (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	defer func() { m.isReserved.Store(err == nil) }()
	size := int64(manifestHeadroom + tableCount*maxTableRecordSize)
	if m.current != nil {
		size += m.current.size.Load() // A successor begins with a subset of its predecessor's records.
	}
	size = (size/manifestReservation + 1) * manifestReservation
	if m.current != nil && m.current.allocatedBytes < size {
		if err := allocateFile(m.current, size); err != nil {
			return err
		}
		m.current.allocatedBytes = size
	}
	if m.spareBytes >= size {
		return nil
	}
	spare, err := m.engine.config.FS.OpenReadWrite(m.getSparePath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(allocateFile(spare, size), spare.Close()); err != nil {
		return err
	}
	m.spareBytes = size
	return nil
}

// allocateFile succeeds on a file system that cannot allocate in advance. See [engine.waitForSpace].
func allocateFile(file vfs.File, size int64) error {
	if err := file.Preallocate(0, size); isOutOfSpace(err) {
		return fmt.Errorf("allocate %d bytes for the manifest: %w", size, err)
	}
	return nil
}

// createManifest returns an empty manifest at path, which takes over the space of the spare file.
func (m *manifestSpace) createManifest(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	fs := m.engine.config.FS
	created := &manifestFile{space: m}
	m.isReserved.Store(false)
	err := m.engine.waitForSpace(func() (err error) {
		if m.spareBytes > 0 && fs.Rename(m.getSparePath(), path) == nil {
			created.allocatedBytes = m.spareBytes
			m.spareBytes = 0
		}
		if created.allocatedBytes > 0 {
			created.File, err = fs.OpenReadWrite(path, category)
		} else {
			created.File, err = fs.Create(path, category)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	m.current = created
	return created, nil
}

// waitForSpace repeats write while the disk is full and the store is not closed. It serves the writes whose failure
// would end the process, where no allocation covers them: new directory entries, and copy-on-write file systems.
func (e *engine) waitForSpace(write func() error) error {
	for attemptCount := 0; ; attemptCount++ {
		err := write()
		if !isOutOfSpace(err) || e.isClosed.Load() {
			return err
		}
		if attemptCount == 0 {
			e.isDiskLow.Store(true)
			e.config.Logger.Error("the database waits for disk space", "error", err)
		}
		time.Sleep(diskFullBackoff)
	}
}

// manifestFile is a manifest that is being written.
type manifestFile struct {
	vfs.File
	space *manifestSpace
	size  atomic.Int64
	// allocatedBytes is guarded by the mutex of space.
	allocatedBytes int64
}

func (f *manifestFile) Write(data []byte) (count int, err error) {
	err = f.space.engine.waitForSpace(func() error {
		writtenCount, err := f.File.Write(data[count:])
		count += writtenCount
		return err
	})
	f.size.Add(int64(count))
	return count, err
}

func (f *manifestFile) Close() error {
	f.space.mutex.Lock()
	defer f.space.mutex.Unlock()
	if f.space.current == f {
		f.space.current = nil
	}
	return f.File.Close()
}
