package watch

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// UpdateInterval is the least time between two updates of a mirror, apart from the cuts that its consumer requests.
const UpdateInterval = 100 * time.Millisecond

const (
	// expiryOverhead is about the memory of a record's expiry, apart from its key.
	expiryOverhead = 112
	// maxExpiryCount bounds the expiries that one task reports. The next tick continues, or for a cut the next update.
	maxExpiryCount = 32 << 10
)

// Change is the latest state of a key. An expiry has IsDelete too, and no Stamp.
type Change struct {
	wire.Event
	IsExpiry bool
}

// Update is the keys of a mirror that have changed since its previous update.
type Update struct {
	// IsSnapshot is set if Changes has all records, and so replaces the earlier updates.
	IsSnapshot bool
	// Changes are in key order.
	Changes []Change
	// CutNumber is 0, or the updates up to this one are the cut for that result of [Mirror.RequestCut], and for all lower
	// ones. Changes may then be empty.
	CutNumber int
}

// expiry is the time at which the record of key expires, in Unix milliseconds.
type expiry struct {
	timeMs int64
	key    string
}

// Mirror keeps a copy of a span current. After its snapshot it waits for no group and no transaction. If it loses
// events, it takes another snapshot.
type Mirror struct {
	config *Config
	span   keyspace.Span
	// At most one of snapshot and reader is set. Without both, the next call of Next starts a snapshot.
	snapshot *SnapshotCall
	reader   *reader
	// cursor is that of the last snapshot, or 0 before the first.
	cursor wire.Stamp
	// highestStamp is that of cursor and of the events that the mirror has received.
	highestStamp wire.Stamp
	// latestTimeMs is the latest time of the events and expiries that the mirror has applied since its snapshot.
	latestTimeMs int64
	cuts         cutRequests

	// changes is the next update. It has changedBytes of keys and values.
	changes      map[string]Change
	changedBytes int

	// expiryTimes and expiries have the records that expire, and take expiryBytes.
	expiryTimes map[string]int64
	expiries    *btree.BTreeG[expiry]
	expiryBytes int
	// reservation is for changes and the expiries.
	reservation reservation
	// clockOffset is the cluster time minus the monotonic time. It only says when to ask for the log time.
	clockOffset time.Duration
	// dueTimeMs is 0, or the latest expiry that is due by that clock and has not been reported.
	dueTimeMs int64
	// duePollers has, by their first keys, those that have reached dueTimeMs since the last tick. Only locked keys still
	// wait there.
	duePollers map[string]bool

	timer platform.Timer
	// isDue is set once UpdateInterval has passed since the last update.
	isDue bool
	// done is the argument of the unanswered call of Next, or nil.
	done func(PackedUpdate, error)
	err  error
}

// StartMirror returns a mirror of span, whose first update is a snapshot.
func StartMirror(config *Config, span keyspace.Span) *Mirror {
	m := &Mirror{config: config, span: span, duePollers: map[string]bool{}}
	m.timer = config.Executor.After(UpdateInterval, m.tick)
	return m
}

// Next is like [Stream.Next].
func (m *Mirror) Next(done func(Update, error)) {
	m.NextPacked(func(update PackedUpdate, err error) { done(update.unpack(), err) })
}

// NextPacked replaces Next for a consumer that shares the executor or has a memory budget.
func (m *Mirror) NextPacked(done func(PackedUpdate, error)) {
	m.done = done
	m.startSnapshot()
	m.deliverUpdate()
}

// Close ends the mirror.
func (m *Mirror) Close() {
	m.done = nil
	m.timer.Stop()
	m.discardState()
}

func (m *Mirror) discardState() {
	if m.snapshot != nil {
		m.snapshot.Close()
	}
	if m.reader != nil {
		m.reader.close()
	}
	m.cuts.discardCut()
	m.snapshot = nil
	m.reader = nil
	m.changes = map[string]Change{}
	m.changedBytes = 0
	m.expiryBytes = 0
	m.reservation.release(m.config.Budget)
	m.expiryTimes = map[string]int64{}
	m.expiries = btree.NewBTreeGOptions(func(a, b expiry) bool {
		return cmp.Or(cmp.Compare(a.timeMs, b.timeMs), strings.Compare(a.key, b.key)) < 0
	}, btree.Options{NoLocks: true})
	m.dueTimeMs = 0
}

