package lsm

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Iterator yields the newest pair of each key in ascending order. It needs no memory for a table that it has not
// reached, and reads sequential blocks together. It is not safe for concurrent use.
type Iterator struct {
	// version is the iterator's own reference.
	version *Version
	runs    []Run
	span    keyspace.Span
	// These are set for a merge. firstReadSize is the read-ahead after a seek.
	yieldsDeletions bool
	firstReadSize   uint64
	usage           *pageCacheUsage
	// prefixSize is the bytes that all keys from the last seek up to the end of span share.
	prefixSize int

	cursors []cursor // By run.
	// heap is the cursors that are not exhausted, by key and then newest first.
	heap []*cursor
	// isValid is set while heap[0] is at the current pair.
	isValid bool
	// lastKey is the last key that was yielded or skipped since the seek, if hasLastKey.
	lastKey          []byte
	hasLastKey       bool
	lastAbbreviation uint64
	// deletions is the range deletions of the tables that have been opened since the seek.
	deletions []agedDeletion
	// spareMemory is a buffer that limitLargeBuffers has taken, for the next table that is opened.
	spareMemory []byte
	err         error
}

type agedDeletion struct {
	rangeDeletion
	age int
}

var iterators = sync.Pool{New: func() any { return &Iterator{} }}

// NewIterator returns an iterator over the keys of span that have a value. It keeps span's slices, and has its own
// reference to v.
func (v *Version) NewIterator(span keyspace.Span) *Iterator {
	v.referenceCount.Add(1)
	i := iterators.Get().(*Iterator)
	i.version = v
	i.runs = v.runs
	i.span = span
	return i
}

// Close releases the iterator, and returns the error that has stopped it.
func (i *Iterator) Close() error {
	err := i.err
	i.closeCursors()
	i.version.Release()
	*i = Iterator{}
	iterators.Put(i)
	return err
}

func (i *Iterator) closeCursors() {
	for index := range i.cursors {
		i.cursors[index].close()
	}
	i.heap = i.heap[:0]
	i.isValid = false
}

// SetSpan replaces the span, whose slices it keeps. A seek must follow.
func (i *Iterator) SetSpan(span keyspace.Span) {
	i.span = span
	i.isValid = false
}

// ContinueIn is SetSpan and First. It reads nothing if span is the rest of the previous one from the current key on.
func (i *Iterator) ContinueIn(span keyspace.Span) bool {
	isRest := i.isValid && span.Equal(keyspace.Span{Start: i.Key(), End: i.span.End})
	i.span = span
	return isRest || i.First()
}

// ReleasePassedTables lets the files before the current key be removed. No later seek may go below that key.
func (i *Iterator) ReleasePassedTables() {
	previous := i.version
	i.version = previous.Narrow(keyspace.Span{Start: i.Key(), End: i.span.End})
	i.runs = i.version.runs
	previous.Release()
}

// First moves to the first key, and reports whether there is one.
func (i *Iterator) First() bool { return i.SeekGE(i.span.Start) }

// SeekGE moves to the first key that is not below key, and reports whether there is one.
func (i *Iterator) SeekGE(key []byte) bool { return i.seek(key, nil) }

func (i *Iterator) seek(key []byte, excludedFiles []*File) bool {
	if bytes.Compare(key, i.span.Start) < 0 {
		key = i.span.Start
	}
	key = bytes.Clone(key)
	i.closeCursors()
	i.hasLastKey = false
	i.deletions = nil
	i.prefixSize = keyspace.MeasureCommonPrefix(key, i.span.End)
	if i.cursors == nil {
		i.cursors = make([]cursor, len(i.runs))
	}
	for age, run := range i.runs {
		c := &i.cursors[age]
		c.age = age
		c.readAheadSize = i.firstReadSize
		c.reset(run, key)
		if !i.isExhausted(c) && !slices.Contains(excludedFiles, c.tables[0].File) {
			c.abbreviation = keyspace.Abbreviate(c.key[i.prefixSize:])
			i.heap = append(i.heap, c)
		}
	}
	for index := len(i.heap)/2 - 1; index >= 0; index-- {
		i.siftDown(index)
	}
	return i.findPair()
}

// Find moves to key, and reports whether it has a value. It reads no table that is older than the one with key, and
// none of excludedFiles, which must neither have nor delete key. The next move must be a seek.
func (i *Iterator) Find(key []byte, excludedFiles ...*File) bool {
	span := i.span
	defer func() { i.span = span }()
	i.span = keyspace.Span{Start: key, End: keyspace.NextKey(key)}
	return i.seek(key, excludedFiles)
}

// Next moves to the next key, and reports whether there is one.
func (i *Iterator) Next() bool {
	if !i.isValid {
		return false
	}
	i.passKey(i.heap[0])
	return i.findPair()
}

// Valid reports whether the iterator is at a key.
func (i *Iterator) Valid() bool { return i.isValid }

// Key returns the current key, which is valid until the iterator moves.
func (i *Iterator) Key() []byte { return i.heap[0].key }

// Value returns the current value, which is valid until the iterator moves.
func (i *Iterator) Value() []byte { return i.heap[0].value }

