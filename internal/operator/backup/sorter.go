package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// Each of up to maxParserCount goroutines sorts defaultRunBytes of records at a time.
	maxParserCount  = 16
	defaultRunBytes = 32 << 20
	// Fewer than minReportedCount lines take too little time for a report.
	minReportedCount = 32 << 10
)

// inputSorter validates an input, and keeps its records as sorted runs. The last run of each parser stays in memory.
type inputSorter struct {
	path string
	// directory gets the temporary file of the other runs.
	directory string
	runBytes  int
	// reportProgress is called after each run.
	reportProgress func(Totals)
	// hash is the SHA-256 hash of the input, once it is sorted.
	hash string

	mutex    sync.Mutex
	runs     []sortedRun
	sample   keySample
	file     *os.File
	fileSize int64
	// err is the first failure, or that of the lowest invalid line.
	err error
}

func (s *inputSorter) close() {
	if s.file != nil {
		_ = s.file.Close() // It has no name.
	}
}

// sortInput reads input once.
func (s *inputSorter) sortInput(ctx context.Context, input io.Reader) error {
	parserCount := min(runtime.GOMAXPROCS(0), maxParserCount)
	chunks := make(chan lineChunk, parserCount)
	buffers := sync.Pool{New: func() any { return new(make([]byte, chunkSize)) }}
	var parsers sync.WaitGroup
	for range parserCount {
		parsers.Go(func() {
			var parser lineParser
			var builder runBuilder
			for chunk := range chunks {
				s.noteFailure(parser.parseChunk(chunk, s.path, builder.add))
				buffers.Put(&chunk.text)
				if len(builder.records) >= s.runBytes {
					s.noteFailure(s.addRun(&builder, true))
				}
			}
			s.noteFailure(s.addRun(&builder, false))
		})
	}
	unhashed := make(chan lineChunk, 1)
	go func() {
		defer close(chunks)
		hash := sha256.New()
		for chunk := range unhashed {
			hash.Write(chunk.text)
			chunks <- chunk
		}
		s.hash = hex.EncodeToString(hash.Sum(nil))
	}()
	getBuffer := func() []byte { return *buffers.Get().(*[]byte) }
	s.noteFailure(readChunks(input, s.path, getBuffer, func(chunk lineChunk) error {
		unhashed <- chunk
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return cmp.Or(s.err, context.Cause(ctx))
	}))
	close(unhashed)
	parsers.Wait()
	return s.err
}

func (s *inputSorter) noteFailure(err error) {
	if err == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added, isLine := errors.AsType[*lineError](err)
	current, hasLine := errors.AsType[*lineError](s.err)
	if s.err == nil || isLine && hasLine && added.lineNumber < current.lineNumber {
		s.err = err
	}
}