// startSnapshot does nothing unless the consumer waits for one.
func (m *Mirror) startSnapshot() {
	if m.done == nil || m.snapshot != nil || m.reader != nil || m.err != nil {
		return
	}
	m.discardState()
	cutNumber := m.cuts.lastNumber
	m.snapshot = NewSnapshotCall(m.config, m.span)
	m.snapshot.takePage = m.takePage
	m.snapshot.NextPacked(func(snapshot PackedSnapshot, err error) {
		m.snapshot = nil
		if err == nil {
			err = m.completeExpiries(&snapshot)
		}
		if err != nil {
			m.handleFailure(err)
			return
		}
		m.cursor = snapshot.Cursor.Stamp
		m.highestStamp = m.cursor
		m.latestTimeMs = 0
		m.setClusterTime(snapshot.TimeMs)
		m.reader = startReader(m.config, m.span, snapshot.Cursor, m)
		m.reader.locateDeadline = 0
		m.cuts.endedNumber = cutNumber
		done := m.done
		m.done = nil
		m.isDue = false
		done(PackedUpdate{Update: Update{IsSnapshot: true, CutNumber: cutNumber}, snapshot: snapshot}, nil)
		m.startCut()
	})
}

// takePage records the expiries of a snapshot page by page, so that no task takes long.
func (m *Mirror) takePage(page []byte) error {
	_, err := dispatch.VisitScanPage(page, func(record *wire.Record) {
		if record.ExpiresAt != 0 {
			m.setExpiry(string(record.Key), record.ExpiresAt)
		}
	})
	return cmp.Or(err, m.reserveMemory())
}

// completeExpiries turns the expiries of the pages of snapshot into those of its records.
func (m *Mirror) completeExpiries(snapshot *PackedSnapshot) error {
	for index := range snapshot.changes {
		m.setExpiry(string(snapshot.changes[index].Key), snapshot.changes[index].ExpiresAt)
	}
	for first, exists := m.expiries.Min(); exists && first.timeMs <= snapshot.TimeMs; first, exists = m.expiries.Min() {
		m.setExpiry(first.key, 0)
	}
	return m.reserveMemory()
}

func (m *Mirror) reserveMemory() error {
	return m.reservation.resize(m.config.Budget, m.expiryBytes+m.changedBytes+changeOverhead*len(m.changes))
}

func (m *Mirror) planRequest(request *pb.ReadChangesRequest) bool {
	own := findProgress(request.Pieces)
	goal := m.cuts.getGoal()
	if own.watermark < goal.watermark {
		request.MinWatermark = uint64(goal.watermark)
	}
	if own.timeMs < goal.timeMs {
		request.MinTimeMs = goal.timeMs
	}
	if own.timeMs < m.dueTimeMs && !m.duePollers[string(request.Pieces[0].GetSpan().GetStart())] {
		request.MinTimeMs = max(request.MinTimeMs, m.dueTimeMs)
		request.ListsLockedSpans = true
	}
	return true
}

func (m *Mirror) setClusterTime(timeMs int64) {
	m.clockOffset = time.Duration(timeMs)*time.Millisecond - m.config.Platform.Monotonic()
}

func (m *Mirror) takeAnswer(request *pb.ReadChangesRequest, response *pb.ReadChangesResponse) error {
	m.setClusterTime(response.GetNowMs())
	err := visitEvents(response.GetBlocks(), func(event *wire.Event) {
		if event.Stamp > m.cursor {
			m.config.Stamps.Observe(event.Stamp)
			m.takeEvent(event)
		}
	})
	if logTimeMs := response.GetLogTimeMs(); err == nil && logTimeMs != 0 {
		m.duePollers[string(request.Pieces[0].GetSpan().GetStart())] = logTimeMs >= request.MinTimeMs
		m.reportUnlockedExpiries(request, response)
	}
	return err
}

func (m *Mirror) takeEvent(event *wire.Event) {
	m.highestStamp = max(m.highestStamp, event.Stamp)
	if m.cuts.admitEvent(event) {
		m.latestTimeMs = max(m.latestTimeMs, getEventTime(event))
		m.recordChange(Change{Event: cloneEvent(event)})
	}
}

func (m *Mirror) recordChange(change Change) {
	key := string(change.Key)
	replaced := m.changes[key]
	m.changedBytes += len(change.Key) + len(change.Value) - len(replaced.Key) - len(replaced.Value)
	m.changes[key] = change
	m.setExpiry(key, change.ExpiresAt)
}

// setExpiry makes the record of key expire at timeMs, or never if that is 0.
func (m *Mirror) setExpiry(key string, timeMs int64) {
	if previousMs, expires := m.expiryTimes[key]; expires {
		delete(m.expiryTimes, key)
		m.expiries.Delete(expiry{previousMs, key})
		m.expiryBytes -= expiryOverhead + len(key)
	}
	if timeMs != 0 {
		m.expiryTimes[key] = timeMs
		m.expiries.Set(expiry{timeMs, key})
		m.expiryBytes += expiryOverhead + len(key)
	}
}

func (m *Mirror) handleProgress() {
	if m.changedBytes > 2*MaxSnapshotBytes { // A snapshot is smaller than what the consumer has missed.
		m.discardState()
	}
	if err := m.reserveMemory(); err != nil {
		m.handleFailure(err)
	} else {
		m.deliverUpdate()
	}
}

