package store

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A log entry is a version byte, a kind byte and a body. An entry without bytes only advances time. An
// entry applies under the rules of its version, so an old log replays to the state that it first gave.
type entryKind byte

// The kinds are part of the log format.
const (
	kindOperations         entryKind = 1  // A sequence of batches.
	kindOwnership          entryKind = 2  // An encoded ownership command.
	kindRaiseRevision      entryKind = 3  // See [EncodeRestoreBounds].
	kindSettings           entryKind = 4  // Encoded [Settings].
	kindMarker             entryKind = 5  // An encoded [Marker].
	kindScrub              entryKind = 6  // See [EncodeScrubRound].
	kindRestoreIdempotency entryKind = 7  // Idempotency records of a backup.
	kindFencedIdempotency  entryKind = 8  // See [EncodeFencedIdempotency].
	kindSeal               entryKind = 9  // See [EncodeSeal].
	kindInstall            entryKind = 10 // See [EncodeInstall].
	kindStampFloor         entryKind = 11 // See [EntryBuilder.ReserveStampFloor].
	kindTableLoad          entryKind = 12 // See [EncodeTableLoad].
)

const batchSizeFieldSize = 4

func appendEntryHeader(buffer []byte, kind entryKind) []byte {
	return append(buffer, formatVersion, byte(kind))
}

func decodeEntryHeader(entry []byte) (version byte, kind entryKind, body []byte, err error) {
	version, body, err = splitVersion(entry, "log entry", formatVersion)
	if err != nil {
		return 0, 0, nil, err
	}
	if len(body) == 0 {
		return 0, 0, nil, fmt.Errorf("log entry has no kind: %w", wire.ErrMalformed)
	}
	return version, entryKind(body[0]), body[1:], nil
}

// EntryBuilder encodes a log entry of client operations. An entry is a sequence of batches, each
// from one request. The zero value is an empty builder.
type EntryBuilder struct {
	buffer      []byte
	headerStart int // Offset after the stamp floor, or 0 without one.
	batchStart  int // Offset of the open batch's first operation.
}

// Reset starts a new entry in buffer's memory. buffer may be nil.
func (b *EntryBuilder) Reset(buffer []byte) { *b = EntryBuilder{buffer: buffer[:0]} }

// BeginBatch starts the next batch. Batches count from 0 within an entry.
func (b *EntryBuilder) BeginBatch(session wire.SessionID, watermark uint64) {
	b.BeginFetchedBatch(session, watermark, 0)
}

// BeginFetchedBatch is BeginBatch for operations whose records the caller has fetched from the source of
// the handoff at generation. Those that the source has must be imported earlier in the log. In a span
// that imports at generation, a record that is missing then counts as absent, and needs no tombstone.
func (b *EntryBuilder) BeginFetchedBatch(session wire.SessionID, watermark uint64, generation keyspace.Generation) {
	if len(b.buffer) == b.headerStart {
		b.buffer = appendEntryHeader(b.buffer, kindOperations)
	}
	b.buffer = binary.AppendUvarint(session.Append(b.buffer), watermark)
	b.buffer = binary.AppendUvarint(b.buffer, uint64(generation))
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
	session   wire.SessionID
	watermark uint64
	// fetchedGeneration is the argument of [EntryBuilder.BeginFetchedBatch], or 0.
	fetchedGeneration keyspace.Generation
	operations        []byte
}

// decodeBatch returns the first batch of body and the bytes after it.
func decodeBatch(body []byte, version byte) (first batch, rest []byte, err error) {
	reader := wire.NewReader(body)
	first.session = reader.SessionID()
	first.watermark = reader.Uvarint()
	if version > 1 {
		first.fetchedGeneration = keyspace.Generation(reader.Uvarint())
	}
	rest = reader.Rest()
	if len(rest) < batchSizeFieldSize {
		return batch{}, nil, fmt.Errorf("batch header is truncated: %w", wire.ErrMalformed)
	}
	size := binary.LittleEndian.Uint32(rest)
	rest = rest[batchSizeFieldSize:]
	if uint64(size) > uint64(len(rest)) {
		return batch{}, nil, fmt.Errorf("batch declares %d bytes, %d remain: %w", size, len(rest), wire.ErrMalformed)
	}
	first.operations = rest[:size]
	return first, rest[size:], nil
}

// MaxRaisedRevision keeps the revision counter from reaching the bit of [wire.PackRevision].
const MaxRaisedRevision = 1 << 62

// EncodeRaiseRevision returns a log entry after which every new revision exceeds revision, which
// must not exceed [MaxRaisedRevision].
func EncodeRaiseRevision(revision uint64) []byte {
	return binary.AppendUvarint(appendEntryHeader(nil, kindRaiseRevision), revision)
}

// EncodeRestoreBounds is [EncodeRaiseRevision], and also notes that the idempotency records of all earlier writes
// had only retention, unless that is 0 or a run of a restore after epoch has written. It fences the runs before epoch,
// and needs cluster version 3.
func EncodeRestoreBounds(revision uint64, retention time.Duration, epoch uint64) []byte {
	return binary.AppendUvarint(binary.AppendVarint(EncodeRaiseRevision(revision), int64(retention)), epoch)
}

// EncodeExclusiveRestoreBounds is [EncodeRestoreBounds], and also makes the group refuse all writes but those of the
// restore until a later epoch. It needs cluster version 5.
func EncodeExclusiveRestoreBounds(revision uint64, retention time.Duration, epoch uint64) []byte {
	return append(EncodeRestoreBounds(revision, retention, epoch), 1)
}

// EncodeRestoredHorizon is [EncodeRestoreBounds] or [EncodeExclusiveRestoreBounds], and also notes that the source may
// have forgotten the records with a first attempt up to forgottenTime. It needs cluster version 5.
func EncodeRestoredHorizon(
	revision uint64, retention time.Duration, epoch uint64, isExclusive bool, forgottenTime int64,
) []byte {
	entry := append(EncodeRestoreBounds(revision, retention, epoch), 0)
	if isExclusive {
		entry = EncodeExclusiveRestoreBounds(revision, retention, epoch)
	}
	return binary.AppendVarint(entry, forgottenTime)
}
