package dedup

import (
	"cmp"
	"strings"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// maxPrefixSize bounds the memory of a session, and the times that it moves in the index.
const maxPrefixSize = 64

// prefixIndex orders sessions by the common prefix of the keys that they have written, so a move finds the
// sessions of its span without visiting the others. A prefix may be shorter than necessary, and differs between
// replicas: it is not stored, so a session that is loaded from a checkpoint has the empty one.
type prefixIndex struct {
	sessions *btree.BTreeG[*Session]
}

func newPrefixIndex() prefixIndex {
	isLess := func(a, b *Session) bool {
		return cmp.Or(strings.Compare(a.keyPrefix, b.keyPrefix), a.id.Compare(b.id)) < 0
	}
	return prefixIndex{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

func countCommonBytes[Text string | []byte](a Text, b []byte) (count int) {
	for count < min(len(a), len(b), maxPrefixSize) && a[count] == b[count] {
		count++
	}
	return count
}

// getSpanPrefix returns a prefix of all keys of span.
func getSpanPrefix(span keyspace.Span) []byte {
	return span.Start[:countCommonBytes(span.Start, span.End)]
}

// addKey shortens the prefix of session until key has it.
func (x prefixIndex) addKey(session *Session, key []byte) {
	switch size := len(session.keyPrefix); {
	case !session.isIndexed:
		session.keyPrefix = string(key[:min(len(key), maxPrefixSize)])
		session.isIndexed = true
	case len(key) >= size && string(key[:size]) == session.keyPrefix:
		return
	default:
		x.sessions.Delete(session)
		session.keyPrefix = session.keyPrefix[:countCommonBytes(session.keyPrefix, key)]
	}
	x.sessions.Set(session)
}

// listSessions returns the sessions that may have written to span, ordered by prefix. A key of span begins
// either with a prefix of span.Start, or with a prefix that is itself in span.
func (x prefixIndex) listSessions(span keyspace.Span) (sessions []*Session) {
	collect := func(first []byte, isIncluded func(prefix string) bool) {
		x.sessions.Ascend(&Session{keyPrefix: string(first)}, func(session *Session) bool {
			if !isIncluded(session.keyPrefix) {
				return false
			}
			sessions = append(sessions, session)
			return true
		})
	}
	for size := range min(len(span.Start), maxPrefixSize+1) {
		collect(span.Start[:size], func(prefix string) bool { return prefix == string(span.Start[:size]) })
	}
	collect(span.Start, func(prefix string) bool { return len(span.End) == 0 || prefix < string(span.End) })
	return sessions
}
