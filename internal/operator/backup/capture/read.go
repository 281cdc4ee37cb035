package capture

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/backuppart"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// readerCount is the number of parts that this process reads or writes at once.
	readerCount = 16
	// lanesPerFollower lets a node read one part while it uploads two.
	lanesPerFollower = 3
)

// stream is one section of one piece.
type stream struct {
	piece
	section pb.Section
	// logTime is the owner's, and decides which records had expired.
	logTime int64
	// cursor is where the next page begins. It is empty at the start.
	cursor []byte
	// lane is the one of the owner that copies the stream.
	lane *lane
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

// readPieces copies the streams of all groups at once, each group's from all its followers. It calls done at the first
// error, or after the last part.
func (a *attempt) readPieces(pieces []piece, done func(error)) {
	streams := listStreams(pieces)
	remainingCount := len(streams)
	for _, s := range streams {
		s.owner.queue = append(s.owner.queue, s)
	}
	var copyNextStream func(g *group, copier *lane)
	copyNextStream = func(g *group, copier *lane) {
		if len(g.queue) == 0 {
			return
		}
		s := g.queue[0]
		s.lane = copier
		g.queue = g.queue[1:]
		a.copyStream(s, func(err error) {
			remainingCount--
			if err != nil || remainingCount == 0 {
				done(err)
			} else {
				copyNextStream(g, copier)
			}
		})
	}
	for _, g := range a.groups {
		g.openLanes(a.capture.calls)
		for _, lane := range g.lanes {
			copyNextStream(g, lane)
		}
	}
}

// copyStream calls done after the last part of s or an error, unless the attempt has ended.
func (a *attempt) copyStream(s stream, done func(error)) {
	s.lane.probeFollower(a.capture.calls, s.owner.pin)
	copyPart := a.readPart
	if a.canDelegate(s) {
		copyPart = a.delegatePart
	}
	copyPart(s, func(cursor []byte, err error) {
		switch {
		case !a.isCurrent():
		case err != nil || len(cursor) == 0:
			done(err)
		default:
			s.cursor = cursor
			a.copyStream(s, done)
		}
	})
}

// readPart passes the next pages of s to Config.WritePage, and the cursor after them to done.
func (a *attempt) readPart(s stream, done func(cursor []byte, err error)) {
	if a.readingCount == readerCount {
		a.waitingReads = append(a.waitingReads, func() { a.readPart(s, done) })
		return
	}
	a.readingCount++
	var unwritten []byte
	var handlePage func(cursor []byte, err error)
	handlePage = func(cursor []byte, err error) {
		if !a.isCurrent() {
			return
		}
		if err == nil && len(unwritten) > 0 {
			s.cursor = cursor
			a.copyPage(s, &unwritten, handlePage)
			return
		}
		a.readingCount--
		if len(a.waitingReads) > 0 {
			next := a.waitingReads[0]
			a.waitingReads = a.waitingReads[1:]
			next()
		}
		done(cursor, err)
	}
	a.copyPage(s, &unwritten, handlePage)
}

// copyPage writes the next page of s or adds it to unwritten, and passes the cursor after it to done.
func (a *attempt) copyPage(s stream, unwritten *[]byte, done func(cursor []byte, err error)) {
	holders := s.listHolders()
	var pages [][]byte
	// Each page ends no later than that of the older copy, so the last cursor is valid for all.
	var readNext func(cursor []byte)
	readNext = func(cursor []byte) {
		if len(pages) == len(holders) {
			pages = appendCommitted(pages, s, cursor)
			a.capture.runWriter(func() error { return a.writePage(s, pages, cursor, unwritten) }, func(err error) {
				done(cursor, err)
			})
			return
		}
		s.Span = s.Intersect(keyspace.Span{End: cursor})
		holder := holders[len(holders)-1-len(pages)]
		request := s.newRequest(holder, a.capture.config.PageBytes)
		callHolder(a, holder, s, api.ReadPin, request, func(err error) { done(nil, err) }, func(page *pb.PinPage) {
			pages = append(pages, page.GetRecords())
			if len(page.GetCursor()) > 0 {
				cursor = page.GetCursor()
			}
			readNext(cursor)
		})
	}
	readNext(nil)
}

func (s stream) newRequest(holder *group, maxBytes int) *pb.ReadPinRequest {
	return &pb.ReadPinRequest{
		Pin: holder.pin, Section: s.section, Span: pb.NewSpan(s.Span), Cursor: s.cursor, MaxBytes: uint32(maxBytes),
		IdempotencyExtensions: s.extensions,
	}
}

// callHolder calls a replica that has the pin of holder, and then fail or done, unless the attempt has ended.
func callHolder[Request, Response proto.Message](
	a *attempt, holder *group, s stream, method rpc.Method[Request, Response], request Request, fail func(error),
	done func(Response),
) {
	timeout := a.capture.config.Timeout
	replicas := holder.replicas
	if holder == s.owner {
		replicas = s.lane.Group
	}
	holder.pendingReadCount++
	rpc.CallGroup(replicas, method, request, timeout, func(response Response, err error) {
		holder.pendingReadCount--
		holder.isStalled = false
		switch {
		case !a.isCurrent():
		case err != nil && holder.hasLostMember:
			fail(holder.newErasedError())
		case err != nil:
			fail(fmt.Errorf("no replica of group %d returned its pinned records within %s: %w", holder.id, timeout, err))
		default:
			done(response)
		}
	})
}

// runWriter runs write where it may block, and then done on the executor.
func (c *Capture) runWriter(write func() error, done func(error)) {
	c.writingCount++
	c.writers.Submit(func() {
		err := write()
		c.executor.Submit(func() {
			c.writingCount--
			done(err)
		})
	})
}

// writePage merges pages, which are oldest first. It leaves unwritten empty after the last page of a part or of s.
func (a *attempt) writePage(s stream, pages [][]byte, cursor []byte, unwritten *[]byte) (err error) {
	config := a.capture.config
	var records []byte
	for _, page := range pages {
		records, err = backuppart.AppendMerged(make([]byte, 0, len(page)+len(records)), page, records, cursor, s.logTime)
		if err != nil {
			return err
		}
	}
	records = append(records, encodePendingRecords(s, cursor)...)
	if len(*unwritten) > 0 {
		records = append(*unwritten, records...)
	}
	for err == nil && len(records) > 0 && (len(records) >= config.PartBytes || len(cursor) == 0) {
		size := findPageEnd(records, config.PartBytes+2*config.PageBytes) // Intents can make a page many times larger.
		err = config.WritePage(s.section, records[:size])
		records = records[size:]
	}
	*unwritten = records
	return err
}

// findPageEnd returns the size of the first of valid records, up to the one that reaches maxBytes.
func findPageEnd(records []byte, maxBytes int) (size int) {
	if len(records) <= maxBytes {
		return len(records)
	}
	var record wire.Record
	for size < maxBytes {
		recordSize, _ := record.Decode(records[size:]) // The merge has decoded it.
		size += recordSize
	}
	return size
}
