package transactions

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// An encoded table is its floor, and then entries that each begin with one of these bytes and an ID.
const (
	tagAbort = iota + 1
	tagCommit
	tagReadIntent
	tagPutIntent
	tagDeleteIntent
	// The following exist from cluster version 3. A watch has its time and its revision in place of an ID.
	tagReadRoleIntent
	tagWatch
	tagReadRoleWatch
	tagGuardWatch
	// tagExclusiveIntent exists from cluster version 4.
	tagExclusiveIntent
)

// These are added to the tag of an intent that ends with its BulkSize, and then with its ResolveTime. They exist from
// cluster version 3.
const tagBulk, tagResolveTime = 0x40, 0x20

// tagStamp is added to the tag of an intent that ends with its PrepareStamp and PrepareTime, and to that of a commit
// record that ends with its Stamp. It exists from cluster version 4.
const tagStamp = 0x80

// AppendSpan appends a table with the intents, commit records and watches of span, and all refused IDs. Equal
// tables have equal encodings. The enclosing format carries the version.
func (t *Table) AppendSpan(buffer []byte, span keyspace.Span) []byte {
	return t.appendTable(buffer, span, t.ListCommits(span), t.ListIntents(span))
}

// AppendWithoutItems is [Table.AppendSpan] without what [Table.AppendPart] encodes.
func (t *Table) AppendWithoutItems(buffer []byte, span keyspace.Span) []byte {
	return t.appendTable(buffer, span, nil, nil)
}

func (t *Table) appendTable(buffer []byte, span keyspace.Span, commits []*CommitRecord, intents []*Intent) []byte {
	buffer = binary.AppendVarint(buffer, t.floor)
	t.aborts.Scan(func(id wire.TransactionID) bool {
		buffer = id.Append(append(buffer, tagAbort))
		return true
	})
	for _, record := range commits {
		buffer = record.append(buffer)
	}
	for _, intent := range intents {
		buffer = intent.append(buffer)
	}
	for _, w := range t.listWatches(span) {
		tag := byte(tagWatch)
		if w.hasReadRole {
			tag = tagReadRoleWatch
		} else if w.isGuard {
			tag = tagGuardWatch
		}
		timeAndRevision := wire.TransactionID{StartTime: w.time, Random: w.revision}
		buffer = wire.AppendBytes(timeAndRevision.Append(append(buffer, tag)), w.key)
	}
	return buffer
}

func (r *CommitRecord) append(buffer []byte) []byte {
	tag := byte(tagCommit)
	if r.Stamp != 0 {
		tag |= tagStamp
	}
	buffer = r.ID.Append(append(buffer, tag))
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, r.Anchor), r.Participants)
	buffer = binary.AppendVarint(buffer, r.Time)
	if r.Stamp != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(r.Stamp))
	}
	return buffer
}

func (i *Intent) append(buffer []byte) []byte {
	tag := byte(tagReadIntent)
	switch {
	case i.IsWrite && i.Record.Present:
		tag = tagPutIntent
	case i.IsWrite:
		tag = tagDeleteIntent
	case i.IsExclusive:
		tag = tagExclusiveIntent
	case i.HasReadRole:
		tag = tagReadRoleIntent
	}
	if i.BulkSize > 0 {
		tag |= tagBulk
	}
	if i.ResolveTime > 0 {
		tag |= tagResolveTime
	}
	if i.PrepareStamp != 0 {
		tag |= tagStamp
	}
	buffer = i.ID.Append(append(buffer, tag))
	buffer = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(buffer, i.Key), i.Anchor), i.Record.Value)
	buffer = binary.AppendUvarint(buffer, wire.PackRevision(i.Record.Revision, i.Record.Type))
	buffer = binary.AppendVarint(buffer, i.Record.ExpiresAt)
	if i.BulkSize > 0 {
		buffer = binary.AppendUvarint(buffer, uint64(i.BulkSize))
	}
	if i.ResolveTime > 0 {
		buffer = binary.AppendVarint(buffer, i.ResolveTime)
	}
	if i.PrepareStamp != 0 {
		buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(i.PrepareStamp)), i.PrepareTime)
	}
	return buffer
}

// Decode returns the table that [Table.AppendSpan] encoded. It does not alias encoded.
func Decode(encoded []byte) (*Table, error) {
	table := NewTable()
	reader := wire.NewReader(encoded)
	table.floor = reader.Varint()
	for len(reader.Rest()) > 0 {
		offset := reader.Offset()
		if !table.decodeEntry(&reader) {
			return nil, fmt.Errorf("transaction state at offset %d: %w", offset, wire.ErrMalformed)
		}
	}
	return table, reader.Err()
}

func (t *Table) decodeEntry(reader *wire.Reader) (isValid bool) {
	tag := reader.Byte()
	hasResolveTime := tag&tagResolveTime != 0
	hasStamp := tag&tagStamp != 0
	tag &^= tagResolveTime | tagStamp
	id := reader.TransactionID()
	switch tag {
	case tagAbort:
		t.aborts.Set(id)
		isValid = true
	case tagCommit:
		record := CommitRecord{ID: id, Anchor: reader.Bytes(), Participants: reader.Bytes(), Time: reader.Varint()}
		if hasStamp {
			record.Stamp = wire.Stamp(reader.Uvarint())
		}
		isValid = len(record.Anchor) <= wire.MaxKeySize && record.Time > 0
		t.insertCommit(record)
	case tagWatch, tagReadRoleWatch, tagGuardWatch:
		key := reader.Bytes()
		isValid = len(key) <= wire.MaxKeySize
		t.insertWatch(watch{
			key: key, revision: id.Random, time: id.StartTime,
			hasReadRole: tag == tagReadRoleWatch, isGuard: tag == tagGuardWatch,
		})
	case tagReadIntent, tagReadRoleIntent, tagPutIntent, tagDeleteIntent, tagExclusiveIntent,
		tagBulk | tagReadIntent, tagBulk | tagPutIntent, tagBulk | tagDeleteIntent:
		isBulk := tag&tagBulk != 0
		tag &^= tagBulk
		intent := Intent{ID: id, Key: reader.Bytes(), Anchor: reader.Bytes(), HasReadRole: tag == tagReadRoleIntent}
		intent.IsWrite = tag == tagPutIntent || tag == tagDeleteIntent
		intent.IsExclusive = tag == tagExclusiveIntent
		intent.Record.Present = tag == tagPutIntent
		intent.Record.Value = reader.Bytes()
		intent.Record.Revision, intent.Record.Type = wire.UnpackRevision(reader.Uvarint())
		intent.Record.ExpiresAt = reader.Varint()
		if isBulk {
			intent.BulkSize = int(reader.Uint32())
		}
		if hasResolveTime {
			intent.ResolveTime = reader.Varint()
		}
		if hasStamp {
			intent.PrepareStamp = wire.Stamp(reader.Uvarint())
			intent.PrepareTime = reader.Varint()
		}
		isWithinLimits := max(len(intent.Key), len(intent.Anchor)) <= wire.MaxKeySize &&
			len(intent.Record.Value) <= wire.MaxValueSize && intent.BulkSize <= wire.MaxBulkSize
		isValid = isWithinLimits && t.FindBlocker(intent.Key, intent.IsWrite || intent.IsExclusive, 0) == nil
		t.insertIntent(intent)
	}
	return isValid && id.StartTime > 0 && reader.Err() == nil
}
