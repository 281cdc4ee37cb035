package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
)

// memoryStore has the methods of an [objectstore.Store] that segments, points and the states of bases need.
type memoryStore struct {
	objectstore.Store
	mutex   sync.Mutex
	objects map[string][]byte
}

func (s *memoryStore) Locate(name string) string { return name }

func (s *memoryStore) Put(_ context.Context, name string, contents io.Reader, _ int64) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects[name], err = io.ReadAll(contents)
	return err
}

func (s *memoryStore) Get(_ context.Context, name string) (io.ReadCloser, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	contents, exists := s.objects[name]
	if !exists {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(contents)), nil
}

func (s *memoryStore) Delete(_ context.Context, name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.objects, name)
	return nil
}

func (s *memoryStore) List(_ context.Context, prefix, startAfter string) iter.Seq2[objectstore.Object, error] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	objects := maps.Clone(s.objects)
	return func(yield func(objectstore.Object, error) bool) {
		for _, name := range slices.Sorted(maps.Keys(objects)) {
			object := objectstore.Object{Name: name, Size: int64(len(objects[name]))}
			if strings.HasPrefix(name, prefix) && name > startAfter && !yield(object, nil) {
				return
			}
		}
	}
}

var errKilled = errors.New("the process is dead")

// killSwitch stands for the death of a process at one of its writes.
type killSwitch struct {
	mutex sync.Mutex
	// remainingCount is the writes that still succeed. The next one takes effect if appliesLastWrite, and no later one.
	remainingCount   int
	appliesLastWrite bool
	onDeath          func()
}

func (k *killSwitch) runWrite(write func() error) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.remainingCount--
	if k.remainingCount >= 0 {
		return write()
	}
	if k.remainingCount == -1 && k.appliesLastWrite {
		_ = write() // The dead process never learns the outcome.
	}
	k.onDeath()
	return errKilled
}

// killedStore passes the writes of a store through a kill switch.
type killedStore struct {
	objectstore.Store
	*killSwitch
}

func (s killedStore) Put(ctx context.Context, name string, contents io.Reader, size int64) error {
	return s.runWrite(func() error { return s.Store.Put(ctx, name, contents, size) })
}

func (s killedStore) Create(ctx context.Context, name string, contents []byte) error {
	return s.runWrite(func() error { return s.Store.Create(ctx, name, contents) })
}

func (s killedStore) Delete(ctx context.Context, name string) error {
	return s.runWrite(func() error { return s.Store.Delete(ctx, name) })
}

func (s killedStore) Sub(name string) objectstore.Store {
	return killedStore{s.Store.Sub(name), s.killSwitch}
}

// unreadableStore fails the reads of segments.
type unreadableStore struct{ objectstore.Store }

func (s unreadableStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.HasSuffix(name, ".zst") {
		return nil, errKilled
	}
	return s.Store.Get(ctx, name)
}
