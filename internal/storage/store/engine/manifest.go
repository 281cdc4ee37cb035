package engine

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	maxManifestSize = 4 << 20
	// manifestReservation is the unit in which space is allocated to a manifest.
	manifestReservation = 2 * maxManifestSize
	// manifestHeadroom holds the records of the running compactions, and those of the tables that an excision cuts.
	manifestHeadroom = maxManifestSize / 2
	// maxTableRecordSize bounds the manifest's record of one table, which has its first and last key.
	maxTableRecordSize = 2*layout.MaxKeySize + 256
	// minStartBytes holds the small files that Pebble writes when it opens.
	minStartBytes = 256 << 10
)

// manifestSpace allocates disk space to Pebble's current manifest and to its successor. Pebble ends the process
// if it cannot write either, so no change of the database starts without that space.
type manifestSpace struct {
	engine *Engine
	// isReserved is false if the last call of reserve failed, or its spare file has become the manifest.
	isReserved atomic.Bool

	mutex sync.Mutex
	// current is nil while no manifest is open.
	current *manifestFile
	// spareBytes is the space that is known to be allocated to the spare file.
	spareBytes int64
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
	if checkFreeBytes(config, manifestReservation+minStartBytes) != nil {
		// An error means that there is no database, or a damaged one, which Pebble reports.
		if manifestBytes, err := removeObsoleteManifests(config); err == nil {
			return m.reserveForStart(manifestBytes + minStartBytes)
		}
	}
	if err := checkFreeBytes(config, minStartBytes); err != nil {
		return err
	}
	return m.reserve(0)
}

func checkFreeBytes(config Config, size uint64) error {
	if usage, err := config.FS.GetDiskUsage(config.Directory); err == nil && usage.AvailBytes < size {
		return fmt.Errorf("the disk has %d bytes free, and a start needs %d", usage.AvailBytes, size)
	}
	return nil
}

// reserveForStart allocates only size bytes for the first manifest, and frees the rest of the spare file if the
// start needs that. A follower can then erase the store. The database does not change until reserve succeeds.
func (m *manifestSpace) reserveForStart(size int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	config := m.engine.config
	if checkFreeBytes(config, minStartBytes) != nil {
		_ = config.FS.Remove(m.getSparePath()) // It may not exist.
		m.spareBytes = 0
	}
	if err := m.allocateSpare(size); err != nil {
		return err
	}
	return checkFreeBytes(config, minStartBytes)
}

// removeObsoleteManifests frees the allocation of the previous manifest, which Pebble keeps but never reads. It
// returns the size of the current one.
func removeObsoleteManifests(config Config) (manifestBytes int64, err error) {
	directory := config.getDatabaseDirectory()
	// After a crash, the marker of the current manifest may not be durable yet.
	if err := durable.SyncDirectory(config.FS, directory); err != nil {
		return 0, err
	}
	current, err := pebble.Peek(directory, config.FS)
	if err != nil || !current.Exists {
		return 0, errors.Join(err, pebble.ErrDBDoesNotExist)
	}
	info, err := config.FS.Stat(current.ManifestFilename)
	if err != nil {
		return 0, err
	}
	names, err := config.FS.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") && name != config.FS.PathBase(current.ManifestFilename) {
			err = errors.Join(err, config.FS.Remove(config.FS.PathJoin(directory, name)))
		}
	}
	return info.Size(), err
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
	return m.allocateSpare(size)
}

// allocateSpare gives the spare file at least size bytes. The caller holds the mutex.
func (m *manifestSpace) allocateSpare(size int64) error {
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

// allocateFile succeeds on a file system that cannot allocate in advance. See [Engine.waitForSpace].
func allocateFile(file vfs.File, size int64) error {
	if err := file.Preallocate(0, size); durable.IsOutOfSpace(err) {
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
func (e *Engine) waitForSpace(write func() error) error {
	for attemptCount := 0; ; attemptCount++ {
		err := write()
		if !durable.IsOutOfSpace(err) || e.isClosed.Load() {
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
