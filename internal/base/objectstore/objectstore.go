// Package objectstore stores named objects in a directory or in a bucket of an S3-compatible service.
//
// An object appears whole or not at all, and is durable once its write has returned. A name is a relative path with
// slashes, of which no element is empty or begins with a dot.
package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"regexp"
	"strings"
)

// Object describes one stored object.
type Object struct {
	Name string
	Size int64
}

// Store is the objects at one location. It is safe for concurrent use.
type Store interface {
	// Put creates or replaces an object with size bytes of contents, or with all of them if size is -1.
	Put(ctx context.Context, name string, contents io.Reader, size int64) error
	// Create stores an object unless it exists. It fails with [fs.ErrExist] if the object has other contents.
	Create(ctx context.Context, name string, contents []byte) error
	// Get opens an object, or fails with [fs.ErrNotExist].
	Get(ctx context.Context, name string) (io.ReadCloser, error)
	// List yields the objects whose names begin with prefix and exceed startAfter, in the order of their names.
	List(ctx context.Context, prefix, startAfter string) iter.Seq2[Object, error]
	// Delete removes an object, if it exists.
	Delete(ctx context.Context, name string) error
	// Sub returns the store of the objects whose names begin with name and a slash.
	Sub(name string) Store
	// Locate returns the absolute path or the URL of an object, or of the store if name is empty. It has no secret.
	Locate(name string) string
}

var schemePattern = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.-]+):/`)

// Open returns the store at location, which is a path or s3://BUCKET/PREFIX. It reads and creates nothing.
func Open(location string, config S3Config) (Store, error) {
	match := schemePattern.FindStringSubmatch(location)
	switch {
	case location == "":
		return nil, errors.New("the location is empty; name a directory or s3://BUCKET/PREFIX")
	case match == nil:
		return openDirectory(location)
	case match[1] == "s3":
		return openBucket(location, config)
	default:
		return nil, fmt.Errorf("the location has the unknown scheme %q; name a directory or s3://BUCKET/PREFIX", match[1])
	}
}

// Read returns the contents of an object, unless they exceed maxSize bytes.
func Read(ctx context.Context, store Store, name string, maxSize int64) ([]byte, error) {
	var contents bytes.Buffer
	err := ReadInto(ctx, store, name, maxSize, &contents)
	return contents.Bytes(), err
}

// ReadInto is like [Read], and replaces the contents of buffer.
func ReadInto(ctx context.Context, store Store, name string, maxSize int64, buffer *bytes.Buffer) error {
	buffer.Reset()
	reader, err := store.Get(ctx, name)
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }() // Nothing was written.
	size, err := buffer.ReadFrom(io.LimitReader(reader, maxSize+1))
	if err != nil {
		return fmt.Errorf("read %s: %w", store.Locate(name), err)
	}
	if size > maxSize {
		return fmt.Errorf("%s exceeds the limit of %d bytes", store.Locate(name), maxSize)
	}
	return nil
}

// CheckName returns an error unless name is valid for an object, or for [Store.Sub].
func CheckName(name string) error {
	if !fs.ValidPath(name) || strings.Contains("/"+name, "/.") {
		return fmt.Errorf("the object name %.200q has an element that is empty or begins with a dot", name)
	}
	return nil
}

// checkSameContents completes a Create that has found an object, which an earlier attempt may have stored.
func checkSameContents(ctx context.Context, store Store, name string, expected []byte) error {
	reader, err := store.Get(ctx, name)
	if err == nil {
		defer func() { _ = reader.Close() }() // Nothing was written.
		var contents []byte
		contents, err = io.ReadAll(io.LimitReader(reader, int64(len(expected))+1))
		if bytes.Equal(contents, expected) {
			return err
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return &fs.PathError{Op: "create", Path: store.Locate(name), Err: fs.ErrExist}
}
