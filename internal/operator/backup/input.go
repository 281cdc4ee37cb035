package backup

import (
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
)

const inputChunkSize = 1 << 20

var errInputChanged = errors.New("the file has changed since its validation")

// verifiedInput reads a file twice. The second pass returns only bytes that equal those of the first.
type verifiedInput struct {
	file io.ReadSeeker
	// chunkHashes is those of the first pass. Only the last chunk is short, and it may be empty.
	chunkHashes  []uint64
	isSecondPass bool
	chunkIndex   int
	isAtEnd      bool
	// unread is the end of the current chunk, which is in buffer.
	unread, buffer []byte
}

func newVerifiedInput(file io.ReadSeeker) *verifiedInput {
	return &verifiedInput{file: file, buffer: make([]byte, inputChunkSize)}
}

// startSecondPass requires that the first has reached the end.
func (v *verifiedInput) startSecondPass() error {
	*v = verifiedInput{file: v.file, chunkHashes: v.chunkHashes, isSecondPass: true, buffer: v.buffer}
	_, err := v.file.Seek(0, io.SeekStart)
	return err
}

func (v *verifiedInput) Read(output []byte) (int, error) {
	for len(v.unread) == 0 {
		if v.isAtEnd {
			return 0, io.EOF
		}
		if err := v.readChunk(); err != nil {
			return 0, err
		}
	}
	size := copy(output, v.unread)
	v.unread = v.unread[size:]
	return size, nil
}

func (v *verifiedInput) readChunk() error {
	size, err := io.ReadFull(v.file, v.buffer)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	hash := xxhash.Sum64(v.buffer[:size])
	if !v.isSecondPass {
		v.chunkHashes = append(v.chunkHashes, hash)
	} else if hash != v.chunkHashes[v.chunkIndex] {
		return errInputChanged
	}
	v.chunkIndex++
	v.unread = v.buffer[:size]
	v.isAtEnd = size < len(v.buffer)
	return nil
}
