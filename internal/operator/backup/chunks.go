package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// chunkSize is the input that one goroutine parses at a time.
const chunkSize = 1 << 20

// lineChunk is whole lines of an input.
type lineChunk struct {
	text []byte
	// firstLine is the number of the first, from 1.
	firstLine int64
}

// lineError is an invalid line of an input.
type lineError struct {
	path       string
	lineNumber int64
	cause      error
}

func (e *lineError) Error() string { return fmt.Sprintf("%s:%d: %v", e.path, e.lineNumber, e.cause) }

var errLongLine = fmt.Errorf("the line exceeds %d bytes", maxLineSize)

// readChunks passes all of input to emit, which may keep each chunk. getBuffer returns memory for one.
func readChunks(input io.Reader, path string, getBuffer func() []byte, emit func(lineChunk) error) error {
	chunk := lineChunk{firstLine: 1}
	for {
		startSize := len(chunk.text)
		if startSize == 0 {
			chunk.text = getBuffer()[:0]
		}
		chunk.text = slices.Grow(chunk.text, chunkSize/2)
		size, err := io.ReadFull(input, chunk.text[startSize:min(cap(chunk.text), startSize+chunkSize)])
		chunk.text = chunk.text[:startSize+size]
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return emit(chunk)
		}
		if err != nil {
			return err
		}
		end := bytes.LastIndexByte(chunk.text[startSize:], '\n') + 1
		if end == 0 && len(chunk.text) > maxLineSize {
			return &lineError{path, chunk.firstLine, errLongLine}
		}
		if end == 0 {
			continue
		}
		full := lineChunk{chunk.text[:startSize+end], chunk.firstLine}
		chunk.text = append(getBuffer()[:0], chunk.text[startSize+end:]...)
		chunk.firstLine += int64(bytes.Count(full.text, []byte("\n")))
		if err := emit(full); err != nil {
			return err
		}
	}
}

// parseChunk calls visit for the record of each line that is not blank. The record is valid only during the call.
func (p *lineParser) parseChunk(chunk lineChunk, path string, visit func(lineNumber int64, record wire.Record)) error {
	lineNumber := chunk.firstLine - 1
	for line := range bytes.Lines(chunk.text) {
		lineNumber++
		if len(line) > maxLineSize {
			return &lineError{path, lineNumber, errLongLine}
		}
		line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark)))
		if len(line) == 0 {
			continue
		}
		record, err := p.parseLine(line)
		if err != nil {
			return &lineError{path, lineNumber, explainInvalidLine(line, err)}
		}
		visit(lineNumber, record)
	}
	return nil
}

func explainInvalidLine(line []byte, cause error) error {
	switch string(line[:min(len(line), 2)]) {
	case "\xff\xfe", "\xfe\xff":
		return errors.New("the file is in UTF-16; save it in UTF-8")
	case "\x1f\x8b", "\x28\xb5":
		return errors.New("the file is compressed; decompress it, for example into a pipe")
	}
	return fmt.Errorf(`%w; each line must be a JSON object such as {"key": "a", "value": "1"}`, cause)
}
