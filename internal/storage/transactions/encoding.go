package transactions

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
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
	// The following exist from cluster version 4. The intent of a loan ends with that loan's state.
	tagExclusiveIntent
	tagLoanIntent
	// tagSuperseded exists from cluster version 5. It has no ID: the superseded records of an intent follow it, and then
	// the entry of that intent.
	tagSuperseded
)

// These are added to the tag of an intent that ends with its BulkSize, and then with its ResolveTime. They exist from
// cluster version 3.
const tagBulk, tagResolveTime = 0x40, 0x20

// tagStamp is added to the tag of an intent that ends with its PrepareStamp and PrepareTime, and to that of a commit
// record that ends with its Stamp. It exists from cluster version 4.
const tagStamp = 0x80

// tagEffects is added to the tag of an intent that continues with its pending record, and to that of a commit record
// that continues with its Effects. It exists from cluster version 4.
const tagEffects = 0x10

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
		tag := quotas[w.class].watchTag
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
	if len(r.Effects) > 0 {
		tag |= tagEffects
	}
	buffer = r.ID.Append(append(buffer, tag))
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, r.Anchor), r.Participants)
	buffer = binary.AppendVarint(buffer, r.Time)
	if r.Stamp != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(r.Stamp))
	}
	if len(r.Effects) > 0 {
		buffer = wire.AppendBytes(buffer, r.Effects)
	}
	return buffer
}

func (i *Intent) append(buffer []byte) []byte {
	if len(i.superseded) > 0 {
		buffer = wire.AppendBytes(append(buffer, tagSuperseded), i.superseded)
	}
	tag := byte(tagReadIntent)
	switch {
	case i.IsLent():
		tag = tagLoanIntent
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
	if i.HasPendingRecord() {
		tag |= tagEffects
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
	if i.HasPendingRecord() {
		buffer = binary.LittleEndian.AppendUint64(wire.AppendBytes(buffer, i.Pending.IdempotencyKey), i.Pending.Fingerprint)
		buffer = binary.AppendVarint(buffer, i.Pending.FirstAttemptTime)
	}
	if i.IsLent() {
		buffer = binary.AppendUvarint(i.loan.id.Append(buffer), i.loan.finishedRevision)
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
	var superseded []byte
	if tag == tagSuperseded {
		superseded = reader.Bytes()
		tag = reader.Byte()
	}
	hasResolveTime := tag&tagResolveTime != 0
	hasStamp := tag&tagStamp != 0
	hasEffects := tag&tagEffects != 0
	tag &^= tagResolveTime | tagStamp | tagEffects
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
		if hasEffects {
			record.Effects = reader.Bytes()
		}
		isValid = len(record.Anchor) <= wire.MaxKeySize && record.Time > 0 && wire.ValidateEffects(record.Effects) == nil
		t.insertCommit(record)
	case tagWatch, tagReadRoleWatch, tagGuardWatch:
		key := reader.Bytes()
		isValid = len(key) <= wire.MaxKeySize
		t.insertWatch(watch{key: key, revision: id.Random, time: id.StartTime, class: decodeWatchClass(tag)})
	case tagReadIntent, tagReadRoleIntent, tagPutIntent, tagDeleteIntent, tagExclusiveIntent, tagLoanIntent,
		tagBulk | tagReadIntent, tagBulk | tagPutIntent, tagBulk | tagDeleteIntent:
		isBulk := tag&tagBulk != 0
		tag &^= tagBulk
		intent := Intent{ID: id, Key: reader.Bytes(), Anchor: reader.Bytes(), HasReadRole: tag == tagReadRoleIntent}
		intent.IsWrite = tag == tagPutIntent || tag == tagDeleteIntent || tag == tagLoanIntent
		intent.IsExclusive = tag == tagExclusiveIntent
		intent.superseded = superseded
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
		if hasEffects {
			intent.Pending = PendingRecord{
				IdempotencyKey:   reader.Bytes(),
				Fingerprint:      reader.Fixed64(),
				FirstAttemptTime: reader.Varint(),
			}
		}
		if tag == tagLoanIntent {
			intent.loan = &loan{id: reader.TransactionID(), finishedRevision: reader.Uvarint()}
		}
		isWithinLimits := max(len(intent.Key), len(intent.Anchor)) <= wire.MaxKeySize &&
			len(intent.Record.Value) <= wire.MaxValueSize && intent.BulkSize <= wire.MaxBulkSize
		blocker := t.locks[string(intent.Key)].getBlocker(intent.excludesReaders(), 0, version.MaxCluster)
		isValid = isWithinLimits && (blocker == nil || intent.IsLent() && blocker.IsLentTo(intent.Anchor))
		t.insertIntent(intent)
	}
	return isValid && id.StartTime > 0 && reader.Err() == nil
}
