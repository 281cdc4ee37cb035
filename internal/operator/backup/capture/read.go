package capture

import (
	"bytes"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// readerCount is the number of pages that are being read or written at once.
const readerCount = 16

// stream is one section of one piece.
type stream struct {
	piece
	section pb.Section
	// logTime is the owner's, and decides which records had expired.
	logTime int64
	// cursor is where the next page begins. It is empty at the start.
	cursor []byte
}

// listStreams needs no merge for idempotency records: a restore keeps the copy that lives longest.
func listStreams(pieces []piece) (streams []stream) {
	for _, p := range pieces {
		logTime := p.owner.description.GetLogTimeMs()
		streams = append(streams, stream{piece: p, section: pb.Section_SECTION_DATA, logTime: logTime})
		for _, holder := range p.listHolders() {
			copied := piece{Span: p.Span, owner: holder, extensions: p.extensions}
			streams = append(streams, stream{piece: copied, section: pb.Section_SECTION_IDEMPOTENCY, logTime: logTime})
		}
	}
	return streams
}

// readPieces takes one page from each stream in turn, which spreads the load evenly over the groups.
// It calls done at the first error, or after the last page.
func (a *attempt) readPieces(pieces []piece, done func(error)) {
	queue := listStreams(pieces)
	activeCount := 0
	var startReads func()
	startReads = func() {
		for ; len(queue) > 0 && activeCount < readerCount; queue = queue[1:] {
			current := queue[0]
			activeCount++
			a.copyPage(current, func(cursor []byte, err error) {
				activeCount--
				if len(cursor) > 0 {
					current.cursor = cursor
					queue = append(queue, current)
				}
				if err != nil || activeCount+len(queue) == 0 {
					done(err)
				} else if a.isCurrent() {
					startReads()
				}
			})
		}
	}
	startReads()
}

// copyPage writes the next page of s, and passes the cursor after it to done.
func (a *attempt) copyPage(s stream, done func(cursor []byte, err error)) {
	holders := s.listHolders()
	var pages [][]byte
	// Each page ends no later than that of the older copy, so the last cursor is valid for all.
	var readNext func(cursor []byte)
	readNext = func(cursor []byte) {
		if len(pages) == len(holders) {
			a.writePage(s, appendCommitted(pages, s, cursor), cursor, done)
			return
		}
		s.Span = s.Intersect(keyspace.Span{End: cursor})
		a.readPage(holders[len(holders)-1-len(pages)], s, func(err error) { done(nil, err) }, func(page *pb.PinPage) {
			pages = append(pages, page.GetRecords())
			if len(page.GetCursor()) > 0 {
				cursor = page.GetCursor()
			}
			readNext(cursor)
		})
	}
	readNext(nil)
}

func (a *attempt) readPage(holder *group, s stream, fail func(error), done func(*pb.PinPage)) {
	config := a.capture.config
	request := &pb.ReadPinRequest{
		Pin: holder.pin, Section: s.section, Span: pb.NewSpan(s.Span), Cursor: s.cursor, MaxBytes: uint32(config.PageBytes),
		IdempotencyExtensions: s.extensions,
	}
	holder.pendingReadCount++
	rpc.CallGroup(holder.replicas, api.ReadPin, request, config.Timeout, func(page *pb.PinPage, err error) {
		holder.pendingReadCount--
		holder.isStalled = false
		switch {
		case !a.isCurrent():
		case err != nil && holder.hasLostMember:
			fail(holder.newErasedError())
		case err != nil:
			fail(fmt.Errorf("no replica of group %d returned its pinned records within %s: %w", holder.id, config.Timeout, err))
		default:
			done(page)
		}
	})
}

// writePage merges pages, which are oldest first.
func (a *attempt) writePage(s stream, pages [][]byte, cursor []byte, done func(cursor []byte, err error)) {
	c := a.capture
	c.writingCount++
	c.writers.Submit(func() {
		var records []byte
		var err error
		for index := 0; index < len(pages) && err == nil; index++ {
			records, err = mergeRecords(pages[index], records, cursor, s.logTime)
		}
		for _, records := range [...][]byte{records, encodePendingRecords(s, cursor)} {
			for err == nil && len(records) > 0 {
				size := findPageEnd(records, 2*c.config.PageBytes) // Intents can make a page many times larger.
				err = c.config.WritePage(s.section, records[:size])
				records = records[size:]
			}
		}
		c.executor.Submit(func() {
			c.writingCount--
			done(cursor, err)
		})
	})
}

// findPageEnd returns the size of the first of valid records, up to the one that reaches maxBytes.
func findPageEnd(records []byte, maxBytes int) (size int) {
	if len(records) <= maxBytes {
		return len(records)
	}
	var record wire.Record
	for size < maxBytes {
		recordSize, _ := record.Decode(records[size:]) // mergeRecords has decoded it.
		size += recordSize
	}
	return size
}

// mergeRecords returns the records that are live at logTime: those of newer, and those of older that
// precede olderEnd and whose key newer lacks. Unless older is empty, both are in key order.
func mergeRecords(newer, older, olderEnd []byte, logTime int64) ([]byte, error) {
	merged := make([]byte, 0, len(newer)+len(older))
	for len(newer) > 0 || len(older) > 0 {
		var newerRecord, olderRecord wire.Record
		newerSize, err := decodeFirstRecord(newer, &newerRecord)
		if err != nil {
			return nil, err
		}
		olderSize, err := decodeFirstRecord(older, &olderRecord)
		if err != nil {
			return nil, err
		}
		order := bytes.Compare(newerRecord.Key, olderRecord.Key)
		switch {
		case olderSize > 0 && !keyspace.IsBeforeEnd(olderRecord.Key, olderEnd):
			older = nil
		case olderSize > 0 && newerSize > 0 && order == 0:
			older = older[olderSize:]
		case olderSize > 0 && (newerSize == 0 || order > 0):
			merged = appendIfLive(merged, older[:olderSize], olderRecord.ExpiresAt, logTime)
			older = older[olderSize:]
		default:
			merged = appendIfLive(merged, newer[:newerSize], newerRecord.ExpiresAt, logTime)
			newer = newer[newerSize:]
		}
	}
	return merged, nil
}

// decodeFirstRecord returns a size of 0 if records is empty.
func decodeFirstRecord(records []byte, record *wire.Record) (size int, err error) {
	if len(records) == 0 {
		return 0, nil
	}
	return record.Decode(records)
}

func appendIfLive(buffer, encoded []byte, expiresAt, logTime int64) []byte {
	if expiresAt != 0 && expiresAt <= logTime {
		return buffer
	}
	return append(buffer, encoded...)
}
