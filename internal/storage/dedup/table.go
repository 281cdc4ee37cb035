package dedup

import (
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// limits bound a table's size. They are part of the log format: all replicas must use the same.
type limits struct {
	resultBytes, pageCount, sessionCount int
}

// An encoded table has at most about 16 MiB with these limits.
var defaultLimits = limits{resultBytes: 4 << 20, pageCount: 256 << 10, sessionCount: 100_000}

// maxCurrentStartTimeLead exceeds the error of a client that has a group's time. It is part of the log format.
const maxCurrentStartTimeLead = time.Second

// maxFreePageCount bounds the pages that are kept for reuse.
const maxFreePageCount = 1024

// Table is the sessions of one group.
type Table struct {
	limits limits
	// Invariant: every session in the table started after floor. The floor never decreases.
	floor       int64
	sessions    map[wire.SessionID]*Session
	byStartTime *btree.BTreeG[*Session]
	byPrefix    prefixIndex

	// trimTime is the log time of the latest Trim.
	trimTime int64

	// Invariant: each of spanFloors is above floor.
	spanFloors []spanFloor

	resultBytes int
	// importedBytes raises the limit of resultBytes by what moves have brought, until results become fewer.
	importedBytes int
	buffers       bufferPool
	pageCount     int
	freePages     []*page
	overflow      overflow
}

// NewTable returns an empty table.
func NewTable() *Table {
	isOlder := func(a, b *Session) bool { return a.id.Compare(b.id) < 0 }
	return &Table{
		limits:      defaultLimits,
		sessions:    map[wire.SessionID]*Session{},
		byStartTime: btree.NewBTreeGOptions(isOlder, btree.Options{NoLocks: true}),
		byPrefix:    newPrefixIndex(),
	}
}

// Floor returns the latest start time that the table refuses as too old, for any key.
func (t *Table) Floor() int64 {
	floor := t.floor
	for _, acquired := range t.spanFloors {
		floor = max(floor, acquired.floor)
	}
	return floor
}

// Len returns the number of sessions.
func (t *Table) Len() int { return len(t.sessions) }

// Open returns the session id with its watermark raised, or nil if its start time is outside the
// accepted interval at logTime. The session is valid until the next call of Trim or of a merge.
func (t *Table) Open(id wire.SessionID, watermark uint64, logTime int64) *Session {
	if id.StartTime <= t.floor || id.StartTime > logTime+timing.MaxStartTimeLead.Milliseconds() {
		return nil
	}
	session := t.getSession(id)
	session.raiseWatermark(watermark)
	return session
}

// HasCapacityFor reports whether the session id may be opened at logTime. The floor rises with the start times, so
// sessions from the future would displace every current one. They get only half of each limit.
func (t *Table) HasCapacityFor(id wire.SessionID, logTime int64) bool {
	return id.StartTime <= logTime+maxCurrentStartTimeLead.Milliseconds() ||
		len(t.sessions) < t.limits.sessionCount/2 && t.pageCount < t.limits.pageCount/2
}

// Prefetch loads the memory that opening ids will read into the CPU cache. The result has no
// meaning: it keeps the compiler from removing the loads.
//
//go:noinline
func (t *Table) Prefetch(ids []wire.SessionID) (sum uint64) {
	sessions := make([]*Session, 0, 32)
	for _, id := range ids {
		sessions = append(sessions, t.sessions[id])
	}
	for _, session := range sessions {
		if session != nil && len(session.pages) > 0 {
			sum += session.pages[0].applied
		}
	}
	return sum
}

// getSession returns the session id, which it creates if necessary.
func (t *Table) getSession(id wire.SessionID) *Session {
	session := t.sessions[id]
	if session == nil {
		session = &Session{table: t, id: id}
		t.sessions[id] = session
		t.byStartTime.Set(session)
	}
	return session
}

// Trim forgets the sessions that are older than [timing.SessionRetention] at logTime, and enforces the size
// limits. The caller runs it at the same points of the log on every replica.
func (t *Table) Trim(logTime int64) {
	t.trimTime = logTime
	t.overflow.removeExpired(logTime)
	t.raiseFloor(logTime - timing.SessionRetention.Milliseconds())
	for t.pageCount > t.limits.pageCount || len(t.sessions) > t.limits.sessionCount {
		oldest, _ := t.byStartTime.Min()
		t.raiseFloor(oldest.id.StartTime)
	}
	t.importedBytes = min(t.importedBytes, t.resultBytes)
	if t.resultBytes > t.limits.resultBytes+t.importedBytes {
		t.dropResults(t.limits.resultBytes*3/4 + t.importedBytes)
	}
}

func (t *Table) raiseFloor(floor int64) {
	if floor <= t.floor {
		return
	}
	t.floor = floor
	t.spanFloors = slices.DeleteFunc(t.spanFloors, func(acquired spanFloor) bool { return acquired.floor <= floor })
	for oldest, found := t.byStartTime.Min(); found && oldest.id.StartTime <= floor; oldest, found = t.byStartTime.Min() {
		for _, page := range oldest.pages {
			t.releasePage(page)
		}
		t.byStartTime.Delete(oldest)
		t.byPrefix.sessions.Delete(oldest)
		delete(t.sessions, oldest.id)
	}
}

// dropResults drops results until targetBytes remain. Pages with large values go first, so that
// they do not displace thousands of small results; then the oldest sessions' pages.
func (t *Table) dropResults(targetBytes int) {
	for _, minPageBytes := range [...]int{64 << 10, 4 << 10, 1} {
		t.byStartTime.Scan(func(session *Session) bool {
			for _, page := range session.pages {
				if len(page.results) >= minPageBytes && t.resultBytes > targetBytes {
					t.overflow.addResults(page, page.results, session.watermark, t.trimTime)
					t.releaseResults(page)
				}
			}
			return t.resultBytes > targetBytes
		})
	}
}

// appendResult stores result in p, unless one batch has already taken the table far past its limit.
func (t *Table) appendResult(p *page, result []byte) (isStored bool) {
	if t.resultBytes >= 2*t.limits.resultBytes+t.importedBytes {
		return false
	}
	p.results = t.buffers.append(p.results, result)
	t.resultBytes += len(result)
	return true
}

// copyResults stores in target those results of source whose bits are in selected.
func (t *Table) copyResults(target, source *page, selected uint64) {
	visitResults(source.results, func(sequence uint64, encoded []byte) bool {
		if selected&getBit(sequence) != 0 {
			t.appendResult(target, encoded)
		}
		return selected != 0
	})
}

func (t *Table) releaseResults(p *page) {
	t.resultBytes -= len(p.results)
	t.buffers.release(p.results)
	p.results = nil
}

func (t *Table) allocatePage(number uint64) *page {
	t.pageCount++
	last := len(t.freePages) - 1
	if last < 0 {
		return &page{number: number}
	}
	p := t.freePages[last]
	t.freePages = t.freePages[:last]
	*p = page{number: number}
	return p
}

func (t *Table) releasePage(p *page) {
	t.pageCount--
	t.overflow.removeAnswered(p, math.MaxUint64)
	t.releaseResults(p)
	if len(t.freePages) < maxFreePageCount {
		t.freePages = append(t.freePages, p)
	}
}

// checkInvariants checks the floor, and the counters on which all replicas must agree to drop the same results.
func (t *Table) checkInvariants() {
	pageCount := 0
	resultBytes := 0
	overflowPageCount := 0
	for id, session := range t.sessions {
		if id.StartTime <= t.floor {
			invariants.Fail("session %v is not above floor %d", id, t.floor)
		}
		pageCount += len(session.pages)
		for _, page := range session.pages {
			resultBytes += len(page.results)
			overflowPageCount += min(len(t.overflow.chunksByPage[page]), 1)
		}
	}
	if pageCount != t.pageCount || resultBytes != t.resultBytes {
		invariants.Fail("the table has %d pages with %d bytes, and counts %d with %d",
			pageCount, resultBytes, t.pageCount, t.resultBytes)
	}
	if overflowPageCount != len(t.overflow.chunksByPage) {
		invariants.Fail("the overflow has %d pages, of which the table has %d",
			len(t.overflow.chunksByPage), overflowPageCount)
	}
}
