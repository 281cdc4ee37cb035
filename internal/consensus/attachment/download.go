package attachment

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
)

const (
	// maxMissingCount bounds the downloads of [Service.FetchMissing].
	maxMissingCount = 4
	// syncStepBytes makes a file reach the disk in steps, so that its final sync does not delay the log's.
	syncStepBytes = 1 << 20
)

var errClosed = errors.New("the replica has stopped")

// download is the copy of one file. The service's mutex guards its fields.
type download struct {
	address string
	// isMissing is set if an entry waits for the file, and isUrgent if commits do.
	isMissing, isUrgent bool
	cancel              func()
	waiters             []func(error)
}

// FetchMissing starts to download the files of entry from the leader at address. The log repeats it until
// [Service.Retain] succeeds. isUrgent says that commits wait for this replica.
func (s *Service) FetchMissing(entry Entry, address string, isUrgent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range entry.Descriptors {
		switch f := s.byDescriptor[d]; {
		case f == nil:
			count, size := s.measureDownloads(func(other *download) bool { return other.isMissing })
			if count < maxMissingCount && size+int64(d.Size) <= s.config.GetFreeBytes() {
				s.config.Logger.Info("fetching an attachment of the log", "index", entry.Index, "bytes", d.Size)
				s.startDownload(d, &download{address: address, isMissing: true, isUrgent: isUrgent})
			}
		case f.state == downloading && (f.download.address != address || isUrgent && !f.download.isUrgent):
			f.download.cancel() // Its node may be down, or its pace at the minimum.
		}
	}
}

// measureDownloads returns the number and the size of the selected downloads. The caller holds the mutex.
func (s *Service) measureDownloads(isSelected func(*download) bool) (count int, size int64) {
	for _, f := range s.files {
		if f.state == downloading && isSelected(f.download) {
			count++
			size += int64(f.Size)
		}
	}
	return count, size
}

// stageFile runs done on the executor once the file of d, from address, is synced.
func (s *Service) stageFile(d Descriptor, address string, done func(error)) {
	finish := func(err error) { s.executor.Submit(func() { done(err) }) }
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, size := s.measureDownloads(func(*download) bool { return true })
	switch f := s.byDescriptor[d]; {
	case f == nil && size+int64(d.Size) > s.config.GetSpareBytes():
		finish(fmt.Errorf("the disk has no spare space for an attachment of %d bytes", d.Size))
	case f == nil:
		started := &download{address: address, waiters: []func(error){finish}}
		s.startDownload(d, started)
		timer := s.executor.After(DistributionTimeout, started.cancel) // Its leader has then given up.
		started.waiters = append(started.waiters, func(error) { timer.Stop() })
	case f.state == downloading:
		f.download.waiters = append(f.download.waiters, finish)
	case f.state == synced:
		f.expiryTime = s.config.Platform.Monotonic() + stagingTimeout
		finish(nil)
	default:
		finish(fmt.Errorf("attachment %s is being removed", d))
	}
}

// startDownload needs the mutex.
func (s *Service) startDownload(d Descriptor, started *download) {
	f := &file{Descriptor: d, download: started}
	s.addFile(f)
	writer := &fileWriter{service: s, descriptor: d, hash: xxhash.New()}
	finish := func(err error) {
		if err == nil {
			err = writer.finish()
		}
		if writer.file != nil {
			err = errors.Join(err, writer.file.Close())
		}
		s.endDownload(f, err)
	}
	published := s.openPublication(d)
	if published == nil {
		request := bulk.Request{Name: Encode(d), IsUrgent: started.isUrgent}
		started.cancel = s.bulk.Fetch(started.address, request, writer, finish)
		return
	}
	started.cancel = func() {} // The copy waits only for the disk.
	s.copier.Submit(func() {
		_, err := io.Copy(writer, published)
		finish(errors.Join(err, published.Close()))
	})
}

func (s *Service) endDownload(f *file, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		f.state = synced
		f.expiryTime = s.config.Platform.Monotonic() + stagingTimeout
	} else {
		err = fmt.Errorf("download attachment %s from %s: %w", f.Descriptor, f.download.address, err)
		s.config.Logger.Debug("a download failed", "error", err)
		s.startRemoval(f)
	}
	for _, notify := range f.download.waiters {
		notify(err)
	}
	f.download = nil
}

// fileWriter creates its file at the first write.
type fileWriter struct {
	service             *Service
	descriptor          Descriptor
	hash                *xxhash.Digest
	file                vfs.File
	size, submittedSize int64
}

func (w *fileWriter) Write(data []byte) (size int, err error) {
	for step := range slices.Chunk(data, syncStepBytes) {
		stepSize, err := w.writeStep(step)
		size += stepSize
		if err != nil {
			return size, err
		}
	}
	return size, nil
}

func (w *fileWriter) writeStep(data []byte) (int, error) {
	w.size += int64(len(data))
	if w.size > int64(w.descriptor.Size) {
		return 0, fmt.Errorf("the stream exceeds %d bytes", w.descriptor.Size)
	}
	if w.file == nil {
		if err := w.createFile(); err != nil {
			return 0, err
		}
	}
	_, _ = w.hash.Write(data) // Never fails.
	size, err := w.file.Write(data)
	if err == nil && w.size-w.submittedSize >= syncStepBytes {
		w.submittedSize = w.size
		_, err = w.file.SyncTo(w.size)
	}
	return size, err
}

func (w *fileWriter) createFile() error {
	s := w.service
	s.mutex.Lock()
	isClosed := s.isClosed
	s.mutex.Unlock()
	if isClosed { // The directory may have been erased.
		return errClosed
	}
	if err := s.config.FS.MkdirAll(s.config.Directory, 0o750); err != nil {
		return err
	}
	created, err := s.config.FS.Create(s.GetPath(w.descriptor), vfs.WriteCategoryUnspecified)
	if err == nil {
		w.file = created
	}
	return err
}

// finish verifies the contents, and makes them and their name durable.
func (w *fileWriter) finish() error {
	if w.size != int64(w.descriptor.Size) || w.hash.Sum64() != w.descriptor.Checksum {
		return fmt.Errorf("the stream has %d bytes with checksum %016x", w.size, w.hash.Sum64())
	}
	fs := w.service.config.FS
	directory := w.service.config.Directory
	parent := fs.PathDir(directory)
	return errors.Join(w.file.Sync(), durable.SyncDirectory(fs, directory), durable.SyncDirectory(fs, parent))
}
