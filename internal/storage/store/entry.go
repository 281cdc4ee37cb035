package store

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A log entry is a version byte, a kind byte and a body. An entry without bytes only advances time.
const entryVersion = 1

type entryKind byte

const (
	kindOperations    entryKind = iota + 1 // A sequence of batches.
	kindOwnership                          // An encoded ownership command.
	kindRaiseRevision                      // A varint.
)

const batchSizeFieldSize = 4

func appendEntryHeader(buffer []byte, kind entryKind) []byte {
	return append(buffer, entryVersion, byte(kind))
}

func decodeEntryHeader(entry []byte) (kind entryKind, body []byte, err error) {
	if body, err = checkVersion(entry, "log entry", entryVersion); err != nil {
		return 0, nil, err
	}
	if len(body) == 0 {
		return 0, nil, fmt.Errorf("log entry has no kind: %w", wire.ErrMalformed)
	}
	return entryKind(body[0]), body[1:], nil
}

// EntryBuilder encodes a log entry of client operations. An entry is a sequence of batches, each
// from one request. The zero value is an empty builder.
type EntryBuilder struct {
	buffer     []byte
	batchStart int // Offset of the open batch's first operation.
}

// Reset starts a new entry in buffer's memory. buffer may be nil.
func (b *EntryBuilder) Reset(buffer []byte) { b.buffer = buffer[:0] }

// BeginBatch starts the next batch. Batches count from 0 within an entry.
func (b *EntryBuilder) BeginBatch(session wire.SessionID, watermark uint64) {
	if len(b.buffer) == 0 {
		b.buffer = appendEntryHeader(b.buffer, kindOperations)
	}
	b.buffer = binary.AppendUvarint(session.Append(b.buffer), watermark)
	b.buffer = binary.LittleEndian.AppendUint32(b.buffer, 0)
	b.batchStart = len(b.buffer)
}

// AppendOperations adds encoded, validated operations to the open batch. A chain must be added
// whole to one batch. A scan must not be added.
func (b *EntryBuilder) AppendOperations(encoded []byte) {
	b.buffer = append(b.buffer, encoded...)
	binary.LittleEndian.PutUint32(b.buffer[b.batchStart-batchSizeFieldSize:], uint32(len(b.buffer)-b.batchStart))
}

// Bytes returns the entry. It aliases the builder's buffer.
func (b *EntryBuilder) Bytes() []byte { return b.buffer }

// Len returns the entry's size in bytes.
func (b *EntryBuilder) Len() int { return len(b.buffer) }

// batch is the operations of one request within a log entry.
type batch struct {
	session    wire.SessionID
	watermark  uint64
	operations []byte
}

// decodeBatch returns the first batch of body and the bytes after it.
func decodeBatch(body []byte) (first batch, rest []byte, err error) {
	reader := wire.NewReader(body)
	first.session, first.watermark = reader.SessionID(), reader.Uvarint()
	rest = reader.Rest()
	if len(rest) < batchSizeFieldSize {
		return batch{}, nil, fmt.Errorf("batch header is truncated: %w", wire.ErrMalformed)
	}
	size, rest := binary.LittleEndian.Uint32(rest), rest[batchSizeFieldSize:]
	if uint64(size) > uint64(len(rest)) {
		return batch{}, nil, fmt.Errorf("batch declares %d bytes, %d remain: %w", size, len(rest), wire.ErrMalformed)
	}
	first.operations = rest[:size]
	return first, rest[size:], nil
}

// MaxRaisedRevision leaves the revision counter room never to wrap.
const MaxRaisedRevision = 1 << 62

// EncodeRaiseRevision returns a log entry after which every new revision exceeds revision, which
// must not exceed [MaxRaisedRevision].
func EncodeRaiseRevision(revision uint64) []byte {
	return binary.AppendUvarint(appendEntryHeader(nil, kindRaiseRevision), revision)
}
