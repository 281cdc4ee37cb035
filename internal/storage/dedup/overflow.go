package dedup

import (
	"container/list"
	"slices"
	"time"
)

const (
	// maxOverflowBytes keeps the responses to a resend of all of an overflow within the send queue of a connection.
	maxOverflowBytes = 64 << 20
	// maxOverflowAge is the log time for which an overflow keeps a result that its client does not acknowledge.
	maxOverflowAge = time.Minute
	// chunkOverhead is the memory of a chunk besides its results.
	chunkOverhead = 256
)

// overflow keeps the unacknowledged results that exceed limits.resultBytes, because their responses may be lost, and a
// deleted value has no other copy. It is in no encoding and differs between replicas, so it may affect only responses.
type overflow struct {
	maxBytes, byteCount int
	// chunks has the *chunk values, oldest first. Each slice of chunksByPage has the same order.
	chunks       list.List
	chunksByPage map[*page][]*chunk
}

// chunk is results of one page that the table has dropped together.
type chunk struct {
	element *list.Element
	page    *page
	results []byte
	// lastSequence is the highest sequence of results, and dropTime is a log time.
	lastSequence uint64
	dropTime     int64
}

// SetOverflowLimit lets the table keep up to maxBytes of results beyond the limit of the log format. The default is 0.
func (t *Table) SetOverflowLimit(maxBytes int) { t.overflow.maxBytes = min(maxBytes, maxOverflowBytes) }

// addResults copies those of results, which belong to p, whose sequences are at least watermark.
func (o *overflow) addResults(p *page, results []byte, watermark uint64, logTime int64) {
	size := 0
	var lastSequence uint64
	visitResults(results, func(sequence uint64, encoded []byte) bool {
		if sequence >= watermark {
			size += len(encoded)
			lastSequence = max(lastSequence, sequence)
		}
		return true
	})
	if size == 0 || size+chunkOverhead > o.maxBytes {
		return
	}
	for o.byteCount+size+chunkOverhead > o.maxBytes {
		o.removeChunk(o.getOldest())
	}
	added := &chunk{page: p, results: make([]byte, 0, size), lastSequence: lastSequence, dropTime: logTime}
	visitResults(results, func(sequence uint64, encoded []byte) bool {
		if sequence >= watermark {
			added.results = append(added.results, encoded...)
		}
		return true
	})
	added.element = o.chunks.PushBack(added)
	if o.chunksByPage == nil {
		o.chunksByPage = map[*page][]*chunk{}
	}
	o.chunksByPage[p] = append(o.chunksByPage[p], added)
	o.byteCount += size + chunkOverhead
}

// findResult returns the encoded result with sequence, which belongs to p, or nil.
func (o *overflow) findResult(p *page, sequence uint64) []byte {
	for _, kept := range o.chunksByPage[p] {
		if result := findResult(kept.results, sequence); result != nil {
			return result
		}
	}
	return nil
}

// getOldest needs at least one chunk.
func (o *overflow) getOldest() *chunk {
	oldest, _ := o.chunks.Front().Value.(*chunk)
	return oldest
}

func (o *overflow) removeChunk(removed *chunk) {
	o.chunks.Remove(removed.element)
	o.byteCount -= len(removed.results) + chunkOverhead
	remaining := slices.DeleteFunc(o.chunksByPage[removed.page], func(other *chunk) bool { return other == removed })
	if len(remaining) == 0 {
		delete(o.chunksByPage, removed.page)
	} else {
		o.chunksByPage[removed.page] = remaining
	}
}

// removeAnswered removes the chunks of p whose sequences are all below watermark.
func (o *overflow) removeAnswered(p *page, watermark uint64) {
	if o.byteCount == 0 {
		return
	}
	for _, kept := range slices.Clone(o.chunksByPage[p]) {
		if kept.lastSequence < watermark {
			o.removeChunk(kept)
		}
	}
}

func (o *overflow) removeExpired(logTime int64) {
	for o.byteCount > 0 && logTime-o.getOldest().dropTime > maxOverflowAge.Milliseconds() {
		o.removeChunk(o.getOldest())
	}
}
