package dedup

import (
	"cmp"
	"math"
	"strings"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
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

// mayOverlap reports whether span has a key that begins with prefix.
func mayOverlap[Text string | []byte](prefix Text, span keyspace.Span) bool {
	start := span.Start[:min(len(prefix), len(span.Start))]
	return string(prefix) >= string(start) && (len(span.End) == 0 || string(prefix) < string(span.End))
}

// listSessions returns the sessions started after minStartTime that may have written to span, ordered by prefix, and
// whether there are older ones. A key of span begins either with a prefix of span.Start, or with a prefix that is
// itself in span.
func (x prefixIndex) listSessions(span keyspace.Span, minStartTime int64) (sessions []*Session, hasOlder bool) {
	iterator := x.sessions.Iter()
	defer iterator.Release()
	collect := func(first []byte, isIncluded func(prefix string) bool) {
		isValid := iterator.Seek(&Session{keyPrefix: string(first), id: wire.SessionID{StartTime: math.MinInt64}})
		for isValid && isIncluded(iterator.Item().keyPrefix) {
			session := iterator.Item()
			if session.id.StartTime > minStartTime {
				sessions = append(sessions, session)
				isValid = iterator.Next()
			} else {
				hasOlder = true
				isValid = iterator.Seek(&Session{keyPrefix: session.keyPrefix, id: wire.SessionID{StartTime: minStartTime + 1}})
			}
		}
	}
	for size := range min(len(span.Start), maxPrefixSize+1) {
		collect(span.Start[:size], func(prefix string) bool { return prefix == string(span.Start[:size]) })
	}
	collect(span.Start, func(prefix string) bool { return len(span.End) == 0 || prefix < string(span.End) })
	return sessions, hasOlder
}
