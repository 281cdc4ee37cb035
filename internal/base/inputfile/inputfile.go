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
	contents, readError := io.ReadAll(io.LimitReader(file, maxSize+1))
	if err := errors.Join(readError, file.Close()); err != nil {
		return nil, err
	}
	if int64(len(contents)) > maxSize {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxSize)
	}
	return bytes.TrimPrefix(contents, []byte("\ufeff")), nil
}
