// Package backuppart reads and writes the data files of a backup, for nodes and for commands.
//
// A part is a stream in the S2 format, whose contents are encoded [wire.Record] values of one section. Its name is
// its SHA-256 hash, so a repeated or late write replaces no part with other contents.
package backuppart

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// TargetSize is the records with which a part ends, at the end of a page.
	TargetSize = 16 << 20
	// MaxSize bounds the records of a part, and its file.
	MaxSize = 32 << 20
	// LockName is the object that a running backup keeps beside its parts.
	LockName = "backup.lock"
	// blockSize is the records that are compressed together.
	blockSize = 256 << 10
)

// GetName returns the name of the part with hash.
func GetName(hash []byte) string { return hex.EncodeToString(hash) + ".part" }

// Builder makes one part. The zero value is empty.
type Builder struct {
	part     pb.BackupPart
	contents bytes.Buffer
	// encoder writes to contents. It is nil before the first records.
	encoder *s2.Writer
	// recordsSize is that of the encoded records.
	recordsSize int
}

// Reset empties b, and keeps its memory.
func (b *Builder) Reset() {
	b.part.Reset()
	b.recordsSize = 0
	b.contents.Reset()
}

// Grow reserves memory for records of size bytes, even if they are incompressible.
func (b *Builder) Grow(size int) { b.contents.Grow(size + size/64 + blockSize) }

// GetRecordsSize returns the bytes that b has received.
func (b *Builder) GetRecordsSize() int { return b.recordsSize }

// Add appends encoded records.
func (b *Builder) Add(records []byte) error {
	if len(records) == 0 {
		return nil
	}
	var record wire.Record
	for rest := records; len(rest) > 0; b.part.RecordCount++ {
		size, err := record.Decode(rest)
		if err != nil {
			return err
		}
		if b.part.RecordCount == 0 {
			b.part.FirstKey = bytes.Clone(record.Key)
		}
		b.part.ByteCount += uint64(len(record.Key) + len(record.Value))
		rest = rest[size:]
	}
	b.part.LastKey = append(b.part.LastKey[:0], record.Key...)
	if b.encoder == nil {
		b.encoder = s2.NewWriter(nil, s2.WriterConcurrency(1), s2.WriterBlockSize(blockSize), s2.WriterFlushOnWrite())
	}
	if b.recordsSize == 0 {
		b.encoder.Reset(&b.contents)
	}
	b.recordsSize += len(records)
	_, err := b.encoder.Write(records)
	return err
}

// Write stores the part, and returns its description.
func (b *Builder) Write(ctx context.Context, store objectstore.Store, section pb.Section) (*pb.BackupPart, error) {
	hash := sha256.Sum256(b.contents.Bytes())
	part := &pb.BackupPart{
		Section: section, Sha256: hash[:], Size: uint64(b.contents.Len()), RecordCount: b.part.RecordCount,
		ByteCount: b.part.ByteCount, FirstKey: b.part.FirstKey, LastKey: b.part.LastKey,
	}
	return part, store.Put(ctx, GetName(hash[:]), bytes.NewReader(b.contents.Bytes()), int64(b.contents.Len()))
}

// Verify reads the part with hash, and compares it with that.
func Verify(ctx context.Context, store objectstore.Store, hash []byte) error {
	return readVerified(ctx, store, hash, func(io.Reader) error { return nil })
}

// Read returns the records of the part with hash, after verifying it.
func Read(ctx context.Context, store objectstore.Store, hash []byte) ([]byte, error) {
	var records bytes.Buffer
	err := readDecompressed(ctx, store, hash, func(contents io.Reader) error {
		_, err := records.ReadFrom(contents)
		return err
	})
	return records.Bytes(), err
}

// Visit calls visit for each record of the part with hash, in little memory. The record is valid only during the call.
// Only the result tells whether the records were those of the part.
func Visit(ctx context.Context, store objectstore.Store, hash []byte, visit func(*wire.Record) error) error {
	return readDecompressed(ctx, store, hash, func(contents io.Reader) error {
		var record wire.Record
		scanner := bufio.NewScanner(contents)
		scanner.Buffer(make([]byte, blockSize), MaxSize)
		scanner.Split(func(data []byte, isAtEnd bool) (size int, token []byte, err error) {
			size, err = record.Decode(data)
			if len(data) == 0 || err != nil && !isAtEnd {
				return 0, nil, nil
			}
			return size, data[:size], err
		})
		for scanner.Scan() {
			if err := visit(&record); err != nil {
				return err
			}
		}
		return scanner.Err()
	})
}

func readDecompressed(ctx context.Context, store objectstore.Store, hash []byte, read func(io.Reader) error) error {
	return readVerified(ctx, store, hash, func(compressed io.Reader) error {
		decoder := s2.NewReader(compressed, s2.ReaderMaxBlockSize(blockSize))
		contents := &io.LimitedReader{R: decoder, N: MaxSize + 1}
		err := read(contents)
		if contents.N == 0 {
			return fmt.Errorf("its records exceed the limit of %d bytes", MaxSize)
		}
		return err
	})
}

// readVerified passes the part with expectedHash to read, and then compares all of it with that.
func readVerified(ctx context.Context, store objectstore.Store, expectedHash []byte, read func(io.Reader) error) error {
	name := GetName(expectedHash)
	file, err := store.Get(ctx, name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // Nothing was written.
	hash := sha256.New()
	limited := &io.LimitedReader{R: file, N: MaxSize + 1}
	contents := bufio.NewReaderSize(io.TeeReader(limited, hash), blockSize)
	readErr := read(contents)
	_, err = contents.Discard(MaxSize + 1)
	switch {
	case limited.N == 0:
		return fmt.Errorf("%s is damaged: it exceeds the limit of %d bytes", store.Locate(name), MaxSize)
	case !errors.Is(err, io.EOF):
		return fmt.Errorf("read %s: %w", store.Locate(name), err)
	case !bytes.Equal(hash.Sum(nil), expectedHash):
		return fmt.Errorf("%s is damaged: its checksum does not match the manifest", store.Locate(name))
	case readErr != nil:
		return fmt.Errorf("%s cannot be read: %w", store.Locate(name), readErr)
	}
	return nil
}
