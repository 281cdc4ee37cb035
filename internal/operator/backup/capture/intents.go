package capture

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// decideIntents sets the committed records of each group.
//
// A commit follows the acknowledgement of all its intents, and the removal of its record that of all finishes.
// So an instant with the record has each write, as an intent or as a record. In one without it, an intent that
// remains has not committed. A record in a released copy is as good as the owner's, because a commit is final.
func decideIntents(groups []*group) error {
	commits := map[string]*pb.PinnedCommit{}
	for _, g := range groups {
		for _, commit := range g.description.GetCommits() {
			commits[string(commit.GetTransactionId())] = commit
		}
	}
	for _, g := range groups {
		addIntent := func(_ *pb.PinnedIntent, record wire.Record, commit *pb.PinnedCommit) {
			record.ExpiresAt = wire.ResolveExpiry(record.ExpiresAt, commit.GetLogTimeMs())
			g.committed = append(g.committed, record)
		}
		err := errors.Join(
			visitCommitted(g.description.GetIntents(), commits, addIntent),
			visitCommitted(g.description.GetLoans(), commits, g.addLentRecord),
			visitCommitted(g.description.GetPendingRecords(), commits, g.addPendingRecord),
		)
		if err != nil {
			return fmt.Errorf("decode an intent of group %d: %w", g.id, err)
		}
		// Of the records of a lent key, the newest counts.
		slices.SortFunc(g.committed, func(a, b wire.Record) int {
			return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.Revision, a.Revision))
		})
		g.committed = slices.CompactFunc(g.committed, func(a, b wire.Record) bool { return bytes.Equal(a.Key, b.Key) })
	}
	return nil
}

type pinnedIntent interface {
	GetTransactionId() []byte
	GetRecord() []byte
}

// visitCommitted calls visit for those of intents that have one of commits.
func visitCommitted[Intent pinnedIntent](
	intents []Intent, commits map[string]*pb.PinnedCommit, visit func(Intent, wire.Record, *pb.PinnedCommit),
) error {
	for _, intent := range intents {
		commit := commits[string(intent.GetTransactionId())]
		if commit == nil {
			continue
		}
		var record wire.Record
		if _, err := record.Decode(intent.GetRecord()); err != nil {
			return err
		}
		visit(intent, record, commit)
	}
	return nil
}

func (g *group) addLentRecord(_ *pb.PinnedIntent, finished wire.Record, commit *pb.PinnedCommit) {
	effects := wire.DecodeEffects(commit.GetEffects())
	if record, found := effects.FindRecord(finished.Key); found && record.Revision > finished.Revision {
		g.committed = append(g.committed, record)
	}
}

func (g *group) addPendingRecord(pending *pb.PinnedPendingRecord, record wire.Record, commit *pb.PinnedCommit) {
	result := wire.Result{Status: wire.StatusOK, Value: wire.DecodeEffects(commit.GetEffects()).Result}
	record.Value = append(result.Append(slices.Clip(record.Value)), pending.GetValueEnd()...)
	g.pendingRecords = append(g.pendingRecords, record)
}

// encodePendingRecords returns those of s if the page that ends at cursor is its last.
func encodePendingRecords(s stream, cursor []byte) (page []byte) {
	if s.section != pb.Section_SECTION_IDEMPOTENCY || len(cursor) > 0 {
		return nil
	}
	for _, record := range s.owner.pendingRecords {
		if s.Contains(record.Key) {
			page = record.Append(page)
		}
	}
	return page
}

// appendCommitted adds the committed records of the page of s that ends at cursor to pages, as the newest one.
// Only the owner's count: the source of a handoff keeps an intent that the owner may have written and replaced.
func appendCommitted(pages [][]byte, s stream, cursor []byte) [][]byte {
	page, _ := encodeCommitted(s, cursor, math.MaxInt)
	if len(page) == 0 {
		return pages
	}
	return append(pages, page)
}

// encodeCommitted returns the committed records of s from its cursor to end. If it stops early at
// maxBytes, it also returns the key of the next one.
func encodeCommitted(s stream, end []byte, maxBytes int) (records, nextKey []byte) {
	if s.section != pb.Section_SECTION_DATA {
		return nil, nil
	}
	span := s.Intersect(keyspace.Span{Start: s.cursor, End: end})
	committed := s.owner.committed
	index, _ := slices.BinarySearchFunc(committed, span.Start, func(record wire.Record, key []byte) int {
		return bytes.Compare(record.Key, key)
	})
	for ; index < len(committed) && span.Contains(committed[index].Key); index++ {
		if len(records) >= maxBytes {
			return records, committed[index].Key
		}
		records = committed[index].Append(records)
	}
	return records, nil
}
