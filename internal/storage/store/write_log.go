package store

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// writeLogCapacity is the number of writes that a writeLog keeps. Their hashes are as large as a value may be.
const writeLogCapacity = wire.MaxValueSize / wire.WriteHashSize

// maxSpanWriteCount is the number of writes of whole spans that a writeLog keeps.
const maxSpanWriteCount = 256

// spanWrite is write number sequence, which may have changed any key of span.
type spanWrite struct {
	sequence uint64
	span     keyspace.Span
}

// writeLog has the hashes of the keys that were last written or locked, while a reader needs them. It is not
// replicated. The store's mutex guards it.
type writeLog struct {
	// getOrigin returns a random number, to which [wire.WritePosition.Log] adds resetCount.
	getOrigin  func() uint64
	resetCount uint64
	sequence   uint64
	// hashes has write number n at index (n-1) % writeLogCapacity. It is nil unless the log is active.
	hashes []byte
	// spanWrites is in the order of the writes.
	spanWrites []spanWrite
	// endSequence is the last write to keep: no list for an earlier position would be complete. Readers raise it.
	endSequence atomic.Uint64
}

func (l *writeLog) isActive() bool { return l.sequence < l.endSequence.Load() }

// reset counts as a write of every key.
func (l *writeLog) reset() {
	l.resetCount++
	l.spanWrites = nil
}

// addSpanWrite counts as a write of every key of span.
func (l *writeLog) addSpanWrite(span keyspace.Span) {
	if !l.isActive() || len(l.spanWrites) == maxSpanWriteCount {
		l.reset()
		return
	}
	l.addWrite(span.Start)
	cloned := keyspace.Span{Start: slices.Clone(span.Start), End: slices.Clone(span.End)}
	l.spanWrites = append(l.spanWrites, spanWrite{sequence: l.sequence, span: cloned})
}

func (l *writeLog) addWrite(key []byte) {
	if !l.isActive() {
		if l.hashes != nil {
			l.hashes = nil
			l.reset()
		}
		return
	}
	if l.hashes == nil {
		l.hashes = make([]byte, writeLogCapacity*wire.WriteHashSize)
	}
	binary.LittleEndian.PutUint32(l.hashes[getHashOffset(l.sequence):], wire.HashWrittenKey(key))
	l.sequence++
}

func getHashOffset(sequence uint64) int { return int(sequence%writeLogCapacity) * wire.WriteHashSize }

// observeOwnership resets the log if next lacks a key that previous has. Another group may then write it.
func (l *writeLog) observeOwnership(previous, next *ownership.State) {
	isLost := func(span *ownership.SpanState) bool {
		return !span.IsAcquired() &&
			slices.ContainsFunc(previous.FindOverlapping(span.Span), (*ownership.SpanState).IsAcquired)
	}
	if previous != next && (!l.isActive() || slices.ContainsFunc(next.SpanStates(), isLost)) {
		l.reset()
	}
}

// getPosition returns the present, and keeps the writes that follow it. The mutex may be locked only for reading.
func (l *writeLog) getPosition() wire.WritePosition {
	l.endSequence.Store(l.sequence + writeLogCapacity)
	return wire.WritePosition{Log: l.getOrigin() + l.resetCount, Sequence: l.sequence}
}

// encodeList returns the encoded [wire.WriteList] of the writes after since, for a reader of keys.
func (l *writeLog) encodeList(since wire.WritePosition, keys keyspace.Span, logTime int64) []byte {
	present := l.getPosition()
	count := present.Sequence - since.Sequence
	isKept := count == 0 || count <= writeLogCapacity && l.hashes != nil
	hasSpanWrite := slices.ContainsFunc(l.spanWrites, func(write spanWrite) bool {
		return write.sequence > since.Sequence && write.span.Overlaps(keys)
	})
	list := wire.WriteList{IsComplete: since.Log == present.Log && isKept && !hasSpanWrite, Time: logTime}
	buffer := list.Append(nil)
	if !list.IsComplete || count == 0 {
		return buffer
	}
	size := int(count) * wire.WriteHashSize
	first := l.hashes[getHashOffset(since.Sequence):]
	first = first[:min(size, len(first))]
	return append(append(buffer, first...), l.hashes[:size-len(first)]...)
}

// listWrites answers a get with [wire.Options.ListsWrites]. The caller holds the mutex.
func (r *reader) listWrites(get *wire.Operation) {
	var query wire.WriteQuery
	_ = query.Decode(get.Value) // The operation is valid.
	result := wire.Result{Sequence: get.Sequence, Status: wire.StatusOK}
	keys := keyspace.Span{Start: get.Key, End: keyspace.NextKey(query.LastKey)}
	result.Value = r.store.writes.encodeList(query.Since, keys, r.logTime)
	r.outcome.Results = result.Append(r.outcome.Results)
}