// handleFailure leaves what a snapshot can repair to the next tick.
func (m *Mirror) handleFailure(err error) {
	m.discardState()
	// The consumer's copy of the previous snapshot may be what exhausts the budget, so a retry might never succeed.
	isTemporary := errors.Is(err, dispatch.ErrTimeout) ||
		errors.Is(err, dispatch.ErrOverloaded) && !errors.Is(err, errNoMemory)
	if !errors.Is(err, ErrCursorExpired) && (!isTemporary || m.cursor == 0) {
		m.err = err
		m.deliverUpdate()
	}
}

func (m *Mirror) tick() {
	m.timer = m.config.Executor.After(UpdateInterval, m.tick)
	m.startSnapshot()
	if m.reader != nil {
		m.tickCut()
		if !m.cuts.isDeferringEvents() { // One of those may renew a record.
			m.reportExpiries()
		}
		m.reader.resume()
	}
	m.isDue = true
	m.deliverUpdate()
}

// reportExpiries removes the records whose pieces have passed their expiry, and sets dueTimeMs for the others.
func (m *Mirror) reportExpiries() {
	if m.expiries.Len() == 0 {
		m.dueTimeMs = 0
		return
	}
	pieces := slices.SortedFunc(m.reader.iteratePieces(), comparePieces)
	nowMs := (m.config.Platform.Monotonic() + m.clockOffset).Milliseconds()
	for _, piece := range pieces {
		nowMs = max(nowMs, piece.GetTimeMs())
	}
	m.dueTimeMs = 0
	clear(m.duePollers)
	m.removeExpired(nowMs, maxExpiryCount, func(due expiry) bool {
		isExpired := findSpan(pieces, (*pb.FeedPiece).GetSpan, due.key).GetTimeMs() >= due.timeMs
		if !isExpired {
			m.dueTimeMs = due.timeMs
		}
		return isExpired
	})
}

// reportUnlockedExpiries removes the expired records of an answer that only the locks of other keys hold back.
func (m *Mirror) reportUnlockedExpiries(request *pb.ReadChangesRequest, response *pb.ReadChangesResponse) {
	if m.cuts.isDeferringEvents() {
		return
	}
	m.removeExpired(response.GetLogTimeMs(), maxExpiryCount, func(due expiry) bool {
		return isOwnedPiece(request, findSpan(response.GetPieces(), (*pb.FeedPiece).GetSpan, due.key)) &&
			findSpan(response.GetLockedSpans(), func(span *pb.Span) *pb.Span { return span }, due.key) == nil
	})
}

// findSpan returns the element whose span contains key, or nil. The spans are disjoint and in key order.
func findSpan[Element any](elements []*Element, getSpan func(*Element) *pb.Span, key string) *Element {
	index, _ := slices.BinarySearchFunc(elements, key, func(element *Element, key string) int {
		return cmp.Or(strings.Compare(string(getSpan(element).GetStart()), key), -1)
	})
	if index == 0 || !getSpan(elements[index-1]).Decode().Contains([]byte(key)) {
		return nil
	}
	return elements[index-1]
}

// removeExpired reports the first maxCount expiries up to timeMs for which isFinal holds, in their order.
func (m *Mirror) removeExpired(timeMs int64, maxCount int, isFinal func(expiry) bool) {
	var expiredKeys []string
	m.expiries.Scan(func(due expiry) bool {
		if due.timeMs <= timeMs && isFinal(due) {
			expiredKeys = append(expiredKeys, due.key)
			m.latestTimeMs = max(m.latestTimeMs, due.timeMs)
		}
		return due.timeMs <= timeMs && len(expiredKeys) < maxCount
	})
	for _, key := range expiredKeys {
		m.recordChange(Change{Event: wire.Event{Record: wire.Record{Key: []byte(key)}, IsDelete: true}, IsExpiry: true})
	}
}

func (m *Mirror) deliverUpdate() {
	done := m.done
	isCut := done != nil && m.advanceCut()
	hasUpdate := isCut || m.isDue && len(m.changes) > 0
	if done == nil || !hasUpdate && m.err == nil {
		return
	}
	var update PackedUpdate
	compareKeys := func(a, b Change) int { return bytes.Compare(a.Key, b.Key) }
	update.Changes = slices.SortedFunc(maps.Values(m.changes), compareKeys)
	m.changes = map[string]Change{}
	m.changedBytes = 0
	_ = m.reserveMemory() // The next progress repeats a failure.
	m.isDue = false
	m.done = nil
	if isCut {
		m.endCut()
		update.CutNumber = m.cuts.endedNumber
	}
	done(update, m.err)
}
