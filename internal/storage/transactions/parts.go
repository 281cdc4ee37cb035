package transactions

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The commit records and intents of a span that [Table.CanMove] refuses travel in parts, between Release and Acquire.
// They are called its items here, in that order. No item of a released span changes, so every replica of the source
// gives each one the same index. A part is the index of its first item, and a table with consecutive items.

// CountItems returns the commit records and intents of span.
func (t *Table) CountItems(span keyspace.Span) int {
	return len(t.ListCommits(span)) + len(t.ListIntents(span))
}

// AppendPart appends about maxBytes of the items of span, at least one, from the one at index first on. next is the
// index of the first item that it has left out, or 0.
func (t *Table) AppendPart(buffer []byte, span keyspace.Span, first uint64, maxBytes int) (_ []byte, next uint64) {
	buffer = binary.AppendVarint(binary.AppendUvarint(buffer, first), 0)
	commits := t.ListCommits(span)
	intents := t.ListIntents(span)
	commitCount := uint64(len(commits))
	for index := first; index < commitCount+uint64(len(intents)); index++ {
		switch {
		case index > first && len(buffer) >= maxBytes:
			return buffer, index
		case index < commitCount:
			buffer = commits[index].append(buffer)
		default:
			buffer = intents[index-commitCount].append(buffer)
		}
	}
	return buffer, 0
}

// MergePart adds the items of a part to span, or none after an error. The first part replaces what span had.
func (t *Table) MergePart(part []byte, span keyspace.Span) error {
	reader := wire.NewReader(part)
	first := reader.Uvarint()
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode the index of a part of the transactions: %w", err)
	}
	source, err := Decode(reader.Rest())
	if err != nil {
		return err
	}
	if first == 0 {
		t.DeleteSpan(span)
	}
	t.insertItems(source, span)
	return nil
}

func (t *Table) insertItems(source *Table, span keyspace.Span) {
	for _, intent := range source.ListIntents(span) {
		t.insertIntent(*intent)
	}
	for _, record := range source.ListCommits(span) {
		t.insertCommit(*record)
	}
}
