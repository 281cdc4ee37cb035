package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

// directory stores each object as a file that only its owner can read. A temporary file begins with a dot.
type directory struct{ root string }

func openDirectory(root string) (Store, error) {
	root, err := filepath.Abs(root)
	return directory{root}, err
}

func (d directory) Locate(name string) string { return filepath.Join(d.root, name) }

func (d directory) Sub(name string) Store { return directory{d.Locate(name)} }

func (d directory) Put(ctx context.Context, name string, contents io.Reader, size int64) error {
	return d.writeFile(ctx, name, contents, size, os.Rename)
}

func (d directory) Create(ctx context.Context, name string, contents []byte) error {
	err := d.writeFile(ctx, name, bytes.NewReader(contents), int64(len(contents)), linkFile)
	if errors.Is(err, fs.ErrExist) {
		err = checkSameContents(ctx, d, name, contents)
		if err == nil {
			err = durable.SyncDirectory(vfs.Default, filepath.Dir(d.Locate(name)))
		}
	}
	return err
}

// linkFile gives the file at source the path target, unless that exists. On a file system without hard links, target
// is empty for a moment.
func linkFile(source, target string) error {
	err := os.Link(source, target)
	if !errors.Is(err, syscall.EPERM) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	file, err := os.OpenFile(target, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), os.Rename(source, target))
}

// writeFile syncs contents to a temporary file, which publish then gives its path.
func (d directory) writeFile(
	ctx context.Context, name string, contents io.Reader, size int64, publish func(source, target string) error,
) error {
	if err := errors.Join(CheckName(name), ctx.Err()); err != nil {
		return err
	}
	parent := filepath.Dir(d.Locate(name))
	if err := createDirectory(parent); err != nil {
		return err
	}
	file, err := os.CreateTemp(parent, ".partial-")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // It is absent after a rename.
	writtenSize, err := io.Copy(file, contents)
	if err == nil && size >= 0 && writtenSize != size {
		err = fmt.Errorf("write %s: the contents have %d bytes, expected %d", d.Locate(name), writtenSize, size)
	}
	if err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close(), ctx.Err()); err != nil {
		return err
	}
	if err := publish(file.Name(), d.Locate(name)); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, parent)
}

// createDirectory creates path and its missing parents durably.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func (d directory) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := errors.Join(CheckName(name), ctx.Err()); err != nil {
		return nil, err
	}
	return os.Open(d.Locate(name))
}

func (d directory) Delete(ctx context.Context, name string) error {
	if err := errors.Join(CheckName(name), ctx.Err()); err != nil {
		return err
	}
	err := os.Remove(d.Locate(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(d.Locate(name)))
}

func (d directory) List(ctx context.Context, prefix, startAfter string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		parent, _ := path.Split(prefix)
		if err := errors.Join(CheckName(parent+"name"), ctx.Err()); err != nil {
			yield(Object{}, err)
			return
		}
		d.visitObjects(parent, prefix, startAfter, yield)
	}
}

// visitObjects yields the objects below parent, which is empty or ends with a slash, until yield returns false.
func (d directory) visitObjects(parent, prefix, startAfter string, yield func(Object, error) bool) bool {
	entries, err := os.ReadDir(d.Locate(parent))
	if err != nil {
		return errors.Is(err, fs.ErrNotExist) || yield(Object{}, err)
	}
	getName := func(entry fs.DirEntry) string {
		if entry.IsDir() {
			return parent + entry.Name() + "/"
		}
		return parent + entry.Name()
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(getName(a), getName(b)) })
	for _, entry := range entries {
		name := getName(entry)
		isSkipped := name <= startAfter && (!entry.IsDir() || !strings.HasPrefix(startAfter, name))
		if isSkipped || strings.HasPrefix(entry.Name(), ".") || !strings.HasPrefix(name, prefix) {
			continue
		}
		if entry.IsDir() {
			if !d.visitObjects(name, prefix, startAfter, yield) {
				return false
			}
			continue
		}
		info, err := entry.Info()
		if err == nil && !yield(Object{name, info.Size()}, nil) {
			return false
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !yield(Object{}, err) {
			return false
		}
	}
	return true
}