// addRun empties builder.
func (s *inputSorter) addRun(builder *runBuilder, usesFile bool) (err error) {
	if len(builder.entries) == 0 {
		return nil
	}
	size := int64(len(builder.records))
	s.mutex.Lock()
	var record wire.Record
	for _, entry := range builder.entries {
		_, _ = record.Decode(builder.records[entry.offset:]) // The builder has encoded it.
		s.sample.addRecord(&record)
	}
	if s.sample.KeyCount >= minReportedCount {
		s.reportProgress(s.sample.Totals)
	}
	s.mutex.Unlock()
	var run sortedRun
	if usesFile {
		run, err = s.writeRun(builder, size)
	} else {
		contents := bytes.NewBuffer(make([]byte, 0, size))
		run.blocks, err = builder.writeRun(contents)
		run.contents = bytes.NewReader(contents.Bytes())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runs = append(s.runs, run)
	return err
}

func (s *inputSorter) writeRun(builder *runBuilder, size int64) (run sortedRun, err error) {
	offset, err := s.allocateFileBytes(size)
	if err == nil {
		output := bufio.NewWriterSize(io.NewOffsetWriter(s.file, offset), chunkSize)
		run.contents = io.NewSectionReader(s.file, offset, size)
		run.blocks, err = builder.writeRun(output)
		err = cmp.Or(err, output.Flush())
	}
	if err != nil {
		return run, fmt.Errorf("sort the records in %s, the directory of the progress file: %w", s.directory, err)
	}
	return run, nil
}

func (s *inputSorter) allocateFileBytes(size int64) (offset int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file == nil {
		s.file, err = os.CreateTemp(s.directory, ".import-")
		if err != nil {
			return 0, err
		}
		err = os.Remove(s.file.Name()) // Its space returns however the process ends.
	}
	s.fileSize += size
	return s.fileSize - size, err
}

// recordBatch is encoded records with ascending keys.
type recordBatch struct {
	// span has no other key of the input. keys is the narrowest part of it with the records.
	span, keys keyspace.Span
	// byteCount is that of the key and the value of the first line of each key.
	byteCount int64
	records   []byte
	// repeatCount is the other lines with those keys.
	keyCount, repeatCount int64
}

// takePrefix removes the records up to the one that reaches maxKeyCount or maxBytes from b, and returns them.
func (b *recordBatch) takePrefix(maxKeyCount int64, maxBytes int) recordBatch {
	var last, next wire.Record
	prefix := recordBatch{span: b.span}
	size := 0
	for ; prefix.keyCount < maxKeyCount && size < min(maxBytes, len(b.records)); prefix.keyCount++ {
		recordSize, _ := last.Decode(b.records[size:]) // This process has encoded it.
		size += recordSize
	}
	prefix.records = b.records[:size]
	b.records = b.records[size:]
	b.keyCount -= prefix.keyCount
	if len(b.records) == 0 {
		prefix.repeatCount = b.repeatCount
		return prefix
	}
	_, _ = next.Decode(b.records)
	prefix.span.End = keyspace.Separate(last.Key, next.Key)
	b.span.Start = prefix.span.End
	return prefix
}

// batchSelection selects the lines of an input that are written.
type batchSelection struct {
	// Of the lines of one key after skippedLineCount, the first wins if keepsFirst is set, and otherwise the last.
	skippedLineCount int64
	keepsFirst       bool
	// A batch ends with the key that takes it to maxBytes.
	maxBytes int
}

// visitBatches divides span into batches, which emit may keep. It emits none without a record.
func (s *inputSorter) visitBatches(span keyspace.Span, selection batchSelection, emit func(recordBatch) error) error {
	batch := recordBatch{span: span}
	var lastKey []byte
	lastOffset := 0
	for record, err := range mergeRuns(s.runs, span) {
		if err != nil {
			return err
		}
		if int64(record.Revision) <= selection.skippedLineCount {
			continue
		}
		isRepeat := len(batch.records) > 0 && bytes.Equal(record.Key, lastKey)
		switch {
		case isRepeat && selection.keepsFirst:
			batch.repeatCount++
			continue
		case isRepeat:
			batch.repeatCount++
			batch.records = batch.records[:lastOffset]
		case len(batch.records) >= selection.maxBytes:
			batch.span.End = keyspace.Separate(lastKey, record.Key)
			batch.keys.End = keyspace.NextKey(lastKey)
			if err := emit(batch); err != nil {
				return err
			}
			batch = recordBatch{
				span: keyspace.Span{Start: batch.span.End, End: span.End}, records: make([]byte, 0, len(batch.records)*65/64),
			}
		}
		if batch.keyCount == 0 {
			batch.keys.Start = bytes.Clone(record.Key)
		}
		if !isRepeat {
			batch.byteCount += int64(len(record.Key) + len(record.Value))
			batch.keyCount++
		}
		lastKey = append(lastKey[:0], record.Key...)
		lastOffset = len(batch.records)
		batch.records = record.Append(batch.records)
	}
	if len(batch.records) == 0 {
		return nil
	}
	batch.keys.End = keyspace.NextKey(lastKey)
	return emit(batch)
}
