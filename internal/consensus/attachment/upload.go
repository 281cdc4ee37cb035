package attachment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

// publication is a file in memory. The service's mutex guards useCount.
type publication struct {
	contents []byte
	// useCount is its readers, and one more until its withdrawal.
	useCount int
}

// publicationReader is one download of a publication.
type publicationReader struct {
	*bytes.Reader
	release func()
}

func (r publicationReader) Close() error {
	r.release()
	return nil
}

// openPublication returns nil unless d is published. The caller holds the mutex.
func (s *Service) openPublication(d Descriptor) io.ReadCloser {
	opened := s.published[d]
	if opened == nil {
		return nil
	}
	opened.useCount++
	return publicationReader{bytes.NewReader(opened.contents), sync.OnceFunc(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.releasePublication(opened)
	})}
}

func (s *Service) releasePublication(released *publication) {
	released.useCount--
	if released.useCount == 0 {
		s.buffers.Put(&released.contents)
	}
}

// TakeBuffer returns the memory of an ended publication, or nil. New memory costs a page fault for every 4 KiB.
func (s *Service) TakeBuffer() []byte {
	if buffer, isPresent := s.buffers.Get().(*[]byte); isPresent {
		return (*buffer)[:0]
	}
	return nil
}

// Publish lets any node download files, each of under 4 GiB, from this node's memory. It hashes them, and offers them
// until [Service.Withdraw]. It owns their memory from now on.
func (s *Service) Publish(files [][]byte) (descriptors []Descriptor) {
	for _, contents := range files {
		d := Descriptor{ID: s.config.Platform.Random(), Checksum: xxhash.Sum64(contents), Size: uint32(len(contents))}
		descriptors = append(descriptors, d)
		s.mutex.Lock()
		s.published[d] = &publication{contents: contents, useCount: 1}
		s.mutex.Unlock()
	}
	return descriptors
}

// Withdraw reverses [Service.Publish]. The downloads in progress continue.
func (s *Service) Withdraw(descriptors []Descriptor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range descriptors {
		if withdrawn := s.published[d]; withdrawn != nil {
			delete(s.published, d)
			s.releasePublication(withdrawn)
		}
	}
}

// openStream is [bulk.Config.Open].
func (s *Service) openStream(name []byte) (io.ReadCloser, error) {
	descriptors, err := Decode(name)
	if err != nil || len(descriptors) != 1 {
		return nil, fmt.Errorf("%.32x is not the descriptor of one attachment", name)
	}
	d := descriptors[0]
	s.mutex.Lock()
	published := s.openPublication(d)
	f := s.byDescriptor[d]
	isSynced := f != nil && f.state == synced
	s.mutex.Unlock()
	switch {
	case published != nil:
		return published, nil
	case !isSynced:
		return nil, fmt.Errorf("this node does not have attachment %s", d)
	}
	reader, err := s.openFile(d)
	if err != nil {
		s.reportDamage(f, err)
		return nil, err
	}
	reader.handleError = func(err error) { s.reportDamage(f, err) }
	return reader, nil
}

// reportDamage removes f after a failure to read it, unless it has been released. The next start then discards the log.
func (s *Service) reportDamage(f *file, err error) {
	s.mutex.Lock()
	isDamaged := errors.Is(err, ErrDamaged) && f.state == synced && !s.isClosed
	if isDamaged {
		f.state = removing
	}
	s.mutex.Unlock()
	if isDamaged {
		s.config.HandleDamage(errors.Join(err, s.config.FS.Remove(s.GetPath(f.Descriptor))))
	}
}

// fileReader returns [ErrDamaged] instead of the end of a file with another checksum.
type fileReader struct {
	vfs.File
	descriptor  Descriptor
	hash        *xxhash.Digest
	handleError func(error)
}

func (s *Service) openFile(d Descriptor) (*fileReader, error) {
	opened, err := s.config.FS.Open(s.GetPath(d), vfs.SequentialReadsOption)
	if err != nil {
		return nil, classifyReadError(err)
	}
	return &fileReader{File: opened, descriptor: d, hash: xxhash.New(), handleError: func(error) {}}, nil
}

func (r *fileReader) Read(output []byte) (size int, err error) {
	size, err = r.File.Read(output)
	_, _ = r.hash.Write(output[:size]) // Never fails.
	if errors.Is(err, io.EOF) && r.hash.Sum64() != r.descriptor.Checksum {
		err = fmt.Errorf("%w: %s has checksum %016x", ErrDamaged, r.descriptor, r.hash.Sum64())
	}
	err = classifyReadError(err)
	if err != nil {
		r.handleError(err)
	}
	return size, err
}

// classifyReadError wraps [ErrDamaged] around the errors of a missing or unreadable file.
func classifyReadError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || durable.IsDamaged(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}
