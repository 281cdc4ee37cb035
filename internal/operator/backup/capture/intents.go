package capture

import (
	"bytes"
	"fmt"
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
	commitTimes := map[string]int64{}
	for _, g := range groups {
		for _, commit := range g.description.GetCommits() {
			commitTimes[string(commit.GetTransactionId())] = commit.GetLogTimeMs()
		}
	}
	for _, g := range groups {
		for _, intent := range g.description.GetIntents() {
			commitTime, isCommitted := commitTimes[string(intent.GetTransactionId())]
			if !isCommitted {
				continue
			}
			var record wire.Record
			if _, err := record.Decode(intent.GetRecord()); err != nil {
				return fmt.Errorf("decode an intent of group %d: %w", g.id, err)
			}
			record.ExpiresAt = wire.ResolveExpiry(record.ExpiresAt, commitTime)
			g.committed = append(g.committed, record)
		}
	}
	return nil
}

// appendCommitted adds the committed records of the page of s that ends at cursor to pages, as the newest one.
// Only the owner's count: the source of a handoff keeps an intent that the owner may have written and replaced.
func appendCommitted(pages [][]byte, s stream, cursor []byte) [][]byte {
	if s.section != pb.Section_SECTION_DATA {
		return pages
	}
	span := s.Intersect(keyspace.Span{Start: s.cursor, End: cursor})
	committed := s.owner.committed
	index, _ := slices.BinarySearchFunc(committed, span.Start, func(record wire.Record, key []byte) int {
		return bytes.Compare(record.Key, key)
	})
	var page []byte
	for ; index < len(committed) && span.Contains(committed[index].Key); index++ {
		page = committed[index].Append(page)
	}
	if len(page) == 0 {
		return pages
	}
	return append(pages, page)
}
