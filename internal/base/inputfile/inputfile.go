// Package inputfile reads the files that users supply, within a size limit.
package inputfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
)

// Read returns the contents of the file at path, without a byte-order mark. It reads at most
// maxSize+1 bytes, so an endless file such as /dev/zero is refused at once.
func Read(path string, maxSize int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	contents, err := ReadFrom(file, path, maxSize)
	return contents, errors.Join(err, file.Close())
}

// ReadFrom is like [Read] for an open input, which errors call name.
func ReadFrom(input io.Reader, name string, maxSize int64) ([]byte, error) {
	contents, err := io.ReadAll(io.LimitReader(input, maxSize+1))
	if err != nil {
		return nil, err
	}
	if int64(len(contents)) > maxSize {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", name, maxSize)
	}
	return bytes.TrimPrefix(contents, []byte("\ufeff")), nil
}