// IsDeletion reports whether the current pair of a [Merge] deletes its key.
func (i *Iterator) IsDeletion() bool {
	return i.heap[0].trailer.Kind() == pebble.InternalKeyKindDelete
}

// HasRangeDeletions reports whether the tables since the last seek hide more of older tables than their pairs show.
func (i *Iterator) HasRangeDeletions() bool { return len(i.deletions) > 0 }

// IsCold reports whether the page cache lacks most of the tables that the iterator of a [Merge] has opened.
func (i *Iterator) IsCold() bool { return i.usage.coldBytes > i.usage.cachedBytes }

// Error returns the error that has stopped the iterator.
func (i *Iterator) Error() error { return i.err }

// findPair moves the cursors until the first is at a pair that the iterator yields.
func (i *Iterator) findPair() bool {
	i.isValid = false
	for len(i.heap) > 0 && i.err == nil {
		c := i.heap[0]
		switch {
		case i.hasLastKey && !i.hasKeyAfter(i.lastKey):
			return false
		case !c.isOpen():
			i.openTable(c)
		case i.hasLastKey && c.abbreviation == i.lastAbbreviation && bytes.Equal(c.key, i.lastKey):
			i.err = c.advance()
			i.restoreOrder()
		case len(i.deletions) > 0 && i.skipDeletedRange(c):
		case i.IsDeletion() && !i.yieldsDeletions:
			i.passKey(c)
		default:
			i.isValid = true
			return true
		}
	}
	return false
}

// hasKeyAfter is false if the span ends right after key, which is in it. Older tables then need no read.
func (i *Iterator) hasKeyAfter(key []byte) bool {
	end := i.span.End
	return len(end) != len(key)+1 || end[len(key)] != 0 || !bytes.HasPrefix(end, key)
}

// passKey moves c, the first cursor, on. The older pairs of its key are skipped later.
func (i *Iterator) passKey(c *cursor) {
	i.lastKey = append(i.lastKey[:0], c.key...)
	i.hasLastKey = true
	i.lastAbbreviation = c.abbreviation
	i.err = c.advance()
	i.restoreOrder()
}

func (i *Iterator) openTable(c *cursor) {
	span := c.tables[0].Span.Intersect(keyspace.Span{Start: c.key, End: i.span.End})
	if i.spareMemory != nil {
		c.file.memory, i.spareMemory = i.spareMemory, nil
		c.hasLargeBuffer = true
	}
	var deletions []rangeDeletion
	deletions, i.err = c.openTable(i.span.End, i.usage)
	for _, deletion := range deletions {
		deletion.span = deletion.span.Intersect(span)
		isKnown := c.isReopened && slices.ContainsFunc(i.deletions, func(known agedDeletion) bool {
			return known.age == c.age && known.sequence == deletion.sequence && known.span.Covers(deletion.span)
		})
		if !deletion.span.IsEmpty() && !isKnown {
			i.deletions = append(i.deletions, agedDeletion{rangeDeletion: deletion, age: c.age})
		}
	}
	i.restoreOrder()
}

// skipDeletedRange moves c, the first cursor, on if a range deletion hides its pair, and reports whether it has.
func (i *Iterator) skipDeletedRange(c *cursor) bool {
	index := slices.IndexFunc(i.deletions, func(deletion agedDeletion) bool {
		isNewer := deletion.age < c.age || deletion.age == c.age && deletion.sequence > c.trailer.SeqNum()
		return isNewer && deletion.span.Contains(c.key)
	})
	switch {
	case index < 0:
		return false
	case i.deletions[index].age < c.age:
		c.reset(c.tables, i.deletions[index].span.End)
	default:
		i.err = c.advance()
	}
	i.restoreOrder()
	return true
}

func (i *Iterator) isExhausted(c *cursor) bool {
	return !c.isOpen() && (len(c.tables) == 0 || !keyspace.IsBeforeEnd(c.key, i.span.End))
}

// restoreOrder follows a move of the first cursor.
func (i *Iterator) restoreOrder() {
	c := i.heap[0]
	if i.isExhausted(c) {
		last := len(i.heap) - 1
		i.heap[0] = i.heap[last]
		i.heap = i.heap[:last]
	} else if i.err == nil {
		c.abbreviation = keyspace.Abbreviate(c.key[i.prefixSize:])
	}
	i.siftDown(0)
	// Merges are few, and a block that they read again would come from the disk.
	if c.hasLargeBuffer && i.usage == nil && i.err == nil {
		i.limitLargeBuffers()
	}
}

func (i *Iterator) siftDown(index int) {
	heap := i.heap
	for child := 2*index + 1; child < len(heap); child = 2*index + 1 {
		if child+1 < len(heap) && heap[child+1].isBefore(heap[child]) {
			child++
		}
		if !heap[child].isBefore(heap[index]) {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
		index = child
	}
}

func (c *cursor) isBefore(other *cursor) bool {
	if c.abbreviation != other.abbreviation {
		return c.abbreviation < other.abbreviation
	}
	return c.isBeforeInTie(other)
}

func (c *cursor) isBeforeInTie(other *cursor) bool {
	order := bytes.Compare(c.key, other.key)
	return order < 0 || order == 0 && c.age < other.age
}
