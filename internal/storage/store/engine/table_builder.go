package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// maxBuiltTableCount bounds the files of one namespace, each of which needs a connection and a sync on every replica.
const maxBuiltTableCount = 3

// TableBuilder encodes records as table files in memory, for [Engine.OpenTables] of any replica. It is not safe for
// concurrent use.
type TableBuilder struct {
	// writers and files are by the index in [layout.RecordNamespaces].
	writers []*tableWriter
	files   [][]*memoryFile
	value   []byte
	size    int
	// Buffer, if it is set before the first record and is large enough, becomes the memory of the first file.
	Buffer []byte
}

// NewTableBuilder returns an empty builder for about expectedBytes. It pauses so that it takes the share of the time,
// from 0 to 1, that getShare returns.
func (e *Engine) NewTableBuilder(expectedBytes int, getShare func() float64) *TableBuilder {
	b := &TableBuilder{files: make([][]*memoryFile, len(layout.RecordNamespaces))}
	pacer := e.newPacer(getShare)
	for index := range layout.RecordNamespaces {
		writer := &tableWriter{
			engine: e, maxSize: maxTableSize, maxCount: maxBuiltTableCount, remainingLifetimeCuts: maxMergeLifetimeCuts,
			pacer: pacer,
		}
		writer.createFile = func(string) (vfs.File, error) {
			file := &memoryFile{}
			if index == 0 && len(b.files[index]) == 0 { // It mostly has all records.
				file.contents = b.Buffer[:0]
				if cap(b.Buffer) < expectedBytes {
					file.contents = make([]byte, 0, expectedBytes+expectedBytes/32) // The next file may be slightly larger.
				}
			}
			b.files[index] = append(b.files[index], file)
			return file, nil
		}
		b.writers = append(b.writers, writer)
	}
	return b
}

// Add appends the present record of a storage key, which exceeds the earlier keys of its namespace.
func (b *TableBuilder) Add(key []byte, record *Record) {
	b.value = appendRecordValue(b.value[:0], record)
	b.size += len(key) + len(b.value)
	b.writers[slices.Index(layout.RecordNamespaces, layout.FindNamespace(key))].setExpiring(key, b.value, record.ExpiresAt)
}

// Size returns the bytes of the keys and records so far.
func (b *TableBuilder) Size() int { return b.size }

// Finish returns the contents of the files in key order, or the first error of Add.
func (b *TableBuilder) Finish() (files [][]byte, err error) {
	for index, writer := range b.writers {
		err = errors.Join(err, writer.finish())
		for _, file := range b.files[index] {
			files = append(files, file.contents)
		}
	}
	return files, err
}

// memoryFile has the methods of a file that a [tableFile] uses.
type memoryFile struct {
	vfs.File
	contents []byte
}

func (f *memoryFile) Write(data []byte) (int, error) {
	f.contents = append(f.contents, data...)
	return len(data), nil
}

func (*memoryFile) SyncTo(int64) (isFullSync bool, err error) { return true, nil }
func (*memoryFile) Sync() error                               { return nil }
func (*memoryFile) Close() error                              { return nil }

// DivideSpan returns ascending storage keys inside span that divide its tables into equal parts of up to about
// maxPartBytes. It blocks on the disk.
func (e *Engine) DivideSpan(span keyspace.Span, maxPartBytes int64) (cuts [][]byte, err error) {
	const samplesPerPart = 32
	if err := e.BeginUse(); err != nil {
		return nil, err
	}
	defer e.EndUse()
	version := e.database.AcquireWithPending()
	defer version.Release()
	var samples []keySample
	var totalSize, sizeBefore uint64
	sampleSize := maxPartBytes / samplesPerPart / int64(max(len(version.Runs()), 1))
	err = version.SampleKeys(span, sampleSize, func(key []byte, size int64) {
		totalSize += uint64(size)
		last := len(samples) - 1
		if last >= 0 && samples[last].size < uint64(sampleSize) && bytes.Compare(samples[last].key, key) < 0 {
			samples[last].size += uint64(size)
		} else {
			samples = append(samples, keySample{bytes.Clone(key), uint64(size)})
		}
	})
	slices.SortFunc(samples, func(a, b keySample) int { return bytes.Compare(a.key, b.key) })
	partSize := totalSize/(totalSize/uint64(maxPartBytes)+1) + 1
	previous := span.Start
	for _, sample := range samples {
		if sizeBefore >= uint64(len(cuts)+1)*partSize && bytes.Compare(sample.key, previous) > 0 {
			cuts = append(cuts, sample.key)
			previous = sample.key
		}
		sizeBefore += sample.size
	}
	return cuts, e.checkCorruption(classifyError(err))
}
