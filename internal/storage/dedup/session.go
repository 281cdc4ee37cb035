// Package dedup is a group's record of which operations have applied, and of their results.
//
// An operation is identified by its session and its sequence. It applies at most once: a [Table]
// either remembers that it applied, or knows from the session's watermark that the client no
// longer sends it, or has forgotten the session and refuses all of it. Memory is bounded in two
// steps that preserve this: results are dropped first, which leaves one bit per operation, and then
// the floor rises. A table is deterministic, except for its [overflow], and not safe for concurrent use.
// See journal/design/sessions.md.
package dedup

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A page covers 64 consecutive sequences, so the order in which retries arrive has little cost.
const pageShift = 6

// minShrunkPageCount is the spare capacity from which a session's list of pages is reallocated.
const minShrunkPageCount = 16

// maxPagePrefixSize makes a page 80 bytes.
const maxPagePrefixSize = 39

type page struct {
	number  uint64 // Sequence >> pageShift.
	applied uint64 // One bit per sequence.
	// results holds encoded wire.Result records, for a subset of applied.
	results []byte
	// keyPrefix[:keyPrefixSize] begins every key of the page, so a move can leave out the pages of other spans. Like
	// that of a [prefixIndex], it may be shorter than necessary.
	keyPrefix     [maxPagePrefixSize]byte
	keyPrefixSize uint8
}

func (p *page) getKeyPrefix() []byte { return p.keyPrefix[:p.keyPrefixSize] }

// addOperations marks the operations of applied, whose keys all begin with key. isKnown is true if key has the
// common prefix of the page's earlier keys, and so that of its session.
func (p *page) addOperations(applied uint64, key []byte) (isKnown bool) {
	switch {
	case p.applied == 0:
		p.keyPrefixSize = uint8(copy(p.keyPrefix[:], key))
	case bytes.HasPrefix(key, p.getKeyPrefix()):
		isKnown = p.keyPrefixSize < maxPagePrefixSize
	default:
		p.keyPrefixSize = uint8(countCommonBytes(p.getKeyPrefix(), key))
	}
	p.applied |= applied
	return isKnown
}

func getBit(sequence uint64) uint64 { return 1 << (sequence & (1<<pageShift - 1)) }

func (p *page) getLastSequence() uint64 {
	return p.number<<pageShift + uint64(bits.Len64(p.applied)) - 1
}

// visitResults calls visit for each of the encoded results until it returns false.
func visitResults(results []byte, visit func(sequence uint64, encoded []byte) bool) {
	var result wire.Result
	for rest := results; len(rest) > 0; {
		size, err := result.Decode(rest)
		if err != nil || !visit(result.Sequence, rest[:size]) {
			return
		}
		rest = rest[size:]
	}
}

// findResult returns the one of the encoded results that has sequence, or nil.
func findResult(results []byte, sequence uint64) (result []byte) {
	visitResults(results, func(storedSequence uint64, encoded []byte) bool {
		if storedSequence == sequence {
			result = encoded
		}
		return result == nil
	})
	return result
}

// Session is the state of one client session in one group.
type Session struct {
	table     *Table
	id        wire.SessionID
	watermark uint64
	// pages is ordered by number, and has no page that lies wholly below watermark.
	pages []*page
	// keyPrefix is valid if isIndexed: see [prefixIndex].
	keyPrefix string
	isIndexed bool
}

// Lookup reports whether the operation with sequence must not apply, because it has applied or is
// below the watermark. result is then its encoded result, or nil if that is no longer stored. Whether it is nil
// differs between replicas.
func (s *Session) Lookup(sequence uint64) (result []byte, isDuplicate bool) {
	if s.IsAnswered(sequence) {
		return nil, true
	}
	index, found := s.findPage(sequence >> pageShift)
	if !found || s.pages[index].applied&getBit(sequence) == 0 {
		return nil, false
	}
	result = findResult(s.pages[index].results, sequence)
	if result == nil {
		result = s.table.overflow.findResult(s.pages[index], sequence)
	}
	return result, true
}

// IsAnswered reports whether the client no longer waits for the operation with sequence.
func (s *Session) IsAnswered(sequence uint64) bool { return sequence < s.watermark }

// Record notes that the operation with sequence applied to key, and copies its encoded result.
func (s *Session) Record(sequence uint64, key, result []byte) {
	page := s.getPage(sequence >> pageShift)
	isKnown := page.addOperations(getBit(sequence), key)
	if !isKnown {
		s.table.byPrefix.addKey(s, key)
	}
	if !s.table.appendResult(page, result) {
		s.table.overflow.addResults(page, result, s.watermark, s.table.trimTime)
	}
}

func (s *Session) findPage(number uint64) (index int, found bool) {
	last := len(s.pages) - 1
	switch {
	case last < 0 || s.pages[last].number < number:
		return last + 1, false
	case s.pages[last].number == number:
		return last, true
	}
	return slices.BinarySearchFunc(s.pages, number, func(p *page, number uint64) int {
		return cmp.Compare(p.number, number)
	})
}

// getPage returns the page with number, which it creates if necessary.
func (s *Session) getPage(number uint64) *page {
	index, found := s.findPage(number)
	if !found {
		s.pages = slices.Insert(s.pages, index, s.table.allocatePage(number))
	}
	return s.pages[index]
}

func (s *Session) raiseWatermark(watermark uint64) {
	if watermark <= s.watermark {
		return
	}
	s.watermark = watermark
	obsoleteCount := 0
	for _, page := range s.pages {
		if page.getLastSequence() >= watermark {
			s.table.overflow.removeAnswered(page, watermark)
			break
		}
		s.table.releasePage(page)
		obsoleteCount++
	}
	s.pages = slices.Delete(s.pages, 0, obsoleteCount)
	if cap(s.pages) > minShrunkPageCount+4*len(s.pages) {
		s.pages = append([]*page(nil), s.pages...)
	}
}

// mergePage adds what source, a page of the same session in another table, knows of keys with keyPrefix.
func (s *Session) mergePage(source *page, keyPrefix []byte) {
	if source.getLastSequence() < s.watermark {
		return
	}
	target := s.getPage(source.number)
	target.addOperations(source.applied, keyPrefix)
	if len(source.results) == 0 {
		return
	}
	missing := source.applied
	visitResults(target.results, func(sequence uint64, _ []byte) bool {
		missing &^= getBit(sequence)
		return true
	})
	s.table.copyResults(target, source, missing)
}
