package blockio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// appendSize is that of one direct write. A sync of the log waits for about a millisecond behind it.
const appendSize = 512 << 10

var writeTransfers = newTransferPool(appendSize)

// Appender writes the start of a new file past the page cache, each extent while its caller fills the next one. After
// any failure of a direct write, an ordinary one decides the result. It is not safe for concurrent use.
type Appender struct {
	file   vfs.File
	direct *directFile
	// filling has the filledSize bytes from offset on, and writing the extent before those.
	filling, writing *transfer
	filledSize       int
	offset           int64
	err              error
}

// NewAppender returns nil unless the system permits direct writes of file, which is empty.
func NewAppender(file vfs.File) *Appender {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	direct := openDirectWriter(file.Fd())
	if direct == nil {
		return nil
	}
	return &Appender{
		file: file, direct: direct, filling: writeTransfers.Get().(*transfer), writing: writeTransfers.Get().(*transfer),
	}
}

// Write implements [io.Writer]. It may report the error of an earlier call.
func (a *Appender) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0 && a.err == nil; {
		count := copy(a.filling.buffer[a.filledSize:appendSize], rest)
		rest = rest[count:]
		a.filledSize += count
		if a.filledSize == appendSize {
			a.startWrite()
		}
	}
	return len(data), a.err
}

func (a *Appender) startWrite() {
	a.finishWrite()
	a.filling, a.writing = a.writing, a.filling
	buffer := a.writing.buffer[:appendSize]
	offset := a.offset
	a.writing.start(func() int { return a.direct.writeAt(buffer, offset) })
	a.offset += appendSize
	a.filledSize = 0
}

func (a *Appender) finishWrite() {
	if a.writing.isRunning && a.writing.wait() != appendSize {
		_, err := a.file.WriteAt(a.writing.buffer[:appendSize], a.offset-appendSize)
		a.err = errors.Join(a.err, err)
	}
}

// Close writes the remaining bytes through the page cache, and frees a. It neither syncs the file, nor moves the offset
// of its Write.
func (a *Appender) Close() error {
	a.finishWrite()
	if a.err == nil {
		_, a.err = a.file.WriteAt(a.filling.buffer[:a.filledSize], a.offset)
	}
	a.direct.close()
	writeTransfers.Put(a.filling)
	writeTransfers.Put(a.writing)
	return a.err
}
